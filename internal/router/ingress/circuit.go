package ingress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// circuit joins a channel to a listener. It costs no timer and no frame while it is idle.
type circuit struct {
	sequence, channel uint64
	client            *Client
	listener          *listener
	// listenerIndex is the index in listener.circuits.
	listenerIndex int
	// index is the log index that authorized the circuit.
	index uint64
	// path is the route on which the last segment arrived, or before that the first on which one left.
	path protocol.Path
	// routeIndex is the one of the two routes on which the device was last told to answer.
	routeIndex protocol.Route
	// isRouted says that the device has been told path.
	isRouted bool
	// isQueued says that the circuit waits in CircuitTable.queued.
	isQueued bool
	// isOpenAcknowledged says that some controller has acknowledged the circuit.
	isOpenAcknowledged bool
	// isDelegated says that the circuit changed its owner, and the new one has not acknowledged it.
	isDelegated bool
	isClosed    bool
	// isClosing says that the device's last segment was a close with protocol.FlagFinal.
	isClosing bool
	// isAwaited says that the device has sent an open or a repair, and has got nothing since.
	isAwaited bool
	repair    repairState
	// openRequest holds credit of the listener until isRouted.
	openRequest overload.Request
	// transitRequest holds the ingress's transitCredit until isRouted. It is zero if the open took no transit router.
	transitRequest overload.Request
	// nextSteerAt is when the stream may be told to leave a slow route, or 0 if it has used none.
	nextSteerAt clock.Instant
	// movedAt is when the stream was last told to leave a draining router or a slow route, or 0.
	movedAt clock.Instant
	// reportedEpoch is the last epoch in whose digest the circuit was counted.
	reportedEpoch ids.Epoch
	openedAt      clock.Instant
	// confirmedAt is when the listener last sent a frame of the circuit, or audited it.
	confirmedAt              clock.Instant
	sentBytes, receivedBytes uint64
}

func (c *Client) addCircuit(now clock.Instant, target *listener, channel, allowedIndex uint64) *circuit {
	table := c.ingress.Circuits
	table.lastSequence++
	added := &circuit{
		sequence: table.lastSequence, channel: channel, client: c, listener: target, listenerIndex: len(target.circuits),
		index: max(target.service.index, allowedIndex), openedAt: now, confirmedAt: now,
		path: target.routes.routes[c.ingress.drawOpenRoute(now, target.routes)].path,
	}
	added.takeCredit(now)
	if !target.hasCircuits() {
		target.recordAnnouncement()
	}
	table.bySequence.Set(added.sequence, added)
	c.ingress.countTransits(added.path, 1)
	target.circuits = append(target.circuits, added)
	c.circuits.Set(channel, added)
	target.service.circuitCount++
	table.recordChange(now, EventDialAccepted, added)
	return added
}

// abort closes the circuit on the router's own decision, and tells both ends.
func (c *circuit) abort(now clock.Instant, reason *apiv1.Error) {
	c.notifyListener(now, reason, protocol.ResumeTimeout)
	c.closeTowardClient(now, reason)
}

func (c *circuit) closeTowardClient(now clock.Instant, reason *apiv1.Error) {
	if code := apierror.Code(reason.GetCode()); code == apierror.PermissionDenied || code == apierror.Unauthenticated {
		c.client.conn.DropFlow(protocol.Flow{Circuit: c.channel})
	}
	c.client.SendClose(c.channel, reason, false)
	c.remove(now, reason)
}

// remove forgets the circuit. reason is nil if its stream ended or moved, and its last frames must still be sent.
func (c *circuit) remove(now clock.Instant, reason *apiv1.Error) {
	client, target := c.client, c.listener
	// A client may exit right after its close. Any other reason, such as a revocation, drops what is queued.
	isCloseQueued := c.isClosing && c.client.isDetached
	if reason != nil && !isCloseQueued {
		client.links.DropFlow(c.path, protocol.Flow{Ingress: client.Self, Identity: client.identity, Circuit: c.sequence})
	}
	if reason != nil {
		client.closeTimes.recordClose(now, c.sequence)
	}
	c.isClosed = true
	c.releaseCredit(now)
	client.ingress.countTransits(c.path, -1)
	target.service.usedAt = now
	client.circuits.Delete(c.channel)
	last := target.circuits[len(target.circuits)-1]
	target.circuits[c.listenerIndex], last.listenerIndex = last, c.listenerIndex
	target.circuits = slices.Delete(target.circuits, len(target.circuits)-1, len(target.circuits))
	target.service.circuitCount--
	client.ingress.Circuits.remove(now, c, reason)
	target.deleteIfUnused(now)
}

