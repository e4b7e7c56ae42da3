package intercept

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

// The routing rules decide which packets skip routingTable, and do so without the firewall, which anybody may flush:
// a packet with ports skips it only if it has replyMark, matches an exemption, or comes from a server's port.
// The kernel applies the same rules to the reverse path of an arriving packet. See journal/tunnel-exemptions.md.
const (
	replyPriority = 5190 + iota
	// outboundPriority keeps what has entered the tunnel in it, whatever is exempted later.
	outboundPriority
	exemptionPriority
	payloadPriority
	// portlessPriority lets the rest from a local address skip the table: echo replies, and the reverse path of ARP and ICMP.
	portlessPriority
	lookupPriority
	skipTargetPriority
)

// maxRuleRounds bounds the repetitions of reconcileFamily.
const maxRuleRounds = 4

// encapsulatingProtocols carry other packets, and have no ports.
var encapsulatingProtocols = []int{unix.IPPROTO_IPIP, unix.IPPROTO_IPV6, unix.IPPROTO_GRE, unix.IPPROTO_ESP, unix.IPPROTO_AH, unix.IPPROTO_RAW}

var protocolNumbers = map[string]int{address.TCP: unix.IPPROTO_TCP, address.UDP: unix.IPPROTO_UDP}

// routingRule is a comparable netlink.Rule. Its priority determines its action.
type routingRule struct {
	priority, protocol  int
	source, destination netip.Prefix
	// With a mask of 0, mark matches every packet. It then names the tunnel that owns the rule, or is 0 for a shared one.
	mark, mask                    uint32
	sourcePorts, destinationPorts netlink.RulePortRange
	isLocal                       bool
	// offset is subtracted from the priorities of a copy. It is 0 for any other rule.
	offset int
}

func getOwnerMark(interfaceName string) uint32 {
	metric, _ := getMetrics(interfaceName)
	return uint32(metric)
}

func (r routingRule) isOwnedBy(owner uint32) bool { return r.mask == 0 && r.mark == owner }

func (r routingRule) isShared() bool { return r.mask != 0 || r.mark == 0 }

func (r routingRule) encode(family int) *netlink.Rule {
	rule := netlink.NewRule()
	rule.Family, rule.Priority, rule.IPProto = family, r.priority-r.offset, r.protocol
	if r.offset != 0 {
		rule.Protocol = uint8(firstCopyProtocol + r.priority - refusalPriority)
	}
	if r.source.IsValid() {
		rule.Src = toIPNet(r.source)
	}
	if r.destination.IsValid() {
		rule.Dst = toIPNet(r.destination)
	}
	if r.mark != 0 {
		rule.Mark, rule.Mask = r.mark, &r.mask
	}
	if r.sourcePorts.Start != 0 {
		rule.Sport = &r.sourcePorts
	}
	if r.destinationPorts.Start != 0 {
		rule.Dport = &r.destinationPorts
	}
	if r.isLocal {
		rule.IifName = "lo"
	}
	switch r.priority {
	case refusalPriority:
		// This copy does nothing once the rule itself is deleted.
		rule.Goto = refusalPriority
	case skipTargetPriority:
		rule.Type = nl.FR_ACT_NOP
	case replyPriority, exemptionPriority, portlessPriority:
		rule.Goto = skipTargetPriority - r.offset
	default:
		rule.Table = routingTable
	}
	return rule
}

// listRules returns the rules of all tunnels that lead to routingTable or skip it, without their copies.
func listRules(family int) (rules []routingRule, err error) {
	listed, err := netlink.RuleList(family)
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, fmt.Errorf("list the routing rules: %w", err)
	}
	for _, rule := range listed {
		if decoded, isDecoded := decodeRule(rule); isDecoded && decoded.offset == 0 {
			rules = append(rules, decoded)
		}
	}
	return rules, nil
}

