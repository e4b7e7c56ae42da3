package controller_test

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/proto/holdfast/v1/apiv1connect"
)

func TestConsoleAdmitsOnlyAdmins(t *testing.T) {
	c := startCluster(t, 1)
	credentials, deviceFile := c.enroll(&apiv1.Identity{Name: "scanner"}), filepath.Join(t.TempDir(), "scanner.pem")
	if err := credentials.Save(deviceFile); err != nil {
		t.Fatal(err)
	}
	admin := c.newHTTPClient(c.Files.AdminIdentity)
	refusedClients := map[int]*http.Client{http.StatusUnauthorized: c.newHTTPClient(""), http.StatusForbidden: c.newHTTPClient(deviceFile)}
	for path, expectedText := range map[string]string{
		"": "<title>Holdfast", "main.js": "pollRoute", "data/status": `"c1"`, "data/history": `"c1"`, "data/network": `"c1"`,
		"data/search?request=" + url.QueryEscape(`{"query": "scan"}`): `"scanner"`,
	} {
		address := c.formatURL("/console/" + path)
		if result := sendHTTP(t, admin, address, nil); result.statusCode != http.StatusOK || !strings.Contains(result.body, expectedText) {
			t.Errorf("admin gets %q: %+v, expected text %s", path, result, expectedText)
		}
		for expectedStatus, caller := range refusedClients {
			if result := sendHTTP(t, caller, address, nil); result.statusCode != expectedStatus {
				t.Errorf("non-admin gets %q: %+v, expected status %d", path, result, expectedStatus)
			}
		}
	}
	for path, expectedStatus := range map[string]int{
		"absent.js":              http.StatusNotFound,
		"data/network?request=x": http.StatusBadRequest,
		"data/search?request=" + url.QueryEscape(`{"query": "a b c d e f g h i"}`): http.StatusBadRequest,
	} {
		if result := sendHTTP(t, admin, c.formatURL("/console/"+path), nil); result.statusCode != expectedStatus {
			t.Errorf("admin gets %q: %+v, expected status %d", path, result, expectedStatus)
		}
	}
	page, err := admin.Get(c.formatURL("/console/"))
	if err != nil {
		t.Fatal(err)
	}
	defer page.Body.Close()
	if policy := page.Header.Get("Content-Security-Policy"); !strings.HasPrefix(policy, "default-src 'none'") || strings.Contains(policy, "unsafe") {
		t.Errorf("Content-Security-Policy = %q, expected a default of 'none' and no unsafe source", policy)
	}

	device := c.connect(credentials)
	requireCode(t, "history", discard(device.GetHistory(t.Context(), &apiv1.GetHistoryRequest{})), apierror.PermissionDenied)
	requireCode(t, "network", discard(device.GetNetwork(t.Context(), &apiv1.GetNetworkRequest{})), apierror.PermissionDenied)
	requireCode(t, "load", discard(device.GetLoad(t.Context(), &apiv1.GetLoadRequest{SinceMs: 1})), apierror.PermissionDenied)
	requireCode(t, "load of a day", discard(c.Admin.GetLoad(t.Context(), &apiv1.GetLoadRequest{SinceMs: 86_400_000})), apierror.InvalidArgument)
	requireCode(t, "search", discard(device.Search(t.Context(), &apiv1.SearchRequest{Query: "a"})), apierror.PermissionDenied)
	largeSearch := &apiv1.SearchRequest{Presence: &apiv1.SearchPresence{IdentityIds: make([]uint32, 300_000)}}
	must(apiv1connect.NewConsoleServiceClient(admin, c.formatURL("")).Search(t.Context(), largeSearch))
}

func TestConsoleFollowsLeaseTableWithoutQuorum(t *testing.T) {
	c := newCluster(t, 3, bootstrap.Plan{SessionTTL: store.MinLimit, MaxIsolation: store.MinLimit})
	c.StartControllers()
	c.startNetwork()
	device := c.connect(c.enroll(&apiv1.Identity{Name: "scanner"}), 2)
	readHistories := func() []*apiv1.ControllerHistory {
		return must(c.Admin.GetHistory(t.Context(), &apiv1.GetHistoryRequest{})).Histories
	}
	testcluster.WaitUntil(t, "all controllers report a sample", func() bool {
		return len(slices.DeleteFunc(readHistories(), func(history *apiv1.ControllerHistory) bool { return len(history.Samples) == 0 })) == 3
	})
	testcluster.RetryTransient(t, func(ctx context.Context) (*apiv1.LoginResponse, error) {
		return device.Login(ctx, "")
	})
	c.loseQuorum(0, 1)

	network := must(c.Admin.GetNetwork(t.Context(), &apiv1.GetNetworkRequest{}))
	if network.Controller != "c3" || network.Regions[0].OnlineEdgeCount != 1 || network.UnhostedServiceCount != 1 {
		t.Errorf("network = %v, expected c3 to report one online edge router and one service that was never hosted", network)
	}
	search := &apiv1.SearchRequest{Query: "echo"}
	if groups := must(c.Admin.Search(t.Context(), search)).Groups; groups[1].MatchCount != 1 {
		t.Errorf("groups = %v, expected one service", groups)
	}

	testcluster.WaitUntil(t, "search is refused", func() bool { return errors.Is(discard(c.Admin.Search(t.Context(), search)), apierror.LeaseExpired) })
	requireCode(t, "network", discard(c.Admin.GetNetwork(t.Context(), &apiv1.GetNetworkRequest{})), apierror.LeaseExpired)
	samples := readHistories()[0].Samples
	hasLogin := slices.ContainsFunc(samples, func(sample *apiv1.HistorySample) bool { return sample.Login.SuccessesPerSecond > 0 })
	if !hasLogin || samples[len(samples)-1].Quorum {
		t.Errorf("samples = %v, expected a login, and no quorum in the last", samples)
	}
}

func TestConsoleClientLearnsMembers(t *testing.T) {
	c := startCluster(t, 3)
	credentials, identityFile := must(pki.LoadCredentials(c.Files.AdminIdentity)), filepath.Join(t.TempDir(), "admin.pem")
	credentials.Controllers = credentials.Controllers[:1]
	if err := credentials.Save(identityFile); err != nil {
		t.Fatal(err)
	}
	api := must(apiclient.Open(identityFile, apiclient.Options{}))
	defer api.Close()
	// Another process changes the file while the client is open.
	renewed := must(c.Admin.RenewCertificate(t.Context()))
	renewed.Controllers = credentials.Controllers
	if err := renewed.Save(identityFile); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	api.FollowMembers(ctx, func() {
		if err := api.RefreshControllers(ctx); err != nil {
			t.Error(err)
		}
		cancel()
	})
	testcluster.WaitUntil(t, "the client reaches all controllers", func() bool {
		return len(must(api.GetHistory(t.Context(), &apiv1.GetHistoryRequest{})).Histories) == 3
	})
	if stored := must(pki.LoadCredentials(identityFile)); len(stored.Controllers) != 3 || !reflect.DeepEqual(stored.Chain, renewed.Chain) {
		t.Errorf("controllers in the identity file = %v, expected 3, and the renewed certificate", stored.Controllers)
	}
}
