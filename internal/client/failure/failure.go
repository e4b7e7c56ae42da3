// Package failure tells which errors a device's parts can cure by waiting, by another router or by a new token.
package failure

import (
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// ConclusiveDelay is how long an operation repeats an error that waiting is unlikely to cure, and the longest
// delay between those repetitions. It covers a host whose binding has not reached every controller.
const ConclusiveDelay = 300 * time.Millisecond

// ErrClosed ends every operation and stream of a closed device.
var ErrClosed = fmt.Errorf("holdfast client: %w", net.ErrClosed)

// ErrMoved ends the requests to an ingress that has been replaced or lost.
// They are repeated through the next one with no delay.
var ErrMoved = apierror.New(apierror.Unavailable, "the request's router was replaced")

// IsDenial reports whether repeating the request cannot change err.
func IsDenial(err error) bool {
	switch apierror.CodeOf(err) {
	case apierror.PermissionDenied, apierror.Unauthenticated, apierror.NotFound, apierror.InvalidArgument:
		return true
	}
	return false
}

// IsConclusive reports whether err lasts until an operator acts.
func IsConclusive(err error) bool {
	coded, isCoded := errors.AsType[*apierror.Error](err)
	hasNoRecentHost := isCoded && coded.Code == apierror.NoTerminator && coded.RetryAfter == 0 && coded.Reason != apiv1.ErrorReason_ERROR_REASON_HOST_CLOSED
	return hasNoRecentHost || isCoded && coded.Code == apierror.LeaseExpired
}

// IsProofRefusal reports whether a token or a beacon could not be verified.
func IsProofRefusal(err error) bool {
	return errors.Is(err, apierror.Unauthenticated) || errors.Is(err, apierror.UnknownKey)
}

// IsFinal reports whether err ends an operation that has run for elapsed.
func IsFinal(err error, elapsed time.Duration) bool {
	return IsDenial(err) || errors.Is(err, ErrClosed) || (IsConclusive(err) && elapsed >= ConclusiveDelay)
}

// IsOutdatedDenial reports whether err denies a request from requestedAt, and so may precede a grant on which an
// operation from startedAt relies.
func IsOutdatedDenial(err error, requestedAt, startedAt clock.Instant) bool {
	return requestedAt < startedAt && IsDenial(err)
}

// IsRouterSpecific reports whether another router may not share err. Overload has its own rules.
func IsRouterSpecific(err error) bool {
	return err != nil && !IsDenial(err) && !errors.Is(err, apierror.Overloaded)
}
