package address

import (
	"net/netip"
	"strings"
)

// FindZoneRoute returns the route, with no port, of a folded name in Zone that can be read in only one way.
// Browsers and resolvers change a name's case, so that cannot select among services.
//
// Any text can be a HOST. So a name means a host only if it means nothing else, and then one of the service with the longest name.
func (t *Table) FindZoneRoute(name string) (route Route, isFound bool) {
	relative, isInZone := strings.CutSuffix(name, "."+Zone)
	if !isInZone {
		return Route{}, false
	}
	var routes, hostRoutes []Route
	for offset := -1; offset < len(relative); offset++ {
		if offset >= 0 && relative[offset] != '.' {
			continue
		}
		prefix, isLongest := relative[:max(offset, 0)], len(hostRoutes) == 0
		host := parseZoneHost(prefix)
		for _, service := range t.byFoldedName[FoldName(relative[offset+1:])] {
			switch {
			case offset < 0 || service.Ranges.CoversHost(host):
				routes = append(routes, Route{Service: service.Name, Destination: Destination{Host: host}})
			case service.IsAddressable && isLongest:
				hostRoutes = append(hostRoutes, Route{Service: service.Name, Identity: unfoldName(prefix), IsIdentityFolded: true})
			}
		}
	}
	if len(routes) == 0 {
		routes = hostRoutes
	}
	if len(routes) != 1 {
		return Route{}, false
	}
	return routes[0], true
}

func parseZoneHost(text string) Host {
	for _, separator := range []string{".", ":"} {
		if ip, err := netip.ParseAddr(strings.ReplaceAll(text, "-", separator)); err == nil {
			return Host{IP: ip.Unmap()}
		}
	}
	return Host{Name: text}
}

// unfoldName decodes the punycode of a folded name.
func unfoldName(name string) string {
	if decoded, err := nameProfile.ToUnicode(name); err == nil {
		return decoded
	}
	return name
}
