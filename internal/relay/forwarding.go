package relay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/wire/netdial"
)

// rangeCheckInterval separates the checks of open connections against the service's ranges.
const rangeCheckInterval = time.Second

// forwarding enforces a service's addresses and ports, on new connections and on open ones.
type forwarding struct {
	getRanges    func() (addresses, ports []string)
	reachability *reachability

	// mutex guards the fields below. No other lock is taken under it.
	mutex sync.Mutex
	// ranges is the parsed form of addresses and ports, or nil before the first use.
	ranges           *address.Ranges
	addresses, ports []string
	open             map[*forwardedConn]struct{}
	// isChecking is set while a goroutine runs checkOpenConnections.
	isChecking bool
}

type forwardedConn struct {
	target address.Target
	abort  func()
	// checked is the last version of the ranges that covered target. Only checkOpenConnections uses it.
	checked *address.Ranges
}

// loadRanges returns the same pointer until the ranges change. Invalid ranges cover nothing.
func (f *forwarding) loadRanges() *address.Ranges {
	addresses, ports := f.getRanges()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.ranges == nil || !slices.Equal(addresses, f.addresses) || !slices.Equal(ports, f.ports) {
		ranges, _ := address.ParseRanges(addresses, ports)
		f.ranges = &ranges
		f.addresses = addresses
		f.ports = ports
	}
	return f.ranges
}

func (f *forwarding) selectTarget(client Conn) (address.Target, error) {
	destination, err := f.loadRanges().Resolve(client.Network(), client.Destination())
	if errors.Is(err, address.ErrIncomplete) {
		return address.Target{}, apierror.New(apierror.InvalidArgument, "%v", err)
	}
	if err != nil {
		return address.Target{}, apierror.New(apierror.PermissionDenied, "%v", err)
	}
	return address.Target{Network: client.Network(), Address: destination.String()}, nil
}

// qualifyDestination returns the form in which to resolve a result of selectTarget, and a check of each resolved address.
func (f *forwarding) qualifyDestination(hostPort string) (qualified string, checkServer func(netip.Addr) error, err error) {
	destination, err := address.ParseDestination(hostPort)
	if err != nil {
		return "", nil, err
	}
	host := destination.Host
	// A final dot keeps the resolver from adding its search domains. A single label has no other meaning.
	if strings.Contains(host.Name, ".") {
		destination.Host.Name += "."
	}
	return destination.String(), func(server netip.Addr) error {
		if !f.loadRanges().CoversResolved(host, server) {
			return fmt.Errorf("host=%s has a local or multicast address, which the service does not list", host)
		}
		return nil
	}, nil
}

// newDialFunc returns a DialFunc that connects to a result of selectTarget, and to no machine that the ranges do not cover.
func (f *forwarding) newDialFunc(prepare netdial.ControlFunc) DialFunc {
	return func(ctx context.Context, network, hostPort string) (net.Conn, error) {
		qualified, checkServer, err := f.qualifyDestination(hostPort)
		if err != nil {
			return nil, err
		}
		checkSocket := func(family, resolved string, socket syscall.RawConn) error {
			server, _ := netip.ParseAddrPort(resolved)
			if err := checkServer(server.Addr()); err != nil {
				return err
			}
			return prepare(family, resolved, socket)
		}
		return newSocketDialFunc(&net.Dialer{KeepAliveConfig: KeepAlive, Control: checkSocket})(ctx, network, qualified)
	}
}

// track calls abort if the ranges stop covering target before untrack is called.
func (f *forwarding) track(target address.Target, abort func()) (untrack func()) {
	conn := &forwardedConn{target: target, abort: abort}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.open[conn] = struct{}{}
	if !f.isChecking {
		f.isChecking = true
		go f.checkOpenConnections()
	}
	return func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		delete(f.open, conn)
	}
}

// checkOpenConnections returns once no connection is open.
func (f *forwarding) checkOpenConnections() {
	for hasOpen := true; hasOpen; {
		time.Sleep(rangeCheckInterval)
		ranges := f.loadRanges()
		var unchecked []*forwardedConn
		f.mutex.Lock()
		for conn := range f.open {
			if conn.checked != ranges {
				unchecked = append(unchecked, conn)
			}
		}
		hasOpen = len(f.open) > 0
		f.isChecking = hasOpen
		f.mutex.Unlock()
		for _, conn := range unchecked {
			conn.checked = ranges
			if _, err := ranges.Resolve(conn.target.Network, conn.target.Address); err != nil {
				conn.abort()
			}
		}
	}
}
