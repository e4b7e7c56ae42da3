// Package plan derives a run's nodes, population and placement from a scenario,
// a scale and a seed. Every process of a run derives an equal Plan.
package plan

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/faultnet"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

// NodeID indexes Plan.Nodes.
type NodeID = faultnet.NodeID

// RoleAdmin stands for the administrators' clients. No scenario can name it.
const RoleAdmin scenario.Role = "admin"

// firstObjectID leaves the lower IDs to the objects that bootstrapping creates.
const firstObjectID = 1000

// Node is anything with a position in the network.
type Node struct {
	ID     NodeID
	Name   string
	Role   scenario.Role
	Region int
	// ObjectID is the controller's, router's or host identity's ID in the cluster.
	ObjectID uint32
	// Uplinks are an access or hosting router's transit routers, or nil if the controllers choose them.
	Uplinks []NodeID
	// Routers are those that a host or a site's devices connect to.
	Routers []NodeID
	// Rack is equal for nodes that share a machine and have no delay between
	// them: a site with its access routers, or hosting routers with their hosts.
	Rack int
	// Services are the indexes of the services that a host binds, or that are hosted at a site.
	Services []int
	// IsSlow says that a fault slows the node, which therefore has a process to itself.
	IsSlow bool
}

// Plan is immutable once built.
type Plan struct {
	// Scenario is already scaled.
	Scenario *scenario.Scenario
	Scale    float64
	Seed     uint64

	// Nodes has the controllers first, then the routers.
	Nodes       []Node
	Controllers []NodeID
	Routers     []NodeID
	Transits    []NodeID
	Hosts       []NodeID
	Sites       []NodeID
	Admin       NodeID

	// Services is in order of popularity, with the sites' own services last.
	Services []Service
	Devices  []Device
	// CommonServiceCount is the number of leading Services that every team may dial.
	CommonServiceCount int
	Teams              []Team

	rackCount     int
	regionSites   [][]NodeID
	roundTrips    [][]time.Duration
	commonWeights Distribution
	// commonShare is the fraction of connects that go to common services.
	commonShare float64

	// AddressableService is hosted by addressableHosts. It is nil if the population has no addressable group.
	AddressableService *Service
	addressableHosts   []*Device
}

// Build derives the plan. source is not yet scaled.
func Build(source *scenario.Scenario, scale float64, seed uint64) (*Plan, error) {
	scaled, err := source.Scale(scale)
	if err != nil {
		return nil, err
	}
	p := &Plan{Scenario: scaled, Scale: scale, Seed: seed}
	hostingRacks := p.buildTopology()
	if err := p.buildServices(hostingRacks); err != nil {
		return nil, err
	}
	if err := p.buildTeams(); err != nil {
		return nil, err
	}
	p.buildSiteServices()
	p.buildDevices()
	p.buildAddressableService()
	p.Admin = p.addNode(Node{Name: "admin", Role: RoleAdmin, Region: len(scaled.Topology.Regions) - 1, Rack: p.addRack()})
	if err := p.planFaults(); err != nil {
		return nil, err
	}
	return p, nil
}

// DeriveSeed returns 32 bytes that depend only on the run's seed, purpose and index.
func (p *Plan) DeriveSeed(purpose string, index int) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "holdfast-sim/%d/%s/%d", p.Seed, purpose, index))
}

// NewRandom returns a generator that depends only on the run's seed, purpose and index.
func (p *Plan) NewRandom(purpose string, index int) *rand.Rand {
	return rand.New(rand.NewChaCha8(p.DeriveSeed(purpose, index)))
}

// RegionName returns the name of node's region.
func (p *Plan) RegionName(node NodeID) string {
	return p.Scenario.Topology.Regions[p.Nodes[node].Region].Name
}

// RoundTrip returns the fault-free round-trip time between two nodes.
func (p *Plan) RoundTrip(from, to NodeID) time.Duration {
	first, second := &p.Nodes[from], &p.Nodes[to]
	var roundTrip time.Duration
	if first.Role == scenario.Site || second.Role == scenario.Site {
		roundTrip = p.Scenario.Topology.DeviceRoundTrip
	}
	if first.Rack != second.Rack {
		roundTrip += p.roundTrips[first.Region][second.Region]
	}
	return roundTrip
}

// MaxRoundTrip returns the greatest fault-free round-trip time.
func (p *Plan) MaxRoundTrip() (longest time.Duration) {
	for _, roundTrips := range p.roundTrips {
		longest = max(longest, slices.Max(roundTrips))
	}
	return longest + p.Scenario.Topology.DeviceRoundTrip
}

// ListPossibleUplinks returns the transit routers that an access or hosting router may link to.
func (p *Plan) ListPossibleUplinks(router NodeID) []NodeID {
	if p.Scenario.Topology.Uplinks.IsAuto && p.Nodes[router].Role != scenario.Transit {
		return p.Transits
	}
	return p.Nodes[router].Uplinks
}

// MatchesTarget reports whether a node passes target's filters by role, name and region.
func (p *Plan) MatchesTarget(target *scenario.Target, id NodeID) bool {
	node := &p.Nodes[id]
	return p.hasRole(node, target.Role) &&
		(len(target.Names) == 0 || slices.Contains(target.Names, node.Name)) &&
		(len(target.Regions) == 0 || slices.Contains(target.Regions, p.RegionName(id)))
}

func (p *Plan) hasRole(node *Node, role scenario.Role) bool {
	switch role {
	case scenario.AnyRouter:
		return node.Role.IsRouter()
	case scenario.DataCenter:
		if node.Role == scenario.Host {
			// A site's own host is not in the data center.
			node = &p.Nodes[node.Routers[0]]
		}
		return node.Role == scenario.Controller || node.Role == scenario.Transit || node.Role == scenario.Hosting
	}
	return role == "" || role == node.Role
}

// FindHost returns the node of a host's identity.
func (p *Plan) FindHost(identity ids.Identity) (NodeID, bool) {
	index := int(identity) - firstObjectID
	if index < 0 || index >= len(p.Hosts) {
		return 0, false
	}
	return p.Hosts[index], true
}

func (p *Plan) addNode(node Node) NodeID {
	node.ID = NodeID(len(p.Nodes))
	p.Nodes = append(p.Nodes, node)
	return node.ID
}

func (p *Plan) addRack() int {
	p.rackCount++
	return p.rackCount - 1
}
