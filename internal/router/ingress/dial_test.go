package ingress

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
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
		if s.answerRequest(0, 1); offerCount != waitingCount {
			t.Fatalf("offer_count=%d, expected %d", offerCount, waitingCount)
		}
	}
}
