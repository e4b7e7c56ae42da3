package intercept

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/relay"
)

const (
	// streamPrefixSize holds the length and the header of the first message on a TCP connection.
	streamPrefixSize = 2 + dnsHeaderSize
	// greetingDelay is how long a client stays silent before its server gets the chance to send first.
	greetingDelay = 300 * time.Millisecond
)

// bufferedConn is a TCP connection whose first bytes can be inspected.
type bufferedConn struct {
	net.Conn
	reader *bufio.Reader
}

func newBufferedConn(conn net.Conn) bufferedConn {
	return bufferedConn{conn, bufio.NewReaderSize(conn, streamPrefixSize)}
}

func (c bufferedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// writeBufferedTo passes on the bytes that were inspected.
func (c bufferedConn) writeBufferedTo(destination io.Writer) error {
	_, err := io.CopyN(destination, c.reader, int64(c.reader.Buffered()))
	return err
}

// isOtherProtocol reports whether the first streamPrefixSize bytes of a connection cannot start a DNS message,
// because the records that the header counts do not fit in its length.
func isOtherProtocol(prefix []byte) bool {
	const countsOffset, minQuestionSize, minRecordSize = 2 + 4, 5, 11
	minSize := dnsHeaderSize
	for index, size := range []int{minQuestionSize, minRecordSize, minRecordSize, minRecordSize} {
		minSize += size * int(binary.BigEndian.Uint16(prefix[countsOffset+2*index:]))
	}
	return minSize > int(binary.BigEndian.Uint16(prefix))
}

// relayOtherProtocol passes a redirected connection on unchanged if it is not DNS: the client's first bytes are no
// message, or the server sends first. It returns false, with nothing read from client, for any other connection.
func (s *dnsStream) relayOtherProtocol(client bufferedConn) bool {
	_ = client.SetReadDeadline(time.Now().Add(greetingDelay))
	prefix, err := client.reader.Peek(streamPrefixSize)
	isSilent := os.IsTimeout(err)
	if !isSilent && (err != nil || !isOtherProtocol(prefix)) {
		return false
	}
	connectTimeout := forwardTimeout
	if isSilent {
		// A query for a covered name may follow, which needs no server.
		connectTimeout = nextServerDelay
	}
	ctx, cancel := context.WithTimeout(s.task.Context, connectTimeout)
	defer cancel()
	socket, err := s.service.nameServers.Load().dial(ctx, address.TCP, s.template.server)
	if err != nil {
		return !isSilent
	}
	defer socket.Close()
	defer context.AfterFunc(s.task.Context, func() { relay.Abort(socket) })()
	relay.SetResetOnClose(socket, true)
	server := newBufferedConn(socket)
	if isSilent && !waitForOtherProtocol(client, server) {
		relay.SetResetOnClose(socket, false)
		return false
	}
	_ = errors.Join(client.SetReadDeadline(time.Time{}), server.SetReadDeadline(time.Time{}))
	if errors.Join(client.writeBufferedTo(socket), server.writeBufferedTo(client.Conn)) == nil {
		ended := make(chan struct{})
		relay.StartPipe(s.task.Context, client.Conn, socket, s.task.Touch, func(error) { close(ended) })
		<-ended
	}
	return true
}

// waitForOtherProtocol returns once either end has shown the protocol, or after dnsIdleTimeout.
func waitForOtherProtocol(client, server bufferedConn) bool {
	_ = client.SetReadDeadline(time.Now().Add(dnsIdleTimeout))
	hasGreeting := make(chan bool)
	go func() {
		_, err := server.reader.Peek(1)
		if err == nil {
			_ = client.SetReadDeadline(time.Now())
		}
		hasGreeting <- err == nil
	}()
	prefix, err := client.reader.Peek(streamPrefixSize)
	_ = server.SetReadDeadline(time.Now())
	isServerFirst := <-hasGreeting
	if err == nil {
		return isOtherProtocol(prefix)
	}
	return isServerFirst
}
