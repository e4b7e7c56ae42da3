package intercept

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/miekg/dns"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

// reconcileStoppedRoutes does for a stopped tunnel what SetRoutes does for a running one. It covers the saved subnets,
// and also those of the kernel's routes, which a crashed tunnel may have added after its last state.
func (s *fallbackServer) reconcileStoppedRoutes() error {
	options := s.system.options
	blocked, err := s.system.ListRoutes()
	localSubnets, subnetError := s.system.ListLocalSubnets()
	if err = errors.Join(err, subnetError); err != nil {
		return err
	}
	subnets := s.coverage.getAddressCoverage().Subnets
	if s.routing != nil && s.routing.Subnets != nil {
		subnets = s.routing.Subnets
	}
	subnets = slices.Concat(subnets, listUncoveredRoutes(s.nat64.RestorePrefixes(blocked, options.Range), subnets))
	routes, _ := planRoutes(options.Range, subnets, localSubnets)
	translations := s.listNAT64Prefixes(blocked, localSubnets)
	routes = mergeRoutes(append(routes, translations.translateRoutes(routes)...))
	exempt, udpServerPorts := s.listSavedExemptions()
	exempt = append(exempt, exemptNameServers(s.service.nameServers.Load().listAll())...)
	exempt = selectExemptions(append(exempt, translations.translateExemptions(exempt)...), routes, nil)
	err = s.system.setFilters(routes, exempt, udpServerPorts)
	// This also deletes the routes to the device, which the clients of a crashed tunnel need for their resets.
	if slices.SortFunc(blocked, netip.Prefix.Compare); !slices.Equal(routes, blocked) {
		err = errors.Join(err, reconcileRoutes(routingTable, options.Interface, 0, routes))
	}
	if err != nil {
		// The kernel may lack some, so no guard is surplus.
		routes = nil
	}
	return errors.Join(err, s.system.addLANGuards(listCoveredLANs(subnets, localSubnets), routes))
}

// listNAT64Prefixes takes the newly reported prefixes, and requests a discovery on a new network.
func (s *fallbackServer) listNAT64Prefixes(blocked, localSubnets []netip.Prefix) nat64Prefixes {
	s.nat64.AddPrefixes(s.system.TakeAdvertisedNAT64Prefixes())
	prefixes, hasIPv6 := slices.Clone(s.nat64.discovered), hasGlobalIPv6Address(localSubnets)
	if hasIPv6 || slices.Contains(blocked, embedSubnet(wellKnownNAT64Prefix, s.system.options.Range)) {
		prefixes = appendMissing(prefixes, wellKnownNAT64Prefix)
	}
	if network := fmt.Sprint(localSubnets, s.service.nameServers.Load().forwarders); hasIPv6 && network != s.nat64.network {
		s.nat64.network = network
		notify(s.discoveryRequests)
	}
	return prefixes
}

// listSavedExemptions falls back on the kernel's rules for the state of an older release.
func (s *fallbackServer) listSavedExemptions() (exempt []exemption, udpServerPorts []address.PortRange) {
	options := s.system.options
	if s.routing == nil {
		return readExemptionRules(options.Interface)
	}
	options.UDPServers = s.routing.UDPServers
	return parseExemptions(s.routing.Exempt), options.listUDPServerPorts()
}

// discoverStoppedPrefixes passes the prefixes of DNS64 to the next reconcileStoppedRoutes.
func (s *fallbackServer) discoverStoppedPrefixes(ctx context.Context) {
	if localSubnets, _ := s.system.ListLocalSubnets(); hasGlobalIPv6Address(localSubnets) && s.coverage.getAddressCoverage().hasSubnets(dns.TypeA) {
		s.service.queryNAT64Prefixes(ctx, s.system.reportNAT64Prefixes)
	}
}
