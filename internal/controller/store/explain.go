package store

import (
	"fmt"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/policy"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Explanation is what the configuration says about a dial. Terminators, paths and
// the lease are runtime state and are not considered.
type Explanation struct {
	// Missing is the first unmet condition: "identity", "service", "block",
	// "policy", "router" or "enrollment". It is empty if the dial is allowed.
	Missing string
	// Reason is one sentence that names the objects involved.
	Reason string
	// Identity and Service are 0 if absent.
	Identity ids.Identity
	Service  ids.Service
	// Policies names the dial policies that select both the identity and the service.
	Policies []string
	// Routers lists the routers that the identity may use.
	Routers []ids.Router
}

// Explain tells why the named identity may or may not dial the named service.
func (s *Snapshot) Explain(identityName, serviceName string) Explanation {
	identity, _ := s.IdentityByName(identityName)
	subject := s.findEntity(apiv1.Kind_KIND_IDENTITY, uint32(identity.ID))
	target := s.findEntity(apiv1.Kind_KIND_SERVICE, s.services.findID(serviceName))
	explanation := Explanation{Identity: identity.ID, Service: ids.Service(target.ID)}
	if subject.ID != 0 && target.ID != 0 {
		explanation.Policies = s.listPolicyNames(s.rules.FindGrants(apiv1.Action_ACTION_DIAL, subject, target))
	}
	for id := range s.routers.allIDs() {
		if s.CanUseRouter(identity.ID, ids.Router(id)) {
			explanation.Routers = append(explanation.Routers, ids.Router(id))
		}
	}
	conclude := func(missing, format string, arguments ...any) Explanation {
		explanation.Missing, explanation.Reason = missing, fmt.Sprintf(format, arguments...)
		return explanation
	}
	switch {
	case subject.ID == 0:
		return conclude("identity", "identity %.*q does not exist", maxNameLength, identityName)
	case target.ID == 0:
		return conclude("service", "service %.*q does not exist", maxNameLength, serviceName)
	case identity.Blocked:
		return conclude("block", "identity %q is blocked", identityName)
	case len(explanation.Policies) == 0:
		return conclude("policy", "no dial policy selects both identity %q (attributes %v, selected by %s) and service %q (attributes %v, selected by %s)",
			identityName, subject.Attributes, s.summarizeDialPolicies(policy.IdentitySide, subject),
			serviceName, target.Attributes, s.summarizeDialPolicies(policy.TargetSide, target))
	case len(explanation.Routers) == 0:
		return conclude("router", "no use_router policy lets identity %q use any router", identityName)
	case !identity.Enrolled:
		return conclude("enrollment", "policy %q grants the dial, but identity %q is not enrolled", explanation.Policies[0], identityName)
	}
	return conclude("", "policy %q lets identity %q dial service %q", explanation.Policies[0], identityName, serviceName)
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
