package store

import (
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// EvaluateEnrollment is DryRun for a transaction whose first update is an enrollment.
// Like PrepareTransaction, it adds the rules that the log lacks before Revision3.
func (s *Snapshot) EvaluateEnrollment(transaction *apiv1.Transaction) (*apiv1.TransactionResult, error) {
	result, err := s.DryRun(transaction)
	if err != nil || s.activeRevision >= Revision3 {
		return result, err
	}
	return result, s.checkEnrollment(transaction.Updates[0], len(result.Changes) > 0)
}

func (e *edit) checkEnrollments() error {
	if e.revision < Revision3 {
		return nil
	}
	for _, update := range e.transaction.Updates {
		if err := e.base.checkEnrollment(update, len(e.touched) > 0); err != nil {
			return err
		}
	}
	return nil
}

// checkEnrollment judges update, if it is an enrollment, in the state before it.
func (s *Snapshot) checkEnrollment(update *apiv1.Update, hasChanges bool) error {
	if request := update.GetEnroll(); request != nil {
		return s.checkSecretAuthority(request.SecretHash, hasChanges)
	}
	if request := update.GetEnrollStaff(); request != nil {
		return s.CheckPersonUnblocked(request.Staff)
	}
	return nil
}

// checkSecretAuthority judges a redemption that Apply accepts. A retry needs the creator's authority too, and may change nothing.
func (s *Snapshot) checkSecretAuthority(secretHash []byte, hasChanges bool) error {
	token := s.EnrollmentToken(secretHash)
	switch {
	case token == nil:
		return s.checkKeyCreator(s.EnrollmentKey(secretHash))
	case len(token.RedeemedKey) > 0 && hasChanges:
		return apierror.New(apierror.Unauthenticated, "the enrollment token was already used")
	case token.Creator == nil, token.TargetKind == apiv1.Kind_KIND_IDENTITY && token.TargetId == token.Creator.Id:
		// The first use of an admin's token for itself has replaced the creator's key.
		return nil
	}
	return s.checkTokenCreator(token, s.ResolveRecordedPermission(token.Creator))
}

// ResolveRecordedPermission limits a stored claim by the role of the creator's latest ID token.
func (s *Snapshot) ResolveRecordedPermission(creator *apiv1.Actor) Permission {
	permission := s.ResolvePermission(creator)
	if identity, _ := s.identities.findIdentity(creator.Id); !identity.Admin {
		return min(permission, rolePermissions[max(identity.Role, identity.MappedRole)])
	}
	return permission
}

// CheckPersonUnblocked refuses a subject that is blocked at any provider of its issuer.
func (s *Snapshot) CheckPersonUnblocked(staff *apiv1.Staff) error {
	for _, identity := range s.listIssuerIdentities(staff) {
		if identity.Blocked {
			return newSubjectBlocked(identity.Name)
		}
	}
	return nil
}

func newSubjectBlocked(name string) error {
	return apierror.New(apierror.PermissionDenied, "identity %q of the same subject is blocked", name)
}
