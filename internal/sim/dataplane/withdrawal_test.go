package dataplane

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// reconciliationBound is the time from the end of all faults to the reset of a stream whose messages were all lost.
const reconciliationBound = recoveryBound + protocol.AuditInterval

// removeAttribute is a fault. Only returningAttribute returns.
func (o *serverOracle) removeAttribute() (undo func()) {
	holder := drawItem(o.world, o.clients...)
	if len(o.attributes[holder]) == 0 {
		return func() {}
	}
	removed := drawItem(o.world, o.attributes[holder]...)
	o.setAttributes(holder, slices.DeleteFunc(slices.Clone(o.attributes[holder]), func(name string) bool { return name == removed })...)
	return func() {
		if removed == returningAttribute && !slices.Contains(o.attributes[holder], removed) {
			o.setAttributes(holder, append(slices.Clone(o.attributes[holder]), removed)...)
		}
	}
}

func (o *serverOracle) removePort() (undo func()) {
	o.setPorts(protocol.MaxResumeTimeout, o.ports[:max(1, len(o.ports)-1)]...)
	return func() {}
}

// suspendClient lets a client's streams be suspended at their hosts.
func (w *world) suspendClient() (undo func()) {
	if client := drawItem(w, w.clients...); client.state == stateRunning {
		client.pause()
		client.dropConnectionsSilently()
		return client.resume
	}
	return func() {}
}

// replaceHostConnections loses whatever the routers send a host, and then resets its connections.
func (w *world) replaceHostConnections() (undo func()) {
	return drawItem(w, w.hosts...).dropUntilReset()
}

func (d *device) dropUntilReset() (reset func()) {
	dropped := slices.Clone(d.connections)
	d.dropConnectionsSilently()
	return func() {
		for _, conn := range dropped {
			if !conn.isClosed {
				conn.release(false)
				d.runAfter(0, func(now clock.Instant) { conn.handleClose(now, errReset) })
			}
		}
	}
}

// dropMessages has the routers lose every message that isDropped selects.
func (w *world) dropMessages(isDropped func(sender *router, message *wirev1.CircuitMessage) bool) (undo func()) {
	for _, r := range w.routers {
		r.filter = func(conn *connection, sent frame) {
			var header protocol.Header
			body, err := header.Parse(sent.payload)
			message := new(wirev1.CircuitMessage)
			isMessage := sent.kind == protocol.FrameRouted && err == nil && header.Kind == protocol.KindMessage && message.UnmarshalVT(body) == nil
			if isMessage && isDropped(r, message) {
				w.counts["dropped messages"]++
			} else {
				conn.queue(sent)
			}
		}
	}
	return func() {
		for _, r := range w.routers {
			r.filter = nil
		}
	}
}

func namesAttributes(_ *router, message *wirev1.CircuitMessage) bool {
	return len(message.AttributeStatement)+len(message.AttributeRecords) > 0
}

// strandSurvivor leaves the routers only a controller that has missed the edits of the next 3 s.
func (w *world) strandSurvivor(edits ...fault) (undo func()) {
	rejoin, heal, isUndone := w.controllers[2].isolate(), func() {}, false
	for _, edit := range edits {
		edit()
	}
	w.schedule(3*time.Second, func() {
		if !isUndone {
			heal = w.cut(w.listProcesses(isRouter), w.listProcesses(isController)[:2], false)
		}
	})
	return func() {
		isUndone = true
		rejoin()
		heal()
	}
}

// strandSurvivorBeside is strandSurvivor for an edit of which only the routers with informedIDs learn. It returns once they have only the survivor.
func (s *script) strandSurvivorBeside(informedIDs []int, edit fault) {
	uninformed := slices.DeleteFunc(s.listProcesses(isRouter), func(p *process) bool { return slices.Contains(informedIDs, int(p.router.id)) })
	s.cut(uninformed, s.listProcesses(isController)[:2], false)
	s.strandSurvivor(edit)
	s.runFor(10 * time.Second)
}

