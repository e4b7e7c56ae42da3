package relay

import (
	"context"
	"errors"
	"net"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/container/fairtable"
	"github.com/wirrin-logistics/holdfast/internal/system/resources"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// DatagramHandler takes the input of one connection, in order. A payload is valid during the call only.
type DatagramHandler struct {
	// TryHandle, if set, gets each datagram first, and never blocks. Handle gets those for which it returns false.
	TryHandle func(batch *transport.Batch, payload []byte) (isHandled bool)
	Handle    func(payload []byte)
	// HandleError gets each failure until it returns true. A clean end is a nil error.
	HandleError func(err error) (isDone bool)
}

// WatchDatagrams passes the input of conn to handler. It does not block.
func WatchDatagrams(conn net.Conn, handler DatagramHandler) {
	_, isSocket := conn.(*net.UDPConn)
	input := &reader{conn: conn, handle: func(payload []byte, err error) (isDone bool) {
		switch {
		case err == nil:
			handler.Handle(payload)
		case isSocket && isTransientICMPError(err):
			clearErrorQueue(conn)
		case IsEOF(err), errors.Is(err, net.ErrClosed):
			return handler.HandleError(nil)
		default:
			return handler.HandleError(err)
		}
		return false
	}}
	if handler.TryHandle != nil {
		input.tryHandle = func(batch *transport.Batch, payload []byte) ([]byte, bool) {
			return payload, handler.TryHandle(batch, payload)
		}
	}
	// The reader gets to each reset, because no datagram blocks it for long.
	input.watch(func() {})
	input.start()
}

// flowTable holds UDP flows, by caller. A flow has no end, so a new one
// replaces the idlest of the caller with the most. It is safe for concurrent use.
type flowTable struct {
	// reservedPorts serves the flows whose leases cannot be recorded.
	ports, reservedPorts *portLeases
	// mutex is a leaf.
	mutex sync.Mutex
	flows *fairtable.Table[string, *datagramFlow, *datagramFlow]
}

func newFlowTable(limit int) *flowTable {
	table := &flowTable{
		ports: newPortLeases(maxPorts - 2*portClassSize), reservedPorts: newPortLeases(portClassSize),
		flows: fairtable.New[string, *datagramFlow, *datagramFlow](limit),
	}
	table.reservedPorts.isReserved = true
	return table
}

// getProcessFlows is shared by all backends, as are the file descriptors, of which it takes at most half.
var getProcessFlows = sync.OnceValue(func() *flowTable {
	table := newFlowTable(resources.GetDescriptorLimit(2*maxPorts) / 2)
	table.shareMachinePorts(locateMachinePorts())
	table.ports.machine.namespace = newNamespacePorts(context.Background(), namespacePortsAddress)
	return table
})

func (t *flowTable) shareMachinePorts(path string) {
	machine := &machinePorts{path: path}
	t.ports.machine, t.reservedPorts.machine = machine, machine
}

// leasePort returns a socket from open on a port that caller may use. releasePort must follow its Close.
func (t *flowTable) leasePort(caller string, file *PortFile, open func() (net.Conn, error)) (net.Conn, error) {
	socket, err := t.ports.dial(caller, file, open)
	if errors.Is(err, errUnrecorded) {
		return t.reservedPorts.dial(caller, file, open)
	}
	return socket, err
}

func (t *flowTable) releasePort(socket net.Conn) {
	t.ports.release(socket)
	t.reservedPorts.release(socket)
}

func (t *flowTable) add(flow *datagramFlow) {
	t.mutex.Lock()
	evicted, didEvict := t.flows.Add(flow.caller, flow, flow)
	t.mutex.Unlock()
	if didEvict {
		evicted.close()
	}
}

// evict frees one descriptor, and reports false if the table is empty.
func (t *flowTable) evict() bool {
	t.mutex.Lock()
	evicted, didEvict := t.flows.Evict()
	t.mutex.Unlock()
	if didEvict {
		evicted.close()
	}
	return didEvict
}

// touch records a datagram on the socket of flow, and reports false if the flow must leave that port. It may wait for the disk.
func (t *flowTable) touch(flow *datagramFlow, socket net.Conn) (canKeepPort bool) {
	return t.tryTouch(flow, socket) || t.ports.touch(socket) && t.reservedPorts.touch(socket)
}

// tryTouch is touch that reports false in place of waiting.
func (t *flowTable) tryTouch(flow *datagramFlow, socket net.Conn) bool {
	t.mutex.Lock()
	t.flows.Touch(flow)
	t.mutex.Unlock()
	return t.ports.markUsed(socket) == nil && t.reservedPorts.markUsed(socket) == nil
}

func (t *flowTable) remove(flow *datagramFlow) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.flows.Remove(flow)
}
