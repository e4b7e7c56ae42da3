package controllers

import (
	"cmp"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// readPhase says how far a denied call is in finding the index from which a denial is final.
type readPhase uint8

const (
	readNotStarted readPhase = iota
	readPending
	readFinished
)

// denialState is what a call knows while its failure is a denial. That denial is final if it is from
// readIndex or later, or if no controller has quorum and none is ahead of it.
type denialState struct {
	phase readPhase
	// deniedIndex is the index of the denied answer. The error's index is greater if the router's own denial overrode an allow.
	deniedIndex uint64
	// verdicts is the reply if the denial is among its verdicts on held frames, and otherwise nil.
	verdicts *wirev1.ControllerMessage
	// readIndex includes every write that was acknowledged before the call, or is 0.
	readIndex uint64
	// staleAttemptCount is the number of attempts that preceded readIndex. Their controllers may be asked again.
	staleAttemptCount int
	// defersToLeader says that the leader's answer replaces a read, because the leader is of v0.4.1.
	defersToLeader bool
	// overload is the OVERLOADED of a controller that could have overruled the denial, or nil.
	overload *apiv1.Error
}

// IsDenial reports whether failure follows from the configuration at its index.
func IsDenial(failure *apiv1.Error) bool {
	code := apierror.Code(failure.GetCode())
	return code == apierror.PermissionDenied || code == apierror.Unauthenticated || code == apierror.NotFound
}

// getAnswerIndex returns the index at which reply was decided, or 0 if it names none.
func getAnswerIndex(reply *wirev1.ControllerMessage) uint64 {
	return cmp.Or(reply.GetError().GetIndex(), reply.GetDial().GetIndex(), reply.GetBind().GetIndex(),
		reply.GetLogin().GetIndex(), reply.GetLookup().GetIndex(), reply.GetRevalidate().GetIndex())
}

// awaitReadIndex starts the read that the call's first denial needs, and reports whether that read is pending.
func (c *call) awaitReadIndex(now clock.Instant) bool {
	if c.phase == readNotStarted {
		c.phase = readPending
		c.pool.reader.readIndex(now, c.handleReadResult)
	}
	return c.phase == readPending
}

func (c *call) handleReadResult(now clock.Instant, result readResult) {
	c.phase, c.readIndex, c.defersToLeader = readFinished, result.index, result.unsupportedLeader != nil
	if result.source != nil {
		c.staleAttemptCount = len(c.attempts)
	}
	if !c.isFinished && IsDenial(c.failure) {
		c.advance(now, true)
	}
}

func (c *call) isDenialConfirmed() bool { return c.readIndex != 0 && c.deniedIndex >= c.readIndex }

// mayOverruleDenial reports whether an answer of candidate can replace the call's failure.
func (c *call) mayOverruleDenial(candidate *Session) bool {
	isAhead := candidate.getAppliedIndex() >= max(c.deniedIndex+1, c.readIndex)
	return !IsDenial(c.failure) || isAhead || c.defersToLeader && candidate.status.IsLeader
}

// isAnswerOutdated reports whether the answer of source at answerIndex, which may be 0, is no newer than the call's denial.
func (c *call) isAnswerOutdated(source *Session, answerIndex uint64) bool {
	switch {
	case answerIndex != 0 && answerIndex < c.readIndex:
		return true
	case !IsDenial(c.failure):
		return false
	case answerIndex == 0 || answerIndex == c.deniedIndex:
		return !c.mayOverruleDenial(source)
	}
	return answerIndex < c.deniedIndex
}

// replaceUnconfirmedDenial turns a denial into a transient error if a controller that may know of a later grant has not answered.
func (c *call) replaceUnconfirmedDenial() {
	// The replica has such a denial, so no cache allows the request meanwhile.
	isDialOrBind := c.Request.GetDial() != nil || c.Request.GetBind() != nil
	isRecorded := isDialOrBind && apierror.Code(c.failure.GetCode()) == apierror.PermissionDenied
	// After any error except a denial, the caller would use an earlier controller's allow.
	hasEarlierAllow := c.Opinions != nil && len(*c.Opinions) > 0
	switch {
	case !isRecorded || hasEarlierAllow || c.isDenialConfirmed():
	case c.overload != nil && (c.readIndex != 0 || c.defersToLeader):
		c.failure = c.overload
	case c.readIndex != 0:
		c.failure = apierror.ToProto(apierror.New(apierror.Unavailable,
			"no current controller answers the router: denied_index=%d read_index=%d", c.deniedIndex, c.readIndex))
	}
}
