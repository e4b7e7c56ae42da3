package main

// #include "call.h"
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

// setResult gives call its result, or its error. The result of a failed call is -1.
func setResult(call *C.call_state, result int64, err error) {
	if call.result = C.int64_t(result); err != nil {
		call.result = -1
		if call.error != nil {
			describeError(err, call.error)
		}
	}
}

// runInBackground lets the caller's thread wait for the result of operation in C, where it can handle signals.
func runInBackground[Result ~int | ~uint64](call *C.call_state, operation func() (Result, error)) {
	call.is_pending = 1
	go func() {
		result, err := operation()
		setResult(call, int64(result), err)
		C.sem_post(&call.completion)
	}()
}

func describeError(err error, failure *C.holdfast_error) {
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
}

// copyText cuts text to fit, and leaves the last byte of target alone.
func copyText(target []C.char, text string) {
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(&target[0])), len(target)-1)
	copy(bytes, strings.ToValidUTF8(text[:min(len(text), len(bytes))], ""))
}

// setText returns err, and otherwise gives call a copy of text.
func setText(call *C.call_state, text string, err error) error {
	if err == nil {
		call.text = C.CString(text)
	}
	return err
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
func transfer(call *C.call_state, pointer unsafe.Pointer, size C.size_t, operation func([]byte) (int, capi.Continuation, error)) {
	buffer, err := viewBytes(pointer, uintptr(size))
	if err != nil {
		setResult(call, 0, err)
	} else if count, continuation, err := operation(buffer); continuation != nil {
		runInBackground(call, continuation)
	} else {
		setResult(call, int64(count), err)
	}
}
