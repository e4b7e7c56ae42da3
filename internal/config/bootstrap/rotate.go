package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// RotateRoot moves every controller under a new root in one transaction, with no
// restart. The cluster trusts both roots until RetireRoots, and asks each device
// and router to renew. Repeating the call reuses newRootKeyFile.
func RotateRoot(ctx context.Context, admin *apiclient.Client, rootKeyFile, newRootKeyFile string) error {
	previous, settings, err := loadTrustedRoot(ctx, admin, rootKeyFile)
	if err != nil {
		return err
	}
	successor, err := loadOrCreateSuccessor(previous, settings.Roots, newRootKeyFile)
	if err != nil {
		return err
	}
	status, err := admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	now := time.UnixMilli(status.ClusterTimeMs)
	members, err := listControllers(ctx, admin, true)
	if err != nil {
		return err
	}
	rotated := &apiv1.ClusterSettings{Roots: pki.MergeDER([][]byte{successor.Certificate}, settings.Roots), RenewBeforeMs: now.Add(adoptionDelay).UnixMilli()}
	isCertified := map[uint32]bool{}
	for transaction := store.Put(rotated); len(members) > 0; {
		for _, member := range members {
			certified, err := certifyMember(successor, member, now)
			if err != nil {
				return err
			}
			transaction.Puts = append(transaction.Puts, certified)
			isCertified[member.Id] = true
		}
		// From revision 4 the log refuses a rotation that omits a controller. Before, a second write covers that.
		_, refusal := admin.Apply(ctx, &apiv1.ApplyRequest{Transaction: transaction})
		if refusal != nil && apierror.CodeOf(refusal) != apierror.Conflict {
			return refusal
		}
		// This read includes the write, and so every addition that preceded it. AddController undoes a later one.
		if members, err = listControllers(ctx, admin, refusal != nil); err != nil {
			return cmp.Or(refusal, fmt.Errorf("the rotation is committed; repeat the command to check for controllers that were added meanwhile: %w", err))
		}
		if members = slices.DeleteFunc(members, func(member *apiv1.Controller) bool { return isCertified[member.Id] }); refusal == nil {
			transaction = new(apiv1.Transaction)
		} else if len(members) == 0 {
			return refusal
		}
	}
	return nil
}

// adoptionDelay exceeds the time in which a controller may still issue under the previous root.
const adoptionDelay = 5 * time.Second

// loadOrCreateSuccessor allows only a repetition while trusted has several roots. A chain holds one
// cross certificate, so whoever knows only the first root could not verify a controller under a third.
func loadOrCreateSuccessor(previous *pki.Root, trusted [][]byte, path string) (*pki.Root, error) {
	successor, err := pki.LoadRoot(path)
	isAbsent := errors.Is(err, fs.ErrNotExist)
	switch {
	case err != nil && !isAbsent:
		return nil, err
	case len(trusted) > 1 && (isAbsent || !slices.Equal(successor.Certificate, trusted[0])):
		return nil, apierror.New(apierror.Conflict, "the previous rotation is unfinished (root_count=%d): run holdfast cluster retire-ca first", len(trusted))
	case isAbsent:
		if successor, err = previous.NewSuccessor(time.Now()); err != nil {
			return nil, err
		}
		return successor, successor.Save(path)
	case !successor.AdoptPredecessor(previous.Certificate):
		return nil, apierror.New(apierror.Conflict, "%s exists and is not a successor of the current root", path)
	}
	return successor, nil
}

// CheckRenewed returns CONFLICT, with the names, if RetireRoots would still lock somebody out after timeout.
func CheckRenewed(ctx context.Context, admin *apiclient.Client, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(renewalPollInterval) {
		unrenewed, err := admin.ListUnrenewed(ctx)
		if err != nil {
			return fmt.Errorf("check who has renewed (--force skips this): %w", err)
		}
		// RetireRoots renews the caller's file, but not its other processes.
		unrenewed.Identities = slices.DeleteFunc(unrenewed.Identities, func(name string) bool {
			return name == admin.Credentials().Name && !slices.Contains(unrenewed.ConnectedIdentities, name)
		})
		if len(unrenewed.Identities)+len(unrenewed.Routers)+len(unrenewed.Controllers) == 0 {
			return nil
		}
		if time.Now().After(deadline) {
			return newUnrenewedError(unrenewed)
		}
	}
}

const renewalPollInterval = time.Second

func newUnrenewedError(unrenewed *apiv1.ListUnrenewedResponse) error {
	joinNames := func(names []string) string { return cmp.Or(strings.Join(names, ", "), "none") }
	err := apierror.New(apierror.Conflict, "controller_count=%d, identity_count=%d and router_count=%d have not renewed since rotate-ca, and would be locked out. "+
		"Bring them online, block or delete them, or pass --force.\nIdentities: %s\nRouters: %s",
		len(unrenewed.Controllers), len(unrenewed.Identities), len(unrenewed.Routers), joinNames(unrenewed.Identities), joinNames(unrenewed.Routers))
	if len(unrenewed.Controllers) > 0 {
		err.Message += "\nControllers: " + joinNames(unrenewed.Controllers) + " (if one runs and this machine reaches it, repeat rotate-ca)"
	}
	return err
}

// RetireRoots makes the root in rootKeyFile the only trusted one. A device or
// router that has not renewed since RotateRoot must then enroll again. The
// admin's own certificate is renewed first.
func RetireRoots(ctx context.Context, admin *apiclient.Client, rootKeyFile string) (*pki.Credentials, error) {
	root, _, err := loadNewestRoot(ctx, admin, rootKeyFile)
	if err != nil {
		return nil, err
	}
	renewed, err := admin.RenewCertificate(ctx)
	if err != nil {
		return nil, err
	}
	roots := [][]byte{root.Certificate}
	if _, err := renewed.WithChain(renewed.Chain, roots); err != nil {
		return nil, apierror.New(apierror.NotReady, "the controllers do not issue under the new root yet: %v", err)
	}
	_, err = admin.Apply(ctx, &apiv1.ApplyRequest{Transaction: store.Put(&apiv1.ClusterSettings{Roots: roots})})
	return renewed, err
}
