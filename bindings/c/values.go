package main

// #include "holdfast.h"
import "C"

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"strings"
	"syscall"
	"unsafe"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/capi"
	"github.com/wirrin-logistics/holdfast/sdk"
)

var errorFlags = map[error]C.uint32_t{
	context.DeadlineExceeded: C.HOLDFAST_ERROR_TIMEOUT,
	os.ErrDeadlineExceeded:   C.HOLDFAST_ERROR_TIMEOUT,
	context.Canceled:         C.HOLDFAST_ERROR_CANCELED,
	net.ErrClosed:            C.HOLDFAST_ERROR_CLOSED,
	sdk.ErrReset:             C.HOLDFAST_ERROR_RESET,
	syscall.EPIPE:            C.HOLDFAST_ERROR_BROKEN_PIPE,
	io.ErrClosedPipe:         C.HOLDFAST_ERROR_BROKEN_PIPE,
	sdk.ErrOutcomeUnknown:    C.HOLDFAST_ERROR_OUTCOME_UNKNOWN,
}

// toStatus returns 0 for a nil err. Otherwise it fills failure, unless that is nil, and returns -1.
func toStatus(err error, failure *C.holdfast_error) C.int {
	if err == nil {
		return 0
	}
	if failure == nil {
		return -1
	}
	*failure = C.holdfast_error{}
	for target, flag := range errorFlags {
		if errors.Is(err, target) {
			failure.flags |= flag
		}
	}
	if code, hasCode := errors.AsType[apierror.Code](err); hasCode {
		copyText(failure.code[:], code.Error())
	}
	copyText(failure.message[:], err.Error())
	return -1
}

// copyText cuts text to fit, and leaves the last byte of target alone.
func copyText(target []C.char, text string) {
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(&target[0])), len(target)-1)
	copy(bytes, strings.ToValidUTF8(text[:min(len(text), len(bytes))], ""))
}

func toHandle(handle capi.Handle, err error, failure *C.holdfast_error) C.holdfast_handle {
	toStatus(err, failure)
	return C.holdfast_handle(handle)
}

func toText(text string, err error, failure *C.holdfast_error) *C.char {
	if toStatus(err, failure) != 0 {
		return nil
	}
	return C.CString(text)
}

func joinLines(lines []string) string { return strings.Join(append(lines, ""), "\n") }

func toLimit(timeoutMs C.int64_t, cancellation C.holdfast_handle) capi.Limit {
	return capi.Limit{Timeout: capi.Timeout(timeoutMs), Cancellation: capi.Handle(cancellation)}
}

// viewBytes returns the first 2 GiB of the caller's memory.
func viewBytes(pointer unsafe.Pointer, size uintptr) ([]byte, error) {
	if pointer == nil && size > 0 {
		return nil, fmt.Errorf("%w: a buffer of size=%d is NULL", sdk.ErrInvalidArgument, size)
	}
	return unsafe.Slice((*byte)(pointer), min(size, math.MaxInt32)), nil
}

// transfer calls a read or a write with the caller's memory.
func transfer(operation func(capi.Handle, []byte, capi.Timeout) (int, error),
	connection C.holdfast_handle, pointer unsafe.Pointer, size C.size_t, timeoutMs C.int64_t, failure *C.holdfast_error,
) C.int64_t {
	count := 0
	buffer, err := viewBytes(pointer, uintptr(size))
	if err == nil {
		count, err = operation(capi.Handle(connection), buffer, capi.Timeout(timeoutMs))
	}
	if toStatus(err, failure) != 0 {
		return -1
	}
	return C.int64_t(count)
}
