package address

import (
	"fmt"
	"net/netip"
	"strings"

	"golang.org/x/net/idna"
)

// nonDNSCharacters may be in an identity's name. That identity then has no name in Zone.
const nonDNSCharacters = "@+:='"

// transitionalProfile is nameProfile for the programs of IDNA2003, which also map ß to ss.
var transitionalProfile = idna.New(idna.MapForLookup(), idna.StrictDomainName(false), idna.CheckHyphens(false), idna.Transitional(true))

// CheckHostIdentity returns why an identity with name cannot host an addressable service. It accepts a name
// that has no form in DNS, or that folding leaves unchanged, so no two hosts share a name in Zone.
func CheckHostIdentity(name string) error {
	if strings.ContainsAny(name, nonDNSCharacters) {
		return nil
	}
	folded, err := transitionalProfile.ToASCII(name)
	if err != nil {
		return fmt.Errorf("identity %.*q cannot host an addressable service, because its name is invalid in DNS: %w", maxQuotedLength, name, err)
	}
	if canonical := unfoldName(folded); canonical != name {
		return fmt.Errorf("identity %.*q cannot host an addressable service, because DNS reads it as %+.*q, which may be another host", maxQuotedLength, name, maxQuotedLength, canonical)
	}
	return nil
}

// FindZoneRoute returns the route, with no port, of a folded name in Zone that can be read in only one way.
// Browsers and resolvers change a name's case, so that cannot select among services.
//
// Any text can be a HOST, so the store keeps other services out of the subdomain of an addressable one.
func (t *Table) FindZoneRoute(name string) (route Route, isFound bool) {
	relative, isInZone := strings.CutSuffix(name, "."+Zone)
	if !isInZone {
		return Route{}, false
	}
	var routes []Route
	for offset := -1; offset < len(relative); offset++ {
		if offset >= 0 && relative[offset] != '.' {
			continue
		}
		prefix := relative[:max(offset, 0)]
		host := parseZoneHost(prefix)
		for _, service := range t.byFoldedName[FoldName(relative[offset+1:])] {
			switch {
			case offset < 0 || service.Ranges.CoversHost(host):
				routes = append(routes, Route{Service: service.Name, Destination: Destination{Host: host}})
			case service.IsAddressable && !strings.ContainsAny(unfoldName(prefix), nonDNSCharacters):
				routes = append(routes, Route{Service: service.Name, Identity: unfoldName(prefix)})
			}
		}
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
