package dataplane

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// fault starts one fault, and returns what ends it.
type fault func() (undo func())

// cut holds back every frame between the two groups, or only those from senders if isOneWay.
func (w *world) cut(senders, receivers []*process, isOneWay bool) (undo func()) {
	add := func(count int) {
		for _, sender := range senders {
			for _, receiver := range receivers {
				w.trace("%s to %s: cut_count changes by %d, is_one_way=%t", sender.name, receiver.name, count, isOneWay)
				w.findCondition(sender, receiver).cutCount += count
				if !isOneWay {
					w.findCondition(receiver, sender).cutCount += count
				}
			}
		}
		w.retransmit()
	}
	add(1)
	return func() { add(-1) }
}

func (w *world) listProcesses(isSelected func(*process) bool) []*process {
	return slices.DeleteFunc(slices.Clone(w.processes), func(p *process) bool { return !isSelected(p) })
}

func isController(p *process) bool { return p.controller != nil }
func isRouter(p *process) bool     { return p.router != nil }
func isDevice(p *process) bool     { return p.device != nil }

func (w *world) drawProcess(isSelected func(*process) bool) *process {
	return drawItem(w, w.listProcesses(isSelected)...)
}

// stopProcess crashes target, silently or not, or pauses it.
func (w *world) stopProcess(target *process) (undo func()) {
	if w.random.IntN(3) == 0 {
		target.pause()
		return target.resume
	}
	target.crash(drawItem(w, stateSilent, stateExited))
	if target.router != nil && w.random.IntN(4) == 0 {
		w.trace("%s loses its disk", target.name)
		target.router.disk = nil
	}
	return target.restart
}

func (w *world) stopController() (undo func()) { return w.stopProcess(w.drawProcess(isController)) }
func (w *world) stopRouter() (undo func())     { return w.stopProcess(w.drawProcess(isRouter)) }
func (w *world) stopDevice() (undo func())     { return w.stopProcess(w.drawProcess(isDevice)) }

// isolateController leaves a controller behind, with an aging lease, and in reach of the routers.
func (w *world) isolateController() (undo func()) { return drawItem(w, w.controllers...).isolate() }

func (c *controller) isolate() (undo func()) {
	c.trace("%s loses its peers", c.name)
	c.isolationCount++
	return func() {
		c.trace("%s reaches its peers", c.name)
		c.isolationCount--
	}
}

// cutControl separates some routers from some controllers.
func (w *world) cutControl() (undo func()) {
	routers := drawItem(w, w.listProcesses(isRouter), []*process{w.drawProcess(isRouter)}, []*process{w.drawProcess(isRouter)})
	controllers := drawItem(w, w.listProcesses(isController), w.listProcesses(isController)[1:], []*process{w.drawProcess(isController)})
	if w.random.IntN(2) == 0 {
		routers, controllers = controllers, routers
	}
	return w.cut(routers, controllers, w.random.IntN(3) == 0)
}

// strandRouter leaves one router with a single controller, which falls behind.
func (w *world) strandRouter() (undo func()) {
	stale := drawItem(w, w.controllers...)
	others := w.listProcesses(func(p *process) bool { return isController(p) && p != stale.process })
	undoCut := w.cut([]*process{drawItem(w, w.routers[:edgeCount]...).process}, others, false)
	undoIsolation := stale.isolate()
	return func() {
		undoCut()
		undoIsolation()
	}
}

// drawConnection returns the ends of a connection that carries streams.
func (w *world) drawConnection() (from, to *process) {
	r := drawItem(w, w.routers...).process
	from, to = r, w.drawProcess(func(p *process) bool {
		isNeighbor := isRouter(p) && p != r && (p.router.isTransit() || r.router.isTransit())
		return isNeighbor || isDevice(p) && slices.Contains(p.device.routerNames, r.name)
	})
	if w.random.IntN(2) == 0 {
		return to, from
	}
	return from, to
}

func (w *world) cutConnection() (undo func()) {
	from, to := w.drawConnection()
	return w.cut([]*process{from}, []*process{to}, w.random.IntN(2) == 0)
}

// cutTCPConnection is cutConnection as a kernel has it: a sender that gets no
// acknowledgment sends nothing new after its retransmission timeout.
func (w *world) cutTCPConnection() (undo func()) {
	const retransmissionTimeout = 300 * time.Millisecond
	from, to := w.drawConnection()
	isOneWay := w.random.IntN(2) == 0
	undoForward, undoReverse, isUndone := w.cut([]*process{from}, []*process{to}, isOneWay), func() {}, false
	w.schedule(retransmissionTimeout, func() {
		if isOneWay && !isUndone {
			undoReverse = w.cut([]*process{to}, []*process{from}, true)
		}
	})
	return func() {
		isUndone = true
		undoForward()
		undoReverse()
	}
}

