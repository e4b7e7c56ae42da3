package diagnosis

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// maxTieWarnings bounds the ties that are described.
	maxTieWarnings = 5
	// maxComparedEntries bounds the addresses and ports that one search compares, summed over the groups of identities.
	maxComparedEntries = 2_000_000
)

const tieStep = "Dial ADDRESS.SERVICE." + address.Zone + ", or have an admin narrow the services' addresses, their ports or the dial policies."

// parseService requires that the store has validated service.
func parseService(service *apiv1.Service) *address.Service {
	ranges, _ := address.ParseRanges(service.Addresses, service.Ports)
	return &address.Service{Name: service.Name, Ranges: ranges, IsAddressable: service.Addressable}
}

// describeTies describes the addresses at which candidates tie for some identity.
// Services that no identity may dial together, as those of separate sites, cause none.
func describeTies(snapshot *store.Snapshot, candidates tieCandidates) (warnings []string) {
	// An address is described once, and so are the services that tie at many.
	seenAddresses, seenServices := map[string]bool{}, map[string]bool{}
	comparedCount := 0
	for group := range snapshot.GroupDialers(slices.Collect(maps.Keys(candidates))) {
		if comparedCount > maxComparedEntries {
			return append(warnings, fmt.Sprintf("the search for services that cover an address equally ended after limit=%d comparisons: "+
				"`holdfast explain IDENTITY` checks one identity", maxComparedEntries))
		}
		granted := slices.Concat(group.Grants...)
		comparedCount += len(granted)
		slices.Sort(granted)
		var services []*address.Service
		for _, id := range slices.Compact(granted) {
			services = append(services, candidates[id])
			comparedCount += candidates[id].Ranges.Size()
		}
		for _, tie := range address.FindTies(services) {
			names := strings.Join(tie.Services, " ")
			if seenAddresses[tie.Address] || seenServices[names] {
				continue
			}
			if len(warnings) == maxTieWarnings {
				return append(warnings, "further services cover an address equally: `holdfast explain IDENTITY` checks one identity")
			}
			seenAddresses[tie.Address], seenServices[names] = true, true
			warnings = append(warnings, fmt.Sprintf("%s, and %s may dial them: its tunnel or SOCKS5 proxy refuses such a destination unless it dials ADDRESS.SERVICE.%s",
				tie, describeDialer(snapshot, group), address.Zone))
		}
	}
	return warnings
}

// tieCandidates holds the services that could tie under some policies.
type tieCandidates map[ids.Service]*address.Service

func listTieCandidates(snapshot *store.Snapshot) tieCandidates {
	var services []*address.Service
	for service := range snapshot.Services() {
		if len(service.Addresses) > 0 {
			services = append(services, parseService(service))
		}
	}
	candidates := tieCandidates{}
	for _, service := range address.SelectTieCandidates(services) {
		candidates[ids.Service(snapshot.ServiceByName(service.Name).Id)] = service
	}
	return candidates
}

func describeDialer(snapshot *store.Snapshot, group store.DialGroup) string {
	switch {
	case group.Identity != 0:
		return "identity " + snapshot.FormatIdentityName(group.Identity)
	case len(group.Attributes) > 0:
		return "an identity with " + formatNames("attribute", group.Attributes)
	}
	return "any identity"
}
