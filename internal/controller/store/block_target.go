package store

import (
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxDeletionCount is the number of latest deletions of identities that are remembered.
const maxDeletionCount = 1 << 16

func (s *Snapshot) recordDeletion(owner persistent.Owner, deletion *apiv1.IdentityDeletion) {
	for _, id := range [...]uint32{s.deletions.findID(deletion.Name), deletion.Id - maxDeletionCount} {
		if s.deletions.rows.Get(id) != nil {
			s.deletions.remove(owner, id)
		}
	}
	s.deletions.putBody(owner, deletion)
	s.lastDeletionID = deletion.Id
}

// FindDeletionTime returns the log's time of the last deletion of an identity with name, or 0 if it is not remembered.
func (s *Snapshot) FindDeletionTime(name string) int64 {
	return s.deletions.findByName(name).GetTimeMs()
}

// TrimDeviceName returns a staff identity's name without "+" and the device's name. An email address may have a "+" of its own.
func TrimDeviceName(name string) string {
	start := strings.IndexByte(name, '@') + 1
	domain, _, _ := strings.Cut(name[start:], "+")
	return name[:start] + domain
}

// ListNamedIdentities returns the identities that a block of name covers. An unknown name may be a newer device of a known person,
// or the name that the provider now gives to one.
func (s *Snapshot) ListNamedIdentities(name string) []Identity {
	if identity, found := s.IdentityByName(name); found {
		return s.ListSubjectIdentities(identity.ID)
	}
	personName := TrimDeviceName(name)
	for id, staff := range s.identities.staff.Entries() {
		if TrimDeviceName(s.identities.findName(id)) == personName {
			return s.listIssuerIdentities(staff)
		}
	}
	if identity, found := s.FindRenamedIdentity(name); found {
		return s.listIssuerIdentities(identity.Staff)
	}
	return nil
}
