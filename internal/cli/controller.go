package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/nodeconfig"
)

func (a *application) newControllerCommand() *cobra.Command {
	return newParentCommand("controller", "Run a controller",
		newConfigCommand("run", "Run one controller until SIGTERM", a.runController),
		a.newConvertCommand(),
		newConfigCommand("validate", "Check a controller's config file and credentials", func(_ context.Context, path string) error {
			_, credentials, err := loadController(path)
			return a.printValidated(path, credentials, err)
		}))
}

// newConfigCommand returns a command that takes a node's config file.
func newConfigCommand(name, summary string, run func(ctx context.Context, path string) error) *cobra.Command {
	var path string
	command := &cobra.Command{
		Use: name + " --config FILE", Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return run(command.Context(), path) },
	}
	addRequiredString(command, &path, "config", "the node's config `FILE`")
	return command
}

func (a *application) printValidated(path string, credentials *pki.Credentials, err error) error {
	if err != nil {
		return err
	}
	return a.writeSummary(map[string]string{"name": credentials.Name}, "%s is valid for %s %s.", path, credentials.Role, credentials.Name)
}

func loadNodeCredentials(path string, expectedRole pki.Role) (*pki.Credentials, error) {
	credentials, err := pki.LoadCredentials(path)
	if err != nil {
		return nil, asUsageError(err)
	}
	if credentials.Role != expectedRole {
		return nil, newUsageError("%s has role=%s, expected %s", path, credentials.Role, expectedRole)
	}
	return credentials, nil
}

func loadController(path string) (nodeconfig.Controller, *pki.Credentials, error) {
	config, err := nodeconfig.LoadController(path)
	if err != nil {
		return config, nil, err
	}
	credentials, err := loadNodeCredentials(config.CredentialsFile, pki.RoleController)
	return config, credentials, err
}

func (a *application) runController(ctx context.Context, path string) error {
	config, credentials, err := loadController(path)
	if err != nil {
		return err
	}
	a.setDefaultLogLevel(config.Level())
	prepareServerProcess()
	running, err := controller.Start(controller.Options{Config: config, Credentials: credentials, Logger: a.newQueuedLogger()})
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		running.Shutdown()
		return nil
	case <-running.Done():
		running.Close()
		return running.Err()
	}
}
