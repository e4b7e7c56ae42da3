package intercept

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

const (
	// uninspectedMark is the whole mark of a local query that no process has taken. The kernel routes a packet again
	// only if a chain of type route changes its mark, so such a chain replaces it by refusedMark.
	uninspectedMark = deviceGroup<<16 | dnsPort<<8
	refusedMark     = uninspectedMark + 1
	// refusalPriority is the priority of the routing rule for refusedMark, which all tunnels share.
	refusalPriority = 5189
	// refusingLoopbackGroup is the group of the loopback device while the rule exists. It takes the rule's place for
	// the name servers on this machine, because no rule precedes the routes to those.
	refusingLoopbackGroup = refusalPriority
	// These follow all destination NAT, and precede the chains that change single bits of the mark.
	resetPriority, untranslatedPriority, reroutePriority = -99, -98, -97
)

func newRefusalTable(interfaceName string) *nftables.Table {
	return newFirewallTable(interfaceName + "/dns")
}

// newNameFilterTable returns the table with which v0.4.1 kept covered names from the name servers.
func newNameFilterTable(interfaceName string) *nftables.Table {
	return newFirewallTable(interfaceName + "/names")
}

// refusalTable builds the table that refuses the queries which neither the tunnel nor its resolver process has taken.
// It outlives both. It refuses a query only together with a routing rule or refusingLoopbackGroup, so that a saved
// ruleset with this table leaves DNS working on a machine that boots without a tunnel.
type refusalTable struct {
	queryMatcher
	multicastNames dnsCoverage
}

func (t refusalTable) String() string {
	return fmt.Sprint(t.queryMatcher, t.multicastNames)
}

func (t refusalTable) build(version string) ([]filledSet, []*ruleChain) {
	setMark := func(mark uint32) statement {
		return append(loadConstant(encodeNative(mark)), &expr.Meta{Key: expr.MetaKeyMARK, Register: register, SourceRegister: true})
	}
	// Another ruleset could give a query notrack, with which it would pass every chain of type nat.
	zoning := t.newChains("zone_%s_"+version, nftables.ChainTypeFilter, t.rank.getZonePriority(refusalStage))
	keepZone, refuse := repeatAction(chooseZone(defaultZone)), repeatAction(setMark(refusedMark))
	t.addOutputRules(zoning.output, keepZone)
	t.addPreroutingRules(zoning.prerouting, keepZone, keepZone)
	// The first pair precedes other programs' translations. The second also sees a query that has a conntrack entry.
	firstPackets := t.newChains("%s_"+version, nftables.ChainTypeNAT, t.rank.getPriority(refusalStage))
	untranslated, unmark := t.newRefusingChains(version)
	isToLoopback, group := loadMeta(expr.MetaKeyOIF).equals(encodeNative(loopbackIndex)...), encodeNative(refusingLoopbackGroup)
	for _, chains := range []chainPair{firstPackets, untranslated} {
		chains.output.addRule(isToLoopback, loadMeta(expr.MetaKeyOIFGROUP).compare(expr.CmpOpNeq, group), applyVerdict(expr.VerdictAccept))
		t.addOutputRules(chains.output, repeatAction(setMark(uninspectedMark)))
		t.addPreroutingRules(chains.prerouting, refuse, refuse)
	}
	reroute := newBaseChain("reroute_"+version, nftables.ChainTypeRoute, nftables.ChainHookOutput, reroutePriority)
	isUninspected := loadMeta(expr.MetaKeyMARK).equals(encodeNative(uninspectedMark)...)
	reroute.addRule(isUninspected, isToLoopback, applyVerdict(expr.VerdictDrop))
	reroute.addRule(isUninspected, setMark(refusedMark))
	// A redirected query keeps its original destination if its table is deleted while the machine's firewall filters it.
	postrouting := newBaseChain("postrouting_"+version, nftables.ChainTypeFilter, nftables.ChainHookPostrouting, untranslatePriority)
	postrouting.addRule(matchDevice(expr.MetaKeyOIFGROUP), applyVerdict(expr.VerdictAccept))
	postrouting.addRule(matchConnectionMark(redirectedMark), isOriginalDirection,
		loadMeta(expr.MetaKeyOIF).compare(expr.CmpOpNeq, encodeNative(loopbackIndex)),
		loadTransportBytes(destinationPortOffset, 2).equals(encodeBigEndian(dnsPort)...), applyVerdict(expr.VerdictDrop))
	return nil, slices.Concat(buildMulticastChains(t.multicastNames, version), zoning.list(), firstPackets.list(), untranslated.list(), []*ruleChain{unmark, reroute, postrouting})
}