// sendForward sends a device's segment on the route that it selected, or on the other if that one is down.
func (c *circuit) sendForward(now clock.Instant, flags protocol.Flags, channel *protocol.ChannelHeader, segment []byte) {
	t := c.client.ingress
	target := c.listener
	entry := c.listener.routes
	isRepair := flags&protocol.FlagRepair != 0
	if !channel.IsRepeat && flags&(protocol.FlagRepair|protocol.FlagPing) == 0 {
		c.repair.isObsolete = c.repair.firstAt != 0
	} else if !c.admitRepair(now) {
		return
	}
	c.sentBytes += uint64(len(segment))
	c.isClosing = flags == protocol.FlagFinal && !channel.IsOpen
	flags &^= protocol.FlagFinal
	if channel.IsOpen || isRepair {
		c.isAwaited = true
		target.awaitAnswer(now)
	}
	if target.isUnreachable() && flags&protocol.FlagBackground == 0 {
		target.service.warnClient(c.client)
		if channel.IsOpen && !c.isRouted && target.shouldGiveUpOpens() {
			c.reportRouteFailure(int(protocol.RouteBoth))
		}
	}
	if channel.Route == protocol.RouteLearned && target.learnedPath.Len() > 0 {
		c.sendOnRoute(now, channel.IsOpen, flags, &route{path: target.learnedPath}, &route{}, segment)
		return
	}
	preferred := 0
	if channel.Route == protocol.RouteSecond {
		preferred = 1
	}
	if isRepair {
		entry.suspectRoute(now, 1-preferred)
		t.links.ProbeLinks(now)
	} else if channel.IsRepeat {
		flags |= protocol.FlagRepair
	} else if !channel.IsOpen && flags&protocol.FlagBackground == 0 {
		c.steer(now, preferred)
	}
	entry.useDirectLinks(now)
	index := entry.selectRoute(now, preferred)
	takesBoth := false
	if channel.IsOpen && channel.Route == protocol.RouteBoth {
		index, takesBoth = c.selectOpenRoutes(now, channel.IsRepeat, len(segment))
	} else if isRouteTest := channel.IsOpen && entry.routes[preferred].path.Len() > 0; isRouteTest {
		index = preferred
	} else if standIn := &entry.routes[1-index]; entry.routes[index].isDraining && !isRepair && !channel.IsOpen && standIn.path == c.path && standIn.isPreferred(now) {
		// The other route has stood in for a failed one, whose replacement drains.
		index = 1 - index
	}
	selected, other := &entry.routes[index], &entry.routes[1-index]
	if !c.sendOnRoute(now, channel.IsOpen, flags, selected, other, segment) {
		c.sendOnRoute(now, channel.IsOpen, flags, other, selected, segment)
	} else if takesBoth {
		c.sendOnRoute(now, channel.IsOpen, flags|protocol.FlagRepair, other, selected, segment)
	}
}

// selectOpenRoutes places an open that may take any route. The circuit stays on the route that answers first.
func (c *circuit) selectOpenRoutes(now clock.Instant, isRepeat bool, size int) (index int, takesBoth bool) {
	t := c.client.ingress
	entry := c.listener.routes
	for index := 0; index < len(entry.routes) && !isRepeat; index++ {
		if entry.routes[index].isPreferred(now) && entry.routes[1-index].isLastResort(now) {
			return index, false
		}
	}
	switch loaded, isSmall := t.findLoadedRoute(now, c), size <= protocol.MaxDuplicatedOpenSize; {
	case loaded >= 0 && !isRepeat:
		return loaded, false
	case !isRepeat && (entry.drawAvoided(now, 0) || c.listener.avoidsRoute(now, 0)):
		return 1, false
	case !isRepeat && (entry.drawAvoided(now, 1) || c.listener.avoidsRoute(now, 1)):
		return 0, false
	case isSmall && !isRepeat && t.transitCredit.limits(now, c.listener):
		return entry.selectRoute(now, t.transitCredit.selectRouteIndex(c.listener)), false
	case isSmall && t.hasStandingQueue(now, c.listener), !isRepeat && c.listener.canSpareCopy(now):
		return entry.selectRoute(now, c.listener.credit.nextRouteIndex), false
	default:
		return entry.selectRoute(now, 0), isSmall
	}
}

// sendOnRoute reports whether selected exists and its first link is up.
func (c *circuit) sendOnRoute(now clock.Instant, isOpen bool, flags protocol.Flags, selected, other *route, segment []byte) bool {
	if selected.path.Len() == 0 {
		return false
	}
	target := c.listener
	header := &c.listener.header
	*header = protocol.Header{
		Path: selected.path, Kind: protocol.KindSegment, Incarnation: target.Incarnation, Binding: target.binding,
		Identity: c.client.identity, Sequence: c.sequence, KeyPrefix: c.client.keyPrefix, Index: c.index,
		Alternate: other.path, RoundTrip: selected.roundTrip, AlternateRoundTrip: other.roundTrip,
	}
	if index := target.findTerminator(selected.path); index >= 0 {
		header.Pass = target.terminators[index].pass
	}
	if isOpen {
		header.Kind, header.Index = protocol.KindOpen, c.client.limitClaimedIndex(c.index)
		if selected.awaitedAt <= selected.receivedAt {
			selected.awaitedAt = now
		}
		if target.precedeOpen(now, flags, header, c.client.newAttributeMessage(now)) {
			flags |= protocol.FlagFollowsAttributes
		}
	}
	if target.links.Send(now, flags, header, segment) {
		return true
	}
	if index := target.routes.findPath(selected.path); index >= 0 && selected.isUsable(now) {
		target.routes.failRoute(now, index)
	}
	return false
}