// decodeRule inverts encode, and returns false for another program's rule.
func decodeRule(rule netlink.Rule) (routingRule, bool) {
	offset, isSkipTarget := getCopyOffset(rule), rule.Priority == skipTargetPriority && rule.Table == 0
	decoded := routingRule{
		priority: rule.Priority + offset, protocol: rule.IPProto, isLocal: rule.IifName == "lo", mark: rule.Mark, mask: dereference(rule.Mask),
		sourcePorts: dereference(rule.Sport), destinationPorts: dereference(rule.Dport), offset: offset,
	}
	decoded.source, _ = netip.ParsePrefix(rule.Src.String())
	decoded.destination, _ = netip.ParsePrefix(rule.Dst.String())
	return decoded, rule.Table == routingTable || rule.Goto == skipTargetPriority || isSkipTarget || offset != 0
}

func dereference[T any](pointer *T) T { return *cmp.Or(pointer, new(T)) }

// listSharedRules returns the rules that every tunnel needs in an address family.
func listSharedRules(family int) []routingRule {
	// The kernel takes an ICMP type and code for a destination port.
	anyPort := netlink.RulePortRange{Start: 1, End: maxRulePort}
	rules := []routingRule{
		{priority: lookupPriority}, {priority: lastResortPriority}, {priority: skipTargetPriority},
		{priority: replyPriority, mark: replyMark, mask: replyMark}, {priority: outboundPriority, mark: outboundMark, mask: outboundMark},
		// The reverse path of an arriving packet has its ports only while a rule with ports lacks isLocal, as these do.
		{priority: payloadPriority, sourcePorts: anyPort}, {priority: payloadPriority, destinationPorts: anyPort},
	}
	for _, protocol := range encapsulatingProtocols {
		rules = append(rules, routingRule{priority: payloadPriority, protocol: protocol})
	}
	if family == netlink.FAMILY_V4 {
		// An IPv4 socket that has no address yet has the source 0.0.0.0.
		return append(rules, routingRule{priority: payloadPriority, source: toHostPrefix(netip.IPv4Unspecified())},
			routingRule{priority: portlessPriority, isLocal: true})
	}
	// An IPv6 socket that has no address yet matches no prefix but ::/0.
	for _, half := range []string{"::/1", "8000::/1"} {
		rules = append(rules, routingRule{priority: portlessPriority, source: netip.MustParsePrefix(half), isLocal: true})
	}
	return rules
}

func newExemptionRule(owner uint32, entry exemption) routingRule {
	rule := routingRule{
		priority: exemptionPriority, mark: owner, protocol: protocolNumbers[entry.network], isLocal: entry.sourcePort != 0,
		sourcePorts:      netlink.RulePortRange{Start: entry.sourcePort, End: entry.sourcePort},
		destinationPorts: netlink.RulePortRange{Start: entry.port, End: entry.port},
	}
	// The kernel lists no prefix of length 0.
	if entry.subnet.Bits() > 0 {
		rule.destination = entry.subnet
	}
	return rule
}

// listOwnRules returns one tunnel's rules in the address family of deviceAddress.
func listOwnRules(owner uint32, deviceAddress netip.Addr, exempt []exemption, serverPorts []address.PortRange) []routingRule {
	rules := []routingRule{{priority: outboundPriority, mark: owner, source: toHostPrefix(deviceAddress)}}
	for _, entry := range exempt {
		if entry.subnet.Addr().Is4() == deviceAddress.Is4() {
			rules = append(rules, newExemptionRule(owner, entry))
		}
	}
	for _, ports := range serverPorts {
		rules = append(rules, routingRule{
			priority: exemptionPriority, mark: owner, protocol: protocolNumbers[ports.Network], isLocal: true,
			sourcePorts: netlink.RulePortRange{Start: ports.First, End: ports.Last},
		})
	}
	return rules
}

