package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	"github.com/wirrin-logistics/holdfast/internal/config/manifest"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const regionWarning = "Warning: no controller in a second region has confirmed this write."

// warningTimeout bounds the search for warnings after a write.
const warningTimeout = 3 * time.Second

// writeReport is the output of every command that commits transactions.
type writeReport struct {
	Index          uint64   `json:"index"`
	RegionDurable  bool     `json:"region_durable"`
	DryRun         bool     `json:"dry_run,omitempty"`
	CreatedCount   uint32   `json:"created_count"`
	UpdatedCount   uint32   `json:"updated_count"`
	DeletedCount   uint32   `json:"deleted_count"`
	UnchangedCount uint32   `json:"unchanged_count"`
	Warnings       []string `json:"warnings,omitempty"`
}

// addResponse accumulates one transaction. A region-durable write implies that
// all earlier ones are, so the latest decides.
func (r *writeReport) addResponse(response *apiv1.ApplyResponse) {
	r.Index, r.RegionDurable = response.Index, response.RegionDurable
	r.CreatedCount += response.Result.GetCreatedCount()
	r.UpdatedCount += response.Result.GetUpdatedCount()
	r.DeletedCount += response.Result.GetDeletedCount()
	r.UnchangedCount += response.Result.GetUnchangedCount()
}

func (a *application) printWriteReport(report writeReport) error {
	return a.writeResult(report, func(text *output.Text) {
		counts := fmt.Sprintf("%d created, %d updated, %d deleted, %d unchanged", report.CreatedCount, report.UpdatedCount, report.DeletedCount, report.UnchangedCount)
		if report.DryRun {
			text.WriteLine("Dry run at index %d: %s. Nothing was written.", report.Index, counts)
		} else {
			text.WriteLine("Committed at index %d: %s.", report.Index, counts)
		}
		if !report.DryRun && !report.RegionDurable {
			text.WriteLine(regionWarning)
		}
		for _, warning := range report.Warnings {
			text.WriteLine("Warning: %s.", warning)
		}
	})
}

// sendTransaction is api.Apply for a transaction whose sources use aliases.
func sendTransaction(ctx context.Context, api *apiclient.Client, request *apiv1.ApplyRequest, aliases manifest.FileAliases) (*apiv1.ApplyResponse, error) {
	if !request.DryRun && request.RequestId == "" {
		request.RequestId = apiclient.NewRequestID()
	}
	response, err := api.Apply(ctx, request)
	if err == nil {
		return response, nil
	}
	message := err.Error()
	err = aliases.ExpandError(err)
	// The cluster stores a refusal with its aliases, and resolve prints it.
	if !request.DryRun && (errors.Is(err, apierror.OutcomeUnknown) || err.Error() != message) {
		api.SaveFileAliases(request.RequestId, aliases)
	}
	return nil, err
}

func (a *application) applyAndPrint(ctx context.Context, api *apiclient.Client, request *apiv1.ApplyRequest) error {
	response, err := sendManifest(ctx, api, request)
	if err != nil {
		return err
	}
	report := writeReport{DryRun: request.DryRun}
	report.addResponse(response)
	report.Warnings = response.Warnings
	if !request.DryRun && report.CreatedCount+report.UpdatedCount+report.UnchangedCount > 0 {
		if report.Warnings, err = fetchTieWarnings(ctx, api); err != nil {
			a.newLogger().Warn("the write is committed, but was not checked for services that cover an address equally: see holdfast cluster status", "error", err)
		}
	}
	return a.printWriteReport(report)
}

// fetchTieWarnings makes an empty dry run. The search is no part of a write, whose acknowledgment it would delay.
func fetchTieWarnings(ctx context.Context, api *apiclient.Client) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, api.ScaleTimeout(warningTimeout))
	defer cancel()
	response, err := api.Apply(ctx, &apiv1.ApplyRequest{DryRun: true, Transaction: &apiv1.Transaction{}})
	return response.GetWarnings(), err
}

func addRequestIDFlag(command *cobra.Command, requestID *string) {
	command.Flags().StringVar(requestID, "request-id", "", "idempotency key: a retry with the same `ID` and content returns the first result (default random)")
}

func (a *application) newApplyCommand() *cobra.Command {
	var (
		paths         []string
		prune         bool
		expectedIndex uint64
		request       apiv1.ApplyRequest
	)
	command := &cobra.Command{
		Use: "apply -f FILE", Short: "Create or replace objects in one atomic transaction", Args: cobra.NoArgs,
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, _ []string) (err error) {
			if request.Transaction, err = a.readManifests(paths, prune); err != nil {
				return err
			}
			request.Transaction.ExpectedIndex = expectedIndex
			return a.applyAndPrint(ctx, api, &request)
		}),
	}
	addManifestFlag(command, &paths)
	addRequestIDFlag(command, &request.RequestId)
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "check the transaction and change nothing")
	command.Flags().BoolVar(&prune, "prune", false, "also delete the objects that the files omit")
	command.Flags().Uint64Var(&expectedIndex, "expected-index", 0, "fail if the configuration changed after `INDEX`")
	return command
}

func (a *application) newDeleteCommand() *cobra.Command {
	var request apiv1.ApplyRequest
	command := &cobra.Command{
		Use: "delete KIND NAME", Short: "Delete an object and every reference to it", Args: cobra.ExactArgs(2),
		ValidArgsFunction: completeKind,
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, arguments []string) error {
			kind, err := findKind(arguments[0])
			if err != nil {
				return err
			}
			if kind.stored == apiv1.Kind_KIND_UNSPECIFIED {
				return newUsageError("%s are runtime state and cannot be deleted", kind.plural)
			}
			reference := &apiv1.Reference{Kind: kind.stored, Name: arguments[1]}
			request.Transaction = &apiv1.Transaction{Deletes: []*apiv1.Reference{reference}}
			return a.applyAndPrint(ctx, api, &request)
		}),
	}
	addRequestIDFlag(command, &request.RequestId)
	return command
}

func (a *application) newResolveCommand() *cobra.Command {
	return &cobra.Command{
		Use: "resolve REQUEST_ID", Short: "Learn the outcome of a write that ended with OUTCOME_UNKNOWN", Args: cobra.ExactArgs(1),
		Long: "Learn the outcome of a write. If it has not applied, commit an abort, which only a forced recovery can undo. Requires quorum.",
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, arguments []string) error {
			aliases := manifest.FileAliases(api.GetFileAliases(arguments[0]))
			response, err := api.ResolveRequest(ctx, arguments[0])
			if err != nil {
				return err
			}
			if response.Error != nil {
				response.Error = apierror.ToProto(aliases.ExpandError(apierror.FromProto(response.Error)))
			}
			if response.UnknownReason != "" {
				return apierror.New(apierror.OutcomeUnknown, "request_id=%s is now aborted, but whether it applied earlier is unknown: %s", arguments[0], response.UnknownReason)
			}
			return a.writeResult(output.SparseObject{response}, func(text *output.Text) {
				const refusal = "Not applied, and only a forced recovery could still apply it"
				switch {
				case response.Applied:
					text.WriteLine("Applied at index %d.", response.Index)
				case response.Error != nil:
					text.WriteLine("%s: %v", refusal, apierror.FromProto(response.Error))
				default:
					text.WriteLine("%s.", refusal)
				}
				if response.RegionDurable != nil && !*response.RegionDurable {
					text.WriteLine(regionWarning)
				}
			})
		}),
	}
}
