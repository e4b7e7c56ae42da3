package endpoint

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// No data passes on a stream that has presented an attribute which the newest statement of its caller omits, or which a
// router has withdrawn since. A statement resets the stream if it was current after the presentation. An earlier one, or a
// router's record, may predate the attribute's return, so it only suspends the stream while the host asks for a newer statement.
// Each stream keeps what it has learned for as long as it exists.

const (
	// attributeSweepDelay lets one pass over the streams serve all identities of a bulk write.
	attributeSweepDelay = 100 * time.Millisecond
	// maxSuspension keeps the reset after a real loss within 2 s.
	maxSuspension = 1500 * time.Millisecond
	// maxAbsence is how long a listener can have no router, and still get the statement of every loss in that time.
	maxAbsence = protocol.KeySetLifetime * 3 / 4
	// maxUninformedTime is how long an ingress can still supply the statement of a loss that the listener's routers
	// have missed. Their controller may have been cut off for the other half. The margin covers the age of a Welcome.
	maxUninformedTime = protocol.KeySetLifetime/2 - protocol.AuditInterval
)

var (
	errAttributeRemoved    = apierror.New(apierror.PermissionDenied, "the identity has lost an attribute that this stream presented")
	errAttributeUnverified = apierror.New(apierror.Rejected,
		"the host has had no router for over %s, and cannot verify the attributes that this stream presented", maxAbsence)
	errRoutersUninformed = apierror.New(apierror.Rejected,
		"the host's routers have had no controller with a lease for over %s, so it cannot verify the attributes that this stream presented", maxUninformedTime)
)

// attributeLoss is the newest AttributeStatement of an identity.
type attributeLoss struct {
	statement  *wirev1.AttributeStatement
	receivedAt clock.Instant
}

// attributeMask has bit n for the attribute of a token with index n. An identity has at most 64.
type attributeMask uint64

// attributeState holds what a Conn knows of its caller's attributes, and what it has returned to its application.
type attributeState struct {
	// statement is the newest from after the token, or nil.
	statement *wirev1.AttributeStatement
	// withdrawn is from routers' records, the last of which had withdrawnIndex.
	withdrawn      attributeMask
	withdrawnIndex uint64
	// presented last grew at presentedAtMs, in cluster time.
	presented     attributeMask
	presentedAtMs int64
	// suspendedUntil is when a suspended stream is reset, and is 0 for any other.
	suspendedUntil clock.Instant
	// wasInputComplete says that all data had arrived before the suspension.
	wasInputComplete bool
	// isRequestDeferred says that the host asks for the caller's statement when the stream has a circuit again.
	isRequestDeferred bool
}

// findLost returns the attributes of caller that the statement omits, and those that routers have withdrawn since. s may be nil.
func (s *attributeState) findLost(caller *secure.Caller) (omitted, withdrawn attributeMask) {
	if s == nil {
		return 0, 0
	}
	if s.statement != nil {
		omitted = selectAttributes(caller, func(attribute string) bool { return !slices.Contains(s.statement.Attributes, attribute) })
	}
	if s.statement.GetStateIndex() <= s.withdrawnIndex {
		withdrawn = s.withdrawn
	}
	return omitted, withdrawn
}

// visitKept calls visit for each attribute that caller has not lost, and returns their mask. s may be nil.
func (s *attributeState) visitKept(caller *secure.Caller, visit func(attribute string)) (kept attributeMask) {
	omitted, withdrawn := s.findLost(caller)
	caller.VisitAttributes(func(index int, attribute string) {
		if bit := attributeMask(1) << index; bit&^(omitted|withdrawn) != 0 {
			kept |= bit
			visit(attribute)
		}
	})
	return kept
}

func selectAttributes(caller *secure.Caller, isSelected func(attribute string) bool) (selected attributeMask) {
	caller.VisitAttributes(func(index int, attribute string) {
		if isSelected(attribute) {
			selected |= 1 << index
		}
	})
	return selected
}

func (c *Conn) getOrCreateAttributes() *attributeState {
	if c.attributes == nil {
		c.attributes = new(attributeState)
	}
	return c.attributes
}

// adoptStatement keeps the endpoint's statement of the caller, if that is newer than the token and than the one that c holds.
func (c *Conn) adoptStatement(host *hostEnd) {
	statement := host.listener.endpoint.attributeLosses[host.caller.Identity].statement
	if max(statement.GetIndex(), statement.GetStateIndex()) <= host.caller.Index {
		return
	}
	if state := c.getOrCreateAttributes(); isNewerStatement(statement, state.statement) {
		state.statement = statement
	}
}

