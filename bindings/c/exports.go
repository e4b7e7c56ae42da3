// Command c is the C library of the SDK: see holdfast.h, which documents each exported function.
// It only converts values. Package capi has the handles and the timeouts.
package main

/*
#include <stdlib.h>
#include "holdfast.h"

// Go cannot spell const, and the compiler compares each export with its prototype.
typedef const char const_char;
typedef const void *const_pointer;
*/
import "C"

import (
	"strings"
	"unsafe"

	"github.com/wirrin-logistics/holdfast/internal/capi"
)

var table capi.Table

func main() {}

//export holdfast_new_cancellation
func holdfast_new_cancellation() C.holdfast_handle {
	return C.holdfast_handle(table.NewCancellation())
}

//export holdfast_enroll
func holdfast_enroll(token, identityPath, name *C.const_char, timeoutMs C.int64_t, cancellation C.holdfast_handle, failure *C.holdfast_error) C.int {
	return toStatus(table.Enroll(C.GoString(token), C.GoString(identityPath), C.GoString(name), toLimit(timeoutMs, cancellation)), failure)
}

//export holdfast_open
func holdfast_open(identityPath, routers *C.const_char, failure *C.holdfast_error) C.holdfast_handle {
	names := strings.FieldsFunc(C.GoString(routers), func(character rune) bool { return character == '\n' })
	handle, err := table.Open(C.GoString(identityPath), names)
	return toHandle(handle, err, failure)
}

//export holdfast_list_services
func holdfast_list_services(client C.holdfast_handle, timeoutMs C.int64_t, cancellation C.holdfast_handle, failure *C.holdfast_error) *C.char {
	names, err := table.ListServices(capi.Handle(client), toLimit(timeoutMs, cancellation))
	return toText(joinLines(names), err, failure)
}

//export holdfast_dial
func holdfast_dial(client C.holdfast_handle, service, host, destination *C.const_char, mode C.holdfast_dial_mode,
	earlyData C.const_pointer, earlySize C.size_t, timeoutMs C.int64_t, cancellation C.holdfast_handle, failure *C.holdfast_error,
) C.holdfast_handle {
	data, err := viewBytes(unsafe.Pointer(earlyData), uintptr(earlySize))
	if err != nil {
		return toHandle(0, err, failure)
	}
	request := capi.DialRequest{Service: C.GoString(service), Host: C.GoString(host), Destination: C.GoString(destination), Mode: capi.DialMode(mode), EarlyData: data}
	handle, err := table.Dial(capi.Handle(client), request, toLimit(timeoutMs, cancellation))
	return toHandle(handle, err, failure)
}

//export holdfast_listen
func holdfast_listen(client C.holdfast_handle, service *C.const_char, timeoutMs C.int64_t, cancellation C.holdfast_handle, failure *C.holdfast_error) C.holdfast_handle {
	handle, err := table.Listen(capi.Handle(client), C.GoString(service), toLimit(timeoutMs, cancellation))
	return toHandle(handle, err, failure)
}

//export holdfast_accept
func holdfast_accept(listener C.holdfast_handle, timeoutMs C.int64_t, failure *C.holdfast_error) C.holdfast_handle {
	handle, err := table.Accept(capi.Handle(listener), capi.Timeout(timeoutMs))
	return toHandle(handle, err, failure)
}

//export holdfast_set_healthy
func holdfast_set_healthy(listener C.holdfast_handle, isHealthy C.int, failure *C.holdfast_error) C.int {
	return toStatus(table.SetHealthy(capi.Handle(listener), isHealthy != 0), failure)
}

//export holdfast_read
func holdfast_read(connection C.holdfast_handle, buffer unsafe.Pointer, size C.size_t, timeoutMs C.int64_t, failure *C.holdfast_error) C.int64_t {
	return transfer(table.Read, connection, buffer, size, timeoutMs, failure)
}

//export holdfast_write
func holdfast_write(connection C.holdfast_handle, data C.const_pointer, size C.size_t, timeoutMs C.int64_t, failure *C.holdfast_error) C.int64_t {
	return holdfast_write_part(connection, data, size, 0, timeoutMs, failure)
}

//export holdfast_write_part
func holdfast_write_part(connection C.holdfast_handle, data C.const_pointer, size, remainingSize C.size_t, timeoutMs C.int64_t, failure *C.holdfast_error) C.int64_t {
	write := func(handle capi.Handle, data []byte, timeout capi.Timeout) (int, error) {
		return table.Write(handle, data, uint64(remainingSize), timeout)
	}
	return transfer(write, connection, unsafe.Pointer(data), size, timeoutMs, failure)
}

//export holdfast_close_write
func holdfast_close_write(connection C.holdfast_handle, failure *C.holdfast_error) C.int {
	return toStatus(table.CloseWrite(capi.Handle(connection)), failure)
}

//export holdfast_abort
func holdfast_abort(connection C.holdfast_handle, failure *C.holdfast_error) C.int {
	return toStatus(table.Abort(capi.Handle(connection)), failure)
}

//export holdfast_get_peer_name
func holdfast_get_peer_name(connection C.holdfast_handle, failure *C.holdfast_error) *C.char {
	name, err := table.GetPeerName(capi.Handle(connection))
	return toText(name, err, failure)
}

//export holdfast_get_peer_attributes
func holdfast_get_peer_attributes(connection C.holdfast_handle, failure *C.holdfast_error) *C.char {
	attributes, err := table.GetPeerAttributes(capi.Handle(connection))
	return toText(joinLines(attributes), err, failure)
}

//export holdfast_shutdown
func holdfast_shutdown(client C.holdfast_handle, timeoutMs C.int64_t, cancellation C.holdfast_handle, failure *C.holdfast_error) C.int {
	return toStatus(table.Shutdown(capi.Handle(client), toLimit(timeoutMs, cancellation)), failure)
}

//export holdfast_close
func holdfast_close(handle C.holdfast_handle) { table.Close(capi.Handle(handle)) }

//export holdfast_free
func holdfast_free(text *C.char) { C.free(unsafe.Pointer(text)) }
