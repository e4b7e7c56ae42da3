package dataplane

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/client/failure"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// In these runs no device exits and no access is removed, and every fault ends within the streams' timeouts. So no stream may be reset.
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

// scheduleAnyFaults may keep a host offline for all of period.
func (w *world) scheduleAnyFaults(period time.Duration) {
	sleepAnyDevice := func() func() { return w.sleepDevice(drawItem(w, w.devices...)) }
	roamHost := func() func() {
		return w.leaveRouters(drawItem(w, w.hosts...), true, drawItem(w, []int{1, 2}, []int{3, 4})...)
	}
	w.scheduleFaults(period, 1+w.random.IntN(12), sleepAnyDevice, sleepAnyDevice, sleepAnyDevice, roamHost,
		w.stopController, w.isolateController, w.cutControl, w.strandRouter, w.splitRegions, w.stopRouter, w.stopRouter,
		w.cutProcess, w.cutConnection, w.drainRouter, w.cutSite, w.cutLinks, w.degradeConnection, w.delayControl, w.cutFromHosts, w.restartHalfConnected)
}

// scheduleBriefFaults leaves the streams time to recover between its bursts.
func (w *world) scheduleBriefFaults(period time.Duration) {
	for start := time.Duration(0); start < period; start += time.Minute {
		w.schedule(start, func() { w.scheduleAnyFaults(maxHostOutage) })
	}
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

// transientKind is a service, and the faults that its streams must outlast.
type transientKind struct {
	isAddressable  bool
	resumeTimeout  time.Duration
	scheduleFaults profile
}

var transientKinds = []transientKind{
	{true, protocol.MaxResumeTimeout, (*world).scheduleAnyFaults},
	{false, protocol.MaxResumeTimeout, (*world).scheduleOrdinaryFaults},
	{true, 0, (*world).scheduleBriefFaults},
	{false, 0, (*world).scheduleBriefFaults},
}

func runTransientFaults(w *world, kind transientKind) {
	w.hasProxies, w.isLargeCluster, w.isCacheOff = w.random.IntN(2) == 0, w.random.IntN(2) == 0, w.random.IntN(4) == 0
	w.limit = drawItem(w, mixedLimits...)
	hostRouters := [][]int{{3, 4}, {4}}
	if kind.isAddressable {
		w.addressableService, hostRouters = "alpha", append(hostRouters, []int{3, 4, 1, 2})
	}
	for range 2 {
		w.addDevice("alpha", drawItem(w, hostRouters...)...)
		w.addDevice("", drawItem(w, []int{1, 2}, []int{1})...)
	}
	w.startAll()
	w.commit(store.Put(&apiv1.Service{Name: "alpha", Addressable: kind.isAddressable, ResumeTimeoutMs: uint32(kind.resumeTimeout.Milliseconds())}))
	w.runFor(2 * time.Second)
	var streams []*transfer
	for _, client := range slices.Repeat(w.clients, 2) {
		shape := pattern{isKeptOpen: true, clientPeriod: drawItem(w, 0, 4*time.Second), hostPeriod: drawItem(w, 0, 7*time.Second)}
		streams = append(streams, client.dialAnyHost("alpha", shape))
	}
	w.runFor(drawItem(w, 2*time.Second, 20*time.Second))
	period := drawItem(w, 30*time.Second, 90*time.Second, 180*time.Second)
	kind.scheduleFaults(w, period)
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

// addDials requires that no dial during the faults of kind is denied.
func addDials(kind transientKind) transientKind {
	scheduleFaults := kind.scheduleFaults
	kind.scheduleFaults = func(w *world, period time.Duration) {
		scheduleFaults(w, period)
		for range 20 {
			w.schedule(w.drawDuration(0, period), func() {
				if client := drawItem(w, w.clients...); client.state == stateRunning {
					started := client.dialAnyHost("alpha", pattern{replySize: 64})
					w.schedule(2*dialTimeout, func() {
						if failure.IsDenial(started.dialError) {
							w.fail(invariantContinuity, "the dial of stream %d was denied: %v", started.number, started.dialError)
						}
					})
				}
			})
		}
	}
	return kind
}

func runTransientSeed(t *testing.T, seed uint64, isTraced, hasDials bool) *world {
	w, kind := newWorld(t, seed), transientKinds[seed%uint64(len(transientKinds))]
	if isTraced {
		w.enableTrace()
	}
	if hasDials {
		kind = addDials(kind)
	}
	runTransientFaults(w, kind)
	return w
}

func TestTransientFaultsResetNoStreamAndDenyNoDial(t *testing.T) {
	runWorlds(t, resumableSeedCount, []string{"required streams"}, func(seed uint64, isTraced bool) *world {
		return runTransientSeed(t, seed, isTraced, seed/uint64(len(transientKinds))%4 != 0)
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

// The restarted ingress has controllers, which call the host online, and no route.
func TestIngressWithoutRouteDoesNotCallHostOffline(t *testing.T) {
	for name, hostOutage := range map[string]time.Duration{"host stays online": 0, "host is offline when the route returns": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, func(s *script) { s.client = s.addDevice("", 1) })
			opened := s.openResumableStream(protocol.MaxResumeTimeout)
			heal := s.cut(s.listRouters(1), s.listRouters(5, 6, 7), false)
			s.restartRouters(1)
			s.runFor(time.Minute)
			reconnectHost := sleepModes["no network"](s.host)
			s.runFor(hostOutage)
			heal()
			s.runFor(hostOutage / 5)
			reconnectHost()
			s.expectDelivery(opened.client, recoveryBound)
		})
	}
}

// The ingress's close of the circuit is lost, as it is on a connection that a short sleep has ended.
func TestResumableStreamOutlastsSilenceOnItsCircuit(t *testing.T) {
	s := newAddressableScript(t, func(s *script) { s.client = s.addDevice("", 1) })
	opened := s.openResumableStream(protocol.MaxResumeTimeout)
	s.findRouter(1).filter = func(conn *connection, sent frame) {
		message := new(wirev1.EdgeMessage)
		if conn.peer.owner != s.client.process || sent.kind != protocol.FrameMessage || message.UnmarshalVT(sent.payload) != nil || message.GetClose() == nil {
			conn.queue(sent)
		}
	}
	wake := s.host.suspend()
	opened.client.write(100)
	s.runFor(3 * time.Minute)
	wake()
	s.expectDelivery(opened.client, recoveryBound)
}

// The router gives the client a beacon from before the outage, and has a controller again when the login arrives.
func TestLoginWithBeaconFromBeforeOutageIsRepeated(t *testing.T) {
	s := newScript(t, func(s *script) { s.client = s.addDevice("", 1) })
	s.expectRequest(time.Second)
	heal := s.cut(s.listRouters(1), s.listProcesses(isController), false)
	s.runFor(3 * time.Minute)
	s.client.crash(stateExited)
	s.client.restart()
	var sendLogin func()
	s.client.filter = func(conn *connection, sent frame) {
		if message := new(wirev1.DeviceMessage); sendLogin == nil && message.UnmarshalVT(sent.payload) == nil && message.GetLogin() != nil {
			sendLogin = func() { conn.queue(sent) }
		} else {
			conn.queue(sent)
		}
	}
	started := s.client.dial("alpha", requestPattern)
	s.waitUntil("the client sends a login", time.Second, func() bool { return sendLogin != nil })
	heal()
	s.waitUntil("the router has a controller", 5*time.Second, s.findRouter(1).node.Pool.IsAvailable)
	sendLogin()
	if s.runFor(2 * time.Second); !started.client.hasReadEOF {
		t.Errorf("dial: error = %v, expected a reply", started.dialError)
	}
}

// In 497 and 783 the absence of a host counted from an earlier fault. In 1044 a host to which no route led counted as exited.
func TestSeedsThatResetAResumableStream(t *testing.T) {
	for seed, hasDials := range map[uint64]bool{497: false, 783: false, 1040: false, 1044: true, 3368: false} {
		if w := runTransientSeed(t, seed, false, hasDials); w.failure != nil {
			t.Errorf("seed=%d: %v", seed, w.failure)
		}
	}
}
