// Package routing turns routers' reports into routes, tickets and notices of change.
//
// Reports update a Network under its mutex. Tickets and routes read immutable structures
// through atomic pointers, and lock only to rebuild one that is out of date.
package routing

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"unique"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	"github.com/wirrin-logistics/holdfast/internal/controller/directory"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

type region = unique.Handle[string]

// routerView is the immutable part of a router's presence that routes and tickets are computed from.
type routerView struct {
	routerConfig
	// isAlive means connected to this controller, or linked to a router that vouches for it.
	isAlive bool
	// isSuspect means that the router is silent, and that a neighbor has lost its link to it.
	isSuspect bool
	// isSlow means that the router has reported a delay of its own.
	isSlow      bool
	incarnation ids.Incarnation
	address     string
	// uplinks holds the links to transit routers. If usesLastUplinks is set they are
	// all down, and remain while the router's terminators are retained.
	uplinks         []uplink
	usesLastUplinks bool
	// presenceReporter is the last connection that has sent a full PresenceReport, or nil.
	presenceReporter *atomic.Pointer[Reporter]
}

// routerConfig is what committed state says about a router.
type routerConfig struct {
	id                    ids.Router
	region                region
	nameHash, regionHash  uint32
	isTransit, isDraining bool
	// plannedUplinks is Route.egress_uplinks.
	plannedUplinks []uint32
	// readPassKey fails if the router has no usable exchange key. It then refuses every pass anyway.
	readPassKey func() (*token.PassKey, error)
}

// isLive reports whether the router exists, and nothing indicates that it has failed.
func (r *routerView) isLive() bool { return r != nil && r.isAlive && !r.isSuspect }

// routerState is guarded by Network.mutex, except for its atomic fields.
type routerState struct {
	routerConfig
	// committed is the source of routerConfig.
	committed        *apiv1.Router
	view             atomic.Pointer[routerView]
	presenceReporter atomic.Pointer[Reporter]
	// load is the last heartbeat, or nil.
	load atomic.Pointer[wirev1.Heartbeat]
	// isEgress says that the router has, or that its process has had, a terminator.
	isEgress atomic.Bool
	// isAnnouncedEgress is isEgress without the terminators of addressable services.
	isAnnouncedEgress bool
	// hasOwnNewLinks is Changes.has_new_links for this router alone, until TakeOwnNewLinks.
	hasOwnNewLinks atomic.Bool

	address string
	// source is the address of the last control connection, if it is known.
	source      netip.Addr
	version     string
	lacksFeed   bool
	incarnation ids.Incarnation
	// terminators holds the changes of incarnation up to reportedVersion, if hasReported.
	reportedVersion uint64
	hasReported     bool
	// reporter is nil while the router has no control connection.
	reporter *Reporter
	// isReporting means that links is from the connected router. Only then does a missing link mean "down".
	isReporting bool
	// links outlasts the control connection of a transit router. While neighbors vouch for that, it vouches
	// for these edge routers, so a split of the control plane hides no host.
	links            map[ids.Router]linkReport
	lastUplinks      []uplink
	terminators      map[terminatorKey]*terminator
	failure          failure
	duplicateAddress string
	duplicateUntil   clock.Instant
}

// Network is a controller's view of presence. It is safe for concurrent use.
type Network struct {
	// credentials derive the keys of passes.
	credentials *pki.Credentials
	readClock   func() clock.Instant

	// directory is safe for concurrent use.
	directory directory.Index

	// planMutex precedes mutex, and is held while plan is replaced.
	planMutex sync.Mutex
	plan      atomic.Pointer[Plan]

	// mutex precedes only that of directory. The atomic fields are read without it.
	mutex sync.Mutex
	// routers is replaced and never modified.
	routers        atomic.Pointer[persistent.Vector[*routerState]]
	transitRouters routerSet
	// timedRouters holds the routers with a failure.linkLostAt or a failure.retainedUntil.
	timedRouters  routerSet
	linkReporters linkReporters
	// duplicates holds at least the routers whose duplicateUntil has not passed.
	duplicates routerSet
	// graph is nil from a change of the core until the next readGraph. Its function builds the graph once.
	graph atomic.Pointer[func() *graph]
	// slowRouters holds the routers that are slow, or have a slow uplink. slowLinks is Status.slow_links as of the last CollectChanges.
	slowRouters map[ids.Router]*routerState
	slowLinks   atomic.Pointer[[]uint64]
	// services maps an ids.Service to its *serviceState.
	services sync.Map
	// watchedServices holds the services that have changed, or have no listener.
	watchedServices map[ids.Service]*serviceState
	// revokedHosts was last checked in a state with recheckedViewVersion.
	revokedHosts         map[revokedHost]struct{}
	recheckedViewVersion uint64
	// notices accumulates what the next CollectChanges returns. That adds lostLinks and the records of announcer.
	notices   *wirev1.Changes
	lostLinks map[linkKey]struct{}
	announcer announcer
	// changedEgresses holds the routers whose egressState may have changed.
	changedEgresses map[*routerState]struct{}
	// readyAt is when the controller was first ready, or 0. arrivedAt is the last first report of a router.
	readyAt, arrivedAt clock.Instant
	provisional        provisionalServices
	// isWarm is set once.
	isWarm atomic.Bool
	// isQuiet is true while a report is applied that announces nothing.
	isQuiet bool
}

