package bootstrap

import (
	"context"
	"errors"
	"io/fs"
	"slices"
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
	successor, err := loadOrCreateSuccessor(previous, newRootKeyFile)
	if err != nil {
		return err
	}
	status, err := admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	members, err := admin.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_CONTROLLER}, Linearizable: true})
	if err != nil {
		return err
	}
	now := time.UnixMilli(status.ClusterTimeMs)
	transaction := store.Put(&apiv1.ClusterSettings{
		Roots: pki.MergeDER([][]byte{successor.Certificate}, settings.Roots), RenewBeforeMs: now.Add(adoptionDelay).UnixMilli(),
	})
	for _, object := range members.Objects {
		member := object.GetController()
		chain, err := successor.CertifyIssuer(member.Name, member.IssuerKey, now)
		if err != nil {
			return err
		}
		transaction.Puts = append(transaction.Puts, store.NewObject(&apiv1.Controller{
			Id: member.Id, Name: member.Name, Region: member.Region, Address: member.Address, IssuerChain: chain,
		}))
	}
	_, err = admin.Apply(ctx, &apiv1.ApplyRequest{Transaction: transaction})
	return err
}

// adoptionDelay exceeds the time in which a controller may still issue under the previous root.
const adoptionDelay = 5 * time.Second

func loadOrCreateSuccessor(previous *pki.Root, path string) (*pki.Root, error) {
	successor, err := pki.LoadRoot(path)
	if errors.Is(err, fs.ErrNotExist) {
		if successor, err = previous.NewSuccessor(time.Now()); err != nil {
			return nil, err
		}
		return successor, successor.Save(path)
	}
	if err == nil && (successor.ClusterID != previous.ClusterID || slices.Equal(successor.Certificate, previous.Certificate)) {
		return nil, apierror.New(apierror.Conflict, "%s exists and is not a successor of the current root", path)
	}
	return successor, err
}

// RetireRoots makes the root in rootKeyFile the only trusted one. A device or
// router that has not renewed since RotateRoot must then enroll again. The
// admin's own certificate is renewed first.
func RetireRoots(ctx context.Context, admin *apiclient.Client, rootKeyFile string) (*pki.Credentials, error) {
	root, _, err := loadTrustedRoot(ctx, admin, rootKeyFile)
	if err != nil {
		return nil, err
	}
	renewed, err := admin.RenewCertificate(ctx)
	if err != nil {
		return nil, err
	}
	if !slices.Equal(renewed.Roots[0], root.Certificate) {
		return nil, apierror.New(apierror.InvalidArgument, "%s is not the newest root", rootKeyFile)
	}
	roots := [][]byte{root.Certificate}
	if _, err := renewed.WithChain(renewed.Chain, roots); err != nil {
		return nil, apierror.New(apierror.NotReady, "the controllers do not issue under the new root yet: %v", err)
	}
	_, err = admin.Apply(ctx, &apiv1.ApplyRequest{Transaction: store.Put(&apiv1.ClusterSettings{Roots: roots})})
	return renewed, err
}