// presentAttributes returns the attributes that the caller still has, and records that the application knows them.
func (c *Conn) presentAttributes(host *hostEnd) (kept []string) {
	c.adoptStatement(host)
	mask := c.attributes.visitKept(host.caller, func(attribute string) { kept = append(kept, attribute) })
	if mask == 0 {
		return nil
	}
	if state := c.getOrCreateAttributes(); mask&^state.presented != 0 {
		state.presented, state.presentedAtMs = state.presented|mask, host.listener.endpoint.trust.ClusterTime().UnixMilli()
	}
	return kept
}

func (c *Conn) isSuspended() bool { return c.attributes != nil && c.attributes.suspendedUntil != 0 }

// getAttributes returns nil if the stream has no Conn, or that has neither presented nor lost an attribute.
func (h *hostEnd) getAttributes() *attributeState {
	if conn, isConn := h.Observer.(*Conn); isConn {
		return conn.attributes
	}
	return nil
}

// isNewerStatement reports whether candidate supersedes held, which may be nil.
func isNewerStatement(candidate, held *wirev1.AttributeStatement) bool {
	return cmp.Or(cmp.Compare(candidate.Index, held.GetIndex()), cmp.Compare(candidate.StateIndex, held.GetStateIndex())) > 0
}

func (e *Endpoint) applyAttributeStatement(now clock.Instant, encoded []byte) error {
	claimed := new(wirev1.AttributeStatement)
	if !secure.ParseUnverified(encoded, claimed) || !isNewerStatement(claimed, e.attributeLosses[ids.Identity(claimed.IdentityId)].statement) {
		return nil
	}
	statement, err := secure.VerifyStatement(e.trust, encoded, token.VerifyAttributeStatement)
	if statement == nil {
		return err
	}
	e.attributeLosses[ids.Identity(statement.IdentityId)] = attributeLoss{statement, now}
	e.config.Timers.ScheduleBy(&e.attributeTimer, now.Add(attributeSweepDelay))
	return nil
}

// attributeRequestKey names the streams that one AttributeRequest serves.
type attributeRequestKey struct {
	association *association
	identity    ids.Identity
}

// sweepAttributes applies the statements to the streams, and then forgets those that no valid token predates.
func (e *Endpoint) sweepAttributes(now clock.Instant) {
	isRequested := map[attributeRequestKey]bool{}
	for _, listener := range e.listeners.CloneValues() {
		for _, host := range listener.streams.CloneValues() {
			host.reviewAttributes(now, isRequested)
		}
	}
	maps.DeleteFunc(e.attributeLosses, func(_ ids.Identity, loss attributeLoss) bool {
		return now.Sub(loss.receivedAt) > protocol.KeySetLifetime
	})
}

// reviewAttributes applies what the listener knows of the caller's attributes. isRequested is as in requestAttributesOnce.
func (h *hostEnd) reviewAttributes(now clock.Instant, isRequested map[attributeRequestKey]bool) {
	conn, isConn := h.Observer.(*Conn)
	if !isConn {
		return
	}
	conn.adoptRecords(h)
	if conn.reviewPresentation(now, h) {
		h.requestAttributesOnce(now, isRequested)
	}
}

// reviewPresentation resumes, suspends or resets the stream. It reports whether a suspension has begun.
func (c *Conn) reviewPresentation(now clock.Instant, host *hostEnd) (needsStatement bool) {
	c.adoptStatement(host)
	state := c.attributes
	if state == nil || state.presented == 0 {
		return false
	}
	omitted, withdrawn := state.findLost(host.caller)
	mayPredateReturn := state.statement.GetCurrentAtMs() != 0 && state.statement.GetCurrentAtMs() < state.presentedAtMs
	isProven := state.presented&omitted != 0 && !mayPredateReturn
	switch {
	case state.presented&(omitted|withdrawn) == 0:
		c.resume(now)
	case host.HasEnded() && !c.isSuspended():
	case isProven, c.isSuspended() && now >= state.suspendedUntil:
		c.resetForLostAttribute(now)
	case !c.isSuspended():
		state.suspendedUntil, state.wasInputComplete = now.Add(maxSuspension), host.IsInputComplete()
		expire := func(now clock.Instant) { c.reviewPresentation(now, host) }
		host.listener.endpoint.config.Timers.Schedule(&clock.Timer{Fire: expire}, state.suspendedUntil)
		return true
	}
	return false
}

func (c *Conn) resume(now clock.Instant) {
	if c.isSuspended() {
		c.attributes.suspendedUntil = 0
		c.stream.HandleRelease(now)
		c.HandleChange()
	}
}

