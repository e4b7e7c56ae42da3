package cli

import (
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/cli/dev"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
)

func (a *application) newDevCommand() *cobra.Command {
	var options dev.Options
	command := &cobra.Command{
		Use: "dev --dir DIR", Short: "Run controllers and routers on loopback, one process each", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Executable, err = os.Executable(); err != nil {
				return err
			}
			options.Logger, options.OnReady = a.newLogger(), a.printLayout
			return ignoreInterrupt(command.Context(), dev.Run(command.Context(), options))
		},
	}
	addRequiredString(command, &options.Directory, "dir", "`DIR` for keys, data, logs and cluster.json")
	command.Flags().IntVar(&options.ControllerCount, "controllers", 5, "number of controllers")
	addLimitFlags(command, &options.SessionTTL, &options.MaxIsolation)
	return command
}

func addLimitFlags(command *cobra.Command, sessionTTL, maxIsolation *time.Duration) {
	command.Flags().DurationVar(sessionTTL, "session-ttl", lease.DefaultLimit, "lifetime of a session token, 5s to 10m")
	command.Flags().DurationVar(maxIsolation, "max-isolation", lease.DefaultLimit, "time without quorum until logins stop, 5s to 10m")
}

func (a *application) printLayout(layout *dev.Layout) error {
	return a.writeResult(layout, func(text *output.Text) {
		text.WriteHeader("NAME REGION ADDRESS PID")
		for _, controller := range layout.Controllers {
			text.WriteRow(controller.Name, controller.Region, controller.API, controller.PID)
		}
		for _, router := range layout.Routers {
			text.WriteRow(router.Name, router.Region, router.Address, router.PID)
		}
		text.WriteLine("")
		text.WriteLine("Ready. Logs are in %s. Press Ctrl-C to stop. In another shell:", filepath.Join(filepath.Dir(layout.CAFile), "logs"))
		text.WriteLine("  export %s=%s", identityVariable, layout.AdminIdentity)
		text.WriteLine("  holdfast cluster status")
	})
}
