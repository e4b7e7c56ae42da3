package intercept

import (
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

const (
	// deviceRemovalTimeout bounds the wait for a killed tunnel's device, which the kernel may remove after it has woken the guard.
	deviceRemovalTimeout      = 2 * time.Second
	deviceRemovalPollInterval = 10 * time.Millisecond
)

// AbortOrphans ends the TCP connections from the device's addresses, which a killed tunnel has left open, with ECONNABORTED.
// It ignores errors, and does nothing while the device exists: the next run resets what remains.
func AbortOrphans(options Options) {
	// A socket of the next run is either missing from this list, or its device is found below.
	orphans := listDeviceSockets(options)
	for deadline := time.Now().Add(deviceRemovalTimeout); len(orphans) > 0 && time.Now().Before(deadline); time.Sleep(deviceRemovalPollInterval) {
		// A tunnel on another interface may have the range by now.
		addresses, err := netlink.AddrList(nil, netlink.FAMILY_V4)
		hasAddress := slices.ContainsFunc(addresses, func(local netlink.Addr) bool { return toAddress(local.IP) == options.getDeviceAddress() })
		if err == nil && !hasAddress && requireNoInterface(options.Interface) == nil {
			for _, orphan := range orphans {
				destroySocket(orphan)
			}
			return
		}
	}
}

// listDeviceSockets omits the sockets that have received a FIN, whose data is complete.
func listDeviceSockets(options Options) (sockets []*netlink.Socket) {
	prefixes, _ := listBlockedPrefixes(options.Interface)
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		all, _ := netlink.SocketDiagTCP(family)
		for _, socket := range all {
			source, destination := toAddress(socket.ID.Source), toAddress(socket.ID.Destination)
			isReading := slices.Contains([]uint8{netlink.TCP_ESTABLISHED, netlink.TCP_FIN_WAIT1, netlink.TCP_FIN_WAIT2}, socket.State)
			if isReading && (source == options.getDeviceAddress() || source == deviceIPv6Address) && containsAddress(prefixes, destination) {
				sockets = append(sockets, socket)
			}
		}
	}
	return sockets
}

func toAddress(octets []byte) netip.Addr {
	ip, _ := netip.AddrFromSlice(octets)
	return ip.Unmap()
}

// destroySocket sends a struct inet_diag_req_v2, because netlink.SocketDestroy has neither IPv6 nor the cookie that excludes a later socket.
func destroySocket(socket *netlink.Socket) {
	id := socket.ID
	var source, destination [16]byte
	if socket.Family == unix.AF_INET {
		id.Source, id.Destination = id.Source.To4(), id.Destination.To4()
	}
	copy(source[:], id.Source)
	copy(destination[:], id.Destination)
	request := nl.NewNetlinkRequest(nl.SOCK_DESTROY, unix.NLM_F_ACK)
	request.AddRawData(slices.Concat([]byte{socket.Family, unix.IPPROTO_TCP, 0, 0}, encodeNative(0), encodeBigEndian(id.SourcePort), encodeBigEndian(id.DestinationPort),
		source[:], destination[:], encodeNative(id.Interface), encodeNative(id.Cookie[0]), encodeNative(id.Cookie[1])))
	_, _ = request.Execute(unix.NETLINK_INET_DIAG, 0)
}
