package store

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (s *Snapshot) hasSharedIssuer() bool {
	isSeen := map[string]bool{}
	for provider := range s.OIDCProviders() {
		isSeen[oidc.GetIssuer(provider)] = true
	}
	return len(isSeen) < s.providers.size()
}

// listFinalIssuers returns the issuer of each provider that exists after the transaction, by name.
func (e *edit) listFinalIssuers() map[string]string {
	issuers := map[string]string{}
	for provider := range e.OIDCProviders() {
		issuers[provider.Name] = oidc.GetIssuer(provider)
	}
	for _, object := range e.transaction.Puts {
		if provider := object.GetOidcProvider(); provider != nil {
			issuers[provider.Name] = oidc.GetIssuer(provider)
		}
	}
	return issuers
}

// collectBlockFlags returns what the transaction says of each person's block. A block overrides an unblock.
func (e *edit) collectBlockFlags(issuers map[string]string) map[issuerSubject]*apiv1.SetFlag {
	flags := map[issuerSubject]*apiv1.SetFlag{}
	addFlag := func(staff *apiv1.Staff, flag *apiv1.SetFlag) {
		if person := (issuerSubject{issuers[staff.GetProvider()], staff.GetSubject()}); staff != nil && !flags[person].GetValue() {
			flags[person] = flag
		}
	}
	for _, object := range e.transaction.Puts {
		if identity := object.GetIdentity(); identity != nil && identity.Blocked != nil {
			if stored, _ := e.base.IdentityByName(identity.Name); stored.Blocked || *identity.Blocked {
				addFlag(cmp.Or(identity.Staff, stored.Staff), &apiv1.SetFlag{Name: identity.Name, Value: *identity.Blocked})
			}
		}
	}
	for _, update := range e.transaction.Updates {
		flag := update.GetSetBlocked()
		stored, _ := e.IdentityByName(flag.GetName())
		addFlag(stored.Staff, flag)
	}
	return flags
}

func (s *Snapshot) listBlockedPersons() map[issuerSubject]bool {
	isBlocked := map[issuerSubject]bool{}
	for id, staff := range s.identities.staff.Entries() {
		if _, row := s.identities.findRow(id); row.has(flagBlocked) {
			isBlocked[s.identifyPerson(staff)] = true
		}
	}
	return isBlocked
}

// extendBlocksToIssuers adds the updates that give a person the same block at every provider of an issuer.
func (e *edit) extendBlocksToIssuers() {
	issuers := e.listFinalIssuers()
	if len(issuers) < 2 {
		return
	}
	flags, listBlocked := e.collectBlockFlags(issuers), sync.OnceValue(e.listBlockedPersons)
	e.copyBlockFlags(flags)
	for _, object := range e.transaction.Puts {
		if identity := object.GetIdentity(); identity.GetStaff() != nil && e.identities.findID(identity.Name) == 0 {
			person := issuerSubject{issuers[identity.Staff.Provider], identity.Staff.Subject}
			if flag := flags[person]; flag.GetValue() || flag == nil && listBlocked()[person] {
				identity.Blocked = new(true)
			}
		}
	}
}

// copyBlockFlags adds an update with each of flags for its person's identities at other providers.
func (e *edit) copyBlockFlags(flags map[issuerSubject]*apiv1.SetFlag) {
	if len(flags) == 0 {
		return
	}
	for id, staff := range e.identities.staff.Entries() {
		if flag := flags[e.identifyPerson(staff)]; flag != nil && !staff.EqualVT(e.identities.staff.Get(e.identities.findID(flag.Name))) {
			copied := &apiv1.SetFlag{Name: e.identities.findName(id), Value: flag.Value, DecidedMs: flag.DecidedMs, BlockIds: flag.BlockIds}
			e.transaction.Updates = append(e.transaction.Updates, &apiv1.Update{Body: &apiv1.Update_SetBlocked{SetBlocked: copied}})
		}
	}
}

// listDeletedBlockedStaff returns the blocked staff identities that the transaction deletes, in order of ID.
func (e *edit) listDeletedBlockedStaff() (identities []Identity) {
	for id := range e.deleted[apiv1.Kind_KIND_IDENTITY] {
		if identity, _ := e.base.identities.findIdentity(id); identity.Blocked && identity.Staff != nil {
			identities = append(identities, identity)
		}
	}
	slices.SortFunc(identities, func(a, b Identity) int { return cmp.Compare(a.ID, b.ID) })
	return identities
}

// checkBlocksRemain refuses to delete the last identity of a blocked person who could then enroll again.
// A pruned provider may be omitted by mistake, so only its explicit deletion leaves its blocks to retainBlocks.
func (e *edit) checkBlocksRemain() error {
	deleted := e.listDeletedBlockedStaff()
	if len(deleted) == 0 {
		return nil
	}
	issuers, remainsBlocked := e.listFinalIssuers(), e.listBlockedPersons()
	flags := e.collectBlockFlags(issuers)
	trustedIssuers := slices.Collect(maps.Values(issuers))
	for _, identity := range deleted {
		person := e.base.identifyPerson(identity.Staff)
		isTrusted := slices.Contains(trustedIssuers, person.issuer)
		if flags[person] != nil || !isTrusted && !e.transaction.Prune {
			continue
		}
		if !isTrusted {
			return NewPrunedBlockError(identity.Name, identity.Staff)
		}
		if !remainsBlocked[person] {
			return apierror.New(apierror.Conflict, "deleting identity %q would let its blocked subject enroll again; keep it, or disable the account at the provider and unblock it first", identity.Name)
		}
	}
	return nil
}