// scheduleWithdrawals chooses one of four kinds of run.
func (o *serverOracle) scheduleWithdrawals(kind uint64, period time.Duration) {
	w := o.world
	w.scheduleFaults(period, 1+w.random.IntN(5), o.removeAttribute, o.removeAttribute, o.removePort)
	o.settledAt, o.resetBound = w.now.Add(period), reconciliationBound
	switch kind {
	case 0:
		o.settledAt, o.resetBound = 0, healthyRevocationBound
		w.scheduleFaults(period, w.random.IntN(3), w.suspendClient)
	case 1:
		strand := func() (undo func()) { return w.strandSurvivor(o.removeAttribute, o.removePort) }
		w.schedule(w.drawDuration(0, period/4), func() { w.schedule(period/2, strand()) })
		w.scheduleFaults(period, 1+w.random.IntN(5), w.stopDevice, w.suspendClient)
	case 2:
		loseAttributeMessages := func() (undo func()) { return w.dropMessages(namesAttributes) }
		w.scheduleFaults(period, 1+w.random.IntN(6), loseAttributeMessages, w.replaceHostConnections, w.degradeConnection, w.suspendClient)
	default:
		w.scheduleFaults(period, 1+w.random.IntN(10),
			w.stopController, w.isolateController, w.cutControl, w.strandRouter, w.splitRegions, w.stopRouter, w.stopDevice, w.cutConnection,
			w.degradeConnection, w.resetConnection, w.replaceHostConnections, w.suspendClient)
	}
}

func runWithdrawalSeed(t *testing.T, seed uint64, isTraced bool) *world {
	const period, kindCount = time.Minute, 4
	w := newWorld(t, seed)
	if isTraced {
		w.enableTrace()
	}
	w.addDevices()
	w.startAll()
	o := newServerOracle(t, w)
	o.setPorts(protocol.MaxResumeTimeout, "tcp/22", "tcp/80", "tcp/443", "tcp/5432")
	for _, client := range w.clients {
		client.crash(stateExited)
		o.setAttributes(client, "finance", returningAttribute, "payroll", "staff")
	}
	w.runFor(2 * time.Second)
	for _, client := range w.clients {
		client.restart()
	}
	for range 10 + w.random.IntN(20) {
		w.schedule(w.drawDuration(0, drawItem(w, time.Second, period)), func() {
			if client := drawItem(w, w.clients...); client.state == stateRunning {
				client.dial(drawItem(w, serviceNames...), pattern{isKeptOpen: true, clientPeriod: drawItem(w, 0, 0, 4*time.Second)})
			}
		})
	}
	o.scheduleWithdrawals(seed%kindCount, period)
	w.runFor(period)
	w.isWorkloadOver = true
	w.restoreAll()
	w.runFor(reconciliationBound + time.Second)
	return w
}

func TestServersKeepNothingThatWasWithdrawn(t *testing.T) {
	const seedCount = 40
	runWorlds(t, seedCount, []string{"presented attributes", "lost attributes", "streams reset for an attribute", "closed ports", "dropped messages"},
		func(seed uint64, isTraced bool) *world { return runWithdrawalSeed(t, seed, isTraced) })
}

// newPresentingScript returns a script whose client has a token with the attributes finance and staff.
func newPresentingScript(t *testing.T, configure ...func(*script)) (*script, *serverOracle) {
	s := newScript(t, configure...)
	o := newServerOracle(t, s.world)
	s.client.crash(stateExited)
	o.setAttributes(s.client, "finance", "staff")
	s.runFor(2 * time.Second)
	s.client.restart()
	return s, o
}

// expectPresented opens a stream, and requires that its server is told exactly expected.
func (s *script) expectPresented(o *serverOracle, expected ...string) *presentedStream {
	s.t.Helper()
	s.openStream(idlePattern)
	opened := o.streams[len(o.streams)-1]
	if o.askAttributes(opened); !slices.Equal(opened.told, expected) {
		s.t.Fatalf("attributes = %q, expected %q", opened.told, expected)
	}
	return opened
}

func TestReconnectedHostLearnsOfLostAttribute(t *testing.T) {
	s, o := newPresentingScript(t)
	opened := s.expectPresented(o, "finance", "staff")
	s.cut(s.listRouters(1, 2), s.listProcesses(isController), false)
	reset := s.host.dropUntilReset()
	o.setAttributes(s.client, "staff")
	s.runFor(2 * time.Second)
	reset()
	s.expectReset(healthyRevocationBound, opened.streamEnd, opened.client)
}

