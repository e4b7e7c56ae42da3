package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/score"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// DuplicateRetention is how long a RouterStatus names a refused duplicate.
const DuplicateRetention = time.Minute

// RouterStatus is the presence of one committed router.
type RouterStatus struct {
	ID ids.Router
	// Connected means that the router has a control connection to this controller.
	Connected bool
	// Silence is the time since the last byte of a Connected router.
	Silence time.Duration
	// Alive means Connected, or that a neighbor reports a link to it.
	Alive bool
	// Address is the last one that the router announced.
	Address string
	// Version is the release that it announced with Address.
	Version string
	// LacksFeed means that this release subscribes to no policy feed.
	LacksFeed   bool
	Incarnation ids.Incarnation
	// CircuitCount includes IngressCircuitCount, and the circuits that pass or end at the router.
	CircuitCount, IngressCircuitCount uint32
	DeviceCount                       uint32
	// CPUPercent and QueueDelayMs are 0 unless Connected.
	CPUPercent, QueueDelayMs uint32
	// Avoidances is from the last heartbeat of a Connected router, and must not be modified.
	Avoidances []*wirev1.Avoidance
	// DuplicateAddress is that of a second process with the router's key, which the gateway has recently refused.
	DuplicateAddress string
}

// LinkStatus describes a link that is planned or reported. From is the end that dials a planned link.
type LinkStatus struct {
	From, To  ids.Router
	Up        bool
	RoundTrip time.Duration
}

// TerminatorStatus describes one announced terminator.
type TerminatorStatus struct {
	Service ids.Service
	// Host is 0 for a terminator that the router hosts. Instance is then its name.
	Host     ids.Identity
	Router   ids.Router
	Instance string
	// Online means that the router is alive, and that the listener is healthy.
	Online bool
	// Allowed means that committed policy lets the terminator serve.
	Allowed bool
	// Provisional means that the log has no record of it.
	Provisional bool
	// TargetProtocol is the only protocol that an identity's listener serves, or "".
	TargetProtocol string
	Location       HostLocation
}

// HostLocation holds the host_region and the distance_tier of a bind. Each is zero if the host or the router sent none.
type HostLocation struct {
	Region       string
	DistanceTier uint32
}

// ListRouters is sorted by ID.
func (n *Network) ListRouters() []RouterStatus {
	routers := slices.Collect(n.routers.Load().All())
	statuses, transitCounts, now := make([]RouterStatus, 0, len(routers)), n.countTransitCircuits(routers), n.readClock()
	n.visitRouters(routers, func(router *routerState) {
		status := RouterStatus{
			ID: router.id, Connected: router.reporter != nil, Alive: router.view.Load().isAlive,
			Address: router.address, Version: router.version, LacksFeed: router.lacksFeed, Incarnation: router.incarnation,
		}
		load := router.load.Load()
		if status.Alive {
			status.CircuitCount, status.DeviceCount = load.GetCircuitCount()+transitCounts[router.id], load.GetDeviceCount()
			status.IngressCircuitCount = load.GetIngressCircuitCount()
		}
		if status.Connected {
			status.Silence = max(0, now.Sub(router.reporter.readLastHeard()))
			status.CPUPercent, status.QueueDelayMs = load.GetCpuPercent(), load.GetQueueDelayMs()
			status.Avoidances = load.GetAvoidances()[:min(len(load.GetAvoidances()), score.MaxAvoidanceCount)]
		}
		if now < router.duplicateUntil {
			status.DuplicateAddress = router.duplicateAddress
		}
		statuses = append(statuses, status)
	})
	return statuses
}

// visitRouters holds the mutex for a few routers at a time, so that reports and tickets do not wait for a whole list.
func (n *Network) visitRouters(routers []*routerState, visit func(*routerState)) {
	for chunk := range slices.Chunk(routers, routerChunkSize) {
		n.mutex.Lock()
		for _, router := range chunk {
			visit(router)
		}
		n.mutex.Unlock()
	}
}

// countTransitCircuits sums what the connected ingresses report, because a transit router keeps nothing for a circuit.
func (n *Network) countTransitCircuits(routers []*routerState) map[ids.Router]uint32 {
	counts := map[ids.Router]uint32{}
	n.visitRouters(routers, func(router *routerState) {
		if usages := router.load.Load().GetTransitUsages(); router.reporter != nil {
			for _, usage := range usages[:min(len(usages), len(n.transitRouters))] {
				counts[ids.Router(usage.RouterId)] += usage.CircuitCount
			}
		}
	})
	return counts
}

