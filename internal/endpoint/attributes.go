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

// No data passes on a stream that has presented an attribute which the newest statement of its caller omits.
// That statement resets the stream if it was current after the presentation. An earlier one may predate
// the attribute's return, so it only suspends the stream while the host asks for a newer one.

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

// presentation records the attributes that a Conn has returned to its application.
type presentation struct {
	// mask is as in splitAttributes. It last grew at presentedAtMs, in cluster time.
	mask          uint32
	presentedAtMs int64
	// suspendedUntil is when a suspended stream is reset, and is 0 for any other.
	suspendedUntil clock.Instant
	// wasInputComplete says that all data had arrived before the suspension.
	wasInputComplete bool
	// isRequestDeferred says that the host asks for the caller's statement when the stream has a circuit again.
	isRequestDeferred bool
}

func (c *Conn) recordPresentation(mask uint32, clusterTime time.Time) {
	if mask == 0 {
		return
	}
	c.presented = cmp.Or(c.presented, new(presentation))
	if mask&^c.presented.mask != 0 {
		c.presented.mask, c.presented.presentedAtMs = c.presented.mask|mask, clusterTime.UnixMilli()
	}
}

func (c *Conn) isSuspended() bool { return c.presented != nil && c.presented.suspendedUntil != 0 }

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

// splitAttributes returns the attributes that caller still has, and masks of those and of the lost ones.
// Bit n of a mask stands for each attribute of the token whose index is n modulo 32.
func (e *Endpoint) splitAttributes(caller *secure.Caller) (kept []string, keptMask, lostMask uint32) {
	statement := e.attributeLosses[caller.Identity].statement
	for index, attribute := range caller.Attributes() {
		if statement.GetIndex() > caller.Index && !slices.Contains(statement.Attributes, attribute) {
			lostMask |= 1 << (index % 32)
		} else {
			kept = append(kept, attribute)
			keptMask |= 1 << (index % 32)
		}
	}
	return kept, keptMask, lostMask
}

// attributeRequestKey names the streams that one AttributeRequest serves.
type attributeRequestKey struct {
	association *association
	identity    ids.Identity
}

// sweepAttributes applies the statements to the streams, and forgets the losses that no valid token predates.
func (e *Endpoint) sweepAttributes(now clock.Instant) {
	isRequested := map[attributeRequestKey]bool{}
	for _, listener := range e.listeners.CloneValues() {
		for _, host := range listener.streams.CloneValues() {
			conn, isConn := host.Observer.(*Conn)
			if isConn && conn.presented != nil && e.reviewPresentation(now, host, conn) {
				host.requestAttributesOnce(now, isRequested)
			}
		}
	}
	maps.DeleteFunc(e.attributeLosses, func(_ ids.Identity, loss attributeLoss) bool {
		return now.Sub(loss.receivedAt) > protocol.KeySetLifetime
	})
}

// reviewPresentation resumes, suspends or resets the stream of conn. It reports whether a suspension has begun.
func (e *Endpoint) reviewPresentation(now clock.Instant, host *hostEnd, conn *Conn) (needsStatement bool) {
	presented, statement := conn.presented, e.attributeLosses[host.caller.Identity].statement
	var lostMask uint32
	if statement != nil {
		_, _, lostMask = e.splitAttributes(host.caller)
	}
	mayPredateReturn := statement.GetCurrentAtMs() != 0 && statement.GetCurrentAtMs() < presented.presentedAtMs
	switch {
	case presented.mask&lostMask == 0:
		conn.resume(now)
	case host.HasEnded() && !conn.isSuspended():
	case !mayPredateReturn, conn.isSuspended() && now >= presented.suspendedUntil:
		conn.resetForLostAttribute(now)
	case !conn.isSuspended():
		presented.suspendedUntil, presented.wasInputComplete = now.Add(maxSuspension), host.IsInputComplete()
		e.config.Timers.Schedule(&clock.Timer{Fire: func(now clock.Instant) { e.reviewPresentation(now, host, conn) }}, presented.suspendedUntil)
		return true
	}
	return false
}

func (c *Conn) resume(now clock.Instant) {
	if c.isSuspended() {
		c.presented.suspendedUntil = 0
		c.stream.HandleRelease(now)
		c.HandleChange()
	}
}

// resetForLostAttribute also discards the input if some may have arrived during a suspension.
func (c *Conn) resetForLostAttribute(now clock.Instant) {
	c.stream.Fail(now, errAttributeRemoved)
	if c.isSuspended() && !c.presented.wasInputComplete {
		c.stream.Abort(now)
	}
	c.presented.suspendedUntil = 0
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
			host.Observer.(*Conn).presented.isRequestDeferred = true
		}
	}
}

// verifyResumption follows each attach. A stream that only moves or fails over stays an open one, which no outage of the
// controllers may end. wasExtended is the result of suspensionTable.isExtended before the attach.
func (h *hostEnd) verifyResumption(now clock.Instant, wasExtended bool) {
	if !h.hasPresentedBefore(maxUninformedTime) {
		return
	}
	switch presented := h.Observer.(*Conn).presented; {
	case wasExtended && (presented.isRequestDeferred || h.listener.isUninformed()):
		h.Fail(now, errRoutersUninformed)
	case presented.isRequestDeferred:
		presented.isRequestDeferred = false
		h.association.requestAttributes(now, h.caller)
	}
}

// hasPresentedBefore reports whether the stream has presented an attribute more than age ago. No audit runs while
// a listener has no stream, so only that time is known to have been without a router or a controller.
func (h *hostEnd) hasPresentedBefore(age time.Duration) bool {
	conn, isConn := h.Observer.(*Conn)
	return isConn && conn.presented != nil && conn.presented.presentedAtMs < h.listener.endpoint.trust.ClusterTime().Add(-age).UnixMilli()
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
