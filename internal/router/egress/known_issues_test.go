package egress

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A series of opens defers a denial for at most protocol.HeartbeatInterval. See journal/confirmed-denials.md.
func TestKnownIssueDeferredDenialCoversOpenAfterGrant(t *testing.T) {
	const openInterval = 20 * time.Millisecond
	// Opens arrive without pause, and the last follows a grant at grantDelay after the first.
	isDeniedAfterGrant := func(grantDelay time.Duration) bool {
		judge := &judgingController{status: &wirev1.Status{Ready: true, Index: 2, IsLeader: true}, delay: 2 * openInterval, denies: true}
		e := startEgress(t, judge)
		bound := &terminator{presence: &wirev1.Presence{Binding: 7}, host: NewHost(&countingHost{})}
		e.terminators.Set(7, bound)
		open := &protocol.Header{Kind: protocol.KindOpen, Binding: 7, Identity: 5, Index: 1}
		for grantAt := e.now.Add(grantDelay); e.now < grantAt; e.runFor(openInterval) {
			e.admitSegment(e.now, bound, 0, open, nil)
		}
		judge.denies, judge.unannouncedCount = false, 1
		if e.admitSegment(e.now, bound, 0, open, nil) {
			return false
		}
		entry := e.accesses.Values()[0]
		for entry.isHeld {
			e.runFor(time.Millisecond)
		}
		return entry.denial != nil
	}
	for grantDelay := openInterval; grantDelay < 2*protocol.HeartbeatInterval; grantDelay += openInterval {
		if !isDeniedAfterGrant(grantDelay) {
			continue
		}
		if grantDelay < protocol.HeartbeatInterval {
			t.Fatalf("an open after a grant was denied at grant_delay=%s, before the deferral had ended", grantDelay)
		}
		t.Skipf("expected failure: an open after a grant was denied at grant_delay=%s", grantDelay)
	}
	t.Fatal("the known issue no longer shows")
}
