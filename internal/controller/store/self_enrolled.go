package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// The holder of an enrollment key chooses the name of its router or identity, and may take a planned one.
// Invariant: from Revision4 on, such an object gains no attribute, role, staff subject, policy or terminator by its name.
// A put that states its keys makes it an ordinary object.

// checkSelfEnrolledGains enforces the invariant. HostSettings may name such an identity, because they permit nothing.
func (e *edit) checkSelfEnrolledGains() error {
	adopted := map[objectID]bool{}
	for _, object := range e.transaction.Puts {
		if len(object.GetIdentity().GetPublicKey())+len(object.GetRouter().GetPublicKey()) > 0 {
			kind := ObjectKind(object)
			if id := e.findKeyCreatedID(kind, ObjectName(object)); id != 0 {
				adopted[objectID{kind, id}] = true
			}
		}
	}
	for _, object := range e.transaction.Puts {
		if err := e.checkPutGains(object, adopted); err != nil {
			return locateObjectError(err, object)
		}
	}
	return nil
}

// findKeyCreatedID returns the ID of the named identity or router if an enrollment key created it, and otherwise 0.
func (s *Snapshot) findKeyCreatedID(kind apiv1.Kind, name string) uint32 {
	if kind == apiv1.Kind_KIND_ROUTER {
		if router := s.RouterByName(name); router.GetSelfEnrolled() {
			return router.Id
		}
	} else if identity, _ := s.IdentityByName(name); identity.SelfEnrolled && identity.Staff == nil {
		return uint32(identity.ID)
	}
	return 0
}

// checkPutGains reads earlier grants from e.base, because a prune may have deleted a policy or terminator that a put restores.
func (e *edit) checkPutGains(object *apiv1.Object, adopted map[objectID]bool) error {
	check := func(kind apiv1.Kind, name, operation string) error {
		if id := e.findKeyCreatedID(kind, name); id != 0 && operation != "" && !adopted[objectID{kind, id}] {
			return newSelfEnrolledError(kind, name, operation)
		}
		return nil
	}
	checkAddedNames := func(kind apiv1.Kind, names, sortedStoredNames []string) error {
		for _, name := range names {
			if _, isStored := slices.BinarySearch(sortedStoredNames, name); !isStored {
				if err := check(kind, name, "naming it"); err != nil {
					return err
				}
			}
		}
		return nil
	}
	switch kind, body := UnwrapObject(object); body := body.(type) {
	case *apiv1.Identity:
		if id := e.findKeyCreatedID(kind, body.Name); id != 0 {
			return check(kind, body.Name, describeIdentityGain(body, e.identities.findMessage(id)))
		}
	case *apiv1.Router:
		return check(kind, body.Name, describeAttributeGain(body.Attributes, e.RouterByName(body.Name).GetAttributes()))
	case *apiv1.Policy:
		stored := e.base.policies.findByName(body.Name)
		return cmp.Or(checkAddedNames(apiv1.Kind_KIND_IDENTITY, body.Identities.GetNames(), stored.GetIdentities().GetNames()),
			checkAddedNames(apiv1.Kind_KIND_ROUTER, body.Routers.GetNames(), stored.GetRouters().GetNames()))
	case *apiv1.Terminator:
		if e.base.terminators.findByName(body.Name).GetRouter() != body.Router {
			return check(apiv1.Kind_KIND_ROUTER, body.Router, "naming it")
		}
	}
	return nil
}

// describeIdentityGain returns "" if put adds nothing to stored. mergeIdentity refuses a first role at every revision.
func describeIdentityGain(put, stored *apiv1.Identity) string {
	switch {
	case put.Staff != nil:
		return "making it a staff identity"
	case stored.Role != nil && put.GetRole() != apiv1.Role_ROLE_UNSPECIFIED && put.GetRole() != stored.GetRole():
		return "changing its role"
	}
	return describeAttributeGain(put.Attributes, stored.Attributes)
}

// describeAttributeGain returns "" if storedAttributes includes attributes.
func describeAttributeGain(attributes, storedAttributes []string) string {
	for _, attribute := range attributes {
		if !slices.Contains(storedAttributes, attribute) {
			return fmt.Sprintf("adding attribute %q", attribute)
		}
	}
	return ""
}

func newSelfEnrolledError(kind apiv1.Kind, name, operation string) error {
	const format = "an enrollment key created %s %q, so %s requires its %s: if it is the intended machine, copy that from `get %s NAME -o yaml` into its manifest; otherwise delete it first"
	if kind == apiv1.Kind_KIND_ROUTER {
		return apierror.New(apierror.Conflict, format, "router", name, operation, "public_key and exchange_key", "routers")
	}
	return apierror.New(apierror.Conflict, format, "identity", name, operation, "public_key", "identities")
}
