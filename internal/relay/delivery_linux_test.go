package relay

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// closedUpload is an overlay connection whose data has all arrived, and whose peer accepts no more.
type closedUpload struct {
	net.Conn
	data  io.Reader
	reset chan struct{}
}

func (c *closedUpload) Read(buffer []byte) (int, error)           { return c.data.Read(buffer) }
func (c *closedUpload) Write([]byte) (int, error)                 { return 0, c.Err() }
func (c *closedUpload) SetWriteDeadline(time.Time) error          { return nil }
func (c *closedUpload) Close() error                              { return nil }
func (c *closedUpload) Watch(notify func(*transport.Batch, bool)) { watchReset(c.reset, notify) }
func (c *closedUpload) Err() error                                { return syscall.EPIPE }

// connectServer returns both ends of a connection that a Backend has dialed.
func connectServer(t *testing.T) (socket net.Conn, server *net.TCPConn) {
	listener := listenLoopback(t)
	socket = mustSucceed(new(Backend).dial(t.Context(), address.Target{Network: address.TCP, Address: listener.Addr().String()}, connectTimeout))
	server = mustSucceed(listener.Accept()).(*net.TCPConn)
	_ = server.SetDeadline(time.Now().Add(20 * time.Second))
	t.Cleanup(func() { _, _ = socket.Close(), server.Close() })
	return socket, server
}

func TestCompleteUploadReachesSlowServerThatSendsStatus(t *testing.T) {
	for name, test := range map[string]struct {
		size    int
		isReset bool
	}{"in the send queue": {200 << 10, false}, "in a blocked write": {8 << 20, false}, "before a reset": {8 << 20, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			socket, server := connectServer(t)
			upload := &closedUpload{data: strings.NewReader(strings.Repeat("x", test.size)), reset: make(chan struct{})}
			if test.isReset {
				close(upload.reset)
			}
			result := make(chan error, 1)
			go func() { result <- runPipe(upload, socket) }()
			for range 5 {
				_, _ = server.Write([]byte("s"))
				time.Sleep(drainTimeout / 4)
			}
			if size, err := io.Copy(io.Discard, server); err != nil || int(size) != test.size {
				t.Errorf("Copy = %d, %v; expected %d bytes and EOF", size, err, test.size)
			}
			requireWritesFail(t, server)
			if err := <-result; !errors.Is(err, syscall.EPIPE) {
				t.Errorf("Pipe = %v, expected EPIPE", err)
			}
		})
	}
}

func TestPipeKeepsSocketOpenUntilItsQueueIsSent(t *testing.T) {
	t.Parallel()
	const size = 200 << 10
	socket, server := connectServer(t)
	_, _ = socket.(*net.TCPConn).SetWriteBuffer(size), server.SetReadBuffer(size/4)
	_ = server.CloseWrite()
	result := make(chan error, 1)
	go func() { result <- runPipe(&closedUpload{data: strings.NewReader(strings.Repeat("x", size))}, socket) }()
	for isComplete := false; !isComplete; {
		isComplete = isFlushing(socket)
		select {
		case err := <-result:
			t.Fatalf("Pipe = %v before the server has read", err)
		case <-time.After(2 * watchDelay):
		}
	}
	// A stopping process leaves the queue to the kernel.
	Abort(socket)
	if count, err := io.Copy(io.Discard, server); errors.Join(err, <-result) != nil || count != size {
		t.Errorf("Copy = %d, %v; expected %d bytes and EOF", count, err, size)
	}
}

// lateResetUpload is an upload whose reset shows at the Read of its last byte, well before its EOF.
type lateResetUpload struct{ closedUpload }

func (c *lateResetUpload) Read(buffer []byte) (int, error) {
	size, err := c.data.Read(buffer)
	if err != nil {
		close(c.reset)
		time.Sleep(3 * watchDelay)
	}
	return size, err
}

func TestResetBeforeEOFIsReadKeepsCompleteUpload(t *testing.T) {
	t.Parallel()
	const size = 200 << 10
	socket, server := connectServer(t)
	upload := &lateResetUpload{closedUpload{data: strings.NewReader(strings.Repeat("x", size)), reset: make(chan struct{})}}
	go func() { _ = runPipe(upload, socket) }()
	if count, err := io.Copy(io.Discard, server); err != nil || count != size {
		t.Errorf("Copy = %d, %v; expected %d bytes and EOF", count, err, size)
	}
}

