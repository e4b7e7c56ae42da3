// Package apierror is the one error type that crosses process boundaries.
package apierror

import (
	"errors"
	"fmt"
	"strings"
	"time"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Code is a stable error code. A Code is itself an error, so that
// errors.Is(err, apierror.NoQuorum) matches any *Error with that code.
type Code int32

// The codes are documented in error.proto.
const (
	Internal         = Code(apiv1.ErrorCode_ERROR_CODE_INTERNAL)
	InvalidArgument  = Code(apiv1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
	NoQuorum         = Code(apiv1.ErrorCode_ERROR_CODE_NO_QUORUM)
	OutcomeUnknown   = Code(apiv1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)
	StaleReplica     = Code(apiv1.ErrorCode_ERROR_CODE_STALE_REPLICA)
	PermissionDenied = Code(apiv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
	LeaseExpired     = Code(apiv1.ErrorCode_ERROR_CODE_LEASE_EXPIRED)
	Unauthenticated  = Code(apiv1.ErrorCode_ERROR_CODE_UNAUTHENTICATED)
	NotFound         = Code(apiv1.ErrorCode_ERROR_CODE_NOT_FOUND)
	Conflict         = Code(apiv1.ErrorCode_ERROR_CODE_CONFLICT)
	NotReady         = Code(apiv1.ErrorCode_ERROR_CODE_NOT_READY)
	UnknownKey       = Code(apiv1.ErrorCode_ERROR_CODE_UNKNOWN_KEY)
	NoTerminator     = Code(apiv1.ErrorCode_ERROR_CODE_NO_TERMINATOR)
	NoPath           = Code(apiv1.ErrorCode_ERROR_CODE_NO_PATH)
	Overloaded       = Code(apiv1.ErrorCode_ERROR_CODE_OVERLOADED)
	Unavailable      = Code(apiv1.ErrorCode_ERROR_CODE_UNAVAILABLE)
	CircuitLost      = Code(apiv1.ErrorCode_ERROR_CODE_CIRCUIT_LOST)
	Rejected         = Code(apiv1.ErrorCode_ERROR_CODE_REJECTED)
)

// Error returns the code's name, such as NO_QUORUM.
func (c Code) Error() string {
	return strings.TrimPrefix(apiv1.ErrorCode(c).String(), "ERROR_CODE_")
}

// Error is a failure with a stable code.
type Error struct {
	Code    Code
	Message string
	// Index is the log index at which the error was decided, or 0.
	Index      uint64
	RetryAfter time.Duration
	Reason     apiv1.ErrorReason
}

// New returns an Error with a formatted message.
func New(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return e.Code.Error() + ": " + e.Message }

// Unwrap returns the code.
func (e *Error) Unwrap() error { return e.Code }

// WithIndex returns a copy of e that was decided at index.
func (e *Error) WithIndex(index uint64) *Error {
	result := *e
	result.Index = index
	return &result
}

// CodeOf returns the code in err's chain, Internal if it has none, or 0 for nil.
func CodeOf(err error) Code {
	if err == nil {
		return 0
	}
	if code, ok := errors.AsType[Code](err); ok {
		return code
	}
	return Internal
}

// HasReason reports whether the first Error in err's chain has reason.
func HasReason(err error, reason apiv1.ErrorReason) bool {
	coded, ok := errors.AsType[*Error](err)
	return ok && coded.Reason == reason
}

// ToProto returns the wire form of err, or nil for nil.
func ToProto(err error) *apiv1.Error {
	if err == nil {
		return nil
	}
	coded, ok := errors.AsType[*Error](err)
	if !ok {
		coded = &Error{Code: CodeOf(err), Message: err.Error()}
	}
	return &apiv1.Error{
		Code:         apiv1.ErrorCode(coded.Code),
		Message:      coded.Message,
		Index:        coded.Index,
		RetryAfterMs: uint32(coded.RetryAfter.Milliseconds()),
		Reason:       coded.Reason,
	}
}

// FromProto returns message as an *Error, or nil for nil.
func FromProto(message *apiv1.Error) error {
	if message == nil {
		return nil
	}
	return &Error{
		Code:       Code(message.Code),
		Message:    message.Message,
		Index:      message.Index,
		RetryAfter: time.Duration(message.RetryAfterMs) * time.Millisecond,
		Reason:     message.Reason,
	}
}
