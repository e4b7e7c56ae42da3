package intercept

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestOwnConnectionToCoveredAddressWaitsForNoReconcile(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	tunnel := newTunnel(Options{Range: DefaultRange, Logger: discardLogger}, nil, &fakeSystem{})
	tunnel.allRoutes.Store(&[]netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")})
	exempted := make(chan exemption, 1)
	tunnel.exemptConnection = func(own exemption) { exempted <- own }
	// A reconcile holds the mutex.
	tunnel.mutex.Lock()
	defer tunnel.mutex.Unlock()
	go func() {
		if conn, err := tunnel.DialOutside(t.Context(), listener.Addr().String()); err == nil {
			conn.Close()
		}
	}()
	select {
	case own := <-exempted:
		if own.port != toClientAddress(listener.Addr()).Port() || own.sourcePort == 0 {
			t.Errorf("exemption = %s, expected one connection to %s", own, listener.Addr())
		}
	case <-time.After(10 * time.Second):
		t.Error("the connection has no exemption while a reconcile runs")
	}
}
