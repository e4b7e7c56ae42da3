//go:build !linux

package intercept

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"runtime"

	"github.com/wirrin-logistics/holdfast/internal/tunnel"
)

var errUnsupported = fmt.Errorf("tunnel needs Linux, and this is %s: use proxy, a Linux gateway, or a parent with --tun-socket", runtime.GOOS)

func openSystem(Options) (device, system, error) { return nil, nil, errUnsupported }

// RestoreResolvConf fails, because only Linux has a tunnel.
func RestoreResolvConf(string) error { return errUnsupported }

// RunResolver fails, because only Linux has a tunnel.
func RunResolver(context.Context, ResolverOptions, func()) error { return errUnsupported }

// Remove fails, because only Linux has a tunnel.
func Remove(string) error { return errUnsupported }

func findOriginalFlow(string, conntrackZone, netip.AddrPort, netip.AddrPort) (tunnel.FlowKey, bool) {
	return tunnel.FlowKey{}, false
}

func (*dnsService) serveQueryLog(*dnsSocket, uint16) io.Closer { return nil }

func allowFragmentation(*net.UDPConn) {}

func prepareOwnSocket(uintptr, bool) (localPort uint16) { return 0 }

// ListAbandonedInterfaces returns none, because only Linux has a tunnel.
func ListAbandonedInterfaces() []string { return nil }
