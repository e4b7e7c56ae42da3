package tunnel

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

const (
	// DialTimeout bounds each dial of a service.
	DialTimeout = 10 * time.Second
	// localAddressLifetime is how long the machine's own addresses are cached.
	localAddressLifetime = 10 * time.Second
)

// DialFunc opens a "tcp" or "udp" connection on the overlay. A "udp" connection keeps
// datagram boundaries, and its Write drops a datagram instead of blocking.
type DialFunc func(ctx context.Context, network string, route address.Route) (net.Conn, error)

// dialWithTimeout calls dial with DialTimeout. It dials again after a rejection with a retry delay,
// which a host gives while it is still connecting.
func (dial DialFunc) dialWithTimeout(ctx context.Context, network string, route address.Route) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, DialTimeout)
	defer cancel()
	for {
		conn, err := dial(ctx, network, route)
		refusal, _ := errors.AsType[*apierror.Error](err)
		if refusal == nil || refusal.Code != apierror.Rejected || refusal.RetryAfter == 0 {
			return conn, err
		}
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(refusal.RetryAfter):
		}
	}
}

// DialFor is dialWithTimeout on behalf of client. It logs a success for a client on another machine, which
// acts as this machine's identity, and which neither routers nor the host can know.
func (dial DialFunc) DialFor(ctx context.Context, client netip.AddrPort, network string, route address.Route, logger *slog.Logger) (net.Conn, error) {
	conn, err := dial.dialWithTimeout(ctx, network, route)
	if err == nil && !IsLocalAddress(client.Addr()) {
		if route.Identity != "" {
			logger = logger.With("host", route.Identity)
		}
		logger.Info("connected for another machine", "client", client.String(), "service", route.Service, "network", network, "destination", route.Destination.String())
	}
	return conn, err
}

var localAddresses struct {
	// mutex is a leaf.
	mutex   sync.Mutex
	list    []net.Addr
	readAt  time.Time
	isFixed bool
}

// FixLocalAddresses names this machine's addresses, for a process that may not ask the system for them.
func FixLocalAddresses(addresses ...netip.Addr) {
	localAddresses.mutex.Lock()
	defer localAddresses.mutex.Unlock()
	localAddresses.list, localAddresses.isFixed = nil, true
	for _, ip := range addresses {
		localAddresses.list = append(localAddresses.list, &net.IPNet{IP: ip.AsSlice()})
	}
}

// IsLocalAddress reports whether ip is an address of this machine.
func IsLocalAddress(ip netip.Addr) bool {
	if ip.IsLoopback() {
		return true
	}
	localAddresses.mutex.Lock()
	defer localAddresses.mutex.Unlock()
	if !localAddresses.isFixed && time.Since(localAddresses.readAt) > localAddressLifetime {
		// After an error every client is logged.
		localAddresses.list, _ = net.InterfaceAddrs()
		localAddresses.readAt = time.Now()
	}
	return slices.ContainsFunc(localAddresses.list, func(local net.Addr) bool {
		subnet, isSubnet := local.(*net.IPNet)
		return isSubnet && subnet.IP.Equal(ip.AsSlice())
	})
}

// getClientAddress returns the remote address of conn, or the zero value if that is no IP address.
func getClientAddress(conn net.Conn) netip.AddrPort {
	client, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	return client
}