// ListLinks is sorted by From, then To.
func (n *Network) ListLinks(plan *Plan) (links []LinkStatus) {
	listPlannedPeers := func(id ids.Router) []uint32 {
		if committed := plan.topology.Routers.Get(uint32(id)); isEnrolled(committed) {
			return plan.listDialedPeers(committed)
		}
		return nil
	}
	var unplanned []LinkStatus
	var peerIDs []uint32
	for router := range n.routers.Load().All() {
		view, first := router.view.Load(), len(links)
		peerIDs = append(peerIDs[:0], listPlannedPeers(view.id)...)
		slices.Sort(peerIDs)
		for _, peerID := range peerIDs {
			links = append(links, LinkStatus{From: view.id, To: ids.Router(peerID)})
		}
		for _, up := range n.listWorkingUplinks(router, view) {
			if view.isTransit && up.transit < view.id {
				continue
			}
			link := LinkStatus{From: view.id, To: up.transit, Up: true, RoundTrip: time.Duration(up.roundTripUs) * time.Microsecond}
			if index, isPlanned := slices.BinarySearch(peerIDs, uint32(up.transit)); isPlanned {
				links[first+index] = link
			} else {
				link.From, link.To = min(link.From, link.To), max(link.From, link.To)
				unplanned = append(unplanned, link)
			}
		}
	}
	if links = append(links, unplanned...); len(unplanned) > 0 {
		slices.SortFunc(links, compareLinks)
	}
	return links
}

// listWorkingUplinks takes the mutex only if view may have omitted some.
func (n *Network) listWorkingUplinks(router *routerState, view *routerView) []uplink {
	switch {
	case view.usesLastUplinks:
		return nil
	case view.isTransit || len(view.uplinks) < maxUplinkCount:
		return view.uplinks
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.listAllUplinks(router)
}

// HasLinkedRouter reports whether the controller hears both ends of an uplink of a router that isSelected accepts.
func (n *Network) HasLinkedRouter(isSelected func(ids.Router) bool) bool {
	now := n.readClock()
	for router := range n.routers.Load().All() {
		view := router.view.Load()
		isHeardLink := func(link uplink) bool { return n.IsHeard(link.transit) }
		if view.isHeard(now) && slices.ContainsFunc(n.listWorkingUplinks(router, view), isHeardLink) && isSelected(view.id) {
			return true
		}
	}
	return false
}

// ListDuplicates returns the ID and the DuplicateAddress of each router that has one, sorted by ID.
func (n *Network) ListDuplicates() (statuses []RouterStatus) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	now := n.readClock()
	n.duplicates = slices.DeleteFunc(n.duplicates, func(router *routerState) bool {
		return now >= router.duplicateUntil || n.findRouter(router.id) != router
	})
	for _, router := range n.duplicates {
		statuses = append(statuses, RouterStatus{ID: router.id, DuplicateAddress: router.duplicateAddress})
	}
	return statuses
}

func compareLinks(a, b LinkStatus) int {
	return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
}

// ListTerminators describes the terminators in no particular order. It omits those of a closed listener, and of an addressable service.
func (n *Network) ListTerminators(state *decision.State) []TerminatorStatus {
	statuses := make([]TerminatorStatus, 0, state.Snapshot.Count(apiv1.Kind_KIND_TERMINATOR_RECORD)+state.Snapshot.Count(apiv1.Kind_KIND_TERMINATOR))
	for _, service := range n.services.Range {
		// The mutex is held for one service at a time, so that tickets do not wait for the whole list.
		n.mutex.Lock()
		statuses = n.appendTerminators(statuses, service.(*serviceState), state)
		n.mutex.Unlock()
	}
	return statuses
}

// appendStatus omits a closed listener. It requires Network.mutex.
func (t *terminator) appendStatus(statuses []TerminatorStatus, state *decision.State, mayLackRecord bool) []TerminatorStatus {
	if t.isDraining {
		return statuses
	}
	claim := &t.listener.ListenerClaim
	access := claim.NewAccess(t.router.id)
	return append(statuses, TerminatorStatus{
		Service:        claim.Service,
		Host:           claim.Host,
		Router:         t.router.id,
		Instance:       t.instance,
		Online:         t.router.view.Load().isAlive && !t.isOrphaned && !t.isUnhealthy,
		Allowed:        state.Allows(&access),
		Provisional:    claim.Host != 0 && mayLackRecord && !state.Snapshot.HasTerminatorRecord(claim.Service, claim.Host, t.router.id, t.instance),
		TargetProtocol: t.targetProtocol,
		Location:       t.location,
	})
}

// ListHostedServices returns the service of each terminator that a router has announced.
func (n *Network) ListHostedServices(id ids.Router) (services []ids.Service) {
	router := n.findRouter(id)
	if router == nil {
		return nil
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for key := range router.terminators {
		services = append(services, key.service)
	}
	return services
}
