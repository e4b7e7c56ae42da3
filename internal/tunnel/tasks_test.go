package tunnel

import (
	"context"
	"net"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

// The dials of one machine pile up, as in a port scan or while a host is down.
func TestPendingDialsDisplaceNoEstablishedConnection(t *testing.T) {
	const limit = 16
	listener, started := listenLoopback(t), make(chan struct{})
	isEstablished := make(chan bool, 1)
	go serveConnections(t.Context(), listener, limit, func(ctx context.Context, conn net.Conn, touch func()) { //nolint:errcheck // Ends with the test.
		if <-isEstablished {
			PipeWithActivity(ctx, conn, mustSucceed(dialEchoPipe(ctx, "", address.Route{})), touch, discardLogger)
			return
		}
		started <- struct{}{}
		<-ctx.Done()
	})
	isEstablished <- true
	idle := dialAddress(t, listener.Addr())
	requireEcho(t, idle)
	for range 3 * limit {
		isEstablished <- false
		dialAddress(t, listener.Addr())
		<-started
	}
	isEstablished <- true
	requireEcho(t, dialAddress(t, listener.Addr()))
	requireEcho(t, idle)
}
