// Package apicodec holds the encodings that the API's server and client share.
package apicodec

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// ErrorCodeHeader holds the name of a failure's apierror.Code.
const ErrorCodeHeader = "Holdfast-Error-Code"

// QuorumAgeHeader is part of the answer to /healthz. It holds the milliseconds since the
// controller's last proof of quorum while a request waits for quorum there, and otherwise 0.
const QuorumAgeHeader = "Holdfast-Quorum-Age-Ms"

// LeaseAgeHeader is part of the answer to /healthz while the controller has quorum. It holds the
// milliseconds since the controller last proved that its state was current.
const LeaseAgeHeader = "Holdfast-Lease-Age-Ms"

// QuorumTimeoutHeader is part of a request that needs quorum. It holds the milliseconds that the controller
// may wait for a proof of quorum, if its refusal is to reach the client within the promised second.
const QuorumTimeoutHeader = "Holdfast-Quorum-Timeout-Ms"

// MinIndexHeader holds the highest index that the client has seen. A controller of an earlier cluster epoch refuses a write that carries it.
const MinIndexHeader = "Holdfast-Min-Index"

// OperationHeader holds a decimal number that is the same in all requests of one call or command, so that its denials at several controllers print as one.
const OperationHeader = "Holdfast-Operation-Id"

// maxMessageLength bounds, in characters, an error that quotes the request.
const maxMessageLength = 8192

// connectCodes gives OUTCOME_UNKNOWN a code that gRPC clients do not retry by default.
var connectCodes = map[apierror.Code]connect.Code{
	apierror.InvalidArgument:  connect.CodeInvalidArgument,
	apierror.NoQuorum:         connect.CodeUnavailable,
	apierror.OutcomeUnknown:   connect.CodeDeadlineExceeded,
	apierror.StaleReplica:     connect.CodeUnavailable,
	apierror.PermissionDenied: connect.CodePermissionDenied,
	apierror.LeaseExpired:     connect.CodeUnavailable,
	apierror.Unauthenticated:  connect.CodeUnauthenticated,
	apierror.NotFound:         connect.CodeNotFound,
	apierror.Conflict:         connect.CodeAborted,
	apierror.NotReady:         connect.CodeUnavailable,
	apierror.UnknownKey:       connect.CodeUnauthenticated,
	apierror.Overloaded:       connect.CodeResourceExhausted,
	apierror.Unavailable:      connect.CodeUnavailable,
}

// Refusals lists the codes that describe one controller's condition, so that
// another controller may not give them. The least informative is first.
var Refusals = []apierror.Code{
	apierror.Unavailable, apierror.NotReady, apierror.Overloaded, apierror.UnknownKey,
	apierror.LeaseExpired, apierror.StaleReplica, apierror.NoQuorum, apierror.OutcomeUnknown,
}

// IsCommittedOutcome reports whether err was decided on committed state. For a
// write it is then the request's final result.
func IsCommittedOutcome(err error) bool {
	answer, ok := errors.AsType[*apierror.Error](err)
	return ok && answer.Index != 0 && !slices.Contains(Refusals, answer.Code)
}

// EncodeError returns err as a Connect error that DecodeError can restore.
func EncodeError(err error) *connect.Error {
	code := apierror.CodeOf(err)
	connectCode, found := connectCodes[code]
	if !found {
		connectCode = connect.CodeInternal
	}
	encoded := connect.NewError(connectCode, fmt.Errorf("%.*s", maxMessageLength, err.Error()))
	encoded.Meta().Set(ErrorCodeHeader, code.Error())
	message := apierror.ToProto(err)
	message.Message = fmt.Sprintf("%.*s", maxMessageLength, message.Message)
	if delay := time.Duration(message.RetryAfterMs) * time.Millisecond; delay > 0 {
		encoded.Meta().Set("Retry-After", strconv.Itoa(int((delay+time.Second-1)/time.Second)))
	}
	if detail, err := connect.NewErrorDetail(message); err == nil {
		encoded.AddDetail(detail)
	}
	return encoded
}

// DecodeError returns the controller's answer in err, or nil if err is a
// transport failure, after which the request may or may not have run.
func DecodeError(err error) *apierror.Error {
	encoded, ok := errors.AsType[*connect.Error](err)
	if !ok || !connect.IsWireError(err) {
		return nil
	}
	for _, detail := range encoded.Details() {
		value, _ := detail.Value()
		if message, ok := value.(*apiv1.Error); ok {
			decoded, _ := errors.AsType[*apierror.Error](apierror.FromProto(message))
			return decoded
		}
	}
	// Connect refuses an oversized or malformed request before any handler runs.
	if code := encoded.Code(); code == connect.CodeResourceExhausted || code == connect.CodeInvalidArgument {
		return apierror.New(apierror.InvalidArgument, "%s", encoded.Message())
	}
	return nil
}
