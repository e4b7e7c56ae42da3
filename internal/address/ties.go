package address

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
)

// maxNamedServices bounds the names in the description of a tie.
const maxNamedServices = 4

// TieError is the result of a lookup that several services match equally well.
type TieError struct {
	Network     string
	Destination Destination
	// Services has at least two names, in byte order.
	Services []string
}

func (e *TieError) Error() string {
	label := e.Destination.Host.Name
	if ip := e.Destination.Host.IP; ip.IsValid() {
		label = strings.NewReplacer(".", "-", ":", "-").Replace(ip.StringExpanded())
	}
	return fmt.Sprintf("destination %s/%s is covered equally by %s: select one with ADDRESS.SERVICE.%s, such as %s.%s.%s",
		e.Network, e.Destination, formatServices(e.Services), Zone, label, e.Services[0], Zone)
}

func formatServices(names []string) string {
	if len(names) > maxNamedServices {
		return fmt.Sprintf("services %s and %d more", strings.Join(names[:maxNamedServices-1], ", "), len(names)-maxNamedServices+1)
	}
	return fmt.Sprintf("services %s and %s", strings.Join(names[:len(names)-1], ", "), names[len(names)-1])
}

// selectNarrowest returns the names of the services whose range around port is the narrowest. The entries of one service must be adjacent.
func selectNarrowest(services []*Service, network string, port uint16) (names []string) {
	var leastWidth uint16
	for _, service := range services {
		switch ports, found := service.Ranges.findPortRange(network, port); {
		case !found:
		case len(names) == 0 || ports.width() < leastWidth:
			names, leastWidth = append(names[:0], service.Name), ports.width()
		case ports.width() == leastWidth && names[len(names)-1] != service.Name:
			names = append(names, service.Name)
		}
	}
	return names
}

// Tie is an entry of addresses that several services list, with one of the ports on which none of them wins.
type Tie struct {
	Address string
	Network string
	Port    uint16
	// Services has at least two names, in byte order.
	Services []string
}

func (t Tie) String() string {
	return fmt.Sprintf("%s cover %s equally, as on %s/%d", formatServices(t.Services), t.Address, t.Network, t.Port)
}

// FindTies returns one Tie for each address at which services tie, sorted by Address.
func FindTies(services []*Service) (ties []Tie) {
	for entry, sharers := range groupSharedPatterns(services) {
		claims := listClaims(sharers)
		for overlap := range claims.listOverlaps() {
			if port, found := claims.findUnclaimedPort(overlap); found {
				names := selectNarrowest(sharers, overlap.Network, port)
				slices.Sort(names)
				ties = append(ties, Tie{Address: entry.String(), Network: overlap.Network, Port: port, Services: names})
				break
			}
		}
	}
	slices.SortFunc(ties, func(a, b Tie) int { return cmp.Compare(a.Address, b.Address) })
	return ties
}

// SelectTieCandidates returns, in no order, the services that can affect FindTies of any subset of services.
func SelectTieCandidates(services []*Service) []*Service {
	candidates := map[*Service]bool{}
	for _, sharers := range groupSharedPatterns(services) {
		for range listClaims(sharers).listOverlaps() {
			for _, service := range sharers {
				candidates[service] = true
			}
			break
		}
	}
	return slices.Collect(maps.Keys(candidates))
}

// groupSharedPatterns returns the services of each pattern that is listed more than once.
func groupSharedPatterns(services []*Service) map[pattern][]*Service {
	groups := map[pattern][]*Service{}
	for _, service := range services {
		for _, entry := range service.Ranges.patterns {
			groups[entry] = append(groups[entry], service)
		}
	}
	maps.DeleteFunc(groups, func(_ pattern, sharers []*Service) bool { return len(sharers) < 2 })
	return groups
}

// portClaim is one port range of one service.
type portClaim struct {
	PortRange
	service *Service
}

// portClaims holds the ranges of the services of one pattern, sorted by network and first port.
type portClaims []portClaim

func listClaims(services []*Service) (claims portClaims) {
	for _, service := range services {
		for _, ports := range service.Ranges.ports {
			claims = append(claims, portClaim{ports, service})
		}
	}
	slices.SortFunc(claims, func(a, b portClaim) int {
		return cmp.Or(cmp.Compare(a.Network, b.Network), cmp.Compare(a.First, b.First))
	})
	return claims
}

// portOverlap holds the ports that two services claim with ranges of claimWidth.
type portOverlap struct {
	PortRange
	claimWidth uint16
}

// listOverlaps compares each claim with the last one of its width. Any other overlap lies within one of those.
func (c portClaims) listOverlaps() iter.Seq[portOverlap] {
	return func(yield func(portOverlap) bool) {
		lastByWidth := map[uint16]portClaim{}
		var lastYielded portOverlap
		for _, claim := range c {
			last := lastByWidth[claim.width()]
			lastByWidth[claim.width()] = claim
			overlap := portOverlap{PortRange{claim.Network, claim.First, last.Last}, claim.width()}
			if last.service == claim.service || !last.contains(claim.Network, claim.First) || overlap == lastYielded {
				continue
			}
			if lastYielded = overlap; !yield(overlap) {
				return
			}
		}
	}
}

// findUnclaimedPort returns the first port of overlap that no narrower range contains.
func (c portClaims) findUnclaimedPort(overlap portOverlap) (port uint16, found bool) {
	port = overlap.First
	for _, claim := range c {
		if claim.width() < overlap.claimWidth && claim.contains(overlap.Network, port) {
			if claim.Last >= overlap.Last {
				return 0, false
			}
			port = claim.Last + 1
		}
	}
	return port, true
}
