package tunnel

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/relay"
)

const (
	// maxReleasedServers bounds the connections of one client that are still closing. A further one evicts a settled one, or waits.
	maxReleasedServers = 16
	// lateResetTimeout is how long the client's later exchanges wait for the reset of a server that has received their predecessor's body.
	lateResetTimeout = 2 * time.Second
	// uploadPollInterval separates the checks for that receipt.
	uploadPollInterval = 100 * time.Millisecond
)

// releasedServers closes the connections that an httpSession no longer uses. That waits for the client and for the server,
// either of which may depend on the next exchange, and so runs beside it.
//
// A connection with an unconfirmed body is settled once its server has ended, or has received the body and has kept the
// connection open for lateResetTimeout. The client gets no EOF, tunnel or upgrade before every earlier connection is settled.
type releasedServers struct {
	// slots holds an element for each connection.
	slots chan struct{}
	// evictions closes one settled connection whose server is still watched.
	evictions chan struct{}
	// deliveries counts the connections whose responses await their acknowledgment, and uploads those that are not settled.
	deliveries, uploads sync.WaitGroup
	// uploadLost gets an element when a server resets its connection with an unconfirmed body.
	uploadLost chan struct{}
	// hasUnknownOutcome is set once a server with an unconfirmed body has failed, or has not settled within httpIdleTimeout.
	hasUnknownOutcome atomic.Bool
}

func newReleasedServers() *releasedServers {
	return &releasedServers{slots: make(chan struct{}, maxReleasedServers), evictions: make(chan struct{}), uploadLost: make(chan struct{}, 1)}
}

// startRelease closes server once client has its responses, and an unconfirmed body has its outcome.
// isLast says that the client awaits the end of this very server, which alone then settles the connection.
func (r *releasedServers) startRelease(ctx context.Context, server *serverConn, client *relay.MonitoredConn, isLast bool) {
	select {
	case r.slots <- struct{}{}:
	default:
		select {
		case r.slots <- struct{}{}:
		case r.evictions <- struct{}{}:
			r.slots <- struct{}{}
		}
	}
	outcomeKnown := make(chan struct{})
	r.uploads.Add(1)
	go func() {
		defer close(outcomeKnown)
		settle := sync.OnceFunc(r.uploads.Done)
		defer settle()
		if server.hasUnconfirmedBody && !r.awaitServerEnd(ctx, server, isLast, settle) {
			r.hasUnknownOutcome.Store(true)
		}
	}()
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

// awaitServerEnd half-closes server, and reports whether it then ends or settles without a failure. It calls settle if that comes first.
func (r *releasedServers) awaitServerEnd(ctx context.Context, server *serverConn, isLast bool, settle func()) bool {
	server.closeOutput()
	var nextCheck <-chan time.Time
	if !isLast {
		nextCheck = time.After(lateResetTimeout)
	}
	// This is nil until the connection is settled.
	var evictions <-chan struct{}
	for timeout := time.After(httpIdleTimeout); ; {
		select {
		case <-server.responses.watchEnded:
			if !server.mayHaveLostUpload() {
				return true
			}
			select {
			case r.uploadLost <- struct{}{}:
			default:
			}
			return false
		case <-nextCheck:
			if nextCheck = time.After(uploadPollInterval); relay.IsEndDelivered(server.conn) {
				nextCheck, evictions = nil, r.evictions
				settle()
			}
		case <-evictions:
			return true
		case <-timeout:
			return evictions != nil
		case <-ctx.Done():
			return false
		}
	}
}

// awaitUploads waits until every connection is settled, and reports whether none has failed.
func (r *releasedServers) awaitUploads() bool {
	r.uploads.Wait()
	return !r.hasUnknownOutcome.Load()
}
