package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/config/manifest"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// importBatchSize keeps one transaction from delaying other writes for long.
	importBatchSize = 5000
	// importRetryWindow outlasts a leader election.
	importRetryWindow = 5 * time.Second
	importRetryDelay  = 200 * time.Millisecond
)

func (a *application) newImportCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use: "import -f FILE.csv", Short: "Create or update identities from a CSV file", Args: cobra.NoArgs,
		Long: "Create or update identities from the columns name and attributes. The whole file is validated\n" +
			"before the first transaction. Run the command again to finish an interrupted import.",
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, _ []string) error {
			content, err := a.readInput(path)
			if err != nil {
				return err
			}
			identities, err := manifest.ParseCSV(describeInput(path), content)
			if err != nil {
				return asUsageError(err)
			}
			if manifest.MayEndWithinCell(content) {
				return newUsageError("%s: the last row has no line ending, so the file may be truncated; if it is complete, add a line ending", identities[len(identities)-1].Source)
			}
			a.warnDecomposedName(identities)
			return a.importIdentities(ctx, api, identities)
		}),
	}
	command.Flags().StringVarP(&path, "file", "f", "", "CSV `FILE`, or - for standard input")
	_ = command.MarkFlagRequired("file")
	return command
}

func (a *application) importIdentities(ctx context.Context, api *apiclient.Client, identities []*apiv1.Object) error {
	stderrFile, isFile := a.stderr.(*os.File)
	bar := progressbar.NewOptions(len(identities),
		progressbar.OptionSetWriter(a.stderr), progressbar.OptionSetDescription("Importing"),
		progressbar.OptionShowCount(), progressbar.OptionClearOnFinish(),
		progressbar.OptionSetVisibility(isFile && term.IsTerminal(int(stderrFile.Fd()))))
	if err := checkLaterBatches(ctx, api, identities); err != nil {
		return fmt.Errorf("%w\nno row was imported", err)
	}
	var report writeReport
	importedCount := 0
	for batch := range slices.Chunk(identities, importBatchSize) {
		// The first batch is not retried, so that a cluster without quorum refuses at once.
		retryDeadline := time.Now()
		if importedCount > 0 {
			retryDeadline = retryDeadline.Add(importRetryWindow)
		}
		response, err := applyWithRetries(ctx, api, &apiv1.Transaction{Puts: batch}, retryDeadline)
		if err != nil {
			_ = bar.Clear()
			advice := "run the same command again to finish"
			if errors.Is(err, apierror.Conflict) || errors.Is(err, apierror.InvalidArgument) {
				advice = "correct the cause, and then " + advice
			}
			return fmt.Errorf("%w\n%d of %d rows are confirmed; %s", err, importedCount, len(identities), advice)
		}
		report.addResponse(response)
		importedCount += len(batch)
		_ = bar.Add(len(batch))
	}
	return a.printWriteReport(report)
}

// checkLaterBatches returns the refusal of the first batch that the cluster would refuse after an earlier one has committed.
func checkLaterBatches(ctx context.Context, api *apiclient.Client, identities []*apiv1.Object) error {
	if len(identities) <= importBatchSize {
		return nil
	}
	// A dry run needs no quorum. This read refuses at once without one, and its index keeps a lagging controller from judging the batches.
	if _, err := api.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_CLUSTER_SETTINGS}, Linearizable: true}); err != nil {
		return err
	}
	for batch := range slices.Chunk(identities[importBatchSize:], importBatchSize) {
		if _, err := api.Apply(ctx, &apiv1.ApplyRequest{DryRun: true, Transaction: &apiv1.Transaction{Puts: batch}}); err != nil {
			return err
		}
	}
	return nil
}

// applyWithRetries repeats transient failures under one request ID until deadline.
func applyWithRetries(ctx context.Context, api *apiclient.Client, transaction *apiv1.Transaction, deadline time.Time) (*apiv1.ApplyResponse, error) {
	request := &apiv1.ApplyRequest{RequestId: apiclient.NewRequestID(), Transaction: transaction}
	for {
		response, err := api.Apply(ctx, request)
		transient := errors.Is(err, apierror.NoQuorum) || errors.Is(err, apierror.OutcomeUnknown) || errors.Is(err, apierror.Overloaded)
		if !transient || time.Now().After(deadline) || ctx.Err() != nil {
			return response, err
		}
		time.Sleep(importRetryDelay)
	}
}
