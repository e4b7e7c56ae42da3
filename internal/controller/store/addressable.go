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
// Unless they predate Revision4, its name is one DNS label, and no other service has a name in that subdomain, whoever may dial it.

const (
	addressableCharacters = "abcdefghijklmnopqrstuvwxyz0123456789-_"
	punycodePrefix        = "xn--"
)

func validateAddressableName(name string) error {
	return cmp.Or(requireCondition(strings.Trim(name, addressableCharacters) == "",
		"the name of an addressable service may have only lower-case ASCII letters, digits, - and _, because it is one label of HOST.SERVICE.holdfast.internal"),
		requireCondition(!strings.HasPrefix(name, punycodePrefix), "the name of an addressable service cannot start with xn--, which DNS reads as another name"))
}

// checkAddressableNames judges the services that the puts create or make addressable. Only the latter make it visit every other.
func (e *edit) checkAddressableNames() error {
	var createdNames []string
	isAddressableByName, isConverted := map[string]bool{}, map[string]bool{}
	for _, object := range e.transaction.Puts {
		service := object.GetService()
		if service == nil {
			continue
		}
		stored := e.ServiceByName(service.Name)
		if isAddressableByName[service.Name] = service.Addressable; stored == nil {
			createdNames = append(createdNames, service.Name)
		}
		if service.Addressable && !stored.GetAddressable() {
			if err := validateAddressableName(service.Name); err != nil {
				return locateObjectError(err, object)
			}
			isConverted[service.Name] = true
		}
	}
	for _, name := range createdNames {
		label := foldLastLabel(name)
		if isAddressable, isPut := isAddressableByName[label]; label != name && (isAddressable || !isPut && e.ServiceByName(label).GetAddressable()) {
			return newSubdomainError(name, label)
		}
	}
	if len(isConverted) > 0 {
		for service := range e.services.rows.All() {
			if label := foldLastLabel(service.Name); label != service.Name && isConverted[label] {
				return newSubdomainError(service.Name, label)
			}
		}
	}
	return nil
}

func newSubdomainError(name, addressableName string) error {
	return newInvalid("service %q would take one of the DNS names of the addressable service %q and its hosts; rename either", name, addressableName)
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
