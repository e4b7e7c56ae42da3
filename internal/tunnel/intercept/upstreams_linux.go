package intercept

import (
	"cmp"
	"errors"
	"maps"
	"net/netip"
	"os"
	"slices"
	"strconv"

	"github.com/godbus/dbus/v5"
	"github.com/vishvananda/netlink"
)

// upstreams describes where systemd-resolved would send queries without any tunnel.
type upstreams struct {
	// defaults serve the names that are in no domain of byDomain.
	defaults []scope
	byDomain map[string][]scope
	// tunnels is nameServers.tunnels.
	tunnels map[string][]nameServer
	// all holds each destination of a query in clear, also on a link that is down.
	all           []nameServer
	searchDomains []string
	// dnssecMode and trustAnchors are the global DNSSEC= and the global negative trust anchors.
	dnssecMode   string
	trustAnchors []string
	// isFallback is set if defaults holds FallbackDNS, which systemd-resolved stops using once the tunnel's device has a server.
	isFallback bool
}

// busProperties holds the properties of the manager or of a link.
type busProperties map[string]dbus.Variant

// busServer is an entry of a link's property DNSEx.
type busServer struct {
	Family  int32
	Address []byte
	Port    uint16
	Name    string
}

// managerServer is an entry of the manager's property DNSEx. The LinkIndex of an address on loopback is that of loopback, whichever link has the server.
type managerServer struct {
	LinkIndex, Family int32
	Address           []byte
	Port              uint16
	Name              string
}

type managerDomain struct {
	LinkIndex     int32
	Name          string
	IsRoutingOnly bool
}

// resolvedSettings holds the properties of the manager, and of each other link that has servers or domains.
type resolvedSettings struct {
	manager busProperties
	links   map[int32]busProperties
}

// ReadUpstreams returns the zero value unless systemd-resolved has run, and only the servers of its file unless it has answered.
func (l *resolvedLink) ReadUpstreams() upstreams {
	content, err := os.ReadFile(resolvedUpstreamPath)
	if err != nil {
		return upstreams{}
	}
	if settings, err := l.readSettings(); err == nil {
		l.settings = settings
	}
	isLoop := func(server nameServer) bool { return isResolvedListener(server) || server.Addr() == l.server }
	result := l.settings.buildUpstreams(isLoop)
	var listed scope
	for _, server := range parseNameServers(string(content)) {
		listed = append(listed, newNameServer(server, 0))
	}
	listed = slices.DeleteFunc(listed, isLoop)
	if l.settings.manager == nil {
		result.defaults = []scope{listed}
	}
	result.all = appendMissing(result.all, listed...)
	return result
}

func (l *resolvedLink) readSettings() (resolvedSettings, error) {
	settings := resolvedSettings{links: map[int32]busProperties{}}
	if err := l.connect(); err != nil {
		return resolvedSettings{}, err
	}
	if err := l.call(resolvedManager, getAllProperties, resolvedService+".Manager").Store(&settings.manager); err != nil {
		return resolvedSettings{}, err
	}
	var linkIndexes []int32
	for _, server := range settings.manager.decodeManagerServers("DNS") {
		linkIndexes = appendMissing(linkIndexes, server.LinkIndex)
	}
	for _, domain := range decodeProperty[managerDomain](settings.manager, "Domains") {
		linkIndexes = appendMissing(linkIndexes, domain.LinkIndex)
	}
	for _, linkIndex := range linkIndexes {
		if linkIndex == 0 || isTunnelDevice(int(linkIndex)) {
			continue
		}
		// Any other error means that the link has vanished.
		properties, err := l.readLink(linkIndex)
		if errors.Is(err, errBusTimeout) {
			return resolvedSettings{}, err
		}
		settings.links[linkIndex] = properties
	}
	return settings, nil
}

// buildUpstreams makes a scope of each link's servers, and one of the global servers, which are the manager's without those.
func (s resolvedSettings) buildUpstreams(isLoop func(nameServer) bool) upstreams {
	const dnsScopeBit = 1
	result, scopes := upstreams{byDomain: map[string][]scope{}, tunnels: map[string][]nameServer{}}, map[int32]scope{}
	result.dnssecMode, _ = s.manager["DNSSEC"].Value().(string)
	result.trustAnchors = s.manager.listNegativeTrustAnchors()
	addScope := func(linkIndex int32, properties busProperties, entries []managerServer) {
		var servers scope
		for _, entry := range entries {
			if server := entry.toNameServer(properties); server.IsValid() && !isLoop(server) {
				server.dnssec = properties.decodeDNSSEC(linkIndex)
				servers = append(servers, server)
				result.all = appendMissing(result.all, nameServer{AddrPort: server.AddrPort, linkIndex: server.linkIndex})
			}
		}
		if mask, isKnown := properties["ScopesMask"].Value().(uint64); len(servers) == 0 || isKnown && mask&dnsScopeBit == 0 {
			return
		}
		if scopes[linkIndex] = servers; properties["DefaultRoute"].Value() != false {
			result.defaults = append(result.defaults, servers)
		}
	}
	global := slices.DeleteFunc(s.manager.decodeManagerServers("DNS"), func(entry managerServer) bool { return isTunnelDevice(int(entry.LinkIndex)) })
	result.isFallback = len(global) == 0
	for _, linkIndex := range slices.Sorted(maps.Keys(s.links)) {
		entries := s.links[linkIndex].decodeLinkServers(linkIndex)
		addScope(linkIndex, s.links[linkIndex], entries)
		for _, entry := range entries {
			if index := slices.IndexFunc(global, entry.isListedAs); index >= 0 {
				global = slices.Delete(global, index, index+1)
			}
		}
	}
	if result.isFallback {
		global = s.manager.decodeManagerServers("FallbackDNS")
	}
	addScope(0, s.manager, global)
	result.isFallback = result.isFallback && len(result.defaults) > 0
	tunnels := map[int32]nameServer{}
	for _, entry := range s.manager.decodeManagerServers("DNS") {
		if server := entry.toNameServer(nil); isTunnelDevice(int(entry.LinkIndex)) && !isLoop(server) {
			tunnels[entry.LinkIndex] = server
		}
	}
	for _, domain := range decodeProperty[managerDomain](s.manager, "Domains") {
		if server, found := tunnels[domain.LinkIndex]; found {
			result.tunnels[foldName(domain.Name)] = append(result.tunnels[foldName(domain.Name)], server)
		}
		if !domain.IsRoutingOnly {
			result.searchDomains = append(result.searchDomains, domain.Name)
		}
		if name, servers := foldName(domain.Name), scopes[domain.LinkIndex]; len(servers) > 0 {
			result.byDomain[name] = append(result.byDomain[name], servers)
		}
	}
	return result
}

