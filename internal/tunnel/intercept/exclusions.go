package intercept

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/wire/netdial"
)

const (
	// exclusionCheckInterval separates the checks that each exclusion still has its reason.
	exclusionCheckInterval = 5 * time.Second
	// resolvedAddressLifetime is how long an excluded name's address outlasts answers that lack it, as those of round-robin DNS do.
	// It also separates the lookups of an excluded name that has a covered address.
	resolvedAddressLifetime = time.Minute
)

// exclusions holds the names and addresses that are not intercepted, each with its reason. It is safe for concurrent use.
type exclusions struct {
	// mutex guards the fields below, and is a leaf.
	mutex sync.Mutex
	// hosts counts the entries of ownHosts and holds for each host.
	hosts    map[address.Host]int
	ownHosts []address.Host
	holds    []hold
	// nodeHosts holds the name and the addresses of each Node, and whether a node has answered there. Only those are excluded.
	nodeHosts map[address.Host]bool
	// resolved holds the time at which each address of an excluded name was last in an answer.
	resolved      map[string]map[netip.Addr]time.Time
	searchDomains []string
}

// hold excludes a host for a request, or until a restarted tunnel has checked it.
type hold struct {
	host     address.Host
	isNeeded func() bool
}

func newExclusions() *exclusions {
	return &exclusions{hosts: map[address.Host]int{}, resolved: map[string]map[netip.Addr]time.Time{}}
}

func parseExcludedHost(text string) address.Host {
	if ip, err := netip.ParseAddr(text); err == nil {
		return address.Host{IP: ip.Unmap().WithZone("")}
	}
	return address.Host{Name: address.FoldName(text)}
}

// addReasons reports whether host has gained its first reason or lost its last.
func (e *exclusions) addReasons(host address.Host, delta int) (isChanged bool) {
	if e.hosts[host] += delta; e.hosts[host] > 0 {
		return e.hosts[host] == delta
	}
	delete(e.hosts, host)
	delete(e.resolved, host.Name)
	return true
}

// SetOwnHosts replaces the hosts of the previous call.
func (e *exclusions) SetOwnHosts(hosts []string) (isChanged bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	previous := e.ownHosts
	e.ownHosts = make([]address.Host, len(hosts))
	for index, text := range hosts {
		e.ownHosts[index] = parseExcludedHost(text)
		isChanged = e.addReasons(e.ownHosts[index], 1) || isChanged
	}
	for _, host := range previous {
		isChanged = e.addReasons(host, -1) || isChanged
	}
	return isChanged
}

// SetNodeHosts replaces nodeHosts, and reports whether the routes or the name filter may have to change.
func (e *exclusions) SetNodeHosts(hosts map[address.Host]bool) (isChanged bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isChanged = !maps.Equal(hosts, e.nodeHosts)
	e.nodeHosts = hosts
	return isChanged
}

// IsOwnName reports whether name is excluded for a reason other than being a node's.
func (e *exclusions) IsOwnName(name string) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.hosts[address.Host{Name: name}] > 0
}

// IsNodeAddress reports whether a node is listed at ip, whether or not it has answered.
func (e *exclusions) IsNodeAddress(ip netip.Addr) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	_, isListed := e.nodeHosts[address.Host{IP: ip}]
	return isListed
}

func (e *exclusions) isExcluded(host address.Host) bool {
	return e.hosts[host] > 0 || e.nodeHosts[host]
}

// listHosts returns the excluded hosts, or else the nodes' hosts that are not.
func (e *exclusions) listHosts(isExcluded bool) []address.Host {
	hosts := slices.AppendSeq(slices.Collect(maps.Keys(e.hosts)), maps.Keys(e.nodeHosts))
	return slices.DeleteFunc(hosts, func(host address.Host) bool { return e.isExcluded(host) != isExcluded })
}

// AddHold excludes host until isNeeded returns false in a call of DropEndedHolds.
func (e *exclusions) AddHold(host address.Host, isNeeded func() bool) (isChanged bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.holds = append(e.holds, hold{host, isNeeded})
	return e.addReasons(host, 1)
}

func (e *exclusions) DropEndedHolds() (isChanged bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.holds = slices.DeleteFunc(e.holds, func(entry hold) bool {
		hasEnded := !entry.isNeeded()
		isChanged = hasEnded && e.addReasons(entry.host, -1) || isChanged
		return hasEnded
	})
	return isChanged
}

func (e *exclusions) SetSearchDomains(domains []string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.searchDomains = domains
}

// FindName returns the excluded name for which a resolver asks with a folded name, or "".
func (e *exclusions) FindName(queried string) string {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isExcluded(address.Host{Name: queried}) {
		return queried
	}
	for _, domain := range e.searchDomains {
		if name, found := strings.CutSuffix(queried, "."+domain); found && e.isExcluded(address.Host{Name: name}) {
			return name
		}
	}
	return ""
}

// IsListedName reports whether a resolver asks with a folded name for an excluded name or a node's.
func (e *exclusions) IsListedName(queried string) bool {
	return slices.Contains(e.ListQueriedNames(true), queried) || slices.Contains(e.ListQueriedNames(false), queried)
}

