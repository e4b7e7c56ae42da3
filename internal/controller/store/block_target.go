package store

import (
	"hash/crc32"
	"strings"
)

// deletionSlotCount bounds the deletions that are remembered. A later one replaces that in its slot.
const deletionSlotCount = 1 << 16

type deletion struct {
	name   string
	timeMs int64
}

func getDeletionSlot(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) % deletionSlotCount }

// FindDeletionTime returns the log's time of the last deletion of an identity with name, or 0 if it is not remembered.
func (s *Snapshot) FindDeletionTime(name string) int64 {
	if last := s.deletions.Get(getDeletionSlot(name)); last.name == name {
		return last.timeMs
	}
	return 0
}

// TrimDeviceName returns a staff identity's name without "+" and the device's name. An email address may have a "+" of its own.
func TrimDeviceName(name string) string {
	start := strings.IndexByte(name, '@') + 1
	domain, _, _ := strings.Cut(name[start:], "+")
	return name[:start] + domain
}

// ListNamedIdentities returns the identities that a block of name covers. An unknown name may be a newer device of a known person.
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
	return nil
}
