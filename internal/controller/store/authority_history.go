package store

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wirrin-logistics/holdfast/internal/auth/oidc"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func hashKeySet(jwks string) uint64 { return xxhash.Sum64String(jwks) }

func (e *edit) hasChangedProvider() bool {
	return slices.ContainsFunc(e.touched, func(object objectID) bool { return object.kind == apiv1.Kind_KIND_OIDC_PROVIDER })
}

// hasChangedIdentity reports whether isMatch holds for an identity that was updated or deleted. after is zero for a deleted one.
func (e *edit) hasChangedIdentity(isMatch func(before, after Identity) bool) bool {
	return slices.ContainsFunc(e.touched, func(object objectID) bool {
		if object.kind != apiv1.Kind_KIND_IDENTITY || object.id > e.base.lastIDs[object.kind] {
			return false
		}
		before, _ := e.base.identities.findIdentity(object.id)
		after, _ := e.identities.findIdentity(object.id)
		return isMatch(before, after)
	})
}

func (e *edit) updateAuthorityHistory() error {
	if e.authority == nil {
		return nil
	}
	if e.hasChangedIdentity(func(before, after Identity) bool {
		return before.Role == apiv1.Role_ROLE_HELPDESK && after.Role != before.Role
	}) {
		e.authority = e.authority.CloneVT()
		e.authority.LastHelpdeskIndex = e.index
	}
	if !e.hasChangedProvider() {
		return nil
	}
	e.authority = e.authority.CloneVT()
	for before := range e.base.providers.rows.NotSharedWith(&e.providers.rows) {
		after := e.providers.rows.Get(before.Id)
		if mapsHelpdesk(before) && (after == nil || !mapsHelpdesk(after)) {
			e.authority.LastHelpdeskIndex = e.index
		}
		if after != nil && after.Jwks != before.Jwks {
			e.recordKeyReplacement(before.Jwks, after.Jwks)
		}
	}
	e.retainBlocks()
	return e.restoreBlocks()
}

func (e *edit) recordKeyReplacement(before, after string) {
	replaced, current := hashKeySet(before), hashKeySet(after)
	others := slices.DeleteFunc(e.authority.ReplacedKeySets, func(hash uint64) bool { return hash == replaced || hash == current })
	e.authority.ReplacedKeySets = append(others, replaced)
}

// findIssuerProvider returns the first provider of issuer, or nil.
func (s *Snapshot) findIssuerProvider(issuer string) *apiv1.OidcProvider {
	for provider := range s.OIDCProviders() {
		if oidc.GetIssuer(provider) == issuer {
			return provider
		}
	}
	return nil
}

// retainBlocks records each blocked person whose provider has been deleted or has changed its issuer.
func (e *edit) retainBlocks() {
	isRetained := map[issuerSubject]bool{}
	for id, staff := range e.base.identities.staff.Entries() {
		identity, _ := e.base.identities.findIdentity(id)
		if person := e.base.identifyPerson(staff); identity.Blocked && !isRetained[person] && e.identifyPerson(staff) != person {
			isRetained[person] = true
			e.authority.RetainedBlocks = append(e.authority.RetainedBlocks, &apiv1.RetainedBlock{Issuer: person.issuer, Subject: person.subject, Name: identity.Name})
		}
	}
}

// restoreBlocks moves each retained block whose issuer has a provider again to an identity, which an operator can list and unblock.
func (e *edit) restoreBlocks() error {
	blocks := e.authority.RetainedBlocks
	if len(blocks) == 0 {
		return nil
	}
	personIDs := map[issuerSubject][]uint32{}
	for id, staff := range e.identities.staff.Entries() {
		personIDs[e.identifyPerson(staff)] = append(personIDs[e.identifyPerson(staff)], id)
	}
	isUnblocked := map[uint32]bool{}
	for _, object := range e.transaction.Puts {
		if identity := object.GetIdentity(); identity != nil && identity.Blocked != nil && !*identity.Blocked {
			isUnblocked[e.identities.findID(identity.Name)] = true
		}
	}
	// An identity that outlived the change of its provider's issuer has the person's latest state.
	overridesBlock := func(id uint32) bool { return isUnblocked[id] || e.base.identities.staff.Get(id) != nil }
	e.authority.RetainedBlocks = nil
	for _, block := range blocks {
		provider, identityIDs := e.findIssuerProvider(block.Issuer), personIDs[issuerSubject{block.Issuer, block.Subject}]
		if provider == nil {
			e.authority.RetainedBlocks = append(e.authority.RetainedBlocks, block)
		} else if !slices.ContainsFunc(identityIDs, overridesBlock) {
			if err := e.restoreBlock(block, provider, identityIDs); err != nil {
				return err
			}
		}
	}
	return nil
}

// restoreBlock blocks the person's identities, or creates one if identityIDs is empty.
func (e *edit) restoreBlock(block *apiv1.RetainedBlock, provider *apiv1.OidcProvider, identityIDs []uint32) error {
	for _, id := range identityIDs {
		if identity := e.identities.findMessage(id); !identity.GetBlocked() {
			identity.Blocked = new(true)
			if err := e.write(apiv1.Kind_KIND_IDENTITY, identity); err != nil {
				return err
			}
		}
	}
	if len(identityIDs) > 0 {
		return nil
	}
	name := block.Name
	for number := uint64(e.lastIDs[apiv1.Kind_KIND_IDENTITY]) + 1; e.identities.findID(name) != 0; number++ {
		name = fmt.Sprintf("blocked-%d", number)
	}
	identity, err := e.newSelfEnrolledIdentity(name, nil)
	if err != nil {
		return err
	}
	identity.Staff, identity.Blocked = &apiv1.Staff{Provider: provider.Name, Subject: block.Subject}, new(true)
	return e.write(apiv1.Kind_KIND_IDENTITY, identity)
}
