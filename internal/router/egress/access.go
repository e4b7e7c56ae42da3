package egress

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// An allowed access is forgotten after accessRetention without a frame or an
	// audit. Audits alternate between two egresses. A denial outlasts every pass.
	accessRetention = 3 * protocol.AuditInterval
	denialRetention = protocol.KeySetLifetime + time.Minute
	// A sweep looks at sweepStepSize accesses in each sweepStepInterval, and lets frames pass in between.
	sweepStepSize     = 512
	sweepStepInterval = time.Millisecond
	// maxAccessCount bounds the table. Past it, frames of new accesses are dropped.
	maxAccessCount = 1 << 22
	// maxHeldSize bounds the frames that wait for checks, and maxHeldFrameCount those of one access.
	maxHeldSize       = 16 << 20
	maxHeldFrameCount = 64
)

// accessKey has identity 0 in a terminator's own access.
type accessKey struct {
	binding   ids.Binding
	keyPrefix uint64
	identity  ids.Identity
	ingress   ids.Router
}

type heldFrame struct {
	flags   protocol.Flags
	isOpen  bool
	flow    protocol.Flow
	encoded []byte
}

// access is what a controller is asked about all circuits of one identity, from one ingress, to one listener.
type access struct {
	accessKey
	terminator *terminator
	// path and incarnation are those of the last frame, ingress first.
	path        protocol.Path
	incarnation ids.Incarnation
	// floor is the greatest index that is claimed to authorize the access, first seen at floorAt.
	floor   uint64
	floorAt clock.Instant
	// claimedIndex is the greatest index that a frame or an audit has claimed. Unlike floor it excludes that of the bind.
	claimedIndex uint64
	// hasStaleDenial says that the last verdict was a denial from below floor. floorAt then
	// stays, so that an ingress cannot postpone the final denial by claiming ever greater indexes.
	hasStaleDenial bool
	// checkedIndex is the index of the last verdict, or 0.
	checkedIndex uint64
	usedAt       clock.Instant
	// closeOnExpiryIndex is that of the last verdict if the service then had close_on_session_expiry, and otherwise 0.
	closeOnExpiryIndex uint64
	// openedAt is when the last open arrived, or 0.
	openedAt clock.Instant
	// isLastOpenChecked says that an awaited request has followed that open, so that a denial in its reply is final.
	isLastOpenChecked bool
	// deferredAt is the first of the denials in a row that mayFollowNewGrant has deferred, or 0.
	deferredAt clock.Instant
	// denial is nil unless the last final verdict was a denial.
	denial *apiv1.Error
	// isHeld says that frames wait in held for the next verdict.
	isHeld bool
	held   []heldFrame
	// recordRequest is nil unless the ingress has been asked for the client's record.
	recordRequest *recordRequest
}

// recordUse follows a frame or an audit that claims index.
func (a *access) recordUse(now clock.Instant, path protocol.Path, incarnation ids.Incarnation, index uint64) {
	a.path, a.incarnation, a.usedAt = path, incarnation, now
	a.raiseFloor(now, index)
}

func (a *access) raiseFloor(now clock.Instant, index uint64) {
	if index > a.floor && !a.hasStaleDenial {
		a.floorAt = now
	}
	a.floor = max(a.floor, index)
	a.claimedIndex = max(a.claimedIndex, index)
}

// findAccess returns the entry for key, or nil. isRebound says that it dates from an earlier bind of the same listener, and so has missed changes.
func (e *Egress) findAccess(bound *terminator, key accessKey) (entry *access, isRebound bool) {
	entry = e.accesses.Get(key)
	if isRebound = entry != nil && entry.terminator != bound; isRebound {
		// A frame that was held for that bind may be a minute old, and its dial has failed.
		wasHeld := entry.isHeld
		e.releaseHeldFrames(entry, false)
		entry.terminator, entry.isHeld = bound, wasHeld
		entry.checkedIndex = 0
		e.queueCheck(entry, entry.usedAt)
	}
	return entry, isRebound
}

// addAccess returns a new entry that a controller will check, or nil if the table is full.
func (e *Egress) addAccess(now clock.Instant, bound *terminator, key accessKey) *access {
	// An ingress's share shrinks as the table fills, so that one cannot crowd out the others.
	if e.ingressCounts[key.ingress] >= maxAccessCount-e.accesses.Len() || key.identity == 0 {
		return nil
	}
	entry := &access{accessKey: key, terminator: bound, floor: bound.own.floor, floorAt: now}
	e.accesses.Set(key, entry)
	e.accessCounts[key.identity]++
	e.ingressCounts[key.ingress]++
	e.queueCheck(entry, now.Add(protocol.ReportInterval))
	return entry
}

