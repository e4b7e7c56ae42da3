package router

import (
	"crypto/tls"
	"hash/maphash"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/router/node"
	"github.com/wirrin-logistics/holdfast/internal/system/resources"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// handshakeWaitTimeout is well below a device's timeout, so that no public-key work is done for one that has given up.
const handshakeWaitTimeout = transport.HandshakeTimeout / 2

var sourceSeed = maphash.MakeSeed()

// admitHandshake returns the server's configuration. It makes the public-key work of a device's TLS handshake wait for its turn.
func (r *Router) admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if !slices.Contains(hello.SupportedProtos, protocol.Edge) && !slices.Contains(hello.SupportedProtos, protocol.Bulk) {
		return r.serverTLS.Load(), nil
	}
	source, refusals := maphash.Comparable(sourceSeed, transport.ParseSource(hello.Conn.RemoteAddr())), make(chan error, 1)
	r.runStep(func(now clock.Instant) {
		r.node.Handshakes.Submit(now, overload.Task{Key: source, Timeout: handshakeWaitTimeout, Run: func(_ clock.Instant, refusal error) { refusals <- refusal }})
	})
	select {
	case refusal := <-refusals:
		return r.serverTLS.Load(), refusal
	case <-hello.Context().Done():
		return nil, hello.Context().Err()
	}
}

// sampleUsage keeps node.Usage current from now on. It requires the lock.
func (r *Router) sampleUsage(sampledAt clock.Instant) {
	usedBefore, _ := clock.ReadCPUTime()
	r.node.Pool.RunAtHeartbeat(func(now clock.Instant) {
		used, isExact := clock.ReadCPUTime()
		r.node.Usage = node.Usage{RelayCount: r.hosted.Relays.Len(), QueueDelay: max(r.node.Scheduler.TakeMaxDelay(now), r.node.Handshakes.TakeMaxDelay(now))}
		if available := time.Duration(float64(now.Sub(sampledAt)) * resources.ReadCPUCapacity()); isExact && available > 0 {
			r.node.Usage.CPUPercent = uint32(min(100*(used-usedBefore)/available, 100))
		}
		usedBefore, sampledAt = used, now
	})
}
