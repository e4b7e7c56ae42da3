package controller_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/router"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// routedCluster has one router, which keeps its credentials and its state on disk.
type routedCluster struct {
	*testcluster.Cluster
	credentialsFile, dataDirectory string
}

func startRoutedCluster(t *testing.T, controllerCount int) *routedCluster {
	t.Parallel()
	c := &routedCluster{
		Cluster:         testcluster.New(t, testcluster.Options{ControllerCount: controllerCount, Enrolled: []store.Body{&apiv1.Router{Name: "edge", Region: "east"}}}),
		credentialsFile: filepath.Join(t.TempDir(), "router.pem"), dataDirectory: t.TempDir(),
	}
	if err := c.IssueCredentials(pki.RoleRouter, "edge").Save(c.credentialsFile); err != nil {
		t.Fatal(err)
	}
	c.StartControllers()
	return c
}

// startRouter returns once the router is connected to controllerCount controllers and has saved a configuration.
func (c *routedCluster) startRouter(controllerCount int) *router.Router {
	started := must(router.Start(router.Options{
		Credentials: must(pki.LoadCredentials(c.credentialsFile)), CredentialsFile: c.credentialsFile,
		DataDirectory: c.dataDirectory, ListenAddress: c.ResolveAddress("edge"), Logger: c.Logger,
	}))
	c.Cleanup(func() { _ = started.Close() })
	c.WaitUntil("the router is connected", func() bool { return started.Stats().ControllersReady == controllerCount })
	c.waitForSavedMembers(len(c.listRunning()[0].Status().Members))
	return started
}

func (c *routedCluster) listRunning() []*controller.Controller {
	return slices.DeleteFunc(slices.Clone(c.Controllers), func(member *controller.Controller) bool { return member == nil })
}

func (c *routedCluster) waitForSavedMembers(memberCount int) {
	c.WaitUntil("the router has saved its configuration", func() bool {
		state := must(controllers.LoadStateStore(c.dataDirectory, must(pki.LoadCredentials(c.credentialsFile))))
		return len(state.Config().GetControllers()) == memberCount && state.ClusterEpoch().GetNumber() == c.listRunning()[0].Status().ClusterEpoch
	})
}

// replaceLastController adds a controller, and removes and stops the one before it.
func (c *routedCluster) replaceLastController() {
	index, outputDirectory := len(c.Controllers), c.TempDir()
	c.Files.Controllers = append(c.Files.Controllers, testcluster.RetryTransient(c, func(ctx context.Context) (bootstrap.ControllerFiles, error) {
		return bootstrap.AddController(ctx, c.Admin, c.Files.RootKeyFile, c.DescribeMember(index), outputDirectory)
	}))
	c.Controllers = append(c.Controllers, nil)
	c.StartController(index, controller.Options{})
	c.WaitForControllers("the added controller votes", func(member *controller.Controller) bool {
		members := member.Status().Members
		return len(members) == 2 && members[0].Voter && members[1].Voter
	})
	admin := *c.Plan.Admin
	admin.Controllers = []string{c.DescribeMember(index).Address}
	_ = c.Admin.Close()
	c.Admin = must(apiclient.New(&admin, apiclient.Options{}))
	c.DeleteObject(apiv1.Kind_KIND_CONTROLLER, c.DescribeMember(index-1).Name)
	c.WaitUntil("the replaced controller has left", func() bool { return len(c.Controllers[index].Status().Members) == 1 })
	c.StopControllers(index - 1)
}

func TestStoppedRouterAcceptsReplacedControllers(t *testing.T) {
	c := startRoutedCluster(t, 1)
	_ = c.startRouter(1).Close()
	c.replaceLastController()
	c.replaceLastController()
	// The write makes the commit of the last removal durable.
	c.PutObjects(&apiv1.Identity{Name: "device"})
	c.StopControllers(2)
	config := c.LoadConfig(2)
	config.ListenAddress, config.AdvertiseAddress = c.DescribeMember(0).Address, c.DescribeMember(0).Address
	c.StartController(2, controller.Options{Config: config})
	c.startRouter(1)
}

func TestRouterSavesAddressesOfNewControllers(t *testing.T) {
	c := startRoutedCluster(t, 1)
	c.startRouter(1)
	c.replaceLastController()
	c.WaitUntil("the credentials list only the new controller", func() bool {
		return slices.Equal(must(pki.LoadCredentials(c.credentialsFile)).Controllers, []string{c.DescribeMember(1).Address})
	})
}

// removeMajority stops c1 and c2, recovers the cluster at c3, and removes them.
func (c *routedCluster) removeMajority() {
	c.StopControllers(0, 1)
	c.WaitUntil("the recovery succeeds", func() bool {
		_, err := apiclient.Recover(c.Context(), c.LoadConfig(2).DataDirectory, &apiv1.RecoverRequest{Survivors: []string{"c3"}})
		return err == nil
	})
	c.DeleteObject(apiv1.Kind_KIND_CONTROLLER, "c1")
	c.DeleteObject(apiv1.Kind_KIND_CONTROLLER, "c2")
}

func (c *routedCluster) expectRestartedMajorityFenced() {
	c.StartController(0, controller.Options{})
	c.StartController(1, controller.Options{})
	c.WaitUntil("the old majority is fenced", func() bool {
		return errors.Is(c.Controllers[0].Err(), consensus.ErrFenced) && errors.Is(c.Controllers[1].Err(), consensus.ErrFenced)
	})
}