// sweepAccesses runs one step. It goes from the last index to the first, so a deletion moves only an access that it has seen or that is new.
func (e *Egress) sweepAccesses(now clock.Instant) {
	e.unsweptCount = cmp.Or(e.unsweptCount, e.accesses.Len())
	for end := max(0, e.unsweptCount-sweepStepSize); e.unsweptCount > end; {
		e.unsweptCount--
		unused := e.accesses.Values()[e.unsweptCount]
		if idleTime := now.Sub(unused.usedAt); idleTime < accessRetention || unused.denial != nil && idleTime < denialRetention {
			// Only a change causes another verdict, and with it another record.
			e.pool.Feed.RetainIdentity(unused.identity)
			continue
		}
		e.releaseHeldFrames(unused, false)
		e.accesses.Delete(unused.accessKey)
		e.checks.Remove(unused)
		e.heldChecks.Remove(unused)
		decrementCount(e.accessCounts, unused.identity)
		decrementCount(e.ingressCounts, unused.ingress)
	}
	if e.unsweptCount > 0 {
		e.Timers.Schedule(&e.sweepTimer, now.Add(sweepStepInterval))
	} else {
		e.Timers.Schedule(&e.sweepTimer, now.Add(protocol.AuditInterval/2))
	}
}

func (e *Egress) isLive(entry *access) bool {
	if e.terminators.Get(entry.binding) != entry.terminator {
		return false
	}
	return entry.identity == 0 || e.accesses.Get(entry.accessKey) == entry
}

// queueCheck asks a controller about entry by deadline.
func (e *Egress) queueCheck(entry *access, deadline clock.Instant) {
	if entry.isHeld {
		e.checks.Remove(entry)
		e.heldChecks.Add(entry, deadline)
	} else {
		e.checks.Add(entry, deadline)
	}
}

func (e *Egress) newChecks(maxSize int, isAwaited bool) *controllers.Batcher[*access] {
	return controllers.NewBatcher(e.pool, controllers.BatchOptions[*access]{
		MaxSize: maxSize, IsAwaited: isAwaited, IsLive: e.isLive, HandleReply: e.handleVerdicts, HandleAllows: e.handleAllows,
		NewRequest: func(entries []*access) *wirev1.RouterMessage { return newRevalidateRequest(entries, isAwaited) },
	})
}

func newRevalidateRequest(entries []*access, isAwaited bool) *wirev1.RouterMessage {
	request := &wirev1.RevalidateRequest{Accesses: make([]*wirev1.Access, len(entries)), IsAwaited: isAwaited}
	for index, entry := range entries {
		entry.isLastOpenChecked = isAwaited
		presence := entry.terminator.presence
		request.Accesses[index] = &wirev1.Access{
			IdentityId: uint32(entry.identity), IdentityKeyPrefix: entry.keyPrefix, IngressId: uint32(entry.ingress), ServiceId: presence.ServiceId,
			HostId: presence.HostId, HostKeyPrefix: token.KeyPrefix(presence.HostKey), TerminatorId: presence.TerminatorId, Index: entry.floor,
			ServiceNameHash: protocol.HashName(entry.terminator.serviceName),
		}
	}
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Revalidate{Revalidate: request}}
}

func (e *Egress) handleVerdicts(now clock.Instant, entries []*access, _ *wirev1.RouterMessage, message *wirev1.ControllerMessage) uint64 {
	e.applyReply(now, entries, message.GetRevalidate(), true)
	return message.GetRevalidate().GetIndex()
}

// handleAllows releases the frames that message allows while its denials are being confirmed.
func (e *Egress) handleAllows(now clock.Instant, entries []*access, message *wirev1.ControllerMessage) {
	e.applyReply(now, entries, message.GetRevalidate(), false)
}

