package cli

import (
	"context"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// refreshTimeout bounds the delay that refreshControllers adds to a command.
const refreshTimeout = time.Second

const renewalCheckInterval = 10 * time.Second

func (a *application) newLoginCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "login", Short: "Print a session token", Args: cobra.NoArgs,
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, _ []string) error {
			response, err := api.Login(ctx, "")
			if err != nil {
				return err
			}
			defer a.refreshControllers(ctx, api)
			return a.writeSummary(output.Object{response}, "%s", response.Token)
		}),
	}
	a.addDeviceFlowFlag(command)
	printSession := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if a.useDeviceFlow {
			if err := a.logInWithDeviceFlow(command.Context()); err != nil {
				return err
			}
		}
		return printSession(command, arguments)
	}
	return command
}

func (a *application) renewIfDue(ctx context.Context, api *apiclient.Client) {
	if !api.IsRenewalDue() || ctx.Err() != nil {
		return
	}
	if _, err := api.RenewCertificate(ctx); err != nil {
		a.newLogger().Warn("certificate renewal failed", "error", err)
	}
}

// startRenewals renews the certificate while a command runs, which may be for years. stop returns when that has ended.
func (a *application) startRenewals(ctx context.Context, api *apiclient.Client) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(renewalCheckInterval):
				api.PresentCertificate(ctx)
				a.renewIfDue(ctx, api)
			}
		}
	})
	return func() {
		cancel()
		renewing.Wait()
	}
}

// refreshControllers saves the current members to the identity file, so that it
// still reaches the cluster after the original members have been replaced.
func (a *application) refreshControllers(ctx context.Context, api *apiclient.Client) {
	if api.Credentials() == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, api.ScaleTimeout(refreshTimeout))
	defer cancel()
	if err := api.RefreshControllers(ctx); err != nil {
		a.newLogger().Warn("controller addresses in the identity file were not refreshed", "error", err)
	}
}

func (a *application) newServicesCommand() *cobra.Command {
	var request apiv1.ListServicesRequest
	command := &cobra.Command{
		Use: "services", Short: "List the services that this identity may dial", Args: cobra.NoArgs,
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, _ []string) error {
			response, err := api.ListServices(ctx, &request)
			if err != nil {
				return err
			}
			defer a.refreshControllers(ctx, api)
			return a.printListing(newListing(response.Index, response.Services, func(service *apiv1.DialableService) []any {
				return []any{service.Name, service.Attributes, service.Addresses, service.Ports, service.Addressable}
			}), "NAME ATTRIBUTES ADDRESSES PORTS ADDRESSABLE")
		}),
	}
	addLinearizableFlag(command, &request.Linearizable)
	return command
}
