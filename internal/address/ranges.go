package address

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
)

// pattern is one entry of a service's addresses. Exactly one field is set.
type pattern struct {
	// name is a host name.
	name string
	// suffix is ".example.com" for "*.example.com". It matches names at any depth below.
	suffix string
	// prefix is a subnet or a single address.
	prefix netip.Prefix
}

func parsePattern(text string) (pattern, error) {
	if strings.Contains(text, "/") {
		prefix, err := ParseSubnet(text)
		return pattern{prefix: prefix}, err
	}
	domain, isWildcard := strings.CutPrefix(text, "*.")
	host, err := ParseHost(domain)
	switch {
	case err != nil:
		return pattern{}, err
	case host.IP.IsValid() && (isWildcard || host.IP.Zone() != ""):
		return pattern{}, errors.New("an IP address takes no wildcard or zone")
	case host.IP.IsValid():
		return pattern{prefix: netip.PrefixFrom(host.IP, host.IP.BitLen())}, nil
	case host.Name == Zone || strings.HasSuffix(host.Name, "."+Zone):
		return pattern{}, fmt.Errorf("names in %s are reserved for service names", Zone)
	case isWildcard:
		return pattern{suffix: "." + host.Name}, nil
	}
	return pattern{name: host.Name}, nil
}

// ParseSubnet parses a subnet without host bits.
func ParseSubnet(text string) (netip.Prefix, error) {
	prefix, err := netip.ParsePrefix(text)
	switch {
	case err != nil:
		return netip.Prefix{}, errors.New("it is not a subnet such as 10.20.0.0/24")
	case prefix.Addr().Is4In6():
		return netip.Prefix{}, errors.New("write an IPv4 subnet in IPv4 notation")
	case prefix != prefix.Masked():
		return netip.Prefix{}, fmt.Errorf("it has host bits; write %s for the subnet or %s for one address", prefix.Masked(), prefix.Addr())
	}
	return prefix, nil
}

// String is the inverse of parsePattern.
func (p pattern) String() string {
	switch {
	case p.suffix != "":
		return "*" + p.suffix
	case p.name != "":
		return p.name
	case p.prefix.IsSingleIP():
		return p.prefix.Addr().String()
	}
	return p.prefix.String()
}

func (p pattern) matches(host Host) bool {
	switch {
	case p.name != "":
		return host.Name == p.name
	case p.suffix != "":
		return strings.HasSuffix(host.Name, p.suffix)
	}
	// A wide subnet such as 0.0.0.0/0 must not expose the host's own loopback or link-local servers.
	return p.prefix.Contains(host.IP) && (host.IP.IsGlobalUnicast() || p.isWithinLocalRange())
}

func (p pattern) isWithinLocalRange() bool {
	return slices.ContainsFunc(localRanges, func(local netip.Prefix) bool {
		return local.Contains(p.prefix.Addr()) && p.prefix.Bits() >= local.Bits()
	})
}

var localRanges = []netip.Prefix{
	netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("169.254.0.0/16"),
	netip.MustParsePrefix("::1/128"), netip.MustParsePrefix("fe80::/10"),
}

// PortRange is one entry of a service's ports. Invariant: 1 <= First <= Last.
type PortRange struct {
	Network     string
	First, Last uint16
}

var anyTCPPort = PortRange{Network: TCP, First: 1, Last: math.MaxUint16}

// ParsePortRange parses tcp/PORT, udp/PORT or a range such as tcp/9100-9103.
func ParsePortRange(text string) (PortRange, error) {
	network, numbers, _ := strings.Cut(strings.ToLower(text), "/")
	if network != TCP && network != UDP {
		return PortRange{}, errors.New("expected tcp/PORT, udp/PORT or a range such as tcp/9100-9103")
	}
	firstText, lastText, isRange := strings.Cut(numbers, "-")
	if !isRange {
		lastText = firstText
	}
	first, err := parsePort(firstText)
	if err != nil {
		return PortRange{}, err
	}
	last, err := parsePort(lastText)
	if err != nil {
		return PortRange{}, err
	}
	if first > last {
		return PortRange{}, fmt.Errorf("first=%d exceeds last=%d", first, last)
	}
	return PortRange{Network: network, First: first, Last: last}, nil
}

func (r PortRange) width() uint16 { return r.Last - r.First }

func (r PortRange) contains(network string, port uint16) bool {
	return r.Network == network && r.First <= port && port <= r.Last
}

