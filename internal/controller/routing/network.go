// Package routing turns routers' reports into paths and terminator choices.
//
// Reports update a Network under its mutex. Dials read immutable structures
// through atomic pointers, and lock only to rebuild one that is out of date.
package routing

import (
	"cmp"
	"crypto/ecdh"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/controller/store/persistent"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxLinkCount bounds the links that one router can report.
	maxLinkCount = 1 << 15
	// maxUplinkCount bounds the uplinks that path selection considers. It keeps the fastest.
	maxUplinkCount = 8
	// maxRoundTripUs keeps sums of round trips far from overflow.
	maxRoundTripUs = 10_000_000
)

// linkReport is one end's statement that a link is up.
type linkReport struct {
	roundTripUs     uint32
	peerIncarnation ids.Incarnation
}

type uplink struct {
	transit     ids.Router
	roundTripUs uint32
}

// reachability is the immutable part of a router's presence that dials read.
type reachability struct {
	// alive means connected to this controller or to a neighbor that is.
	alive       bool
	incarnation ids.Incarnation
	// uplinks is empty for a transit router.
	uplinks []uplink
	// inlineUplinks backs a short list, which saves each dial two cache misses.
	inlineUplinks [defaultUplinkCount]uplink
}

// routerState is guarded by Network.mutex, except for its atomic fields.
type routerState struct {
	id           ids.Router
	reachability atomic.Pointer[reachability]
	circuitCount atomic.Uint32
	deviceCount  atomic.Uint32
	// hasHosted spares the dials of other routers a search for local terminators.
	hasHosted atomic.Bool

	transit     bool
	address     string
	incarnation ids.Incarnation
	// reporter is nil while the router has no control connection.
	reporter *Reporter
	// links is nil unless a connected router has reported. Only then does a missing link mean "down".
	links map[ids.Router]linkReport
	// reportedBy holds the routers whose links include this one.
	reportedBy  map[ids.Router]struct{}
	terminators map[terminatorKey]*terminator
}

// Network is a controller's view of presence. It is safe for concurrent use.
type Network struct {
	graph   atomic.Pointer[graph]
	version atomic.Uint64
	// services is written under mutex.
	services    atomic.Pointer[persistent.Vector[*serviceState]]
	exchangeKey *ecdh.PrivateKey
	clusterID   string

	// Lock order: graphMutex, then mutex. graphMutex serializes the builds of graph.
	graphMutex sync.Mutex
	mutex      sync.Mutex
	routers    map[ids.Router]*routerState
	// routerVersion is the store version of the routers in graph.
	routerVersion uint64
	// coreLinks holds the round trip of each transit link that is up.
	coreLinks map[linkKey]uint32
	coreStale atomic.Bool
	// coreGrew means that a transit link came up after the last build.
	coreGrew bool
}

// linkKey has the lesser ID first.
type linkKey struct{ first, second ids.Router }

func newLinkKey(a, b ids.Router) linkKey { return linkKey{min(a, b), max(a, b)} }

// NewNetwork returns a Network with no routers. Its ticket keys derive from exchangeKey.
func NewNetwork(exchangeKey *ecdh.PrivateKey, clusterID string) *Network {
	network := &Network{exchangeKey: exchangeKey, clusterID: clusterID, routers: map[ids.Router]*routerState{}, coreLinks: map[linkKey]uint32{}}
	network.graph.Store(newGraph(nil, nil).withLinks(nil))
	network.services.Store(&persistent.Vector[*serviceState]{})
	return network
}

// Version changes whenever a link or a router comes up.
func (n *Network) Version() uint64 { return n.version.Load() }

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
			n.clearTerminators(router)
			router.reporter = nil
			router.reachability.Store(&reachability{})
			delete(n.routers, id)
		}
	}
	for _, config := range configs {
		id := ids.Router(config.Id)
		if n.routers[id] == nil {
			n.routers[id] = &routerState{id: id, reportedBy: map[ids.Router]struct{}{}}
			n.routers[id].reachability.Store(&reachability{})
		}
		n.routers[id].transit = config.Transit
	}
	n.reindexLinks()
	layout := newGraph(configs, n.routers)
	n.mutex.Unlock()
	n.publishGraph(layout)
}

