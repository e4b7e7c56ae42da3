package intercept

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// routingTable holds the routes of all tunnels on a machine. Each covered prefix has two: one to
// the device, and behind it an unreachable route, which stays when the device is down or gone.
const routingTable = 18502

// lanTable holds an unreachable route for each attached subnet that a service covers. It precedes only the main table's default route.
const lanTable = routingTable - 1

// The priorities of the routing rules outside rules_linux.go, which all tunnels share. See journal/tunnel-fail-closed.md.
const (
	// These two precede the main table. The first takes its routes other than the default, for the prefixes of lanTable.
	specificRoutePriority, lanPriority = 32763, 32764
	// lastResortPriority follows the main table.
	lastResortPriority = 32770
)

// getMetrics returns the metrics that identify an interface's routes, also after the interface has gone.
func getMetrics(interfaceName string) (deviceMetric, unreachableMetric int) {
	const metricCount = 1 << 29
	deviceMetric = 1 + int(crc32.ChecksumIEEE([]byte(interfaceName))%metricCount)
	return deviceMetric, deviceMetric + metricCount
}

type routeKey struct {
	prefix netip.Prefix
	metric int
}

func listRoutes(table int) (map[routeKey]netlink.Route, error) {
	routes := map[routeKey]netlink.Route{}
	err := netlink.RouteListFilteredIter(netlink.FAMILY_ALL, &netlink.Route{Table: table}, netlink.RT_FILTER_TABLE, func(route netlink.Route) bool {
		if prefix, err := netip.ParsePrefix(route.Dst.String()); err == nil {
			routes[routeKey{prefix, route.Priority}] = route
		}
		return true
	})
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, fmt.Errorf("list the routes of table=%d: %w", table, err)
	}
	return routes, nil
}

func listBlockedPrefixes(table int, interfaceName string) (prefixes []netip.Prefix, err error) {
	_, unreachableMetric := getMetrics(interfaceName)
	routes, err := listRoutes(table)
	for key := range routes {
		if key.metric == unreachableMetric {
			prefixes = append(prefixes, key.prefix)
		}
	}
	return prefixes, err
}

// reconcileRoutes adds before it deletes, so that no packet of a remaining service takes the default route meanwhile.
// The routes have universal scope, so the kernel never takes one for the link to another route's gateway.
// With a linkIndex of 0 it adds only the unreachable routes.
func reconcileRoutes(table int, interfaceName string, linkIndex int, prefixes []netip.Prefix) error {
	deviceMetric, unreachableMetric := getMetrics(interfaceName)
	surplus, err := listRoutes(table)
	if err != nil {
		return err
	}
	for _, prefix := range prefixes {
		for _, route := range []netlink.Route{
			{Type: unix.RTN_UNICAST, Priority: deviceMetric, LinkIndex: linkIndex}, {Type: unix.RTN_UNREACHABLE, Priority: unreachableMetric},
		} {
			if route.Type == unix.RTN_UNICAST && linkIndex == 0 {
				continue
			}
			key := routeKey{prefix, route.Priority}
			actual := surplus[key]
			delete(surplus, key)
			if actual.Type == route.Type && (route.LinkIndex == 0 || actual.LinkIndex == route.LinkIndex) {
				continue
			}
			route.Table, route.Dst = table, toIPNet(prefix)
			if addError := netlink.RouteReplace(&route); addError != nil {
				err = cmp.Or(err, fmt.Errorf("add route=%s: %w", prefix, addError))
			}
		}
	}
	for key, route := range surplus {
		if key.metric != deviceMetric && key.metric != unreachableMetric {
			continue
		}
		deleted := &netlink.Route{Table: table, Dst: route.Dst, Priority: key.metric, Type: route.Type, Scope: route.Scope}
		if deleteError := ignoreErrno(netlink.RouteDel(deleted), unix.ESRCH); deleteError != nil {
			err = cmp.Or(err, fmt.Errorf("delete route=%s: %w", key.prefix, deleteError))
		}
	}
	return err
}

// GuardLANs fills lanTable. It leaves out a prefix that takes the default route although the machine is attached to it.
func (s *linuxSystem) GuardLANs(prefixes []netip.Prefix) error { return s.setLANGuards(prefixes, nil) }

// addLANGuards is GuardLANs, and keeps the guards that exist, unless blocked covers them. Only routingTable has exemptions.
func (s *linuxSystem) addLANGuards(prefixes, blocked []netip.Prefix) error {
	guarded, err := listBlockedPrefixes(lanTable, s.options.Interface)
	if err != nil {
		return err
	}
	guarded = slices.DeleteFunc(guarded, func(prefix netip.Prefix) bool { return containsPrefix(blocked, prefix) })
	slices.SortFunc(guarded, netip.Prefix.Compare)
	return s.setLANGuards(prefixes, guarded)
}

