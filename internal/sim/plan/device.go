package plan

import (
	"fmt"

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
)

// RevokedService is the index of the only service that a Revoked device may dial.
const RevokedService = 0

// Device is one client identity.
type Device struct {
	Identity ids.Identity
	Site     NodeID
	Kind     DeviceKind
	// Group indexes the population's groups for a Member, and the traffic's
	// revocations for a Revoked device.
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
		for _, sites := range p.groupSitesByRegion() {
			add(sites[random.IntN(len(sites))], Revoked, revocation)
		}
	}
}

func (p *Plan) groupSitesByRegion() [][]NodeID {
	regions := make([][]NodeID, len(p.Scenario.Topology.Regions))
	for _, site := range p.Sites {
		regions[p.Nodes[site].Region] = append(regions[p.Nodes[site].Region], site)
	}
	return regions
}

// ListRouters returns the routers that device may connect to, in order of
// preference. A reader has one in every region, so that its lookups reach
// different controllers.
func (p *Plan) ListRouters(device *Device) []NodeID {
	var routers []NodeID
	if device.Kind == Reader {
		for _, sites := range p.groupSitesByRegion() {
			routers = append(routers, p.Nodes[sites[int(device.Identity)%len(sites)]].Routers[0])
		}
		return routers
	}
	own := p.Nodes[device.Site].Routers
	first := int(device.Identity) % len(own)
	return append(append(routers, own[first:]...), own[:first]...)
}
