package tunnel

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

func TestHTTPProxyFollowsAddressToAnotherService(t *testing.T) {
	var table atomic.Pointer[address.Table]
	getTable := func(context.Context, bool) (*address.Table, error) { return table.Load(), nil }
	servers := map[string]net.Listener{"old": listenLoopback(t), "new": listenLoopback(t)}
	dial := func(_ context.Context, _ string, route address.Route) (net.Conn, error) {
		return net.Dial("tcp", servers[route.Service].Addr().String())
	}
	listener := listenAsProxy(t)
	go func() { _ = ServeHTTP(t.Context(), listener, getTable, dial, discardLogger) }()
	client := newTestPeer(t, dialAddress(t, listener.Addr()))
	for _, service := range []string{"old", "new"} {
		table.Store(address.NewTable([]address.Service{{Name: service, Ranges: mustSucceed(address.ParseRanges([]string{"wms.example"}, nil))}}))
		client.sendText("GET http://wms.example/ HTTP/1.1\r\n\r\n")
		_ = servers[service].(*net.TCPListener).SetDeadline(time.Now().Add(testTimeout))
		server, _ := acceptRequest(t, servers[service])
		server.sendText("HTTP/1.1 204 No Content\r\n\r\n")
		requireStatus(t, client.input, http.StatusNoContent)
	}
}
