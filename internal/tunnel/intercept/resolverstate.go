package intercept

import (
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
)

// resolverVersion is the version of resolverState and of the messages that carry it.
const resolverVersion = 1

// resolverState is what a tunnel tells its resolver process, which saves it for its own restart.
type resolverState struct {
	Version   int            `json:"version"`
	Interface string         `json:"interface"`
	Range     netip.Prefix   `json:"range"`
	DNSListen netip.AddrPort `json:"dns_listen"`
	Rank      uint32         `json:"rank"`
	Coverage  dnsCoverage    `json:"coverage"`
	// Routing is nil in the state of an older release.
	Routing *savedRouting `json:"routing,omitempty"`
}

// savedRouting is what the routes and rules of a stopped tunnel need beside its dnsCoverage.
type savedRouting struct {
	// ViewIndex is the index in the log of ClusterID up to which the tunnel has covered the services.
	ClusterID string `json:"cluster_id,omitempty"`
	ViewIndex uint64 `json:"view_index,omitempty"`
	// Subnets is Tunnel.subnets, which includes the machine's LANs. An older release omits it.
	Subnets []netip.Prefix `json:"subnets,omitempty"`
	// Exempt omits the name servers and the tunnel's own connections. It has the form that parseExemption takes.
	Exempt []string `json:"exempt,omitempty"`
	// UDPServers is Options.UDPServers.
	UDPServers []string `json:"udp_servers,omitempty"`
	// NAT64Prefixes is nat64State.saved.
	NAT64Prefixes nat64Prefixes `json:"nat64_prefixes,omitempty"`
}

// hasSameServer reports whether other differs at most in what it covers.
func (s *resolverState) hasSameServer(other *resolverState) bool {
	return s.Range == other.Range && s.DNSListen == other.DNSListen && s.Rank == other.Rank
}

// findNewerView returns what s covers as a view without services, if that is newer than views. s may be nil.
func (s *resolverState) findNewerView(clusterID string, views knownViews) *View {
	if s == nil || s.Routing == nil || s.Routing.ClusterID != clusterID || s.Routing.ViewIndex <= views.getCoveredIndex() {
		return nil
	}
	addresses := slices.Clone(s.Coverage.Names)
	for _, domain := range s.Coverage.WildcardDomains {
		addresses = append(addresses, "*."+domain)
	}
	for _, subnet := range s.Routing.Subnets {
		addresses = append(addresses, subnet.String())
	}
	view := &View{Index: s.Routing.ViewIndex}
	for _, text := range addresses {
		view.Services = append(view.Services, Service{Addresses: []string{text}})
	}
	return view
}

// savedCoverage is the coverageSource of the resolver process. It assigns no address: only the tunnel may.
type savedCoverage struct {
	current    atomic.Pointer[dnsCoverage]
	searchList *atomic.Pointer[searchList]
}

func hasSortedName(names []string, name string) bool {
	_, found := slices.BinarySearch(names, name)
	return found
}

func (*savedCoverage) hasServices() bool { return false }

func (c *savedCoverage) isListedName(name string) bool {
	coverage := c.current.Load()
	for domain, hasParent := name, true; hasParent; {
		if _, domain, hasParent = strings.Cut(domain, "."); hasSortedName(coverage.WildcardDomains, domain) {
			return true
		}
	}
	return hasSortedName(coverage.Names, name)
}

func (c *savedCoverage) findExcludedName(queried string) string {
	everyName := searchList{domains: c.searchList.Load().domains, ndots: unlimitedDots}
	for _, name := range append([]string{queried}, everyName.listShortNames(queried)...) {
		if hasSortedName(c.current.Load().ExcludedNames, name) {
			return name
		}
	}
	return ""
}

// excludeAnswer does nothing, because only the tunnel changes what is routed.
func (*savedCoverage) excludeAnswer(string, []netip.Addr) {}

func (c *savedCoverage) getAddressCoverage() addressCoverage { return c.current.Load().addressCoverage }

func (*savedCoverage) assignAddress(netip.Addr, []string) (netip.Addr, error) {
	return netip.Addr{}, errNoAddress
}

func (*savedCoverage) findAssignedName(netip.Addr) string { return "" }
