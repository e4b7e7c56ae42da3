package dataplane

import (
	"fmt"
	"testing"
	"time"

	dialmachine "github.com/wirrin-logistics/holdfast/internal/client"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// listenerFleet holds further listeners of one host, as if each were a host of its own.
type listenerFleet struct {
	*script
	listeners []*dialmachine.Listener
}

// newFleetScript returns a script whose host has listenerCount more listeners, and whose client has dialed.
func newFleetScript(t *testing.T, listenerCount int) *listenerFleet {
	fleet := &listenerFleet{script: newScript(t), listeners: make([]*dialmachine.Listener, listenerCount)}
	for index := range listenerCount {
		fleet.startListener(index)
		fleet.runFor(2 * time.Millisecond)
	}
	fleet.runFor(15 * time.Second)
	fleet.expectRequest(time.Second)
	fleet.runFor(15 * time.Second)
	return fleet
}

func (f *listenerFleet) startListener(index int) {
	f.host.load.credit(loadUnitSize)
	f.host.runAfter(0, func(now clock.Instant) {
		options := dialmachine.ListenOptions{Service: "alpha", Instance: fmt.Sprint(index), RouterCount: 2, Accept: f.host.acceptStream}
		f.host.machine.Listen(now, options, func(listener *dialmachine.Listener, err error) { f.listeners[index] = must(listener, err) })
	})
}

func (f *listenerFleet) closeListener(index int) {
	f.host.load.credit(loadUnitSize)
	f.host.runAfter(0, f.listeners[index].Close)
}

// A new listener belongs in the ticket of one ingress in 60, and two ingresses hold one.
func TestChangeOfOneListenerAmongThousandSeldomRefetchesTicket(t *testing.T) {
	const changeCount = 50
	f := newFleetScript(t, 1000)
	ticketCount := f.counts["requested tickets"]
	for index := range changeCount {
		f.closeListener(index)
		f.startListener(index)
		f.runFor(time.Second)
		f.expectRequest(time.Second)
	}
	count := f.counts["requested tickets"] - ticketCount
	if t.Logf("ticket_count=%d", count); count > changeCount/5 {
		t.Errorf("ticket_count=%d after change_count=%d, expected at most %d", count, changeCount, changeCount/5)
	}
}

func TestPartialTicketIsRefilledAsItsListenersLeave(t *testing.T) {
	const listenerCount = 200
	f := newFleetScript(t, listenerCount)
	f.host.runAfter(0, f.host.listener.Close)
	for index := range listenerCount - 1 {
		f.closeListener(index)
		f.runFor(100 * time.Millisecond)
	}
	f.runFor(2 * time.Second)
	f.crashControllers()
	f.expectRequest(time.Second)
}

// No controller that has the edit issues a ticket.
func TestIngressRanksListenersBySettingsFromFeed(t *testing.T) {
	for name, settings := range map[string]*apiv1.HostSettings{
		"standby":  {Precedence: apiv1.Precedence_PRECEDENCE_STANDBY},
		"cost":     {Cost: 1000},
		"disabled": {Disabled: true},
	} {
		t.Run(name, func(t *testing.T) {
			var other *device
			s := newScript(t, func(s *script) { other = s.addDevice("alpha", 3, 4) })
			s.runFor(5 * time.Second)
			s.expectRequest(time.Second)
			settings.Service, settings.Host = "alpha", s.host.name
			s.announceAndFail(store.Put(settings), 1, 2)
			for range 10 {
				if owner := s.openStream(requestPattern).hosts[0].owner; owner != other {
					t.Fatalf("%s accepted a stream, expected %s", owner.name, other.name)
				}
			}
		})
	}
}

// Only a controller that has missed the edit hears the host's routers, and lists the listener to ingresses that have never held it.
func TestIngressJudgesListenerThatOnlyStaleControllerHears(t *testing.T) {
	for name, testCase := range map[string]struct{ isRevoked, hasGap bool }{
		"allowed":                     {},
		"revoked":                     {isRevoked: true},
		"revoked in a gap of history": {isRevoked: true, hasGap: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newAttributeScript(t)
			informed := s.controllers[:2]
			s.controllers[2].isolate()
			s.cut(s.listRouters(3, 4), s.listProcesses(isController)[:2], false)
			edited := s.hosts[1]
			if testCase.isRevoked {
				edited = s.host
			}
			s.commit(store.Put(edited.newIdentityWith()))
			s.runFor(2 * time.Second)
			for _, c := range informed {
				if testCase.hasGap {
					c.loadSnapshot(c.store.Current(), c.store.Current().Index())
				} else {
					c.crash(stateExited)
				}
				c.restart()
			}
			for _, ingress := range s.listRouters(1, 2) {
				ingress.crash(stateExited)
				ingress.router.disk = nil
			}
			s.restartRouters(1, 2)
			s.runFor(20 * time.Second)
			if started := s.dialAndWait(s.client, requestPattern); (len(started.hosts) == 0) != testCase.isRevoked {
				t.Errorf("dial: error=%v host_count=%d, expected a refusal=%t", started.dialError, len(started.hosts), testCase.isRevoked)
			}
		})
	}
}
