package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/nodeconfig"
	"github.com/wirrin-logistics/holdfast/internal/router"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/router/metrics"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// defaultRouterPort completes --address auto.
const defaultRouterPort = "7444"

func (a *application) newRouterCommand() *cobra.Command {
	return newParentCommand("router", "Enroll, run and drain routers",
		a.newRouterInitCommand(),
		newConfigCommand("run", "Run one router until SIGTERM", a.runRouter),
		newConfigCommand("validate", "Check a router's config file and credentials", func(_ context.Context, path string) error {
			_, credentials, err := loadRouter(path)
			return a.printValidated(path, credentials, err)
		}),
		a.newDrainingCommand("drain", "Move devices and circuits off a router before maintenance", true),
		a.newDrainingCommand("undrain", "Return a drained router to service", false))
}

func loadRouter(path string) (nodeconfig.Router, *pki.Credentials, error) {
	config, err := nodeconfig.LoadRouter(path)
	if err != nil {
		return config, nil, err
	}
	credentials, err := loadNodeCredentials(config.CredentialsFile, pki.RoleRouter)
	return config, credentials, err
}

func (a *application) runRouter(ctx context.Context, path string) (err error) {
	config, credentials, err := loadRouter(path)
	if err != nil {
		return err
	}
	a.setDefaultLogLevel(config.Level())
	registry := new(metrics.Registry)
	prepareServerProcess()
	running, err := router.Start(router.Options{
		Credentials: credentials, CredentialsFile: config.CredentialsFile, DataDirectory: config.DataDirectory,
		ListenAddress: config.ListenAddress, AdvertiseAddress: config.AdvertiseAddress, HasAutomaticAddress: config.HasAutomaticAddress(),
		Logger: a.newQueuedLogger(), Observer: registry.CountEvent, DisableTicketCache: config.IsTicketCacheOff(),
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, running.Shutdown()) }()
	if config.MetricsAddress == "" {
		<-ctx.Done()
		return nil
	}
	return ignoreInterrupt(ctx, registry.Serve(ctx, config.MetricsAddress, running.Stats))
}

func (a *application) newRouterInitCommand() *cobra.Command {
	var (
		flags           enrollmentFlags
		name, directory string
		config          = nodeconfig.Router{Node: nodeconfig.Node{CredentialsFile: "credentials.pem", DataDirectory: "data"}}
	)
	command := &cobra.Command{
		Use: "init --token TOKEN [--name NAME] --out DIR --address HOST:PORT|auto[:PORT]", Short: "Enroll a router and write its config file", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := setRouterAddresses(&config); err != nil {
				return err
			}
			configFile, credentialsFile := filepath.Join(directory, "router.yaml"), filepath.Join(directory, config.CredentialsFile)
			kept, err := flags.findKeptCredentials(credentialsFile, name)
			enrollment := apiclient.Enrollment{Name: name, IdentityFile: credentialsFile, RequireRouter: true}
			if err == nil && kept == nil {
				enrollment.Token, err = a.readToken(&flags)
			}
			if err != nil {
				return err
			}
			if kept == nil && enrollment.WouldLoseKey() {
				return newUsageError("%s already exists and will not be overwritten", credentialsFile)
			}
			// The config file is written and checked before the token is spent.
			if err := os.MkdirAll(directory, 0o700); err != nil {
				return err
			}
			if err := config.Save(configFile); err != nil {
				return err
			}
			if _, err := nodeconfig.LoadRouter(configFile); err != nil {
				return err
			}
			if kept == nil {
				if _, err := a.enroll(command.Context(), enrollment); err != nil {
					return err
				}
			}
			loaded, credentials, err := loadRouter(configFile)
			if err != nil {
				return err
			}
			if isArchived, err := controllers.ArchiveForeignState(loaded.DataDirectory, credentials); err != nil {
				return fmt.Errorf("router %s is enrolled, but cannot use data directory %s: %w", credentials.Name, loaded.DataDirectory, err)
			} else if isArchived {
				fmt.Fprintf(a.stderr, "holdfast: warning: %s held the state of another router, whose files now end in %s\n", loaded.DataDirectory, controllers.FormerStateSuffix)
			}
			return a.writeSummary(map[string]string{"name": credentials.Name, "config_file": configFile},
				"Enrolled router %s. Start it with: holdfast router run --config %s", credentials.Name, configFile)
		},
	}
	flags.addFlags(command)
	addRequiredString(command, &directory, "out", "`DIR` for the config file, credentials and data")
	addRequiredString(command, &config.AdvertiseAddress, "address", "`HOST:PORT` at which devices and other routers reach this router, or auto[:PORT] for the local address that reaches the controllers")
	command.Flags().StringVar(&name, "name", "", "the router's `NAME`, if the token is a reusable key")
	command.Flags().StringVar(&config.MetricsAddress, "metrics-listen", "", "`HOST:PORT` for metrics (default none)")
	return command
}

// setRouterAddresses derives both addresses of config from the value of --address, which is in AdvertiseAddress.
func setRouterAddresses(config *nodeconfig.Router) error {
	address := config.AdvertiseAddress
	if config.HasAutomaticAddress() {
		address = net.JoinHostPort(nodeconfig.AutomaticAddress, defaultRouterPort)
	}
	switch host, port, _ := net.SplitHostPort(address); {
	case strings.EqualFold(host, nodeconfig.AutomaticAddress):
		config.ListenAddress, config.AdvertiseAddress = ":"+port, nodeconfig.AutomaticAddress
	case net.ParseIP(host).IsLoopback():
		config.ListenAddress = address
	default:
		config.ListenAddress = ":" + port
	}
	return checkAddress("address", address)
}

func (a *application) newDrainingCommand(name, summary string, draining bool) *cobra.Command {
	return &cobra.Command{
		Use: name + " NAME", Short: summary, Args: cobra.ExactArgs(1),
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, arguments []string) error {
			update := &apiv1.Update{Body: &apiv1.Update_SetDraining{SetDraining: &apiv1.SetFlag{Name: arguments[0], Value: draining}}}
			return a.applyAndPrint(ctx, api, &apiv1.ApplyRequest{Transaction: &apiv1.Transaction{Updates: []*apiv1.Update{update}}})
		}),
	}
}
