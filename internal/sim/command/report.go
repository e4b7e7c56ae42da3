package command

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/report"
)

func newReportCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "report DIR...",
		Short: "Check and measure the history of all of a run's shards",
		Long: "Check and measure the history under the given directories, and write report.json and report.html.\n" +
			"The exit code is 0 only if the run is not void, no check fails, and every required check ran.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			return writeReport(directories, cmp.Or(outputDirectory, directories[0]), false, command.OutOrStdout())
		},
	}
	command.Flags().StringVar(&outputDirectory, "output", "", "write the report to `DIR` (default: the first directory)")
	return command
}

func writeReport(directories []string, outputDirectory string, isBrief bool, output io.Writer) error {
	recorded, err := history.Load(directories...)
	if err != nil {
		return err
	}
	result := report.Build(recorded)
	if err := result.Save(outputDirectory); err != nil {
		return err
	}
	fmt.Fprintln(output)
	writeText := result.WriteSummary
	if isBrief {
		writeText = result.WriteBrief
	}
	if err := writeText(output); err != nil {
		return err
	}
	path := filepath.Join(outputDirectory, "report.html")
	if !result.Passed() {
		return fmt.Errorf("the verdict is %s: see %s", result.Verdict(), path)
	}
	_, err = fmt.Fprintln(output, "The full report is", path)
	return err
}
