// Package netdial opens the TCP connections to routers and controllers, directly or through an HTTP proxy.
package netdial

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"syscall"
	"time"

	"golang.org/x/net/http/httpproxy"
)

const (
	// directFallbackDelay is how long the proxy is the only attempt.
	directFallbackDelay = 300 * time.Millisecond
	// nextAddressDelay is how long one address of a name is the newest attempt.
	nextAddressDelay = 250 * time.Millisecond
	// maxResponseSize bounds a proxy's response header.
	maxResponseSize = 16 << 10
)

// proxyPorts holds the default port of each supported scheme.
var proxyPorts = map[string]string{"http": "80", "https": "443"}

// ProxyError is the failure of the attempt through a proxy.
type ProxyError struct{ error }

func (e ProxyError) Unwrap() error { return e.error }

// ControlFunc is net.Dialer.Control.
type ControlFunc = func(network, address string, socket syscall.RawConn) error

type fullSegmentsKey struct{}

// WithFullSegments returns a context whose dials keep the system's TCP segment size. The caller must detect a path that drops those.
func WithFullSegments(ctx context.Context) context.Context {
	return context.WithValue(ctx, fullSegmentsKey{}, true)
}

// newDialer takes nil for no control. TCP keepalive is off, because every protocol has its own heartbeat.
func newDialer(control ControlFunc) *net.Dialer {
	return &net.Dialer{KeepAlive: -1, Resolver: Resolver, ControlContext: func(ctx context.Context, network, address string, socket syscall.RawConn) error {
		if ctx.Value(fullSegmentsKey{}) == nil {
			limitSegmentSize(address, socket, control)
		}
		if control == nil {
			return nil
		}
		return control(network, address, socket)
	}}
}

// DialDirect connects to a HOST:PORT.
func DialDirect(ctx context.Context, address string) (net.Conn, error) {
	return DialStaggered(ctx, newDialer(nil), "tcp", address, nextAddressDelay)
}

// NewDirectDialer returns DialDirect with another source of addresses, and with control as net.Dialer.Control.
func NewDirectDialer(lookUp LookupFunc, control ControlFunc) DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		return dialResolved(ctx, newDialer(control), lookUp, "tcp", address, nextAddressDelay)
	}
}

// Dial connects to a router or a controller, through the proxy that HTTPS_PROXY and NO_PROXY select.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	return DialWith(ctx, DialDirect, address)
}

// DialWith is Dial with dialDirect for each TCP connection.
func DialWith(ctx context.Context, dialDirect DialFunc, address string) (net.Conn, error) {
	proxy, err := findEnvironmentProxy(address)
	switch {
	case err != nil:
		return nil, err
	case proxy == nil:
		return dialDirect(ctx, address)
	}
	return dialWithFallback(ctx, dialDirect, proxy, address)
}

// dialWithFallback also tries a direct connection once the proxy has failed or
// is slow, because a proxy rarely reaches a router on the site's own LAN.
func dialWithFallback(ctx context.Context, dialDirect DialFunc, proxy *url.URL, address string) (net.Conn, error) {
	// The first attempt that succeeds cancels the other.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var direct net.Conn
	directResult := make(chan error, 1)
	fallback := time.AfterFunc(directFallbackDelay, func() {
		var err error
		if direct, err = dialProbed(ctx, dialDirect, address); err == nil {
			cancel()
		}
		directResult <- err
	})
	proxied, err := dialThroughProxy(ctx, dialDirect, proxy, address)
	hasStarted := !fallback.Stop()
	if err == nil {
		if cancel(); hasStarted && <-directResult == nil {
			direct.Close()
		}
		return proxied, nil
	}
	if !hasStarted {
		fallback.Reset(0)
	}
	if directError := <-directResult; directError != nil {
		return nil, fmt.Errorf("%w; %w", ProxyError{fmt.Errorf("proxy=%s: %w", proxy.Host, err)}, directError)
	}
	return direct, nil
}

