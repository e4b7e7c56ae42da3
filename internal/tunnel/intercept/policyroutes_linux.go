package intercept

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A query that other programs' routing rules give another link than the tunnel's own would take is repeated on a socket that is bound to that link.

// policyPriority is that of the rules which let such a socket find its gateway in those programs' tables. It follows the main table.
const policyPriority = 32769

// reversePathPriority is that of the rules of admitReplies. It precedes the main table.
const reversePathPriority = 32765

// listPolicyTables returns the tables to which other programs' rules lead, and those of the rules with policyPriority.
func listPolicyTables(family int) (foreign, mirrored []int) {
	rules, _ := netlink.RuleList(family)
	for _, rule := range rules {
		switch {
		case rule.Priority == policyPriority && rule.Mark == forwardedQueryMark:
			mirrored = append(mirrored, rule.Table)
		case isReversePathRule(rule):
		case !slices.Contains([]int{unix.RT_TABLE_UNSPEC, unix.RT_TABLE_LOCAL, unix.RT_TABLE_MAIN, unix.RT_TABLE_DEFAULT, routingTable, lanTable}, rule.Table):
			foreign = appendMissing(foreign, rule.Table)
		}
	}
	return foreign, mirrored
}

func hasPolicyRouting() bool {
	return slices.ContainsFunc([]int{netlink.FAMILY_V4, netlink.FAMILY_V6}, func(family int) bool {
		foreign, _ := listPolicyTables(family)
		return len(foreign) > 0
	})
}

// reconcilePolicyRules gives each foreign table a rule with policyPriority if isNeeded, and deletes the other such rules.
func reconcilePolicyRules(isNeeded bool) (err error) {
	for _, family := range []int{netlink.FAMILY_V4, netlink.FAMILY_V6} {
		foreign, mirrored := listPolicyTables(family)
		rules, _ := netlink.RuleList(family)
		for _, rule := range rules {
			if isReversePathRule(rule) && (!isNeeded || !slices.Contains(foreign, rule.Table) || !leadsToSourceLink(rule)) {
				err = cmp.Or(err, ignoreErrno(netlink.RuleDel(&rule), unix.ENOENT))
			}
		}
		for _, table := range appendMissing(slices.Clone(foreign), mirrored...) {
			rule := netlink.NewRule()
			rule.Family, rule.Priority, rule.Table, rule.Mark, rule.Mask = family, policyPriority, table, forwardedQueryMark, new(uint32(forwardedQueryMark))
			if !isNeeded || !slices.Contains(foreign, table) {
				err = cmp.Or(err, ignoreErrno(netlink.RuleDel(rule), unix.ENOENT))
			} else if !slices.Contains(mirrored, table) {
				err = cmp.Or(err, ignoreErrno(netlink.RuleAdd(rule), unix.EEXIST))
			}
		}
	}
	if err != nil {
		return fmt.Errorf("set the routing rules with priority=%d: %w", policyPriority, err)
	}
	return nil
}

// findOutputLink returns 0 if there is no route.
func findOutputLink(destination netip.Addr, options netlink.RouteGetOptions) int {
	if routes, _ := netlink.RouteGetWithOptions(destination.AsSlice(), &options); len(routes) > 0 {
		return routes[0].LinkIndex
	}
	return 0
}

// keepClientRoute is nameServers.keepClientRoute.
func (r *systemDNS) keepClientRoute(server nameServer, client queryOrigin) nameServer {
	if client.outputLink == 0 {
		options := netlink.RouteGetOptions{SrcAddr: client.address.AsSlice()}
		if !client.isLocal {
			options.IifIndex = findOutputLink(client.address, netlink.RouteGetOptions{})
		}
		client.outputLink = findOutputLink(server.Addr(), options)
	}
	if client.outputLink != findOutputLink(server.Addr(), netlink.RouteGetOptions{Mark: r.rank.getMark()}) {
		server.linkIndex = client.outputLink
		r.admitReplies(server)
	}
	return server
}

func isReversePathRule(rule netlink.Rule) bool {
	return rule.Priority == reversePathPriority && rule.Mark == 0 && dereference(rule.Mask) == forwardedQueryMark
}

// leadsToSourceLink reports whether the table of a rule of admitReplies still has a route on the link with its source address.
// Otherwise the rule makes the filter drop the replies to the machine's own queries from that address.
func leadsToSourceLink(rule netlink.Rule) bool {
	addresses, _ := netlink.AddrList(nil, netlink.FAMILY_V4)
	index := slices.IndexFunc(addresses, func(local netlink.Addr) bool { return rule.Src != nil && local.IP.Equal(rule.Src.IP) })
	if index < 0 {
		return false
	}
	routes, _ := netlink.RouteListFiltered(netlink.FAMILY_V4, &netlink.Route{Table: rule.Table}, netlink.RT_FILTER_TABLE)
	isOnLink := func(hop *netlink.NexthopInfo) bool { return hop.LinkIndex == addresses[index].LinkIndex }
	return slices.ContainsFunc(routes, func(route netlink.Route) bool {
		hasDestination := rule.Dst == nil && isDefaultRoute(route) || rule.Dst.String() == route.Dst.String()
		return hasDestination && slices.ContainsFunc(append(route.MultiPath, &netlink.NexthopInfo{LinkIndex: route.LinkIndex}), isOnLink)
	})
}

func isDefaultRoute(route netlink.Route) bool {
	return route.Dst == nil || route.Dst.String() == "0.0.0.0/0"
}

// admitReplies lets server's replies pass a strict reverse path filter on its link. The filter knows nothing of the socket that is
// bound to that link, so a rule leads from the link's address to the route that the socket takes. The tunnel's own queries skip the rule.
func (r *systemDNS) admitReplies(server nameServer) {
	if !server.Addr().Is4() || !hasStrictReversePathFilter(server.linkIndex) {
		return
	}
	options := netlink.RouteGetOptions{OifIndex: server.linkIndex, Mark: r.rank.getMark()}
	resolved, _ := netlink.RouteGetWithOptions(server.Addr().AsSlice(), &options)
	options.FIBMatch = true
	matched, _ := netlink.RouteGetWithOptions(server.Addr().AsSlice(), &options)
	if len(resolved) == 0 || len(matched) == 0 || resolved[0].Src == nil || matched[0].Table == unix.RT_TABLE_MAIN {
		return
	}
	rule := netlink.NewRule()
	rule.Family, rule.Priority, rule.Table, rule.Mask, rule.IifName = netlink.FAMILY_V4, reversePathPriority, matched[0].Table, new(uint32(forwardedQueryMark)), "lo"
	rule.Src, rule.Dst, rule.Dport = netlink.NewIPNet(resolved[0].Src), matched[0].Dst, netlink.NewRulePortRange(server.Port(), server.Port())
	// It exists from the second query on.
	_ = netlink.RuleAdd(rule)
}

func hasStrictReversePathFilter(linkIndex int) bool {
	link, err := netlink.LinkByIndex(linkIndex)
	return err == nil && max(readNetworkSetting("ipv4/conf/all/rp_filter"), readNetworkSetting("ipv4/conf/"+link.Attrs().Name+"/rp_filter")) == 1
}
