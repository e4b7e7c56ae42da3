package controller_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// addSecondController repeats the command after a transient error, as an operator would.
func (c *testCluster) addSecondController(outputDirectory string) bootstrap.ControllerFiles {
	return testcluster.RetryTransient(c, func(ctx context.Context) (bootstrap.ControllerFiles, error) {
		return bootstrap.AddController(ctx, c.Admin, c.Files.RootKeyFile, c.DescribeMember(1), outputDirectory)
	})
}

func saveCredentials(t *testing.T, root *pki.Root, name, directory string) {
	t.Helper()
	credentials := must(root.IssueController(2, name, []string{"earlier.example"}, time.Now()))
	if err := credentials.Save(filepath.Join(directory, "credentials.pem")); err != nil {
		t.Fatal(err)
	}
}

func createFile(t *testing.T, directory, name string) {
	t.Helper()
	if err := os.WriteFile(filepath.Join(directory, name), []byte("content"), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestInterruptedAddCanBeRepeated(t *testing.T) {
	for name, interrupt := range map[string]func(t *testing.T, c *testCluster, directory string){
		"while it writes the credentials": func(t *testing.T, _ *testCluster, directory string) {
			createFile(t, directory, ".credentials.pem.123")
		},
		"before the commit": func(t *testing.T, c *testCluster, directory string) {
			saveCredentials(t, c.Plan.Root, "c2", directory)
			createFile(t, directory, "controller.yaml")
		},
		"after the commit": func(_ *testing.T, c *testCluster, directory string) {
			c.addSecondController(filepath.Dir(directory))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, outputDirectory := startCluster(t, 1), t.TempDir()
			directory := filepath.Join(outputDirectory, "c2")
			if err := os.Mkdir(directory, 0o700); err != nil {
				t.Fatal(err)
			}
			interrupt(t, c, directory)
			c.Files.Controllers = append(c.Files.Controllers, c.addSecondController(outputDirectory))
			c.Controllers = append(c.Controllers, nil)
			c.StartControllers()
			c.WaitUntil("the new member votes", func() bool {
				members := c.Controllers[0].Status().Members
				return len(members) == 2 && members[1].Voter
			})
		})
	}
}

func TestAddOverwritesNoOtherFile(t *testing.T) {
	c := startCluster(t, 1)
	for name, fillDirectory := range map[string]func(directory string){
		"data": func(directory string) {
			saveCredentials(t, c.Plan.Root, "c2", directory)
			createFile(t, directory, "data")
		},
		"another controller":  func(directory string) { saveCredentials(t, c.Plan.Root, "c9", directory) },
		"another cluster":     func(directory string) { saveCredentials(t, must(pki.NewRoot(time.Now())), "c2", directory) },
		"invalid credentials": func(directory string) { createFile(t, directory, "credentials.pem") },
		"only a config file":  func(directory string) { createFile(t, directory, "controller.yaml") },
	} {
		directory := filepath.Join(t.TempDir(), "c2")
		if err := os.Mkdir(directory, 0o700); err != nil {
			t.Fatal(err)
		}
		fillDirectory(directory)
		firstFile := filepath.Join(directory, must(os.ReadDir(directory))[0].Name())
		expected := must(os.ReadFile(firstFile))
		_, err := bootstrap.AddController(t.Context(), c.Admin, c.Files.RootKeyFile, c.DescribeMember(1), filepath.Dir(directory))
		requireCode(t, name, err, apierror.Conflict)
		if !bytes.Equal(must(os.ReadFile(firstFile)), expected) {
			t.Errorf("%s: %s was overwritten", name, firstFile)
		}
	}
}

func (c *testCluster) removeController(name string) error {
	deletion := &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_CONTROLLER, Name: name}}}
	_, err := c.Admin.Apply(c.Context(), &apiv1.ApplyRequest{Transaction: deletion})
	return err
}

func TestOnlyVoterCannotBeRemoved(t *testing.T) {
	c := startCluster(t, 1)
	c.addSecondController(t.TempDir())
	requireCode(t, "removal beside a controller that has not started", c.removeController("c1"), apierror.Conflict)
}

func TestConcurrentRemovalsLeaveAVoter(t *testing.T) {
	c, outputDirectory := startCluster(t, 2), t.TempDir()
	testcluster.RetryTransient(c, func(ctx context.Context) (bootstrap.ControllerFiles, error) {
		return bootstrap.AddController(ctx, c.Admin, c.Files.RootKeyFile, c.DescribeMember(2), outputDirectory)
	})
	results := make(chan error)
	for _, name := range []string{"c1", "c2"} {
		go func() { results <- c.removeController(name) }()
	}
	if first, second := <-results, <-results; first == nil && second == nil {
		t.Error("both voters were removed")
	}
}