func TestLostAttributeMessagesAreRepeated(t *testing.T) {
	for name, test := range map[string]struct {
		uninformedIDs []int
		outage, bound time.Duration
	}{
		"ingress repeats":           {[]int{3, 4}, 2 * time.Second, revocationBound - 2*time.Second},
		"ingress corrects an audit": {[]int{3, 4}, 25 * time.Minute, protocol.AuditInterval + healthyRevocationBound},
		"egress corrects an audit":  {[]int{1, 2}, 25 * time.Minute, protocol.AuditInterval + healthyRevocationBound},
	} {
		t.Run(name, func(t *testing.T) {
			s, o := newPresentingScript(t)
			opened := s.expectPresented(o, "finance", "staff")
			s.runFor(time.Second)
			s.cut(s.listRouters(test.uninformedIDs...), s.listProcesses(isController), false)
			deliver := s.dropMessages(namesAttributes)
			o.settledAt, o.resetBound = s.now.Add(test.outage), test.bound
			o.setAttributes(s.client, "staff")
			// A later edit lets the feed forget that one.
			s.schedule(test.outage-time.Second, func() { o.setAttributes(s.host, "server") })
			if s.runFor(test.outage); !opened.isOpen() {
				t.Fatalf("the stream has ended before a message arrived: %v", opened.err)
			}
			deliver()
			s.expectReset(test.bound, opened.streamEnd)
		})
	}
}

func TestRouterWithholdsAttributeThatNoControllerCanSign(t *testing.T) {
	for _, informedIDs := range [][]int{{1, 2}, {3, 4}} {
		t.Run(fmt.Sprint("informed=", informedIDs), func(t *testing.T) {
			s, o := newPresentingScript(t)
			s.client.crash(stateExited)
			s.strandSurvivorBeside(informedIDs, func() (undo func()) {
				o.setAttributes(s.client, "staff")
				return nil
			})
			s.client.restart()
			opened := s.expectPresented(o, "staff")
			s.expectPresented(o, "staff")
			s.runFor(time.Minute)
			s.expectDelivery(opened.client, time.Second)
		})
	}
}

func TestOpenWaitsForAttributesThatPrecedeIt(t *testing.T) {
	for _, informedIDs := range [][]int{{1, 2}, {3, 4}, {1, 2, 3, 4}} {
		t.Run(fmt.Sprint("informed=", informedIDs), func(t *testing.T) {
			s, o := newPresentingScript(t)
			s.client.crash(stateExited)
			s.strandSurvivorBeside(informedIDs, func() (undo func()) {
				o.setAttributes(s.client, "staff")
				return nil
			})
			deliver := s.dropMessages(namesAttributes)
			s.client.restart()
			s.client.dial(serviceNames[0], idlePattern)
			s.waitUntil("a message is dropped", recoveryBound, func() bool { return s.counts["dropped messages"] > 0 })
			if s.runFor(time.Second); len(o.streams) > 0 {
				t.Fatalf("the server was told %q, although no router's message has arrived", o.streams[0].told)
			}
			deliver()
			s.waitUntil("the open is repeated", recoveryBound, func() bool { return len(o.streams) > 0 })
			if o.askAttributes(o.streams[0]); !slices.Equal(o.streams[0].told, []string{"staff"}) {
				t.Errorf("attributes = %q, expected only staff", o.streams[0].told)
			}
		})
	}
}

func TestRestoreWithdrawsAttributeThatBackupLacks(t *testing.T) {
	for name, uninformedIDs := range map[string][]int{"both ends know": nil, "the ingress knows": {3, 4}, "the egress knows": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			s, o := newPresentingScript(t)
			s.client.crash(stateExited)
			s.restoreBackup()
			o.setAttributes(s.client, "finance", "payroll", "staff")
			s.runFor(2 * time.Second)
			s.client.restart()
			opened := s.expectPresented(o, "finance", "payroll", "staff")
			s.runFor(time.Second)
			heal := s.cut(s.listRouters(uninformedIDs...), s.listProcesses(isController), false)
			s.waitUntil("the backup is restored", 5*time.Second, func() bool { return s.counts["restores"] > 0 })
			o.recordAttributes(firstRecoveredIndex, s.client, []string{"finance", "staff"})
			s.expectReset(revocationBound, opened.streamEnd)
			heal()
			s.runFor(recoveryBound)
			s.expectPresented(o, "finance", "staff")
		})
	}
}

// A forced recovery may come at the peak of the load.
func TestRecoveryThatUndoesNoGainSendsNoAttributes(t *testing.T) {
	s, o := newPresentingScript(t)
	s.expectPresented(o, "finance", "staff")
	s.lagFollowers(true)
	s.commit(store.Put(&apiv1.Service{Name: "beta", Attributes: []string{"undone"}}))
	s.runFor(2 * time.Second)
	s.dropMessages(namesAttributes)
	s.recoverWithout(s.controllers[0])
	s.runFor(recoveryBound)
	s.expectPresented(o, "finance", "staff")
	if s.runFor(2 * protocol.AuditInterval); s.counts["dropped messages"] > 0 {
		t.Errorf("message_count=%d, expected no statement and no record", s.counts["dropped messages"])
	}
}

