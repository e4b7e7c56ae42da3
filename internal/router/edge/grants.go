package edge

import (
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// retainedGrant is a controller's last answer to the bind of one listener. It outlasts the connection, so that a host
// whose network has failed for a moment binds again while no controller answers. Any change that may concern it ends it.
type retainedGrant struct {
	*wirev1.BindReply
	host ids.Identity
	// expiryMs is that of the statement, in cluster time.
	expiryMs int64
}

// resolveGrant returns the outcome of the bind of binding, which follows from the device's key. reply is from the controllers.
func (d *Device) resolveGrant(binding ids.Binding, reply *wirev1.ControllerMessage) (*wirev1.BindReply, *apiv1.Error) {
	s, grant, failure := d.server, reply.GetBind(), reply.GetError()
	host := ids.Identity(d.identity.IdentityId)
	retained, isRetained := s.grants.Get(binding)
	switch code := apierror.Code(failure.GetCode()); {
	case grant != nil && !s.pool.IsOutdatedAnswer(grant.Index):
		statement := new(wirev1.ListenerStatement)
		if signed, err := token.ParseSigned(grant.Statement); err == nil && statement.UnmarshalVT(signed.Content) == nil {
			s.grants.Add(host, binding, retainedGrant{grant, host, statement.ExpiryMs})
		}
	case controllers.IsDenial(failure):
		s.grants.Remove(binding)
	case isRetained && (code == apierror.Unavailable || code == apierror.NotReady) && !d.host.IsOnline(binding):
		access := controllers.Access{Party: controllers.Party{Identity: host, KeyPrefix: d.keyPrefix}, IsHost: true, Service: ids.Service(retained.ServiceId), Router: s.Self, Binding: binding}
		if _, isDenied := s.pool.FindDenial(access, retained.Index); !isDenied && retained.host == host && s.pool.ClusterTimeMs() < retained.expiryMs {
			return retained.BindReply, nil
		}
	}
	return grant, failure
}

// HandleChanges ends the retained grants that changes may have revoked.
func (s *Server) HandleChanges(changes *wirev1.Changes) {
	if !changes.Everything && changes.RevocationIndex == 0 {
		return
	}
	s.forgetGrants(func(retained retainedGrant) bool {
		isNamed := controllers.ContainsID(changes.Identities, retained.host) || controllers.ContainsID(changes.Services, retained.ServiceId) || controllers.ContainsID(changes.Routers, s.Self)
		return controllers.MayRevoke(changes, isNamed, retained.Index)
	})
}

// ExportGrants returns the retained grants that a later start may use.
func (s *Server) ExportGrants() (saved []*wirev1.SavedGrant) {
	hasUnsavedDenial := s.egress.FindUnsavedDenials()
	for binding, retained := range s.grants.All() {
		if !hasUnsavedDenial[binding] {
			saved = append(saved, &wirev1.SavedGrant{HostId: uint32(retained.host), Binding: uint64(binding), Reply: retained.BindReply, ExpiryMs: retained.expiryMs})
		}
	}
	return saved
}

// RestoreGrants retains the result of an earlier start's ExportGrants.
func (s *Server) RestoreGrants(saved []*wirev1.SavedGrant) {
	for _, grant := range saved {
		host := ids.Identity(grant.HostId)
		s.grants.Add(host, ids.Binding(grant.Binding), retainedGrant{grant.Reply, host, grant.ExpiryMs})
	}
}

func (s *Server) sweepGrants(clock.Instant) {
	nowMs := s.pool.ClusterTimeMs()
	s.forgetGrants(func(retained retainedGrant) bool { return nowMs >= retained.expiryMs })
}

func (s *Server) forgetGrants(isEnded func(retainedGrant) bool) {
	for binding, retained := range s.grants.All() {
		if isEnded(retained) {
			s.grants.Remove(binding)
		}
	}
}
