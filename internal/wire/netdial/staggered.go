package netdial

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"time"
)

// LookupFunc returns the addresses of a name.
type LookupFunc func(ctx context.Context, host string) ([]net.IPAddr, error)

// DialStaggered is dialer.DialContext, except that it also tries a name's next address whenever the earlier ones have
// failed or been silent for delay (RFC 8305). Without a deadline, DialContext waits minutes for each address of a family.
func DialStaggered(ctx context.Context, dialer *net.Dialer, network, address string, delay time.Duration) (net.Conn, error) {
	return dialResolved(ctx, dialer, cmp.Or(dialer.Resolver, net.DefaultResolver).LookupIPAddr, network, address, delay)
}

func dialResolved(ctx context.Context, dialer *net.Dialer, lookUp LookupFunc, network, address string, delay time.Duration) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address)
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return dialer.DialContext(ctx, network, address)
	}
	remaining, err := lookUp(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	promoteOtherFamily(remaining)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	results, returned := make(chan result), make(chan struct{})
	defer close(returned)
	connect := func(ip net.IPAddr) {
		conn, err := dialer.DialContext(ctx, network, net.JoinHostPort(ip.String(), port))
		select {
		case results <- result{conn, err}:
		case <-returned:
			if err == nil {
				conn.Close()
			}
		}
	}
	for pendingCount := 0; pendingCount+len(remaining) > 0; {
		var nextAttempt <-chan time.Time
		if len(remaining) > 0 {
			go connect(remaining[0])
			remaining, nextAttempt = remaining[1:], time.After(delay)
			pendingCount++
		}
		select {
		case <-nextAttempt:
		case attempt := <-results:
			if attempt.err == nil {
				return attempt.conn, nil
			}
			err = cmp.Or(err, attempt.err)
			pendingCount--
		}
	}
	return nil, cmp.Or[error](err, &net.AddrError{Err: "the name has no address", Addr: host})
}

// promoteOtherFamily makes the second address one of the other IP version, if there is one.
func promoteOtherFamily(addresses []net.IPAddr) {
	if index := slices.IndexFunc(addresses, func(other net.IPAddr) bool { return (other.IP.To4() == nil) != (addresses[0].IP.To4() == nil) }); index > 1 {
		addresses[1], addresses[index] = addresses[index], addresses[1]
	}
}