func TestRouterFencesRemovedMajority(t *testing.T) {
	c := startRoutedCluster(t, 3)
	c.startRouter(3)
	c.removeMajority()
	c.waitForSavedMembers(1)
	c.StopControllers(2)
	c.expectRestartedMajorityFenced()
}

// replaceRoot rotates the CA and retires the old root. It calls renew in between.
func (c *routedCluster) replaceRoot(renew func()) {
	newRootKeyFile := filepath.Join(c.TempDir(), "root-key.pem")
	(&testCluster{Cluster: c.Cluster}).rotateRoot(c.Files.RootKeyFile, newRootKeyFile)
	renew()
	testcluster.RetryTransient(c, func(ctx context.Context) (*pki.Credentials, error) {
		return bootstrap.RetireRoots(ctx, c.Admin, newRootKeyFile)
	})
	c.Files.RootKeyFile = newRootKeyFile
}

func TestSurvivorFencesMajorityOfRetiredRoot(t *testing.T) {
	c := startRoutedCluster(t, 3)
	c.removeMajority()
	c.replaceRoot(func() {})
	// The restart applies the retirement to the survivor's listener at once.
	c.StopControllers(2)
	c.StartController(2, controller.Options{})
	c.expectRestartedMajorityFenced()
}

func TestRouterFencesMajorityOfRetiredRoot(t *testing.T) {
	for rotationCount := 1; rotationCount <= 2; rotationCount++ {
		t.Run(fmt.Sprint(rotationCount), func(t *testing.T) {
			c := startRoutedCluster(t, 3)
			c.startRouter(3)
			c.removeMajority()
			for range rotationCount {
				oldRootID := must(pki.LoadCredentials(c.credentialsFile)).ReadRootID()
				c.replaceRoot(func() {
					c.WaitUntil("the router has renewed", func() bool { return must(pki.LoadCredentials(c.credentialsFile)).ReadRootID() != oldRootID })
				})
				c.WaitUntil("the router trusts one root", func() bool { return len(must(pki.LoadCredentials(c.credentialsFile)).Roots) == 1 })
			}
			c.StopControllers(2)
			c.expectRestartedMajorityFenced()
		})
	}
}

func TestOldEpochRefusesAWriterThatHasSeenARecovery(t *testing.T) {
	c := startCluster(t, 1)
	writer := c.connect(c.Plan.Admin)
	writer.ObserveIndex(1 << 40)
	_, err := writer.Apply(t.Context(), &apiv1.ApplyRequest{Transaction: store.Put(&apiv1.Service{Name: "lost"})})
	requireCode(t, "write", err, apierror.StaleReplica)
}

func TestOldEpochRefusesEveryOtherWriteProcedure(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	writer := c.connect(c.Plan.Admin)
	writer.ObserveIndex(1 << 40)
	for name, err := range map[string]error{
		"resolve":    discard(writer.ResolveRequest(ctx, "applied-after-the-recovery")),
		"enrollment": discard(writer.CreateEnrollment(ctx, &apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_Name{Name: "admin"}})),
		"transfer":   discard(writer.TransferLeader(ctx, "c1")),
		"step":       discard(writer.StepTime(ctx, true)),
	} {
		requireCode(t, name, err, apierror.StaleReplica)
	}
}

// A restore publishes the addresses in its backup, as the first write here does.
func TestDirectoryListsAControllerWhoseCommittedAddressIsOld(t *testing.T) {
	c := startCluster(t, 1)
	member := c.DescribeMember(0)
	c.PutObjects(&apiv1.Controller{Name: member.Name, Region: member.Region, Address: c.ResolveAddress("old")})
	if addresses := must(c.Admin.RefreshDirectory(t.Context())).Controllers; !slices.Contains(addresses, member.Address) {
		t.Errorf("controllers = %v, expected %s among them", addresses, member.Address)
	}
}

func TestControllerSavesAddressesOfItsPeers(t *testing.T) {
	c := startRoutedCluster(t, 2)
	c.StopControllers(1)
	config := c.LoadConfig(1)
	config.ListenAddress, config.AdvertiseAddress = c.ResolveAddress("moved"), c.ResolveAddress("moved")
	c.StartController(1, controller.Options{Config: config})
	c.WaitUntil("the credentials of c1 list the new address", func() bool {
		return slices.Contains(must(pki.LoadCredentials(c.Files.Controllers[0].CredentialsFile)).Controllers, config.AdvertiseAddress)
	})
}

func TestRouterReturnsToARevertedControllerAddress(t *testing.T) {
	c := startRoutedCluster(t, 1)
	started := c.startRouter(1)
	c.StopControllers(0)
	config := c.LoadConfig(0)
	config.AdvertiseAddress = c.ResolveAddress("mistyped")
	c.StartController(0, controller.Options{Config: config})
	c.WaitUntil("the credentials list only the mistyped address", func() bool {
		return slices.Equal(must(pki.LoadCredentials(c.credentialsFile)).Controllers, []string{config.AdvertiseAddress})
	})
	c.StopControllers(0)
	c.WaitUntil("the router is disconnected", func() bool { return started.Stats().ControllersReady == 0 })
	c.StartController(0, controller.Options{})
	c.WaitUntil("the router is connected", func() bool { return started.Stats().ControllersReady == 1 })
}
