package dataplane

import (
	"fmt"
	"testing"
	"time"

	dialmachine "github.com/wirrin-logistics/holdfast/internal/client"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// addListeners makes the host listen count more times.
func (d *device) addListeners(count int) {
	d.runStep(func(now clock.Instant) {
		for index := range count {
			d.listenerCount++
			options := dialmachine.ListenOptions{Service: d.service, Instance: fmt.Sprint(d.name, "-", index), RouterCount: 2, Accept: d.acceptStream}
			d.machine.Listen(now, options, func(_ *dialmachine.Listener, err error) { check(err) })
		}
	})
}

// newManyListenerScript has streams within region 0 to about 300 listeners, which is more than the ingress has credit to probe.
func newManyListenerScript(t *testing.T) (s *script, streams []*transfer) {
	const hostCount, listenerCount, streamCount = 20, 16, 40
	usualNames := serviceNames
	t.Cleanup(func() { serviceNames = usualNames })
	serviceNames = []string{"alpha"}
	for index := range hostCount {
		serviceNames = append(serviceNames, fmt.Sprint("service-", index))
	}
	s = newScript(t, func(s *script) {
		for id := lastTransitID; id <= maxRouterCount; id++ {
			s.addRouter(id)
		}
		s.client = s.addDevice("", 1)
		for _, name := range serviceNames[1:] {
			s.addDevice(name, 9, 10)
		}
	})
	for _, host := range s.hosts[1:] {
		host.addListeners(listenerCount - 1)
	}
	s.runFor(3 * time.Second)
	for _, name := range serviceNames[1:] {
		for range streamCount {
			streams = append(streams, s.client.dial(name, idlePattern))
		}
		s.runFor(100 * time.Millisecond)
	}
	s.runFor(3 * time.Second)
	return s, streams
}

// expectDeliveries has the ends of every stream take turns to send a message, once a second for duration. The client starts.
func (s *script) expectDeliveries(streams []*transfer, duration, timeout time.Duration) {
	s.t.Helper()
	for index := range duration / time.Second {
		for _, each := range streams {
			[]*streamEnd{each.client, each.hosts[0]}[index%2].write(10)
			s.runFor(time.Second / 2 / time.Duration(len(streams)))
		}
		s.runFor(time.Second / 2)
		lateCount := 0
		for _, each := range streams {
			if len(each.client.unread)+len(each.hosts[0].unread) > 0 || max(each.client.longestDelay, each.hosts[0].longestDelay) > timeout {
				lateCount++
			}
		}
		if lateCount > 0 {
			s.t.Fatalf("late_count=%d of %d streams, expected each message within %s", lateCount, len(streams), timeout)
		}
	}
}

// The controllers and the transit routers of region 1 lose the routers that the streams use, and say so to the ingress.
func TestFalseReportOfLostEgressesPausesNoStream(t *testing.T) {
	for idleTime := time.Second; idleTime <= 7*time.Second; idleTime += 2 * time.Second {
		t.Run(fmt.Sprint("idle_time=", idleTime), func(t *testing.T) {
			s, streams := newManyListenerScript(t)
			s.cut(append(s.listRouters(7, 8), s.listProcesses(isController)...), s.listRouters(5, 6, 9, 10), false)
			s.runFor(idleTime)
			s.expectDeliveries(streams, 6*time.Second, 100*time.Millisecond)
		})
	}
}

// misleadControllers makes the controllers lose the routers unheard of region 0, and so offer routes through
// region 1, on which nothing arrives.
func (f *fireScript) misleadControllers(unheard ...int) {
	for _, distant := range f.listRouters(7, 8) {
		for _, near := range f.listRouters(1, 5, 6, 9, 10) {
			f.findCondition(distant, near).lossRate = 1
		}
	}
	f.cut(append(f.listRouters(7, 8), f.listProcesses(isController)...), f.listRouters(unheard...), false)
}

// The stream stays within region 0.
func TestFalseReportOfLostRoutersMovesNoStream(t *testing.T) {
	for _, unheard := range [][]int{{5}, {6}, {9}, {10}, {5, 6}, {9, 10}, {5, 9}, {5, 10}, {5, 6, 9}, {5, 6, 10}, {5, 6, 9, 10}} {
		for _, idleTime := range []time.Duration{time.Second, 5 * time.Second, 18 * time.Second, 100 * time.Second} {
			t.Run(fmt.Sprintf("unheard=%v idle_time=%s", unheard, idleTime), func(t *testing.T) {
				f := newFireScript(t, func(s *script) { s.client = s.addDevice("", 1) })
				opened := f.openStream(idlePattern)
				f.runFor(time.Second)
				f.misleadControllers(unheard...)
				f.runFor(idleTime)
				f.expectDeliveries([]*transfer{opened}, 40*time.Second, 100*time.Millisecond)
			})
		}
	}
}

// The stream's other route fails long after the false report. Each answer then has one new route, and omits the stream's.
func TestRepairOfOtherRouteMovesNoStream(t *testing.T) {
	for _, restartedID := range []int{7, 8} {
		t.Run(fmt.Sprint("restarted_id=", restartedID), func(t *testing.T) {
			f := newFireScript(t, func(s *script) { s.client = s.addDevice("", 1) })
			opened := f.openStream(idlePattern)
			f.runFor(time.Second)
			f.misleadControllers(5, 6, 9)
			f.runFor(100 * time.Second)
			f.expectDelivery(opened.client, 100*time.Millisecond)
			restartProcess(f.findRouter(restartedID).process)
			f.expectDeliveries([]*transfer{opened}, 40*time.Second, 100*time.Millisecond)
		})
	}
}
