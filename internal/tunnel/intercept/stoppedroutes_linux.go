package intercept

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/miekg/dns"
)

// reconcileStoppedRoutes does for a stopped tunnel what SetRoutes does for a running one: it repairs the firewall and
// the rules, and covers new NAT64 prefixes. Its input is the kernel's routes and rules, which a crash cannot leave outdated.
func (s *fallbackServer) reconcileStoppedRoutes() error {
	options := s.system.options
	blocked, err := s.system.ListRoutes()
	localSubnets, subnetError := s.system.ListLocalSubnets()
	if err = errors.Join(err, subnetError); err != nil || len(blocked) == 0 {
		return err
	}
	var nat64 nat64State
	nat64.RestorePrefixes(blocked, options.Range)
	added := s.system.TakeAdvertisedNAT64Prefixes()
	if hasGlobalIPv6Address(localSubnets) {
		added = append(added, wellKnownNAT64Prefix)
		if network := fmt.Sprint(localSubnets, s.service.nameServers.Load().forwarders); network != s.network {
			s.network = network
			notify(s.discoveryRequests)
		}
	}
	// Only a running tunnel replaces a prefix.
	added = slices.DeleteFunc(appendMissing(nat64Prefixes{}, added...), func(prefix netip.Prefix) bool { return slices.Contains(nat64.discovered, prefix) })
	added = added[:min(len(added), maxNAT64Prefixes-len(nat64.discovered))]
	prefixes := mergeRoutes(slices.Concat(blocked, added.translateRoutes(blocked)))
	exempt, udpServerPorts := readExemptionRules(options.Interface)
	err = s.system.setFilters(prefixes, append(exempt, added.translateExemptions(exempt)...), udpServerPorts)
	if len(added) > 0 {
		err = errors.Join(err, reconcileRoutes(routingTable, options.Interface, 0, prefixes))
	}
	return err
}

// discoverStoppedPrefixes passes the prefixes of DNS64 to the next reconcileStoppedRoutes.
func (s *fallbackServer) discoverStoppedPrefixes(ctx context.Context) {
	if localSubnets, _ := s.system.ListLocalSubnets(); hasGlobalIPv6Address(localSubnets) && s.coverage.getAddressCoverage().hasSubnets(dns.TypeA) {
		s.service.queryNAT64Prefixes(ctx, s.system.reportNAT64Prefixes)
	}
}
