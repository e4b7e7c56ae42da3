package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
)

func (a *application) newTrustDiskCommand() *cobra.Command {
	var dataDirectory string
	command := &cobra.Command{
		Use: "trust-disk --data-dir DIR", Short: "Let a restarted controller vote although too few peers are up to verify its disk", Args: cobra.NoArgs,
		Long: "Let a restarted controller vote although too few peers are up to verify its disk. Run it on that controller's host.\n" +
			"It attests that the data directory was not restored from a copy. If it was, acknowledged writes can be lost.",
		RunE: func(command *cobra.Command, _ []string) error {
			response, err := apiclient.TrustDisk(command.Context(), dataDirectory)
			if err != nil {
				return err
			}
			if !response.Changed {
				return a.writeSummary(output.Object{response}, "The controller does not wait for a witness. Nothing changed.")
			}
			return a.writeSummary(output.Object{response}, "The disk is trusted. The controller votes once a majority is up.")
		},
	}
	addRequiredString(command, &dataDirectory, "data-dir", "data `DIR` of the running controller")
	return command
}

func (a *application) newStepTimeCommand() *cobra.Command {
	var dryRun bool
	command := &cobra.Command{
		Use: "step-time [--dry-run]", Short: "Step cluster time forward to the controllers' wall clocks", Args: cobra.NoArgs,
		Long: "Step cluster time forward to the median of the controllers' wall clocks. Every controller must be reachable, and a majority\n" +
			"of their clocks and this machine's must agree. Sessions and enrollment tokens expire earlier by the size of the step.",
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, _ []string) error {
			response, err := api.StepTime(ctx, dryRun)
			if err != nil {
				return err
			}
			step, target := time.Duration(response.StepMs)*time.Millisecond, formatTime(response.ClusterTimeMs)
			switch {
			case step == 0:
				return a.writeSummary(output.Object{response}, "Cluster time is within 1s of the wall clocks. Nothing changed.")
			case dryRun:
				return a.writeSummary(output.Object{response}, "Dry run: cluster time would step forward by %s, to %s.", step, target)
			default:
				return a.writeSummary(output.Object{response}, "Cluster time stepped forward by %s, to %s.", step, target)
			}
		}),
	}
	command.Flags().BoolVar(&dryRun, "dry-run", false, "show the step and change nothing")
	return command
}
