package edge

import (
	"bytes"
	"cmp"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// retainedGrant is a controller's last answer to the bind of one listener. It outlasts the connection, so that a host
// whose network has failed for a moment binds again while no controller answers. A change of its service ends it, and the replica may deny it.
type retainedGrant struct {
	*wirev1.BindReply
	host ids.Identity
	// statement is the content of BindReply.statement.
	statement *wirev1.ListenerStatement
}

// newRetainedGrant has an empty statement, which has expired, if that of reply is malformed.
func newRetainedGrant(host ids.Identity, reply *wirev1.BindReply) retainedGrant {
	statement := new(wirev1.ListenerStatement)
	if signed, err := token.ParseSigned(reply.GetStatement()); err != nil || statement.UnmarshalVT(signed.Content) != nil {
		statement.Reset()
	}
	return retainedGrant{reply, host, statement}
}

// findGrant returns the device's retained grant for binding, unless that has expired or is denied. Otherwise it returns nil.
func (d *Device) findGrant(binding ids.Binding) *retainedGrant {
	s, host := d.server, ids.Identity(d.identity.IdentityId)
	retained, isRetained := s.grants.Get(binding)
	if !isRetained || retained.host != host || s.pool.ClusterTimeMs() >= retained.statement.ExpiryMs {
		return nil
	}
	access := controllers.Access{Party: controllers.Party{Identity: host, KeyPrefix: d.keyPrefix}, IsHost: true, Service: ids.Service(retained.ServiceId), Router: s.Self}
	if _, isDenied := s.pool.FindDenial(access, retained.Index); isDenied {
		return nil
	}
	return &retained
}

// findPredecessorGrant is findGrant for the predecessor of request, which must be of the same key and service.
func (d *Device) findPredecessorGrant(request *wirev1.BindRequest) *retainedGrant {
	retained := d.findGrant(ids.Binding(request.Predecessor))
	if retained == nil || retained.statement.ServiceName != request.Service || !bytes.Equal(retained.statement.HostKey, d.identity.PublicKey) {
		return nil
	}
	return retained
}

// resolveGrant returns the outcome of request, whose binding follows from the device's key. reply is from the controllers.
func (d *Device) resolveGrant(request *wirev1.BindRequest, reply *wirev1.ControllerMessage) (*wirev1.BindReply, *apiv1.Error) {
	s, grant, failure := d.server, reply.GetBind(), reply.GetError()
	host, binding := ids.Identity(d.identity.IdentityId), ids.Binding(request.Binding)
	switch code := apierror.Code(failure.GetCode()); {
	case grant != nil && !s.pool.IsOutdatedAnswer(grant.Index):
		s.grants.Add(host, binding, newRetainedGrant(host, grant))
	case controllers.IsDenial(failure):
		s.grants.Remove(binding)
		if d.findPredecessorGrant(request) != nil {
			s.grants.Remove(ids.Binding(request.Predecessor))
		}
	case (code == apierror.Unavailable || code == apierror.NotReady) && !d.host.IsOnline(binding):
		if retained := cmp.Or(d.findGrant(binding), d.findPredecessorGrant(request)); retained != nil {
			return retained.BindReply, nil
		}
	}
	return grant, failure
}

// publishBind makes a terminator that grant has allowed reachable before any controller lists it. statement is that of grant.
func (d *Device) publishBind(now clock.Instant, request *wirev1.BindRequest, grant *wirev1.BindReply, statement *wirev1.ListenerStatement) {
	s, binding := d.server, ids.Binding(request.Binding)
	s.ingress.HandleBind(now, statement, binding)
	if retained := d.findPredecessorGrant(request); retained != nil && retained.ServiceId == grant.ServiceId {
		s.egress.SetPredecessor(now, binding, ids.Binding(request.Predecessor))
	}
	s.ingress.ListLocally(now, statement, s.egress.ListLocally(binding, grant.Statement, statement), grant.Index)
}

// HandleChanges ends the retained grants whose addresses and ports changes may have outdated.
func (s *Server) HandleChanges(changes *wirev1.Changes) {
	if !changes.Everything && changes.RevocationIndex == 0 {
		return
	}
	s.recordLosses(changes)
	s.forgetGrants(func(retained retainedGrant) bool {
		return controllers.MayRevoke(changes, controllers.ContainsID(changes.Services, retained.ServiceId), retained.Index)
	})
}

// ExportGrants returns the retained grants, for a later start.
func (s *Server) ExportGrants() (saved []*wirev1.SavedGrant) {
	for binding, retained := range s.grants.All() {
		saved = append(saved, &wirev1.SavedGrant{HostId: uint32(retained.host), Binding: uint64(binding), Reply: retained.BindReply})
	}
	return saved
}

// RestoreGrants retains the result of an earlier start's ExportGrants.
func (s *Server) RestoreGrants(saved []*wirev1.SavedGrant) {
	for _, grant := range saved {
		host := ids.Identity(grant.HostId)
		s.grants.Add(host, ids.Binding(grant.Binding), newRetainedGrant(host, grant.Reply))
	}
}

func (s *Server) sweepGrants(clock.Instant) {
	nowMs := s.pool.ClusterTimeMs()
	s.forgetGrants(func(retained retainedGrant) bool { return nowMs >= retained.statement.ExpiryMs })
}

func (s *Server) forgetGrants(isEnded func(retainedGrant) bool) {
	for binding, retained := range s.grants.All() {
		if isEnded(retained) {
			s.grants.Remove(binding)
		}
	}
}
