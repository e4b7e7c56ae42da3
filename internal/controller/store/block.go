package store

import (
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// subject identifies a person, who may have a staff identity on each device.
type subject struct{ provider, name string }

func newSubject(staff *apiv1.Staff) subject { return subject{staff.Provider, staff.Subject} }

// isSameSubject reports whether two IDs are equal or are staff identities of one provider's subject.
func (s *Snapshot) isSameSubject(first, second ids.Identity) bool {
	staff := s.identities.staff.Get(uint32(first))
	return first == second || staff != nil && staff.EqualVT(s.identities.staff.Get(uint32(second)))
}

// ListSubjectIdentities returns the identities that a block of id covers: itself
// and, for staff, the others of its subject at every provider of the same issuer.
func (s *Snapshot) ListSubjectIdentities(id ids.Identity) []Identity {
	return s.expandIdentity(id, s.listIssuerIdentities)
}

// IsSameSubject reports whether two IDs are equal or are staff identities of one person.
func (s *Snapshot) IsSameSubject(first, second ids.Identity) bool {
	return first == second || s.isSamePerson(s.identities.staff.Get(uint32(first)), s.identities.staff.Get(uint32(second)))
}

func (s *Snapshot) isSamePerson(first, second *apiv1.Staff) bool {
	return first != nil && first.Subject == second.GetSubject() && s.identifyPerson(first) == s.identifyPerson(second)
}

// issuerSubject identifies a person across the providers of one issuer.
type issuerSubject struct{ issuer, subject string }

func (s *Snapshot) identifyPerson(staff *apiv1.Staff) issuerSubject {
	return issuerSubject{oidc.GetIssuer(s.OIDCProvider(staff.Provider)), staff.Subject}
}

// listIssuerIdentities must not decide the outcome of a log entry before Revision3, because earlier ones know a subject only within its provider.
func (s *Snapshot) listIssuerIdentities(staff *apiv1.Staff) []Identity {
	return s.selectStaff(func(candidate *apiv1.Staff) bool { return s.isSamePerson(staff, candidate) })
}

// expandIdentity returns the identity with id, or the result of listStaff if it is staff.
func (s *Snapshot) expandIdentity(id ids.Identity, listStaff func(*apiv1.Staff) []Identity) []Identity {
	identity, found := s.Identity(id)
	switch {
	case !found:
		return nil
	case identity.Staff == nil:
		return []Identity{identity}
	}
	return listStaff(identity.Staff)
}

func (s *Snapshot) listStaffIdentities(staff *apiv1.Staff) []Identity {
	return s.selectStaff(staff.EqualVT)
}

func (s *Snapshot) selectStaff(isSelected func(*apiv1.Staff) bool) (identities []Identity) {
	for id, candidate := range s.identities.staff.Entries() {
		if isSelected(candidate) {
			identity, _ := s.identities.findIdentity(id)
			identities = append(identities, identity)
		}
	}
	return identities
}

func (s *Snapshot) findBlockedIdentity(staff *apiv1.Staff) (Identity, bool) {
	for _, identity := range s.listStaffIdentities(staff) {
		if identity.Blocked {
			return identity, true
		}
	}
	return Identity{}, false
}

func (e *edit) setBlocked(flag *apiv1.SetFlag) error {
	identity := e.identities.findMessage(e.identities.findID(flag.Name))
	if identity == nil || flag.Id != 0 && flag.Id != identity.Id {
		return newNotFound(apiv1.Kind_KIND_IDENTITY, flag.Name)
	}
	if !flag.Value {
		e.liftBlock(identity)
	} else if e.isBlockInForce(identity, flag) {
		e.imposeBlock(identity, flag.DecidedMs)
	}
	if err := e.write(apiv1.Kind_KIND_IDENTITY, identity); err != nil {
		return err
	}
	return e.recordBlockIDs(ids.Identity(identity.Id), flag.BlockIds)
}

// From revision 3 on, imposeBlock and liftBlock keep an identity's two times in the order of the log,
// whatever their clocks. A controller that is behind learns of a committed block by its time.
func (e *edit) imposeBlock(identity *apiv1.Identity, decidedMs int64) {
	identity.Blocked = new(true)
	if e.revision >= Revision3 && decidedMs != 0 {
		decidedMs = max(decidedMs, identity.UnblockedMs+1)
	}
	if e.revision >= revisionTrackedAuthority {
		identity.BlockedMs = max(identity.BlockedMs, decidedMs)
	}
}

func (e *edit) liftBlock(identity *apiv1.Identity) {
	unblockedMs := e.transaction.TimeMs
	if e.revision >= Revision3 {
		unblockedMs = max(unblockedMs, identity.BlockedMs, identity.UnblockedMs)
	}
	identity.Blocked, identity.BlockedMs, identity.UnblockedMs = nil, 0, unblockedMs
}

// blockChange is what a transaction did to the block of an identity. Of two changes
// to one subject, the greater applies.
type blockChange uint8

const (
	blockKept blockChange = iota
	blockLifted
	blockImposed
)

// extendBlocksToSubjects gives all identities of each touched subject the same block.
func (e *edit) extendBlocksToSubjects() error {
	if e.revision < revisionTrackedAuthority {
		return nil
	}
	changes := e.collectBlockChanges()
	if len(changes) == 0 {
		return nil
	}
	var memberIDs []uint32
	for id, staff := range e.identities.staff.Entries() {
		if change, isTouched := changes[newSubject(staff)]; isTouched {
			memberIDs = append(memberIDs, id)
			// An identity that joins a blocked subject is blocked too.
			if _, row := e.identities.findRow(id); change == blockKept && row.has(flagBlocked) {
				changes[newSubject(staff)] = blockImposed
			}
		}
	}
	for _, id := range memberIDs {
		identity := e.identities.findMessage(id)
		switch change := changes[newSubject(identity.Staff)]; {
		case change == blockImposed && !identity.GetBlocked():
			identity.Blocked = new(true)
		case change == blockLifted && (identity.GetBlocked() || identity.UnblockedMs != e.transaction.TimeMs):
			e.liftBlock(identity)
		default:
			continue
		}
		if err := e.write(apiv1.Kind_KIND_IDENTITY, identity); err != nil {
			return err
		}
	}
	return nil
}

func (e *edit) collectBlockChanges() map[subject]blockChange {
	var changes map[subject]blockChange
	for _, object := range e.touched {
		if object.kind != apiv1.Kind_KIND_IDENTITY || e.identities.staff.Get(object.id) == nil {
			continue
		}
		before, _ := e.base.identities.findIdentity(object.id)
		after, _ := e.identities.findIdentity(object.id)
		change := blockKept
		if after.Blocked && !before.Blocked {
			change = blockImposed
		} else if !after.Blocked && (before.Blocked || after.UnblockedMs != before.UnblockedMs) {
			change = blockLifted
		}
		if changes == nil {
			changes = map[subject]blockChange{}
		}
		changes[newSubject(after.Staff)] = max(changes[newSubject(after.Staff)], change)
	}
	return changes
}