// The host forgets a statement once no valid token predates it, at the next statement of any caller.
func TestOpenStreamRemembersLostAttribute(t *testing.T) {
	s, o := newPresentingScript(t, func(s *script) { s.addDevice("", 1, 2) })
	other := s.clients[1]
	o.setAttributes(other, "staff")
	s.expectPresented(o, "finance", "staff")
	o.setAttributes(s.client, "staff")
	s.runFor(healthyRevocationBound)
	opened := s.expectPresented(o, "staff")
	s.dialAndWait(other, idlePattern)
	s.runFor(protocol.KeySetLifetime + time.Minute)
	o.setAttributes(other)
	s.runFor(healthyRevocationBound)
	s.expectDelivery(opened.client, time.Second)
}

func TestLossOfOneOfManyAttributesKeepsLaterStream(t *testing.T) {
	s, o := newPresentingScript(t, func(s *script) { s.addDevice("", 1, 2) })
	other := s.clients[1]
	o.setAttributes(other, "staff")
	s.dialAndWait(other, idlePattern)
	var attributes []string
	for index := range protocol.MaxAttributeCount {
		attributes = append(attributes, fmt.Sprintf("group-%02d", index))
	}
	s.client.crash(stateExited)
	o.setAttributes(s.client, attributes...)
	s.runFor(2 * time.Second)
	s.client.restart()
	s.expectPresented(o, attributes...)
	o.setAttributes(s.client, attributes[1:]...)
	s.runFor(healthyRevocationBound)
	opened := s.expectPresented(o, attributes[1:]...)
	// Any new statement makes the host review its streams.
	o.setAttributes(other)
	s.runFor(protocol.AuditInterval)
	s.expectDelivery(opened.client, time.Second)
}

func TestRestartedHostKeepsPortClosed(t *testing.T) {
	s, o := newPresentingScript(t)
	o.setPorts(0, "tcp/22", "tcp/80")
	s.runFor(2 * time.Second)
	s.strandSurvivor(o.removePort)
	s.runFor(10 * time.Second)
	s.host.crash(stateExited)
	s.host.restart()
	s.expectRequest(recoveryBound)
	s.expectPorts("tcp/22")
}

func (s *script) expectPorts(expected ...string) {
	s.t.Helper()
	if _, ports := s.host.listener.Destinations(); !slices.Equal(ports, expected) {
		s.t.Errorf("ports = %q, expected %q", ports, expected)
	}
}

// Neither device runs during the edit, and no router holds a ticket.
func TestHostThatMissedEditKeepsPortClosed(t *testing.T) {
	for name, test := range map[string]struct {
		informedIDs     []int
		restartsRouters bool
	}{"the ingresses know": {[]int{1, 2}, false}, "the egresses know": {[]int{3, 4}, false}, "the routers restart": {[]int{3, 4}, true}} {
		t.Run(name, func(t *testing.T) {
			s, o := newPresentingScript(t)
			o.setPorts(0, "tcp/22", "tcp/80")
			s.runFor(2 * time.Second)
			s.client.crash(stateExited)
			s.host.crash(stateExited)
			s.runFor(2 * protocol.KeySetLifetime)
			s.strandSurvivorBeside(test.informedIDs, o.removePort)
			for _, id := range test.informedIDs {
				if test.restartsRouters {
					s.findRouter(id).crash(stateExited)
					s.findRouter(id).restart()
				}
			}
			s.host.restart()
			s.client.restart()
			s.runFor(recoveryBound)
			s.expectRequest(recoveryBound)
			s.expectPorts("tcp/22")
		})
	}
}

func TestOpenWaitsForPortsThatPrecedeIt(t *testing.T) {
	s, o := newPresentingScript(t)
	o.setPorts(0, "tcp/22", "tcp/80")
	s.runFor(2 * time.Second)
	s.strandSurvivorBeside([]int{1, 2}, o.removePort)
	deliver := s.dropMessages(func(_ *router, message *wirev1.CircuitMessage) bool { return len(message.ServiceStatement) > 0 })
	s.client.dial("alpha", idlePattern)
	if s.runFor(time.Second); len(o.streams) > 0 || s.counts["dropped messages"] == 0 {
		t.Fatalf("stream_count=%d dropped_count=%d, expected no stream before the statement arrives", len(o.streams), s.counts["dropped messages"])
	}
	deliver()
	s.waitUntil("the open is repeated", recoveryBound, func() bool { return len(o.streams) > 0 })
	s.expectPorts("tcp/22")
}

