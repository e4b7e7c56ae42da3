package controller_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// offlineIndex is the controller that is stopped throughout a sequence, and extraIndex the one that is added and removed.
	offlineIndex = 2
	extraIndex   = 3
)

// committedModel is what a backup holds.
type committedModel struct {
	// identityFiles are of devices that renew only when a retirement waits for them.
	identityFiles map[string]string
	// extra is the zero value unless the controller at extraIndex is a member.
	extra bootstrap.ControllerFiles
}

// credentialSequence runs an operator's procedures, and knows who must still have access.
type credentialSequence struct {
	*testCluster
	committedModel
	// rootKeyFiles is in the order of creation.
	rootKeyFiles []string
	isRotating   bool
	backup       []byte
	backedUp     committedModel
	deviceCount  int
}

// startCredentialSequence returns a cluster with one device and a backup.
func startCredentialSequence(t *testing.T) *credentialSequence {
	s := &credentialSequence{testCluster: startCluster(t, 3), committedModel: committedModel{identityFiles: map[string]string{}}}
	s.rootKeyFiles = []string{s.Files.RootKeyFile}
	s.Controllers, s.Files.Controllers = append(s.Controllers, nil), append(s.Files.Controllers, s.extra)
	s.waitForRunningVoters()
	s.StopControllers(offlineIndex)
	s.enrollDevice()
	s.takeBackup()
	return s
}

func TestDeviceTrustsControllerWhoseRemovalIsUndone(t *testing.T) {
	s := startCredentialSequence(t)
	for _, step := range []func(){s.toggleExtraMember, s.takeBackup, s.toggleExtraMember, s.restoreBackup} {
		step()
		s.checkAccess()
	}
}

func TestControllerThatMissedTwoRotationsDeniesNobody(t *testing.T) {
	s := startCredentialSequence(t)
	s.retireCA()
	s.retireCA()
	// A device keeps a retired root until it renews.
	admin := *s.Admin.Credentials()
	admin.Roots = pki.MergeDER(admin.Roots, s.Plan.Admin.Roots)
	s.StopControllers(0, 1)
	requireCode(t, "empty the data directory", os.RemoveAll(s.Files.Controllers[offlineIndex].DataDirectory), 0)
	s.StartController(offlineIndex, controller.Options{})
	requireCode(t, "login", discard(s.connect(&admin, offlineIndex).Login(t.Context(), "")), apierror.Unavailable)
}

func TestCredentialSequences(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := startCredentialSequence(t)
			steps := []func(){s.rotateCA, s.retireCA, s.toggleExtraMember, s.restoreBackup}
			steps = append(slices.Concat(steps, steps), s.rotateCA, s.enrollDevice, s.takeBackup)
			for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(steps)) {
				steps[index]()
				s.checkAccess()
			}
			s.StartController(offlineIndex, controller.Options{})
			s.waitForRunningVoters()
			s.checkAccess()
		})
	}
}

func (s *credentialSequence) waitForRunningVoters() {
	count := len(s.listRunning())
	s.WaitUntil(fmt.Sprintf("voter_count=%d are ready", count), func() bool {
		status, err := s.Admin.GetStatus(s.Context())
		return err == nil && count == len(slices.DeleteFunc(status.Members, func(member *apiv1.MemberStatus) bool {
			return !member.Voter || !member.Reachable || member.Suspension != ""
		}))
	})
	s.WaitForControllers("all controllers have quorum", func(running *controller.Controller) bool { return running.Lease().Quorum })
}

