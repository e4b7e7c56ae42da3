package routing

import (
	"cmp"
	"slices"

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
	index       uint64
	routers     map[ids.Router]*routerPlan
	controllers []*wirev1.ControllerInfo
}

type routerPlan struct {
	config *apiv1.Router
	peers  []plannedPeer
	hosted []*wirev1.HostedTerminator
}

type plannedPeer struct {
	config *apiv1.Router
	dial   bool
}

// ComputePlanIndex returns the index of the last change that a Plan depends on.
// A new cluster epoch counts as one, because recovery may have undone a change.
func ComputePlanIndex(snapshot *store.Snapshot) uint64 {
	var serviceVersion uint64
	if snapshot.Count(apiv1.Kind_KIND_TERMINATOR) > 0 {
		serviceVersion = snapshot.Version(apiv1.Kind_KIND_SERVICE)
	}
	return max(snapshot.Index()>>clusterEpochShift<<clusterEpochShift, serviceVersion,
		snapshot.Version(apiv1.Kind_KIND_ROUTER), snapshot.Version(apiv1.Kind_KIND_CONTROLLER),
		snapshot.Version(apiv1.Kind_KIND_TERMINATOR), snapshot.Version(apiv1.Kind_KIND_CLUSTER_SETTINGS))
}

// NewPlan links each edge router to its uplinks, and the transit routers to each other.
func NewPlan(snapshot *store.Snapshot) *Plan {
	plan := &Plan{index: ComputePlanIndex(snapshot), routers: map[ids.Router]*routerPlan{}}
	var enrolled, transits []*apiv1.Router
	for _, config := range slices.SortedFunc(snapshot.Routers(), func(a, b *apiv1.Router) int { return cmp.Compare(a.Id, b.Id) }) {
		if len(config.PublicKey) == 0 {
			continue
		}
		plan.routers[ids.Router(config.Id)] = &routerPlan{config: config}
		if enrolled = append(enrolled, config); config.Transit {
			transits = append(transits, config)
		}
	}
	for _, config := range enrolled {
		for _, peer := range selectDialedPeers(config, transits) {
			dialer, acceptor := plan.routers[ids.Router(config.Id)], plan.routers[ids.Router(peer.Id)]
			dialer.peers = append(dialer.peers, plannedPeer{config: peer, dial: true})
			acceptor.peers = append(acceptor.peers, plannedPeer{config: config})
		}
	}
	for _, hosted := range slices.SortedFunc(snapshot.Terminators(), func(a, b *apiv1.Terminator) int { return cmp.Compare(a.Id, b.Id) }) {
		if router := plan.routers[ids.Router(hosted.RouterId)]; router != nil {
			router.hosted = append(router.hosted, newHostedTerminator(hosted, snapshot.Service(ids.Service(hosted.ServiceId))))
		}
	}
	plan.controllers = snapshot.ControllerInfos()
	return plan
}

func newHostedTerminator(hosted *apiv1.Terminator, service *apiv1.Service) *wirev1.HostedTerminator {
	return &wirev1.HostedTerminator{
		Id:            hosted.Id,
		Name:          hosted.Name,
		Target:        hosted.Target,
		Forward:       hosted.Forward,
		ProxyProtocol: hosted.ProxyProtocol,
		ServiceId:     service.Id,
		ServiceName:   service.Name,
		Addresses:     service.Addresses,
		Ports:         service.Ports,
	}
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

// selectUplinks spreads the links of edge over regions, its own first. It uses rendezvous
// hashing, so that adding or removing a transit router moves few links of other routers.
func selectUplinks(edge *apiv1.Router, transits []*apiv1.Router) []*apiv1.Router {
	type candidate struct {
		score   uint64
		transit *apiv1.Router
	}
	candidates := make([]candidate, len(transits))
	for index, transit := range transits {
		candidates[index] = candidate{protocol.HashCircuit(uint64(edge.Id)<<32|uint64(transit.Id)) >> 1, transit}
		if transit.Region != edge.Region {
			candidates[index].score |= 1 << 63
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.score, b.score) })
	var uplinks, spares []*apiv1.Router
	regionalCounts := map[string]int{}
	for _, each := range candidates {
		count, isChosen := regionalCounts[each.transit.Region]
		if count < regionalUplinkCount && (isChosen || len(regionalCounts) < uplinkRegionCount) {
			regionalCounts[each.transit.Region]++
			uplinks = append(uplinks, each.transit)
		} else if len(spares) < minUplinkCount {
			spares = append(spares, each.transit)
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
	router := plan.routers[id]
	if router == nil {
		return nil
	}
	config := &wirev1.RouterConfig{
		Name: router.config.Name, Region: router.config.Region, Transit: router.config.Transit, Draining: router.config.GetDraining(),
		Controllers: plan.controllers, Hosted: router.hosted,
	}
	for _, peer := range router.peers {
		link := &wirev1.LinkPeer{Id: peer.config.Id, Name: peer.config.Name, PublicKey: peer.config.PublicKey, Transit: peer.config.Transit, Dial: peer.dial}
		if view := n.readRouter(ids.Router(link.Id)); peer.dial && view != nil {
			link.Address = view.address
		}
		config.Peers = append(config.Peers, link)
	}
	return config
}
