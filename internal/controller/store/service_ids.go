package store

import (
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// A write that v0.4.0 dropped leaves two states of one log, which may give one ID to two services.
// Routers match permissions, tickets and binds by ID, so such services are recreated under IDs that neither state has assigned.
const (
	// reassignedIDOffset is where those IDs start within a cluster epoch's share.
	reassignedIDOffset = otherIDsPerEpoch / 2
	// reassignedIDGap precedes the IDs of each transaction. A member of v0.4.0 that refuses the transaction assigns its next IDs there.
	reassignedIDGap = 1 << 10
	// reassignmentDivisor divides the count of reassigned services to give the size of the next transaction. A member of v0.4.0
	// refuses all of it if it lacks one object, and the first services are those of the restored write, so they share none.
	reassignmentDivisor = 32
	// placeholderServiceName is created and deleted if no service is left to recreate. Only a put makes v0.4.0 skip IDs.
	placeholderServiceName = "holdfast-upgrade-id-placeholder"
)

// FindFirstAmbiguousServiceID returns the least ID that s and other give to different services, now or at a later write. It is 0 if there is none.
func (s *Snapshot) FindFirstAmbiguousServiceID(other *Snapshot) uint32 {
	var ambiguous []uint32
	if own, others := s.LastID(apiv1.Kind_KIND_SERVICE), other.LastID(apiv1.Kind_KIND_SERVICE); own != others {
		ambiguous = append(ambiguous, min(own, others)+1)
	}
	for _, pair := range [][2]*Snapshot{{s, other}, {other, s}} {
		for service := range pair[0].services.rows.All() {
			if pair[1].services.findName(service.Id) != service.Name {
				ambiguous = append(ambiguous, service.Id)
				break
			}
		}
	}
	if len(ambiguous) == 0 {
		return 0
	}
	return slices.Min(ambiguous)
}

// BuildServiceReassignment returns the next transaction that recreates services with an ID from firstID on, together
// with the objects that their deletion changes. It is nil once all, and every later one, have an unambiguous ID. It must be conditional on s.
func (s *Snapshot) BuildServiceReassignment(firstID uint32) *apiv1.Transaction {
	firstReassignedID := uint32(s.index>>epochShift)*otherIDsPerEpoch + reassignedIDOffset
	var services []*apiv1.Service
	reassignedCount := 0
	for service := range s.services.rows.All() {
		if service.Id >= firstReassignedID {
			reassignedCount++
		} else if service.Id >= firstID {
			services = append(services, service)
		}
	}
	lastID := s.LastID(apiv1.Kind_KIND_SERVICE)
	nextID := max(firstReassignedID, lastID) + reassignedIDGap
	switch {
	case s.ServiceByName(placeholderServiceName) != nil:
		return &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_SERVICE, Name: placeholderServiceName}}}
	case len(services) == 0 && lastID < firstReassignedID:
		return Put(&apiv1.Service{Id: nextID, Name: placeholderServiceName})
	case len(services) == 0:
		return nil
	}
	transaction := &apiv1.Transaction{}
	isReassigned, policyIDs := map[uint32]bool{}, map[uint32]bool{}
	for _, service := range services[:min(len(services), 1+reassignedCount/reassignmentDivisor)] {
		isReassigned[service.Id] = true
		for _, action := range []apiv1.Action{apiv1.Action_ACTION_DIAL, apiv1.Action_ACTION_BIND} {
			for _, id := range s.rules.FindRulesNaming(action, policy.TargetSide, service.Id) {
				policyIDs[id] = true
			}
		}
		service = service.CloneVT()
		service.Id = nextID
		nextID++
		transaction.Deletes = append(transaction.Deletes, &apiv1.Reference{Kind: apiv1.Kind_KIND_SERVICE, Name: service.Name})
		transaction.Puts = append(transaction.Puts, NewObject(service))
	}
	for _, id := range slices.Sorted(maps.Keys(policyIDs)) {
		value := s.policies.rows.Get(id).CloneVT()
		value.Id = 0
		transaction.Puts = append(transaction.Puts, NewObject(value))
	}
	for terminator := range s.terminators.rows.All() {
		if isReassigned[terminator.ServiceId] {
			terminator = terminator.CloneVT()
			terminator.Id = 0
			transaction.Puts = append(transaction.Puts, NewObject(terminator))
		}
	}
	for settings := range s.hostSettings.rows.All() {
		if isReassigned[settings.ServiceId] {
			settings = settings.CloneVT()
			settings.Id = 0
			transaction.Puts = append(transaction.Puts, NewObject(settings))
		}
	}
	return transaction
}
