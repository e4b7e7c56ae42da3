package intercept

import (
	"encoding/binary"
	"net"
	"slices"

	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// bridge is a link whose frames br_netfilter shows to the hooks of IP, also those that the machine does not route.
type bridge struct {
	// name identifies the link, because nft refuses a saved ruleset that matches the index of a missing one.
	name string
	// ownAddresses holds the hardware addresses at which the machine receives from the bridge.
	ownAddresses []net.HardwareAddr
}

func listBridges() (bridges []bridge) {
	links, _ := netlink.LinkList()
	for _, link := range links {
		if link.Type() == "bridge" {
			bridges = append(bridges, bridge{name: link.Attrs().Name, ownAddresses: listBridgeAddresses(link.Attrs(), links)})
		}
	}
	return bridges
}

// listBridgeAddresses includes the addresses of guests' ports, which change with each container, only if the bridge has inherited one.
// Such a bridge takes its lowest port's address, and the guests keep routing to the previous one.
func listBridgeAddresses(master *netlink.LinkAttrs, links []netlink.Link) []net.HardwareAddr {
	// maxGuestPortCount keeps a rule of passBridgedFrames below the kernel's limit of 128 expressions.
	const ethernetAddressSize, maxGuestPortCount = 6, 16
	var own, guestPorts []net.HardwareAddr
	for _, link := range links {
		attributes := link.Attrs()
		isPort := attributes.MasterIndex == master.Index
		switch {
		case len(attributes.HardwareAddr) != ethernetAddressSize:
		case isPort && slices.Contains([]string{"veth", "tuntap"}, link.Type()):
			guestPorts = append(guestPorts, attributes.HardwareAddr)
		case isPort || attributes.Index == master.Index || attributes.ParentIndex == master.Index:
			own = append(own, attributes.HardwareAddr)
		}
	}
	slices.SortFunc(guestPorts, slices.Compare)
	if _, isInherited := slices.BinarySearchFunc(guestPorts, master.HardwareAddr, slices.Compare); isInherited {
		own = append(own, guestPorts[:min(len(guestPorts), maxGuestPortCount)]...)
	}
	slices.SortFunc(own, slices.Compare)
	return slices.CompactFunc(own, slices.Equal)
}

// passBridgedFrames makes chain accept the frames for other machines that meet conditions. br_netfilter overwrites their packet type.
func passBridgedFrames(chain *ruleChain, bridges []bridge, conditions ...statement) {
	for _, current := range bridges {
		rule := slices.Concat(loadMeta(expr.MetaKeyIIFNAME).equals(encodeInterfaceName(current.name)...),
			loadMeta(expr.MetaKeyIIFTYPE).equals(binary.NativeEndian.AppendUint16(nil, unix.ARPHRD_ETHER)...))
		for _, own := range current.ownAddresses {
			loadDestination := statement{&expr.Payload{DestRegister: register, Base: expr.PayloadBaseLLHeader, Len: uint32(len(own))}}
			rule = append(rule, loadDestination.compare(expr.CmpOpNeq, own)...)
		}
		chain.addRule(rule, slices.Concat(conditions...), applyVerdict(expr.VerdictAccept))
	}
}