// Ranges holds the addresses and ports of one service. It is immutable. The zero value covers nothing.
type Ranges struct {
	patterns []pattern
	// ports is sorted by ascending width.
	ports []PortRange
}

// ParseRanges parses a service's addresses and ports. Without ports, it covers any TCP port.
func ParseRanges(addresses, ports []string) (Ranges, error) {
	var ranges Ranges
	for _, text := range addresses {
		parsed, err := parsePattern(text)
		if err != nil {
			return Ranges{}, fmt.Errorf("address %.*q: %w", maxQuotedLength, text, err)
		}
		ranges.patterns = append(ranges.patterns, parsed)
	}
	for _, text := range ports {
		parsed, err := ParsePortRange(text)
		if err != nil {
			return Ranges{}, fmt.Errorf("port %.*q: %w", maxQuotedLength, text, err)
		}
		ranges.ports = append(ranges.ports, parsed)
	}
	if len(ports) == 0 {
		ranges.ports = []PortRange{anyTCPPort}
	}
	slices.SortStableFunc(ranges.ports, func(a, b PortRange) int { return int(a.width()) - int(b.width()) })
	return ranges, nil
}

// Size returns the number of pairs of an address and a port range.
func (r Ranges) Size() int { return len(r.patterns) * len(r.ports) }

// findPortRange returns the narrowest range that contains port.
func (r Ranges) findPortRange(network string, port uint16) (PortRange, bool) {
	for _, candidate := range r.ports {
		if candidate.contains(network, port) {
			return candidate, true
		}
	}
	return PortRange{}, false
}

// CoversPort reports whether the service's ports include port.
func (r Ranges) CoversPort(network string, port uint16) bool {
	_, found := r.findPortRange(network, port)
	return found
}

// CoversHost reports whether the service's addresses include host.
func (r Ranges) CoversHost(host Host) bool {
	return slices.ContainsFunc(r.patterns, func(candidate pattern) bool { return candidate.matches(host) })
}

// CoversResolved reports whether a forwarding host may connect to ip, which the covered host has resolved to.
// As a wide subnet does, a wildcard excludes loopback and link-local addresses. A name that is listed itself does not.
func (r Ranges) CoversResolved(host Host, ip netip.Addr) bool {
	isListed := host.Name != "" && slices.Contains(r.patterns, pattern{name: host.Name})
	return ip.IsGlobalUnicast() || isListed && !ip.IsMulticast() || r.CoversHost(Host{IP: ip.Unmap().WithZone("")})
}

// Covers reports whether the service includes both parts of destination.
func (r Ranges) Covers(network string, destination Destination) bool {
	return r.CoversHost(destination.Host) && r.CoversPort(network, destination.Port)
}

// ErrIncomplete matches the error of Resolve for a destination that lacks a part with no default.
var ErrIncomplete = errors.New("the dial needs a destination as HOST:PORT")

// Resolve returns the HOST:PORT that a forwarding host connects to for a dialed
// destination, or an error unless the service covers it. A missing host means the
// service's first single address, and a missing port its only port on network.
func (r Ranges) Resolve(network, dialed string) (Destination, error) {
	destination, err := ParseDestination(dialed)
	if err != nil {
		return Destination{}, err
	}
	if destination.Host.IsZero() {
		destination.Host = r.findDefaultHost()
	}
	if destination.Port == 0 {
		destination.Port = r.findDefaultPort(network)
	}
	if destination.Host.IsZero() || destination.Port == 0 {
		return Destination{}, fmt.Errorf("%w: destination=%q is incomplete, and the service has no single address and %s port to default to",
			ErrIncomplete, dialed, network)
	}
	if !r.Covers(network, destination) {
		return Destination{}, fmt.Errorf("destination=%s/%s is outside the service's addresses and ports", network, destination)
	}
	return destination, nil
}

func (r Ranges) findDefaultHost() Host {
	for _, candidate := range r.patterns {
		if candidate.name != "" {
			return Host{Name: candidate.name}
		}
		if candidate.prefix.IsSingleIP() {
			return Host{IP: candidate.prefix.Addr()}
		}
	}
	return Host{}
}

func (r Ranges) findDefaultPort(network string) (port uint16) {
	for _, candidate := range r.ports {
		if candidate.Network != network {
			continue
		}
		if port != 0 || candidate.First != candidate.Last {
			return 0
		}
		port = candidate.First
	}
	return port
}