// reconcileRules sets the rules in the address family of each of deviceAddresses, and deletes the tunnel's own in any other.
func reconcileRules(interfaceName string, deviceAddresses []netip.Addr, exempt []exemption, serverPorts []address.PortRange) (err error) {
	owner := getOwnerMark(interfaceName)
	expected := map[int][]routingRule{netlink.FAMILY_V4: nil, netlink.FAMILY_V6: nil}
	for _, deviceAddress := range deviceAddresses {
		family := nl.GetIPFamily(deviceAddress.AsSlice())
		expected[family] = append(listSharedRules(family), listOwnRules(owner, deviceAddress, exempt, serverPorts)...)
	}
	for family, rules := range expected {
		err = cmp.Or(err, reconcileFamily(family, owner, rules), reconcileRuleCopies(family))
	}
	if err != nil {
		return fmt.Errorf("set the routing rules of table=%d: %w", routingTable, err)
	}
	return nil
}

// reconcileFamily adds before it deletes. The kernel deletes the first rule that has the given attributes,
// which may be a narrower one, so it repeats that until nothing is deleted.
func reconcileFamily(family int, owner uint32, expected []routingRule) error {
	for range maxRuleRounds {
		actual, err := listRules(family)
		if err != nil && len(expected) == 0 {
			// The kernel may lack this family.
			return nil
		}
		for _, rule := range expected {
			if !slices.Contains(actual, rule) {
				err = cmp.Or(err, ignoreErrno(netlink.RuleAdd(rule.encode(family)), unix.EEXIST))
			}
		}
		surplus := slices.DeleteFunc(actual, func(rule routingRule) bool {
			isManaged := rule.isOwnedBy(owner) || rule.isShared() && len(expected) > 0
			return !isManaged || slices.Contains(expected, rule)
		})
		for _, rule := range surplus {
			err = cmp.Or(err, ignoreErrno(netlink.RuleDel(rule.encode(family)), unix.ENOENT))
		}
		if err != nil || len(surplus) == 0 {
			return err
		}
	}
	return nil
}

func (s *linuxSystem) ExemptConnection(own exemption) {
	family := nl.GetIPFamily(own.subnet.Addr().AsSlice())
	_ = netlink.RuleAdd(newExemptionRule(getOwnerMark(s.options.Interface), own).encode(family))
	_ = reconcileRuleCopies(family)
}

func hasOwnRules(interfaceName string) bool {
	rules, _ := listRules(netlink.FAMILY_V4)
	return slices.ContainsFunc(rules, func(rule routingRule) bool { return rule.isOwnedBy(getOwnerMark(interfaceName)) })
}

// ListExemptions omits those of the tunnel's own connections.
func (s *linuxSystem) ListExemptions() []exemption { return listExemptions(s.options.Interface) }

func listExemptions(interfaceName string) []exemption {
	exempt, _ := readExemptionRules(interfaceName)
	return slices.DeleteFunc(exempt, func(entry exemption) bool { return entry.subnet.Bits() == 0 })
}

// readExemptionRules inverts listOwnRules. It omits the tunnel's own connections and the TCP listeners.
func readExemptionRules(interfaceName string) (exempt []exemption, udpServerPorts []address.PortRange) {
	networks := map[int]string{unix.IPPROTO_TCP: address.TCP, unix.IPPROTO_UDP: address.UDP}
	for _, anyAddress := range []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()} {
		rules, _ := listRules(nl.GetIPFamily(anyAddress.AsSlice()))
		for _, rule := range rules {
			switch {
			case !rule.isOwnedBy(getOwnerMark(interfaceName)) || rule.priority != exemptionPriority:
			case !rule.isLocal:
				subnet := cmp.Or(rule.destination, netip.PrefixFrom(anyAddress, 0))
				exempt = append(exempt, exemption{subnet: subnet, network: networks[rule.protocol], port: rule.destinationPorts.Start})
			case rule.protocol == unix.IPPROTO_UDP && !rule.destination.IsValid():
				udpServerPorts = appendMissing(udpServerPorts, address.PortRange{Network: address.UDP, First: rule.sourcePorts.Start, Last: rule.sourcePorts.End})
			}
		}
	}
	return exempt, udpServerPorts
}
