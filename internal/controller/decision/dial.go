package decision

import (
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/policy"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxConfirmedServices bounds Confirmation.ServiceIds. A dial of any other service asks a controller.
const maxConfirmedServices = 4096

func (a *Authority) newConfirmation(state *State, identity *store.Identity, view *policy.View, sessionExpiryMs int64) *wirev1.Confirmation {
	return &wirev1.Confirmation{
		SessionExpiryMs:    sessionExpiryMs,
		ExpiryMs:           state.ServeDeadlineMs(),
		ServiceIds:         view.ServiceIDs[:min(len(view.ServiceIDs), maxConfirmedServices)],
		IsComplete:         len(view.ServiceIDs) <= maxConfirmedServices,
		RequiresSession:    identity.Staff != nil,
		AttributeStatement: a.signAttributes(state, identity.ID),
	}
}

// ConfirmSession decides whether ingress may open circuits for a device from its cache.
func (a *Authority) ConfirmSession(state *State, ingress ids.Router, check *wirev1.SessionCheck) (*wirev1.Confirmation, error) {
	identity, err := state.authenticateFor(lease.Dial, check.GetDevice())
	if err != nil {
		return nil, err
	}
	var sessionExpiryMs int64
	if check.Token != "" {
		session, err := a.verifySession(state, &identity, check.Token)
		if err != nil {
			return nil, err
		}
		sessionExpiryMs = session.expiryMs()
	}
	if err := state.Authorize(&Access{Client: NewParty(&identity), Ingress: ingress}, ""); err != nil {
		return nil, err
	}
	return a.newConfirmation(state, &identity, state.Snapshot.View(identity.ID), sessionExpiryMs), nil
}

// AuthorizeDial decides the client's end of a dial through ingress. The reply lacks its ticket and routes.
func (a *Authority) AuthorizeDial(state *State, ingress ids.Router, request *wirev1.DialRequest) (*wirev1.DialReply, ids.Service, error) {
	identity, err := state.authenticateFor(lease.Dial, request.Device)
	if err != nil {
		return nil, 0, err
	}
	session, err := a.verifySession(state, &identity, request.Token)
	if err != nil {
		return nil, 0, err
	}
	access := Access{Client: NewParty(&identity), Ingress: ingress, Service: cmp.Or(ids.Service(request.ServiceId), absentService)}
	if request.Service != "" {
		access.Service = state.findService(request.Service)
	}
	if err := state.Authorize(&access, request.Service); err != nil {
		return nil, 0, err
	}
	view := state.Snapshot.View(identity.ID)
	reply := &wirev1.DialReply{Index: state.Snapshot.Index(), Confirmation: a.newConfirmation(state, &identity, view, session.expiryMs())}
	if !isListed(&session, request.Token, view, access.Service) {
		grants, err := a.signGrants(state, request.Device, []uint32{uint32(access.Service)}, session.expiryMs())
		if err != nil {
			return nil, 0, err
		}
		reply.Grant = grants[0]
	}
	return reply, access.Service, nil
}

// signGrants returns the encoded grants that together list serviceIDs, which is ascending.
func (a *Authority) signGrants(state *State, device *wirev1.Device, serviceIDs []uint32, sessionExpiryMs int64) (grants [][]byte, err error) {
	signer, err := a.readSigner(state.Snapshot)
	for err == nil && len(serviceIDs) > 0 {
		grant := &wirev1.Grant{IdentityId: device.IdentityId, PublicKey: device.PublicKey, ExpiryMs: min(sessionExpiryMs, state.ServeDeadlineMs())}
		serviceIDs = token.FillGrant(grant, serviceIDs)
		grants = append(grants, token.Encode(token.SignGrantStatement(signer.key, a.clusterID, grant)))
	}
	return grants, err
}

// isListed reports whether a verified token lists service. It parses the token only if the
// identity's view has changed since the login.
func isListed(session *cachedSession, encoded string, view *policy.View, service ids.Service) bool {
	if session.servicesHash == hashServices(view.ServiceIDs) {
		position, found := slices.BinarySearch(view.ServiceIDs, uint32(service))
		return found && position < token.MaxListedServices
	}
	parsed, err := token.ParseSession(encoded)
	return err == nil && parsed.ListsService(service)
}

// Revalidate judges the accesses that egress holds, by this controller's state alone.
func (s *State) Revalidate(egress ids.Router, request *wirev1.RevalidateRequest) (*wirev1.RevalidateReply, error) {
	if err := s.CheckLease(lease.Maintain); err != nil {
		return nil, err
	}
	reply := &wirev1.RevalidateReply{Index: s.Snapshot.Index(), AgeMs: s.AgeMs()}
	for i, message := range request.Accesses {
		access := DecodeAccess(message, ids.Router(message.IngressId), egress)
		denial := s.Check(&access)
		if denial != NotDenied {
			reply.Denied = append(reply.Denied, uint32(i))
		}
		if denial.IsRouterDenial() {
			reply.RouterForbidden = append(reply.RouterForbidden, uint32(i))
		}
	}
	return reply, nil
}

// AgeMs returns the lease age, or -1 if it is unknown.
func (s *State) AgeMs() int64 {
	if !s.Status.AgeKnown {
		return -1
	}
	return s.Status.Age.Milliseconds()
}
