package store

import (
	"cmp"
	"math"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (e *edit) applyPuts() error {
	var transitRouters []*apiv1.Object
	var objectsByKind [kindCount][]*apiv1.Object
	for _, object := range e.transaction.Puts {
		kind, body := UnwrapObject(object)
		// Reserve the chosen IDs before assigning any.
		e.lastIDs[kind] = max(e.lastIDs[kind], body.GetId())
		if object.GetRouter().GetTransit() {
			transitRouters = append(transitRouters, object)
		} else {
			objectsByKind[kind] = append(objectsByKind[kind], object)
		}
	}
	// Uplinks refer to transit routers, which have no uplinks themselves.
	objectsByKind[apiv1.Kind_KIND_ROUTER] = append(transitRouters, objectsByKind[apiv1.Kind_KIND_ROUTER]...)
	for _, kind := range dependencyOrder {
		for _, object := range objectsByKind[kind] {
			if err := e.putObject(object); err != nil {
				return locateObjectError(err, object)
			}
		}
	}
	return nil
}

// assignID returns the ID of the named object, or a new one. chosenID may be 0.
func (e *edit) assignID(kind apiv1.Kind, name string, chosenID uint32) (uint32, error) {
	table := e.findTable(kind)
	id := table.findID(name)
	switch {
	case id != 0 && (chosenID == 0 || chosenID == id):
		return id, nil
	case id != 0:
		return 0, apierror.New(apierror.Conflict, "id=%d differs from the stored id=%d", chosenID, id)
	case chosenID != 0 && (chosenID <= e.base.lastIDs[kind] || table.findName(chosenID) != ""):
		return 0, apierror.New(apierror.Conflict, "id=%d is or was in use", chosenID)
	case chosenID != 0:
		return chosenID, nil
	case e.lastIDs[kind] == math.MaxUint32:
		return 0, apierror.New(apierror.Conflict, "every ID of this kind has been used")
	}
	e.lastIDs[kind]++
	return e.lastIDs[kind], nil
}

// putObject converts a copy of a valid object to stored form and writes it.
func (e *edit) putObject(object *apiv1.Object) error {
	if record := object.GetTerminatorRecord(); record != nil && !e.canRecord(record) {
		return nil
	}
	if e.revision >= Revision3 {
		// preparePuts has not seen the earlier puts of this transaction.
		if err := e.checkSecretUnused(object); err != nil {
			return err
		}
	}
	name := ObjectName(object)
	kind, body := UnwrapObject(object.CloneVT())
	id, err := e.assignID(kind, name, body.GetId())
	if err != nil {
		return err
	}
	switch body := body.(type) {
	case *apiv1.Identity:
		body.Id = id
		err = e.mergeIdentity(body)
	case *apiv1.Service:
		body.Id, body.Attributes = id, sortUnique(body.Attributes)
	case *apiv1.Policy:
		body.Id = id
		// Report a dangling name while the selectors still have their sources.
		_, err = e.compileRule(id, body)
		for _, selector := range []*apiv1.Selector{body.Identities, getTargetSelector(body)} {
			selector.Source = ""
			selector.Names, selector.AnyOf, selector.AllOf = sortUnique(selector.Names), sortUnique(selector.AnyOf), sortUnique(selector.AllOf)
		}
	case *apiv1.Router:
		body.Id = id
		err = e.mergeRouter(body)
	case *apiv1.Terminator:
		body.Id = id
		if body.ServiceId, err = e.resolveName(apiv1.Kind_KIND_SERVICE, body.Service); err == nil {
			body.RouterId, err = e.resolveName(apiv1.Kind_KIND_ROUTER, body.Router)
		}
	case *apiv1.TerminatorRecord:
		body.Id, body.Name = id, name
		body.Service, body.Host, body.Router = e.services.findName(body.ServiceId), e.identities.findName(body.HostId), e.routers.findName(body.RouterId)
	case *apiv1.HostSettings:
		body.Id, body.Name = id, name
		if body.ServiceId, err = e.resolveName(apiv1.Kind_KIND_SERVICE, body.Service); err == nil {
			body.HostId, err = e.resolveName(apiv1.Kind_KIND_IDENTITY, body.Host)
		}
	case *apiv1.Controller:
		body.Id = id
		err = e.mergeController(body)
	case *apiv1.ClusterSettings:
		body.Id, body.Name = id, name
		err = e.mergeSettings(body)
	case *apiv1.EnrollmentToken:
		body.Id, body.Name = id, name
		err = e.mergeEnrollmentToken(body)
	case *apiv1.EnrollmentKey:
		body.Id = id
		err = e.mergeEnrollmentKey(body)
	case *apiv1.OidcProvider:
		body.Id, body.Attributes = id, sortUnique(body.Attributes)
		if stored := e.providers.rows.Get(id); body.Jwks == "" && body.Issuer == stored.GetIssuer() {
			body.Jwks = stored.Jwks
		}
	}
	if err != nil {
		return err
	}
	return e.write(kind, body)
}

func (e *edit) canRecord(record *apiv1.TerminatorRecord) bool {
	service := ids.Service(record.ServiceId)
	return e.CanBind(ids.Identity(record.HostId), service) && !e.Service(service).Addressable && e.routers.rows.Get(record.RouterId) != nil
}

// keepIfEmpty returns given, or stored if given is empty.
func keepIfEmpty[T any](given, stored []T) []T {
	if len(given) == 0 {
		return stored
	}
	return given
}

// KeepsIdentity is true only if put changes nothing in stored, whatever else its transaction holds. It must agree with mergeIdentity.
func KeepsIdentity(put, stored *apiv1.Identity) bool {
	return !slices.Contains([]bool{
		put.Id == 0 && put.Staff == nil && stored.Staff == nil,
		slices.Equal(sortUnique(slices.Clone(put.Attributes)), stored.Attributes),
		put.Admin == nil || put.GetAdmin() == stored.GetAdmin(),
		put.Role == nil || put.GetRole() == stored.GetRole(),
		put.Blocked == nil || put.GetBlocked() == stored.GetBlocked(),
		len(put.PublicKey) == 0 || slices.Equal(put.PublicKey, stored.PublicKey) && !stored.SelfEnrolled,
	}, false)
}

func (e *edit) mergeIdentity(identity *apiv1.Identity) error {
	if identity.Staff != nil {
		if _, err := e.resolveName(apiv1.Kind_KIND_OIDC_PROVIDER, identity.Staff.Provider); err != nil {
			return err
		}
	}
	stored := e.identities.findMessage(identity.Id)
	if stored == nil {
		stored = &apiv1.Identity{SelfEnrolled: e.revision >= revisionAuthorityHistory && hasExportedStaffForm(identity)}
	}
	// The holder of an enrollment key chooses its own name, and could take one that an administrator defines later.
	gainsRights := !stored.GetAdmin() && identity.GetAdmin() || stored.Role == nil && identity.GetRole() != apiv1.Role_ROLE_UNSPECIFIED
	if stored.Id != 0 && stored.GetSelfEnrolled() && stored.Staff == nil && gainsRights && len(identity.PublicKey) == 0 {
		return newInvalid("an enrollment key created this identity; to make it an admin or give it a role, delete it first or give its public_key")
	}
	if identity.Staff != nil && stored.Staff != nil && !identity.Staff.EqualVT(stored.Staff) {
		return newInvalid("staff cannot change from subject %q of provider %q; delete the identity first", stored.Staff.Subject, stored.Staff.Provider)
	}
	identity.Attributes = sortUnique(identity.Attributes)
	identity.Admin, identity.Blocked = cmp.Or(identity.Admin, stored.Admin), cmp.Or(identity.Blocked, stored.Blocked)
	identity.Staff, identity.SelfEnrolled = cmp.Or(identity.Staff, stored.Staff), stored.SelfEnrolled
	if e.revision >= Revision4 && stored.Staff == nil && stored.Id != 0 && len(identity.PublicKey) > 0 {
		identity.SelfEnrolled = false
	}
	identity.Role, identity.MappedRole, identity.RecordedClaims = cmp.Or(identity.Role, stored.Role), stored.MappedRole, stored.RecordedClaims
	identity.BlockedMs, identity.UnblockedMs, identity.BlockIds = stored.BlockedMs, stored.UnblockedMs, stored.BlockIds
	if stored.GetBlocked() && !identity.GetBlocked() {
		e.liftBlock(identity)
	}
	publicKey := keepIfEmpty(identity.PublicKey, stored.PublicKey)
	identity.PublicKey, identity.KeyIndex = stored.PublicKey, stored.KeyIndex
	e.setIdentityKey(identity, publicKey)
	return nil
}

func (e *edit) setIdentityKey(identity *apiv1.Identity, publicKey []byte) {
	if !slices.Equal(identity.PublicKey, publicKey) {
		identity.PublicKey, identity.KeyIndex = publicKey, e.index
	}
}

func (e *edit) mergeRouter(router *apiv1.Router) error {
	stored := e.routers.rows.Get(router.Id)
	if err := mergeRouterOrigin(router, stored); err != nil {
		return err
	}
	if e.revision >= Revision4 && len(router.PublicKey) > 0 {
		router.SelfEnrolled = false
	}
	router.Attributes = sortUnique(router.Attributes)
	router.Draining = trueOrNil(router.GetDraining() || router.Draining == nil && stored.GetDraining())
	router.PublicKey = keepIfEmpty(router.PublicKey, stored.GetPublicKey())
	router.ExchangeKey = keepIfEmpty(router.ExchangeKey, stored.GetExchangeKey())
	router.UplinkIds = nil
	for _, name := range router.Uplinks {
		id, err := e.resolveName(apiv1.Kind_KIND_ROUTER, name)
		if err != nil {
			return err
		}
		if !e.routers.rows.Get(id).Transit || id == router.Id {
			return newInvalid("uplink %q is not a transit router", name)
		}
		router.UplinkIds = append(router.UplinkIds, id)
	}
	return nil
}

func (e *edit) mergeController(controller *apiv1.Controller) error {
	stored := e.controllers.rows.Get(controller.Id)
	controller.NodeKey = keepIfEmpty(controller.NodeKey, stored.GetNodeKey())
	controller.ExchangeKey = keepIfEmpty(controller.ExchangeKey, stored.GetExchangeKey())
	controller.IssuerKey = keepIfEmpty(controller.IssuerKey, stored.GetIssuerKey())
	controller.IssuerChain = keepIfEmpty(controller.IssuerChain, stored.GetIssuerChain())
	controller.SigningKeys = keepIfEmpty(controller.SigningKeys, stored.GetSigningKeys())
	if stored == nil && e.controllers.size() >= maxControllers {
		return newInvalid("a cluster has at most %d controllers", maxControllers)
	}
	return nil
}

func (e *edit) mergeSettings(settings *apiv1.ClusterSettings) error {
	stored := e.Settings()
	settings.ClusterId = cmp.Or(settings.ClusterId, stored.GetClusterId())
	settings.SessionTtlMs = cmp.Or(settings.SessionTtlMs, stored.GetSessionTtlMs())
	settings.MaxIsolationMs = cmp.Or(settings.MaxIsolationMs, stored.GetMaxIsolationMs())
	settings.VoterPlacement = cmp.Or(settings.VoterPlacement, stored.GetVoterPlacement())
	settings.RevokedIssuers = stored.GetRevokedIssuers()
	settings.RenewBeforeMs = cmp.Or(settings.RenewBeforeMs, stored.GetRenewBeforeMs())
	settings.RegionNeighbors = keepIfEmpty(settings.RegionNeighbors, stored.GetRegionNeighbors())
	settings.Roots = keepIfEmpty(settings.Roots, stored.GetRoots())
	if stored.GetClusterId() != "" && settings.ClusterId != stored.ClusterId {
		return newInvalid("cluster_id=%q cannot change", stored.ClusterId)
	}
	return nil
}

func (e *edit) mergeEnrollmentKey(key *apiv1.EnrollmentKey) error {
	key.Attributes, key.UseCount = sortUnique(key.Attributes), 0
	if stored := e.EnrollmentKey(key.SecretHash); stored != nil {
		if stored.Id != key.Id {
			return apierror.New(apierror.Conflict, "secret_hash belongs to enrollment key %q", stored.Name)
		}
		key.UseCount = stored.UseCount
	}
	key.Creator = e.readCreator()
	return nil
}
