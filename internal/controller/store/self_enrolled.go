package store

import (
	"fmt"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// The holder of an enrollment key chooses the name of its router or identity, and may take a planned one.
// Invariant: from Revision3 on, such an object gains no attribute, role, policy or terminator by its name. A put that states its keys makes it an ordinary object.

// mergeRouterOrigin runs before a put inherits the stored keys.
func mergeRouterOrigin(router, stored *apiv1.Router) error {
	router.SelfEnrolled = stored.GetSelfEnrolled() && len(router.PublicKey) == 0
	if !router.SelfEnrolled {
		return nil
	}
	if router.Transit {
		return newSelfEnrolledError(apiv1.Kind_KIND_ROUTER, router.Name, "making it a transit router")
	}
	return checkNoAttributeAdded(apiv1.Kind_KIND_ROUTER, router.Name, router.Attributes, stored.Attributes)
}

// mergeIdentityOrigin runs before a put inherits the stored fields. The Id of stored is 0 for a new identity.
func (e *edit) mergeIdentityOrigin(identity, stored *apiv1.Identity) error {
	identity.SelfEnrolled = stored.SelfEnrolled
	switch {
	case stored.Id == 0 || !stored.SelfEnrolled || stored.Staff != nil:
		return nil
	case len(identity.PublicKey) > 0:
		identity.SelfEnrolled = e.revision < Revision3
		return nil
	case !stored.GetAdmin() && identity.GetAdmin() || stored.Role == nil && identity.GetRole() != apiv1.Role_ROLE_UNSPECIFIED:
		return newInvalid("an enrollment key created this identity; to make it an admin or give it a role, delete it first or give its public_key")
	case e.revision < Revision3:
		return nil
	}
	return checkNoAttributeAdded(apiv1.Kind_KIND_IDENTITY, identity.Name, identity.Attributes, stored.Attributes)
}

func checkNoAttributeAdded(kind apiv1.Kind, name string, attributes, storedAttributes []string) error {
	for _, attribute := range attributes {
		if !slices.Contains(storedAttributes, attribute) {
			return newSelfEnrolledError(kind, name, fmt.Sprintf("adding attribute %q", attribute))
		}
	}
	return nil
}

// checkNamedObjects refuses a policy or a terminator that starts to name an object which an enrollment key created.
// HostSettings may name one, because they permit nothing.
func (e *edit) checkNamedObjects(object *apiv1.Object) error {
	policy := object.GetPolicy()
	routerNames := policy.GetRouters().GetNames()
	if terminator := object.GetTerminator(); terminator != nil {
		routerNames = []string{terminator.Router}
	}
	for _, name := range routerNames {
		if e.RouterByName(name).GetSelfEnrolled() {
			return newSelfEnrolledError(apiv1.Kind_KIND_ROUTER, name, "naming it")
		}
	}
	if policy == nil || e.revision < Revision3 {
		return nil
	}
	// storedNames is sorted, and may be from an earlier revision.
	storedNames := e.policies.rows.Get(e.policies.findID(policy.Name)).GetIdentities().GetNames()
	for _, name := range policy.GetIdentities().GetNames() {
		if _, isStored := slices.BinarySearch(storedNames, name); isStored {
			continue
		}
		if identity, _ := e.IdentityByName(name); identity.SelfEnrolled && identity.Staff == nil {
			return newSelfEnrolledError(apiv1.Kind_KIND_IDENTITY, name, "naming it")
		}
	}
	return nil
}

func newSelfEnrolledError(kind apiv1.Kind, name, operation string) error {
	const format = "an enrollment key created %s %q, so %s requires its %s: if it is the intended machine, copy that from `get %s NAME -o yaml` into its manifest; otherwise delete it first"
	if kind == apiv1.Kind_KIND_ROUTER {
		return apierror.New(apierror.Conflict, format, "router", name, operation, "public_key and exchange_key", "routers")
	}
	return apierror.New(apierror.Conflict, format, "identity", name, operation, "public_key", "identities")
}
