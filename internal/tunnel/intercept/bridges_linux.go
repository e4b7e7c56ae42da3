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
	linkIndex int
	// ownAddresses holds the hardware addresses at which the machine receives from the bridge.
	ownAddresses []net.HardwareAddr
}

// listBridges leaves out the addresses of guests' ports, which change with each container and to which nobody routes.
func listBridges() (bridges []bridge) {
	const ethernetAddressSize = 6
	links, _ := netlink.LinkList()
	for _, candidate := range links {
		if candidate.Type() != "bridge" {
			continue
		}
		found := bridge{linkIndex: candidate.Attrs().Index}
		for _, link := range links {
			attributes := link.Attrs()
			isOwnPort := attributes.MasterIndex == found.linkIndex && !slices.Contains([]string{"veth", "tuntap"}, link.Type())
			isOwn := link == candidate || isOwnPort || attributes.ParentIndex == found.linkIndex
			if isOwn && len(attributes.HardwareAddr) == ethernetAddressSize {
				found.ownAddresses = append(found.ownAddresses, attributes.HardwareAddr)
			}
		}
		bridges = append(bridges, found)
	}
	return bridges
}

// passBridgedFrames makes chain accept the frames for other machines. br_netfilter overwrites their packet type.
func passBridgedFrames(chain *ruleChain, bridges []bridge) {
	for _, current := range bridges {
		rule := slices.Concat(loadMeta(expr.MetaKeyIIF).equals(encodeNative(uint32(current.linkIndex))...),
			loadMeta(expr.MetaKeyIIFTYPE).equals(binary.NativeEndian.AppendUint16(nil, unix.ARPHRD_ETHER)...))
		for _, own := range current.ownAddresses {
			loadDestination := statement{&expr.Payload{DestRegister: register, Base: expr.PayloadBaseLLHeader, Len: uint32(len(own))}}
			rule = append(rule, loadDestination.compare(expr.CmpOpNeq, own)...)
		}
		chain.addRule(rule, applyVerdict(expr.VerdictAccept))
	}
}
