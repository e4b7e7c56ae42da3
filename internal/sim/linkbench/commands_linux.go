package linkbench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	"github.com/wirrin-logistics/holdfast/internal/sim/testbed"
)

// NewCommands returns the subcommands of "bench".
func NewCommands() []*cobra.Command {
	return []*cobra.Command{newLinkCommand(), newIsolationCommand(), newOverloadCommand(), newForwardCommand(), newFloodCommand(), newTargetCommand(), newResidentsCommand(), newThrottleCommand()}
}

// commonOptions are the flags of every benchmark in this package.
type commonOptions struct {
	executable    string
	duration      time.Duration
	parallelCount int
	logDirectory  string
	format        output.Format
}

func (o *commonOptions) addFlags(command *cobra.Command) {
	o.format = output.Table
	flags := command.Flags()
	flags.StringVar(&o.executable, "holdfast", "", "the holdfast `EXECUTABLE` to measure (default: the one beside holdfast-sim)")
	flags.DurationVar(&o.duration, "duration", 10*time.Second, "length of each measurement")
	flags.IntVar(&o.parallelCount, "parallel", 1, "cases that run at once, each in namespaces of its own")
	flags.StringVar(&o.logDirectory, "logs", "", "save each case's logs under `DIR`")
	flags.VarP(&o.format, "output", "o", "output format")
}

// validate also makes executable absolute.
func (o *commonOptions) validate() error {
	if o.duration < time.Second || o.duration > time.Hour {
		return fmt.Errorf("--duration=%s must be between 1s and 1h", o.duration)
	}
	if o.parallelCount < 1 {
		return fmt.Errorf("--parallel=%d must be at least 1", o.parallelCount)
	}
	if o.executable == "" {
		simulator, err := os.Executable()
		if err != nil {
			return err
		}
		o.executable = filepath.Join(filepath.Dir(simulator), "holdfast")
	}
	path, err := exec.LookPath(o.executable)
	if err != nil {
		return fmt.Errorf("--holdfast: %w", err)
	}
	o.executable, err = filepath.Abs(path)
	return err
}

// measureCases runs measure for each case in a new testbed, and returns the results in the order of cases.
func measureCases[Case fmt.Stringer, Result any](command *cobra.Command, options *commonOptions, cases []Case,
	measure func(context.Context, *testbed.Testbed, Case) (Result, error),
) ([]Result, error) {
	results := make([]Result, len(cases))
	group, ctx := errgroup.WithContext(command.Context())
	group.SetLimit(options.parallelCount)
	for index, measured := range cases {
		group.Go(func() error {
			bed, err := testbed.New()
			if err != nil {
				return err
			}
			defer bed.Close()
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			results[index], err = measure(ctx, bed, measured)
			if options.logDirectory != "" {
				err = errors.Join(err, bed.SaveLogs(filepath.Join(options.logDirectory, measured.String())))
			}
			if err != nil {
				return fmt.Errorf("case %s: %w", measured, err)
			}
			command.PrintErrln("measured", measured)
			return nil
		})
	}
	return results, group.Wait()
}

func checkChoices(flag string, values []string, choices ...string) error {
	for _, value := range values {
		if !slices.Contains(choices, value) {
			return fmt.Errorf("--%s=%q must be one of %v", flag, value, choices)
		}
	}
	return nil
}

func checkRange[Number int | float64 | time.Duration](flag string, values []Number, minimum, maximum Number) error {
	for _, value := range values {
		if isInRange := value >= minimum && value <= maximum; !isInRange {
			return fmt.Errorf("--%s=%v must be between %v and %v", flag, value, minimum, maximum)
		}
	}
	return nil
}

// formatMisses returns a table cell for the parts of a target that were missed.
func formatMisses(misses []string) []string {
	if len(misses) == 0 {
		return []string{"none"}
	}
	return misses
}
