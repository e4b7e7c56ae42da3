package routing

import (
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// An edge router has regionalUplinkCount uplinks in each of uplinkRegionCount regions, and at least minUplinkCount in all.
	regionalUplinkCount = 2
	uplinkRegionCount   = 3
	minUplinkCount      = 3
	// clusterEpochShift is the position of the cluster epoch in a log index.
	clusterEpochShift = 40
)

// Plan is the configuration of every router. It is immutable and depends only
// on committed state, so all controllers at one index agree on it.
type Plan struct {
	index uint64
	// configs lacks the index, the roots and the addresses of peers.
	configs map[ids.Router]*wirev1.RouterConfig
}

// ComputePlanIndex returns the index of the last change that a Plan depends on.
// A new cluster epoch counts as one, because recovery may have undone a change.
func ComputePlanIndex(snapshot *store.Snapshot) uint64 {
	var serviceVersion uint64
	if snapshot.Count(apiv1.Kind_KIND_TERMINATOR) > 0 {
		serviceVersion = snapshot.Version(apiv1.Kind_KIND_SERVICE)
	}
	return max(snapshot.EpochStartIndex(), serviceVersion,
		snapshot.Version(apiv1.Kind_KIND_ROUTER), snapshot.Version(apiv1.Kind_KIND_CONTROLLER),
		snapshot.Version(apiv1.Kind_KIND_TERMINATOR), snapshot.Version(apiv1.Kind_KIND_CLUSTER_SETTINGS))
}

// NewPlan links each edge router to its uplinks, and the transit routers to each other.
func NewPlan(snapshot *store.Snapshot) *Plan {
	plan, controllers := &Plan{index: ComputePlanIndex(snapshot), configs: map[ids.Router]*wirev1.RouterConfig{}}, snapshot.ControllerInfos()
	enrolled := slices.SortedFunc(snapshot.Routers(), func(a, b *apiv1.Router) int { return cmp.Compare(a.Id, b.Id) })
	enrolled = slices.DeleteFunc(enrolled, func(router *apiv1.Router) bool { return len(router.PublicKey) == 0 })
	transits := slices.DeleteFunc(slices.Clone(enrolled), func(router *apiv1.Router) bool { return !router.Transit })
	var drainingIDs []uint32
	for _, router := range transits {
		if router.GetDraining() {
			drainingIDs = append(drainingIDs, router.Id)
		}
	}
	for _, router := range enrolled {
		plan.configs[ids.Router(router.Id)] = &wirev1.RouterConfig{
			Name: router.Name, Region: router.Region, Transit: router.Transit, Draining: router.GetDraining(), Controllers: controllers, DrainingTransitIds: drainingIDs,
		}
	}
	for _, router := range enrolled {
		for _, peer := range selectDialedPeers(router, transits) {
			plan.addPeer(router, peer, true)
			plan.addPeer(peer, router, false)
		}
	}
	for _, hosted := range slices.SortedFunc(snapshot.Terminators(), func(a, b *apiv1.Terminator) int { return cmp.Compare(a.Id, b.Id) }) {
		if config, service := plan.configs[ids.Router(hosted.RouterId)], snapshot.Service(ids.Service(hosted.ServiceId)); config != nil {
			config.Hosted = append(config.Hosted, &wirev1.HostedTerminator{
				Id: hosted.Id, Name: hosted.Name, Target: hosted.Target, Forward: hosted.Forward, ProxyProtocol: hosted.ProxyProtocol,
				ServiceId: service.Id, ServiceName: service.Name, Addresses: service.Addresses, Ports: service.Ports, ResumeTimeoutMs: service.ResumeTimeoutMs,
			})
		}
	}
	return plan
}

func (p *Plan) addPeer(router, peer *apiv1.Router, isDialed bool) {
	config := p.configs[ids.Router(router.Id)]
	config.Peers = append(config.Peers, &wirev1.LinkPeer{Id: peer.Id, Name: peer.Name, PublicKey: peer.PublicKey, Transit: peer.Transit, Dial: isDialed})
}

// selectDialedPeers returns the transit routers that config opens links to.
// Of two transit routers, the one with the lesser ID dials.
func selectDialedPeers(config *apiv1.Router, transits []*apiv1.Router) []*apiv1.Router {
	if !config.Transit && len(config.UplinkIds) == 0 {
		return selectUplinks(config, transits)
	}
	var peers []*apiv1.Router
	for _, peer := range transits {
		linked := slices.Contains(config.UplinkIds, peer.Id)
		if config.Transit {
			inMesh := len(config.UplinkIds) == 0 && len(peer.UplinkIds) == 0
			linked = config.Id < peer.Id && (linked || inMesh || slices.Contains(peer.UplinkIds, config.Id))
		}
		if linked {
			peers = append(peers, peer)
		}
	}
	return peers
}

// listPlannedUplinks returns the transit routers through which a path may end at router, whether or not their links are up.
func listPlannedUplinks(router *apiv1.Router, transits []*apiv1.Router) (uplinkIDs []uint32) {
	if router.Transit {
		return []uint32{router.Id}
	}
	for _, peer := range selectDialedPeers(router, transits) {
		uplinkIDs = append(uplinkIDs, peer.Id)
	}
	return uplinkIDs[:min(len(uplinkIDs), maxUplinkCount)]
}

// selectUplinks spreads the links of edge over regions, its own first. It uses rendezvous
// hashing, so that adding or removing a transit router moves few links of other routers.
func selectUplinks(edge *apiv1.Router, transits []*apiv1.Router) []*apiv1.Router {
	computeScore := func(transit *apiv1.Router) uint64 {
		return protocol.HashCircuit(uint64(edge.Id)<<32|uint64(transit.Id)) >> 1
	}
	candidates := slices.SortedFunc(slices.Values(transits), func(a, b *apiv1.Router) int {
		return cmp.Or(ordered.CompareBools(a.Region != edge.Region, b.Region != edge.Region), cmp.Compare(computeScore(a), computeScore(b)))
	})
	var uplinks, spares []*apiv1.Router
	regionalCounts := map[string]int{}
	for _, each := range candidates {
		count, isChosen := regionalCounts[each.Region]
		if count < regionalUplinkCount && (isChosen || len(regionalCounts) < uplinkRegionCount) {
			regionalCounts[each.Region]++
			uplinks = append(uplinks, each)
		} else if len(spares) < minUplinkCount {
			spares = append(spares, each)
		}
	}
	return append(uplinks, spares[:min(len(spares), max(0, minUplinkCount-len(uplinks)))]...)
}

// Index returns the ComputePlanIndex of the plan's snapshot.
func (p *Plan) Index() uint64 { return p.index }

// ClusterEpoch returns the number of the cluster epoch of the plan's snapshot.
func (p *Plan) ClusterEpoch() uint64 { return p.index >> clusterEpochShift }

// BuildRouterConfig returns the configuration of id without index and roots,
// or nil if the plan lacks that router.
func (n *Network) BuildRouterConfig(plan *Plan, id ids.Router) *wirev1.RouterConfig {
	config := plan.configs[id].CloneVT()
	for _, peer := range config.GetPeers() {
		if view := n.readRouter(ids.Router(peer.Id)); peer.Dial && view != nil {
			peer.Address = view.address
		}
	}
	return config
}
