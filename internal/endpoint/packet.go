package endpoint

import (
	"fmt"
	"net"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/fifo"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
)

// PacketQueue joins a listener's flows of datagrams into the reading and
// writing half of a net.PacketConn. It has no goroutine.
type PacketQueue struct {
	monitor
	flows ordered.Map[*FlowAddress, *FlowAddress]
	// readable holds the flows that have a datagram or have ended, in the order in which to serve them. Only ReadFrom reads them.
	readable   fifo.Queue[*FlowAddress]
	lastNumber uint64
}

// FlowAddress names one flow of one client. It implements net.Addr.
type FlowAddress struct {
	queue  *PacketQueue
	stream *Stream
	name   string
	// isQueued says that queue.readable holds the flow.
	isQueued bool
}

// Network returns "holdfast".
func (*FlowAddress) Network() string { return Address("").Network() }

// String returns the client's verified identity name, a colon and the number of the flow.
func (f *FlowAddress) String() string { return f.name }

// HandleChange implements stream.Observer.
func (f *FlowAddress) HandleChange() {
	if !f.isQueued && f.stream.IsReadable() && f.queue.flows.Has(f) {
		f.isQueued = true
		f.queue.readable.Push(f)
		f.queue.wake(reading)
	}
}

// NewPacketQueue returns a queue with no flows.
func NewPacketQueue(owner *driver.Driver) *PacketQueue {
	return &PacketQueue{monitor: monitor{driver: &driver.Group{Driver: owner}}}
}

// Offer accepts a flow. The caller holds the lock.
func (q *PacketQueue) Offer(now clock.Instant, incoming *Stream) {
	if q.isClosed {
		incoming.Fail(now, errListenerClosed)
	}
	if incoming.Confirm(now) != nil {
		return
	}
	q.lastNumber++
	flow := &FlowAddress{queue: q, stream: incoming, name: fmt.Sprintf("%s:%d", incoming.Side.PeerName(), q.lastNumber)}
	q.flows.Set(flow, flow)
	incoming.Observer = flow
	flow.HandleChange()
}

// CloseLocked ends every flow. The caller holds the lock.
func (q *PacketQueue) CloseLocked() {
	q.close()
	q.readable = fifo.Queue[*FlowAddress]{}
	for _, flow := range q.flows.CloneValues() {
		q.closeFlow(flow)
	}
}

func (q *PacketQueue) closeFlow(flow *FlowAddress) {
	q.flows.Delete(flow)
	flow.stream.Close(q.driver.Now())
}

// ReadFrom returns one datagram, cut to fit buffer. Flows take turns.
func (q *PacketQueue) ReadFrom(buffer []byte) (int, net.Addr, error) {
	q.driver.Lock()
	defer q.driver.Unlock()
	for {
		if err := q.waitUntil(reading, func() bool { return !q.readable.IsEmpty() }); err != nil {
			return 0, nil, err
		}
		flow := q.readable.Pop()
		size, err := flow.stream.Read(q.driver.Now(), buffer)
		flow.isQueued = false
		if err != nil {
			q.closeFlow(flow)
			continue
		}
		flow.HandleChange()
		return size, flow, nil
	}
}

// WriteTo sends one datagram on the flow that ReadFrom named as address. As with
// UDP, a datagram for a client that has gone is dropped.
func (q *PacketQueue) WriteTo(data []byte, address net.Addr) (int, error) {
	flow, isFlow := address.(*FlowAddress)
	if !isFlow || flow.queue != q {
		return 0, apierror.New(apierror.InvalidArgument, "address=%v did not come from this listener's ReadFrom", address)
	}
	q.driver.Lock()
	defer q.driver.Unlock()
	if err := q.waitUntil(writing, func() bool { return true }); err != nil {
		return 0, err
	}
	if !q.flows.Has(flow) || flow.stream.HasEnded() {
		return len(data), nil
	}
	return flow.stream.Write(q.driver.Now(), data)
}
