package controllers

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// announceSlowRouter makes router the only slow one in the controller's statuses, and delivers one.
func (c *fakeController) announceSlowRouter(router uint32) {
	c.status.SlowLinks = []uint64{uint64(router)}
	c.deliver(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Status{Status: c.status.CloneVT()}})
}

func (w *world) hasAppliedSlowRouter(router uint32) bool {
	return slices.Contains(w.slowLinks, uint64(router))
}

func TestChangingSlowLinksAreAppliedTwiceInEachHeartbeatInterval(t *testing.T) {
	const heartbeatCount = 10
	w := newWorld(t)
	w.availabilityCount = 0
	var router uint32
	for elapsed := time.Duration(0); elapsed < heartbeatCount*protocol.HeartbeatInterval; elapsed += protocol.StatusInterval {
		for _, controller := range w.controllers {
			router++
			controller.announceSlowRouter(router)
		}
		w.runFor(protocol.StatusInterval)
	}
	// The run overlaps one more interval than it has heartbeats.
	if limit := 2*heartbeatCount + 1; w.availabilityCount > limit {
		t.Errorf("availability_count=%d, expected at most %d", w.availabilityCount, limit)
	}
	t.Logf("availability_count=%d", w.availabilityCount)
	if w.runFor(protocol.HeartbeatInterval); !w.hasAppliedSlowRouter(router) {
		t.Errorf("slow_links=%v, expected router %d after a heartbeat", w.slowLinks, router)
	}
}

func TestFirstSlowLinkAfterHeartbeatIsAppliedAtOnce(t *testing.T) {
	w := newWorld(t)
	for router := uint32(1); router <= 3; router++ {
		if w.controllers[0].announceSlowRouter(router); !w.hasAppliedSlowRouter(router) {
			t.Errorf("slow_links=%v, expected router %d", w.slowLinks, router)
		}
		w.runFor(protocol.HeartbeatInterval)
	}
}

// Quorum is lost. One survivor still answers requests, and its last status is from before that.
func TestOwnerIsNotReplacedByControllerWhoseStatusIsLate(t *testing.T) {
	w := newWorld(t)
	owner, late := w.controllers[0], w.controllers[1]
	late.isSilent, w.controllers[2].isSilent = true, true
	for elapsed := time.Duration(0); elapsed < 2*staleAge; elapsed += 100 * time.Millisecond {
		owner.status.AgeMs, late.lastReceived = elapsed.Milliseconds(), w.now
		w.runFor(100 * time.Millisecond)
		if selected, _ := w.pool.SelectOwner(w.now, owner.session); selected != owner.session || !late.session.IsResponsive() {
			t.Fatalf("owner=%d after %s, expected controller 1 beside a responsive controller 2", selected.ID(), elapsed)
		}
	}
}
