package store

import (
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// applyDeletes finds its objects by iterating over base, which it never modifies.
func (e *edit) applyDeletes() error {
	for _, reference := range e.transaction.Deletes {
		id := e.base.findTable(reference.Kind).findID(reference.Name)
		if id == 0 {
			return newNotFound(reference.Kind, reference.Name)
		}
		e.removeObject(reference.Kind, id)
	}
	if e.transaction.Prune {
		e.pruneObjects()
	}
	e.removeExpiredTokens()
	e.removeOrphanedStaff()
	if len(e.deleted[apiv1.Kind_KIND_IDENTITY])+len(e.deleted[apiv1.Kind_KIND_SERVICE])+len(e.deleted[apiv1.Kind_KIND_ROUTER]) == 0 {
		return nil
	}
	e.removeOrphanedTerminators()
	if err := e.removeDeletedUplinks(); err != nil {
		return err
	}
	return e.removeDeletedSelectorNames()
}

func newNotFound(kind apiv1.Kind, name string) error {
	return apierror.New(apierror.NotFound, "%s %.*q does not exist", KindName(kind), maxNameLength, name)
}

func (e *edit) removeObject(kind apiv1.Kind, id uint32) {
	if e.deleted[kind][id] {
		return
	}
	if e.deleted[kind] == nil {
		e.deleted[kind] = map[uint32]bool{}
	}
	e.deleted[kind][id] = true
	e.touched = append(e.touched, objectID{kind, id})
	e.findTable(kind).remove(e.owner, id)
	if kind == apiv1.Kind_KIND_POLICY {
		e.rules.Remove(e.owner, id)
	}
}

// removeExpiredTokens runs when a token is added. It deletes in order of creation
// and stops at the first live token, so its amortized cost is constant.
func (e *edit) removeExpiredTokens() {
	if !slices.ContainsFunc(e.transaction.Puts, func(object *apiv1.Object) bool { return object.GetEnrollmentToken() != nil }) {
		return
	}
	for token := range e.base.tokens.rows.All() {
		if token.ExpiryMs > e.transaction.TimeMs {
			return
		}
		e.removeObject(apiv1.Kind_KIND_ENROLLMENT_TOKEN, token.Id)
	}
}

// removeOrphanedStaff deletes the identities of deleted providers. Otherwise a new
// provider of the same name would inherit them.
func (e *edit) removeOrphanedStaff() {
	if len(e.deleted[apiv1.Kind_KIND_OIDC_PROVIDER]) == 0 {
		return
	}
	for id := range e.base.identities.allIDs() {
		if staff := e.base.identities.staff.Get(id); staff != nil && e.providers.findID(staff.Provider) == 0 {
			e.removeObject(apiv1.Kind_KIND_IDENTITY, id)
		}
	}
}

func (e *edit) removeOrphanedTerminators() {
	identities, services, routers := e.deleted[apiv1.Kind_KIND_IDENTITY], e.deleted[apiv1.Kind_KIND_SERVICE], e.deleted[apiv1.Kind_KIND_ROUTER]
	if len(services)+len(routers) > 0 {
		for terminator := range e.base.terminators.rows.All() {
			if services[terminator.ServiceId] || routers[terminator.RouterId] {
				e.removeObject(apiv1.Kind_KIND_TERMINATOR, terminator.Id)
			}
		}
	}
	for record := range e.base.records.rows.All() {
		if identities[record.HostId] || services[record.ServiceId] || routers[record.RouterId] {
			e.removeObject(apiv1.Kind_KIND_TERMINATOR_RECORD, record.Id)
		}
	}
	for settings := range e.base.hostSettings.rows.All() {
		if identities[settings.HostId] || services[settings.ServiceId] {
			e.removeObject(apiv1.Kind_KIND_HOST_SETTINGS, settings.Id)
		}
	}
}

func (e *edit) removeDeletedUplinks() error {
	deleted := e.deleted[apiv1.Kind_KIND_ROUTER]
	if len(deleted) == 0 {
		return nil
	}
	isDeleted := func(id uint32) bool { return deleted[id] }
	for router := range e.base.routers.rows.All() {
		if deleted[router.Id] || !slices.ContainsFunc(router.UplinkIds, isDeleted) {
			continue
		}
		router = router.CloneVT()
		router.UplinkIds = slices.DeleteFunc(router.UplinkIds, isDeleted)
		router.Uplinks = e.dropDeletedNames(apiv1.Kind_KIND_ROUTER, router.Uplinks)
		if err := e.write(apiv1.Kind_KIND_ROUTER, router); err != nil {
			return err
		}
	}
	return nil
}

func (e *edit) dropDeletedNames(kind apiv1.Kind, names []string) []string {
	return slices.DeleteFunc(names, func(name string) bool { return e.findTable(kind).findID(name) == 0 })
}

// removeDeletedSelectorNames keeps a later object of the same name from inheriting
// access. A policy whose selector loses its last name grants nothing, and is deleted.
func (e *edit) removeDeletedSelectorNames() error {
	affected := map[uint32]bool{}
	for _, action := range allActions {
		for side, kind := range [...]apiv1.Kind{policy.IdentitySide: apiv1.Kind_KIND_IDENTITY, policy.TargetSide: getTargetKind(action)} {
			for id := range e.deleted[kind] {
				for _, policyID := range e.rules.FindRulesNaming(action, policy.Side(side), id) {
					affected[policyID] = true
				}
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(affected)) {
		value := e.policies.rows.Get(id).CloneVT()
		targets := getTargetSelector(value)
		value.Identities.Names = e.dropDeletedNames(apiv1.Kind_KIND_IDENTITY, value.Identities.Names)
		targets.Names = e.dropDeletedNames(getTargetKind(value.Action), targets.Names)
		if countSelectorFields(value.Identities) == 0 || countSelectorFields(targets) == 0 {
			e.removeObject(apiv1.Kind_KIND_POLICY, id)
		} else if err := e.write(apiv1.Kind_KIND_POLICY, value); err != nil {
			return err
		}
	}
	return nil
}
