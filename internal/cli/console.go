package cli

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/controller/console"
	"github.com/wirrin-logistics/holdfast/internal/controller/console/proxy"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (a *application) newConsoleCommand() *cobra.Command {
	var listenAddress string
	command := &cobra.Command{
		Use: "console", Short: "Serve the web console to a browser on this machine", Args: cobra.NoArgs,
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, _ []string) error {
			return ignoreInterrupt(ctx, a.serveConsole(ctx, api, listenAddress))
		}),
	}
	command.Flags().StringVar(&listenAddress, "listen", "127.0.0.1:0", "listen on this loopback `IP:PORT`")
	return command
}

func (a *application) serveConsole(ctx context.Context, api *apiclient.Client, listenAddress string) error {
	listener, err := proxy.Listen(listenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	// An identity with no role gets the refusal and its exit code here, and no link.
	if _, err := api.GetStatus(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var following sync.WaitGroup
	defer following.Wait()
	defer cancel()
	following.Go(func() { api.FollowMembers(ctx, func() { a.refreshControllers(ctx, api) }) })
	handler := console.NewHandler(api, func(ctx context.Context, _ *apiv1.GetStatusRequest) (*apiv1.ClusterStatus, error) {
		return api.GetStatus(ctx)
	}, func(ctx context.Context, request *apiv1.PredictLossRequest) (*apiv1.PredictLossResponse, error) {
		return api.PredictLoss(ctx, request.Regions, request.Routers)
	})
	guard := proxy.NewGuard(console.AddEditor(console.AddActions(handler, api), api), func(path string) {
		url := "http://" + listener.Addr().String() + path
		if err := a.writeSummary(map[string]string{"url": url}, "Console link (works once): %s", url); err != nil {
			fmt.Fprintln(a.stderr, "holdfast: warning:", err)
		}
	})
	server := &http.Server{Handler: guard, ReadTimeout: 5 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 64 << 10}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	return server.Serve(transport.LimitConnections(listener))
}
