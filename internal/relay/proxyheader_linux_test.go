package relay

import (
	"bufio"
	"fmt"
	"net"
	"strconv"
	"strings"
	"syscall"
	"testing"

	proxyproto "github.com/pires/go-proxyproto"
	"golang.org/x/sys/unix"
)

const attributeCount = 64

// privilegedConn is a caller whose attributes fill more than one segment.
type privilegedConn struct{ *fakeConn }

func (privilegedConn) PeerAttributes() (attributes []string) {
	for index := range attributeCount {
		attributes = append(attributes, fmt.Sprintf("group-%030d", index))
	}
	return attributes
}

func TestLargeProxyHeaderIsCutOnlyForServerThatNeedsOneSegment(t *testing.T) {
	const segmentSize = 1000
	for name, needsOneSegment := range map[string]bool{"strict server": true, "server that waits": false} {
		t.Run(name, func(t *testing.T) {
			config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
				return socket.Control(func(descriptor uintptr) {
					_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, segmentSize)
				})
			}}
			config.SetMultipathTCP(false)
			listener := mustSucceed(config.Listen(t.Context(), "tcp", "127.0.0.1:0"))
			defer listener.Close()
			headers := make(chan *proxyproto.Header, 1)
			readHeader := func(conn net.Conn) {
				defer conn.Close()
				reader := bufio.NewReader(conn)
				if needsOneSegment {
					segment := make([]byte, segmentSize)
					size, _ := conn.Read(segment)
					reader = bufio.NewReader(strings.NewReader(string(segment[:size])))
				}
				if header, err := proxyproto.Read(reader); err == nil && header.Command.IsProxy() {
					headers <- header
				}
			}
			go func() {
				for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
					go readHeader(conn)
				}
			}()
			client, near := net.Pipe()
			client.Close()
			backend := mustSucceed(NewBackend(Options{Service: "wms", Target: listener.Addr().String(), ProxyProtocol: true}))
			_ = runServe(t.Context(), backend, privilegedConn{&fakeConn{Conn: near, network: "tcp", caller: "laptop", answers: make(chan error, 1)}})
			if len(headers) == 0 {
				t.Fatal("the server got no complete header")
			}
			fields := map[proxyproto.PP2Type]string{}
			for _, field := range mustSucceed((<-headers).TLVs()) {
				fields[field.Type] = string(field.Value)
			}
			omittedCount, _ := strconv.Atoi(fields[TLVOmittedCount])
			expected := strings.Join(privilegedConn{}.PeerAttributes()[:attributeCount-omittedCount], ",")
			if fields[TLVAttributes] != expected || (omittedCount > 0) != needsOneSegment || omittedCount > 42 {
				t.Errorf("attributes=%q omitted_count=%d, expected whole attributes, and as many as the server takes", fields[TLVAttributes], omittedCount)
			}
		})
	}
}
