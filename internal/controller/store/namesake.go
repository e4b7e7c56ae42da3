package store

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/oidc"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// PresentedNames holds the name in the newest ID token that each renamed identity has presented at this controller.
// Recording a name takes quorum, and a block must know it sooner. It has at most one entry for each staff identity.
type PresentedNames struct {
	// mutex is a leaf in every lock order.
	mutex   sync.Mutex
	entries map[ids.Identity]presentedName
	changed chan struct{}
	// hasSaver is from ExpectSaves. unsaved is nil unless an entry has changed since the last Save began.
	hasSaver bool
	unsaved  *pendingSave
}

// maxSaveDelay is how long after a change the requests with a new name wait for its save, so a stalled disk delays few of them.
const maxSaveDelay = 500 * time.Millisecond

// pendingSave stands for the changes that one Save writes.
type pendingSave struct {
	deadline time.Time
	finished chan struct{}
}

// wait accepts nil.
func (s *pendingSave) wait() {
	if s != nil {
		select {
		case <-s.finished:
		case <-time.After(time.Until(s.deadline)):
		}
	}
}

type presentedName struct {
	Name       string `json:"name"`
	IssuedAtMs int64  `json:"issued_at_ms"`
	// save is the one that writes Name, or nil.
	save *pendingSave
}

const presentedNamesVersion = 1

type presentedNamesFile struct {
	Version int                            `json:"version"`
	Names   map[ids.Identity]presentedName `json:"names"`
}

// PresentedNames returns the names that all snapshots of s share.
func (s *Store) PresentedNames() *PresentedNames { return s.Current().presentedNames }

// Changed returns a channel that holds an element after an identity has presented another name.
func (p *PresentedNames) Changed() <-chan struct{} { return p.changed }

// ExpectSaves makes a request with a new name wait for the Save that must follow each element of Changed. It must precede every login.
func (p *PresentedNames) ExpectSaves() { p.hasSaver = true }

// Save passes the input of Decode to write, and returns its result. Calls must not overlap.
func (p *PresentedNames) Save(write func(content []byte) error) error {
	p.mutex.Lock()
	content, _ := json.Marshal(presentedNamesFile{presentedNamesVersion, p.entries})
	started := p.unsaved
	p.unsaved = nil
	p.mutex.Unlock()
	err := write(content)
	if started != nil {
		close(started.finished)
	}
	return err
}

// Decode replaces the names. It must precede every login.
func (p *PresentedNames) Decode(content []byte) error {
	var saved presentedNamesFile
	if err := json.Unmarshal(content, &saved); err != nil {
		return err
	}
	if saved.Version != presentedNamesVersion || saved.Names == nil {
		return fmt.Errorf("version=%d name_count=%d, expected version=%d with names", saved.Version, len(saved.Names), presentedNamesVersion)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.entries = saved.Names
	return nil
}

// observeName ignores a token that is older than the one before. It returns nil, or the save that the answer to the token must wait for.
func (p *PresentedNames) observeName(identity *Identity, user *oidc.User) *pendingSave {
	name := convertNameClaim(user.Name)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	held, isHeld := p.entries[identity.ID]
	isKnown := !isHeld && (name == identity.RecordedClaims.GetName() || name == TrimDeviceName(identity.Name))
	if isKnown || user.IssuedAtMs < held.IssuedAtMs || ValidateName("name", name) != nil {
		return nil
	}
	if name != held.Name {
		if p.hasSaver && p.unsaved == nil {
			p.unsaved = &pendingSave{time.Now().Add(maxSaveDelay), make(chan struct{})}
		}
		held.save = p.unsaved
		select {
		case p.changed <- struct{}{}:
		default:
		}
	}
	p.entries[identity.ID] = presentedName{name, user.IssuedAtMs, held.save}
	return held.save
}

// listPresenters returns the identities whose presented name is name. It drops the entries that snapshot supersedes.
func (p *PresentedNames) listPresenters(snapshot *Snapshot, name string) (presenters []ids.Identity) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for id, presented := range p.entries {
		identity, found := snapshot.Identity(id)
		// After a restart, snapshot may precede the identity's creation.
		isDeleted := !found && uint32(id) <= snapshot.LastID(apiv1.Kind_KIND_IDENTITY)
		if isDeleted || presented.IssuedAtMs < identity.RecordedClaims.GetIssuedAtMs() {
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