// steer follows a segment on the route with index. It moves a stream off a route that is avoided at once, and one
// that a failure has left on a much longer route once a probe has shown that the shorter one works.
func (c *circuit) steer(now clock.Instant, index int) {
	entry := c.listener.routes
	switch faster := &entry.routes[1-index]; {
	case entry.isAvoided(now, index) || c.listener.avoidsRoute(now, index):
		c.leaveSlowRoute(now, index)
	case !isMuchSlower(entry.routes[index].roundTrip, faster.roundTrip) || !faster.isPreferred(now):
	case entry.isSlow(1-index) || c.listener.avoidsRoute(now, 1-index):
	case c.nextSteerAt == 0:
		// The device avoids the route that it has left for as long as the ingress would.
		c.nextSteerAt = now.Add(downTime)
	case now < c.nextSteerAt:
	case !faster.isProven(now):
		entry.probeRoute(now, 1-index)
	case !faster.probe.monitor.IsInBurst():
		c.nextSteerAt = now.Add(rerouteInterval)
		c.reportRouteFailure(index)
	}
}

// reportRouteFailure does nothing for a nil circuit.
func (c *circuit) reportRouteFailure(index int) {
	if c != nil {
		failed := &wirev1.RouteFailed{Channel: c.channel, Route: uint32(index)}
		c.client.conn.SendMessage(protocol.Flow{}, protocol.FlagUrgent, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_RouteFailed{RouteFailed: failed}})
	}
}

// deliverSegment passes on a segment that the listener has sent on the reverse of path.
func (c *circuit) deliverSegment(now clock.Instant, flags protocol.Flags, path protocol.Path, segment []byte) {
	t := c.client.ingress
	flow := protocol.Flow{Circuit: c.channel}
	channel := protocol.ChannelHeader{Channel: c.channel, Route: c.listener.classifyArrival(now, flags, path)}
	if channel.Route != protocol.RouteLearned {
		c.routeIndex = channel.Route
	}
	if c.confirmedAt = now; flags&protocol.FlagBackground == 0 {
		c.listener.deliveredAt = now
	}
	c.isAwaited = false
	c.receivedBytes += uint64(len(segment))
	t.probeCredit.RecordSegment(0)
	t.repairs.recordSegment()
	c.judgeAnswer(now, flags, path)
	if !c.isRouted {
		c.recordOpenAnswer(now, path)
	}
	// The owner judges the egress of the reported path, which another router must not choose.
	hasMoved := path != c.path && c.listener.hasEgress(path)
	if hasMoved {
		c.switchPath(now, path)
	}
	if hasMoved || !c.isRouted {
		c.isRouted = true
		c.sendRouted(flags)
	}
	t.sendLoad(now, c.client, c.listener, flow, flags)
	isFinal := flags&protocol.FlagFinal != 0 && c.isClosing && c.listener.hasEgress(path)
	if flags &^= protocol.FlagFinal; isFinal {
		// In the background class it could be overtaken by the CloseChannel that answers a repeated close.
		flags = protocol.FlagFinal
	}
	c.client.conn.Send(flow, protocol.FrameChannel, flags, channel.Append(t.scratch[:0]), segment)
	if isFinal {
		c.remove(now, nil)
	} else if flags&protocol.FlagBackground == 0 && channel.Route != protocol.RouteLearned && c.listener.routes.isAvoided(now, int(channel.Route)) {
		c.leaveSlowRoute(now, int(channel.Route))
	}
}

func (c *circuit) switchPath(now clock.Instant, path protocol.Path) {
	t := c.client.ingress
	t.countTransits(c.path, -1)
	t.countTransits(path, 1)
	c.path = path
	t.Circuits.recordChange(now, EventPathSwitched, c)
}

// sendRouted tells the device the circuit's path, in the class of flags.
func (c *circuit) sendRouted(flags protocol.Flags) {
	c.client.conn.SendMessage(protocol.Flow{Circuit: c.channel}, flags&(protocol.FlagUrgent|protocol.FlagBackground), &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Routed{
		Routed: &wirev1.Routed{Channel: c.channel, Path: c.path.IDs(), Sequence: c.sequence, Index: c.index},
	}})
}