func (e *Egress) applyReply(now clock.Instant, entries []*access, reply *wirev1.RevalidateReply, appliesDenials bool) {
	for index, entry := range entries {
		if e.isLive(entry) && controllers.ContainsID(reply.GetSessionRequired(), uint32(index)) {
			e.requireSession(entry.terminator)
		}
		if reply != nil && reply.Index >= entry.checkedIndex && e.isLive(entry) {
			if entry.closeOnExpiryIndex = 0; controllers.ContainsID(reply.ClosesOnSessionExpiry, uint32(index)) {
				entry.closeOnExpiryIndex = reply.Index
				e.announceCloseOnExpiry(now, entry, 0)
			}
		}
		if statement := reply.GetAttributeStatements()[uint32(entry.identity)]; statement != nil && e.isLive(entry) && entry.path.Len() > 0 {
			e.sendToHost(entry, &wirev1.CircuitMessage{AttributeStatement: statement})
		}
	}
	// The terminators' own verdicts come first, since they explain those of their accesses.
	for _, isOwn := range []bool{true, false} {
		for index, entry := range entries {
			isDenied := controllers.ContainsID(reply.GetDenied(), uint32(index))
			if isOwn == (entry.identity == 0) && (appliesDenials || !isDenied) {
				e.applyVerdict(now, entry, reply, isDenied, controllers.ContainsID(reply.GetRouterForbidden(), uint32(index)))
			}
		}
	}
}

// applyVerdict handles one access of a request. reply is nil if no controller answered.
func (e *Egress) applyVerdict(now clock.Instant, entry *access, reply *wirev1.RevalidateReply, isDenied, isRouterForbidden bool) {
	own := &entry.terminator.own
	mayBeHostsDenial := isRouterForbidden && entry != own && entry.terminator.presence.HostId != 0 && own.checkedIndex < reply.Index
	isDeferred := isDenied && entry.mayFollowNewGrant(now)
	if !isDeferred {
		entry.deferredAt = 0
	}
	switch {
	case !e.isLive(entry):
		e.releaseHeldFrames(entry, false)
	case reply == nil:
		e.settleWithoutVerdict(now, entry)
	case mayBeHostsDenial:
		// If only the host has lost this router, the client may go on through the other.
		e.checks.Add(own, now.Add(protocol.ReportInterval))
		e.queueCheck(entry, now.Add(protocol.ReportInterval))
	case isDeferred:
		entry.isHeld, entry.deferredAt = true, cmp.Or(entry.deferredAt, now)
		e.queueCheck(entry, now)
	case isDenied && isFinalDenial(now, entry, reply):
		e.applyDenial(now, entry, max(reply.Index, entry.floor), reply.Index, isRouterForbidden)
	case isDenied && entry.denial != nil && e.pool.HasCurrent():
		// If the claimed grant is real, a current controller soon allows it. The frames wait for that.
		entry.hasStaleDenial = true
		e.queueCheck(entry, now.Add(protocol.ReportInterval))
	case isDenied || entry.denial != nil && reply.Index < entry.checkedIndex:
		entry.hasStaleDenial = isDenied
		e.settleWithoutVerdict(now, entry)
		e.checks.Defer(entry)
	default:
		entry.checkedIndex = max(entry.checkedIndex, reply.Index)
		entry.hasStaleDenial = false
		entry.denial = nil
		if entry != own {
			e.pool.Denials.Lift(entry.describeClient(), reply.Index)
		}
		// The verdict has brought the client's record, with which the feed may know better.
		e.enforceClientDenial(now, entry)
		e.releaseUnsuspectedFrames(entry)
		if entry == own && entry.terminator.isStatementOutdated && !e.pool.IsOutdatedAnswer(reply.Index) {
			entry.terminator.requestRebind()
		}
	}
}

// mayFollowNewGrant reports whether a denial must be confirmed by an awaited request. An open from an ingress's
// cache claims an old index, although it may follow a grant that a follower has not applied yet.
// A series of opens defers a denial for at most protocol.HeartbeatInterval.
func (a *access) mayFollowNewGrant(now clock.Instant) bool {
	isRecent := func(at clock.Instant) bool { return at != 0 && now.Sub(at) < protocol.HeartbeatInterval }
	return !a.isLastOpenChecked && isRecent(a.openedAt) && (a.deferredAt == 0 || isRecent(a.deferredAt))
}

// isFinalDenial reports whether the controller knows of the grant that is claimed. One that has
// proved its state current since the claim was made knows of every real grant before it.
func isFinalDenial(now clock.Instant, entry *access, reply *wirev1.RevalidateReply) bool {
	age := time.Duration(reply.AgeMs) * time.Millisecond
	return reply.Index >= entry.floor || age >= 0 && age+protocol.HeartbeatInterval < now.Sub(entry.floorAt)
}

