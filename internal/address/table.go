package address

import (
	"cmp"
	"errors"
	"iter"
	"net/netip"
	"slices"
)

// Service is a service's name and ranges.
type Service struct {
	Name   string
	Ranges Ranges
	// IsAddressable says that each dial names a host.
	IsAddressable bool
}

// Table finds the service for a destination among those that one identity may dial. It is immutable.
//
// Of the services that cover a destination, the winner has the most specific address
// (a name before a wildcard, then the longer wildcard or subnet prefix), then the
// narrowest port range. If that leaves several, none wins: they may be the servers of different sites.
type Table struct {
	byName map[string]*Service
	// byFoldedName holds the services of each FoldName.
	byFoldedName map[string][]*Service
	// byPattern lists services in byte order of their names.
	byPattern map[pattern][]*Service
	// prefixLengths lists the distinct lengths of subnets in descending order.
	prefixLengths []int
}

// NewTable indexes services.
func NewTable(services []Service) *Table {
	table := &Table{byName: map[string]*Service{}, byFoldedName: map[string][]*Service{}, byPattern: map[pattern][]*Service{}}
	sorted := slices.SortedFunc(slices.Values(services), func(a, b Service) int { return cmp.Compare(a.Name, b.Name) })
	for index := range sorted {
		service := &sorted[index]
		table.byName[service.Name] = service
		folded := FoldName(service.Name)
		table.byFoldedName[folded] = append(table.byFoldedName[folded], service)
		for _, entry := range service.Ranges.patterns {
			table.byPattern[entry] = append(table.byPattern[entry], service)
			if entry.prefix.IsValid() && !slices.Contains(table.prefixLengths, entry.prefix.Bits()) {
				table.prefixLengths = append(table.prefixLengths, entry.prefix.Bits())
			}
		}
	}
	slices.Sort(table.prefixLengths)
	slices.Reverse(table.prefixLengths)
	return table
}

// FindService returns the service with this exact name or else the only one with the same FoldName, or nil.
func (t *Table) FindService(name string) *Service {
	if matches := t.byFoldedName[FoldName(name)]; t.byName[name] == nil && len(matches) == 1 {
		return matches[0]
	}
	return t.byName[name]
}

// IsAmbiguous reports whether the service's name differs from another's only in what DNS ignores. It then has no name in Zone.
func (t *Table) IsAmbiguous(service string) bool { return len(t.byFoldedName[FoldName(service)]) > 1 }

// Route is the result of a lookup: what to dial.
type Route struct {
	Service string
	// Identity is the name of the host of an addressable service, or "".
	Identity string
	// Destination has a zero Host if the client named only the service.
	Destination Destination
}

// ErrNotCovered is the result of a lookup that matches no service.
var ErrNotCovered = errors.New("no service covers the destination")

// Lookup returns the route to destination. Besides the services' own addresses it knows
// SERVICE.holdfast.internal, and ADDRESS.SERVICE.holdfast.internal for an address of one
// particular service. There an IP address has hyphens for its dots or colons.
// For an addressable service it knows HOST.SERVICE.holdfast.internal, with any HOST.
// Its error is ErrNotCovered or a *TieError.
func (t *Table) Lookup(network string, destination Destination) (Route, error) {
	if route, isFound := t.FindZoneRoute(destination.Host.Name); isFound {
		if route.Destination.Port = destination.Port; !t.Covers(network, route) {
			return Route{}, ErrNotCovered
		}
		return route, nil
	}
	for services := range t.listCandidates(destination.Host) {
		if names := selectNarrowest(services, network, destination.Port); len(names) == 1 {
			return Route{Service: names[0], Destination: destination}, nil
		} else if len(names) > 1 {
			return Route{}, &TieError{Network: network, Destination: destination, Services: names}
		}
	}
	return Route{}, ErrNotCovered
}

// Covers reports whether the service of route, which another Table may have returned, covers its destination.
func (t *Table) Covers(network string, route Route) bool {
	service, host := t.byName[route.Service], route.Destination.Host
	return service != nil && service.Ranges.CoversPort(network, route.Destination.Port) && (host.IsZero() || service.Ranges.CoversHost(host))
}

// HasHost reports whether a service covers host on some port.
func (t *Table) HasHost(host Host) bool {
	for range t.listCandidates(host) {
		return true
	}
	_, isFound := t.FindZoneRoute(host.Name)
	return isFound
}

// ListsName reports whether a service lists a folded name in full.
func (t *Table) ListsName(name string) bool { return len(t.byPattern[pattern{name: name}]) > 0 }

// listCandidates yields the services of each pattern that matches host, most specific first.
func (t *Table) listCandidates(host Host) iter.Seq[[]*Service] {
	return func(yield func([]*Service) bool) {
		visit := func(entry pattern) bool {
			services := t.byPattern[entry]
			return len(services) == 0 || !entry.matches(host) || yield(services)
		}
		if host.IP.IsValid() {
			for _, length := range t.prefixLengths {
				if prefix, err := host.IP.Prefix(length); err == nil && !visit(pattern{prefix: prefix}) {
					return
				}
			}
			return
		}
		if !visit(pattern{name: host.Name}) {
			return
		}
		for offset, character := range host.Name {
			if character == '.' && !visit(pattern{suffix: host.Name[offset:]}) {
				return
			}
		}
	}
}

// ListSubnets returns every subnet and single IP address, sorted.
func (t *Table) ListSubnets() []netip.Prefix {
	var subnets []netip.Prefix
	for entry := range t.byPattern {
		if entry.prefix.IsValid() {
			subnets = append(subnets, entry.prefix)
		}
	}
	slices.SortFunc(subnets, netip.Prefix.Compare)
	return subnets
}