// reindexLinks recomputes everything that is derived from link reports.
func (n *Network) reindexLinks() {
	clear(n.coreLinks)
	for _, router := range n.routers {
		clear(router.reportedBy)
	}
	for _, router := range n.routers {
		for peerID := range router.links {
			if peer := n.routers[peerID]; peer != nil {
				peer.reportedBy[router.id] = struct{}{}
				n.refreshCoreLink(router, peer)
			}
		}
	}
	for _, router := range n.routers {
		n.refreshRouter(router)
	}
}

// Reporter applies the reports of one control connection. A later Connect of
// the same router makes its methods do nothing.
type Reporter struct {
	network *Network
	router  *routerState
	origin  origin
}

// Connect records a router's Hello. It returns nil if SetRouters has not seen
// the router. addressChanged reports a new address of a transit router.
func (n *Network) Connect(id ids.Router, incarnation ids.Incarnation, address string) (reporter *Reporter, addressChanged bool) {
	defer n.refreshGraph()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	router := n.routers[id]
	if router == nil {
		return nil, false
	}
	addressChanged = router.transit && router.address != address
	router.reporter, router.address = &Reporter{network: n, router: router}, address
	links := router.links
	if router.incarnation != incarnation {
		n.clearTerminators(router)
		router.incarnation, links = incarnation, nil
	}
	n.replaceLinks(router, links)
	return router.reporter, addressChanged
}

