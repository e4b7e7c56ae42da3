package routing

import (
	"sync/atomic"
	"unicode/utf8"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store/persistent"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/token"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxTerminatorCount bounds the terminators that one router can announce.
	maxTerminatorCount = 1 << 16
	maxInstanceLength  = 256
)

type terminatorKey struct {
	service  ids.Service
	host     ids.Identity
	binding  ids.Binding
	instance string
}

// terminator is one announced presence. It is immutable.
type terminator struct {
	terminatorKey
	router        ids.Router
	hostKeyPrefix uint64
}

type serviceState struct {
	// terminators is guarded by Network.mutex, and is never empty.
	terminators map[*terminator]struct{}
	// selection is nil after a change of presence.
	selection atomic.Pointer[selection]
}

func (n *Network) findService(id ids.Service) *serviceState {
	return n.services.Load().Get(uint32(id))
}

func (n *Network) setService(id ids.Service, service *serviceState) {
	services := *n.services.Load()
	services.Set(persistent.NewOwner(), uint32(id), service)
	n.services.Store(&services)
}

// ReportPresence applies report. Policy is checked at selection, not here,
// because this controller may be behind the one that allowed the bind.
func (r *Reporter) ReportPresence(report *wirev1.PresenceReport) (err error) {
	r.update(func() {
		network, router := r.network, r.router
		if report.Full {
			network.clearTerminators(router)
		}
		for _, presence := range report.Terminators {
			key := terminatorKey{ids.Service(presence.ServiceId), ids.Identity(presence.HostId), ids.Binding(presence.Binding), presence.Instance}
			network.removeTerminator(router, key)
			switch {
			case !presence.Online:
			case !utf8.ValidString(key.instance):
				err = apierror.New(apierror.InvalidArgument, "terminator ignored: instance=%.64q is not UTF-8", key.instance)
			case len(key.instance) > maxInstanceLength || len(router.terminators) >= maxTerminatorCount:
				err = apierror.New(apierror.InvalidArgument, "terminator ignored: instance_length=%d limit=%d terminator_count=%d limit=%d",
					len(key.instance), maxInstanceLength, len(router.terminators), maxTerminatorCount)
			default:
				network.addTerminator(router, &terminator{key, router.id, token.KeyPrefix(presence.HostKey)})
			}
		}
	})
	return err
}

func (n *Network) addTerminator(router *routerState, added *terminator) {
	if router.terminators == nil {
		router.terminators = map[terminatorKey]*terminator{}
		router.hasHosted.Store(true)
	}
	router.terminators[added.terminatorKey] = added
	service := n.findService(added.service)
	if service == nil {
		service = &serviceState{terminators: map[*terminator]struct{}{}}
		n.setService(added.service, service)
	}
	service.terminators[added] = struct{}{}
	service.selection.Store(nil)
}

func (n *Network) removeTerminator(router *routerState, key terminatorKey) {
	removed := router.terminators[key]
	if removed == nil {
		return
	}
	delete(router.terminators, key)
	service := n.findService(key.service)
	delete(service.terminators, removed)
	service.selection.Store(nil)
	if len(service.terminators) == 0 {
		n.setService(key.service, nil)
	}
}

func (n *Network) clearTerminators(router *routerState) {
	for key := range router.terminators {
		n.removeTerminator(router, key)
	}
}
