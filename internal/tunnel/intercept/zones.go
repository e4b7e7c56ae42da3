package intercept

import (
	"hash/crc32"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

// conntrackZone is a partition of the kernel's table of flows.
//
// Invariant: all UDP entries in a zone other than defaultZone have the same target. A conntrack entry outlives its socket
// and its process, and only a flow's first packet is translated. So each UDP query gets the zone of its target
// before conntrack sees it, and any entry that it finds there is right. See journal/dns-conntrack-zones.md.
type conntrackZone uint16

const (
	// defaultZone holds TCP, whose entries end with their connections, the tunnel's own queries, and those that are refused.
	defaultZone conntrackZone = 0
	// probeZone holds no entry, because every probe of forwardedQueryPaths is dropped. It is below the ephemeral ports.
	probeZone conntrackZone = 1023
)

// getSocketZone returns the zone whose target is the UDP socket at port.
func getSocketZone(port uint16) conntrackZone { return conntrackZone(port) }

// getDeviceZone returns the zone whose target is forwardedQueryPort inside the device.
func (o Options) getDeviceZone() conntrackZone {
	return 1 + conntrackZone(crc32.ChecksumIEEE(o.getDNSAddress().AsSlice())%uint32(probeZone-1))
}

// selectZone returns the zone of the queries that arrive at port.
func (o Options) selectZone(network string, port uint16) conntrackZone {
	switch {
	case network == address.TCP, port == dnsPort:
		return defaultZone
	case port == forwardedQueryPort:
		return o.getDeviceZone()
	default:
		return getSocketZone(port)
	}
}
