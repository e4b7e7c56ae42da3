package tunsocket

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// responseTimeout bounds the wait for the parent. It ends the connection, since the parent's state is then unknown.
	responseTimeout = 10 * time.Second
	maxMessageSize  = 64 << 10
)

// Parent is the connection to the parent. It is safe for concurrent use.
type Parent struct {
	// ctx ends with the connection, and its cause says why.
	ctx    context.Context
	cancel context.CancelCauseFunc
	conn   *net.UnixConn

	network atomic.Pointer[Network]
	changes chan struct{}

	// writeMutex keeps a message and its descriptor together. mutex guards the fields below it. Both are leaves.
	writeMutex, mutex sync.Mutex
	lastID            uint64
	pending           map[uint64]chan<- result
}

// result is a response, with the descriptor of one of typeDevice.
type result struct {
	response
	device *os.File
}

// Dial connects to the parent's socket at path, and returns once it has described the network.
func Dial(path string) (*Parent, error) {
	if strings.HasPrefix(path, "@") {
		return nil, fmt.Errorf("path=%q is an abstract name, at which any program could listen: use a socket in a private directory", path)
	}
	conn, err := net.DialTimeout("unix", path, responseTimeout)
	if err != nil {
		return nil, err
	}
	p := &Parent{conn: conn.(*net.UnixConn), changes: make(chan struct{}, 1), pending: map[uint64]chan<- result{}}
	p.ctx, p.cancel = context.WithCancelCause(context.Background())
	context.AfterFunc(p.ctx, func() { _ = conn.Close() })
	go func() { p.cancel(p.readResponses()) }()
	defer p.startTimeout(typeHello).Stop()
	p.writeRequest(request{Type: typeHello, Version: Version}, nil)
	select {
	case <-p.changes:
		return p, nil
	case <-p.ctx.Done():
		return nil, p.Err()
	}
}

// Network returns the parent's last description.
func (p *Parent) Network() Network { return *p.network.Load() }

// Changes receives a value after each new description.
func (p *Parent) Changes() <-chan struct{} { return p.changes }

// Done is closed when the connection ends.
func (p *Parent) Done() <-chan struct{} { return p.ctx.Done() }

// Err returns why the connection has ended, or nil.
func (p *Parent) Err() error { return context.Cause(p.ctx) }

// Close ends the connection.
func (p *Parent) Close() { p.cancel(net.ErrClosed) }

// Configure returns a non-blocking descriptor of a device with settings. It replaces any earlier one.
func (p *Parent) Configure(settings Settings) (*os.File, error) {
	return p.call(request{Type: typeConfigure, Settings: &settings}, nil, typeDevice)
}

// Protect is a net.Dialer.Control. It returns nil once the packets of socket bypass the device.
func (p *Parent) Protect(_, _ string, socket syscall.RawConn) (err error) {
	controlError := socket.Control(func(descriptor uintptr) {
		_, err = p.call(request{Type: typeProtect}, encodeDescriptor(descriptor), typeProtected)
	})
	return errors.Join(controlError, err)
}

func (p *Parent) call(sent request, control []byte, expectedType string) (*os.File, error) {
	results := make(chan result, 1)
	p.mutex.Lock()
	p.lastID++
	sent.ID = p.lastID
	p.pending[sent.ID] = results
	p.mutex.Unlock()
	defer p.startTimeout(sent.Type).Stop()
	p.writeRequest(sent, control)
	select {
	case <-p.ctx.Done():
	case received := <-results:
		switch received.Type {
		case expectedType:
			return received.device, nil
		case typeError:
			return nil, fmt.Errorf("the parent refused request=%s: %.256q", sent.Type, received.Error)
		}
		_ = received.device.Close()
		p.cancel(fmt.Errorf("the parent answered request=%s with type=%s, expected %s", sent.Type, received.Type, expectedType))
	}
	return nil, p.Err()
}

