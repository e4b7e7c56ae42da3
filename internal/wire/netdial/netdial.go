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
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/net/http/httpproxy"
)

const (
	// directFallbackDelay is how long the proxy is the only attempt.
	directFallbackDelay = 300 * time.Millisecond
	// maxResponseSize bounds a proxy's response header.
	maxResponseSize = 16 << 10
)

// proxyPorts holds the default port of each supported scheme.
var proxyPorts = map[string]string{"http": "80", "https": "443"}

// ProxyError is the failure of the attempt through a proxy.
type ProxyError struct{ error }

func (e ProxyError) Unwrap() error { return e.error }

// Dialer opens connections without TCP keepalive, because every protocol has its own heartbeat.
// The zero value uses the proxy that HTTPS_PROXY and NO_PROXY select.
type Dialer struct {
	// FindProxy, if set, replaces the environment. It returns nil for a direct connection.
	FindProxy func(address string) (*url.URL, error)
	// BeforeLookup, if set, is called with each host before it is resolved, the proxy included.
	BeforeLookup func(host string)
	// BeforeConnect, if set, is called with each IP address before a packet is sent to it.
	BeforeConnect func(ip netip.Addr)
}

// Dial connects to address with the zero Dialer.
func Dial(ctx context.Context, address string) (net.Conn, error) { return Dialer{}.Dial(ctx, address) }

// Dial connects to a HOST:PORT. With a proxy, it also tries a direct connection once the
// proxy has failed or is slow, because a proxy rarely reaches a router on the site's own LAN.
// The address must then be that of a router or a controller.
func (d Dialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	findProxy := d.FindProxy
	if findProxy == nil {
		findProxy = findEnvironmentProxy
	}
	proxy, err := findProxy(address)
	if err != nil {
		return nil, err
	}
	if proxy == nil {
		return d.dialDirect(ctx, address)
	}

	type result struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, 2)
	proxyFailed := make(chan struct{})
	go func() {
		conn, err := d.dialThroughProxy(ctx, proxy, address)
		if err != nil {
			err = ProxyError{fmt.Errorf("proxy=%s: %w", proxy.Host, err)}
			defer close(proxyFailed)
		}
		results <- result{conn, err}
	}()
	go func() {
		select {
		case <-proxyFailed:
		case <-time.After(directFallbackDelay):
		case <-ctx.Done():
		}
		conn, err := d.dialProbed(ctx, address)
		results <- result{conn, err}
	}()
	first := <-results
	if first.err == nil {
		go func() {
			if second := <-results; second.err == nil {
				second.conn.Close()
			}
		}()
		return first.conn, nil
	}
	second := <-results
	if second.err != nil {
		return nil, fmt.Errorf("%w; %w", first.err, second.err)
	}
	return second.conn, nil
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
func (d Dialer) dialProbed(ctx context.Context, address string) (net.Conn, error) {
	probe, err := d.dialDirect(ctx, address)
	if err != nil {
		return nil, err
	}
	isNode := false
	err = tls.Client(probe, &tls.Config{
		InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519},
		VerifyConnection: func(state tls.ConnectionState) error {
			isNode = slices.ContainsFunc(state.PeerCertificates[0].URIs, func(uri *url.URL) bool { return uri.Scheme == "holdfast" })
			// An error ends the handshake in either case.
			return errors.New("the certificate is not a Holdfast node's")
		},
	}).HandshakeContext(ctx)
	probe.Close()
	if !isNode {
		return nil, fmt.Errorf("direct connection to %s: %w", address, err)
	}
	return d.dialDirect(ctx, address)
}

func (d Dialer) dialDirect(ctx context.Context, address string) (net.Conn, error) {
	if host, _, err := net.SplitHostPort(address); err == nil && d.BeforeLookup != nil {
		d.BeforeLookup(host)
	}
	dialer := net.Dialer{KeepAlive: -1, Resolver: Resolver}
	if d.BeforeConnect != nil {
		dialer.Control = func(_, resolved string, _ syscall.RawConn) error {
			if remote, err := netip.ParseAddrPort(resolved); err == nil {
				d.BeforeConnect(remote.Addr().Unmap())
			}
			return nil
		}
	}
	return dialer.DialContext(ctx, "tcp", address)
}

func (d Dialer) dialThroughProxy(ctx context.Context, proxy *url.URL, address string) (net.Conn, error) {
	socket, err := d.dialDirect(ctx, net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), proxyPorts[proxy.Scheme])))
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