// decodeDNSSEC takes the properties of the link with linkIndex, or the manager's for 0.
func (p busProperties) decodeDNSSEC(linkIndex int32) dnssecSettings {
	mode := p["DNSSEC"].Value()
	if mode != "yes" && mode != "allow-downgrade" {
		return dnssecSettings{}
	}
	return dnssecSettings{isEnabled: true, isRequired: mode == "yes", linkIndex: linkIndex}
}

func (p busProperties) listNegativeTrustAnchors() (domains []string) {
	for _, domain := range decodeProperty[string](p, "DNSSECNegativeTrustAnchors") {
		domains = append(domains, foldName(domain))
	}
	return domains
}

// decodeProperty returns nil for a property that is missing or has another type.
func decodeProperty[Entry any](properties busProperties, name string) (entries []Entry) {
	if property, found := properties[name]; !found || property.Store(&entries) != nil {
		return nil
	}
	return entries
}

// decodeManagerServers takes the name of the property that has no ports, which is the only one before version 246.
func (p busProperties) decodeManagerServers(name string) []managerServer {
	servers := decodeProperty[managerServer](p, name+"Ex")
	if len(servers) > 0 {
		return servers
	}
	for _, entry := range decodeProperty[struct {
		LinkIndex, Family int32
		Address           []byte
	}](p, name) {
		servers = append(servers, managerServer{LinkIndex: entry.LinkIndex, Address: entry.Address})
	}
	return servers
}

func (p busProperties) decodeLinkServers(linkIndex int32) (servers []managerServer) {
	for _, entry := range decodeProperty[busServer](p, "DNSEx") {
		servers = append(servers, managerServer{linkIndex, entry.Family, entry.Address, entry.Port, entry.Name})
	}
	if len(servers) > 0 {
		return servers
	}
	for _, entry := range decodeProperty[linkServer](p, "DNS") {
		servers = append(servers, managerServer{LinkIndex: linkIndex, Address: entry.Address})
	}
	return servers
}

// isListedAs reports whether listed is the manager's entry for a link's server.
func (s managerServer) isListedAs(listed managerServer) bool {
	return slices.Equal(s.Address, listed.Address) && s.Port == listed.Port && (s.LinkIndex == listed.LinkIndex || listed.LinkIndex == loopbackIndex)
}

// toNameServer takes the properties of the server's link, or the manager's for a global one.
func (s managerServer) toNameServer(properties busProperties) nameServer {
	const defaultTLSPort = 853
	ip, _ := netip.AddrFromSlice(s.Address)
	if ip.IsLinkLocalUnicast() && s.LinkIndex != 0 {
		ip = ip.WithZone(strconv.Itoa(int(s.LinkIndex)))
	}
	server := newNameServer(netip.AddrPortFrom(ip.Unmap(), cmp.Or(s.Port, dnsPort)), int(s.LinkIndex))
	if mode := properties["DNSOverTLS"].Value(); mode == "yes" || mode == "opportunistic" {
		server.tls = tlsSettings{cmp.Or(s.Port, defaultTLSPort), s.Name, mode != "yes"}
	}
	return server
}

// newNameServer takes the server's link from the zone of its address, if that has one. A linkIndex of 0 stands for any link.
func newNameServer(server netip.AddrPort, linkIndex int) nameServer {
	if zone := server.Addr().Zone(); zone != "" {
		linkIndex, _ = strconv.Atoi(zone)
		if link, err := netlink.LinkByName(zone); err == nil {
			linkIndex = link.Attrs().Index
		}
	}
	if linkIndex == 0 || isRoutedThrough(server.Addr(), linkIndex) {
		return nameServer{AddrPort: server}
	}
	return nameServer{AddrPort: server, linkIndex: linkIndex}
}

func isTunnelDevice(linkIndex int) bool {
	link, err := netlink.LinkByIndex(linkIndex)
	return err == nil && link.Attrs().Group == deviceGroup
}

// isRoutedThrough reports whether a socket reaches ip as one would that is bound to linkIndex.
func isRoutedThrough(ip netip.Addr, linkIndex int) bool {
	routes, _ := netlink.RouteGet(ip.AsSlice())
	return len(routes) > 0 && (routes[0].LinkIndex == linkIndex || routes[0].LinkIndex == loopbackIndex)
}
