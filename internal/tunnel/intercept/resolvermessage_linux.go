package intercept

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// messageTimeout bounds the wait for the resolver process's first reply.
	messageTimeout = 10 * time.Second
	// maxMessageSize holds a million names.
	maxMessageSize = 256 << 20
)

// requestKind says what a tunnel, or Remove, asks of the resolver process.
type requestKind string

const (
	// attachRequest starts a tunnel's connection. The resolver stops reading the device, and its reply carries that and the state, if it has them.
	attachRequest requestKind = "attach"
	// stateRequest carries the state and the device. The tunnel answers DNS from its first on.
	stateRequest requestKind = "state"
	// removeRequest ends the process.
	removeRequest requestKind = "remove"
)

// resolverMessage is a request or its reply. It is sent as a big-endian 32-bit length and JSON, with at most one descriptor.
type resolverMessage struct {
	Version int            `json:"version"`
	Kind    requestKind    `json:"kind,omitempty"`
	State   *resolverState `json:"state,omitempty"`
	// Executable is the path of the tunnel's program.
	Executable string `json:"executable,omitempty"`
	// Error is the reason for which a request is refused.
	Error string `json:"error,omitempty"`
}

// resolverConn is either end of a connection to the resolver process.
type resolverConn struct{ *net.UnixConn }

// authenticatePeer returns the process ID of the peer if that is root or this user. Any user can use an abstract address.
func (c resolverConn) authenticatePeer() (processID int, err error) {
	socket, err := c.SyscallConn()
	if err != nil {
		return 0, err
	}
	var peer *unix.Ucred
	controlError := socket.Control(func(descriptor uintptr) {
		peer, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	if err = errors.Join(controlError, err); err != nil {
		return 0, err
	}
	if peer.Uid != 0 && int(peer.Uid) != os.Geteuid() {
		return 0, fmt.Errorf("process=%d has uid=%d, expected 0 or %d", peer.Pid, peer.Uid, os.Geteuid())
	}
	return int(peer.Pid), nil
}

// Send leaves handle open, which may be noDevice. It has no timeout, because the resolver process takes the end of a
// connection for the end of its tunnel.
func (c resolverConn) Send(message resolverMessage, handle deviceHandle) error {
	message.Version = resolverVersion
	encoded, err := json.Marshal(message)
	if err != nil {
		return err
	}
	var rights []byte
	if handle != noDevice {
		rights = unix.UnixRights(int(handle))
	}
	if _, _, err = c.WriteMsgUnix(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), rights, nil); err == nil {
		_, err = c.Write(encoded)
	}
	return err
}

// Receive returns a handle that the caller must close, or noDevice.
func (c resolverConn) Receive() (message resolverMessage, handle deviceHandle, err error) {
	const descriptorSize = 4
	length, control := make([]byte, 4), make([]byte, unix.CmsgSpace(descriptorSize))
	size, controlSize, _, _, err := c.ReadMsgUnix(length, control)
	handle = noDevice
	if controls, _ := unix.ParseSocketControlMessage(control[:max(controlSize, 0)]); len(controls) > 0 {
		if descriptors, _ := unix.ParseUnixRights(&controls[0]); len(descriptors) > 0 {
			handle = deviceHandle(descriptors[0])
		}
	}
	if err == nil {
		_, err = io.ReadFull(c, length[size:])
	}
	if err == nil {
		err = json.NewDecoder(io.LimitReader(c, min(int64(binary.BigEndian.Uint32(length)), maxMessageSize))).Decode(&message)
	}
	if err == nil && message.Version != resolverVersion {
		err = fmt.Errorf("message has version=%d, expected %d", message.Version, resolverVersion)
	}
	if err != nil {
		handle.Close()
	}
	return message, handle, err
}

// errRefusedByResolver wraps the Error of a reply.
var errRefusedByResolver = errors.New("the resolver process refuses")

// Call sends a request, and returns its reply with the handle of that.
func (c resolverConn) Call(request resolverMessage, handle deviceHandle) (resolverMessage, deviceHandle, error) {
	if err := c.Send(request, handle); err != nil {
		return resolverMessage{}, noDevice, err
	}
	_ = c.SetReadDeadline(time.Now().Add(messageTimeout))
	reply, received, err := c.Receive()
	_ = c.SetReadDeadline(time.Time{})
	if err == nil && reply.Error != "" {
		received.Close()
		err = fmt.Errorf("%w: %s", errRefusedByResolver, reply.Error)
	}
	return reply, received, err
}
