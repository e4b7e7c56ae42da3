package ingress

import (
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// circuit joins a channel to a listener. It costs no timer and no frame while it is idle.
type circuit struct {
	sequence, channel uint64
	client            *Client
	listener          *listener
	// index is the log index that authorized the circuit.
	index uint64
	// path is the route on which the last segment arrived, or before that the first on which one left.
	path protocol.Path
	// isRouted says that the device has been told path.
	isRouted bool
	// isQueued says that the circuit waits in ownership.queued.
	isQueued bool
	// isOpenAcknowledged says that some controller has acknowledged the circuit.
	isOpenAcknowledged bool
	// isOpenRepeated says that the previous owner may have failed before it stored the open.
	isOpenRepeated bool
	// isDelegated says that the circuit changed its owner, and the new one has not acknowledged it.
	isDelegated bool
	isClosed    bool
	// isAwaited says that the device has sent an open or a repair, and has got nothing since.
	isAwaited bool
	// isAnsweredInTime says that the open was not late. isResumption says that the device has just asked for this listener.
	isAnsweredInTime, isResumption bool
	// nextSteerAt is when the stream may be told to leave a slow route, or 0 if it has used none.
	nextSteerAt clock.Instant
	// reportedEpoch is the last epoch in whose digest the circuit was counted.
	reportedEpoch ids.Epoch
	openedAt      clock.Instant
	// confirmedAt is when the listener last sent a frame of the circuit, or audited it.
	confirmedAt              clock.Instant
	sentBytes, receivedBytes uint64
}

func (t *Ingress) addCircuit(now clock.Instant, client *Client, target *listener, channel uint64) *circuit {
	t.lastSequence++
	added := &circuit{
		sequence: t.lastSequence, channel: channel, client: client, listener: target,
		index: max(target.service.index, client.session.index), openedAt: now, confirmedAt: now,
		path: target.routes.routes[target.routes.selectRoute(now, 0)].path,
	}
	t.circuits.Set(added.sequence, added)
	client.circuits.Set(channel, added)
	client.shared.channelCounts[client.keyPrefix]++
	target.circuitCount++
	target.service.circuitCount++
	if !client.session.timer.IsScheduled() {
		// The session expired while a controller's answer was in flight.
		t.Timers.Schedule(&client.session.timer, now)
	}
	t.observe(EventDialAccepted, added)
	t.queueReport(now, added)
	return added
}

// abortCircuit closes a circuit on the router's own decision, and tells both ends.
func (t *Ingress) abortCircuit(now clock.Instant, aborted *circuit, reason *apiv1.Error) {
	t.notifyListener(now, aborted, reason, protocol.ResumeTimeout)
	t.closeTowardClient(now, aborted, reason)
}

func (t *Ingress) closeTowardClient(now clock.Instant, closed *circuit, reason *apiv1.Error) {
	if code := apierror.Code(reason.GetCode()); code == apierror.PermissionDenied || code == apierror.Unauthenticated {
		closed.client.conn.DropFlow(protocol.Flow{Circuit: closed.channel})
	}
	closed.client.SendClose(closed.channel, reason, false)
	t.removeCircuit(now, closed, reason)
}

// removeCircuit forgets a circuit. reason is nil if its stream ended or moved, and its last frames must still be sent.
func (t *Ingress) removeCircuit(now clock.Instant, removed *circuit, reason *apiv1.Error) {
	client, target := removed.client, removed.listener
	if reason != nil {
		t.links.DropFlow(removed.path, protocol.Flow{Ingress: t.Self, Identity: client.identity, Circuit: removed.sequence})
	}
	removed.isClosed = true
	t.circuits.Delete(removed.sequence)
	client.circuits.Delete(removed.channel)
	client.shared.channelCounts[client.keyPrefix]--
	target.circuitCount--
	target.service.circuitCount--
	target.service.usedAt = now
	t.observe(EventClosed, removed)
	t.queueEnded(now, removed, reason)
	t.deleteListenerIfUnused(now, target)
}

// sendForward sends a device's segment on the route that it selected, or on the other if that one is down.
func (t *Ingress) sendForward(now clock.Instant, source *circuit, flags protocol.Flags, channel *protocol.ChannelHeader, segment []byte) {
	target := source.listener
	entry := target.routes
	if isCopy := channel.IsRepeat || flags&protocol.FlagRepair != 0; isCopy && (source.isRouted || !source.isResumption) && t.drawThrottled(now, target) {
		return
	}
	source.sentBytes += uint64(len(segment))
	kind := protocol.KindSegment
	if channel.IsOpen {
		kind = protocol.KindOpen
	}
	if channel.IsOpen || flags&protocol.FlagRepair != 0 {
		source.isAwaited = true
		t.awaitListener(now, target)
	}
	if target.monitor.state != listenerReachable && flags&protocol.FlagBackground == 0 {
		t.warnClient(source.client, target)
		if channel.IsOpen && !source.isRouted && t.shouldGiveUpOpens(target) {
			source.reportRouteFailure(int(protocol.RouteBoth))
		}
	}
	if channel.Route == protocol.RouteLearned && target.learnedPath.Len() > 0 {
		t.sendOnRoute(now, source, kind, flags, &route{path: target.learnedPath}, &route{}, segment)
		return
	}
	preferred := 0
	if channel.Route == protocol.RouteSecond {
		preferred = 1
	}
	if flags&protocol.FlagRepair != 0 {
		t.suspectRoute(now, entry, 1-preferred)
		t.links.ProbeLinks(now)
	} else if channel.IsRepeat {
		flags |= protocol.FlagRepair
	} else if !channel.IsOpen && flags&protocol.FlagBackground == 0 {
		t.steerCircuit(now, source, preferred)
	}
	if t.links.IsCutOff() {
		t.useDirectLinks(now, entry)
	}
	index := entry.selectRoute(now, preferred)
	if isRouteTest := channel.IsOpen && channel.Route != protocol.RouteBoth; isRouteTest && entry.routes[preferred].path.Len() > 0 {
		index = preferred
	}
	isFreeOpen := channel.IsOpen && channel.Route == protocol.RouteBoth
	takesBoth := isFreeOpen && len(segment) <= protocol.MaxDuplicatedOpenSize
	if takesBoth && t.computeExcess(now, target) > 0 {
		index, takesBoth = entry.selectRoute(now, t.Random.IntN(2)), false
	}
	if isFreeOpen && !channel.IsRepeat {
		// The circuit stays on the route that answers first.
		onlyIndex := entry.findOnlyOpenRoute(now)
		if onlyIndex < 0 {
			onlyIndex = t.drawLoadedRoute(now, target)
		}
		if onlyIndex >= 0 {
			index = onlyIndex
			takesBoth = false
		}
	}
	selected, other := &entry.routes[index], &entry.routes[1-index]
	isSent := t.sendOnRoute(now, source, kind, flags, selected, other, segment)
	if !isSent {
		t.sendOnRoute(now, source, kind, flags, other, selected, segment)
	} else if takesBoth {
		t.sendOnRoute(now, source, kind, flags|protocol.FlagRepair, other, selected, segment)
	}
}

// sendOnRoute reports whether selected exists and its first link is up.
func (t *Ingress) sendOnRoute(now clock.Instant, source *circuit, kind protocol.Kind, flags protocol.Flags, selected, other *route, segment []byte) bool {
	if selected.path.Len() == 0 {
		return false
	}
	t.header = protocol.Header{
		Path: selected.path, Kind: kind, Incarnation: t.Incarnation, Binding: source.listener.binding,
		Identity: source.client.identity, Sequence: source.sequence,
		KeyPrefix: source.client.keyPrefix, Index: source.index, Pass: source.listener.findPass(selected.path.Destination()),
		Alternate: other.path, RoundTrip: selected.roundTrip, AlternateRoundTrip: other.roundTrip,
	}
	if kind == protocol.KindOpen {
		t.sendStatements(now, flags, t.header, source.listener, source.client.shared)
	}
	if t.links.Send(now, flags, &t.header, segment) {
		return true
	}
	if index := source.listener.routes.findPath(selected.path); index >= 0 && selected.isUsable(now) {
		t.failRoute(now, source.listener.routes, index)
	}
	return false
}

// HandleFrame handles a frame that travels toward this ingress.
func (t *Ingress) HandleFrame(now clock.Instant, flags protocol.Flags, header *protocol.Header, body []byte) {
	target := t.listeners[header.Binding]
	if header.Incarnation != t.Incarnation {
		target = nil
	}
	switch header.Kind {
	case protocol.KindSegment:
		t.deliverSegment(now, target, flags, header, body)
	case protocol.KindMessage:
		t.handleMessage(now, target, flags, header, body)
	case protocol.KindUnreachable:
		if failed, _, err := protocol.ParsePath(body); err == nil && target != nil {
			t.handleUnreachable(now, target, header, failed)
		}
	}
}

// findCircuit returns the circuit with sequence if it belongs to target, which may be nil.
func (t *Ingress) findCircuit(target *listener, sequence uint64) *circuit {
	if found := t.circuits.Get(sequence); found != nil && found.listener == target {
		return found
	}
	return nil
}

func (t *Ingress) deliverSegment(now clock.Instant, target *listener, flags protocol.Flags, header *protocol.Header, segment []byte) {
	found := t.findCircuit(target, header.Sequence)
	if found == nil {
		if flags&protocol.FlagBackground == 0 {
			t.replyToListener(now, 0, header, &wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_Closed{Closed: &wirev1.Closed{
				Sequences: []uint64{header.Sequence}, ResumeWithinMs: uint32(protocol.ResumeTimeout.Milliseconds()),
				Error: newError(apierror.CircuitLost, "the ingress has no such circuit"),
			}}})
		}
		return
	}
	path := header.Path.Reverse()
	channel := protocol.ChannelHeader{Channel: found.channel, Route: t.classifyArrival(now, target, flags, path)}
	found.confirmedAt = now
	found.isAwaited = false
	t.probeCredit.RecordSegment(0)
	found.receivedBytes += uint64(len(segment))
	flow := protocol.Flow{Circuit: found.channel}
	if !target.hasEgress(path) {
		// The owner judges the egress of the reported path, which another router must not choose.
		path = found.path
	}
	if !found.isRouted {
		t.recordOpenAnswer(now, found)
	}
	if !found.isRouted || found.path != path {
		t.switchPath(now, found, path)
		found.client.conn.SendMessage(flow, flags&(protocol.FlagUrgent|protocol.FlagBackground), &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Routed{
			Routed: &wirev1.Routed{Channel: found.channel, Path: path.IDs(), Sequence: found.sequence, Index: found.index},
		}})
	}
	t.sendLoad(now, found.client, target, flow, flags)
	found.client.conn.Send(flow, protocol.FrameChannel, flags, channel.Append(t.scratch[:0]), segment)
}

