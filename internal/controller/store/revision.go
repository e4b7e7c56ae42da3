package store

import apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"

// A revision is a set of rules that change the outcome of a transaction which an earlier release could log.
// A command keeps its outcome when it is replayed, so Apply retains the rules of every revision.
// That includes each refusal, and what Validate and ValidateObject accept. TestReleasedLogsKeepTheirOutcomes checks it.
const (
	// revisionTrackedAuthority records the creators of enrollment secrets and the times
	// of blocks, extends blocks to a staff subject, and refuses an actor that unblocks itself.
	revisionTrackedAuthority = 1
	// revisionAuthorityHistory keeps the AuthorityHistory, voids enrollment secrets for good, lets a put
	// set self_enrolled, and checks deletions and promotions in the log.
	revisionAuthorityHistory = 2
	// Revision3 makes every check that depends on the state in the log. docs/formats.md lists its other rules.
	Revision3 = 3
	// Revision4 adds checkNameClaims, checkControllerRoots, has_narrow_condition and time_step, and lets a put that states the keys clear self_enrolled.
	Revision4 = 4

	// MinRevision is the least that every member can apply, and that of every command but an activation.
	// A cluster whose state is older needs package conversion.
	MinRevision = revisionAuthorityHistory
	// MaxRevision is the greatest revision that this release can apply.
	MaxRevision = Revision4
)

// ActiveRevision returns the least revision by which each later command is applied. It is 0 before the first activation.
func (s *Snapshot) ActiveRevision() uint32 { return s.activeRevision }

// BuildActivation returns the transaction that makes MaxRevision the active one. A controller with a lower
// MaxRevision stops at its entry and refuses every later snapshot, so every member must have reported this one.
func BuildActivation() *apiv1.Transaction { return &apiv1.Transaction{Revision: MaxRevision} }

// isActivating reports whether this transaction is the first of at least revision, which must be 2 or more.
func (e *edit) isActivating(revision uint32) bool {
	return e.base.activeRevision < revision && revision <= e.revision
}

// activateRevision converts the state to the form that the transaction's revision expects.
func (e *edit) activateRevision() {
	if e.isActivating(revisionAuthorityHistory) {
		// No earlier deletion of a helpdesk was recorded.
		e.authority = &apiv1.AuthorityHistory{LastHelpdeskIndex: e.index - 1}
	}
	if e.revision >= revisionAuthorityHistory {
		e.activeRevision = e.revision
	}
}
