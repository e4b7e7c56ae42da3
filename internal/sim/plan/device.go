package plan

import (
	"fmt"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

// DeviceKind says which part of the traffic a device takes part in.
type DeviceKind uint8

const (
	// Member devices belong to a group of the population.
	Member DeviceKind = iota
	// Reader devices roam and look up their services.
	Reader
	// Revoked devices dial RevokedService until and after their revocation.
	Revoked
	// Canary devices may dial every service. Each times the restarts of one hosting router.
	Canary
	// Granted devices dial RevokedService before and after their grant.
	Granted
)

// RevokedService is the index of the only service that a Revoked or Granted device may dial.
const RevokedService = 0

// Device is one client identity.
type Device struct {
	Identity ids.Identity
	Site     NodeID
	Kind     DeviceKind
	// Group indexes the population's groups for a Member, the traffic's
	// revocations or grants for a Revoked or Granted device, and Plan.Nodes for a Canary.
	Group int
	Team  int
}

// Name returns the identity's name.
func (d *Device) Name() string { return fmt.Sprintf("device-%d", d.Identity) }

func (p *Plan) buildDevices() {
	population, random := &p.Scenario.Population, p.NewRandom("devices", 0)
	teams := NewDistribution(mapWeights(p.Teams, func(team Team) float64 { return team.weights.Total() }))
	add := func(site NodeID, kind DeviceKind, group int) {
		identity := ids.Identity(firstObjectID + len(p.Hosts) + len(p.Devices))
		p.Devices = append(p.Devices, Device{Identity: identity, Site: site, Kind: kind, Group: group, Team: teams.Draw(random)})
	}

	siteSizes := Apportion(population.Identities, computeZipfWeights(len(p.Sites), population.SiteSkew), len(population.Groups))
	groupShares := mapWeights(population.Groups, func(group scenario.Group) float64 { return group.Share })
	for index, rank := range random.Perm(len(p.Sites)) {
		for group, count := range Apportion(siteSizes[rank], groupShares, 1) {
			for range count {
				add(p.Sites[index], Member, group)
			}
		}
	}
	for range p.Scenario.Traffic.Readers.Count {
		add(p.Sites[random.IntN(len(p.Sites))], Reader, 0)
	}
	for revocation := range p.Scenario.Traffic.Revocations {
		for _, sites := range p.regionSites {
			add(sites[random.IntN(len(sites))], Revoked, revocation)
		}
	}
	for _, router := range p.Routers {
		if node := &p.Nodes[router]; node.Role == scenario.Hosting {
			sites := p.regionSites[node.Region]
			add(sites[random.IntN(len(sites))], Canary, int(router))
		}
	}
	for grant := range p.Scenario.Traffic.Grants {
		for _, sites := range p.regionSites {
			add(sites[random.IntN(len(sites))], Granted, grant)
		}
	}
}

// ListRouters returns the routers that device may connect to, in order of
// preference. A reader has one in every region, so that its lookups reach
// different controllers.
func (p *Plan) ListRouters(device *Device) (routers []NodeID) {
	pickRouter := func(region int) NodeID {
		sites := p.regionSites[region%len(p.regionSites)]
		return p.Nodes[sites[int(device.Identity)/len(p.regionSites)%len(sites)]].Routers[0]
	}
	if device.Kind == Reader {
		for region := range p.regionSites {
			routers = append(routers, pickRouter(region))
		}
		return routers
	}
	site := &p.Nodes[device.Site]
	first := int(device.Identity) % len(site.Routers)
	routers = slices.Concat(site.Routers[first:], site.Routers[:first])
	// A canary stays in its router's region, because controllers prefer a near terminator.
	if p.Scenario.Topology.RemoteFallback && device.Kind != Canary {
		// The order depends on the device, as it does when the SDK chooses among fallbacks.
		otherCount := len(p.regionSites) - 1
		for index := range otherCount {
			routers = append(routers, pickRouter(site.Region+1+(int(device.Identity)+index)%otherCount))
		}
	}
	return routers
}