// Only the ingress can tell the host.
func TestRecoveryClosesPortThatItUndoes(t *testing.T) {
	s, o := newPresentingScript(t)
	o.setPorts(0, "tcp/22")
	s.runFor(2 * time.Second)
	// The survivors sign the ports that the recovery keeps.
	heal := s.cut(s.listProcesses(isRouter), s.listProcesses(isController)[:1], false)
	s.runFor(2 * time.Second)
	o.setPorts(protocol.MaxResumeTimeout, "tcp/22")
	s.runFor(2 * time.Second)
	s.openStream(idlePattern)
	heal()
	s.runFor(5 * time.Second)
	s.lagFollowers(true)
	o.setPorts(0, "tcp/22", "tcp/80")
	s.runFor(2 * time.Second)
	s.expectPorts("tcp/22", "tcp/80")
	o.ports = []string{"tcp/22"}
	s.cut(s.listRouters(3, 4), s.listProcesses(isController), false)
	s.recoverWithout(s.controllers[0])
	s.runFor(revocationBound)
	s.expectPorts("tcp/22")
}

// The stream uses only router 2, and only router 3 reaches controllers.
func TestRestartedEgressJudgesOpenStreams(t *testing.T) {
	s := newScript(t, func(s *script) {
		s.client = s.addDevice("", 2)
		s.host = s.addDevice("beta", 2, 3)
	})
	opened := s.client.dial("beta", idlePattern)
	s.runFor(time.Second)
	s.cut(s.listRouters(1, 2, 4, 5, 6, 7), s.listProcesses(isController), false)
	s.findRouter(3).crash(stateExited)
	s.findRouter(3).restart()
	s.runFor(time.Second)
	s.waitUntil("the host binds again", rebindBound, func() bool { return len(s.host.listener.Routers()) == 2 })
	s.runFor(time.Second)
	s.revoke(permission{apiv1.Action_ACTION_DIAL, s.client, "beta"})
	s.expectReset(healthyRevocationBound, opened.hosts[0])
}

func TestHostWithoutPermittedRouterResetsItsStreams(t *testing.T) {
	for _, resumeTimeout := range []time.Duration{0, protocol.MaxResumeTimeout} {
		t.Run(fmt.Sprint("resume_timeout=", resumeTimeout), func(t *testing.T) {
			s := newScript(t)
			opened := s.openResumableStream(resumeTimeout)
			// The ingress's report of the closed circuit may arrive after the egress has removed the terminator.
			s.dropMessages(func(_ *router, message *wirev1.CircuitMessage) bool { return message.GetClosed() != nil })
			for _, name := range s.host.routerNames {
				s.revoke(permission{apiv1.Action_ACTION_USE_ROUTER, s.host, name})
			}
			s.expectReset(30*time.Second, opened.hosts[0])
		})
	}
}

func TestHostThatLostOneRouterKeepsStreamsThroughRestartOfTheOther(t *testing.T) {
	s := newScript(t)
	opened := s.openResumableStream(0)
	s.revoke(permission{apiv1.Action_ACTION_USE_ROUTER, s.host, s.host.routerNames[0]})
	s.runFor(protocol.ResumeTimeout - 2*time.Second)
	remaining := s.routers[slices.IndexFunc(s.routers, func(r *router) bool { return r.name == s.host.routerNames[1] })]
	remaining.crash(stateExited)
	s.runFor(4 * time.Second)
	remaining.restart()
	s.runFor(5 * time.Second)
	s.expectDelivery(opened.client, 5*time.Second)
}

// Only router 4 hears of the loss, and its statement reaches the host after a dial that follows the attribute's return.
func TestKnownIssueLateStatementResetsStreamWithoutControllers(t *testing.T) {
	s, o := newPresentingScript(t)
	s.expectPresented(o, "finance", "staff")
	s.runFor(2 * protocol.AuditInterval)
	s.cut(s.listRouters(1, 2, 3), s.listProcesses(isController), false)
	deliver := s.cut(s.listRouters(4), []*process{s.host.process}, true)
	o.setAttributes(s.client, "staff")
	s.runFor(1500 * time.Millisecond)
	s.cut(s.listRouters(4), s.listProcesses(isController), false)
	o.setAttributes(s.client, "finance", "staff")
	opened := s.expectPresented(o, "finance", "staff")
	deliver()
	s.runFor(revocationBound)
	s.expectFailure(!opened.isOpen(), "stream: error = %v, although its client had the attribute again when it dialed", opened.err)
}
