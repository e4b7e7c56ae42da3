package netdial

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
)

// startProxy returns a Dialer whose proxy echoes the tunnels of the user site:p@ss.
func startProxy(t *testing.T, user *url.Userinfo) Dialer {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Header.Get("Proxy-Authorization") != "Basic c2l0ZTpwQHNz":
			writer.WriteHeader(http.StatusProxyAuthRequired)
		case request.Method != http.MethodConnect:
			writer.WriteHeader(http.StatusForbidden)
		default:
			conn, _, _ := http.NewResponseController(writer).Hijack()
			defer conn.Close()
			_, _ = io.WriteString(conn, "HTTP/1.1 200 Connection established\r\n\r\n")
			_, _ = io.Copy(conn, conn)
		}
	}))
	t.Cleanup(server.Close)
	return Dialer{FindProxy: func(string) (*url.URL, error) {
		return &url.URL{Scheme: "http", User: user, Host: server.Listener.Addr().String()}, nil
	}}
}

func TestDialThroughProxy(t *testing.T) {
	conn, err := startProxy(t, url.UserPassword("site", "p@ss")).Dial(t.Context(), findClosedAddress(t))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	reply := make([]byte, 4)
	_, _ = io.WriteString(conn, "ping")
	if _, err := io.ReadFull(conn, reply); err != nil || string(reply) != "ping" {
		t.Errorf("reply = %q, %v; expected ping", reply, err)
	}
}

func TestDialConnectsDirectlyWhenProxyRefuses(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := startProxy(t, nil).Dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if conn.RemoteAddr().String() != listener.Addr().String() {
		t.Errorf("RemoteAddr = %s, expected %s", conn.RemoteAddr(), listener.Addr())
	}
}

func TestDialReportsProxyStatusWithoutPassword(t *testing.T) {
	_, err := startProxy(t, url.UserPassword("site", "secret")).Dial(t.Context(), findClosedAddress(t))
	if err == nil || !strings.Contains(err.Error(), "407") || strings.Contains(err.Error(), "secret") {
		t.Errorf("error = %v, expected status 407 and no password", err)
	}
}

func TestEnvironmentSelectsProxy(t *testing.T) {
	t.Setenv("HTTPS_PROXY", "proxy.example:3128")
	t.Setenv("NO_PROXY", "10.20.0.0/16")
	for address, expectsProxy := range map[string]bool{"router.example:443": true, "10.20.0.1:443": false, "127.0.0.1:443": false} {
		if proxy, err := findEnvironmentProxy(address); err != nil || (proxy != nil) != expectsProxy {
			t.Errorf("findEnvironmentProxy(%s) = %v, %v; expected a proxy: %t", address, proxy, err, expectsProxy)
		}
	}
}

func findClosedAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}
