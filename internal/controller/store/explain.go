package store

import (
	"fmt"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// ListGrantingPolicies returns the sorted names of the dial or bind policies that select both
// identity, which may be blocked, and service. It returns none for an absent service.
func (s *Snapshot) ListGrantingPolicies(action apiv1.Action, identity ids.Identity, service ids.Service) []string {
	subject := s.findEntity(apiv1.Kind_KIND_IDENTITY, uint32(identity))
	target := s.findEntity(apiv1.Kind_KIND_SERVICE, uint32(service))
	if target.ID == 0 || !s.rules.Allows(action, subject, target) {
		return nil
	}
	return s.listPolicyNames(s.rules.FindGrants(action, subject, target))
}

// ListServicePolicies returns the sorted names of the dial or bind policies that select service.
func (s *Snapshot) ListServicePolicies(action apiv1.Action, service ids.Service) []string {
	return s.listPolicyNames(s.rules.FindRules(action, policy.TargetSide, s.findEntity(apiv1.Kind_KIND_SERVICE, uint32(service))))
}

// DescribeMissingDialPolicy names the dial policies that select only one of identity and service.
func (s *Snapshot) DescribeMissingDialPolicy(identity ids.Identity, service ids.Service) string {
	subject := s.findEntity(apiv1.Kind_KIND_IDENTITY, uint32(identity))
	target := s.findEntity(apiv1.Kind_KIND_SERVICE, uint32(service))
	return fmt.Sprintf("no dial policy selects both identity %q (attributes %v, selected by %s) and service %q (attributes %v, selected by %s)",
		s.identities.findName(subject.ID), subject.Attributes, s.summarizeDialPolicies(policy.IdentitySide, subject),
		s.services.findName(target.ID), target.Attributes, s.summarizeDialPolicies(policy.TargetSide, target))
}

func (s *Snapshot) listPolicyNames(policyIDs []uint32) (names []string) {
	for _, id := range policyIDs {
		names = append(names, s.policies.findName(id))
	}
	slices.Sort(names)
	return names
}

func (s *Snapshot) summarizeDialPolicies(side policy.Side, entity policy.Entity) string {
	const maxListed = 5
	names := s.listPolicyNames(s.rules.FindRules(apiv1.Action_ACTION_DIAL, side, entity))
	switch {
	case len(names) == 0:
		return "no policy"
	case len(names) > maxListed:
		return fmt.Sprintf("%v and %d more", names[:maxListed], len(names)-maxListed)
	}
	return fmt.Sprint(names)
}
