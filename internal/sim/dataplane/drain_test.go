package dataplane

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
)

// With two transit routers the draining one remains the second route, and may be the faster one.
func TestNewCircuitsAvoidDrainingTransitRouter(t *testing.T) {
	for _, transitCount := range []int{2, 3} {
		t.Run(fmt.Sprint("transit_count=", transitCount), func(t *testing.T) {
			s := newScript(t)
			for _, stopped := range s.routers[edgeCount+transitCount:] {
				stopped.crash(stateExited)
			}
			s.runFor(10 * time.Second)
			drained := s.findHop(s.openStream(idlePattern), 1)
			others := s.listProcesses(func(p *process) bool { return isRouter(p) && p.router.isTransit() && p != drained.process })
			for _, slower := range others {
				s.findCondition(s.findRouter(1).process, slower).queueDelay = 5 * time.Millisecond
			}
			usesDrained := func() bool {
				return slices.Contains(s.openStream(idlePattern).channel.Route().Path.IDs(), uint32(drained.id))
			}

			if transitCount > 2 {
				// The ingress hears of the change long before it gets a new route.
				for _, c := range s.controllers {
					s.findCondition(s.findRouter(1).process, c.process).queueDelay = 1500 * time.Millisecond
				}
			}
			s.commit(store.Put(drained.newObject(true)))
			s.runFor(time.Second)
			for index := range 50 {
				if usesDrained() {
					t.Fatalf("circuit %d crosses the draining %s", index, drained.name)
				}
				s.runFor(200 * time.Millisecond)
			}
			if transitCount > 2 {
				return
			}
			s.commit(store.Put(drained.newObject(false)))
			s.waitUntil("new circuits use the router again", 3*time.Second, usesDrained)

			// It still serves when nothing else does.
			s.commit(store.Put(drained.newObject(true)))
			s.runFor(5 * time.Second)
			for _, other := range others {
				other.crash(stateSilent)
			}
			s.expectRequest(500 * time.Millisecond)
		})
	}
}
