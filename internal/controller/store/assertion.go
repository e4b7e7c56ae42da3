package store

import (
	"fmt"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxAssertionSteps bounds the time for which assertions delay the log. A step
// is one object examined or one policy decision.
const maxAssertionSteps = 20_000_000

// ActionName returns an action as manifests spell it.
func ActionName(action apiv1.Action) string {
	return strings.ToLower(strings.TrimPrefix(action.String(), "ACTION_"))
}

func (e *edit) checkAssertions() error {
	stepCount := 0
	for _, assertion := range e.transaction.Assertions {
		if err := e.checkAssertion(assertion, &stepCount); err != nil {
			return locateError(err, assertion.Source, "assertion", assertion.Name)
		}
	}
	return nil
}

// checkAssertion ignores blocks, which are no part of policy, so that an
// emergency block never makes a manifest fail.
func (s *Snapshot) checkAssertion(assertion *apiv1.Assertion, stepCount *int) error {
	rule, err := s.compileRule(0, assertion)
	if err != nil {
		return err
	}
	kind := getTargetKind(rule.Action)
	identityIDs, targetIDs := s.selectIDs(apiv1.Kind_KIND_IDENTITY, &rule.Identities), s.selectIDs(kind, &rule.Targets)
	if len(identityIDs) == 0 || len(targetIDs) == 0 {
		return newInvalid("checks nothing: identity_count=%d %s_count=%d", len(identityIDs), KindName(kind), len(targetIDs))
	}
	*stepCount += s.countSelectionSteps(apiv1.Kind_KIND_IDENTITY, &rule.Identities) + s.countSelectionSteps(kind, &rule.Targets)

	// Identities that have equal attributes and that no rule names have equal access.
	checkedSets := map[uint32]bool{}
	for _, identityID := range identityIDs {
		if len(s.rules.FindRulesNaming(rule.Action, policy.IdentitySide, identityID)) == 0 {
			_, row := s.identities.findRow(identityID)
			if checkedSets[row.attributeSet] {
				continue
			}
			checkedSets[row.attributeSet] = true
		}
		if *stepCount += len(targetIDs); *stepCount > maxAssertionSteps {
			return newInvalid("the transaction's assertions need more than %d steps; narrow their selectors", maxAssertionSteps)
		}
		identity := s.findEntity(apiv1.Kind_KIND_IDENTITY, identityID)
		for _, targetID := range targetIDs {
			if target := s.findEntity(kind, targetID); s.rules.Allows(rule.Action, identity, target) != assertion.Allow {
				return s.describeViolation(rule.Action, identity, target)
			}
		}
	}
	return nil
}

func (s *Snapshot) countSelectionSteps(kind apiv1.Kind, selector *policy.Selector) int {
	if len(selector.IDs) > 0 {
		return len(selector.IDs)
	}
	return s.Count(kind)
}

func (s *Snapshot) describeViolation(action apiv1.Action, identity, target policy.Entity) error {
	kind := getTargetKind(action)
	pair := fmt.Sprintf("%s on %s %q to identity %q", ActionName(action), KindName(kind), s.findTable(kind).findName(target.ID), s.identities.findName(identity.ID))
	if grants := s.rules.FindGrants(action, identity, target); len(grants) > 0 {
		return newInvalid("expected deny, but policy %q grants %s", s.policies.findName(grants[0]), pair)
	}
	return newInvalid("expected allow, but no policy grants %s", pair)
}
