package store

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Invariant: an addressable service has no Terminator and no TerminatorRecord, and exists only from Revision3 on.

// checkAddressableSupported keeps an addressable service from the controllers of v0.4.1, which would give a dial any of its hosts.
func (e *edit) checkAddressableSupported(object *apiv1.Object) error {
	return requireCondition(e.revision >= Revision3 || !object.GetService().GetAddressable(), "addressable needs a later release than v0.4.1 on every controller")
}

// checkAddressableServices follows the puts. It deletes the records of a service that has become addressable.
func (e *edit) checkAddressableServices() error {
	terminators := e.terminators.rows.NotSharedWith(&e.base.terminators.rows)
	if e.hasConvertedService() {
		terminators = e.terminators.rows.All()
		for record := range e.base.records.rows.All() {
			if e.Service(ids.Service(record.ServiceId)).GetAddressable() && e.records.rows.Get(record.Id) != nil {
				e.removeObject(apiv1.Kind_KIND_TERMINATOR_RECORD, record.Id)
			}
		}
	}
	for terminator := range terminators {
		if e.Service(ids.Service(terminator.ServiceId)).GetAddressable() {
			return newInvalid("terminator %q cannot serve the addressable service %q, whose hosts are identities", terminator.Name, terminator.Service)
		}
	}
	return nil
}

func (e *edit) hasConvertedService() bool {
	for before := range e.base.services.rows.NotSharedWith(&e.services.rows) {
		if !before.Addressable && e.services.rows.Get(before.Id).GetAddressable() {
			return true
		}
	}
	return false
}

// FindHost returns the identity with name if a policy selects it as a host of service, and otherwise 0.
// The identity may be blocked, or have no key.
func (s *Snapshot) FindHost(service ids.Service, name string) ids.Identity {
	identity, exists := s.IdentityByName(name)
	entity := policy.Entity{ID: uint32(identity.ID), Attributes: identity.Attributes}
	if !exists || !s.rules.Allows(apiv1.Action_ACTION_BIND, entity, s.findEntity(apiv1.Kind_KIND_SERVICE, uint32(service))) {
		return 0
	}
	return identity.ID
}

// FindCaseVariant returns another name that FindHost accepts and that differs from name only in case, or "".
// It searches the index of names about once for each letter. Apply must not call it, because Go's Unicode tables change.
func (s *Snapshot) FindCaseVariant(service ids.Service, name string) string {
	var search func(prefix, rest string) string
	search = func(prefix, rest string) string {
		if rest == "" {
			if prefix == name || s.FindHost(service, prefix) == 0 {
				return ""
			}
			return prefix
		}
		character, size := utf8.DecodeRuneInString(rest)
		for other := unicode.SimpleFold(character); other != character; other = unicode.SimpleFold(other) {
			if extended := prefix + string(other); s.hasIdentityPrefix(extended) {
				if found := search(extended, rest[size:]); found != "" {
					return found
				}
			}
		}
		return search(prefix+rest[:size], rest[size:])
	}
	return search("", name)
}

func (s *Snapshot) hasIdentityPrefix(prefix string) (isFound bool) {
	s.identities.nameIndex().Ascend(prefix, s.identities.findName, func(id uint32) bool {
		isFound = strings.HasPrefix(s.identities.findName(id), prefix)
		return false
	})
	return isFound
}
