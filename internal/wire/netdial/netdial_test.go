package netdial

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"
)

// startProxy returns a DialFunc whose proxy echoes, after delay, the tunnels of the user site:p@ss.
func startProxy(t *testing.T, user *url.Userinfo, delay time.Duration) DialFunc {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(delay)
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
	return newProxiedDial(&url.URL{Scheme: "http", User: user, Host: server.Listener.Addr().String()})
}

func newProxiedDial(proxy *url.URL) DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		return dialWithFallback(ctx, DialDirect, proxy, address)
	}
}

// startServer returns the address of a server that passes each connection to handle, and then closes it.
func startServer(t *testing.T, handle func(net.Conn)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				handle(conn)
			}()
		}
	}()
	return listener.Addr().String()
}

// startTLSServer presents a certificate with a URI of scheme, issued by organization.
func startTLSServer(t *testing.T, scheme, organization string) string {
	publicKey, key, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{URIs: []*url.URL{{Scheme: scheme, Host: "cluster"}}, Subject: pkix.Name{Organization: []string{organization}}}
	leaf, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	if err != nil {
		t.Fatal(err)
	}
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{leaf}, PrivateKey: key}}}
	return startServer(t, func(conn net.Conn) { _ = tls.Server(conn, config).Handshake() })
}

// listFirewalls returns an address for each way in which a direct connection fails.
func listFirewalls(t *testing.T) map[string]string {
	return map[string]string{
		"refuses":      findClosedAddress(t),
		"closes":       startServer(t, func(net.Conn) {}),
		"is silent":    startServer(t, func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) }),
		"sends a page": startServer(t, func(conn net.Conn) { _, _ = io.WriteString(conn, "HTTP/1.1 403 Forbidden\r\n\r\n") }),
		"inspects TLS": startTLSServer(t, "https", "cluster"),
		"copies names": startTLSServer(t, "holdfast", "firewall"),
	}
}

func TestSlowProxyBeatsAFirewall(t *testing.T) {
	for name, address := range listFirewalls(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			conn, err := startProxy(t, url.UserPassword("site", "p@ss"), 2*directFallbackDelay)(t.Context(), address)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			if conn.RemoteAddr().String() == address {
				t.Fatal("the connection is direct")
			}
			reply := make([]byte, 4)
			_, _ = io.WriteString(conn, "ping")
			if _, err := io.ReadFull(conn, reply); err != nil || string(reply) != "ping" {
				t.Errorf("reply = %q, %v; expected ping", reply, err)
			}
		})
	}
}

func TestDialConnectsDirectlyWhenProxyRefusesOrIsSilent(t *testing.T) {
	address := startTLSServer(t, "holdfast", "cluster")
	silent := &url.URL{Scheme: "http", Host: listFirewalls(t)["is silent"]}
	for _, dial := range []DialFunc{startProxy(t, nil, 0), newProxiedDial(silent)} {
		conn, err := dial(t.Context(), address)
		if err != nil {
			t.Fatal(err)
		}
		if conn.Close(); conn.RemoteAddr().String() != address {
			t.Errorf("RemoteAddr = %s, expected %s", conn.RemoteAddr(), address)
		}
	}
}

func TestDialReportsProxyStatusWithoutPassword(t *testing.T) {
	for name, address := range listFirewalls(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, _, err := DialTimed(t.Context(), startProxy(t, url.UserPassword("site", "secret"), 0), address, 2*time.Second)
			if err == nil || !strings.Contains(err.Error(), `"407 `) || strings.Contains(err.Error(), "secret") {
				t.Errorf("error = %v, expected status 407 and no password", err)
			}
		})
	}
}

func TestUnusableProxySettingIsAnError(t *testing.T) {
	t.Setenv("NO_PROXY", "10.20.0.0/16")
	for _, setting := range []string{"socks5://site:secret@proxy:1080", "http://site:secret#@proxy:3128", "http://site:1/secret@proxy", "http://site:secret%@proxy", "http://", "proxy:port"} {
		t.Setenv("HTTPS_PROXY", setting)
		if _, err := findEnvironmentProxy("router.example:443"); err == nil || !strings.Contains(err.Error(), "HTTPS_PROXY") || strings.Contains(err.Error(), "secret") {
			t.Errorf("HTTPS_PROXY=%s: error = %v, expected one that names the variable and no password", setting, err)
		}
		if _, err := findEnvironmentProxy("10.20.0.1:443"); err != nil {
			t.Errorf("HTTPS_PROXY=%s: error = %v for an address in NO_PROXY", setting, err)
		}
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
