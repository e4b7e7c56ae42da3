package command

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/sim/check"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
)

const (
	localBasePort = 20000
	// localSkew covers the scheduling delays between the processes of one machine.
	localSkew = 20 * time.Millisecond
)

func newRunCommand() *cobra.Command {
	var setUpTimeout time.Duration
	var isBrief bool
	spec := process.Spec{Layout: plan.LayoutOptions{ShardCount: 1}, BasePort: localBasePort, Skew: localSkew, StartWhenReady: true}
	command := &cobra.Command{
		Use:   "run SCENARIO.yaml --output DIR",
		Short: "Run a scenario on this machine, and report on it",
		Long: "Run a scenario on this machine, and write history/, logs/, report.json and report.html.\n" +
			"The exit code is 0 only if the run is not void, no check fails, and every required check ran.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			spec.ListenHost = drawLoopbackAddress()
			spec.Hosts, spec.LatestStart = []string{spec.ListenHost}, time.Now().Add(setUpTimeout).Round(0)
			deployment, err := loadDeployment(spec, arguments[0])
			if err != nil {
				return err
			}
			if err := runShard(command.Context(), deployment.Spec, 0, command.OutOrStdout()); err != nil {
				return err
			}
			return writeReport([]string{spec.OutputDirectory}, spec.OutputDirectory, isBrief, command.OutOrStdout())
		},
	}
	addPlanFlags(command, &spec)
	addRunFlags(command, &spec)
	addLeakFlag(command, &spec, check.LeakLimit)
	command.Flags().DurationVar(&setUpTimeout, "setup-timeout", 10*time.Minute, "give up if set-up takes longer than this")
	command.Flags().BoolVar(&isBrief, "brief", false, "print the outcome in sentences, without tables and targets")
	return command
}

// drawLoopbackAddress gives the run an address of its own, so that runs on one
// machine can use the same ports. Only Linux routes all of 127.0.0.0/8.
func drawLoopbackAddress() string {
	if runtime.GOOS != "linux" {
		return "127.0.0.1"
	}
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}
