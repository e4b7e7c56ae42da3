package cli

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/tunnel/intercept"
)

func (a *application) newResolverCommand() *cobra.Command {
	var options intercept.ResolverOptions
	command := &cobra.Command{
		Use: "resolver", Short: "Serve DNS while the tunnel is stopped (tunnel starts this by itself)", Args: cobra.NoArgs,
		Example: "  sudo holdfast tunnel resolver --identity laptop.pem",
	}
	flags := command.Flags()
	flags.StringVar(&options.Interface, "interface", intercept.DefaultInterface, "`NAME` of the tunnel's TUN device")
	flags.BoolVar(&options.ExitsWhenUnused, "exit-when-unused", false, "exit if no tunnel has used this process, or nothing else is in its network namespace")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := (intercept.Options{Interface: options.Interface, Range: intercept.DefaultRange}).Check(); err != nil {
			return asUsageError(err)
		}
		if err := a.requireIdentity(); err != nil {
			return err
		}
		prepareServerProcess()
		options.StateFile, options.Logger = a.identityFile+".resolver", a.newQueuedLogger()
		err := intercept.RunResolver(command.Context(), options, notifyServiceManager)
		if command.Context().Err() == nil {
			return err
		}
		options.Logger.Info("while the tunnel is stopped too, no name resolves", "to_unblock", formatRemoveCommand(options.Interface))
		if options.ExitsWhenUnused {
			// The supervisor restarts the process unless it succeeds.
			return errors.New("stopped by a signal")
		}
		return nil
	}
	return command
}

// buildResolverCommand returns the command line with which a tunnel starts its resolver process.
func (a *application) buildResolverCommand(interfaceName string) ([]string, error) {
	executable, executableError := os.Executable()
	identityFile, err := filepath.Abs(a.identityFile)
	command := []string{executable, "tunnel", "resolver", "--exit-when-unused", "--interface=" + interfaceName, "--identity=" + identityFile}
	return command, errors.Join(executableError, err)
}

func formatRemoveCommand(interfaceName string) string {
	return "holdfast tunnel --remove --interface " + interfaceName
}

// warnOfAbandonedTunnels names each tunnel, other than that of ownInterface, which keeps every name from resolving.
func warnOfAbandonedTunnels(logger *slog.Logger, ownInterface string) {
	for _, name := range intercept.ListAbandonedInterfaces() {
		if name != ownInterface {
			logger.Warn("no name resolves, because another tunnel and its resolver process have ended",
				"interface", name, "to_unblock", formatRemoveCommand(name))
		}
	}
}
