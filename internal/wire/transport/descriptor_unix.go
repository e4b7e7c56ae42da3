//go:build unix

package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// descriptor makes non-blocking system calls on a socket. Its callbacks are
// bound once and take their arguments from fields, so a call allocates nothing.
type descriptor struct {
	raw                         syscall.RawConn
	readCallback, writeCallback func(fileDescriptor uintptr) (isDone bool)

	// readSize is the capacity for the next read, whose results are input and readError.
	readSize  int
	input     *buffer
	readError error

	output      []byte
	writtenSize int
	writeError  error
}

// newDescriptor returns nil unless conn is a TCP socket.
func newDescriptor(conn net.Conn) *descriptor {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	created := &descriptor{raw: raw}
	created.readCallback = created.readOnce
	created.writeCallback = created.writeOnce
	return created
}

// read returns what the socket holds, where crypto/tls would take one record. It holds no buffer while it waits.
func (d *descriptor) read(size int) (*buffer, error) {
	d.readSize = size
	if err := d.raw.Read(d.readCallback); err != nil {
		return nil, err
	}
	input := d.input
	d.input = nil
	return input, d.readError
}

func (d *descriptor) readOnce(fileDescriptor uintptr) (isDone bool) {
	input, read := newBuffer(d.readSize), ReadSocket
	if d.readSize > 4*minReadSize {
		// This reader may never block. An ordinary call wakes the runtime's monitor thread, which then polls the other sockets.
		read = syscall.Read
	}
	size, err := read(int(fileDescriptor), input.bytes[:cap(input.bytes)])
	for errors.Is(err, syscall.EINTR) {
		size, err = read(int(fileDescriptor), input.bytes[:cap(input.bytes)])
	}
	if size > 0 {
		input.bytes = input.bytes[:size]
		d.input = input
		return true
	}
	input.release()
	switch {
	case err == nil:
		d.readError = io.EOF
	case errors.Is(err, syscall.EAGAIN):
		return false
	default:
		d.readError = os.NewSyscallError("read", err)
	}
	return true
}

// TryWrite implements tryWriter.
func (d *descriptor) TryWrite(data []byte) (int, error) {
	d.output = data
	err := d.raw.Write(d.writeCallback)
	d.output = nil
	switch {
	case err != nil:
		return 0, err
	case d.writeError == nil:
		return d.writtenSize, nil
	case errors.Is(d.writeError, syscall.EAGAIN), errors.Is(d.writeError, syscall.EINTR):
		return 0, nil
	default:
		return 0, os.NewSyscallError("write", d.writeError)
	}
}

func (d *descriptor) writeOnce(fileDescriptor uintptr) (isDone bool) {
	d.writtenSize, d.writeError = WriteSocket(int(fileDescriptor), d.output)
	return true
}
