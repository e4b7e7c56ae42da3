package bootstrap

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// AddController commits a new member and writes its files to
// outputDirectory/NAME. Once started there, it catches up and becomes a voter.
// A call that was interrupted, or whose outcome is unknown, can be repeated.
func AddController(ctx context.Context, admin *apiclient.Client, rootKeyFile string, member Member, outputDirectory string) (ControllerFiles, error) {
	if err := member.validate(); err != nil {
		return ControllerFiles{}, err
	}
	root, settings, err := loadNewestRoot(ctx, admin, rootKeyFile)
	if err != nil {
		return ControllerFiles{}, err
	}
	files := locateFiles(outputDirectory, member)
	earlier, directoryError := loadUnstartedMember(files, root.ClusterID, member.Name)
	if earlier != nil {
		// After this call the earlier write has applied, or never will.
		resolved, err := admin.ResolveRequest(ctx, formatAddRequestID(earlier))
		if err != nil {
			return ControllerFiles{}, err
		}
		files.LacksSecondRegion = resolved.RegionDurable != nil && !*resolved.RegionDurable
	}
	// The status can still list a member whose removal is committed.
	members, err := listControllers(ctx, admin, true)
	if err != nil {
		return ControllerFiles{}, err
	}
	status, err := admin.GetStatus(ctx)
	if err != nil {
		return ControllerFiles{}, err
	}
	var addresses []string
	for _, existing := range members {
		hasEarlierKey := earlier != nil && bytes.Equal(existing.NodeKey, earlier.PublicKey())
		if hasEarlierKey && existing.Region == member.Region && existing.Address == member.Address {
			return files, certifyAddedMember(ctx, admin, root, existing)
		}
	}
	for _, existing := range members {
		if err := checkNameAndAddress(status, existing, member); err != nil {
			return ControllerFiles{}, err
		}
		if existing.Address != member.Address {
			addresses = append(addresses, existing.Address)
		}
	}
	if directoryError != nil {
		return ControllerFiles{}, directoryError
	}
	credentials, object, err := issueMember(root, status.NextControllerId, member, time.Now())
	if err != nil {
		return ControllerFiles{}, err
	}
	credentials.Roots = pki.MergeDER(credentials.Roots, settings.Roots)
	credentials.UpdateRevokedIssuers(status.ClusterEpoch, settings.RevokedIssuers)
	for _, existing := range members {
		credentials.MemberIssuers = append(credentials.MemberIssuers, existing.IssuerKey)
	}
	if root.CrossCertificate != nil {
		object.IssuerChain = credentials.Chain[1:]
	}
	credentials.Controllers = append(credentials.Controllers, addresses...)
	// The keys are saved first, because a write with an unknown outcome may need them.
	if err := saveMember(files, member, credentials); err != nil {
		return files, err
	}
	applied, err := admin.Apply(ctx, &apiv1.ApplyRequest{RequestId: formatAddRequestID(credentials), Transaction: store.Put(object)})
	if errors.Is(err, apierror.OutcomeUnknown) {
		return files, apierror.New(apierror.OutcomeUnknown, "%s; repeat the command to finish it", apierror.ToProto(err).Message)
	}
	if err != nil {
		return ControllerFiles{}, errors.Join(err, os.RemoveAll(files.Directory))
	}
	files.LacksSecondRegion = !applied.RegionDurable
	return files, undoSupersededAddition(ctx, admin, root, object, files)
}

// checkNameAndAddress returns CONFLICT if added has the name or the address of existing. With per_region a replacement
// precedes the removal, so it may take the address of an unreachable controller.
func checkNameAndAddress(status *apiv1.ClusterStatus, existing *apiv1.Controller, added Member) error {
	if existing.Name != added.Name && existing.Address != added.Address {
		return nil
	}
	if status.VoterPlacement != apiv1.Placement_PLACEMENT_PER_REGION {
		return apierror.New(apierror.Conflict, "controller %q at %s is already a member: remove it first", existing.Name, existing.Address)
	}
	isRunning := slices.ContainsFunc(status.Members, func(member *apiv1.MemberStatus) bool { return member.Id == existing.Id && member.Reachable })
	if existing.Name != added.Name && !isRunning {
		return nil
	}
	return apierror.New(apierror.Conflict, "controller %q at %s is already a member: to replace it, add the new one under another name, "+
		"at another address or once this one is stopped, and then remove this one", existing.Name, existing.Address)
}

// certifyAddedMember completes an interrupted addition that a rotation has missed. root is the newest.
func certifyAddedMember(ctx context.Context, admin *apiclient.Client, root *pki.Root, added *apiv1.Controller) error {
	if root.CrossCertificate == nil || pki.IdentifyIssuerRoot(added.IssuerChain) == pki.IdentifyRoot(root.Certificate) {
		return nil
	}
	certified, err := certifyMember(root, added, time.Now())
	if err == nil {
		_, err = admin.Apply(ctx, &apiv1.ApplyRequest{Transaction: &apiv1.Transaction{Puts: []*apiv1.Object{certified}}})
	}
	return err
}

