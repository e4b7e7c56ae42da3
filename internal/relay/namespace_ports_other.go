//go:build !linux

package relay

import (
	"context"
	"net/netip"
)

const namespacePortsAddress = ""

// namespacePorts exists only on Linux. Elsewhere, all hosts of a machine see the same directories.
type namespacePorts struct{}

func newNamespacePorts(context.Context, string) *namespacePorts { return nil }

func (*namespacePorts) claimPort(uint64, uint16, netip.AddrPort) (isClaimed bool, err error) {
	return true, nil
}
