package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	"github.com/wirrin-logistics/holdfast/internal/config/manifest"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (a *application) newDiffCommand() *cobra.Command {
	var (
		paths               []string
		prune, failOnChange bool
	)
	command := &cobra.Command{
		Use: "diff -f FILE", Short: "Show what apply would change", Args: cobra.NoArgs,
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, _ []string) error {
			transaction, err := a.readManifests(paths, prune)
			if err != nil {
				return err
			}
			response, err := sendManifest(ctx, api, &apiv1.ApplyRequest{Transaction: transaction, DryRun: true})
			if err != nil {
				return err
			}
			changes := response.Result.GetChanges()
			if a.format == output.Table {
				err = manifest.WriteDiff(a.stdout, changes)
			} else {
				err = a.writeResult(newListing(response.Index, changes, nil), nil)
			}
			if err == nil && failOnChange && len(changes) > 0 {
				return errors.New(formatCount(len(changes), "object differs", "objects differ"))
			}
			return err
		}),
	}
	addManifestFlag(command, &paths)
	command.Flags().BoolVar(&prune, "prune", false, "include the deletions of apply --prune")
	command.Flags().BoolVar(&failOnChange, "exit-code", false, "exit with 1 if anything differs")
	return command
}

func (a *application) newValidateCommand() *cobra.Command {
	var paths []string
	command := &cobra.Command{
		Use: "validate -f FILE", Short: "Check configuration files and their assertions offline", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			transaction, err := a.readManifests(paths, false)
			if err != nil {
				return err
			}
			if err := manifest.Check(transaction); err != nil {
				return asUsageError(err)
			}
			counts := map[string]int{"object_count": len(transaction.Puts), "assertion_count": len(transaction.Assertions)}
			return a.writeSummary(counts, "%s valid and %s.",
				formatCount(len(transaction.Puts), "object is", "objects are"), formatCount(len(transaction.Assertions), "assertion holds", "assertions hold"))
		},
	}
	addManifestFlag(command, &paths)
	return command
}

func formatCount(count int, singular, plural string) string {
	if count == 1 {
		return "1 " + singular
	}
	return fmt.Sprintf("%d %s", count, plural)
}
