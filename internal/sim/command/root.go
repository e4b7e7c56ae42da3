// Package command is the command line of holdfast-sim.
package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/sim/bench"
	"github.com/wirrin-logistics/holdfast/internal/sim/linkbench"
)

const (
	exitFailure = 1
	exitUsage   = 2
)

// inputError is an invalid argument or scenario.
type inputError struct{ error }

func (e inputError) Unwrap() error { return e.error }

// Execute runs the command line, and returns the exit code.
func Execute(arguments []string, output, errorOutput io.Writer) int {
	isParsed := false
	root := &cobra.Command{
		Use:           "holdfast-sim",
		Short:         "Run scenarios and benchmarks against real Holdfast nodes",
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			err := command.ValidateRequiredFlags()
			isParsed = err == nil
			return err
		},
	}
	benchmarks := bench.NewCommand()
	benchmarks.AddCommand(linkbench.NewCommands()...)
	root.AddCommand(newRunCommand(), newWorkerCommand(), newPlanCommand(), newReportCommand(), newChildCommand(), benchmarks)
	root.SetArgs(arguments)
	root.SetOut(output)
	root.SetErr(errorOutput)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(errorOutput, "holdfast-sim:", err)
	if _, isInput := errors.AsType[inputError](err); isInput || !isParsed {
		return exitUsage
	}
	return exitFailure
}