// Disconnect discards the router's link reports, which nobody would correct.
// Its terminators stay usable while a neighbor reports a link to it.
func (r *Reporter) Disconnect() {
	r.update(func() {
		r.router.reporter = nil
		r.network.replaceLinks(r.router, nil)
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
	r.router.circuitCount.Store(heartbeat.CircuitCount)
	r.router.deviceCount.Store(heartbeat.DeviceCount)
}

// ReportLinks applies report.
func (r *Reporter) ReportLinks(report *wirev1.LinkReport) (err error) {
	r.update(func() {
		network, router := r.network, r.router
		replace, links := report.Full || router.links == nil, router.links
		if replace {
			links = make(map[ids.Router]linkReport, min(len(report.Links), maxLinkCount))
		}
		for _, link := range report.Links {
			peerID := ids.Router(link.PeerId)
			if len(links) >= maxLinkCount {
				err = apierror.New(apierror.InvalidArgument, "the router reports too many links: limit=%d", maxLinkCount)
				break
			}
			if link.Up && peerID != router.id {
				links[peerID] = linkReport{min(link.RoundTripUs, maxRoundTripUs), ids.Incarnation(link.PeerIncarnation)}
			} else {
				delete(links, peerID)
			}
			if !replace {
				network.refreshLink(router, peerID)
			}
		}
		if replace {
			network.replaceLinks(router, links)
		} else {
			network.refreshRouter(router)
		}
	})
	return err
}

func (n *Network) replaceLinks(router *routerState, links map[ids.Router]linkReport) {
	previous := router.links
	router.links = links
	for peerID := range previous {
		n.refreshLink(router, peerID)
	}
	for peerID := range links {
		n.refreshLink(router, peerID)
	}
	for peerID := range router.reportedBy {
		n.refreshLink(router, peerID)
	}
	n.refreshRouter(router)
}

// refreshLink propagates router's report about peerID to the peer and to the core.
func (n *Network) refreshLink(router *routerState, peerID ids.Router) {
	peer := n.routers[peerID]
	if peer == nil {
		return
	}
	if _, reported := router.links[peerID]; reported {
		peer.reportedBy[router.id] = struct{}{}
	} else {
		delete(peer.reportedBy, router.id)
	}
	n.refreshRouter(peer)
	n.refreshCoreLink(router, peer)
}

// evaluateLink reports a link as up if at least one end does, and neither
// contradicts it by its own report or by a different incarnation.
func evaluateLink(a, b *routerState) (roundTripUs uint32, up bool) {
	for _, ends := range [2][2]*routerState{{a, b}, {b, a}} {
		near, far := ends[0], ends[1]
		if near.links == nil {
			continue
		}
		report, reported := near.links[far.id]
		if !reported || far.reporter != nil && report.peerIncarnation != far.incarnation {
			return 0, false
		}
		roundTripUs, up = max(roundTripUs, report.roundTripUs), true
	}
	return roundTripUs, up
}

// refreshCoreLink ignores small changes of a round trip, which would otherwise rebuild the core all the time.
func (n *Network) refreshCoreLink(a, b *routerState) {
	if !a.transit || !b.transit {
		return
	}
	key := newLinkKey(a.id, b.id)
	previous, wasUp := n.coreLinks[key]
	roundTripUs, up := evaluateLink(a, b)
	switch {
	case !up && wasUp:
		delete(n.coreLinks, key)
	case up && (!wasUp || max(previous, roundTripUs)-min(previous, roundTripUs) > max(jitterUs/2, previous/4)):
		n.coreLinks[key] = roundTripUs
	default:
		return
	}
	n.coreStale.Store(true)
	if !wasUp {
		n.coreGrew = true
	}
}

// refreshRouter publishes router's reachability.
func (n *Network) refreshRouter(router *routerState) {
	alive := router.reporter != nil || n.inferIncarnation(router)
	next := &reachability{alive: alive, incarnation: router.incarnation}
	if !router.transit {
		next.uplinks = append(next.inlineUplinks[:0], n.listUplinks(router)...)
	}
	previous := router.reachability.Swap(next)
	if next.alive != previous.alive {
		for key := range router.terminators {
			n.findService(key.service).selection.Store(nil)
		}
	}
	if next.alive && !previous.alive || slices.ContainsFunc(next.uplinks, func(added uplink) bool {
		return !slices.ContainsFunc(previous.uplinks, func(existing uplink) bool { return existing.transit == added.transit })
	}) {
		n.version.Add(1)
	}
}

// inferIncarnation learns a disconnected router's incarnation from its
// neighbors, and reports whether it has any.
func (n *Network) inferIncarnation(router *routerState) bool {
	reported := router.incarnation
	for neighborID := range router.reportedBy {
		// reportedBy lags behind links while a report is being applied.
		if report, found := n.routers[neighborID].links[router.id]; found {
			if reported = report.peerIncarnation; reported == router.incarnation {
				return true
			}
		}
	}
	if reported == router.incarnation {
		return false
	}
	n.clearTerminators(router)
	router.incarnation = reported
	return true
}

func (n *Network) listUplinks(router *routerState) []uplink {
	var uplinks []uplink
	addUplink := func(peerID ids.Router) {
		if peer := n.routers[peerID]; peer != nil && peer.transit {
			if roundTripUs, up := evaluateLink(router, peer); up {
				uplinks = append(uplinks, uplink{peerID, roundTripUs})
			}
		}
	}
	for peerID := range router.links {
		addUplink(peerID)
	}
	if router.links == nil {
		for peerID := range router.reportedBy {
			addUplink(peerID)
		}
	}
	slices.SortFunc(uplinks, func(a, b uplink) int { return cmp.Compare(a.roundTripUs, b.roundTripUs) })
	return uplinks[:min(len(uplinks), maxUplinkCount)]
}

// refreshGraph rebuilds the core if a transit link has changed. Reports that
// arrive during one build share the next.
func (n *Network) refreshGraph() {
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
	links, grew := maps.Clone(n.coreLinks), n.coreGrew
	n.coreGrew = false
	n.mutex.Unlock()
	n.graph.Store(layout.withLinks(links))
	if grew {
		n.version.Add(1)
	}
}