// newRefusingChains is newUntranslatedChains without reliance on the bridges' hardware addresses, which may be outdated.
// Only a routed packet meets the rule for refusedMark, so a frame that seems bridged gets that mark too, unless it has another.
// unmark restores the frames that the bridge has forwarded.
func (t refusalTable) newRefusingChains(version string) (chains chainPair, unmark *ruleChain) {
	const beforeFirewallPriority = -400
	bridges := t.bridges
	t.bridges = nil
	chains = t.newUntranslatedChains("untranslated_%s_"+version, untranslatedPriority)
	passBridgedFrames(chains.prerouting, bridges, loadMeta(expr.MetaKeyMARK).compare(expr.CmpOpNeq, encodeNative(0)))
	unmark = newBaseChain("unmark_"+version, nftables.ChainTypeFilter, nftables.ChainHookForward, beforeFirewallPriority)
	unmark.addRule(loadMeta(expr.MetaKeyMARK).hasBits(^uint32(bypassMark), refusedMark), setPacketMark(^uint32(bypassMark), 0))
	return chains, unmark
}

func newRefusalRule(family int) *netlink.Rule {
	rule := netlink.NewRule()
	rule.Priority, rule.Family, rule.Type, rule.Mark = refusalPriority, family, nl.FR_ACT_PROHIBIT, refusedMark
	// The firewall changes these bits of a packet for a covered address.
	rule.Mask = new(^uint32(bypassMark))
	return rule
}

// newRefusalPolicy returns an IPsec policy that does the rule's work for a socket that is bound to an interface.
// If a rule refuses that, IPv4 assumes that the destination is on the interface's link.
func newRefusalPolicy() *netlink.XfrmPolicy {
	anyAddress := toIPNet(netip.PrefixFrom(netip.IPv4Unspecified(), 0))
	return &netlink.XfrmPolicy{
		Src: anyAddress, Dst: anyAddress, Dir: netlink.XFRM_DIR_OUT, Action: netlink.XFRM_POLICY_BLOCK,
		Mark: &netlink.XfrmMark{Value: refusedMark, Mask: ^uint32(bypassMark)},
	}
}

func addRefusalRules() (err error) {
	// The policy exists already, or the kernel lacks IPsec.
	_ = netlink.XfrmPolicyAdd(newRefusalPolicy())
	for _, family := range []int{netlink.FAMILY_V4, netlink.FAMILY_V6} {
		err = cmp.Or(err, ignoreErrno(ignoreErrno(netlink.RuleAdd(newRefusalRule(family)), unix.EEXIST), unix.EAFNOSUPPORT))
	}
	if err != nil {
		return fmt.Errorf("add the routing rule with priority=%d: %w", refusalPriority, err)
	}
	return replaceLoopbackGroup(0, refusingLoopbackGroup)
}

// replaceLoopbackGroup leaves any other group than previous, which the administrator has chosen.
func replaceLoopbackGroup(previous uint32, next int) error {
	loopback, err := netlink.LinkByIndex(loopbackIndex)
	if err == nil && loopback.Attrs().Group == previous {
		err = netlink.LinkSetGroup(loopback, next)
	}
	if err != nil {
		return fmt.Errorf("put the loopback device in group=%d: %w", next, err)
	}
	return nil
}

// listRefusingInterfaces returns the interface of each tunnel that has a refusalTable.
func listRefusingInterfaces() (interfaceNames []string) {
	tables, _ := new(nftables.Conn).ListTablesOfFamily(nftables.TableFamilyINet)
	for _, table := range tables {
		name, hasPrefix := strings.CutPrefix(table.Name, tablePrefix)
		if name, hasSuffix := strings.CutSuffix(name, "/dns"); hasPrefix && hasSuffix {
			interfaceNames = append(interfaceNames, name)
		}
	}
	return interfaceNames
}

// ListAbandonedInterfaces returns the interfaces whose tunnel and resolver process have both ended.
// Each makes the machine refuse every query, also those of other tunnels.
func ListAbandonedInterfaces() []string {
	return slices.DeleteFunc(listRefusingInterfaces(), func(name string) bool { return requireNoInterface(name) != nil })
}

// removeRefusal lets queries pass again. It keeps the rules while another tunnel has a table for them.
func removeRefusal(interfaceName string) error {
	if err := cmp.Or(removeTable(newRefusalTable(interfaceName)), removeTable(newNameFilterTable(interfaceName))); err != nil {
		return err
	}
	if len(listRefusingInterfaces()) > 0 {
		return nil
	}
	for _, family := range []int{netlink.FAMILY_V4, netlink.FAMILY_V6} {
		// Without a selector this also matches the rules of v0.4.1.
		rule := netlink.NewRule()
		for rule.Priority, rule.Family = refusalPriority, family; netlink.RuleDel(rule) == nil; {
		}
	}
	_ = netlink.XfrmPolicyDel(newRefusalPolicy())
	return cmp.Or(reconcilePolicyRules(false), replaceLoopbackGroup(refusingLoopbackGroup, 0))
}