// ListQueriedNames returns the sorted names for which FindName has a result, or else those for which it would once every node has answered.
func (e *exclusions) ListQueriedNames(isExcluded bool) (names []string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, host := range e.listHosts(isExcluded) {
		if host.Name == "" {
			continue
		}
		names = append(names, host.Name)
		for _, domain := range e.searchDomains {
			names = append(names, host.Name+"."+domain)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// RecordAnswer takes the addresses of an excluded name that is not only a node's. They replace older ones of the same IP version.
func (e *exclusions) RecordAnswer(name string, addresses []netip.Addr) (changed []netip.Addr) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.hosts[address.Host{Name: name}] == 0 {
		return nil
	}
	if e.resolved[name] == nil {
		e.resolved[name] = map[netip.Addr]time.Time{}
	}
	answeredAt := e.resolved[name]
	for _, ip := range addresses {
		if ip = ip.Unmap().WithZone(""); answeredAt[ip].IsZero() {
			changed = append(changed, ip)
		}
		answeredAt[ip] = time.Now()
	}
	for older := range answeredAt {
		if isSuperseded(older, answeredAt[older], addresses) {
			delete(answeredAt, older)
			changed = append(changed, older)
		}
	}
	return changed
}

// isSuperseded reports whether a name's address that was last in an answer at answeredAt gives way to the addresses of a new one.
func isSuperseded(older netip.Addr, answeredAt time.Time, addresses []netip.Addr) bool {
	hasSameVersion := func(ip netip.Addr) bool { return ip.Unmap().Is4() == older.Is4() }
	return time.Since(answeredAt) >= resolvedAddressLifetime && slices.ContainsFunc(addresses, hasSameVersion)
}

// ListNamesToResolve returns the excluded names that have no known address, or one in subnets.
func (e *exclusions) ListNamesToResolve(subnets []netip.Prefix) (names []string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for host := range e.hosts {
		addresses := slices.Collect(maps.Keys(e.resolved[host.Name]))
		if host.Name != "" && (len(addresses) == 0 || containsAnyAddress(subnets, addresses)) {
			names = append(names, host.Name)
		}
	}
	return names
}

func (e *exclusions) ListAddresses() (addresses []netip.Addr) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, host := range e.listHosts(true) {
		if host.IP.IsValid() {
			addresses = append(addresses, host.IP)
		}
		addresses = slices.AppendSeq(addresses, maps.Keys(e.resolved[host.Name]))
	}
	return addresses
}

// ExcludeWhile keeps a name or an address from being intercepted until isNeeded returns false, which must not block.
// The routes have changed when it returns.
func (t *Tunnel) ExcludeWhile(text string, isNeeded func() bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if host := parseExcludedHost(text); t.exclusions.AddHold(host, isNeeded) && containsAddress(t.subnets, host.IP) {
		t.reconcileRoutes()
	}
}

// excludeAnswer keeps the addresses of an excluded name from being intercepted. The routes have changed when it returns,
// unless the name is only a node's, whose new address must be verified first. It returns false for such a name if none of addresses is verified.
func (t *Tunnel) excludeAnswer(name string, addresses []netip.Addr) (isTrusted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isTrusted = t.exclusions.IsOwnName(name)
	for _, watch := range t.nodes {
		if watch.host.Name != name {
			continue
		}
		if watch.recordAnswer(addresses) {
			notify(watch.checkRequests)
		}
		isTrusted = isTrusted || slices.ContainsFunc(addresses, func(ip netip.Addr) bool { return watch.addresses[ip].isVerified })
	}
	if containsAnyAddress(t.subnets, t.exclusions.RecordAnswer(name, addresses)) {
		t.reconcileRoutes()
	}
	return isTrusted
}

// loadOwnHosts keeps the last result of options.ListOwnHosts if that fails.
func (t *Tunnel) loadOwnHosts() (isChanged bool) {
	if t.options.ListOwnHosts == nil {
		return false
	}
	hosts, nodes, err := t.options.ListOwnHosts()
	if err != nil {
		return false
	}
	isChanged = t.exclusions.SetOwnHosts(hosts)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setNodes(nodes)
	return isChanged
}

// updateExclusions ends the exclusions whose reason has gone, and adds those of new hosts.
func (t *Tunnel) updateExclusions() {
	areHostsChanged := t.loadOwnHosts()
	if areHostsChanged {
		notify(t.lookupRequests)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.exclusions.DropEndedHolds() || areHostsChanged {
		t.reconcileRoutes()
		t.reconcileResolver()
	}
}

// resolveExcludedNames finds the addresses that other programs may have got without the tunnel's DNS server.
func (t *Tunnel) resolveExcludedNames(ctx context.Context) {
	defer t.hasResolvedNames.Store(true)
	t.mutex.Lock()
	subnets := t.subnets
	t.mutex.Unlock()
	if len(subnets) == 0 {
		return
	}
	for _, name := range t.exclusions.ListNamesToResolve(subnets) {
		if addresses, err := netdial.Resolver.LookupNetIP(ctx, "ip", name); err == nil {
			t.excludeAnswer(name, addresses)
		}
	}
}