func (s *linuxSystem) setLANGuards(prefixes, kept []netip.Prefix) error {
	var specific []netip.Prefix
	if len(prefixes) > 0 {
		routes, err := s.checks.mainRoutes.listPrefixes(s, unix.RT_TABLE_MAIN)
		if err != nil {
			return err
		}
		specific = slices.DeleteFunc(slices.Clone(routes), func(route netip.Prefix) bool { return route.Bits() == 0 })
	}
	prefixes = slices.DeleteFunc(slices.Clone(prefixes), func(prefix netip.Prefix) bool { return !containsPrefix(specific, prefix) })
	prefixes = appendMissing(kept, prefixes...)
	if err := addLANRules(s.options.Interface, prefixes); err != nil {
		return err
	}
	return s.checks.lanRoutes.runIfChanged(s, prefixes, func() error { return replaceLANRoutes(s.options.Interface, prefixes) })
}

// addLANRules limits each rule with specificRoutePriority to one of prefixes, because it precedes other programs' rules.
func addLANRules(interfaceName string, prefixes []netip.Prefix) error {
	for _, prefix := range prefixes {
		specificRule, lanRule, family := netlink.NewRule(), netlink.NewRule(), nl.GetIPFamily(prefix.Addr().AsSlice())
		specificRule.Family, specificRule.Priority, specificRule.Table, specificRule.SuppressPrefixlen = family, specificRoutePriority, unix.RT_TABLE_MAIN, 0
		specificRule.Dst, specificRule.Mark, specificRule.Mask = toIPNet(prefix), getOwnerMark(interfaceName), new(uint32(0))
		lanRule.Family, lanRule.Priority, lanRule.Table = family, lanPriority, lanTable
		for _, rule := range []*netlink.Rule{specificRule, lanRule} {
			if err := ignoreErrno(netlink.RuleAdd(rule), unix.EEXIST); err != nil {
				return fmt.Errorf("add the routing rule with priority=%d: %w", rule.Priority, err)
			}
		}
	}
	return nil
}

// replaceLANRoutes follows addLANRules, and deletes the rules of the other prefixes. Earlier releases share
// one rule for all destinations, which stays while lanTable has another tunnel's routes.
func replaceLANRoutes(interfaceName string, prefixes []netip.Prefix) error {
	if err := reconcileRoutes(lanTable, interfaceName, 0, prefixes); err != nil {
		return err
	}
	rules, _ := netlink.RuleList(netlink.FAMILY_ALL)
	for _, rule := range rules {
		if !isSpecificRouteRule(rule, rules) {
			continue
		}
		prefix, _ := netip.ParsePrefix(rule.Dst.String())
		isSurplus := rule.Mark == getOwnerMark(interfaceName) && !slices.Contains(prefixes, prefix)
		if rule.Mark == 0 && rule.Dst == nil && len(prefixes) > 0 {
			routes, _ := listRoutes(lanTable)
			isSurplus = len(routes) == len(prefixes)
		}
		if !isSurplus {
			continue
		}
		if err := ignoreErrno(netlink.RuleDel(&rule), unix.ENOENT); err != nil {
			return fmt.Errorf("delete the routing rule with priority=%d: %w", rule.Priority, err)
		}
	}
	return nil
}

// isSpecificRouteRule reports whether rule is a tunnel's. wg-quick's equals that of earlier releases, and the kernel
// gives it that priority only if rules has another program's rule with the next one.
func isSpecificRouteRule(rule netlink.Rule, rules []netlink.Rule) bool {
	if rule.Priority != specificRoutePriority || rule.Table != unix.RT_TABLE_MAIN || rule.SuppressPrefixlen != 0 {
		return false
	}
	return rule.Dst != nil || !slices.ContainsFunc(rules, func(other netlink.Rule) bool {
		return other.Family == rule.Family && other.Priority == lanPriority && other.Table != lanTable
	})
}

// removeRoutes also removes the shared rules, unless another tunnel has routes.
func removeRoutes(interfaceName string) error {
	if err := errors.Join(reconcileRoutes(routingTable, interfaceName, 0, nil), replaceLANRoutes(interfaceName, nil),
		reconcileRules(interfaceName, nil, nil, nil)); err != nil {
		return err
	}
	if remaining, err := listRoutes(routingTable); err != nil || len(remaining) > 0 {
		return err
	}
	for _, family := range []int{netlink.FAMILY_V4, netlink.FAMILY_V6} {
		rules, err := netlink.RuleList(family)
		if err != nil {
			return fmt.Errorf("list the routing rules: %w", err)
		}
		for _, rule := range rules {
			isSkipTarget := rule.Priority == skipTargetPriority && rule.Table == 0
			if (rule.Table < lanTable || rule.Table > routingTable+rankCount) && rule.Goto != skipTargetPriority && !isSkipTarget && !isSpecificRouteRule(rule, rules) {
				continue
			}
			if err := netlink.RuleDel(&rule); err != nil {
				return fmt.Errorf("delete the routing rule with priority=%d: %w", rule.Priority, err)
			}
		}
		if err := reconcileRuleCopies(family); err != nil {
			return fmt.Errorf("delete the copies of the routing rules: %w", err)
		}
	}
	return nil
}
