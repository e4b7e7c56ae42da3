package store

import (
	"cmp"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Invariant: an addressable service has no Terminator and no TerminatorRecord, and exists only from Revision3 on.
// Its name is one DNS label, and no other service has a name in that subdomain, whoever may dial it.

const (
	addressableCharacters = "abcdefghijklmnopqrstuvwxyz0123456789-_"
	punycodePrefix        = "xn--"
)

func validateAddressable(service *apiv1.Service) error {
	if !service.Addressable {
		return nil
	}
	return cmp.Or(requireCondition(len(service.Addresses) == 0, "an addressable service takes no addresses: its hosts are HOST.SERVICE.holdfast.internal"),
		requireCondition(strings.Trim(service.Name, addressableCharacters) == "",
			"the name of an addressable service may have only lower-case ASCII letters, digits, - and _, because it is one label of HOST.SERVICE.holdfast.internal"),
		requireCondition(!strings.HasPrefix(service.Name, punycodePrefix), "the name of an addressable service cannot start with xn--, which DNS reads as another name"))
}

// checkAddressableSubdomains follows the puts. Only a service that has become addressable makes it visit every other.
func (e *edit) checkAddressableSubdomains() error {
	services := e.services.rows.NotSharedWith(&e.base.services.rows)
	for service := range e.services.rows.NotSharedWith(&e.base.services.rows) {
		if service.Addressable && !e.base.services.rows.Get(service.Id).GetAddressable() {
			services = e.services.rows.All()
			break
		}
	}
	for service := range services {
		if label := foldLastLabel(service.Name); label != service.Name && e.ServiceByName(label).GetAddressable() {
			return newInvalid("service %q would take one of the DNS names of the addressable service %q and its hosts; rename either", service.Name, label)
		}
	}
	return nil
}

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

// FindHost returns the identity with name if a policy selects it as a host of service and address.CheckHostIdentity accepts it, and otherwise 0.
// The identity may be blocked, or have no key. Apply must not call it, because Go's Unicode tables change.
func (s *Snapshot) FindHost(service ids.Service, name string) ids.Identity {
	identity, exists := s.IdentityByName(name)
	entity := policy.Entity{ID: uint32(identity.ID), Attributes: identity.Attributes}
	if !exists || address.CheckHostIdentity(name) != nil || !s.rules.Allows(apiv1.Action_ACTION_BIND, entity, s.findEntity(apiv1.Kind_KIND_SERVICE, uint32(service))) {
		return 0
	}
	return identity.ID
}
