package bootstrap

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// AddController commits a new member and writes its files to
// outputDirectory/NAME. Once started there, it catches up and becomes a voter.
func AddController(ctx context.Context, admin *apiclient.Client, rootKeyFile string, member Member, outputDirectory string) (ControllerFiles, error) {
	root, settings, err := loadTrustedRoot(ctx, admin, rootKeyFile)
	if err != nil {
		return ControllerFiles{}, err
	}
	status, err := admin.GetStatus(ctx)
	if err != nil {
		return ControllerFiles{}, err
	}
	credentials, object, err := issueMember(root, status.NextControllerId, member, time.Now())
	if err != nil {
		return ControllerFiles{}, err
	}
	credentials.Roots = pki.MergeDER(credentials.Roots, settings.Roots)
	// The status can still list a member whose removal is committed.
	members, err := admin.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_CONTROLLER}, Linearizable: true})
	if err != nil {
		return ControllerFiles{}, err
	}
	for _, object := range members.Objects {
		existing := object.GetController()
		if existing.Name == member.Name || existing.Address == member.Address {
			return ControllerFiles{}, apierror.New(apierror.Conflict, "controller %q at %s is already a member: remove it first", existing.Name, existing.Address)
		}
		credentials.Controllers = append(credentials.Controllers, existing.Address)
	}
	if err := requireAbsent(filepath.Join(outputDirectory, member.Name)); err != nil {
		return ControllerFiles{}, err
	}
	// The keys are saved first, because a write with an unknown outcome may need them.
	files, err := saveMember(outputDirectory, member, credentials)
	if err != nil {
		return files, err
	}
	_, err = admin.Apply(ctx, &apiv1.ApplyRequest{Transaction: store.Put(object)})
	if err != nil && !errors.Is(err, apierror.OutcomeUnknown) {
		return ControllerFiles{}, errors.Join(err, os.RemoveAll(files.Directory))
	}
	return files, err
}

// loadTrustedRoot returns the root in rootKeyFile if the cluster trusts it.
func loadTrustedRoot(ctx context.Context, admin *apiclient.Client, rootKeyFile string) (*pki.Root, *apiv1.ClusterSettings, error) {
	root, err := pki.LoadRoot(rootKeyFile)
	if err != nil {
		return nil, nil, err
	}
	listed, err := admin.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_CLUSTER_SETTINGS}, Linearizable: true})
	if err != nil {
		return nil, nil, err
	}
	if len(listed.Objects) != 1 {
		return nil, nil, fmt.Errorf("the cluster has %d settings objects, expected 1", len(listed.Objects))
	}
	settings := listed.Objects[0].GetClusterSettings()
	if !slices.ContainsFunc(settings.GetRoots(), func(trusted []byte) bool { return bytes.Equal(trusted, root.Certificate) }) {
		return nil, nil, apierror.New(apierror.InvalidArgument, "%s is not a root of cluster %q", rootKeyFile, settings.GetClusterId())
	}
	return root, settings, nil
}
