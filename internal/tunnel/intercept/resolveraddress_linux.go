package intercept

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Any user can take an abstract address. While another user has the usual one, the resolver process listens at that
// address with a random suffix, and the tunnel finds it in the kernel's list of sockets.

// getResolverAddress returns an abstract address, which belongs to the network namespace as the interface does.
func getResolverAddress(interfaceName string) *net.UnixAddr {
	return &net.UnixAddr{Net: "unix", Name: "@" + tablePrefix + "resolver/" + interfaceName}
}

// listResolverAddresses returns the usual address, and then each that has a socket and a suffix.
func listResolverAddresses(interfaceName string) []string {
	addresses := []string{getResolverAddress(interfaceName).Name}
	sockets, _ := os.ReadFile("/proc/self/net/unix")
	for field := range strings.FieldsSeq(string(sockets)) {
		if strings.HasPrefix(field, addresses[0]+"/") {
			addresses = append(addresses, field)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(addresses)))
}

func dialResolverAddress(name string) (resolverConn, error) {
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Net: "unix", Name: name})
	return resolverConn{conn}, err
}

// dialResolver connects to the first process that passes authenticatePeer, at any address but skipped.
func dialResolver(interfaceName, skipped string) (resolverConn, error) {
	err := os.ErrNotExist
	for _, name := range listResolverAddresses(interfaceName) {
		if name == skipped {
			continue
		}
		var conn resolverConn
		if conn, err = dialResolverAddress(name); err == nil {
			if _, err = conn.authenticatePeer(); err == nil {
				return conn, nil
			}
			conn.Close()
		}
	}
	return resolverConn{}, err
}

// requireNoResolver returns EADDRINUSE if dialResolver finds a process.
func requireNoResolver(interfaceName, skipped string) error {
	other, err := dialResolver(interfaceName, skipped)
	if err != nil {
		return nil //nolint:nilerr // No process listens.
	}
	other.Close()
	return fmt.Errorf("another process listens at address=%s: %w", other.RemoteAddr(), unix.EADDRINUSE)
}

// listenAsResolver repeats requireNoResolver once it listens, so of two simultaneous calls at most one succeeds.
func listenAsResolver(interfaceName string) (*net.UnixListener, error) {
	local := getResolverAddress(interfaceName)
	listener, err := net.ListenUnix("unix", local)
	if errors.Is(err, unix.EADDRINUSE) {
		if err = requireNoResolver(interfaceName, ""); err == nil {
			local.Name += fmt.Sprintf("/%016x", rand.Uint64())
			listener, err = net.ListenUnix("unix", local)
		}
	}
	if err != nil {
		return nil, err
	}
	if err := requireNoResolver(interfaceName, local.Name); err != nil {
		listener.Close()
		return nil, err
	}
	return listener, nil
}