// settleWithoutVerdict passes on the held frames, unless a denial stands that no later grant is claimed to replace.
func (e *Egress) settleWithoutVerdict(now clock.Instant, entry *access) {
	if entry.denial != nil && entry.floor > entry.denial.Index {
		entry.denial = nil
	}
	if entry.isHeld {
		e.applyKnownDenial(entry)
	}
	if entry.denial == nil && e.awaitClientRecord(now, entry) {
		return
	}
	if entry.denial != nil && entry.isHeld {
		e.denyAccess(now, entry, entry.denial)
	}
	e.releaseUnsuspectedFrames(entry)
}

func (e *Egress) applyDenial(now clock.Instant, entry *access, coveredIndex, checkedIndex uint64, isRouterForbidden bool) {
	entry.checkedIndex = checkedIndex
	entry.hasStaleDenial = false
	denial := controllers.Denial{Index: coveredIndex, IsRouterDenial: isRouterForbidden}
	if entry.identity != 0 {
		e.denyAccess(now, entry, denial.NewCloseReason())
		return
	}
	e.recordHostDenial(now, entry.terminator, denial)
	e.withdrawTerminator(now, entry.terminator, denial.NewError())
}

// denyAccess refuses the access's frames, and tells both ends.
func (e *Egress) denyAccess(now clock.Instant, entry *access, reason *apiv1.Error) {
	entry.denial = reason
	e.releaseHeldFrames(entry, false)
	if entry.path.Len() == 0 {
		return
	}
	message := &wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_Denied{
		Denied: &wirev1.Denied{IdentityId: uint32(entry.identity), KeyPrefix: entry.keyPrefix, Error: reason},
	}}
	e.sendToIngress(now, entry, message)
	e.sendToHost(entry, message)
}

// announceCloseOnExpiry passes the setting to an ingress that may know only of knownIndex. No other node knows when a session ends.
func (e *Egress) announceCloseOnExpiry(now clock.Instant, entry *access, knownIndex uint64) {
	if entry.closeOnExpiryIndex > knownIndex && entry.path.Len() > 0 {
		e.sendToIngress(now, entry, &wirev1.CircuitMessage{CloseOnSessionExpiryIndex: entry.closeOnExpiryIndex})
	}
}

func (a *access) newReturnHeader() protocol.Header {
	return protocol.Header{Path: a.path.Reverse(), Kind: protocol.KindMessage, IsReturn: true, Incarnation: a.incarnation, Binding: a.binding}
}

func (e *Egress) sendToIngress(now clock.Instant, entry *access, message *wirev1.CircuitMessage) {
	e.links.SendMessage(now, 0, new(entry.newReturnHeader()), message)
}

// sendToHost sends message ahead of the access's held frames.
func (e *Egress) sendToHost(entry *access, message *wirev1.CircuitMessage) {
	toHost := protocol.Header{Path: entry.path, Kind: protocol.KindMessage, Incarnation: entry.incarnation, Binding: entry.binding}
	// Marshaling fails only for required fields, and proto3 has none.
	body, _ := message.MarshalVT()
	entry.terminator.host.conn.Send(toHost.Flow(), protocol.FrameRouted, protocol.FlagUrgent, toHost.Append(e.scratch[:0]), body)
}

// holdFrame keeps a frame until the next verdict, which it asks for at once.
func (e *Egress) holdFrame(now clock.Instant, entry *access, flags protocol.Flags, header *protocol.Header, body []byte) {
	if !entry.isHeld {
		entry.isHeld = true
		e.queueCheck(entry, now)
	}
	if len(entry.held) < maxHeldFrameCount && e.heldSize < maxHeldSize {
		encoded := append(header.Append(nil), body...)
		entry.held = append(entry.held, heldFrame{flags: flags, isOpen: header.Kind == protocol.KindOpen, flow: header.Flow(), encoded: encoded})
		e.heldSize += len(encoded)
	}
	if !e.pool.IsAvailable() {
		e.settleWithoutVerdict(now, entry)
	}
}

func (e *Egress) dropHeldOpens(entry *access) {
	entry.held = slices.DeleteFunc(entry.held, func(frame heldFrame) bool {
		if frame.isOpen {
			e.heldSize -= len(frame.encoded)
		}
		return frame.isOpen
	})
}

func (e *Egress) releaseHeldFrames(entry *access, isAllowed bool) {
	for _, frame := range entry.held {
		e.heldSize -= len(frame.encoded)
		if isAllowed {
			entry.terminator.host.conn.Send(frame.flow, protocol.FrameRouted, frame.flags, frame.encoded, nil)
		}
	}
	entry.held = nil
	entry.isHeld = false
}
