package store

import apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"

// ActiveRevision returns the least revision by which each later command is applied.
func (s *Snapshot) ActiveRevision() uint32 {
	if s.authority == nil {
		return 0
	}
	return revisionAuthorityHistory
}

// BuildActivation returns the transaction that makes MaxRevision the active one. A controller with a lower
// MaxRevision stops at its entry and refuses every later snapshot, so every member must have reported this one.
func BuildActivation() *apiv1.Transaction { return &apiv1.Transaction{Revision: MaxRevision} }

func (e *edit) activateRevision() {
	if e.revision >= revisionAuthorityHistory && e.authority == nil {
		// No earlier deletion of a helpdesk was recorded. Members with equal objects may have different versions from v0.4.0.
		e.authority = &apiv1.AuthorityHistory{LastHelpdeskIndex: e.index - 1}
	}
}
