package intercept

import (
	"cmp"
	"net/netip"
	"os"
	"slices"
	"strconv"

	"github.com/godbus/dbus/v5"
	"github.com/vishvananda/netlink"
)

// upstreams describes where systemd-resolved would send queries without any tunnel.
type upstreams struct {
	// defaults serve the names that are in no domain of byDomain. all includes them.
	defaults, all []netip.AddrPort
	byDomain      map[string][]netip.AddrPort
	// linkIndexes holds a server's link if the routes lead elsewhere.
	linkIndexes   map[netip.AddrPort]int
	searchDomains []string
}

// managerServer is an entry of the property DNSEx.
type managerServer struct {
	LinkIndex, Family int32
	Address           []byte
	Port              uint16
	Name              string
}

// ReadUpstreams returns the zero value unless systemd-resolved has run, and only the defaults unless it answers.
func (l *resolvedLink) ReadUpstreams() upstreams {
	content, err := os.ReadFile(resolvedUpstreamPath)
	if err != nil {
		return upstreams{}
	}
	isLoop := func(server netip.AddrPort) bool { return server == resolvedStub || server.Addr() == l.server }
	defaults := slices.DeleteFunc(parseNameServers(string(content)), isLoop)
	result := upstreams{defaults, slices.Clone(defaults), map[string][]netip.AddrPort{}, map[netip.AddrPort]int{}, nil}
	var properties map[string]dbus.Variant
	if l.connect() == nil {
		_ = l.call(resolvedManager, getAllProperties, resolvedService+".Manager").Store(&properties)
	}
	byLink, isRouted := map[int32][]netip.AddrPort{}, map[netip.AddrPort]bool{}
	for _, entry := range decodeServers(properties) {
		server, linkIndex := entry.toAddrPort(), int(entry.LinkIndex)
		if !server.IsValid() || isLoop(server) || isTunnelDevice(linkIndex) {
			continue
		}
		byLink[entry.LinkIndex] = append(byLink[entry.LinkIndex], server)
		result.all = appendMissing(result.all, server)
		result.linkIndexes[server] = linkIndex
		if isRouted[server] = isRouted[server] || isRoutedThrough(server.Addr(), linkIndex); isRouted[server] {
			delete(result.linkIndexes, server)
		}
	}
	for _, domain := range decodeProperty[struct {
		LinkIndex     int32
		Name          string
		IsRoutingOnly bool
	}](properties, "Domains") {
		if !domain.IsRoutingOnly {
			result.searchDomains = append(result.searchDomains, domain.Name)
		}
		if name, servers := foldName(domain.Name), byLink[domain.LinkIndex]; len(servers) > 0 {
			result.byDomain[name] = appendMissing(result.byDomain[name], servers...)
		}
	}
	return result
}

// decodeProperty returns nil for a property that is missing or has another type.
func decodeProperty[Entry any](properties map[string]dbus.Variant, name string) (entries []Entry) {
	if property, found := properties[name]; !found || property.Store(&entries) != nil {
		return nil
	}
	return entries
}

func decodeServers(properties map[string]dbus.Variant) []managerServer {
	servers := decodeProperty[managerServer](properties, "DNSEx")
	if len(servers) > 0 {
		return servers
	}
	// Before version 246 a server has no port.
	for _, entry := range decodeProperty[struct {
		LinkIndex, Family int32
		Address           []byte
	}](properties, "DNS") {
		servers = append(servers, managerServer{LinkIndex: entry.LinkIndex, Address: entry.Address})
	}
	return servers
}

func (s managerServer) toAddrPort() netip.AddrPort {
	ip, _ := netip.AddrFromSlice(s.Address)
	if ip.IsLinkLocalUnicast() && s.LinkIndex != 0 {
		ip = ip.WithZone(strconv.Itoa(int(s.LinkIndex)))
	}
	return netip.AddrPortFrom(ip.Unmap(), cmp.Or(s.Port, dnsPort))
}

func isTunnelDevice(linkIndex int) bool {
	link, err := netlink.LinkByIndex(linkIndex)
	return err == nil && link.Attrs().Group == deviceGroup
}

// isRoutedThrough reports whether a socket reaches ip as one would that is bound to linkIndex, which is 0 for any link.
func isRoutedThrough(ip netip.Addr, linkIndex int) bool {
	routes, _ := netlink.RouteGet(ip.AsSlice())
	return linkIndex == 0 || len(routes) > 0 && (routes[0].LinkIndex == linkIndex || routes[0].LinkIndex == loopbackIndex)
}

func appendMissing(servers []netip.AddrPort, added ...netip.AddrPort) []netip.AddrPort {
	for _, server := range added {
		if !slices.Contains(servers, server) {
			servers = append(servers, server)
		}
	}
	return servers
}
