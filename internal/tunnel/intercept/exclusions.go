package intercept

import (
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
)

// resolvedAddressLifetime is how long an excluded name's address outlasts answers that lack it, as those of round-robin DNS do.
// It also separates the lookups of an excluded name that has a covered address.
const resolvedAddressLifetime = time.Minute

// exclusions holds the exemptions, each with its reason, and the addresses of their names. It is safe for concurrent use.
type exclusions struct {
	// mutex guards the fields below, and is a leaf.
	mutex           sync.Mutex
	ownHosts, nodes []exemption
	holds           []hold
	// resolved has a key for the name of each exemption, and the time at which each of its addresses was last in an answer.
	resolved      map[string]map[netip.Addr]time.Time
	searchDomains []string
}

// hold is an exemption for the whole run, a request or a connection, or until a restarted tunnel has resolved its names.
type hold struct {
	exemption
	isNeeded func() bool
}

func newExclusions() *exclusions {
	return &exclusions{resolved: map[string]map[netip.Addr]time.Time{}}
}

func (e *exclusions) listAll() []exemption {
	all := slices.Concat(e.ownHosts, e.nodes)
	for _, held := range e.holds {
		all = append(all, held.exemption)
	}
	return all
}

// updateNames follows each change of the exemptions.
func (e *exclusions) updateNames() {
	previous := e.resolved
	e.resolved = map[string]map[netip.Addr]time.Time{}
	for _, entry := range e.listAll() {
		if addresses, found := previous[entry.name]; found {
			e.resolved[entry.name] = addresses
		} else if entry.name != "" {
			e.resolved[entry.name] = map[netip.Addr]time.Time{}
		}
	}
}

func (e *exclusions) replace(held *[]exemption, next []exemption) (isChanged bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isChanged, *held = !slices.Equal(*held, next), next
	e.updateNames()
	return isChanged
}

// SetOwnHosts replaces the hosts of the previous call. Each has a form that parseExemption takes.
func (e *exclusions) SetOwnHosts(hosts []string) (isChanged bool) {
	return e.replace(&e.ownHosts, parseExemptions(hosts))
}

// SetNodes replaces the exemptions of the previous call.
func (e *exclusions) SetNodes(nodes []exemption) (isChanged bool) { return e.replace(&e.nodes, nodes) }

// AddHold adds an exemption until isNeeded returns false in a call of DropEndedHolds.
func (e *exclusions) AddHold(added exemption, isNeeded func() bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.holds = append(e.holds, hold{added, isNeeded})
	e.updateNames()
}

// DropEndedHolds reports whether it has dropped a name, or an address in subnets.
func (e *exclusions) DropEndedHolds(subnets []netip.Prefix) (isChanged bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.holds = slices.DeleteFunc(e.holds, func(entry hold) bool {
		hasEnded := !entry.isNeeded()
		isChanged = isChanged || hasEnded && (entry.name != "" || slices.ContainsFunc(subnets, entry.subnet.Overlaps))
		return hasEnded
	})
	e.updateNames()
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
	if e.resolved[queried] != nil {
		return queried
	}
	for _, domain := range e.searchDomains {
		if name, found := strings.CutSuffix(queried, "."+domain); found && e.resolved[name] != nil {
			return name
		}
	}
	return ""
}

// ListQueriedNames returns the sorted names for which FindName has a result.
func (e *exclusions) ListQueriedNames() (names []string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for name := range e.resolved {
		names = append(names, name)
		for _, domain := range e.searchDomains {
			names = append(names, name+"."+domain)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// RecordAnswer takes the addresses of an excluded name. They replace older ones of the same IP version.
func (e *exclusions) RecordAnswer(name string, addresses []netip.Addr) (changed []netip.Addr) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	answeredAt := e.resolved[name]
	if answeredAt == nil {
		return nil
	}
	for _, ip := range addresses {
		if ip = ip.Unmap().WithZone(""); answeredAt[ip].IsZero() {
			changed = append(changed, ip)
		}
		answeredAt[ip] = time.Now()
	}
	for older := range answeredAt {
		hasSameVersion := func(ip netip.Addr) bool { return ip.Unmap().Is4() == older.Is4() }
		if time.Since(answeredAt[older]) >= resolvedAddressLifetime && slices.ContainsFunc(addresses, hasSameVersion) {
			delete(answeredAt, older)
			changed = append(changed, older)
		}
	}
	return changed
}

// ListNamesToResolve returns the excluded names that have no known address, or one in subnets.
func (e *exclusions) ListNamesToResolve(subnets []netip.Prefix) (names []string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for name, answeredAt := range e.resolved {
		if len(answeredAt) == 0 || containsAnyAddress(subnets, slices.Collect(maps.Keys(answeredAt))) {
			names = append(names, name)
		}
	}
	return names
}

// ListExemptions returns the exemptions with each name replaced by its known addresses.
func (e *exclusions) ListExemptions() (exempt []exemption) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, entry := range e.listAll() {
		if entry.name == "" {
			exempt = append(exempt, entry)
		} else if !entry.isNameOnly {
			for ip := range e.resolved[entry.name] {
				exempt = append(exempt, entry.withAddress(ip))
			}
		}
	}
	return exempt
}

// MayResolveTo reports whether ListExemptions would have earlier if a name had its address.
func (e *exclusions) MayResolveTo(earlier exemption) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.ContainsFunc(e.listAll(), func(entry exemption) bool {
		return entry.name != "" && !entry.isNameOnly && entry.withAddress(earlier.subnet.Addr()) == earlier
	})
}
