package dataplane

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// In these runs no device exits and no access is removed, and every fault ends within resume_timeout_ms. So no stream may be reset.
// No connection of a host is reset either, which TestKnownIssueMiddleboxResetCountsAsExitOfHost covers.

const (
	resumableSeedCount = 100
	// maxHostOutage leaves the host of an ordinary service time to bind again before its streams may be reset.
	maxHostOutage = 6 * time.Second
)

func (w *world) sleepDevice(d *device) (undo func()) {
	if d.state != stateRunning {
		return func() {}
	}
	name := drawItem(w, slices.Sorted(maps.Keys(sleepModes))...)
	w.trace("%s starts: %s", d.name, name)
	return sleepModes[name](d)
}

// scheduleAddressableFaults may keep a host offline for all of period.
func (w *world) scheduleAddressableFaults(period time.Duration) {
	sleepAnyDevice := func() func() { return w.sleepDevice(drawItem(w, w.devices...)) }
	roamHost := func() func() {
		return w.leaveRouters(drawItem(w, w.hosts...), true, drawItem(w, []int{1, 2}, []int{3, 4})...)
	}
	w.scheduleFaults(period, 1+w.random.IntN(12), sleepAnyDevice, sleepAnyDevice, sleepAnyDevice, roamHost,
		w.stopController, w.isolateController, w.cutControl, w.strandRouter, w.splitRegions, w.stopRouter, w.stopRouter,
		w.cutProcess, w.cutConnection, w.drainRouter, w.cutSite, w.cutLinks)
}

// scheduleOrdinaryFaults spares the hosts' routers 3 and 4.
func (w *world) scheduleOrdinaryFaults(period time.Duration) {
	sleepClient := func() func() { return w.sleepDevice(drawItem(w, w.clients...)) }
	stopIngress := func() func() { return w.stopProcess(drawItem(w, w.routers[:2]...).process) }
	cutIngress := func() func() {
		return w.cut([]*process{drawItem(w, w.routers[:2]...).process}, w.listProcesses(drawItem(w, isRouter, isController, isDevice)), w.random.IntN(4) == 0)
	}
	w.scheduleFaults(period, 1+w.random.IntN(12), sleepClient, sleepClient, stopIngress, cutIngress, w.stopController, w.isolateController)
	for start := time.Duration(0); start < period; start += 30 * time.Second {
		w.schedule(start+w.drawDuration(0, 10*time.Second), func() {
			w.schedule(w.drawDuration(0, maxHostOutage), w.sleepDevice(drawItem(w, w.hosts...)))
		})
	}
}

func runResumableFaults(w *world, isAddressable bool) {
	w.hasProxies, w.isLargeCluster = w.random.IntN(2) == 0, w.random.IntN(2) == 0
	scheduleFaults, hostRouters := w.scheduleOrdinaryFaults, [][]int{{3, 4}, {4}}
	if isAddressable {
		w.addressableService, scheduleFaults, hostRouters = "alpha", w.scheduleAddressableFaults, append(hostRouters, []int{3, 4, 1, 2})
	}
	for range 2 {
		w.addDevice("alpha", drawItem(w, hostRouters...)...)
		w.addDevice("", drawItem(w, []int{1, 2}, []int{1})...)
	}
	w.startAll()
	w.commit(store.Put(&apiv1.Service{Name: "alpha", Addressable: isAddressable, ResumeTimeoutMs: uint32(protocol.MaxResumeTimeout.Milliseconds())}))
	w.runFor(2 * time.Second)
	var streams []*transfer
	for _, client := range slices.Repeat(w.clients, 2) {
		shape := pattern{isKeptOpen: true, clientPeriod: drawItem(w, 0, 4*time.Second), hostPeriod: drawItem(w, 0, 7*time.Second)}
		streams = append(streams, client.dialAnyHost("alpha", shape))
	}
	w.runFor(drawItem(w, 2*time.Second, 20*time.Second))
	period := drawItem(w, 30*time.Second, 90*time.Second, 180*time.Second)
	scheduleFaults(period)
	w.runFor(period)
	w.restoreAll()
	w.runFor(rebindBound)
	for _, opened := range streams {
		if w.counts["required streams"]++; !opened.client.isOpen() || !slices.ContainsFunc(opened.hosts, (*streamEnd).isOpen) {
			w.fail(invariantContinuity, "stream %d has ended: client_error=%v host_error=%v", opened.number, opened.client.err, opened.hosts[0].err)
		}
	}
	w.finishStreams()
}

func TestTransientFaultsResetNoResumableStream(t *testing.T) {
	runWorlds(t, resumableSeedCount, []string{"required streams"}, func(seed uint64, isTraced bool) *world {
		w := newWorld(t, seed)
		if isTraced {
			w.enableTrace()
		}
		runResumableFaults(w, seed%2 == 0)
		return w
	})
}

// The client's resumption finds the host offline, and the client is away when the host returns.
func TestAbsenceOfHostDoesNotCountWhileClientIsAway(t *testing.T) {
	for name, sleep := range sleepModes {
		for _, isOfflineAgain := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " is_offline_again=", isOfflineAgain), func(t *testing.T) {
				s := newScript(t, func(s *script) { s.client = s.addDevice("", 1) })
				opened := s.openResumableStream(protocol.MaxResumeTimeout)
				reconnectHost := sleepModes["no network"](s.host)
				s.findRouter(1).crash(stateExited)
				s.runFor(10 * time.Second)
				s.findRouter(1).restart()
				s.runFor(4 * time.Second)
				wake := sleep(s.client)
				reconnectHost()
				s.runFor(time.Minute)
				if isOfflineAgain {
					s.schedule(14*time.Second, sleepModes["no network"](s.host))
					s.runFor(10 * time.Second)
				}
				wake()
				s.expectDelivery(opened.client, 2*recoveryBound)
			})
		}
	}
}
