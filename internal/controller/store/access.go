package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

var allActions = [...]apiv1.Action{apiv1.Action_ACTION_DIAL, apiv1.Action_ACTION_BIND, apiv1.Action_ACTION_USE_ROUTER}

// CanDial reports whether identity is unblocked and a policy lets it dial
// service. Like CanBind and CanUseRouter, it neither locks nor allocates.
func (s *Snapshot) CanDial(identity ids.Identity, service ids.Service) bool {
	return s.allows(apiv1.Action_ACTION_DIAL, uint32(identity), uint32(service))
}

// CanBind reports whether identity may host service.
func (s *Snapshot) CanBind(identity ids.Identity, service ids.Service) bool {
	return s.allows(apiv1.Action_ACTION_BIND, uint32(identity), uint32(service))
}

// CanUseRouter reports whether identity may dial and bind through router.
func (s *Snapshot) CanUseRouter(identity ids.Identity, router ids.Router) bool {
	return s.allows(apiv1.Action_ACTION_USE_ROUTER, uint32(identity), uint32(router))
}

func (s *Snapshot) allows(action apiv1.Action, identityID, targetID uint32) bool {
	identity, isActive := s.identities.findEntity(identityID)
	target := s.findEntity(getTargetKind(action), targetID)
	return isActive && target.ID != 0 && s.rules.Allows(action, identity, target)
}

// Records is a Snapshot as policy.Check reads it.
type Records struct{ *Snapshot }

// Records returns the input of policy.Check.
func (s *Snapshot) Records() Records { return Records{s} }

// FindIdentity implements policy.Records.
func (r Records) FindIdentity(party policy.Party) policy.Identity {
	id := uint32(party.ID)
	_, row := r.identities.findRow(id)
	if row == nil || !row.has(flagEnrolled) {
		return policy.Identity{IsBlocked: row != nil && row.has(flagBlocked)}
	}
	return policy.Identity{
		Entity:    policy.Entity{ID: id, Attributes: r.identities.attributes.findAttributes(row.attributeSet)},
		KeyPrefix: token.KeyPrefix(row.publicKey[:]), IsBlocked: row.has(flagBlocked), RequiresSession: r.identities.staff.Get(id) != nil,
	}
}

// FindService implements policy.Records.
func (r Records) FindService(id ids.Service) policy.Service {
	service := r.Service(id)
	return policy.Service{
		Entity:   policy.Entity{ID: service.GetId(), Attributes: service.GetAttributes()},
		NameHash: protocol.HashName(service.GetName()), ClosesOnSessionExpiry: service.GetCloseOnSessionExpiry(),
	}
}

// FindRouter implements policy.Records.
func (r Records) FindRouter(id ids.Router) policy.Entity {
	return r.findEntity(apiv1.Kind_KIND_ROUTER, uint32(id))
}

// Allows implements policy.Records.
func (r Records) Allows(action apiv1.Action, identity, target policy.Entity) bool {
	return r.rules.Allows(action, identity, target)
}

// TerminatorByID looks up a router-hosted terminator by ID.
func (s *Snapshot) TerminatorByID(id uint32) *apiv1.Terminator { return s.terminators.rows.Get(id) }

// HostsTerminator reports whether the terminator with the given ID is configured for router and service.
// targetHash is the token.KeyPrefix of the token.HashTarget that it must have, or 0 for any target.
func (s *Snapshot) HostsTerminator(router ids.Router, service ids.Service, id uint32, targetHash uint64) bool {
	terminator := s.terminators.rows.Get(id)
	return terminator != nil && terminator.RouterId == uint32(router) && terminator.ServiceId == uint32(service) &&
		(targetHash == 0 || targetHash == token.KeyPrefix(token.HashTarget(terminator.Target)))
}

// View returns the services that identity may dial, or nil if it is absent or blocked.
func (s *Snapshot) View(identity ids.Identity) *policy.View {
	entity, isActive := s.identities.findEntity(uint32(identity))
	if !isActive {
		return nil
	}
	return s.catalog.View(entity)
}