func (s *credentialSequence) listRunning() (indexes []int) {
	for index, running := range s.Controllers {
		if running != nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// checkAccess lets each device refresh its directory, which renews nothing, and log in at every controller.
func (s *credentialSequence) checkAccess() {
	s.waitForReplication()
	for name, path := range s.identityFiles {
		credentials := testcluster.RetryTransient(s, func(ctx context.Context) (*pki.Credentials, error) { return s.openIdentity(path).RefreshDirectory(ctx) })
		for _, index := range s.listRunning() {
			s.WaitUntil(fmt.Sprintf("%s logs in at controller_index=%d", name, index), func() bool {
				return discard(s.connect(credentials, index).Login(s.Context(), "")) == nil
			})
		}
	}
}

// prepareEnrollment creates a token, and returns the step that redeems it.
func (s *credentialSequence) prepareEnrollment() (redeem func()) {
	s.deviceCount++
	name := fmt.Sprint("device-", s.deviceCount)
	s.PutObjects(&apiv1.Identity{Name: name})
	token := s.createToken(&apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_Name{Name: name}})
	return func() { s.identityFiles[name] = s.saveIdentity(s.redeemToken(apiclient.Enrollment{Token: token})) }
}

func (s *credentialSequence) enrollDevice() { s.prepareEnrollment()() }

func (s *credentialSequence) getNewestRootKeyFile() string {
	return s.rootKeyFiles[len(s.rootKeyFiles)-1]
}

func (s *credentialSequence) rotateCA() {
	s.Log("step: rotate")
	next := filepath.Join(s.TempDir(), "root-key.pem")
	if s.isRotating {
		s.WaitUntil("a second rotation is refused", func() bool {
			return errors.Is(bootstrap.RotateRoot(s.Context(), s.Admin, s.getNewestRootKeyFile(), next), apierror.Conflict)
		})
		s.retireCA()
	}
	redeem := s.prepareEnrollment()
	s.rotateRoot(s.getNewestRootKeyFile(), next)
	s.rootKeyFiles, s.isRotating = append(s.rootKeyFiles, next), true
	redeem()
}

// retireCA continues, as with --force, once only the offline controller is named.
func (s *credentialSequence) retireCA() {
	if !s.isRotating {
		s.rotateCA()
	}
	s.Log("step: retire")
	testcluster.RetryTransient(s, s.Admin.RenewCertificate)
	for _, name := range testcluster.RetryTransient(s, s.Admin.ListUnrenewed).Identities {
		if path, isDevice := s.identityFiles[name]; isDevice {
			testcluster.RetryTransient(s, s.openIdentity(path).RenewCertificate)
		}
	}
	s.waitForUnrenewed(s.DescribeMember(offlineIndex).Name)
	testcluster.RetryTransient(s, func(ctx context.Context) (*pki.Credentials, error) {
		return bootstrap.RetireRoots(ctx, s.Admin, s.getNewestRootKeyFile())
	})
	s.isRotating = false
	// This device knows only the newest root.
	s.enrollDevice()
}

func (s *credentialSequence) toggleExtraMember() {
	member := s.DescribeMember(extraIndex)
	if s.Controllers[extraIndex] != nil {
		s.Log("step: remove")
		s.DeleteObject(apiv1.Kind_KIND_CONTROLLER, member.Name)
		testcluster.RetryTransient(s, func(ctx context.Context) (bool, error) {
			return true, s.Admin.WaitForRemoval(ctx, member.Name, s.Admin.Index())
		})
		s.StopControllers(extraIndex)
		s.extra = bootstrap.ControllerFiles{}
	} else {
		s.Log("step: add")
		directory := s.TempDir()
		s.extra = testcluster.RetryTransient(s, func(ctx context.Context) (bootstrap.ControllerFiles, error) {
			return bootstrap.AddController(ctx, s.Admin, s.getNewestRootKeyFile(), member, directory)
		})
	}
	s.startExtraMember()
}

func (s *credentialSequence) startExtraMember() {
	if s.Files.Controllers[extraIndex] = s.extra; s.extra.Directory != "" {
		s.StartController(extraIndex, controller.Options{})
	}
	s.waitForRunningVoters()
}

func (s *credentialSequence) takeBackup() {
	s.Log("step: backup")
	s.backup = testcluster.RetryTransient(s, func(ctx context.Context) ([]byte, error) {
		var backup bytes.Buffer
		err := s.Admin.Backup(ctx, &backup)
		return backup.Bytes(), err
	})
	s.backedUp = committedModel{maps.Clone(s.identityFiles), s.extra}
}

func (s *credentialSequence) restoreBackup() {
	s.Log("step: restore")
	lastEpoch := s.Controllers[0].Status().ClusterEpoch
	s.StopControllers(s.listRunning()...)
	s.committedModel = committedModel{maps.Clone(s.backedUp.identityFiles), s.backedUp.extra}
	for _, files := range append(s.Files.Controllers, s.extra) {
		requireCode(s, "empty the data directory", os.RemoveAll(files.DataDirectory), 0)
	}
	must(bootstrap.Restore(s.LoadConfig(0), bytes.NewReader(s.backup), lastEpoch))
	s.StartController(0, controller.Options{})
	s.StartController(1, controller.Options{})
	newest := must(pki.LoadRoot(s.getNewestRootKeyFile())).Certificate
	s.WaitUntil("the newest root is committed", func() bool {
		listed, err := s.Admin.List(s.Context(), &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_CLUSTER_SETTINGS}, Linearizable: true})
		if err != nil {
			return false
		}
		roots := listed.Objects[0].GetClusterSettings().Roots
		s.isRotating = len(roots) > 1
		return bytes.Equal(roots[0], newest)
	})
	s.startExtraMember()
	if s.isRotating {
		// The repetition certifies the controllers whose files predate the rotation.
		s.rotateRoot(s.rootKeyFiles[len(s.rootKeyFiles)-2], s.getNewestRootKeyFile())
	}
}
