package formats

import (
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc/login"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (f fixture) fetchObject(admin *apiclient.Client, kind apiv1.Kind, name string) *apiv1.Object {
	return must(admin.List(f.Context(), &apiv1.ListRequest{Kinds: []apiv1.Kind{kind}, Name: name})).Objects[0]
}

func TestAddressesAndRolesLoad(t *testing.T) {
	f := copyFixture(t, "v2")
	admin := f.newClient("admin.pem", f.startController(f.loadControllerConfig()))
	service := f.fetchObject(admin, apiv1.Kind_KIND_SERVICE, "wms").GetService()
	if len(service.Addresses) != 2 || !slices.Contains(service.Addresses, "10.20.0.0/24") || !slices.Equal(service.Ports, []string{"tcp/80", "udp/161"}) {
		t.Errorf("service = %v, expected the addresses and ports of network.yaml", service)
	}
	if identity := f.fetchObject(admin, apiv1.Kind_KIND_IDENTITY, "stolen").GetIdentity(); identity.GetRole() != apiv1.Role_ROLE_VIEWER {
		t.Errorf("identity = %v, expected a viewer", identity)
	}
}

func TestAccessLogAndPresenceLoad(t *testing.T) {
	f := copyFixture(t, "v2")
	admin := f.newClient("admin.pem", f.startController(f.loadControllerConfig()))
	var events []*apiv1.AuditEvent
	err := admin.ReadAudit(t.Context(), &apiv1.ReadAuditRequest{Stored: true, Filter: &apiv1.AuditFilter{}}, apiclient.AuditHandlers{
		HandleEvents: func(batch []*apiv1.AuditEvent) error {
			events = append(events, batch...)
			return nil
		},
	})
	hasSealedEvent := slices.ContainsFunc(events, func(event *apiv1.AuditEvent) bool { return event.Identity == "scanner" && event.Service == "wms" })
	hasOpenEvent := slices.ContainsFunc(events, func(event *apiv1.AuditEvent) bool { return strings.Contains(event.String(), "interrupted") })
	if err != nil || !hasSealedEvent || !hasOpenEvent {
		t.Errorf("events = %v, error = %v, expected scanner's circuit and the enrollment of interrupted", events, err)
	}
	device := must(admin.ListDevices(t.Context(), &apiv1.ListDevicesRequest{Name: "scanner"})).Devices[0]
	if device.LastSeenMs == 0 || device.Version != "0.3.0" || !slices.Equal(device.Routers, []string{"edge"}) {
		t.Errorf("device = %v, expected it last seen at router edge with version 0.3.0", device)
	}
}

func (f fixture) waitForBlock(options apiclient.Options, name string) {
	admin := f.newClient("admin.pem", options)
	testcluster.WaitUntil(f, "the pending block is committed", func() bool {
		return f.fetchObject(admin, apiv1.Kind_KIND_IDENTITY, name).GetIdentity().GetBlocked()
	})
}

func TestPendingBlockInBackupIsCommitted(t *testing.T) {
	runOnFixturesFrom(t, "v2", func(f fixture) {
		f.waitForBlock(f.startController(f.restoreBackup("backup-with-block")), "scanner")
	})
}

func TestPendingBlockInDataDirectoryIsCommitted(t *testing.T) {
	runOnFixturesFrom(t, "v2", func(f fixture) {
		if err := os.Rename(f.resolvePath("blocks.json"), f.resolvePath("c1/data/blocks.json")); err != nil {
			f.Fatal(err)
		}
		f.waitForBlock(f.startController(f.loadControllerConfig()), "scanner")
	})
}

func TestPendingKeyYieldsTheEnrolledKey(t *testing.T) {
	runOnFixturesFrom(t, "v2", func(f fixture) {
		token := strings.TrimSpace(string(f.readFile("enrollment-token")))
		enrollment := apiclient.Enrollment{Token: token, Name: "interrupted", IdentityFile: f.resolvePath("interrupted.pem")}
		if !enrollment.IsInterrupted() {
			f.Error("interrupted.pem.pending does not yield the key of interrupted.pem")
		}
	})
}

// The file is a literal, because the tokens of a real login expire by the wall clock.
func TestOIDCTokensLoad(t *testing.T) {
	const content = `{"version":1,"client_id":"holdfast","token_endpoint":"https://login.example/token","id_token":"saved",
		"received_at":"2020-01-01T00:00:00Z","expires_at":"2220-01-01T00:00:00Z"}`
	f := copyFixture(t, "v2")
	if err := os.WriteFile(f.resolvePath("scanner.pem.oidc"), []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	if token := must(login.NewSource(f.resolvePath("scanner.pem"), slog.Default()).ReadIDToken(t.Context())); token != "saved" {
		t.Errorf("ID token = %q, expected saved", token)
	}
}