// ReadViewPage is as in policy.Catalog. It returns nil if identity is absent or blocked.
func (s *Snapshot) ReadViewPage(identity ids.Identity, held *wirev1.ViewPosition, maxSize int) *wirev1.ViewPage {
	entity, isActive := s.identities.findEntity(uint32(identity))
	if !isActive {
		return nil
	}
	return s.catalog.ReadViewPage(entity, held, maxSize)
}

func getTargetKind(action apiv1.Action) apiv1.Kind {
	if action == apiv1.Action_ACTION_USE_ROUTER {
		return apiv1.Kind_KIND_ROUTER
	}
	return apiv1.Kind_KIND_SERVICE
}

// grant is a Policy or an Assertion.
type grant interface {
	GetAction() apiv1.Action
	GetIdentities() *apiv1.Selector
	GetServices() *apiv1.Selector
	GetRouters() *apiv1.Selector
}

func getTargetSelector(value grant) *apiv1.Selector {
	if value.GetAction() == apiv1.Action_ACTION_USE_ROUTER {
		return value.GetRouters()
	}
	return value.GetServices()
}

// findEntity returns an identity, a service or a router. The ID is 0 if it is absent.
func (s *Snapshot) findEntity(kind apiv1.Kind, id uint32) policy.Entity {
	switch kind {
	case apiv1.Kind_KIND_SERVICE:
		service := s.services.rows.Get(id)
		return policy.Entity{ID: service.GetId(), Attributes: service.GetAttributes()}
	case apiv1.Kind_KIND_ROUTER:
		router := s.routers.rows.Get(id)
		return policy.Entity{ID: router.GetId(), Attributes: router.GetAttributes()}
	default:
		identity, _ := s.identities.findEntity(id)
		return identity
	}
}

// selectIDs returns the ascending IDs of the objects of kind that selector selects.
func (s *Snapshot) selectIDs(kind apiv1.Kind, selector *policy.Selector) (selected []uint32) {
	if len(selector.IDs) > 0 {
		return selector.IDs
	}
	for id := range s.findTable(kind).allIDs() {
		if selector.Matches(s.findEntity(kind, id)) {
			selected = append(selected, id)
		}
	}
	return selected
}

// resolveName returns the ID of an object that must exist.
func (s *Snapshot) resolveName(kind apiv1.Kind, name string) (uint32, error) {
	id := s.findTable(kind).findID(name)
	if id == 0 {
		return 0, newInvalid("%s %q does not exist", KindName(kind), name)
	}
	return id, nil
}

func (s *Snapshot) compileSelector(kind apiv1.Kind, selector *apiv1.Selector) (policy.Selector, error) {
	compiled := policy.Selector{All: selector.GetAll(), AnyOf: sortUnique(selector.GetAnyOf()), AllOf: sortUnique(selector.GetAllOf())}
	for _, name := range selector.GetNames() {
		id, err := s.resolveName(kind, name)
		if err != nil {
			return compiled, selectorError{err, selector.Source}
		}
		compiled.IDs = append(compiled.IDs, id)
	}
	slices.Sort(compiled.IDs)
	compiled.IDs = slices.Compact(compiled.IDs)
	return compiled, nil
}

func (s *Snapshot) compileRule(id uint32, value grant) (rule *policy.Rule, err error) {
	rule = &policy.Rule{ID: id, Action: value.GetAction()}
	if rule.Identities, err = s.compileSelector(apiv1.Kind_KIND_IDENTITY, value.GetIdentities()); err == nil {
		rule.Targets, err = s.compileSelector(getTargetKind(rule.Action), getTargetSelector(value))
	}
	return rule, err
}

// sortUnique returns a sorted copy of values without duplicates.
func sortUnique[T cmp.Ordered](values []T) []T {
	sorted := slices.Clone(values)
	slices.Sort(sorted)
	return slices.Clip(slices.Compact(sorted))
}

// IdentifyRouterPolicies returns a key that is equal for identities which the same use_router policies select.
func (s *Snapshot) IdentifyRouterPolicies(identity ids.Identity) string {
	return fmt.Sprint(s.rules.FindRules(apiv1.Action_ACTION_USE_ROUTER, policy.IdentitySide, s.findEntity(apiv1.Kind_KIND_IDENTITY, uint32(identity))))
}
