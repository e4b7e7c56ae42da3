package routing

import (
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// clusterEpochShift is the position of the cluster epoch in a log index.
const clusterEpochShift = 40

// Plan is the configuration of every router. It links each edge router to its uplinks, and the transit routers to each other.
// It is immutable and depends only on committed state, so all controllers at one index agree on it. The zero value is that of index 0.
type Plan struct {
	index    uint64
	topology store.Topology
	// commonVersion changes with the controllers, the settings and the cluster epoch, which are in every configuration.
	commonVersion uint64
	controllers   []*wirev1.ControllerInfo
	// neighbors is ClusterSettings.region_neighbors by region.
	neighbors map[string][]string
	// transits holds the enrolled transit routers by ID. transitGroups holds them by region.
	transits      []*apiv1.Router
	transitGroups [][]*apiv1.Router
	drainingIDs   []uint32
	// uplinks holds the transit routers that each edge router dials, also before it is enrolled.
	uplinks persistent.Vector[*[]uint32]
	// downlinks holds the enrolled edge routers that dial each transit router.
	downlinks persistent.MultiMap
	// routerTerminators and serviceTerminators hold the router-hosted terminators of each router and each service.
	routerTerminators, serviceTerminators persistent.MultiMap
	// touches holds the last change that may have altered each router's own part of its configuration.
	touches persistent.Vector[touch]
}

type touch struct {
	router ids.Router
	index  uint64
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

// Index returns the ComputePlanIndex of the plan's snapshot.
func (p *Plan) Index() uint64 { return p.index }

// ClusterEpoch returns the number of the cluster epoch of the plan's snapshot.
func (p *Plan) ClusterEpoch() uint64 { return p.index >> clusterEpochShift }

// ListChangedRouters returns at least the routers whose configurations differ from those of older, an ancestor of p.
// isAll replaces the list if the change is common to all.
func (p *Plan) ListChangedRouters(older *Plan) (routers []ids.Router, isAll bool) {
	if p.commonVersion != older.commonVersion || !slices.Equal(p.drainingIDs, older.drainingIDs) {
		return nil, true
	}
	return p.listTouchedRouters(older), false
}

// listTouchedRouters is ascending, and includes deleted routers.
func (p *Plan) listTouchedRouters(older *Plan) (routers []ids.Router) {
	for changed := range p.touches.NotSharedWith(&older.touches) {
		routers = append(routers, changed.router)
	}
	return routers
}

func isEnrolled(router *apiv1.Router) bool { return len(router.GetPublicKey()) > 0 }

func (p *Plan) listUplinks(edgeID uint32) []uint32 {
	if uplinks := p.uplinks.Get(edgeID); uplinks != nil {
		return *uplinks
	}
	return nil
}

// listPlannedUplinks returns the transit routers through which a path may end at router, whether or not their links are up.
func (p *Plan) listPlannedUplinks(router *apiv1.Router) []uint32 {
	if router.Transit {
		return []uint32{router.Id}
	}
	uplinks := p.listUplinks(router.Id)
	return uplinks[:min(len(uplinks), maxUplinkCount)]
}

// listDialedPeers returns the transit routers that router opens links to. Of two transit routers, the one with the lesser ID dials.
func (p *Plan) listDialedPeers(router *apiv1.Router) (peerIDs []uint32) {
	if !router.Transit {
		return p.listUplinks(router.Id)
	}
	for _, peer := range p.transits {
		if router.Id < peer.Id && areLinked(router, peer) {
			peerIDs = append(peerIDs, peer.Id)
		}
	}
	return peerIDs
}

// ListDialers returns the routers that open links to id, ascending.
func (p *Plan) ListDialers(id ids.Router) (dialerIDs []uint32) {
	router := p.topology.Routers.Get(uint32(id))
	if !router.GetTransit() {
		return nil
	}
	for _, peer := range p.transits {
		if peer.Id < router.Id && areLinked(router, peer) {
			dialerIDs = append(dialerIDs, peer.Id)
		}
	}
	dialerIDs = append(dialerIDs, p.downlinks.Get(router.Id)...)
	slices.Sort(dialerIDs)
	return dialerIDs
}

// listPeers orders the links of router by the ID of the end that dials.
func (p *Plan) listPeers(router *apiv1.Router) (peers []*wirev1.LinkPeer) {
	addPeers := func(peerIDs []uint32, isDialed bool) {
		for _, id := range peerIDs {
			peer := p.topology.Routers.Get(id)
			peers = append(peers, &wirev1.LinkPeer{Id: id, Name: peer.Name, PublicKey: peer.PublicKey, Transit: peer.Transit, Dial: isDialed})
		}
	}
	dialerIDs := p.ListDialers(ids.Router(router.Id))
	lesserCount, _ := slices.BinarySearch(dialerIDs, router.Id)
	addPeers(dialerIDs[:lesserCount], false)
	addPeers(p.listDialedPeers(router), true)
	addPeers(dialerIDs[lesserCount:], false)
	return peers
}

// buildConfig lacks the index, the roots and the addresses of peers. It shares slices and controllers with p.
func (p *Plan) buildConfig(id ids.Router) *wirev1.RouterConfig {
	router := p.topology.Routers.Get(uint32(id))
	if !isEnrolled(router) {
		return nil
	}
	config := &wirev1.RouterConfig{
		Name: router.Name, Region: router.Region, Transit: router.Transit, Draining: router.GetDraining(),
		Controllers: p.controllers, DrainingTransitIds: p.drainingIDs, Peers: p.listPeers(router),
	}
	for _, terminatorID := range p.routerTerminators.Get(router.Id) {
		hosted := p.topology.Terminators.Get(terminatorID)
		service := p.topology.Services.Get(hosted.ServiceId)
		config.Hosted = append(config.Hosted, &wirev1.HostedTerminator{
			Id: hosted.Id, Name: hosted.Name, Target: hosted.Target, Forward: hosted.Forward, ProxyProtocol: hosted.ProxyProtocol,
			ServiceId: service.Id, ServiceName: service.Name, Addresses: service.Addresses, Ports: service.Ports, ResumeTimeoutMs: service.ResumeTimeoutMs,
		})
	}
	return config
}

// BuildRouterConfig returns the configuration of id without index and roots, or nil if the plan lacks that router.
// The caller may set its fields, and must not modify what they refer to.
func (n *Network) BuildRouterConfig(plan *Plan, id ids.Router) *wirev1.RouterConfig {
	config := plan.buildConfig(id)
	for _, peer := range config.GetPeers() {
		if view := n.readRouter(ids.Router(peer.Id)); peer.Dial && view != nil {
			peer.Address = view.address
		}
	}
	return config
}

func compareRouterIDs(a, b *apiv1.Router) int { return cmp.Compare(a.Id, b.Id) }
