package ingress

import (
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestResolvesThatShareASlowRequestAreBounded(t *testing.T) {
	const resolveCount = 200_000
	s := newTicketSource(t)
	for range 2 {
		offerCount, refusalCount := 0, 0
		for range resolveCount {
			s.client.Resolve(s.now, &wirev1.Resolve{Service: "alpha", SkipCache: true}, func(offer *wirev1.Offer, failure *apiv1.Error) {
				if offer != nil {
					offerCount++
				} else if apierror.Code(failure.Code) == apierror.Overloaded {
					refusalCount++
				}
			})
		}
		waitingCount := resolveCount - refusalCount
		if waitingCount < MaxCircuitCount || waitingCount > 2*MaxCircuitCount || len(s.requests) != 1 {
			t.Fatalf("waiting_count=%d request_count=%d, expected %d to %d, and 1", waitingCount, len(s.requests), MaxCircuitCount, 2*MaxCircuitCount)
		}
		if s.answerRequest(0, newRecord(1, 1)); offerCount != waitingCount {
			t.Fatalf("offer_count=%d, expected %d", offerCount, waitingCount)
		}
	}
}

func TestLaterResolveSharesNoDenial(t *testing.T) {
	s := newTicketSource(t)
	var isOffered []bool
	for range 3 {
		s.client.Resolve(s.now, &wirev1.Resolve{Service: "alpha"}, func(offer *wirev1.Offer, _ *apiv1.Error) { isOffered = append(isOffered, offer != nil) })
	}
	denial := controllers.NewErrorReply(controllers.Denial{Index: 1}.NewError())
	denial.RequestId = s.requests[0].RequestId
	if s.deliver(denial); len(s.requests) != 2 {
		t.Fatalf("request_count=%d, expected 2", len(s.requests))
	}
	if s.answerRequest(1, newRecord(1, 1)); !slices.Equal(isOffered, []bool{false, true, true}) {
		t.Errorf("is_offered=%v, expected a denial of only the first resolve", isOffered)
	}
}
