package relay

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/container/fairtable"
	"github.com/wirrin-logistics/holdfast/internal/system/resources"
)

// ReadDatagrams calls handle with each datagram of conn until it ends, and returns nil
// for a clean end. The payload is valid during the call only.
func ReadDatagrams(conn net.Conn, handle func(payload []byte)) error {
	var buffer readBuffer
	defer buffer.release()
	_, isSocket := conn.(*net.UDPConn)
	for {
		payload, err := buffer.read(conn)
		switch {
		case err == nil:
			handle(payload)
		case isSocket && isTransientICMPError(err):
		case errors.Is(err, io.EOF), errors.Is(err, net.ErrClosed):
			return nil
		default:
			return err
		}
	}
}

// flowTable holds the server sockets of UDP flows, by caller. A flow has no end, so a new one
// replaces the idlest of the caller with the most. It is safe for concurrent use.
type flowTable struct {
	ports *portLeases
	// mutex is a leaf.
	mutex   sync.Mutex
	sockets *fairtable.Table[string, net.Conn, net.Conn]
}

func newFlowTable(limit int) *flowTable {
	return &flowTable{ports: newPortLeases(maxPorts), sockets: fairtable.New[string, net.Conn, net.Conn](limit)}
}

// getProcessFlows is shared by all backends, as are the file descriptors, of which it takes at most half.
var getProcessFlows = sync.OnceValue(func() *flowTable { return newFlowTable(resources.GetDescriptorLimit(2*maxPorts) / 2) })

func (t *flowTable) add(caller string, server net.Conn) {
	t.mutex.Lock()
	evicted, didEvict := t.sockets.Add(caller, server, server)
	t.mutex.Unlock()
	if didEvict {
		evicted.Close()
	}
}

// evict frees one descriptor, and reports false if the table is empty.
func (t *flowTable) evict() bool {
	t.mutex.Lock()
	evicted, didEvict := t.sockets.Evict()
	t.mutex.Unlock()
	if didEvict {
		evicted.Close()
	}
	return didEvict
}

func (t *flowTable) touch(server net.Conn) {
	t.ports.touch(server)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sockets.Touch(server)
}

func (t *flowTable) remove(server net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sockets.Remove(server)
}

// pipe copies datagrams both ways until either connection ends, then closes both. It puts header before each
// datagram to server. A failed write is a lost datagram. Only a closed port aborts client, which tells it so.
func (t *flowTable) pipe(client Conn, server net.Conn, header []byte) error {
	defer t.remove(server)
	replyResult := make(chan error, 1)
	go func() {
		defer client.Close()
		err := ReadDatagrams(server, func(payload []byte) {
			t.touch(server)
			_, _ = client.Write(payload)
		})
		if isPortUnreachable(err) {
			Abort(client)
		}
		replyResult <- err
	}()
	err := ReadDatagrams(client, func(payload []byte) {
		t.touch(server)
		if len(header) > 0 {
			payload = slices.Concat(header, payload)
		}
		// A pending ICMP error fails one write without sending its datagram.
		if _, err := server.Write(payload); isPortUnreachable(err) || isTransientICMPError(err) {
			_, _ = server.Write(payload)
		}
	})
	server.Close()
	return errors.Join(err, <-replyResult)
}
