// Package formats checks that this version reads the files of earlier ones.
// Never regenerate a fixture: add a directory with testdata/generate.sh.
package formats

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/config/manifest"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/nodeconfig"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// firstIndexOfEpochOne is the index of the fixture's restore. Later writes are in its log.
const firstIndexOfEpochOne = 1 << 40

// fixtureTimes gives, for each directory in testdata, a time just after it was written,
// when no certificate, token or request ID has expired. v0.1.0 wrote v0, v0.2.0 v1, v0.3.0 v2, v0.4.0 v3, v0.4.1 v4 and v0.5.0 v5.
var fixtureTimes = map[string]time.Time{
	"v0": time.Date(2027, time.January, 10, 3, 25, 0, 0, time.UTC),
	"v1": time.Date(2027, time.January, 8, 6, 50, 0, 0, time.UTC),
	"v2": time.Date(2027, time.January, 8, 14, 0, 0, 0, time.UTC),
	"v3": time.Date(2027, time.January, 8, 21, 40, 0, 0, time.UTC),
	"v4": time.Date(2027, time.January, 9, 23, 30, 0, 0, time.UTC),
	"v5": time.Date(2027, time.January, 10, 13, 15, 0, 0, time.UTC),
}

// fixtureClock is a machine that booted at bootTime, whatever today's date is.
type fixtureClock struct{ bootTime time.Time }

func (fixtureClock) Now() clock.Instant { return clock.ReadProcessClock() }
func (c fixtureClock) Wall() time.Time  { return c.bootTime.Add(time.Duration(c.Now())) }
func (fixtureClock) BootID() string     { return "fixture" }

// fixture is a writable copy of a directory in testdata.
type fixture struct {
	*testing.T
	directory string
	clock     fixtureClock
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func copyFixture(t *testing.T, version string) fixture {
	return copyDirectory(t, version, fixtureTimes[version])
}

func copyDirectory(t *testing.T, name string, now time.Time) fixture {
	t.Parallel()
	f := fixture{t, t.TempDir(), fixtureClock{now}}
	if err := os.CopyFS(f.directory, os.DirFS("testdata/"+name)); err != nil {
		t.Fatal(err)
	}
	return f
}

func runOnEveryFixture(t *testing.T, check func(fixture)) { runOnFixturesFrom(t, "v0", check) }

func runOnFixturesFrom(t *testing.T, firstVersion string, check func(fixture)) {
	t.Parallel()
	for version := range fixtureTimes {
		if version >= firstVersion {
			t.Run(version, func(t *testing.T) { check(copyFixture(t, version)) })
		}
	}
}

func (f fixture) resolvePath(name string) string { return filepath.Join(f.directory, name) }

func (f fixture) readFile(name string) []byte { return must(os.ReadFile(f.resolvePath(name))) }

func (f fixture) loadControllerConfig() nodeconfig.Controller {
	return must(nodeconfig.LoadController(f.resolvePath("c1/controller.yaml")))
}

// restoreBackup returns the config of a controller whose data directory holds only that backup.
func (f fixture) restoreBackup(name string) nodeconfig.Controller {
	config := f.loadControllerConfig()
	config.DataDirectory = f.TempDir()
	must(bootstrap.Restore(config, bytes.NewReader(f.readFile(name)), 0))
	return config
}

// startController returns the options of a client that uses this controller only.
func (f fixture) startController(config nodeconfig.Controller) apiclient.Options {
	config.ListenAddress, config.MetricsAddress = "127.0.0.1:0", ""
	started := must(controller.Start(controller.Options{Config: config, Clock: f.clock, Logger: slog.New(slog.NewTextHandler(f.Output(), nil))}))
	f.Cleanup(started.Close)
	testcluster.WaitUntil(f, "the controller has quorum", func() bool { return started.Lease().Quorum })
	return apiclient.Options{Controller: started.Address()}
}

func (f fixture) newClient(identityFile string, options apiclient.Options) *apiclient.Client {
	created := must(apiclient.New(must(pki.LoadCredentials(f.resolvePath(identityFile))), options))
	f.Cleanup(func() { _ = created.Close() })
	return created
}

// checkContent checks what both the data directory and the backup hold.
func (f fixture) checkContent(options apiclient.Options, expectedServices ...string) {
	ctx, admin := f.Context(), f.newClient("admin.pem", options)
	var services []string
	for _, object := range must(admin.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_SERVICE}})).Objects {
		services = append(services, object.GetService().GetName())
	}
	if !slices.Equal(services, expectedServices) {
		f.Errorf("services = %v, expected %v", services, expectedServices)
	}
	if outcome := must(admin.ResolveRequest(ctx, "in-snapshot")); !outcome.Applied || outcome.Index >= firstIndexOfEpochOne {
		f.Errorf("outcome of in-snapshot = %v, expected applied in epoch 0", outcome)
	}
	scanner := f.newClient("scanner.pem", options)
	must(scanner.Login(ctx, ""))
	if view := must(scanner.ListServices(ctx, &apiv1.ListServicesRequest{})).Services; len(view) != 1 || view[0].Name != "wms" {
		f.Errorf("scanner's services = %v, expected only wms", view)
	}
	enrollment := apiclient.Enrollment{Token: strings.TrimSpace(string(f.readFile("enrollment-token"))), Name: "new"}
	must(apiclient.Enroll(ctx, enrollment, options))
}

