package routing

import (
	"crypto/ed25519"
	"sync/atomic"
	"unicode/utf8"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/discovery"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxTerminatorCount bounds the memory that one router can hold. It exceeds a router's own limit.
	maxTerminatorCount = 1 << 20
	maxInstanceLength  = 256
	maxProtocolLength  = 16
	// maxRemovedAccesses bounds serviceState.removedAccesses.
	maxRemovedAccesses = 32
)

type terminatorKey struct {
	service ids.Service
	host    ids.Identity
	binding ids.Binding
}

// terminator is one listener at one router. Only isOrphaned and announcedState change, under Network.mutex.
type terminator struct {
	key      terminatorKey
	listener *listener
	router   *routerState
	instance string
	// incarnation and version are those of the report.
	incarnation ids.Incarnation
	version     uint64
	// announcedState is the egressState of the last announcement.
	announcedState egressState
	// isOrphaned means that an earlier incarnation of the router announced it.
	isOrphaned bool
	// isDraining means that the listener only resumes its streams.
	isDraining bool
	// isUnhealthy means that the listener refuses opens until its target recovers.
	isUnhealthy bool
	// isSlow and hostRoundTripMs are as in Presence.
	isSlow          bool
	hostRoundTripMs uint32
	// targetProtocol is Presence.target_protocol.
	targetProtocol string
	location       HostLocation
}

// listener is shared by the terminators that make the same claim.
type listener struct {
	decision.Listener
	// terminators is guarded by Network.mutex, and is never empty.
	terminators []*terminator
}

// serviceState outlasts its last listener by hostReturnTimeout. It is guarded by Network.mutex, except for selection.
type serviceState struct {
	id        ids.Service
	listeners listenerIndex
	// name outlasts the deletion of the service. It is empty until a state has had the service.
	name string
	// changedAt is the last change of presence, and lostAt when the service last lost a listener or a revoked host was permitted again, or 0.
	changedAt, lostAt clock.Instant
	// permittedHosts holds the revoked hosts of an addressable service that were permitted again, the last at permittedAt.
	permittedHosts map[ids.Identity]bool
	permittedAt    clock.Instant
	// removedAccesses holds the accesses of the devices' terminators that were removed in the current series of changes.
	removedAccesses []decision.Access
	// checkedIndex is the index at which they were last checked, or 0 after a change.
	checkedIndex uint64
	// selection is nil from a change of presence until the next ticket.
	selection atomic.Pointer[selection]
}

// findService returns nil if the service has no state.
func (n *Network) findService(id ids.Service) *serviceState {
	found, _ := n.services.Load(id)
	service, _ := found.(*serviceState)
	return service
}

func (n *Network) getOrCreateService(id ids.Service) *serviceState {
	if n.findService(id) == nil {
		n.watchedServices[id] = &serviceState{id: id, listeners: listenerIndex{}}
		n.services.Store(id, n.watchedServices[id])
	}
	return n.findService(id)
}

func (n *Network) invalidateService(service *serviceState) {
	now := n.readClock()
	if now.Sub(service.changedAt) > hostReturnTimeout {
		service.removedAccesses = nil
	}
	service.changedAt, service.checkedIndex = now, 0
	service.selection.Store(nil)
	n.watchedServices[service.id] = service
}

func (n *Network) invalidateServices(router *routerState) {
	n.changedEgresses[router] = struct{}{}
	for key := range router.terminators {
		n.invalidateService(n.findService(key.service))
	}
}

// ReportPresence applies report. Policy and proofs are checked at selection, not here,
// because this controller may be behind the one that allowed the bind.
func (r *Reporter) ReportPresence(report *wirev1.PresenceReport) (err error) {
	r.update(func() {
		network, router := r.network, r.router
		if network.isQuiet = report.Full && router.presenceReporter.Load() == nil; network.isQuiet {
			network.arrivedAt = network.readClock()
		}
		defer func() { network.isQuiet = false }()
		listed := make(map[terminatorKey]bool, len(report.Terminators))
		for _, presence := range report.Terminators {
			key := terminatorKey{ids.Service(presence.ServiceId), ids.Identity(presence.HostId), ids.Binding(presence.Binding)}
			listed[key] = true
			if !presence.Online {
				network.removeTerminator(router, key)
			} else if invalid := checkPresence(presence, len(router.terminators)); invalid != nil {
				err = invalid
			} else {
				network.putTerminator(router, key, presence)
			}
		}
		if report.Full {
			router.presenceReporter.Store(r)
			router.reportedVersion, router.hasReported = 0, true
			network.removeTerminators(router, func(announced *terminator) bool { return !listed[announced.key] && !announced.isOrphaned })
		}
		router.reportedVersion = max(router.reportedVersion, report.Version)
		network.updateEgressRole(router, report)
	})
	return err
}

