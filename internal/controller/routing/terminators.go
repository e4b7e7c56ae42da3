package routing

import (
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/store/persistent"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxTerminatorCount bounds the memory that one router can hold. It exceeds a router's own limit.
	maxTerminatorCount = 1 << 20
	maxInstanceLength  = 256
)

type terminatorKey struct {
	service ids.Service
	host    ids.Identity
	binding ids.Binding
}

// terminator is one listener at one router. Only its flags change, under Network.mutex.
type terminator struct {
	listener *listener
	router   *routerState
	instance string
	// isOrphaned means that an earlier incarnation of the router announced it.
	isOrphaned bool
	// isDraining means that the listener only resumes its streams.
	isDraining bool
	// isUnhealthy means that the listener refuses opens until its target recovers.
	isUnhealthy bool
}

// listener is shared by the terminators that make the same claim.
type listener struct {
	decision.Listener
	// terminators is guarded by Network.mutex, and is never empty.
	terminators map[ids.Router]*terminator
}

type serviceState struct {
	// listeners is guarded by Network.mutex, and is never empty.
	listeners map[decision.ListenerClaim]*listener
	// version counts the changes of presence. It is written under Network.mutex.
	version atomic.Uint64
	// buildMutex serializes the builds of selection.
	buildMutex sync.Mutex
	selection  atomic.Pointer[selection]
}

func (n *Network) findService(id ids.Service) *serviceState {
	return n.services.Load().Get(uint32(id))
}

func (n *Network) setService(id ids.Service, service *serviceState) {
	services := *n.services.Load()
	services.Set(persistent.NewOwner(), uint32(id), service)
	n.services.Store(&services)
}

func (n *Network) invalidateService(id ids.Service) {
	n.findService(id).version.Add(1)
	n.terminatorVersion.Add(1)
	if !n.isQuiet {
		n.notices.services[id] = struct{}{}
	}
}

func (n *Network) invalidateServices(router *routerState) {
	for key := range router.terminators {
		n.invalidateService(key.service)
	}
}

// ReportPresence applies report. Policy and proofs are checked at selection, not here,
// because this controller may be behind the one that allowed the bind.
func (r *Reporter) ReportPresence(report *wirev1.PresenceReport) (err error) {
	r.update(func() {
		network, router := r.network, r.router
		network.isQuiet = report.Full && network.noteFirstReport(router)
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
			for key, announced := range router.terminators {
				if !listed[key] && !announced.isOrphaned {
					network.removeTerminator(router, key)
				}
			}
		}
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
	case terminatorCount >= maxTerminatorCount:
		return apierror.New(apierror.InvalidArgument, "terminator ignored: terminator_count=%d limit=%d", terminatorCount, maxTerminatorCount)
	}
	return nil
}

func newClaim(router ids.Router, key terminatorKey, presence *wirev1.Presence) decision.ListenerClaim {
	claim := decision.ListenerClaim{Service: key.service, Binding: key.binding, Host: key.host, HostKey: string(presence.HostKey), HandshakeKey: string(presence.HandshakeKey)}
	if key.host == 0 {
		claim.Router = router
		claim.Terminator = presence.TerminatorId
	} else {
		claim.Proof = string(presence.Proof)
	}
	return claim
}

func (n *Network) putTerminator(router *routerState, key terminatorKey, presence *wirev1.Presence) {
	claim := newClaim(router.id, key, presence)
	if existing := router.terminators[key]; existing != nil && existing.listener.ListenerClaim == claim && existing.instance == presence.Instance {
		if presence.IsDraining && !existing.isDraining || presence.IsUnhealthy && !existing.isUnhealthy {
			n.listenerLostAt[key.service] = n.options.ReadClock()
		}
		if existing.isOrphaned || existing.isDraining != presence.IsDraining || existing.isUnhealthy != presence.IsUnhealthy {
			existing.isUnhealthy = presence.IsUnhealthy
			existing.isOrphaned = false
			existing.isDraining = presence.IsDraining
			n.invalidateService(key.service)
		}
		return
	}
	n.removeTerminator(router, key)
	service := n.findService(key.service)
	if service == nil {
		service = &serviceState{listeners: map[decision.ListenerClaim]*listener{}}
		n.setService(key.service, service)
	}
	shared := service.listeners[claim]
	if shared == nil {
		shared = &listener{Listener: decision.Listener{ListenerClaim: claim}, terminators: map[ids.Router]*terminator{}}
		service.listeners[claim] = shared
	}
	if router.terminators == nil {
		router.terminators = map[terminatorKey]*terminator{}
	}
	added := &terminator{listener: shared, router: router, instance: presence.Instance, isDraining: presence.IsDraining, isUnhealthy: presence.IsUnhealthy}
	router.terminators[key] = added
	shared.terminators[router.id] = added
	n.invalidateService(key.service)
}

func (n *Network) removeTerminator(router *routerState, key terminatorKey) {
	removed := router.terminators[key]
	if removed == nil {
		return
	}
	n.invalidateService(key.service)
	if !removed.isOrphaned {
		n.listenerLostAt[key.service] = n.options.ReadClock()
	}
	n.notices.withdrawn[key.service] = append(n.notices.withdrawn[key.service], protocol.HashTerminator(key.binding, router.id))
	delete(router.terminators, key)
	delete(removed.listener.terminators, router.id)
	service := n.findService(key.service)
	if len(removed.listener.terminators) == 0 {
		delete(service.listeners, removed.listener.ListenerClaim)
	}
	if len(service.listeners) == 0 {
		n.setService(key.service, nil)
		delete(n.excluding, key.service)
	}
}