func TestControllerOpensDataDirectory(t *testing.T) {
	runOnEveryFixture(t, func(f fixture) {
		options := f.startController(f.loadControllerConfig())
		f.checkContent(options, "printer", "wms")
		admin := f.newClient("admin.pem", options)
		if outcome := must(admin.ResolveRequest(f.Context(), "in-log")); !outcome.Applied || outcome.Index <= firstIndexOfEpochOne {
			f.Errorf("outcome of in-log = %v, expected applied in epoch 1", outcome)
		}
		stolen := must(admin.List(f.Context(), &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_IDENTITY}, Name: "stolen"})).Objects[0]
		if !stolen.GetIdentity().GetBlocked() {
			f.Errorf("identity = %v, expected it to be blocked", stolen)
		}
	})
}

func TestBackupRestores(t *testing.T) {
	runOnEveryFixture(t, func(f fixture) {
		f.checkContent(f.startController(f.restoreBackup("backup")), "wms")
	})
}

// listExportChanges returns what `apply --prune` of the release's own export would change.
func (f fixture) listExportChanges(admin *apiclient.Client) (names []string) {
	transaction := must(manifest.Parse("export.yaml", f.readFile("export.yaml")))
	transaction.Prune = true
	for _, change := range must(admin.Apply(f.Context(), &apiv1.ApplyRequest{DryRun: true, Transaction: transaction})).Result.Changes {
		names = append(names, change.Name)
	}
	return names
}

func TestDataDirectoryEqualsTheExportOfItsRelease(t *testing.T) {
	runOnEveryFixture(t, func(f fixture) {
		if names := f.listExportChanges(f.newClient("admin.pem", f.startController(f.loadControllerConfig()))); len(names) > 0 {
			f.Errorf("changed objects = %q, expected none", names)
		}
	})
}

func TestExportAppliesToANewCluster(t *testing.T) {
	runOnEveryFixture(t, func(f fixture) {
		cluster := testcluster.New(f, testcluster.Options{})
		cluster.StartControllers()
		cluster.ApplyTransaction(must(manifest.Parse("export.yaml", f.readFile("export.yaml"))))
		if names := f.listExportChanges(cluster.Admin); len(names) > 0 {
			f.Errorf("changed objects = %q, expected none", names)
		}
	})
}

func TestUpgradedClusterActivatesTheLatestRevision(t *testing.T) {
	runOnEveryFixture(t, func(f fixture) {
		admin := f.newClient("admin.pem", f.startController(f.loadControllerConfig()))
		testcluster.WaitUntil(f, "a backup has the latest revision", func() bool {
			var backup bytes.Buffer
			if err := admin.Backup(f.Context(), &backup); err != nil {
				f.Fatal(err)
			}
			return bytes.Contains(backup.Bytes(), append([]byte("holdfast-store\x00"), store.MaxRevision))
		})
	})
}

func TestRouterStateLoads(t *testing.T) {
	runOnEveryFixture(t, func(f fixture) {
		config := must(nodeconfig.LoadRouter(f.resolvePath("edge/router.yaml")))
		state := must(controllers.LoadStateStore(config.DataDirectory, must(pki.LoadCredentials(config.CredentialsFile))))
		saved := state.Config()
		if saved.GetName() != "edge" || len(saved.Hosted) != 1 || saved.Hosted[0].Target != "127.0.0.1:18403" || state.FindController(1).GetName() != "c1" {
			f.Errorf("config = %v, expected router edge with one terminator and controller c1", saved)
		}
		if epoch, counter := state.ClusterEpoch(), state.FindDiskCounter(1); epoch.GetNumber() != 1 || counter.GetCounter() == 0 {
			f.Errorf("epoch = %v, disk counter = %v, expected epoch 1 and a counter", epoch, counter)
		}
	})
}

func TestKeyFilesLoad(t *testing.T) {
	runOnEveryFixture(t, func(f fixture) {
		root := must(pki.LoadRoot(f.resolvePath("root-key.pem")))
		for _, expected := range []struct {
			path, name string
			role       pki.Role
		}{
			{"admin.pem", "admin", pki.RoleIdentity},
			{"scanner.pem", "scanner", pki.RoleIdentity},
			{"edge/credentials.pem", "edge", pki.RoleRouter},
			{"c1/credentials.pem", "c1", pki.RoleController},
		} {
			actual := must(pki.LoadCredentials(f.resolvePath(expected.path)))
			if actual.Name != expected.name || actual.Role != expected.role || !slices.Equal(actual.Controllers, []string{"127.0.0.1:18401"}) {
				f.Errorf("name=%s role=%s controllers=%v, expected %+v and one address", actual.Name, actual.Role, actual.Controllers, expected)
			}
			if actual.ClusterID != root.ClusterID || !bytes.Equal(pki.EncodeRoots(actual.Roots), f.readFile("ca.pem")) {
				f.Errorf("%s has cluster_id=%s or roots other than those of root-key.pem and ca.pem", expected.path, actual.ClusterID)
			}
		}
	})
}

func TestClientStateLoads(t *testing.T) {
	runOnEveryFixture(t, func(f fixture) {
		admin := must(apiclient.Open(f.resolvePath("admin.pem"), apiclient.Options{}))
		defer admin.Close()
		if index := admin.Index(); index <= firstIndexOfEpochOne {
			f.Errorf("index=%d, expected that of a write in epoch 1", index)
		}
	})
}