func (p *Parent) startTimeout(requestType string) *time.Timer {
	return time.AfterFunc(responseTimeout, func() {
		p.cancel(fmt.Errorf("the parent did not answer request=%s within timeout=%s", requestType, responseTimeout))
	})
}

// writeRequest ends the connection if it fails.
func (p *Parent) writeRequest(sent request, control []byte) {
	// Every field can be encoded.
	line, _ := json.Marshal(sent)
	line = append(line, '\n')
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	size, _, err := p.conn.WriteMsgUnix(line, control, nil)
	if err == nil && size < len(line) {
		_, err = p.conn.Write(line[size:])
	}
	if err != nil {
		p.cancel(fmt.Errorf("write to the parent: %w", err))
	}
}

// readResponses returns why the connection has ended.
func (p *Parent) readResponses() error {
	input := &descriptorReader{conn: p.conn}
	defer input.closeDescriptors()
	lines := bufio.NewScanner(input)
	lines.Buffer(nil, maxMessageSize)
	for lines.Scan() {
		var received result
		if err := received.decode(lines.Bytes()); err != nil {
			return fmt.Errorf("the parent's message is invalid: %w", err)
		}
		if err := p.handleResponse(received, input); err != nil {
			return err
		}
	}
	switch err := lines.Err(); {
	case err == nil:
		return errors.New("the parent closed its socket")
	case errors.Is(err, bufio.ErrTooLong):
		return fmt.Errorf("the parent's message exceeds limit=%d bytes", maxMessageSize)
	default:
		return fmt.Errorf("read from the parent: %w", err)
	}
}

func (p *Parent) handleResponse(received result, input *descriptorReader) error {
	switch received.Type {
	case typeNetwork:
		if received.Version != Version {
			return fmt.Errorf("the parent speaks version=%d, expected %d", received.Version, Version)
		}
		if err := received.check(); err != nil {
			return err
		}
		p.network.Store(&received.Network)
		select {
		case p.changes <- struct{}{}:
		default:
		}
	case typeDevice, typeProtected, typeError:
		p.mutex.Lock()
		results := p.pending[received.ID]
		delete(p.pending, received.ID)
		p.mutex.Unlock()
		if results == nil {
			return fmt.Errorf("the parent sent type=%s error=%.256q with id=%d, which no request has", received.Type, received.Error, received.ID)
		}
		if received.Type == typeDevice {
			if received.device = input.takeDescriptor(); received.device == nil {
				return fmt.Errorf("the parent sent type=%s id=%d without a descriptor", received.Type, received.ID)
			}
		}
		results <- received
	}
	return nil
}

// maxUnclaimedDescriptors bounds the descriptors that have arrived before their messages are handled.
const maxUnclaimedDescriptors = 4

// descriptorReader reads a socket, and keeps the descriptors that arrive with its bytes, in order.
type descriptorReader struct {
	conn        *net.UnixConn
	descriptors []*os.File
}

func (r *descriptorReader) Read(buffer []byte) (int, error) {
	var control [256]byte
	size, controlSize, _, _, err := r.conn.ReadMsgUnix(buffer, control[:])
	if errors.Is(err, io.EOF) {
		return 0, io.EOF
	} else if err != nil {
		return 0, err
	}
	if r.descriptors = append(r.descriptors, decodeDescriptors(control[:controlSize])...); len(r.descriptors) > maxUnclaimedDescriptors {
		return 0, fmt.Errorf("descriptor_count=%d without a message of type=%s exceeds limit=%d", len(r.descriptors), typeDevice, maxUnclaimedDescriptors)
	}
	return size, nil
}

// takeDescriptor returns nil if there is none.
func (r *descriptorReader) takeDescriptor() (oldest *os.File) {
	if len(r.descriptors) > 0 {
		oldest, r.descriptors = r.descriptors[0], r.descriptors[1:]
	}
	return oldest
}

func (r *descriptorReader) closeDescriptors() {
	for _, file := range r.descriptors {
		_ = file.Close()
	}
}