// resetForLostAttribute also discards the input if some may have arrived during a suspension.
func (c *Conn) resetForLostAttribute(now clock.Instant) {
	c.stream.Fail(now, errAttributeRemoved)
	if c.isSuspended() && !c.attributes.wasInputComplete {
		c.stream.Abort(now)
	}
	c.attributes.suspendedUntil = 0
	c.HandleChange()
}

// checkAbsence resets the streams that have presented an attribute, if the listener has had no router for maxAbsence.
// It runs before each change of the routers, and with each audit.
func (l *Listener) checkAbsence(now clock.Instant) {
	checkedAt := l.endpoint.config.Clock.Now()
	absence := checkedAt.Sub(l.routedAt)
	if len(l.routers) > 0 {
		l.routedAt = checkedAt
	}
	if absence > maxAbsence {
		for _, host := range l.listPresentingStreams(maxAbsence) {
			host.Fail(now, errAttributeUnverified)
		}
	}
	// After a sleep, the routers' last reports are from before it.
	hasFreshReports := len(l.routers) > 0 && absence <= 2*protocol.AuditInterval
	if l.config.Output.LacksLeasedController() {
		l.hasLackedController = true
	} else if hasFreshReports && l.endpoint.trust.IsValid() {
		if l.isUninformed() {
			l.verifyPresentations(now)
		}
		l.informedAt, l.hasLackedController = checkedAt, false
	}
}

// isUninformed reports whether neither the listener's routers nor an ingress may have told it of a lost attribute.
func (l *Listener) isUninformed() bool {
	lacksController := l.hasLackedController || l.config.Output.LacksLeasedController()
	return lacksController && l.endpoint.config.Clock.Now().Sub(l.informedAt) > maxUninformedTime
}

// verifyPresentations follows the return of a controller. Only a stream with a circuit can ask for the statement of its caller.
func (l *Listener) verifyPresentations(now clock.Instant) {
	isRequested := map[attributeRequestKey]bool{}
	for _, host := range l.listPresentingStreams(maxUninformedTime) {
		switch {
		case l.endpoint.suspensions.isExtended(now, host):
			host.Fail(now, errRoutersUninformed)
		case host.IsAttached():
			host.requestAttributesOnce(now, isRequested)
		default:
			host.getAttributes().isRequestDeferred = true
		}
	}
}

// verifyResumption follows each attach. A stream that only moves or fails over stays an open one, which no outage of the
// controllers may end. wasExtended is the result of suspensionTable.isExtended before the attach.
func (h *hostEnd) verifyResumption(now clock.Instant, wasExtended bool) {
	if conn, isConn := h.Observer.(*Conn); isConn && conn.adoptRecords(h) {
		h.reviewAttributes(now, map[attributeRequestKey]bool{})
	}
	if !h.hasPresentedBefore(maxUninformedTime) {
		return
	}
	// The ingress precedes an open only with a loss that a valid token predates, and this stream may have missed an earlier one.
	h.association.advanceAudit(now)
	switch state := h.getAttributes(); {
	case wasExtended && (state.isRequestDeferred || h.listener.isUninformed()):
		h.Fail(now, errRoutersUninformed)
	case state.isRequestDeferred:
		state.isRequestDeferred = false
		h.association.requestAttributes(now, h.caller)
	}
}

// hasPresentedBefore reports whether the stream has presented an attribute more than age ago. No audit runs while
// a listener has no stream, so only that time is known to have been without a router or a controller.
func (h *hostEnd) hasPresentedBefore(age time.Duration) bool {
	state := h.getAttributes()
	return state != nil && state.presented != 0 && state.presentedAtMs < h.listener.endpoint.trust.ClusterTime().Add(-age).UnixMilli()
}

func (l *Listener) listPresentingStreams(age time.Duration) []*hostEnd {
	return l.streams.Select(func(host *hostEnd) bool { return host.hasPresentedBefore(age) })
}

// requestAttributesOnce skips a request that isRequested holds, and adds any other.
func (h *hostEnd) requestAttributesOnce(now clock.Instant, isRequested map[attributeRequestKey]bool) {
	if key := (attributeRequestKey{h.association, h.caller.Identity}); key.association != nil && !isRequested[key] {
		isRequested[key] = true
		key.association.requestAttributes(now, h.caller)
	}
}

// requestAttributes asks the egress of each path for the current statement of caller.
func (a *association) requestAttributes(now clock.Instant, caller *secure.Caller) {
	request := &wirev1.AttributeRequest{IdentityId: uint32(caller.Identity), KeyPrefix: caller.KeyPrefix}
	body := encodeMessage(&wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_AttributeRequest{AttributeRequest: request}})
	for route := range stream.Route(stream.MaxRouteCount) {
		if a.paths[route].Len() > 0 {
			a.send(now, route, 0, protocol.Header{Kind: protocol.KindMessage}, body)
		}
	}
}
