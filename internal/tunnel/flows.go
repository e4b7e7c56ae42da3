package tunnel

import (
	"bytes"
	"cmp"
	"container/list"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/config/address"
	"github.com/wirrin-logistics/holdfast/internal/tunnel/relay"
)

const (
	// flowIdleTimeout is the least that RFC 4787 allows a NAT.
	flowIdleTimeout = 2 * time.Minute
	// maxPendingAge is how long a datagram may wait for its flow's dial before it is stale.
	maxPendingAge = time.Second
	// maxPendingBytes bounds the waiting datagrams of one flow, and maxTotalPendingBytes those of all.
	maxPendingBytes      = 256 << 10
	maxTotalPendingBytes = 32 << 20
	// pendingOverhead is charged for each waiting datagram, so that empty ones are bounded too.
	pendingOverhead = 64
	// refusalDuration is how long a flow refuses datagrams after a failed dial, before one dials again.
	refusalDuration = time.Second
	// socketBufferSize is requested for a UDP socket that many flows share.
	socketBufferSize = 4 << 20
)

// FlowKey identifies a UDP flow by the addresses of its datagrams.
type FlowKey struct {
	Source, Destination netip.AddrPort
}

// Flows maps UDP flows to overlay connections, as a NAT maps them to ports. It is safe for concurrent use.
// At MaxConnections flows, a new one replaces the least recently used.
type Flows struct {
	// Dial opens a flow's connection.
	Dial DialFunc
	// FindRoute returns false to refuse a new flow. It is called under the lock, so it must not block.
	FindRoute func(FlowKey) (address.Route, bool)
	// Reply sends a datagram from key.Destination to key.Source.
	Reply  func(key FlowKey, payload []byte)
	Logger *slog.Logger
	// limit, if not 0, replaces MaxConnections.
	limit int

	// mutex guards the fields below and those of each flow.
	mutex sync.Mutex
	byKey map[FlowKey]*flow
	// byUse holds each *flow of byKey, the least recently used first.
	byUse        list.List
	pendingBytes int
}

type flow struct {
	key     FlowKey
	element *list.Element
	cancel  context.CancelFunc
	// usedAt is the time of the last datagram in either direction.
	usedAt time.Time
	// conn is nil until the dial has succeeded and pending has been sent.
	conn net.Conn
	// isRefused is set after a failed dial.
	isRefused    bool
	pending      []pendingDatagram
	pendingBytes int
}

type pendingDatagram struct {
	payload    []byte
	receivedAt time.Time
}

// Send sends payload on its flow without blocking, and returns false if the flow is refused.
// A flow that it starts ends with ctx.
func (f *Flows) Send(ctx context.Context, key FlowKey, payload []byte) bool {
	f.mutex.Lock()
	current := f.byKey[key]
	if current == nil {
		current = f.startFlow(ctx, key)
	}
	if current == nil || current.isRefused {
		f.mutex.Unlock()
		return false
	}
	f.markUsed(current)
	conn := current.conn
	if conn == nil {
		f.addPending(current, payload)
	}
	f.mutex.Unlock()
	if conn != nil {
		_, _ = conn.Write(payload)
	}
	return true
}

func (f *Flows) markUsed(current *flow) {
	current.usedAt = time.Now()
	f.byUse.MoveToBack(current.element)
}

// addPending drops the flow's oldest datagrams to make room.
func (f *Flows) addPending(current *flow, payload []byte) {
	current.pending = append(current.pending, pendingDatagram{bytes.Clone(payload), current.usedAt})
	current.pendingBytes += len(payload) + pendingOverhead
	f.pendingBytes += len(payload) + pendingOverhead
	for len(current.pending) > 0 && (current.pendingBytes > maxPendingBytes || f.pendingBytes > maxTotalPendingBytes) {
		f.takePending(current)
	}
}