func TestStopReportsUploadAndLeavesItToKernel(t *testing.T) {
	t.Parallel()
	const size = 200 << 10
	socket, server := connectServer(t)
	_, _ = socket.(*net.TCPConn).SetWriteBuffer(size), server.SetReadBuffer(size/4)
	upload := &fakeConn{Conn: &closedUpload{data: strings.NewReader(strings.Repeat("x", size))}, answers: make(chan error, 1)}
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		defer stop()
		for isComplete := false; !isComplete && ctx.Err() == nil; time.Sleep(5 * watchDelay) {
			controlSocket(socket, func(descriptor int) {
				isComplete = mustSucceed(unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)).State == unix.BPF_TCP_FIN_WAIT1
			})
		}
	}()
	if err := serveThrough(ctx, upload, socket); !errors.Is(err, ErrUndelivered) {
		t.Errorf("relay = %v, expected ErrUndelivered", err)
	}
	if count, err := io.Copy(io.Discard, server); err != nil || count != size {
		t.Errorf("Copy = %d, %v; expected %d bytes and EOF", count, err, size)
	}
}

// serveThrough returns the result of a Backend that connects client to socket.
func serveThrough(ctx context.Context, client Conn, socket net.Conn) error {
	result := make(chan error, 1)
	backend := &Backend{options: Options{Dial: func(context.Context, string, string) (net.Conn, error) { return socket, nil }}}
	backend.serveStream(ctx, client, address.Target{Network: address.TCP}, func(_ closedPort, err error) { result <- err })
	return <-result
}

// manualUpload is an upload that records whether Acknowledge has confirmed it.
type manualUpload struct {
	*fakeConn
	isAcknowledged atomic.Bool
}

func newManualUpload(size int) *manualUpload {
	return &manualUpload{fakeConn: &fakeConn{Conn: &closedUpload{data: strings.NewReader(strings.Repeat("x", size))}, answers: make(chan error, 1)}}
}

func (c *manualUpload) Acknowledge() { c.isAcknowledged.Store(true) }

func TestUploadIsAcknowledgedOnlyOnceServerHasIt(t *testing.T) {
	const size = 200 << 10
	for name, shouldRead := range map[string]bool{"server reads": true, "server closes": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			socket, server := connectServer(t)
			_, _ = socket.(*net.TCPConn).SetWriteBuffer(size), server.SetReadBuffer(size/4)
			_ = server.CloseWrite()
			upload, result := newManualUpload(size), make(chan error, 1)
			go func() { result <- runPipe(upload, socket) }()
			for !isFlushing(socket) {
				time.Sleep(time.Millisecond)
			}
			if time.Sleep(2 * watchDelay); upload.isAcknowledged.Load() {
				t.Fatal("the upload was acknowledged while it was in the send queue")
			}
			if shouldRead {
				mustSucceed(io.Copy(io.Discard, server))
			}
			server.Close()
			t.Logf("Pipe = %v", <-result)
			if upload.isAcknowledged.Load() != shouldRead {
				t.Errorf("is_acknowledged=%t, expected %t", !shouldRead, shouldRead)
			}
		})
	}
}

func TestStopDoesNotAcknowledgeUploadThatItCuts(t *testing.T) {
	socket, server := connectServer(t)
	upload := newManualUpload(8 << 20)
	_, _ = socket.(*net.TCPConn).SetWriteBuffer(64<<10), server.SetReadBuffer(64<<10)
	ctx, stop := context.WithTimeout(t.Context(), watchDelay)
	defer stop()
	_ = serveThrough(ctx, upload, socket)
	if count, err := io.Copy(io.Discard, server); !errors.Is(err, syscall.ECONNRESET) || upload.isAcknowledged.Load() {
		t.Errorf("Copy = %d, %v, is_acknowledged=%t; expected a reset and no acknowledgment", count, err, upload.isAcknowledged.Load())
	}
}

func TestServerThatOnlyWritesToClosedClientIsReset(t *testing.T) {
	socket, server := connectServer(t)
	go func() { _ = runPipe(&closedUpload{data: strings.NewReader(strings.Repeat("x", 8<<20))}, socket) }()
	requireWritesFail(t, server)
}

// A canceled dial closes its socket inside net.Dialer, before anything else can set an option.
func TestServerSocketResetsFromItsCreation(t *testing.T) {
	socket, server := connectServer(t)
	socket.Close()
	if _, err := io.ReadAll(server); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("ReadAll error = %v, expected ECONNRESET", err)
	}
}

