package relay

import (
	"errors"
	"io"
	"net"
	"slices"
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
		case isSocket && isICMPError(err):
			// The server may be restarting, so the flow continues.
		case errors.Is(err, io.EOF), errors.Is(err, net.ErrClosed):
			return nil
		default:
			return err
		}
	}
}

// pipeDatagrams copies datagrams both ways until either connection ends, then closes both.
// It puts header before each datagram to server. A failed write is a lost datagram.
func pipeDatagrams(client, server net.Conn, header []byte) error {
	replyResult := make(chan error, 1)
	go func() {
		defer client.Close()
		replyResult <- ReadDatagrams(server, func(payload []byte) { _, _ = client.Write(payload) })
	}()
	err := ReadDatagrams(client, func(payload []byte) {
		if len(header) > 0 {
			payload = slices.Concat(header, payload)
		}
		// A pending ICMP error fails one write without sending its datagram.
		if _, err := server.Write(payload); err != nil && isICMPError(err) {
			_, _ = server.Write(payload)
		}
	})
	server.Close()
	return errors.Join(err, <-replyResult)
}
