package router_test

import (
	"log/slog"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/router"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestStoppedRouterFindsMovedControllerThroughNeighbor(t *testing.T) {
	t.Parallel()
	f := testcluster.New(t, testcluster.Options{ControllerCount: 1, Enrolled: []store.Body{
		&apiv1.Router{Name: "transit", Region: "east", Transit: true}, &apiv1.Router{Name: "edge", Region: "east"},
	}})
	f.StartControllers()
	transit := f.StartRouter(f.IssueCredentials(pki.RoleRouter, "transit"))
	credentials, dataDirectory := f.IssueCredentials(pki.RoleRouter, "edge"), t.TempDir()
	startEdge := func() *router.Router {
		started := must(router.Start(router.Options{
			Credentials: credentials, DataDirectory: dataDirectory, ListenAddress: f.ResolveAddress("edge"), Logger: slog.New(slog.DiscardHandler),
		}))
		t.Cleanup(func() { _ = started.Close() })
		return started
	}
	edge := startEdge()
	f.WaitUntil("the edge router has saved its neighbor's address", func() bool {
		peers := must(controllers.LoadStateStore(dataDirectory, credentials)).Config().GetPeers()
		return len(peers) == 1 && peers[0].Address != ""
	})
	_ = edge.Close()
	_ = transit.Close()
	f.StopControllers(0)

	config, movedAddress := f.LoadConfig(0), f.ResolveAddress("moved")
	config.ListenAddress, config.AdvertiseAddress = movedAddress, movedAddress
	f.StartController(0, controller.Options{Config: config})
	informed := *f.IssueCredentials(pki.RoleRouter, "transit")
	informed.Controllers = []string{movedAddress}
	f.StartRouter(&informed)
	edge = startEdge()
	f.WaitUntil("the edge router reaches the moved controller", func() bool { return edge.Stats().ControllersReady == 1 })
}
