package tunnel

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/container/fairtable"
	"github.com/wirrin-logistics/holdfast/internal/relay"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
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
	// redialDelay is how long a flow's datagrams wait after its server's port was found closed.
	redialDelay = 100 * time.Millisecond
	// maxQuotedSize bounds what a flow keeps of its last datagram for Refuse.
	maxQuotedSize = 512
)

// FlowKey identifies a UDP flow by the addresses of its datagrams.
type FlowKey struct {
	Source, Destination netip.AddrPort
}

// Flows maps UDP flows to overlay connections, as a NAT maps them to ports. It is safe for concurrent use.
// At MaxConnections flows, a new one replaces the least recently used of the source address that has the most.
type Flows struct {
	// Dial opens a flow's connection.
	Dial DialFunc
	// FindRoute returns false to refuse a new flow. It is called under the lock, so it must not block.
	FindRoute func(FlowKey) (address.Route, bool)
	// Reply sends a datagram from key.Destination to key.Source.
	Reply func(key FlowKey, payload []byte)
	// TryReply, if set, is Reply that reports false in place of blocking.
	TryReply func(key FlowKey, payload []byte) bool
	// Refuse, if set, tells key.Source that the dial failed or the server's port is closed. payload is the start of its last datagram.
	Refuse func(key FlowKey, payload []byte)
	Logger *slog.Logger
	// limit, if not 0, replaces MaxConnections.
	limit int

	// mutex guards the fields below and those of each flow.
	mutex sync.Mutex
	table *fairtable.Table[netip.Addr, FlowKey, *flow]
	// pendingBytes is the sum over sourceBytes, which holds the waiting bytes of each source address.
	pendingBytes int
	sourceBytes  map[netip.Addr]int
}

type flow struct {
	key    FlowKey
	route  address.Route
	cancel context.CancelFunc
	// usedAt is the time of the last datagram in either direction.
	usedAt time.Time
	// conn is nil until the dial has succeeded and pending has been sent.
	conn      net.Conn
	idleTimer *time.Timer
	// isRefused is set after a failed dial.
	isRefused    bool
	quoted       []byte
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
	return f.sendBatched(ctx, nil, key, payload)
}

// sendBatched is Send whose frames share the write of batch, unless that is nil.
func (f *Flows) sendBatched(ctx context.Context, batch *transport.Batch, key FlowKey, payload []byte) bool {
	f.mutex.Lock()
	current := f.getOrStartFlow(ctx, key)
	if current == nil || current.isRefused {
		f.mutex.Unlock()
		return false
	}
	f.markUsed(current)
	if f.Refuse != nil {
		current.quoted = append(current.quoted[:0], payload[:min(len(payload), maxQuotedSize)]...)
	}
	conn := current.conn
	if conn == nil {
		f.addPending(current, payload)
	}
	f.mutex.Unlock()
	if conn == nil {
		return true
	}
	if _, err := relay.TryWrite(batch, conn, payload); errors.Is(err, syscall.EAGAIN) {
		_, _ = conn.Write(payload)
	}
	return true
}

// DropOutdatedRoutes ends each flow for which FindRoute now has another result. Its next datagram starts a new one.
func (f *Flows) DropOutdatedRoutes() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.table == nil {
		return
	}
	for key, current := range f.table.All() {
		if route, found := f.FindRoute(key); !found || route != current.route {
			current.cancel()
			f.removeFlow(current)
		}
	}
}

func (f *Flows) markUsed(current *flow) {
	current.usedAt = time.Now()
	f.table.Touch(current.key)
}

// addPending drops the flow's oldest datagrams to make room. A source may hold as many bytes as remain free.
func (f *Flows) addPending(current *flow, payload []byte) {
	current.pending = append(current.pending, pendingDatagram{bytes.Clone(payload), current.usedAt})
	f.chargePending(current, len(payload)+pendingOverhead)
	source := current.key.Source.Addr()
	for len(current.pending) > 0 && (current.pendingBytes > maxPendingBytes || f.sourceBytes[source] > maxTotalPendingBytes-f.pendingBytes) {
		f.takePending(current)
	}
}

func (f *Flows) takePending(current *flow) pendingDatagram {
	oldest := current.pending[0]
	current.pending[0] = pendingDatagram{}
	current.pending = current.pending[1:]
	f.chargePending(current, -len(oldest.payload)-pendingOverhead)
	return oldest
}

