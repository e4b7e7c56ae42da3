package tunnel

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/relay"
)

// maxReleasedServers bounds the connections of one client that are still closing. A further one waits.
const maxReleasedServers = 16

// releasedServers closes the connections that an httpSession no longer uses. That waits for the client and for the server,
// either of which may depend on the next exchange, and so runs beside it.
type releasedServers struct {
	// slots holds an element for each connection.
	slots chan struct{}
	// deliveries counts the connections whose responses await their acknowledgment, and uploads those with an unconfirmed body.
	deliveries, uploads sync.WaitGroup
	// uploadLost gets an element when a server resets its connection with an unconfirmed body.
	uploadLost chan struct{}
	// hasUnknownOutcome is set once a server with an unconfirmed body has not ended with EOF.
	hasUnknownOutcome atomic.Bool
}

// startRelease closes server once client has its responses, and an unconfirmed body has its outcome.
func (r *releasedServers) startRelease(ctx context.Context, server *serverConn, client *relay.MonitoredConn) {
	r.slots <- struct{}{}
	outcomeKnown := make(chan struct{})
	r.uploads.Go(func() {
		defer close(outcomeKnown)
		if server.hasUnconfirmedBody && !r.awaitServerEnd(ctx, server) {
			r.hasUnknownOutcome.Store(true)
		}
	})
	r.deliveries.Add(1)
	go func() {
		if relayed, isRelayed := server.conn.(interface{ Acknowledge() }); isRelayed && client.AwaitDelivery() {
			relayed.Acknowledge()
		}
		r.deliveries.Done()
		<-outcomeKnown
		relay.SetResetOnClose(server.conn, false)
		server.conn.Close()
		<-r.slots
	}()
}

// awaitServerEnd half-closes server, and reports whether it then ends without a failure.
func (r *releasedServers) awaitServerEnd(ctx context.Context, server *serverConn) bool {
	server.closeOutput()
	select {
	case <-server.responses.watchEnded:
		if !server.mayHaveLostUpload() {
			return true
		}
		select {
		case r.uploadLost <- struct{}{}:
		default:
		}
	case <-ctx.Done():
	case <-time.After(httpIdleTimeout):
	}
	return false
}

// awaitUploads reports whether every server with an unconfirmed body has ended without a failure.
func (r *releasedServers) awaitUploads() bool {
	r.uploads.Wait()
	return !r.hasUnknownOutcome.Load()
}
