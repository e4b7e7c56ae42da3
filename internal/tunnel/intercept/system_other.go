//go:build !linux

package intercept

import (
	"fmt"
	"net/netip"
	"runtime"
)

var errUnsupported = fmt.Errorf("tunnel needs Linux, and this is %s: use proxy, or a Linux gateway", runtime.GOOS)

func openSystem(Options) (device, system, error) { return nil, nil, errUnsupported }

// RestoreResolver fails, because only Linux has a tunnel.
func RestoreResolver(string) error { return errUnsupported }

// AbortOrphans does nothing, because only Linux has a tunnel.
func AbortOrphans(Options) {}

// Remove fails, because only Linux has a tunnel.
func Remove(string) error { return errUnsupported }

func markForwardedQuery(uintptr) {}

func deleteUDPFlow(_, _ netip.AddrPort) {}

func prepareOwnSocket(uintptr, bool) (localPort uint16) { return 0 }