func (w *world) cutProcess() (undo func()) {
	target := w.drawProcess(func(p *process) bool { return !isController(p) })
	return w.cut([]*process{target}, w.listProcesses(func(p *process) bool { return p != target }), w.random.IntN(4) == 0)
}

func (w *world) splitRegions() (undo func()) {
	listRegion := func(region int) []*process {
		return w.listProcesses(func(p *process) bool { return !isDevice(p) && p.region == region })
	}
	undoCut, undoIsolation := w.cut(listRegion(0), listRegion(1), false), w.controllers[1].isolate()
	return func() {
		undoCut()
		undoIsolation()
	}
}

func (w *world) degradeConnection() (undo func()) {
	from, to := w.drawConnection()
	degraded := w.findCondition(from, to)
	degraded.lossRate = drawItem(w, 0, 0.05, 0.5, 1)
	degraded.queueDelay = drawItem(w, 0, 100*time.Millisecond, 2*time.Second)
	w.trace("%s to %s: %+v", from.name, to.name, *degraded)
	return func() { *degraded = condition{cutCount: degraded.cutCount} }
}

// delayControl makes a control connection slow in the data class, which carries reports and batches.
func (w *world) delayControl() (undo func()) {
	delayed := w.findCondition(w.drawProcess(isRouter), w.drawProcess(isController))
	delayed.queueDelay = drawItem(w, 300*time.Millisecond, 3*time.Second)
	return func() { delayed.queueDelay = 0 }
}

func (w *world) resetConnection() (undo func()) {
	if p := drawItem(w, w.processes...); len(p.connections) > 0 {
		conn := drawItem(w, p.connections...)
		w.trace("the connection from %s to %s is reset", p.name, conn.peer.owner.name)
		conn.peer.transmit(frame{kind: frameClose})
		conn.transmit(frame{kind: frameClose})
	}
	return func() {}
}

// replaceListener closes a host's listener, whose streams go on, and opens another.
func (w *world) replaceListener() (undo func()) {
	host := drawItem(w, w.hosts...)
	if drained := host.listener; drained != nil && host.state == stateRunning {
		w.trace("%s replaces its listener", host.name)
		host.runStep(host.listen)
		host.listener = nil
		host.runStep(drained.Close)
		w.counts["drained listeners"]++
	}
	return func() {}
}

// drainRouter asks devices and routes to leave a router, which keeps working.
func (w *world) drainRouter() (undo func()) {
	drained := drawItem(w, w.routers...)
	setDraining := func(isDraining bool) {
		if index := w.commit(store.Put(drained.newObject(isDraining))); index != 0 {
			w.trace("%s has is_draining=%t at index=%d", drained.name, isDraining, index)
		}
	}
	setDraining(true)
	return func() { setDraining(false) }
}

func (w *world) revokePermission() (undo func()) {
	lost := drawItem(w, w.permissions...)
	w.routerLosers[lost.holder] = w.routerLosers[lost.holder] || lost.action == apiv1.Action_ACTION_USE_ROUTER
	w.revoke(lost)
	return func() { w.grant(lost) }
}

func (w *world) blockDevice() (undo func()) {
	blocked := drawItem(w, w.devices...)
	w.block(blocked, drawItem(w, w.controllers...))
	return func() { w.grant(permission{holder: blocked}) }
}

func (w *world) removeSomeController() (undo func()) {
	w.removeController(drawItem(w, w.controllers...))
	return func() {}
}

// scheduleFaults starts count faults within period. Each ends by the end of period.
func (w *world) scheduleFaults(period time.Duration, count int, faults ...fault) {
	for range count {
		delay, selected := w.drawDuration(0, period), drawItem(w, faults...)
		duration := min(w.drawDuration(0, drawItem(w, time.Second, 8*time.Second, period, 2*period)), period-delay)
		w.schedule(delay, func() { w.schedule(duration, selected()) })
	}
}

// restoreAll follows the end of the faults. Overlapping ones, or a missing quorum, may have left something undone.
func (w *world) restoreAll() {
	for _, p := range w.processes {
		p.resume()
		p.restart()
	}
	w.runFor(2 * time.Second)
	// Only a committed block can be lifted, and the routers that carry one to the leader may have just reconnected.
	if slices.ContainsFunc(w.blocks, func(pending *pendingBlock) bool { return pending.index == 0 }) {
		w.runFor(2 * time.Second)
	}
	for _, d := range w.devices {
		d.rejectionRate = 0
		w.grant(permission{holder: d})
	}
	for _, held := range w.permissions {
		w.grant(held)
	}
	for _, r := range w.routers {
		if leader := w.findLeader(); leader != nil && leader.store.Current().Router(r.id).GetDraining() {
			w.commit(store.Put(r.newObject(false)))
		}
	}
}
