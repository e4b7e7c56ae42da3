// Package routing turns routers' reports into routes, tickets and notices of change.
//
// Reports update a Network under its mutex. Tickets and routes read immutable structures
// through atomic pointers, and lock only to rebuild one that is out of date.
package routing

import (
	"crypto/ecdh"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/controller/store/persistent"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// reachability is the immutable part of a router's presence that routes are computed from.
type reachability struct {
	// alive means connected to this controller, or linked to a router that vouches for it.
	alive bool
	// isSuspect means that the router is silent, and that a neighbor has lost its link to it.
	isSuspect   bool
	incarnation ids.Incarnation
	address     string
	// uplinks is empty for a transit router.
	uplinks []uplink
	// retainedUplinks is the last nonempty uplinks while the router's terminators are retained.
	retainedUplinks []uplink
}

// isLive reports whether nothing indicates that the router has failed.
func (r *reachability) isLive() bool { return r.alive && !r.isSuspect }

// routerState is guarded by Network.mutex, except for its atomic fields.
type routerState struct {
	id           ids.Router
	reachability atomic.Pointer[reachability]
	// presenceReporter is the last connection that has sent a full PresenceReport, or nil.
	presenceReporter atomic.Pointer[Reporter]
	// load is the last heartbeat, or nil.
	load atomic.Pointer[wirev1.Heartbeat]

	transit     bool
	draining    bool
	address     string
	version     string
	incarnation ids.Incarnation
	// reporter is nil while the router has no control connection.
	reporter *Reporter
	// links is nil unless a connected router has reported. Only then does a missing link mean "down".
	links map[ids.Router]linkReport
	// lastLinks is the final links of a transit router that has lost its control connection. While
	// neighbors vouch for it, it vouches for these edge routers, so a split of the control plane hides no host.
	lastLinks map[ids.Router]linkReport
	// reportedBy holds the routers whose links or lastLinks include this one.
	reportedBy  map[ids.Router]struct{}
	lastUplinks []uplink
	terminators map[terminatorKey]*terminator
	failure     failure
	// hasReported is set by the router's first full PresenceReport during the warm-up.
	hasReported bool
}

// Options configures a Network.
type Options struct {
	Controller ids.Controller
	ClusterID  string
	// ExchangeKey derives the keys of passes.
	ExchangeKey *ecdh.PrivateKey
	ReadClock   func() clock.Instant
}

// Network is a controller's view of presence. It is safe for concurrent use.
type Network struct {
	options Options
	graph   atomic.Pointer[graph]
	// services is written under mutex.
	services atomic.Pointer[persistent.Vector[*serviceState]]
	// addressDigest sums hashAddress over the edge routers. It is written under mutex.
	addressDigest atomic.Uint64
	// presenceVersion counts the changes to any router's address or liveness.
	presenceVersion atomic.Uint64
	// terminatorVersion counts the changes to any terminator.
	terminatorVersion atomic.Uint64
	// isWarm is set once, under mutex.
	isWarm atomic.Bool
	// reported holds a signal after each report.
	reported chan struct{}

	// Lock order: graphMutex or a serviceState's buildMutex, then mutex. graphMutex serializes the builds of graph.
	graphMutex sync.Mutex
	mutex      sync.Mutex
	routers    map[ids.Router]*routerState
	// routerVersion is the store version of the routers in graph.
	routerVersion uint64
	// coreLinks holds the round trip of each transit link that is up.
	coreLinks map[linkKey]uint32
	// coreStale means that coreLinks or a transit router's cost changed after the last build.
	coreStale atomic.Bool
	// watched holds the routers whose failure field has a deadline ahead.
	watched map[*routerState]struct{}
	// listenerLostAt holds when a service last lost a listener, for hostReturnTimeout.
	listenerLostAt map[ids.Service]clock.Instant
	// excluding holds the services of which policy excludes a listener. A later state may allow it.
	excluding map[ids.Service]struct{}
	notices   notices
	warmUp    warmUp
	// isQuiet is true while a report is applied that announces nothing.
	isQuiet bool
}

// NewNetwork returns a Network with no routers.
func NewNetwork(options Options) *Network {
	network := &Network{
		options:        options,
		routers:        map[ids.Router]*routerState{},
		coreLinks:      map[linkKey]uint32{},
		watched:        map[*routerState]struct{}{},
		listenerLostAt: map[ids.Service]clock.Instant{},
		excluding:      map[ids.Service]struct{}{},
		notices:        newNotices(),
		reported:       make(chan struct{}, 1),
	}
	network.graph.Store(newGraph(nil, nil).withLinks(nil))
	network.services.Store(&persistent.Vector[*serviceState]{})
	return network
}

// AddressDigest is equal at controllers that know the same addresses of edge routers.
func (n *Network) AddressDigest() uint64 { return n.addressDigest.Load() }

// PresenceVersion changes with the address or the liveness of any router.
func (n *Network) PresenceVersion() uint64 { return n.presenceVersion.Load() }

// TerminatorVersion changes with any terminator, and with the liveness of its router.
func (n *Network) TerminatorVersion() uint64 { return n.terminatorVersion.Load() }

// Reported receives a signal when CollectChanges may have something new.
func (n *Network) Reported() <-chan struct{} { return n.reported }

// SetRouters adopts the routers of the current snapshot, if they have changed.
func (n *Network) SetRouters(configuration *store.Store) {
	n.graphMutex.Lock()
	defer n.graphMutex.Unlock()
	// Reading the snapshot under graphMutex keeps an older one from replacing a newer one.
	snapshot := configuration.Current()
	version := snapshot.Version(apiv1.Kind_KIND_ROUTER)
	if version == n.routerVersion {
		return
	}
	n.routerVersion = version
	configs := slices.Collect(snapshot.Routers())

	n.mutex.Lock()
	for id, router := range n.routers {
		if snapshot.Router(id) == nil {
			n.deleteRouter(router)
		}
	}
	var digest uint64
	for _, config := range configs {
		digest += hashAddress(n.configureRouter(config))
	}
	n.addressDigest.Store(digest)
	n.presenceVersion.Add(1)
	n.reindexLinks()
	layout := newGraph(configs, n.routers)
	n.mutex.Unlock()
	n.publishGraph(layout)
}

func (n *Network) deleteRouter(router *routerState) {
	for key := range router.terminators {
		n.removeTerminator(router, key)
	}
	n.noteLoss(router)
	router.reporter = nil
	router.reachability.Store(&reachability{})
	delete(n.routers, router.id)
	delete(n.watched, router)
}

func (n *Network) configureRouter(config *apiv1.Router) *routerState {
	id := ids.Router(config.Id)
	router := n.routers[id]
	if router == nil {
		router = &routerState{id: id, reportedBy: map[ids.Router]struct{}{}, transit: config.Transit, draining: config.GetDraining()}
		router.reachability.Store(&reachability{})
		n.routers[id] = router
	}
	wasUsable := router.transit && !router.draining
	isUsable := config.Transit && !config.GetDraining()
	if wasUsable && !isUsable {
		n.notices.avoidedRouters = append(n.notices.avoidedRouters, uint32(id))
	}
	n.notices.hasNewLinks = n.notices.hasNewLinks || isUsable && !wasUsable
	if router.draining != config.GetDraining() {
		n.invalidateServices(router)
	}
	router.transit = config.Transit
	router.draining = config.GetDraining()
	return router
}

// Reporter applies the reports of one control connection. A later Connect of
// the same router makes its methods do nothing.
type Reporter struct {
	network *Network
	router  *routerState
	// readLastHeard returns when the connection last received a byte.
	readLastHeard func() clock.Instant
}

// Connect records a router's Hello. It returns nil if SetRouters has not seen
// the router. addressChanged reports a new address of a transit router.
func (n *Network) Connect(id ids.Router, hello *wirev1.Hello, readLastHeard func() clock.Instant) (reporter *Reporter, addressChanged bool) {
	defer n.refreshGraph()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	router := n.routers[id]
	if router == nil {
		return nil, false
	}
	if addressChanged = router.address != hello.Address; addressChanged {
		previous := hashAddress(router)
		router.address = hello.Address
		n.addressDigest.Add(hashAddress(router) - previous)
		n.presenceVersion.Add(1)
	}
	router.version = hello.Version
	router.reporter = &Reporter{network: n, router: router, readLastHeard: readLastHeard}
	router.failure.linkLostAt = 0
	router.failure.isSuspect = false
	links := router.links
	if incarnation := ids.Incarnation(hello.Incarnation); router.incarnation != incarnation {
		n.replaceIncarnation(router, incarnation)
		links = nil
	}
	n.replaceLinks(router, links)
	return router.reporter, addressChanged && router.transit
}

// Disconnect discards the router's link reports, which nobody would correct.
// Its terminators stay usable while a neighbor reports a link to it.
func (r *Reporter) Disconnect() {
	r.update(func() {
		router := r.router
		router.reporter = nil
		router.failure.lastHeardAt = r.readLastHeard()
		if router.transit && router.links != nil {
			router.lastLinks = router.links
		}
		r.network.replaceLinks(router, nil)
	})
}

// update runs change under the mutex, if r is still the router's reporter.
func (r *Reporter) update(change func()) {
	defer r.network.refreshGraph()
	r.network.mutex.Lock()
	defer r.network.mutex.Unlock()
	if r.router.reporter == r {
		change()
	}
}

// ReportLoad records a heartbeat.
func (r *Reporter) ReportLoad(heartbeat *wirev1.Heartbeat) {
	r.router.load.Store(heartbeat)
}

// refreshGraph follows each report, and rebuilds the core if it is stale. Reports that arrive during one build share the next.
func (n *Network) refreshGraph() {
	select {
	case n.reported <- struct{}{}:
	default:
	}
	if !n.coreStale.Load() {
		return
	}
	n.graphMutex.Lock()
	defer n.graphMutex.Unlock()
	if n.coreStale.Load() {
		n.publishGraph(n.graph.Load())
	}
}

// publishGraph requires graphMutex. It computes shortest paths without holding mutex.
func (n *Network) publishGraph(layout *graph) {
	n.mutex.Lock()
	n.coreStale.Store(false)
	links := maps.Clone(n.coreLinks)
	n.mutex.Unlock()
	n.graph.Store(layout.withLinks(links))
}
