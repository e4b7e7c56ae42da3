package intercept

import (
	"cmp"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// The kernel puts a rule that has no priority, such as those of wg-quick, just before the first one. It would follow
// the tunnels' rules if it had been added earlier. So while such rules exist, a copy of the tunnels' rules precedes them.
const (
	// minDisplacingPriority is the lowest that counts as the kernel's choice. An administrator may want a rule with a lower one to win.
	minDisplacingPriority = 4096
	// ruleSpan is the number of priorities that a copy takes.
	ruleSpan = skipTargetPriority - refusalPriority + 1
	// firstCopyProtocol is the routing protocol of the copy of a rule with refusalPriority. Each later priority has the next number.
	firstCopyProtocol = 224
)

// getCopyOffset returns routingRule.offset.
func getCopyOffset(rule netlink.Rule) int {
	index := int(rule.Protocol) - firstCopyProtocol
	if index < 0 || index >= ruleSpan || rule.Priority < minDisplacingPriority-2*ruleSpan || rule.Priority >= refusalPriority {
		return 0
	}
	return refusalPriority + index - rule.Priority
}

// planRuleCopies returns the copies that a family's rules need, and those that are among them.
func planRuleCopies(rules []netlink.Rule) (expected, actual []routingRule) {
	firstPriority := refusalPriority
	for _, rule := range rules {
		decoded, isDecoded := decodeRule(rule)
		switch {
		case decoded.offset != 0:
			actual = append(actual, decoded)
		case isDecoded && rule.Priority > refusalPriority && rule.Priority <= skipTargetPriority:
			expected = append(expected, decoded)
		case rule.Priority == refusalPriority && rule.Mark == refusedMark:
			expected = append(expected, routingRule{priority: refusalPriority, mark: rule.Mark, mask: dereference(rule.Mask)})
		case rule.Priority >= minDisplacingPriority:
			firstPriority = min(firstPriority, rule.Priority)
		}
	}
	if firstPriority == refusalPriority {
		return nil, actual
	}
	// With a multiple of ruleSpan, a new copy never jumps into the one that it replaces.
	offset := (refusalPriority - firstPriority + 2*ruleSpan - 1) / ruleSpan * ruleSpan
	for index := range expected {
		expected[index].offset = offset
	}
	return expected, actual
}

// reconcileRuleCopies never leaves a lookup of routingTable without the rules that skip it, which would reset exempt connections.
// It repeats its changes as reconcileFamily does.
func reconcileRuleCopies(family int) (err error) {
	orderLookupsLast := func(a, b routingRule) int { return cmp.Compare(a.encode(family).Table, b.encode(family).Table) }
	for range maxRuleRounds {
		rules, listError := netlink.RuleList(family)
		// The kernel lacks the family, or a change has interrupted the list and causes another reconcile.
		if listError != nil {
			break
		}
		expected, actual := planRuleCopies(rules)
		slices.SortStableFunc(expected, orderLookupsLast)
		for _, rule := range expected {
			if !slices.Contains(actual, rule) {
				err = cmp.Or(err, ignoreErrno(netlink.RuleAdd(rule.encode(family)), unix.EEXIST))
			}
		}
		surplus := slices.DeleteFunc(actual, func(rule routingRule) bool { return slices.Contains(expected, rule) })
		slices.SortStableFunc(surplus, orderLookupsLast)
		for _, rule := range slices.Backward(surplus) {
			err = cmp.Or(err, ignoreErrno(netlink.RuleDel(rule.encode(family)), unix.ENOENT))
		}
		if err != nil || len(surplus) == 0 {
			break
		}
	}
	return err
}