func (f *Flows) chargePending(current *flow, byteCount int) {
	current.pendingBytes += byteCount
	f.pendingBytes += byteCount
	source := current.key.Source.Addr()
	if f.sourceBytes[source] += byteCount; f.sourceBytes[source] == 0 {
		delete(f.sourceBytes, source)
	}
}

// getOrStartFlow returns nil if key has no route.
func (f *Flows) getOrStartFlow(ctx context.Context, key FlowKey) *flow {
	if f.table == nil {
		f.table = fairtable.New[netip.Addr, FlowKey, *flow](cmp.Or(f.limit, MaxConnections))
		f.sourceBytes = map[netip.Addr]int{}
	}
	if existing, found := f.table.Get(key); found {
		return existing
	}
	route, found := f.FindRoute(key)
	if !found {
		return nil
	}
	started := &flow{key: key, route: route}
	ctx, started.cancel = context.WithCancel(ctx)
	if evicted, didEvict := f.table.Add(key.Source.Addr(), key, started); didEvict {
		evicted.cancel()
	}
	go f.connectFlow(ctx, started)
	return started
}

// redialFlow follows the end of the flow's connection. After pause it dials again if a datagram waits, and otherwise ends the flow.
func (f *Flows) redialFlow(ctx context.Context, current *flow, pause time.Duration) {
	if pause > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(current.pending) > 0 && ctx.Err() == nil {
		go f.connectFlow(ctx, current)
		return
	}
	f.removeFlow(current)
	current.cancel()
}

func (f *Flows) removeFlow(ended *flow) {
	for len(ended.pending) > 0 {
		f.takePending(ended)
	}
	if listed, _ := f.table.Get(ended.key); listed == ended {
		f.table.Remove(ended.key)
	}
}

// connectFlow dials, and starts to relay replies until the connection ends.
func (f *Flows) connectFlow(ctx context.Context, current *flow) {
	conn, err := f.Dial.DialFor(ctx, current.key.Source, address.UDP, current.route, f.Logger)
	f.finishDial(current, conn, err)
	if err != nil {
		if ctx.Err() == nil {
			f.Logger.Warn("dial failed", "client", current.key.Source.String(), "network", address.UDP, "error", err)
			f.reportRefusal(current)
		}
		f.redialFlow(ctx, current, refusalDuration)
		return
	}
	stopClosing := context.AfterFunc(ctx, func() { conn.Close() })
	f.closeWhenIdle(current, conn)
	recordReply := func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.markUsed(current)
	}
	handler := relay.DatagramHandler{Handle: func(payload []byte) {
		recordReply()
		f.Reply(current.key, payload)
	}}
	if f.TryReply != nil {
		handler.TryHandle = func(_ *transport.Batch, payload []byte) bool {
			recordReply()
			return f.TryReply(current.key, payload)
		}
	}
	handler.HandleError = func(err error) (isDone bool) {
		f.mutex.Lock()
		current.conn = nil
		if current.idleTimer != nil {
			current.idleTimer.Stop()
		}
		f.mutex.Unlock()
		stopClosing()
		conn.Close()
		var pause time.Duration
		// CONFLICT is the cause of an abort, which is how a host reports a closed port.
		if errors.Is(err, apierror.Conflict) {
			f.reportRefusal(current)
			pause = redialDelay
		}
		go f.redialFlow(ctx, current, pause)
		return true
	}
	relay.WatchDatagrams(conn, handler)
}

func (f *Flows) reportRefusal(current *flow) {
	f.mutex.Lock()
	quoted := bytes.Clone(current.quoted)
	f.mutex.Unlock()
	if f.Refuse != nil {
		f.Refuse(current.key, quoted)
	}
}

// closeWhenIdle closes conn after flowIdleTimeout without a datagram, unless the flow has left it by then.
func (f *Flows) closeWhenIdle(current *flow, conn net.Conn) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if current.conn != conn {
		return
	}
	if remaining := flowIdleTimeout - time.Since(current.usedAt); remaining > 0 {
		current.idleTimer = time.AfterFunc(remaining, func() { f.closeWhenIdle(current, conn) })
		return
	}
	// The next datagram waits for a new connection.
	current.conn = nil
	go conn.Close()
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
