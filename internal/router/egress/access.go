package egress

import (
	"cmp"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// An access is forgotten after accessRetention without a frame or an audit. Audits
	// alternate between two egresses. A refusal that the replica lacks outlasts every pass.
	accessRetention  = 3 * protocol.AuditInterval
	refusalRetention = protocol.KeySetLifetime + time.Minute
	// A sweep looks at sweepStepSize accesses in each sweepStepInterval, and lets frames pass in between.
	sweepStepSize     = 512
	sweepStepInterval = time.Millisecond
	// maxAccessCount bounds the table. Past it, frames of new accesses are dropped.
	maxAccessCount = 1 << 22
)

// accessKey has identity 0 in a terminator's own access, and ingress 0 in that of an identity's suspended streams.
type accessKey struct {
	binding   ids.Binding
	keyPrefix uint64
	identity  ids.Identity
	ingress   ids.Router
}

// access stands for all circuits of one identity, from one ingress, to one listener.
type access struct {
	accessKey
	terminator *terminator
	// path and incarnation are those of the last frame, ingress first. lastSequence is the greatest of that incarnation.
	path         protocol.Path
	incarnation  ids.Incarnation
	lastSequence uint64
	usedAt       clock.Instant
	// claimedIndex is the greatest index that a frame or an audit has claimed to authorize the access, first seen at claimedAt.
	claimedIndex uint64
	claimedAt    clock.Instant
	// isClaimDoubted says that a current controller has not reached claimedIndex. claimedAt then
	// stays, so that an ingress cannot postpone a denial by claiming ever greater indexes.
	isClaimDoubted bool

	// checkedIndex is the index of a controller's last verdict, or 0. refusal is that verdict if it was a denial that the replica lacks.
	checkedIndex uint64
	refusal      controllers.Denial
	// denial is nil unless both ends have been sent it, and nothing has allowed the access since.
	denial *wirev1.Denied

	// isHeld says that frames wait in held for the reply to request, which has followed the opens up to requestedSequence.
	isHeld            bool
	held              []heldFrame
	request           *wirev1.RouterMessage
	requestedSequence uint64
	// awaitsProof says that they wait for the ingress's answer about pending blocks instead.
	awaitsProof bool
	// isFetchingProofs says that a controller has been asked about the blocks that the listener's other egress has named.
	isFetchingProofs bool
	// requestsAttributes says that no controller has answered the host's last AttributeRequest.
	requestsAttributes bool
	// announcedLossIndex is the FindAttributeWithdrawal that the host was last told of.
	announcedLossIndex uint64
	// audited is from the audits that the replica could not judge, for lack of the client's record.
	audited protocol.HeldAttributes
	// recordRequest is nil unless the ingress has been asked for the client's record.
	recordRequest *recordRequest
}

// recordUse follows a frame or an audit of the circuit with sequence, which claims index.
func (a *access) recordUse(now clock.Instant, path protocol.Path, incarnation ids.Incarnation, sequence, index uint64) {
	if incarnation != a.incarnation {
		a.lastSequence, a.requestedSequence = 0, 0
		if a.denial != nil {
			a.denial.LastSequence = 0
		}
	}
	a.path, a.incarnation, a.lastSequence, a.usedAt = path, incarnation, max(a.lastSequence, sequence), now
	if index > a.claimedIndex && !a.isClaimDoubted {
		a.claimedAt = now
	}
	a.claimedIndex = max(a.claimedIndex, index)
}

// findAccess returns the entry for key, or nil. isRebound says that it dates from an earlier bind of the same listener, and so has missed losses.
func (e *Egress) findAccess(bound *terminator, key accessKey) (entry *access, isRebound bool) {
	entry = e.accesses.Get(key)
	if isRebound = entry != nil && entry.terminator != bound; isRebound {
		// A frame that was held for that bind may be a minute old, and its dial has failed.
		e.dropHeldFrames(entry)
		entry.terminator, entry.checkedIndex, entry.denial = bound, entry.refusal.Index, nil
		entry.announcedLossIndex = 0
	}
	return entry, isRebound
}

// addAccess returns a new entry, or nil if the table is full.
func (e *Egress) addAccess(bound *terminator, key accessKey) *access {
	// An ingress's share shrinks as the table fills, so that one cannot crowd out the others.
	if e.ingressCounts[key.ingress] >= maxAccessCount-e.accesses.Len() || key.identity == 0 {
		return nil
	}
	entry := &access{accessKey: key, terminator: bound}
	e.accesses.Set(key, entry)
	e.ingressCounts[key.ingress]++
	return entry
}

// sweepAccesses runs one step. It goes from the last index to the first, so a deletion moves only an access that it has seen or that is new.
func (e *Egress) sweepAccesses(now clock.Instant) {
	e.unsweptCount = cmp.Or(e.unsweptCount, e.accesses.Len())
	for end := max(0, e.unsweptCount-sweepStepSize); e.unsweptCount > end; {
		e.unsweptCount--
		unused := e.accesses.Values()[e.unsweptCount]
		if idleTime := now.Sub(unused.usedAt); idleTime < accessRetention || unused.refusal.Index != 0 && idleTime < refusalRetention {
			// No answer renews the record of an access that the replica allows.
			e.pool.Feed.RetainIdentity(unused.identity)
			continue
		}
		e.dropHeldFrames(unused)
		e.accesses.Delete(unused.accessKey)
		e.checks.Remove(unused)
		e.heldChecks.Remove(unused)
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

func (a *access) newReturnHeader() protocol.Header {
	return protocol.Header{Path: a.path.Reverse(), Kind: protocol.KindMessage, IsReturn: true, Incarnation: a.incarnation, Binding: a.binding}
}

func (e *Egress) sendToIngress(now clock.Instant, entry *access, message *wirev1.CircuitMessage) {
	if entry.ingress != 0 {
		e.links.SendMessage(now, 0, new(entry.newReturnHeader()), message)
	}
}

// sendToHost sends message ahead of the access's held frames.
func (e *Egress) sendToHost(entry *access, message *wirev1.CircuitMessage) {
	e.sendHostMessage(entry.terminator, entry.newHostHeader(), message)
}

func (a *access) newHostHeader() protocol.Header {
	return protocol.Header{Path: a.path, Kind: protocol.KindMessage, Incarnation: a.incarnation, Binding: a.binding}
}

func (e *Egress) sendHostMessage(bound *terminator, header protocol.Header, message *wirev1.CircuitMessage) {
	// Marshaling fails only for required fields, and proto3 has none.
	body, _ := message.MarshalVT()
	bound.host.conn.Send(header.Flow(), protocol.FrameRouted, protocol.FlagUrgent, header.Append(e.scratch[:0]), body)
}