func checkPresence(presence *wirev1.Presence, terminatorCount int) error {
	hasOversizedKey := len(presence.HostKey) > ed25519.PublicKeySize || len(presence.HandshakeKey) > decision.MaxHandshakeKeySize || len(presence.Proof) > ed25519.SignatureSize
	switch {
	case len(presence.Instance) > maxInstanceLength || !utf8.ValidString(presence.Instance):
		return apierror.New(apierror.InvalidArgument, "terminator ignored: instance=%.64q must be UTF-8 of at most %d bytes", presence.Instance, maxInstanceLength)
	case hasOversizedKey || presence.ServiceId == 0 || presence.HostId == 0 && presence.TerminatorId == 0:
		return apierror.New(apierror.InvalidArgument, "terminator ignored: instance=%q lacks an ID or has an oversized key", presence.Instance)
	case len(presence.TargetProtocol) > maxProtocolLength:
		return apierror.New(apierror.InvalidArgument, "terminator ignored: instance=%q has target_protocol=%.16q", presence.Instance, presence.TargetProtocol)
	case len(presence.HostRegion) > maxInstanceLength || !utf8.ValidString(presence.HostRegion):
		return apierror.New(apierror.InvalidArgument, "terminator ignored: instance=%q has host_region=%.64q", presence.Instance, presence.HostRegion)
	case terminatorCount >= maxTerminatorCount:
		return apierror.New(apierror.InvalidArgument, "terminator ignored: terminator_count=%d limit=%d", terminatorCount, maxTerminatorCount)
	}
	return nil
}

func (n *Network) putTerminator(router *routerState, key terminatorKey, presence *wirev1.Presence) {
	service := n.getOrCreateService(key.service)
	n.provisional.addService(key.service)
	claim := decision.ListenerClaim{Service: key.service, Binding: key.binding, Host: key.host, HostKey: string(presence.HostKey), HandshakeKey: string(presence.HandshakeKey)}
	if key.host == 0 {
		claim.Router, claim.Terminator = router.id, presence.TerminatorId
	} else {
		claim.Proof = string(presence.Proof)
	}
	added := &terminator{
		key: key, listener: service.listeners.find(&claim), router: router, instance: presence.Instance, isDraining: presence.IsDraining, isUnhealthy: presence.IsUnhealthy,
		incarnation: router.incarnation, version: presence.Version, isSlow: presence.IsSlow, hostRoundTripMs: presence.HostRoundTripMs,
		targetProtocol: presence.TargetProtocol, location: HostLocation{presence.HostRegion, presence.DistanceTier},
	}
	added.announcedState = added.readEgressState()
	existing := router.terminators[key]
	switch {
	case existing == nil:
	case *existing == *added:
		return
	case existing.listener != added.listener:
		n.removeTerminator(router, key)
	case added.isDraining && !existing.isDraining || added.isUnhealthy && !existing.isUnhealthy:
		service.lostAt = n.readClock()
	}
	if added.listener == nil {
		added.listener = &listener{Listener: decision.Listener{ListenerClaim: claim}}
		service.listeners.add(added.listener)
	}
	router.terminators[key] = added
	added.listener.removeEgress(router)
	added.listener.terminators = append(added.listener.terminators, added)
	switch {
	case presence.IsAddressable:
	case existing != nil && existing.differsOnlyInScore(added):
		n.announcer.scores.add(added.getRecordKey())
	default:
		n.markChanged(added)
	}
	n.invalidateService(service)
}

func (n *Network) removeTerminators(router *routerState, isRemoved func(*terminator) bool) {
	for key, announced := range router.terminators {
		if isRemoved(announced) {
			n.removeTerminator(router, key)
		}
	}
}

func (n *Network) removeTerminator(router *routerState, key terminatorKey) {
	removed, service := router.terminators[key], n.findService(key.service)
	if removed == nil {
		return
	}
	n.invalidateService(service)
	if !removed.isOrphaned {
		service.lostAt = service.changedAt
	}
	// Ingresses that know of the loss already rank the listener last, and their next ticket lacks it.
	if isLossKnown := removed.isOrphaned && removed.announcedState.liveness == discovery.Lost; !isLossKnown {
		n.markChanged(removed)
	}
	if key.host != 0 {
		service.removedAccesses = append(service.removedAccesses[max(0, len(service.removedAccesses)+1-maxRemovedAccesses):], removed.listener.NewAccess(router.id))
	}
	delete(router.terminators, key)
	removed.listener.removeEgress(router)
	if len(removed.listener.terminators) == 0 {
		service.listeners.remove(removed.listener)
	}
}
