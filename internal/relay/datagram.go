package relay

import (
	"errors"
	"io"
	"net"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/container/fairtable"
	"github.com/wirrin-logistics/holdfast/internal/system/resources"
)

// WatchDatagrams calls handle with each datagram of conn, and handleError with each failure until that returns true. A clean end is a nil error.
// The payload is valid during the call only. WatchDatagrams does not block.
func WatchDatagrams(conn net.Conn, handle func(payload []byte), handleError func(err error) (isDone bool)) {
	_, isSocket := conn.(*net.UDPConn)
	input := &reader{conn: conn, handle: func(payload []byte, err error) (isDone bool) {
		switch {
		case err == nil:
			handle(payload)
		case isSocket && isTransientICMPError(err):
			clearErrorQueue(conn)
		case errors.Is(err, io.EOF), errors.Is(err, net.ErrClosed):
			return handleError(nil)
		default:
			return handleError(err)
		}
		return false
	}}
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
	return table
})

func (t *flowTable) shareMachinePorts(machine machinePorts) {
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

// touch records a datagram on the socket of flow, and reports false if the flow must leave that port.
func (t *flowTable) touch(flow *datagramFlow, socket net.Conn) (canKeepPort bool) {
	t.mutex.Lock()
	t.flows.Touch(flow)
	t.mutex.Unlock()
	return t.ports.touch(socket) && t.reservedPorts.touch(socket)
}

func (t *flowTable) remove(flow *datagramFlow) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.flows.Remove(flow)
}
