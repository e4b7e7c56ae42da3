package dataplane

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// openStreamToEachHost leaves each client with one idle stream to each of hostCount hosts.
func (s *script) openStreamToEachHost(clients []*device, hostCount int) {
	for _, client := range clients {
		for isReached := map[*device]bool{}; len(isReached) < hostCount; {
			opened := s.dialAndWait(client, idlePattern)
			if opened.dialError != nil {
				s.t.Fatalf("dial: %v", opened.dialError)
			}
			if host := opened.hosts[0].owner; isReached[host] {
				opened.client.finish()
				opened.hosts[0].finish()
			} else {
				isReached[host] = true
			}
		}
	}
}

// Each stream has a host of its own, which dies with the devices' ingress. The frames of one instant on one connection share a write.
func TestDisplacedDeviceWithDeadHostsCausesLittleWork(t *testing.T) {
	const deviceCount, hostCount, maxRequestCount, maxWriteCount = 14, 7, 2, 15
	var lost []*process
	var resident *device
	f := newFireScript(t, addClients(deviceCount-1), func(s *script) {
		resident = s.addDevice("", 2)
		for range hostCount - 1 {
			lost = append(lost, s.addDevice("alpha", 9, 10).process)
		}
	})
	fallback := f.findRouter(2)
	fallback.crash(stateExited)
	f.openStreamToEachHost(f.clients[:deviceCount], hostCount)
	f.runFor(15 * time.Second)
	// The fallback router gets the service's ticket, and has been down for too long to be a standby.
	fallback.restart()
	f.runFor(300 * time.Millisecond)
	f.dialAndWait(resident, requestPattern)
	f.runFor(300 * time.Millisecond)
	writtenAt, deviceWriteCount, otherWriteCount := map[*connection]clock.Instant{}, 0, 0
	fallback.filter = func(conn *connection, sent frame) {
		if writtenAt[conn] != f.now && conn.peer.owner.device != nil {
			deviceWriteCount++
		} else if writtenAt[conn] != f.now {
			otherWriteCount++
		}
		writtenAt[conn] = f.now
		conn.queue(sent)
	}
	before := f.countWork()
	f.findRouter(1).crash(stateExited)
	f.crash(append(lost, f.nearHost.process, f.findRouter(9).process, f.findRouter(10).process)...)
	f.runFor(10 * time.Second)
	requestCount := f.countWork().controllerRequests - before.controllerRequests
	t.Logf("request_count=%d device_write_count=%d other_write_count=%d device_count=%d", requestCount, deviceWriteCount, otherWriteCount, fallback.node.Devices.Len())
	if fallback.node.Devices.Len() != deviceCount+1 || requestCount > maxRequestCount*deviceCount || deviceWriteCount > maxWriteCount*deviceCount {
		t.Errorf("expected device_count=%d with at most %d controller requests and %d writes each", deviceCount, maxRequestCount, maxWriteCount)
	}
}

func TestEachUnansweredOpenIsGivenUpOnce(t *testing.T) {
	const hostCount = 7
	var lost []*process
	f := newFireScript(t, func(s *script) {
		for range hostCount - 1 {
			lost = append(lost, s.addDevice("alpha", 9, 10).process)
		}
	})
	f.openStreamToEachHost(f.clients, hostCount)
	noticeCounts := map[uint64]int{}
	f.findRouter(1).filter = func(conn *connection, sent frame) {
		if message := new(wirev1.EdgeMessage); isDevice(conn.peer.owner) && message.UnmarshalVT(sent.payload) == nil && message.GetRouteFailed().GetRoute() == uint32(protocol.RouteBoth) {
			noticeCounts[message.GetRouteFailed().Channel]++
		}
		conn.queue(sent)
	}
	f.crash(append(lost, f.nearHost.process, f.findRouter(9).process, f.findRouter(10).process)...)
	for range 4 * hostCount {
		f.client.dial("alpha", requestPattern)
	}
	// The device closes no channel while it is paused.
	f.runFor(20 * time.Millisecond)
	f.client.pause()
	if f.runFor(5 * time.Second); len(noticeCounts) != 4*hostCount || slices.Max(slices.Collect(maps.Values(noticeCounts))) != 1 {
		t.Errorf("notice_counts=%v, expected 1 for each of %d channels", noticeCounts, 4*hostCount)
	}
}