func (t *Ingress) switchPath(now clock.Instant, switched *circuit, path protocol.Path) {
	switched.isRouted = true
	if switched.path != path {
		switched.path = path
		t.observe(EventPathSwitched, switched)
		t.queueReport(now, switched)
	}
}

// classifyArrival records that the listener answers on path, and returns the route on which the device should answer.
func (t *Ingress) classifyArrival(now clock.Instant, source *listener, flags protocol.Flags, path protocol.Path) protocol.Route {
	entry := source.routes
	isRepair := flags&protocol.FlagRepair != 0
	if index := t.recordArrival(now, source, path); index >= 0 {
		if isRepair {
			t.suspectRoute(now, entry, 1-index)
		}
		return protocol.Route(index)
	}
	index := entry.selectRoute(now, 0)
	if isRepair || !entry.routes[index].isUsable(now) {
		source.learnedPath = path
		source.learnedUntil = now.Add(downTime)
		t.tickets.requestAlternatives(now, source.service)
	}
	if path == source.learnedPath && now < source.learnedUntil {
		return protocol.RouteLearned
	}
	// The listener still uses a route that was replaced, and follows the answer to the new one.
	if other := &entry.routes[1-index]; other.isUsable(now) && other.path.Destination() == path.Destination() {
		index = 1 - index
	}
	return protocol.Route(index)
}

func (t *Ingress) handleUnreachable(now clock.Instant, target *listener, notice *protocol.Header, failed protocol.Path) {
	index := target.routes.findPath(failed)
	reporter := failed.Index(notice.Path.Source())
	if index < 0 || reporter < 0 || reporter == failed.Len()-1 || notice.Path.Reverse() != failed.Prefix(reporter+1) {
		return
	}
	// Later notices of the same failure cost no scan.
	if target.routes.routes[index].isUsable(now) {
		t.failHop(now, protocol.Hop{From: failed.At(reporter), To: failed.At(reporter + 1)})
	}
	t.failRoute(now, target.routes, index)
	if found := t.findCircuit(target, notice.Sequence); found != nil {
		found.reportRouteFailure(index)
	}
}
