package decision

import (
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Authorize applies Check to a new request of one party, and converts a denial to the error for
// that party. serviceName is the name in the request. A missing service and a forbidden one get
// the same error, so that a device cannot list names.
func (s *State) Authorize(access *Access, serviceName string) error {
	denial := s.Check(access)
	if denial == policy.NotDenied {
		return nil
	}
	partyID, routerID, action := access.Client.ID, access.Ingress, "dial"
	if partyID == 0 {
		partyID, routerID, action = access.Host.ID, access.Egress, "bind"
	}
	identity, _ := s.Snapshot.Identity(partyID)
	switch denial {
	case policy.ClientBlocked, policy.HostBlocked:
		return s.NewError(apierror.PermissionDenied, "identity %q is blocked", identity.Name)
	case policy.ClientUnknown, policy.HostUnknown:
		return s.NewError(apierror.Unauthenticated, "the key is not the enrolled key of identity %q", identity.Name)
	case policy.ClientSessionExpired, policy.HostSessionExpired:
		return s.NewError(apierror.Unauthenticated, "identity %q has no valid session", identity.Name)
	case policy.IngressUnknown, policy.IngressForbidden, policy.EgressUnknown, policy.EgressForbidden:
		err := apierror.New(apierror.PermissionDenied, "no use_router policy allows identity %q to use router %q",
			identity.Name, s.Snapshot.Router(routerID).GetName()).WithIndex(s.Snapshot.Index())
		err.Reason = apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN
		return err
	}
	return s.NewError(apierror.PermissionDenied, "no %s policy allows identity %q to %s service %.256q", action, identity.Name, action, serviceName)
}

// absentService is an ID that no service has. Unlike 0, it is part of the question in an Access.
const absentService = ^ids.Service(0)

// findService returns absentService if no service has the given name.
func (s *State) findService(name string) ids.Service {
	if service := s.Snapshot.ServiceByName(name); service != nil {
		return ids.Service(service.Id)
	}
	return absentService
}