// NewNetwork returns a Network with no routers.
func NewNetwork(credentials *pki.Credentials, readClock func() clock.Instant) *Network {
	network := &Network{
		credentials: credentials, readClock: readClock, watchedServices: map[ids.Service]*serviceState{}, revokedHosts: map[revokedHost]struct{}{},
		notices: &wirev1.Changes{}, lostLinks: map[linkKey]struct{}{}, announcer: newAnnouncer(), changedEgresses: map[*routerState]struct{}{},
		slowRouters: map[ids.Router]*routerState{}, linkReporters: linkReporters{},
	}
	network.routers.Store(new(persistent.Vector[*routerState]))
	network.plan.Store(new(Plan))
	return network
}

// findRouter returns nil for an unknown router, as does readRouter.
func (n *Network) findRouter(id ids.Router) *routerState { return n.routers.Load().Get(uint32(id)) }

func (n *Network) readRouter(id ids.Router) *routerView {
	if router := n.findRouter(id); router != nil {
		return router.view.Load()
	}
	return nil
}

// Reporter applies the reports of one control connection. A later Connect of
// the same router makes its methods do nothing.
type Reporter struct {
	network *Network
	router  *routerState
	// readLastHeard returns when the connection last received a byte.
	readLastHeard func() clock.Instant
}

// Connect records a router's Hello. It returns nil if UpdatePlan has not seen
// the router. addressChanged reports a new address of a transit router.
func (n *Network) Connect(id ids.Router, hello *wirev1.Hello, readLastHeard func() clock.Instant) (reporter *Reporter, addressChanged bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	router := n.findRouter(id)
	if router == nil {
		return nil, false
	}
	addressChanged = router.isTransit && router.address != hello.Address
	router.address, router.version, router.lacksFeed = hello.Address, hello.Version, hello.Feed == nil
	if router.reporter != nil {
		router.failure.lastHeardAt = router.reporter.readLastHeard()
	}
	router.reporter = &Reporter{network: n, router: router, readLastHeard: readLastHeard}
	router.failure.clearSuspicion()
	n.setIncarnation(router, ids.Incarnation(hello.Incarnation))
	n.replaceLinks(router, router.links, router.isReporting)
	return router.reporter, addressChanged
}

// Disconnect discards the router's link reports, which nobody would correct.
// Its terminators stay usable while a neighbor reports a link to it.
func (r *Reporter) Disconnect() {
	r.update(func() {
		router := r.router
		router.reporter = nil
		router.failure.lastHeardAt = r.readLastHeard()
		if router.isTransit {
			r.network.replaceLinks(router, router.links, false)
		} else {
			r.network.replaceLinks(router, nil, false)
		}
	})
}

// update runs change under the mutex, if r is still the router's reporter.
func (r *Reporter) update(change func()) {
	r.network.mutex.Lock()
	defer r.network.mutex.Unlock()
	if r.router.reporter == r {
		change()
	}
}

// ReportLoad records a heartbeat.
func (r *Reporter) ReportLoad(heartbeat *wirev1.Heartbeat) {
	r.router.load.Store(heartbeat)
	if isSlow := heartbeat.DelayMs != 0; isSlow != r.router.view.Load().isSlow {
		r.update(func() { r.network.refreshRouter(r.router) })
	}
}

// ReportDuplicate records the refusal of a second process with the router's key, such as a cloned disk image.
func (r *Reporter) ReportDuplicate(address string) {
	r.update(func() {
		r.network.duplicates.add(r.router)
		r.router.duplicateAddress = address
		r.router.duplicateUntil = r.network.readClock().Add(DuplicateRetention)
	})
}

// ReportSource records the address from which the router has connected.
func (r *Reporter) ReportSource(source netip.Addr) {
	r.update(func() {
		r.router.source = source
		r.network.indexRouter(r.router)
	})
}

// Directory returns the index of the enrolled routers, which the network keeps current.
func (n *Network) Directory() *directory.Index { return &n.directory }

func (n *Network) indexRouter(router *routerState) {
	if isEnrolled(router.committed) {
		n.directory.Put(directory.Router{Committed: router.committed, Address: router.address, Source: router.source, IsAlive: router.view.Load().isAlive})
	} else {
		n.directory.Delete(router.id)
	}
}
