package store

import (
	"slices"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/auth/oidc"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// presentedNames holds the name in the newest ID token that each renamed identity has presented at this controller.
// Recording a name takes quorum, and a block must know it sooner. It has at most one entry for each staff identity.
type presentedNames struct {
	// mutex is a leaf in every lock order.
	mutex   sync.Mutex
	entries map[ids.Identity]*apiv1.RecordedClaims
}

// observeName ignores a token that is older than the one before.
func (p *presentedNames) observeName(identity *Identity, user *oidc.User) {
	name := convertNameClaim(user.Name)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	held := p.entries[identity.ID]
	isKnown := held == nil && (name == identity.RecordedClaims.GetName() || name == TrimDeviceName(identity.Name))
	if isKnown || user.IssuedAtMs < held.GetIssuedAtMs() || ValidateName("name", name) != nil {
		return
	}
	p.entries[identity.ID] = &apiv1.RecordedClaims{Name: name, IssuedAtMs: user.IssuedAtMs}
}

// listPresenters returns the identities whose presented name is name. It drops the entries that snapshot supersedes.
func (p *presentedNames) listPresenters(snapshot *Snapshot, name string) (presenters []ids.Identity) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for id, presented := range p.entries {
		if identity, found := snapshot.Identity(id); !found || presented.IssuedAtMs < identity.RecordedClaims.GetIssuedAtMs() {
			delete(p.entries, id)
		} else if isSameName(presented.Name, name) {
			presenters = append(presenters, id)
		}
	}
	return presenters
}

// isSameName compares as foldName does.
func isSameName(first, second string) bool {
	return len(first) == len(second) && hasFoldedPrefix(first, second)
}

// ListUnblockedNamesakes returns one identity of each person who has name, as an identity or at the provider,
// and has no block. blockedNames lists the identities whose block may not be committed.
func (s *Snapshot) ListUnblockedNamesakes(name string, blockedNames []string) (namesakes []string) {
	if _, found := s.IdentityByName(name); !found {
		name = TrimDeviceName(name)
	}
	presenters, isListed := s.presentedNames.listPresenters(s, name), map[issuerSubject]bool{}
	for id, staff := range s.identities.staff.Entries() {
		hasName := isSameName(TrimDeviceName(s.identities.findName(id)), name) || isSameName(s.identities.claims.Get(id).GetName(), name)
		if !hasName && !slices.Contains(presenters, ids.Identity(id)) {
			continue
		}
		identity, _ := s.identities.findIdentity(id)
		isBlocked := identity.Blocked || slices.Contains(blockedNames, identity.Name)
		if person := s.identifyPerson(staff); !isBlocked && !isListed[person] {
			namesakes, isListed[person] = append(namesakes, identity.Name), true
		}
	}
	return namesakes
}
