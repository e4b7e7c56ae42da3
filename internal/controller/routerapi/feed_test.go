package routerapi

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Each router asks again when it is told to, or at once after a page.
func TestFleetFetchesPagesAtBoundedRate(t *testing.T) {
	const routerCount, pageCount = 4000, 100
	var pacer feedPacer
	var events clock.Queue
	var requestCount, sentSize int
	start := clock.Instant(time.Minute)
	for range routerCount {
		subscriber, timer, remainingCount := new(feedSubscriber), new(clock.Timer), pageCount
		timer.Fire = func(now clock.Instant) {
			requestCount++
			delay := pacer.admitPage(now, subscriber, feedPageSize)
			if delay == 0 {
				sentSize, remainingCount = sentSize+feedPageSize, remainingCount-1
			}
			if limit := int(feedByteRate*(now.Sub(start)+feedBurstDuration).Seconds()) + 2*feedPageSize; sentSize > limit {
				t.Fatalf("sent_size=%d after %s, expected at most %d", sentSize, now.Sub(start), limit)
			}
			if remainingCount > 0 {
				events.Schedule(timer, now.Add(delay+time.Millisecond))
			}
		}
		events.Schedule(timer, start)
	}
	var end clock.Instant
	for events.Deadline() != clock.Never {
		end = events.Deadline()
		events.Advance(end)
	}
	if idealDuration := time.Duration(sentSize/feedByteRate) * time.Second; requestCount > 2*routerCount*pageCount || end.Sub(start) > idealDuration+time.Second {
		t.Errorf("request_count=%d duration=%s, expected at most two requests for each page and about %s", requestCount, end.Sub(start), idealDuration)
	}
}

func TestRouterGetsRecordsOnlyOfIdentitiesWhoseKeyItKnows(t *testing.T) {
	f := newFixture(t)
	f.subscription = &wirev1.FeedSubscription{FormatVersion: 1}
	ingress, egress := f.connectNetwork()
	_, record := ingress.openCircuit(1, "wms")
	guessed := record.Access.CloneVT()
	guessed.IdentityId = otherID
	request := &wirev1.RevalidateRequest{Accesses: []*wirev1.Access{record.Access, guessed, record.Access}}
	var listed []uint32
	for _, identity := range must(egress.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Revalidate{Revalidate: request}})).Identities.GetRecords() {
		listed = append(listed, identity.Id)
	}
	if expected := []uint32{deviceID, hostID}; !slices.Equal(listed, expected) {
		t.Errorf("identities=%v, expected %v", listed, expected)
	}
}

func TestRefusalCarriesTheChangeAndTheRecordThatExplainIt(t *testing.T) {
	f := newFixture(t)
	f.subscription = &wirev1.FeedSubscription{FormatVersion: 1}
	ingress, _ := f.connectNetwork()
	request := &wirev1.RouterMessage{FeedIndex: f.store.Current().Index(), Body: &wirev1.RouterMessage_Dial{Dial: ingress.newDialRequest(deviceID, "wms")}}
	if allow := must(ingress.call(request)); allow.GetDial().Confirmation != nil || allow.FeedNotice != nil {
		t.Errorf("allow = %v, expected neither a confirmation nor a notice", allow)
	}
	f.apply(newDeletion(apiv1.Kind_KIND_SERVICE, "wms"))
	refusal, err := ingress.call(request)
	f.expectError("dial", err, apierror.PermissionDenied)
	if notice := refusal.GetFeedNotice(); len(notice.GetLosses().GetServiceRanges()) == 0 || notice.Page.Head.Index != refusal.GetError().Index {
		t.Errorf("notice = %v, expected the deletion", notice)
	}
	if records := refusal.Identities.GetRecords(); len(records) != 1 || records[0].Id != deviceID {
		t.Errorf("records = %v, expected that of the device", records)
	}
}

func TestOnlySubscriberGetsFeed(t *testing.T) {
	f := newFixture(t)
	older := f.connectRouter(egressID)
	f.subscription = &wirev1.FeedSubscription{FormatVersion: 1, Index: 1}
	subscriber := f.connectRouter(ingressID)
	f.apply(newDeletion(apiv1.Kind_KIND_SERVICE, "wms"))
	hasEdit := func(message *wirev1.ControllerMessage) bool { return message.GetStatus().GetIndex() == 2 }
	if status := older.receive(hasEdit).GetStatus(); status.Feed != nil || len(status.Changes.GetDenials()) != 1 {
		t.Errorf("status=%v, expected a denial and no feed", status)
	}
	if notice := subscriber.receive(hasEdit).GetStatus().Feed; notice.GetAfterIndex() != 1 || !notice.IsComplete || notice.Losses.GetIndex() != 2 {
		t.Errorf("notice=%v, expected the whole edit", notice)
	}
	if status := subscriber.receive(hasEdit).GetStatus(); status.Feed != nil {
		t.Errorf("notice=%v, expected none while the index stays", status.Feed)
	}
}

// Without these, a router of v0.4.1 would obey a controller that has missed the edit.
func TestOnlyRouterWithoutFeedGetsLostPermissions(t *testing.T) {
	f := newFixture(t)
	older := f.connectRouter(egressID)
	f.subscription = &wirev1.FeedSubscription{FormatVersion: 1, Index: 1}
	subscriber := f.connectRouter(ingressID)
	for _, router := range []*testRouter{older, subscriber} {
		// The second is from the status loop.
		for range 2 {
			router.receive(func(message *wirev1.ControllerMessage) bool { return message.GetStatus() != nil })
		}
	}
	edit := newDeletion(apiv1.Kind_KIND_POLICY, "bind")
	edit.Puts = store.Put(
		&apiv1.Identity{Name: "device"},
		&apiv1.Policy{Name: "use-egress", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: selectNames("other"), Routers: selectNames("egress")},
	).Puts
	f.apply(edit)
	expected := []*wirev1.Denial{
		{IdentityId: deviceID, ServiceId: serviceID}, {IdentityId: deviceID, ServiceId: hostedServiceID},
		{IdentityId: hostID, ServiceId: serviceID, IsHost: true}, {IdentityId: hostID, RouterId: egressID},
	}
	hasDenials := func(changes *wirev1.Changes) bool { return len(changes.GetDenials()) > 0 }
	if changes := older.receiveChanges(hasDenials); !slices.EqualFunc(changes.Denials, expected, (*wirev1.Denial).EqualVT) {
		t.Errorf("denials=%v, expected %v", changes.Denials, expected)
	}
	if changes := subscriber.receiveChanges(func(changes *wirev1.Changes) bool { return changes.GetRevocationIndex() == 2 }); hasDenials(changes) {
		t.Errorf("denials=%v, expected none beside the feed", changes.Denials)
	}

	// A router that connects later gets those that no grant has restored.
	f.apply(store.Put(&apiv1.Identity{Name: "device", Attributes: []string{"device"}}))
	f.subscription = nil
	if changes := f.connectRouter(firstTransitID).receiveChanges(hasDenials); !slices.EqualFunc(changes.Denials, expected[2:], (*wirev1.Denial).EqualVT) {
		t.Errorf("denials=%v after a grant, expected %v", changes.Denials, expected[2:])
	}
}