// certifyMember returns the put that gives member an intermediate CA under root.
func certifyMember(root *pki.Root, member *apiv1.Controller, now time.Time) (*apiv1.Object, error) {
	chain, err := root.CertifyIssuer(member.Name, member.IssuerKey, now)
	return store.NewObject(&apiv1.Controller{Id: member.Id, Name: member.Name, Region: member.Region, Address: member.Address, IssuerChain: chain}), err
}

// undoSupersededAddition removes the committed member added, and returns CONFLICT, if a rotation has superseded root without it.
func undoSupersededAddition(ctx context.Context, admin *apiclient.Client, root *pki.Root, added *apiv1.Controller, files ControllerFiles) error {
	// This read includes the addition, and so every rotation that preceded it. RotateRoot covers the member in a later one.
	listed, err := admin.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_CLUSTER_SETTINGS, apiv1.Kind_KIND_CONTROLLER}})
	if err != nil {
		return apierror.New(apierror.OutcomeUnknown, "controller %q was added, but the check for a concurrent rotate-ca failed: %v; repeat the command to finish it", added.Name, err)
	}
	newest, stored := root.Certificate, added
	for _, object := range listed.Objects {
		if roots := object.GetClusterSettings().GetRoots(); len(roots) > 0 {
			newest = roots[0]
		} else if object.GetController().GetId() == added.Id {
			stored = object.GetController()
		}
	}
	if bytes.Equal(newest, root.Certificate) || pki.IdentifyIssuerRoot(stored.IssuerChain) == pki.IdentifyRoot(newest) {
		return nil
	}
	removal := &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_CONTROLLER, Name: added.Name}}}
	if _, err := admin.Apply(ctx, &apiv1.ApplyRequest{Transaction: removal}); err != nil {
		return apierror.New(apierror.OutcomeUnknown, "controller %q was added under a root that a concurrent rotate-ca superseded, and its removal failed: %v; repeat rotate-ca", added.Name, err)
	}
	return errors.Join(apierror.New(apierror.Conflict, "a concurrent rotate-ca superseded the root, so controller %q is not added: pass the file that rotate-ca wrote", added.Name),
		os.RemoveAll(files.Directory))
}

func listControllers(ctx context.Context, admin *apiclient.Client, isLinearizable bool) (members []*apiv1.Controller, err error) {
	listed, err := admin.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_CONTROLLER}, Linearizable: isLinearizable})
	for _, object := range listed.GetObjects() {
		members = append(members, object.GetController())
	}
	return members, err
}

// formatAddRequestID derives the ID from the saved key, so that a later process can resolve the write.
func formatAddRequestID(credentials *pki.Credentials) string {
	return fmt.Sprintf("cluster-add-%x", credentials.PublicKey()[:16])
}

// loadUnstartedMember returns the credentials that an earlier AddController saved for name, or nil if it
// saved none. The error is CONFLICT if files.Directory holds anything else, such as a controller's data.
func loadUnstartedMember(files ControllerFiles, clusterID, name string) (*pki.Credentials, error) {
	entries, err := os.ReadDir(files.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	var credentials *pki.Credentials
	// os.ReadDir sorts the config file before the credentials, which saveMember writes first.
	for _, entry := range slices.Backward(entries) {
		switch path := filepath.Join(files.Directory, entry.Name()); {
		case atomicfile.IsTemporary(path, files.CredentialsFile), atomicfile.IsTemporary(path, files.ConfigFile):
		case path == files.ConfigFile && credentials != nil:
		case path == files.CredentialsFile:
			credentials, err = pki.LoadCredentials(path)
			if err != nil || credentials.ClusterID != clusterID || credentials.Role != pki.RoleController || credentials.Name != name {
				return nil, newExistsError(path)
			}
		default:
			return nil, newExistsError(path)
		}
	}
	return credentials, nil
}

// loadNewestRoot is loadTrustedRoot, and refuses a root that a rotation has superseded.
func loadNewestRoot(ctx context.Context, admin *apiclient.Client, rootKeyFile string) (*pki.Root, *apiv1.ClusterSettings, error) {
	root, settings, err := loadTrustedRoot(ctx, admin, rootKeyFile)
	if err == nil && !bytes.Equal(settings.Roots[0], root.Certificate) {
		return nil, nil, apierror.New(apierror.InvalidArgument, "%s is not the newest root: pass the file that rotate-ca wrote", rootKeyFile)
	}
	return root, settings, err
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
