package router_test

import (
	"context"
	"log/slog"
	"net"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/router"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

func TestEveryCircuitOfAStoppedRouterIsLoggedOrCounted(t *testing.T) {
	const circuitCount = 20
	for name, testCase := range map[string]struct{ isControllerDown, isCrash bool }{
		"stop": {}, "stop with no controller": {isControllerDown: true}, "crash": {isCrash: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.New(t, testcluster.Options{
				Plan:     bootstrap.Plan{Objects: testcluster.BuildOpenNetwork().Puts},
				Enrolled: []store.Body{&apiv1.Router{Name: "transit", Transit: true}, &apiv1.Identity{Name: "device"}},
				Logger:   slog.New(slog.DiscardHandler),
			})
			c.StartControllers()
			options := router.Options{
				Credentials: c.IssueCredentials(pki.RoleRouter, "transit"), ListenAddress: c.ResolveAddress("transit"), DataDirectory: t.TempDir(), Logger: c.Logger,
			}
			running := must(router.Start(options))
			defer func() { _ = running.Close() }()
			target := must(net.Listen("tcp", c.Host+":0"))
			defer target.Close()
			go serveEcho(target)
			c.PutObjects(&apiv1.Terminator{Name: "hosted", Service: "echo", Router: "transit", Target: target.Addr().String()})
			c.WaitForOnlineTerminator()
			credentials := c.IssueCredentials(pki.RoleIdentity, "device")
			credentials.Routers = []pki.RouterAddress{{Name: "transit", Address: running.Address()}}
			overlay := testcluster.NewClient(t, credentials)
			defer overlay.Close()
			for index := range circuitCount {
				testcluster.RetryTransient(t, func(ctx context.Context) (*sdk.Conn, error) { return overlay.Dial(ctx, "echo") })
				if index == 0 && testCase.isControllerDown {
					c.StopControllers(0)
				}
			}
			if testCase.isCrash {
				_ = running.Close()
			} else {
				_ = running.Shutdown()
			}
			_ = overlay.Close()
			if testCase.isControllerDown {
				c.StartController(0, controller.Options{})
			}
			// The events must name the device although it no longer exists.
			c.DeleteObject(apiv1.Kind_KIND_IDENTITY, "device")
			running = must(router.Start(options))

			var hasNotice bool
			c.WaitUntil("the access log has every end, or tells of the crash", func() bool {
				ended := map[string]bool{}
				response, _ := c.Admin.ListEvents(t.Context(), &apiv1.AuditFilter{Types: []string{audit.TypeCircuit}, Subject: "device", Limit: 1000})
				for _, event := range response.GetEvents() {
					hasNotice = hasNotice || event.Type == audit.TypeDropped && event.Router == "transit" && event.Count == 0
					if event.Phase == audit.PhaseEnd {
						ended[event.Circuit] = true
					}
				}
				return hasNotice || len(ended) >= circuitCount
			})
			if hasNotice != testCase.isCrash {
				t.Errorf("the log tells of a crash=%t, expected %t", hasNotice, testCase.isCrash)
			}
		})
	}
}