func TestRepeatedRemovalReturnsTheFirstResult(t *testing.T) {
	c := startCluster(t, 3)
	client := c.connect(c.Plan.Admin, 0)
	deletion := &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_CONTROLLER, Name: "c3"}}}
	applyDeletion := func(ctx context.Context) (*apiv1.ApplyResponse, error) {
		return client.Apply(ctx, &apiv1.ApplyRequest{RequestId: "removal", Transaction: deletion})
	}
	if first, repeated := testcluster.RetryTransient(c, applyDeletion), testcluster.RetryTransient(c, applyDeletion); !repeated.Result.EqualVT(first.Result) {
		t.Errorf("repeated result = %v, expected %v", repeated.Result, first.Result)
	}
}

// makeCredentialsUnwritable puts a directory at the path of the credentials file, because no permission stops root, which may run this test.
func (c *testCluster) makeCredentialsUnwritable(index int) (path string) {
	path = c.LoadConfig(index).CredentialsFile
	c.WaitUntil("the first membership is recorded", func() bool { return must(pki.LoadCredentials(path)).RaftMembership.Index > 0 })
	requireCode(c, "move the credentials", os.Rename(path, path+".moved"), 0)
	requireCode(c, "make the credentials unwritable", os.Mkdir(path, 0o700), 0)
	return path
}

func TestClusterGrowsOnlyIfAControllerCanRecordThat(t *testing.T) {
	c, outputDirectory := startCluster(t, 2), t.TempDir()
	paths := []string{c.makeCredentialsUnwritable(0), c.makeCredentialsUnwritable(1)}
	addController := func(ctx context.Context) (bootstrap.ControllerFiles, error) {
		return bootstrap.AddController(ctx, c.Admin, c.Files.RootKeyFile, c.DescribeMember(2), outputDirectory)
	}
	c.WaitUntil("the addition is refused", func() bool {
		_, err := addController(t.Context())
		if err == nil {
			t.Fatal("the controller was added")
		}
		return strings.Contains(err.Error(), "credentials file")
	})
	requireCode(t, "make one file writable", os.Remove(paths[1]), 0)
	testcluster.RetryTransient(c, addController)
}

func TestClusterOfOneGrowsOnlyIfItCanRecordThat(t *testing.T) {
	c, outputDirectory := startCluster(t, 1), t.TempDir()
	path := c.makeCredentialsUnwritable(0)
	c.WaitUntil("the addition is refused", func() bool {
		_, err := bootstrap.AddController(t.Context(), c.Admin, c.Files.RootKeyFile, c.DescribeMember(1), outputDirectory)
		if err == nil {
			t.Fatal("the controller was added")
		}
		return apierror.CodeOf(err) == apierror.Conflict
	})
	requireCode(t, "make the credentials writable", os.Remove(path), 0)
	c.addSecondController(outputDirectory)
}

func TestOnlyControllerOfARegionIsReplacedAtItsAddress(t *testing.T) {
	c := newCluster(t, 5, bootstrap.Plan{VoterPlacement: apiv1.Placement_PLACEMENT_PER_REGION})
	c.StartControllers()
	replacement, outputDirectory := c.DescribeMember(4), t.TempDir()
	replacement.Name = "c6"
	c.StopControllers(4)
	var files bootstrap.ControllerFiles
	c.WaitUntil("the replacement is added", func() bool {
		var err error
		files, err = bootstrap.AddController(t.Context(), c.Admin, c.Files.RootKeyFile, replacement, outputDirectory)
		return err == nil
	})
	c.DeleteObject(apiv1.Kind_KIND_CONTROLLER, "c5")
	c.Files.Controllers[4] = files
	c.StartController(4, controller.Options{})
	c.WaitUntil("the replacement votes", func() bool {
		members := c.Controllers[3].Status().Members
		return len(members) == 5 && members[4].Name == "c6" && members[4].Voter
	})
}

func TestRemovalThroughTheRemovedControllerEnds(t *testing.T) {
	c := startCluster(t, 3)
	c.DeleteObject(apiv1.Kind_KIND_CONTROLLER, "c3")
	c.WaitUntil("Raft has removed the controller", func() bool { return len(c.Controllers[0].Status().Members) == 2 })
	requireCode(t, "wait for the removal", c.connect(c.Plan.Admin, 2).WaitForRemoval(t.Context(), "c3", c.Admin.Index()), 0)
}
