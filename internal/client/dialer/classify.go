package dialer

import (
	"errors"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/client/failure"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// unknownKeyLoginPeriod is the number of refusals for an unknown key after which the device logs in.
// A host that lacks a key asks for the keys by itself, unless the token's key has been removed.
const unknownKeyLoginPeriod = 4

// retryAction is what a dial does after an open has failed.
type retryAction uint8

const (
	// retryNever ends the dial.
	retryNever retryAction = iota
	// retryAfterRanges first has the ingress fetch the service's newest addresses and ports.
	retryAfterRanges
	// retryAfterAdmission waits until a level admits the dial.
	retryAfterAdmission
	// retryReachableListener takes any listener that the ingress reaches, or waits for one.
	retryReachableListener
	// retryNextListener excludes the listener.
	retryNextListener
	// retryNextRouter keeps a denied dial alive while other routers are being asked.
	retryNextRouter
	// retryAfterOffer needs a new offer, because that, the grant or the token is out of date.
	retryAfterOffer
)

// failureSource says who has ended an open.
type failureSource uint8

const (
	// sourceIngress means that the ingress claims to have forwarded nothing, or that nothing has left the device.
	sourceIngress failureSource = iota
	// sourceListener means an authenticated refusal.
	sourceListener
	// sourceUnknown means that the open may have reached the listener, which has not answered.
	sourceUnknown
)

// failedOpen is everything that decides a dial's next step.
type failedOpen struct {
	err    error
	source failureSource
	// isAbandoned says that the dial is canceled, or that a host may have its exclusive data.
	isAbandoned bool
	// mayLackRanges says that the dial has a destination, and has not yet had the newest ranges sent to the host.
	mayLackRanges bool
	// hasLevel says that the ingress or the listener limits new dials.
	hasLevel bool
	// isListenerUnreachable is the ingress's report.
	isListenerUnreachable bool
	// awaitsSearch says that another router is being asked, and that the dial may still wait for it.
	awaitsSearch bool
	// denialCount counts the dial's earlier failures that had retryDecision.isCachedDenial.
	denialCount int
}

// retryDecision is the result of classifyFailure.
type retryDecision struct {
	action retryAction
	// isCachedDenial says that the denial may rest on a cached offer, grant or token, and needsLogin that the token
	// must be replaced.
	isCachedDenial, needsLogin bool
}

// classifyFailure returns what a dial does after its open has failed.
func classifyFailure(open failedOpen) retryDecision {
	isRefused, isProofRefusal := open.source == sourceListener, failure.IsProofRefusal(open.err)
	switch {
	case open.isAbandoned:
		return retryDecision{action: retryNever}
	case isRefused && open.mayLackRanges && errors.Is(open.err, apierror.PermissionDenied) && !isProofRefusal:
		return retryDecision{action: retryAfterRanges}
	}
	decision, isDenied := classifyDenial(open)
	switch {
	case isDenied && (open.source != sourceIngress || !open.awaitsSearch):
		decision.action = retryNever
	case open.hasLevel && errors.Is(open.err, apierror.Overloaded):
		decision.action = retryAfterAdmission
	case open.isListenerUnreachable && !isRefused:
		decision.action = retryReachableListener
	case open.source == sourceUnknown || isRefused && !isProofRefusal:
		decision.action = retryNextListener
	case isDenied:
		decision.action = retryNextRouter
	default:
		decision.action = retryAfterOffer
	}
	return decision
}

// classifyDenial reports whether open has met a denial that new credentials do not cure. The first
// one that may rest on a cached offer, grant or token is none: the dial is repeated with new ones.
func classifyDenial(open failedOpen) (decision retryDecision, isDenied bool) {
	isRefused := open.source == sourceListener
	if !failure.IsProofRefusal(open.err) && (isRefused || !failure.IsDenial(open.err)) {
		return decision, failure.IsDenial(open.err)
	}
	decision.isCachedDenial = true
	if errors.Is(open.err, apierror.UnknownKey) {
		decision.needsLogin = (open.denialCount+1)%unknownKeyLoginPeriod == 0
		return decision, false
	}
	decision.needsLogin = isRefused && open.denialCount == 0
	return decision, open.denialCount > 0
}

// isHostDenial reports whether err ends a circuit because its host has lost its permission. For a dial that is only a listener's failure.
func isHostDenial(err error) bool {
	return apierror.HasReason(err, apiv1.ErrorReason_ERROR_REASON_HOST_FORBIDDEN)
}
