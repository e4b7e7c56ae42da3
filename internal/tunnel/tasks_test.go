package tunnel

import (
	"context"
	"net"
	"os"
	"sync"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

// The dials of one machine pile up, as in a port scan or while a host is down.
func TestPendingDialsDisplaceNoEstablishedConnection(t *testing.T) {
	const limit = 16
	listener, started := listenLoopback(t), make(chan struct{})
	isEstablished := make(chan bool, 1)
	go serveConnections(t.Context(), listener, limit, discardLogger, func(ctx context.Context, conn net.Conn, _ func()) net.Conn { //nolint:errcheck // Ends with the test.
		if <-isEstablished {
			return mustSucceed(dialEchoPipe(ctx, "", address.Route{}))
		}
		started <- struct{}{}
		<-ctx.Done()
		conn.Close()
		return nil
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

func TestListenersShareDescriptorsOfProcess(t *testing.T) {
	const limit = 4
	original, shared := getProcessConnections, NewTaskTable(limit)
	getProcessConnections = func() *TaskTable { return shared }
	var forwarders sync.WaitGroup
	t.Cleanup(func() {
		forwarders.Wait()
		getProcessConnections = original
	})
	var conns []net.Conn
	for range 2 {
		listener := listenLoopback(t)
		forwarders.Go(func() { _ = Forward(t.Context(), listener, address.Route{Service: "wms"}, dialEchoPipe, discardLogger) })
		for range limit - 1 {
			conns = append(conns, dialAddress(t, listener.Addr()))
			requireEcho(t, conns[len(conns)-1])
		}
	}
	if _, err := conns[0].Read(make([]byte, 1)); err == nil || os.IsTimeout(err) {
		t.Errorf("Read = %v on the idlest connection of the first listener, expected a reset", err)
	}
}