func (f *Flows) takePending(current *flow) pendingDatagram {
	oldest := current.pending[0]
	current.pending[0] = pendingDatagram{}
	current.pending = current.pending[1:]
	current.pendingBytes -= len(oldest.payload) + pendingOverhead
	f.pendingBytes -= len(oldest.payload) + pendingOverhead
	return oldest
}

// startFlow returns nil if key has no route.
func (f *Flows) startFlow(ctx context.Context, key FlowKey) *flow {
	route, found := f.FindRoute(key)
	if !found {
		return nil
	}
	if f.byKey == nil {
		f.byKey = map[FlowKey]*flow{}
	}
	if len(f.byKey) >= cmp.Or(f.limit, MaxConnections) {
		f.remove(f.byUse.Front().Value.(*flow))
	}
	started := &flow{key: key}
	ctx, started.cancel = context.WithCancel(ctx)
	started.element = f.byUse.PushBack(started)
	f.byKey[key] = started
	go func() {
		f.runFlow(ctx, started, route)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.remove(started)
	}()
	return started
}

func (f *Flows) remove(ended *flow) {
	ended.cancel()
	if f.byKey[ended.key] == ended {
		delete(f.byKey, ended.key)
		f.byUse.Remove(ended.element)
	}
}

func (f *Flows) runFlow(ctx context.Context, current *flow, route address.Route) {
	conn, err := f.Dial.DialWithTimeout(ctx, address.UDP, route)
	f.finishDial(current, conn, err)
	if err != nil {
		if ctx.Err() == nil {
			f.Logger.Warn("dial failed", "client", current.key.Source.String(), "network", address.UDP, "error", err)
			select {
			case <-ctx.Done():
			case <-time.After(refusalDuration):
			}
		}
		return
	}
	// The caller cancels ctx when the flow ends.
	context.AfterFunc(ctx, func() { conn.Close() })
	for {
		f.mutex.Lock()
		idleAt := current.usedAt.Add(flowIdleTimeout)
		f.mutex.Unlock()
		if !idleAt.After(time.Now()) {
			return
		}
		_ = conn.SetReadDeadline(idleAt)
		err := relay.ReadDatagrams(conn, func(payload []byte) {
			f.mutex.Lock()
			f.markUsed(current)
			f.mutex.Unlock()
			f.Reply(current.key, payload)
		})
		if timeout, ok := errors.AsType[net.Error](err); !ok || !timeout.Timeout() || time.Now().Before(idleAt) {
			return
		}
	}
}

// finishDial sends the datagrams that waited for the dial, in order.
// The newest is never stale: on a slow line the only request would otherwise be lost.
func (f *Flows) finishDial(current *flow, conn net.Conn, dialError error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for len(current.pending) > 0 {
		datagram := f.takePending(current)
		isFresh := len(current.pending) == 0 || time.Since(datagram.receivedAt) < maxPendingAge
		if dialError == nil && isFresh {
			f.mutex.Unlock()
			_, _ = conn.Write(datagram.payload)
			f.mutex.Lock()
		}
	}
	current.pending = nil
	current.isRefused = dialError != nil
	if dialError == nil {
		current.conn = conn
	}
}

// ForwardDatagrams gives each sender to socket its own flow to service, until ctx ends or the socket fails.
func ForwardDatagrams(ctx context.Context, socket *net.UDPConn, service string, dial DialFunc, logger *slog.Logger) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { socket.Close() })
	_ = socket.SetReadBuffer(socketBufferSize)
	flows := &Flows{
		Dial:      dial,
		FindRoute: func(FlowKey) (address.Route, bool) { return address.Route{Service: service}, true },
		Reply:     func(key FlowKey, payload []byte) { _, _ = socket.WriteToUDPAddrPort(payload, key.Source) },
		Logger:    logger,
	}
	buffer := make([]byte, 64<<10)
	for {
		byteCount, source, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			return err
		}
		flows.Send(ctx, FlowKey{Source: source}, buffer[:byteCount])
	}
}
