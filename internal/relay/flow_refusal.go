package relay

import (
	"net"
	"time"
)

// refusedDatagrams holds all that a flow has sent to a server which it has left after an ICMP error. That error proves
// the loss of only one datagram, so they go to the next server once each has had its own. None is thus delivered twice.
type refusedDatagrams struct {
	// socket stays open for the errors that are still on their way.
	socket     net.Conn
	payloads   [][]byte
	errorCount int
}

// holdRefused must precede the flow's move to another socket.
func (f *datagramFlow) holdRefused() {
	f.dropRefused()
	refused := &refusedDatagrams{socket: f.getSocket(), payloads: f.retained}
	f.refused = refused
	time.AfterFunc(retentionTime, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if f.refused == refused {
			f.dropRefused()
		}
	})
}

func (f *datagramFlow) isRefusedSocket(socket net.Conn) bool {
	return f.refused != nil && f.refused.socket == socket
}

// countRefusals requires that f.refused is set.
func (f *datagramFlow) countRefusals(errorCount int) {
	refused := f.refused
	if refused.errorCount += errorCount; refused.errorCount < len(refused.payloads) {
		return
	}
	f.dropRefused()
	for _, payload := range refused.payloads {
		f.write(payload)
	}
}

// dropRefused closes the socket, unless the flow has failed to leave it.
func (f *datagramFlow) dropRefused() {
	if f.refused != nil && f.refused.socket != f.getSocket() {
		f.closeSocket(f.refused.socket)
	}
	f.refused = nil
}
