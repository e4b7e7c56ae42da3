// Command c is the C library of the SDK: see holdfast.h. holdfast.c calls the exported functions, which are no part of that interface.
// They only convert values, and must not block. Package capi has the handles and the timeouts.
package main

/*
#cgo LDFLAGS: -Wl,--wrap=pthread_create
#include "call.h"
*/
import "C"

import (
	"strings"
	"unsafe"

	"github.com/wirrin-logistics/holdfast/internal/capi"
)

var table capi.Table

func main() {}

//export holdfast_go_new_cancellation
func holdfast_go_new_cancellation(call *C.call_state) {
	setResult(call, int64(table.NewCancellation()), nil)
}

//export holdfast_go_enroll
func holdfast_go_enroll(call *C.call_state, token, identityPath, name *C.const_char, timeoutMs C.int64_t, cancellation C.holdfast_handle) {
	runInBackground(call, func() (int, error) {
		return 0, table.Enroll(C.GoString(token), C.GoString(identityPath), C.GoString(name), toLimit(timeoutMs, cancellation))
	})
}

//export holdfast_go_open
func holdfast_go_open(call *C.call_state, identityPath, routers *C.const_char) {
	names := strings.FieldsFunc(C.GoString(routers), func(character rune) bool { return character == '\n' })
	runInBackground(call, func() (capi.Handle, error) { return table.Open(C.GoString(identityPath), names) })
}

//export holdfast_go_list_services
func holdfast_go_list_services(call *C.call_state, client C.holdfast_handle, timeoutMs C.int64_t, cancellation C.holdfast_handle) {
	runInBackground(call, func() (int, error) {
		names, err := table.ListServices(capi.Handle(client), toLimit(timeoutMs, cancellation))
		return 0, setText(call, joinLines(names), err)
	})
}

//export holdfast_go_dial
func holdfast_go_dial(call *C.call_state, client C.holdfast_handle, service, host, destination *C.const_char, mode C.holdfast_dial_mode,
	earlyData C.const_pointer, earlySize C.size_t, timeoutMs C.int64_t, cancellation C.holdfast_handle,
) {
	runInBackground(call, func() (capi.Handle, error) {
		data, err := viewBytes(unsafe.Pointer(earlyData), uintptr(earlySize))
		if err != nil {
			return 0, err
		}
		request := capi.DialRequest{Service: C.GoString(service), Host: C.GoString(host), Destination: C.GoString(destination), Mode: capi.DialMode(mode), EarlyData: data}
		return table.Dial(capi.Handle(client), request, toLimit(timeoutMs, cancellation))
	})
}

//export holdfast_go_listen
func holdfast_go_listen(call *C.call_state, client C.holdfast_handle, service *C.const_char, timeoutMs C.int64_t, cancellation C.holdfast_handle) {
	runInBackground(call, func() (capi.Handle, error) {
		return table.Listen(capi.Handle(client), C.GoString(service), toLimit(timeoutMs, cancellation))
	})
}

//export holdfast_go_accept
func holdfast_go_accept(call *C.call_state, listener C.holdfast_handle, timeoutMs C.int64_t) {
	runInBackground(call, func() (capi.Handle, error) { return table.Accept(capi.Handle(listener), capi.Timeout(timeoutMs)) })
}

//export holdfast_go_set_healthy
func holdfast_go_set_healthy(call *C.call_state, listener C.holdfast_handle, isHealthy C.int) {
	setResult(call, 0, table.SetHealthy(capi.Handle(listener), isHealthy != 0))
}

//export holdfast_go_read
func holdfast_go_read(call *C.call_state, connection C.holdfast_handle, buffer unsafe.Pointer, size C.size_t, timeoutMs C.int64_t) {
	transfer(call, buffer, size, func(buffer []byte) (int, capi.Continuation, error) {
		return table.Read(capi.Handle(connection), buffer, capi.Timeout(timeoutMs))
	})
}

//export holdfast_go_write_part
func holdfast_go_write_part(call *C.call_state, connection C.holdfast_handle, data C.const_pointer, size, remainingSize C.size_t, timeoutMs C.int64_t) {
	transfer(call, unsafe.Pointer(data), size, func(data []byte) (int, capi.Continuation, error) {
		return table.Write(capi.Handle(connection), data, uint64(remainingSize), capi.Timeout(timeoutMs))
	})
}

//export holdfast_go_wait_readable
func holdfast_go_wait_readable(call *C.call_state, handle C.holdfast_handle, timeoutMs C.int64_t) {
	runInBackground(call, func() (int, error) { return 0, table.WaitReadable(capi.Handle(handle), capi.Timeout(timeoutMs)) })
}

//export holdfast_go_wait_writable
func holdfast_go_wait_writable(call *C.call_state, connection C.holdfast_handle, timeoutMs C.int64_t) {
	if continuation, err := table.WaitWritable(capi.Handle(connection), capi.Timeout(timeoutMs)); continuation != nil {
		runInBackground(call, continuation)
	} else {
		setResult(call, 0, err)
	}
}

//export holdfast_go_get_readable_size
func holdfast_go_get_readable_size(call *C.call_state, connection C.holdfast_handle) {
	size, err := table.GetReadableSize(capi.Handle(connection))
	setResult(call, int64(size), err)
}

//export holdfast_go_close_read
func holdfast_go_close_read(call *C.call_state, connection C.holdfast_handle) {
	setResult(call, 0, table.CloseRead(capi.Handle(connection)))
}

//export holdfast_go_close_write
func holdfast_go_close_write(call *C.call_state, connection C.holdfast_handle) {
	setResult(call, 0, table.CloseWrite(capi.Handle(connection)))
}

//export holdfast_go_abort
func holdfast_go_abort(call *C.call_state, connection C.holdfast_handle) {
	setResult(call, 0, table.Abort(capi.Handle(connection)))
}

//export holdfast_go_get_peer_name
func holdfast_go_get_peer_name(call *C.call_state, connection C.holdfast_handle) {
	name, err := table.GetPeerName(capi.Handle(connection))
	setResult(call, 0, setText(call, name, err))
}

//export holdfast_go_get_peer_attributes
func holdfast_go_get_peer_attributes(call *C.call_state, connection C.holdfast_handle) {
	attributes, err := table.GetPeerAttributes(capi.Handle(connection))
	setResult(call, 0, setText(call, joinLines(attributes), err))
}

//export holdfast_go_shutdown
func holdfast_go_shutdown(call *C.call_state, client C.holdfast_handle, timeoutMs C.int64_t, cancellation C.holdfast_handle) {
	runInBackground(call, func() (int, error) { return 0, table.Shutdown(capi.Handle(client), toLimit(timeoutMs, cancellation)) })
}

//export holdfast_go_close
func holdfast_go_close(call *C.call_state, handle C.holdfast_handle) {
	table.Close(capi.Handle(handle))
	setResult(call, 0, nil)
}

//export holdfast_go_abandon
func holdfast_go_abandon(call *C.call_state, handle C.holdfast_handle) {
	setResult(call, int64(table.Abandon(capi.Handle(handle))), nil)
}

//export holdfast_go_set_closed_at_exit
func holdfast_go_set_closed_at_exit(call *C.call_state, connection C.holdfast_handle, isClosedAtExit C.int) {
	setResult(call, 0, table.SetClosedAtExit(capi.Handle(connection), isClosedAtExit != 0))
}

//export holdfast_go_exit
func holdfast_go_exit(call *C.call_state, isSuccess C.int) {
	runInBackground(call, func() (int, error) { return 0, table.Exit(isSuccess != 0) })
}