func TestUrgentByteStaysInStream(t *testing.T) {
	socket, server := connectServer(t)
	listener := mustSucceed(ListenTCP(t.Context(), "127.0.0.1:0"))
	defer listener.Close()
	client := dialListener(t, listener)
	accepted := mustSucceed(listener.Accept())
	defer accepted.Close()
	for sender, receiver := range map[*net.TCPConn]net.Conn{server: socket, client: accepted} {
		_ = mustSucceed(sender.SyscallConn()).Control(func(descriptor uintptr) { _ = unix.Send(int(descriptor), []byte("ABC"), unix.MSG_OOB) })
		_, _ = sender.Write([]byte("DE"))
		_ = sender.CloseWrite()
		if data, err := io.ReadAll(receiver); err != nil || string(data) != "ABCDE" {
			t.Errorf("is_accepted=%t: ReadAll = %q, %v; expected ABCDE", receiver == accepted, data, err)
		}
	}
}

func TestOutputTimesOutOnlyWithoutAnswers(t *testing.T) {
	for name, test := range map[string]struct {
		info     unix.TCPInfo
		expected OutputState
	}{
		"idle":                     {unix.TCPInfo{}, OutputIdle},
		"unanswered data":          {unix.TCPInfo{Unacked: 1, Retransmits: 6, Last_ack_recv: 25_000}, OutputTimedOut},
		"short outage":             {unix.TCPInfo{Unacked: 1, Retransmits: 6, Last_ack_recv: 20_000}, OutputPending},
		"window probe in flight":   {unix.TCPInfo{Notsent_bytes: 1, Probes: 1, Last_ack_recv: 120_000}, OutputPending},
		"unanswered window probes": {unix.TCPInfo{Notsent_bytes: 1, Probes: 4, Last_ack_recv: 25_000}, OutputTimedOut},
	} {
		test.info.Last_data_recv = 200_000
		if actual := classifyOutput(&test.info); actual != test.expected {
			t.Errorf("%s: state=%d, expected %d", name, actual, test.expected)
		}
	}
}

// vanishedConn is a connection whose peer answers no retransmission.
type vanishedConn struct{ net.Conn }

func (vanishedConn) GetOutputState() OutputState { return OutputTimedOut }

func TestServerThatSendsLearnsOfVanishedClient(t *testing.T) {
	t.Parallel()
	client, _ := connectServer(t)
	socket, server := connectServer(t)
	go func() { _ = runPipe(vanishedConn{client}, socket) }()
	_, _ = server.Write([]byte("heartbeat"))
	if _, err := io.ReadAll(server); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("ReadAll error = %v, expected ECONNRESET", err)
	}
}

func TestPipeEndsWhenHalfClosedClientIsGone(t *testing.T) {
	t.Parallel()
	client, server, result := startPipe(t)
	_ = client.CloseWrite()
	mustSucceed(io.ReadAll(server))
	Abort(client)
	select {
	case err := <-result:
		if err == nil {
			t.Error("Pipe = nil, expected an error")
		}
	case <-time.After(20 * time.Second):
		t.Error("Pipe has not returned")
	}
}

func TestConnectionThatServerClosedDoesNotSkipHealthCheck(t *testing.T) {
	listener := listenLoopback(t)
	backend := mustSucceed(NewBackend(Options{Target: listener.Addr().String()}))
	socket, client := connectServer(t)
	incoming := struct {
		*fakeConn
		halfCloser
	}{&fakeConn{Conn: socket, network: "tcp", answers: make(chan error, 1)}, socket.(halfCloser)}
	go func() { _ = runServe(t.Context(), backend, incoming) }()
	mustSucceed(listener.Accept()).Close()
	listener.Close()
	mustSucceed(io.ReadAll(client))
	if backend.hasEstablished() {
		t.Error("the connection counts as established after the server's EOF")
	}
}

type halfCloser interface{ CloseWrite() error }

func TestCheckAcceptsOnlyCorrectDeliveryQuery(t *testing.T) {
	answer := func(state deliveryState) deliveryQuery {
		return func(*net.TCPConn, uint64, bool) deliveryState { return state }
	}
	for name, query := range map[string]deliveryQuery{
		"correct": queryDelivery, "unsupported": answer(deliveryUnknown), "always proven": answer(deliveryProven), "never proven": answer(deliveryPending),
		"a reset empties the queue": func(socket *net.TCPConn, writtenSize uint64, isFinQueued bool) deliveryState {
			return cmp.Or(queryDelivery(socket, writtenSize, isFinQueued), deliveryProven)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := checkDeliveryQuery(query); (err == nil) != (name == "correct") {
				t.Errorf("checkDeliveryQuery = %v", err)
			}
		})
	}
}
