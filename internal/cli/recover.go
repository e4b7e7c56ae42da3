package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (a *application) newRecoverCommand() *cobra.Command {
	var (
		request       apiv1.RecoverRequest
		dataDirectory string
		confirmed     bool
	)
	command := &cobra.Command{
		Use: "recover --data-dir DIR --survivors NAME,... (--dry-run | --confirm)", Short: "Form a new quorum from the surviving controllers", Args: cobra.NoArgs,
		Long: "Form a new quorum from the surviving controllers. Run it once, on the host of a running survivor.\n" +
			"--confirm attests that every other controller is off. A write that no survivor holds is lost.",
		RunE: func(command *cobra.Command, _ []string) error {
			if !confirmed && !request.DryRun {
				return newUsageError("forced recovery can lose writes: preview it with --dry-run, then pass --confirm to attest that every other controller is off")
			}
			response, err := apiclient.Recover(command.Context(), dataDirectory, &request)
			if err != nil {
				return err
			}
			return a.writeResult(output.Object{response}, func(text *output.Text) { writeRecovery(text, response, request.DryRun) })
		},
	}
	addRequiredString(command, &dataDirectory, "data-dir", "data `DIR` of a running survivor")
	command.Flags().StringSliceVar(&request.Survivors, "survivors", nil, "`NAMES` of all remaining controllers")
	_ = command.MarkFlagRequired("survivors")
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "show what would be adopted and change nothing")
	command.Flags().BoolVar(&request.IgnoreRouters, "ignore-routers", false, "recover although a router reports a controller that has quorum")
	command.Flags().BoolVar(&confirmed, "confirm", false, "attest that every other controller is off, and recover")
	return command
}

func writeRecovery(text *output.Text, response *apiv1.RecoverResponse, dryRun bool) {
	text.WriteLine("Cluster epoch:       %d", response.ClusterEpoch)
	text.WriteLine("Adopted log:         %s, through index %d", response.AdoptedFrom, response.LastAdoptedIndex)
	if response.LastWriteIndex == 0 {
		text.WriteLine("Last adopted write:  none since the last snapshot")
	} else {
		text.WriteLine("Last adopted write:  index %d, request ID %q, at %s", response.LastWriteIndex, response.LastWriteRequestId, formatTime(response.LastWriteTimeMs))
	}
	text.WriteLine("Uncommitted writes:  %d adopted", response.UncommittedWriteCount)
	text.WriteLine("No longer voting:    %s", strings.Join(response.Removed, ", "))
	for _, name := range response.ReachableRemoved {
		text.WriteLine("Warning: %s is running and reachable, but is not named in --survivors", name)
	}
	if dryRun {
		text.WriteLine("Dry run: nothing changed. Replace --dry-run with --confirm to recover.")
	} else {
		text.WriteLine("Recovered. Restart each excluded controller with an empty data directory, or replace it with cluster remove and cluster add.")
	}
}
