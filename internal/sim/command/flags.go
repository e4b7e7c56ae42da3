package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/supervisor"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
)

// maxScenarioSize is far above any real scenario, in bytes.
const maxScenarioSize = 1 << 20

func addPlanFlags(command *cobra.Command, spec *process.Spec) {
	command.Flags().Float64Var(&spec.Scale, "scale", 1, "multiply populations and rates by `F`")
	command.Flags().Uint64Var(&spec.Seed, "seed", 1, "derive the topology, keys, arrivals and faults from `N`")
}

func addPlacementFlags(command *cobra.Command, spec *process.Spec) {
	command.Flags().BoolVar(&spec.Layout.DedicatedControllers, "dedicated-controllers", false, "give each controller a shard of its own, starting at shard 0")
	command.Flags().BoolVar(&spec.Layout.ByRegion, "by-region", false, "keep each shard within one region")
}

// addRunFlags adds the flags that run and worker share.
func addRunFlags(command *cobra.Command, spec *process.Spec) {
	flags := command.Flags()
	flags.StringVar(&spec.OutputDirectory, "output", "", "write the history and the logs to `DIR` (required)")
	flags.StringVar(&spec.DataDirectory, "data-dir", "", "keep the nodes' data under `DIR` during the run (default: the temporary directory)")
	flags.BoolVar(&spec.Profile, "profile", false, "write a CPU profile of every process for each window, and a heap profile")
	flags.BoolVar(&spec.Verbose, "verbose", false, "log at debug level, with no rate limit")
	flags.StringToIntVar(&spec.PinnedCounts, "pin", nil, "give a role processors of its own in each region, or in one: `ROLE[/REGION]=COUNT`,...")
	flags.Var((*ticketCacheValue)(&spec.IsTicketCacheOff), "ticket-cache", "with off, routers ask a controller for every circuit")
	_ = command.MarkFlagRequired("output")
}

// ticketCacheValue is a pflag.Value that is true for "off".
type ticketCacheValue bool

func (v *ticketCacheValue) Set(text string) error {
	if text != "on" && text != "off" {
		return errors.New("expected on or off")
	}
	*v = text == "off"
	return nil
}

func (v *ticketCacheValue) Type() string { return "on|off" }

func (v *ticketCacheValue) String() string {
	if *v {
		return "off"
	}
	return "on"
}

func addLeakFlag(command *cobra.Command, spec *process.Spec, defaultTimeout time.Duration) {
	command.Flags().DurationVar(&spec.LeakTimeout, "leak-timeout", defaultTimeout,
		"after the run, close every stream and wait this long for the nodes to release their circuits; 0 skips this")
}

// loadDeployment completes spec with the scenario at path, and validates all of it.
func loadDeployment(spec process.Spec, path string) (*process.Deployment, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, inputError{err}
	}
	defer file.Close()
	if spec.Scenario, err = io.ReadAll(io.LimitReader(file, maxScenarioSize+1)); err != nil {
		return nil, inputError{err}
	}
	if len(spec.Scenario) > maxScenarioSize {
		return nil, inputError{fmt.Errorf("%s is larger than %d bytes", path, maxScenarioSize)}
	}
	deployment, err := process.NewDeployment(spec)
	if err == nil {
		_, err = timeline.NewResolver(deployment.Plan)
	}
	if err != nil {
		return nil, inputError{fmt.Errorf("%s: %w", path, err)}
	}
	return deployment, nil
}

// runShard runs one shard with a data directory of its own, which it then removes.
func runShard(ctx context.Context, spec process.Spec, shard int, output io.Writer) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if _, err := os.Stat(spec.HistoryDirectory()); err == nil {
		return inputError{fmt.Errorf("--output %s already holds a run", spec.OutputDirectory)}
	}
	if spec.DataDirectory, err = os.MkdirTemp(spec.DataDirectory, "holdfast-sim-"); err != nil {
		return err
	}
	if spec.OutputDirectory, err = filepath.Abs(spec.OutputDirectory); err == nil {
		err = supervisor.Run(ctx, supervisor.Options{Spec: spec, Shard: shard, ChildCommand: []string{executable, childCommandName}, Output: output})
	}
	return errors.Join(err, os.RemoveAll(spec.DataDirectory))
}
