package decision

import (
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// AuthorizeDial decides the client's end of a dial through ingress. The reply lacks its ticket and routes.
// needsConfirmation is for a router of v0.4.1.
func (a *Authority) AuthorizeDial(state *State, ingress ids.Router, request *wirev1.DialRequest, needsConfirmation bool) (*wirev1.DialReply, ids.Service, error) {
	identity, err := state.AuthorizeDevice(lease.Dial, request.Device, 0)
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
	reply := &wirev1.DialReply{Index: state.Snapshot.Index()}
	if needsConfirmation {
		reply.Confirmation = a.NewConfirmation(state, identity.ID, session.expiryMs())
	} else {
		reply.AttributeStatement = a.signAttributes(state, identity.ID)
	}
	if !isListed(&session, request.Token, state.Snapshot.View(identity.ID).ServiceIDs, access.Service) {
		grants, err := a.signGrants(state, request.Device, session.expiryMs(), []*wirev1.Grant{{ServiceId: uint32(access.Service)}})
		if err != nil {
			return nil, 0, err
		}
		reply.Grant = grants[0]
	}
	return reply, access.Service, nil
}

// isListed reports whether a verified token lists service. Parsing would add a quarter to the cost of
// a dial, so it parses the token only if the identity's serviceIDs have changed since the login.
func isListed(session *cachedSession, encoded string, serviceIDs []uint32, service ids.Service) bool {
	if session.servicesHash == hashServices(serviceIDs) {
		position, found := slices.BinarySearch(serviceIDs, uint32(service))
		return found && position < token.MaxListedServices
	}
	parsed, err := token.ParseSession(encoded)
	return err == nil && parsed.ListsService(service)
}

// Revalidate judges the accesses that egress holds, by this controller's state alone.
func (a *Authority) Revalidate(state *State, egress ids.Router, accesses []*wirev1.Access) *wirev1.RevalidateReply {
	reply := &wirev1.RevalidateReply{Index: state.Snapshot.Index(), AgeMs: state.AgeMs(), AttributeStatements: map[uint32][]byte{}}
	for i, message := range accesses {
		access := DecodeAccess(message, ids.Router(message.IngressId), egress)
		denial := state.Check(&access)
		if denial != policy.NotDenied {
			reply.Denied = append(reply.Denied, uint32(i))
		}
		if state.canResume(&access, denial) {
			reply.RouterForbidden = append(reply.RouterForbidden, uint32(i))
		}
		if message.IdentityId == 0 {
			if host, _ := state.Snapshot.Identity(access.Host.ID); host.Staff != nil {
				reply.SessionRequired = append(reply.SessionRequired, uint32(i))
			}
		}
		if message.IdentityId != 0 && state.Snapshot.Service(access.Service).GetCloseOnSessionExpiry() {
			reply.ClosesOnSessionExpiry = append(reply.ClosesOnSessionExpiry, uint32(i))
		}
		if statement := a.signAttributes(state, access.Client.ID); statement != nil {
			reply.AttributeStatements[message.IdentityId] = statement
		}
	}
	return reply
}

// CheckHost returns why a caller that may dial the service cannot name host, which is empty if the dial names none.
// An identity that may not host the service is reported like one that does not exist.
func (s *State) CheckHost(id ids.Service, host string) error {
	switch service := s.Snapshot.Service(id); {
	case host == "" && service.Addressable:
		return s.NewError(apierror.InvalidArgument, "service %q is addressable, so a dial must name a host", service.Name)
	case host != "" && !service.Addressable:
		return s.NewError(apierror.InvalidArgument, "service %q is not addressable, so a dial cannot name host %.256q", service.Name, host)
	case host != "" && s.Snapshot.FindHost(id, host) == 0:
		if err := address.CheckHostIdentity(host); err != nil {
			return s.NewError(apierror.NotFound, "%v", err)
		}
		return s.NewError(apierror.NotFound, "host %.256q of service %q is unknown: no identity with that name may bind it", host, service.Name)
	}
	return nil
}
