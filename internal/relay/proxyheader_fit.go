package relay

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	proxyproto "github.com/pires/go-proxyproto"
	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/container/fairtable"
)

// The PROXY protocol lets a server refuse a header that does not arrive at once. So a header
// spans several TCP segments only to a server that waits for the rest, and is otherwise cut to one.

const (
	// optionSegmentSize is TCP_MAXSEG on every supported system, and fallbackSegmentSize that of IPv6's least MTU.
	optionSegmentSize   = 2
	fallbackSegmentSize = 1208
	// A probe waits for the server's refusal for minProbeWait, and for twice as long as its connect took.
	minProbeWait = 250 * time.Millisecond
	// probeLifetime is how long the result of a probe holds.
	probeLifetime = 10 * time.Minute
)

// headerProbes remembers which servers wait for the rest of a partial header. It is safe for concurrent use.
type headerProbes struct {
	warnings rate.Sometimes
	// mutex is a leaf.
	mutex    sync.Mutex
	byServer *fairtable.Table[struct{}, string, *headerProbe]
}

type headerProbe struct {
	startedAt time.Time
	// getResult runs the probe once, and makes other callers wait.
	getResult func() (isPartialAccepted bool, err error)
}

func newHeaderProbes() *headerProbes {
	return &headerProbes{warnings: rate.Sometimes{Interval: time.Minute}, byServer: fairtable.New[struct{}, string, *headerProbe](maxScopeCount)}
}

// acceptsPartialHeader returns true if the probe cannot connect, which the next call then tries again.
func (p *headerProbes) acceptsPartialHeader(ctx context.Context, server string) bool {
	p.mutex.Lock()
	probe, _ := p.byServer.Get(server)
	if probe == nil || time.Since(probe.startedAt) >= probeLifetime {
		probe = &headerProbe{startedAt: time.Now(), getResult: sync.OnceValues(func() (bool, error) { return probePartialHeader(ctx, server) })}
		p.byServer.Add(struct{}{}, server, probe)
	}
	p.mutex.Unlock()
	isAccepted, err := probe.getResult()
	if err != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.byServer.Remove(server)
	}
	return isAccepted || err != nil
}

// probePartialHeader sends the header of a health check without its last byte, and reports whether server keeps the connection open.
func probePartialHeader(ctx context.Context, server string) (isAccepted bool, err error) {
	header := &proxyproto.Header{Version: 2, Command: proxyproto.LOCAL}
	if err := header.SetTLVs([]proxyproto.TLV{{Type: proxyproto.PP2_TYPE_NOOP, Value: []byte{0}}}); err != nil {
		return false, err
	}
	encoded, err := header.Format()
	if err != nil {
		return false, err
	}
	startedAt := time.Now()
	conn, err := dialTimed(ctx, new(net.Dialer).DialContext, address.Target{Network: address.TCP, Address: server}, healthCheckTimeout)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(minProbeWait + 2*time.Since(startedAt)))
	if _, err := conn.Write(encoded[:len(encoded)-1]); err != nil {
		return false, err
	}
	// A server may send its greeting before it reads.
	for buffer := make([]byte, 512); err == nil; {
		_, err = conn.Read(buffer)
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return false, nil
	}
	_ = conn.SetDeadline(time.Time{})
	_, _ = conn.Write(encoded[len(encoded)-1:])
	return true, nil
}

func getSegmentSize(socket net.Conn) int {
	result := fallbackSegmentSize
	controlSocket(socket, func(descriptor socketHandle) {
		if size, err := syscall.GetsockoptInt(descriptor, syscall.IPPROTO_TCP, optionSegmentSize); err == nil && size > 0 {
			result = size
		}
	})
	return result
}

// writeProxyHeader sends the header of a TCP client to server, and returns its size.
func (b *Backend) writeProxyHeader(ctx context.Context, client Conn, server net.Conn) (int, error) {
	attributes := client.PeerAttributes()
	header, err := formatProxyHeader(b.options.Service, client, server, attributes, 0)
	if err != nil {
		return 0, err
	}
	// This is the least segment size that every IPv4 host accepts, less the option for timestamps.
	const minSegmentSize = 524
	if _, isSocket := server.(*net.TCPConn); !isSocket || len(header) <= minSegmentSize {
		return server.Write(header)
	}
	fullSize, segmentSize, remote := len(header), getSegmentSize(server), server.RemoteAddr().String()
	if fullSize <= segmentSize || b.headerProbes.acceptsPartialHeader(ctx, remote) {
		return server.Write(header)
	}
	omittedCount := 0
	for len(header) > segmentSize && omittedCount < len(attributes) {
		omittedCount++
		if header, err = formatProxyHeader(b.options.Service, client, server, attributes, omittedCount); err != nil {
			return 0, err
		}
	}
	if logger := b.options.Logger; logger != nil {
		b.headerProbes.warnings.Do(func() {
			logger.Warn("the server refuses a PROXY header of several TCP segments, so the header leaves out attributes", "service", b.options.Service,
				"client", client.PeerName(), "server", remote, "header_size", fullSize, "segment_size", segmentSize, "omitted_count", omittedCount)
		})
	}
	return server.Write(header)
}