// FindProxyAddress returns the HOST:PORT of the proxy through which Dial reaches address, or "".
func FindProxyAddress(address string) string {
	if proxy, _ := findEnvironmentProxy(address); proxy != nil {
		return getProxyAddress(proxy)
	}
	return ""
}

func getProxyAddress(proxy *url.URL) string {
	return net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), proxyPorts[proxy.Scheme]))
}

// findEnvironmentProxy refuses a setting that httpproxy would ignore. Its error omits the value, which may hold a password.
func findEnvironmentProxy(address string) (*url.URL, error) {
	config := httpproxy.FromEnvironment()
	setting := config.HTTPSProxy
	config.HTTPSProxy = "http://proxy.invalid"
	if selected, err := config.ProxyFunc()(&url.URL{Scheme: "https", Host: address}); setting == "" || selected == nil {
		return nil, err
	}
	if !strings.Contains(setting, "://") {
		setting = "http://" + setting
	}
	proxy, err := url.Parse(setting)
	if err != nil || proxy.Hostname() == "" || strings.Trim(proxy.Path, "/")+proxy.RawQuery+proxy.Fragment != "" {
		return nil, errors.New("HTTPS_PROXY is invalid, expected http://[USER:PASSWORD@]HOST:PORT with USER and PASSWORD percent-encoded")
	}
	if proxyPorts[proxy.Scheme] == "" {
		return nil, fmt.Errorf("HTTPS_PROXY has scheme=%.16q, expected http or https", proxy.Scheme)
	}
	return proxy, nil
}

// dialProbed connects directly once a first connection has shown a node's certificate. A firewall may
// accept TCP for any address, and then close, stay silent or answer itself. The caller verifies the node.
func dialProbed(ctx context.Context, dialDirect DialFunc, address string) (net.Conn, error) {
	// The caller cannot detect a stall of the probe, which therefore has small segments.
	probe, err := dialDirect(context.WithValue(ctx, fullSegmentsKey{}, nil), address)
	if err != nil {
		return nil, err
	}
	isNode := false
	err = tls.Client(probe, &tls.Config{
		ServerName: ParseServerName(address), InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519},
		VerifyConnection: func(state tls.ConnectionState) error {
			err := CheckNodeCertificate(state.PeerCertificates[0])
			isNode = err == nil
			// An error ends the handshake in either case.
			return cmp.Or(err, io.EOF)
		},
	}).HandshakeContext(ctx)
	probe.Close()
	if !isNode {
		return nil, fmt.Errorf("direct connection to %s: %w", address, err)
	}
	return dialDirect(ctx, address)
}

func dialThroughProxy(ctx context.Context, dialDirect DialFunc, proxy *url.URL, address string) (net.Conn, error) {
	socket, err := dialDirect(ctx, getProxyAddress(proxy))
	if err != nil {
		return nil, err
	}
	conn := socket
	if proxy.Scheme == "https" {
		conn = tls.Client(socket, &tls.Config{ServerName: proxy.Hostname()})
	}
	stop := context.AfterFunc(ctx, func() { socket.Close() })
	err = requestTunnel(conn, proxy.User, address)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		socket.Close()
		return nil, err
	}
	return conn, nil
}

func requestTunnel(conn net.Conn, user *url.Userinfo, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	reader := bufio.NewReader(io.LimitReader(conn, maxResponseSize))
	response, err := http.ReadResponse(reader, request) //nolint:bodyclose // The body is the tunnel.
	switch {
	case err != nil:
		return err
	case response.StatusCode == http.StatusProxyAuthRequired:
		return fmt.Errorf("CONNECT %s: status=%.64q: has_credentials=%t scheme=Basic proxy_schemes=%.64q",
			address, response.Status, user != nil, strings.Join(response.Header.Values("Proxy-Authenticate"), ", "))
	case response.StatusCode/100 != 2:
		return fmt.Errorf("CONNECT %s: status=%.64q", address, response.Status)
	case reader.Buffered() > 0:
		// A TLS server never sends first.
		return errors.New("data follows the response to CONNECT")
	}
	return nil
}
