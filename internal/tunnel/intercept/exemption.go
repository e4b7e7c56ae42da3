package intercept

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

// Each exemption and each range of server ports is a routing rule, and the kernel tries the rules in turn.
const (
	maxDeclaredExemptions = 256
	maxServerPortRanges   = 256
	// maxRulePort is the highest port that a routing rule can match.
	maxRulePort = math.MaxUint16 - 1
)

// exemption describes packets that take the ordinary network although a service covers their destination.
type exemption struct {
	// Either name or subnet is set. A name also resolves as it would without the tunnel.
	name   string
	subnet netip.Prefix
	// network is address.TCP or address.UDP. If it is empty, the ports are 0 and every packet matches.
	network string
	port    uint16
	// sourcePort, if not 0, limits the exemption to one of the tunnel's own connections.
	sourcePort uint16
	// isNameOnly exempts no packet.
	isNameOnly bool
}

// parseExemption takes HOST, HOST:PORT or udp://HOST:PORT. HOST is a name, an IP address or a subnet.
func parseExemption(text string) (exemption, error) {
	network, rest, err := address.SplitScheme(text)
	if err != nil {
		return exemption{}, err
	}
	var parsed exemption
	if host, port, err := net.SplitHostPort(rest); err == nil {
		ports, err := parseRulePorts(network, port)
		if err != nil || ports.First != ports.Last {
			return exemption{}, fmt.Errorf("port=%q, expected a number from 1 to %d", port, maxRulePort)
		}
		parsed.network, parsed.port, rest = network, ports.First, host
	} else if rest != text {
		return exemption{}, errors.New("it has a scheme and no port")
	}
	if strings.Contains(rest, "/") {
		parsed.subnet, err = address.ParseSubnet(rest)
		return parsed, err
	}
	host, err := address.ParseHost(rest)
	if parsed.name = host.Name; host.IP.IsValid() {
		parsed.subnet = toHostPrefix(host.IP)
	}
	return parsed, err
}

// formatExemptions inverts parseExemptions for the entries that have a subnet. It omits the tunnel's own connections.
func formatExemptions(exempt []exemption) (texts []string) {
	for _, entry := range exempt {
		switch {
		case entry.sourcePort != 0:
		case entry.network == "":
			texts = append(texts, entry.subnet.String())
		case entry.network == address.UDP:
			texts = append(texts, "udp://"+net.JoinHostPort(entry.subnet.String(), fmt.Sprint(entry.port)))
		default:
			texts = append(texts, net.JoinHostPort(entry.subnet.String(), fmt.Sprint(entry.port)))
		}
	}
	return texts
}

// parseExemptions skips the invalid entries.
func parseExemptions(texts []string) (parsed []exemption) {
	for _, text := range texts {
		if entry, err := parseExemption(text); err == nil {
			parsed = append(parsed, entry)
		}
	}
	return parsed
}

// parseRulePorts takes PORT or FIRST-LAST.
func parseRulePorts(network, text string) (address.PortRange, error) {
	ports, err := address.ParsePortRange(network + "/" + text)
	if err == nil && ports.Last > maxRulePort {
		return ports, fmt.Errorf("port=%d exceeds %d", ports.Last, maxRulePort)
	}
	return ports, err
}

// withAddress returns the exemption of one address of e.name.
func (e exemption) withAddress(ip netip.Addr) exemption {
	return exemption{subnet: toHostPrefix(ip), network: e.network, port: e.port}
}

// includes reports whether e exempts every connection that other does.
func (e exemption) includes(other exemption) bool {
	hasHost := e.name == other.name && (e.name != "" || containsPrefix([]netip.Prefix{e.subnet}, other.subnet))
	hasPort := e.network == "" || e.network == other.network && e.port == other.port
	return hasHost && hasPort && e.sourcePort == 0 && !e.isNameOnly
}

// checkExemptions returns an error for an invalid Exempt or UDPServers.
func (o Options) checkExemptions() error {
	if len(o.Exempt) > maxDeclaredExemptions || len(o.UDPServers) > maxServerPortRanges {
		return fmt.Errorf("--exempt has %d entries and --udp-server has %d, expected at most %d and %d: use subnets and ranges",
			len(o.Exempt), len(o.UDPServers), maxDeclaredExemptions, maxServerPortRanges)
	}
	for _, text := range o.Exempt {
		if _, err := parseExemption(text); err != nil {
			return fmt.Errorf("--exempt=%q is not HOST:PORT, udp://HOST:PORT or HOST: %w", text, err)
		}
	}
	for _, text := range o.UDPServers {
		if _, err := parseRulePorts(address.UDP, text); err != nil {
			return fmt.Errorf("--udp-server=%q is not PORT or FIRST-LAST: %w", text, err)
		}
	}
	return nil
}

// listUDPServerPorts includes the port of DNSListen.
func (o Options) listUDPServerPorts() (ranges []address.PortRange) {
	texts := o.UDPServers
	if o.DNSListen.IsValid() && !o.DNSListen.Addr().IsLoopback() {
		texts = append(slices.Clip(texts), fmt.Sprint(o.DNSListen.Port()))
	}
	for _, text := range texts {
		if ports, err := parseRulePorts(address.UDP, text); err == nil {
			ranges = append(ranges, ports)
		}
	}
	return ranges
}

// exemptNameServers exempts only the ports of DNS, because the network chooses the servers.
func exemptNameServers(servers []nameServer) (exempt []exemption) {
	for _, server := range servers {
		subnet := toHostPrefix(server.Addr())
		exempt = append(exempt,
			exemption{subnet: subnet, network: address.UDP, port: server.Port()},
			exemption{subnet: subnet, network: address.TCP, port: server.Port()})
		if server.tls.port != 0 {
			exempt = append(exempt, exemption{subnet: subnet, network: address.TCP, port: server.tls.port})
		}
	}
	return exempt
}

// selectExemptions returns those that concern routes, sorted and without duplicates. The tunnel's own connections
// need theirs in allRoutes, because all tunnels share one routing table.
func selectExemptions(exempt []exemption, routes, allRoutes []netip.Prefix) []exemption {
	exempt = slices.DeleteFunc(exempt, func(entry exemption) bool {
		relevant := routes
		if entry.sourcePort != 0 {
			relevant = allRoutes
		}
		return !slices.ContainsFunc(relevant, entry.subnet.Overlaps) || max(entry.port, entry.sourcePort) > maxRulePort
	})
	slices.SortFunc(exempt, func(a, b exemption) int { return strings.Compare(a.String(), b.String()) })
	return slices.Compact(exempt)
}

func (e exemption) String() string {
	return fmt.Sprint(e.name, " ", e.subnet, " ", e.network, " ", e.port, " ", e.sourcePort)
}
