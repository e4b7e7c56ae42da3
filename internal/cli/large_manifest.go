package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/config/manifest"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// maxReductionCount bounds the comparisons of a large manifest with a configuration that keeps changing.
	maxReductionCount = 4
	// requestOverhead exceeds what an ApplyRequest adds to its transaction.
	requestOverhead = 1 << 10
)

// checkRequestLimits returns why a controller would refuse transaction as too large.
func checkRequestLimits(transaction *apiv1.Transaction) error {
	const maxSize = apicodec.MaxApplyRequestSize - requestOverhead
	if count, size := countOperations(transaction)+len(transaction.Deletes), transaction.SizeVT(); count > store.MaxOperations || size > maxSize {
		return fmt.Errorf("the transaction has operation_count=%d and %d bytes, expected at most %d and %d", count, size, store.MaxOperations, maxSize)
	}
	request := &apiv1.ApplyRequest{Transaction: transaction}
	content, err := request.MarshalVT()
	if err != nil {
		return err
	}
	return apicodec.CheckBinaryFields(content, request.ProtoReflect().Descriptor())
}

// sendManifest is sendTransaction. If the transaction is too large, it sends only the differences, still as one
// transaction, on condition that the configuration is the one that they were computed from.
func sendManifest(ctx context.Context, api *apiclient.Client, request *apiv1.ApplyRequest) (*apiv1.ApplyResponse, error) {
	if request.DryRun {
		// A stale controller would omit from a preview the deletions of newer objects.
		api.ObserveNewestIndex(ctx)
	}
	aliases := manifest.ShortenSources(request.Transaction)
	if checkRequestLimits(request.Transaction) == nil {
		return sendTransaction(ctx, api, request, aliases)
	}
	contentHash, err := apicodec.HashTransaction(request.Transaction)
	if err != nil {
		return nil, err
	}
	// A refusal is the final outcome of its request ID, so another attempt needs another.
	mayRepeat := !request.DryRun && request.RequestId == "" && request.Transaction.ExpectedIndex == 0
	for reductionCount := 1; ; reductionCount++ {
		response, err := sendDifferences(ctx, api, request, contentHash, aliases)
		if !mayRepeat || !errors.Is(err, apierror.Conflict) {
			return response, err
		}
		if reductionCount == maxReductionCount {
			return nil, fmt.Errorf("%w; this was the last of %d attempts to send only the differences, which needs a pause in other writes", err, reductionCount)
		}
	}
}

// sendDifferences makes one attempt of sendManifest. contentHash identifies the whole manifest, because a repeat finds other differences.
func sendDifferences(ctx context.Context, api *apiclient.Client, request *apiv1.ApplyRequest, contentHash uint64, aliases manifest.FileAliases) (*apiv1.ApplyResponse, error) {
	reduction, index, err := compareWithCluster(ctx, api, request)
	if err != nil {
		return nil, api.ReportUnsent(request.RequestId, aliases.ExpandError(err))
	}
	reduced, omittedCount, refusal := finishReduction(reduction, index, request)
	if refusal = aliases.ExpandError(refusal); refusal != nil {
		if request.DryRun || request.RequestId == "" {
			return nil, refusal
		}
		// An earlier attempt may have committed. This transaction never applies, and returns the result of that one.
		reduced = &apiv1.Transaction{ExpectedIndex: math.MaxUint64}
	}
	response, err := sendTransaction(ctx, api, &apiv1.ApplyRequest{RequestId: request.RequestId, DryRun: request.DryRun, Transaction: reduced, ContentHash: contentHash}, aliases)
	switch result := response.GetResult(); {
	case refusal != nil && apicodec.IsCommittedOutcome(err):
		return nil, refusal
	case result == nil:
	case request.DryRun || response.Index > index:
		result.UnchangedCount += uint32(omittedCount)
	default:
		// The result is that of an earlier attempt, which omitted other identities.
		result.UnchangedCount = uint32(max(0, len(request.Transaction.Puts)-int(result.CreatedCount+result.UpdatedCount)))
	}
	return response, err
}

// compareWithCluster returns a Reduction that has seen the snapshot at index.
func compareWithCluster(ctx context.Context, api *apiclient.Client, request *apiv1.ApplyRequest) (reduction *manifest.Reduction, index uint64, err error) {
	if reduction, err = manifest.NewReduction(request.Transaction); err != nil {
		return nil, 0, err
	}
	err = api.VisitPages(ctx, &apiv1.ListRequest{Kinds: reduction.ListKinds(), Linearizable: !request.DryRun}, func(page *apiv1.ListResponse) error {
		index = page.Index
		reduction.AddStored(page.Objects)
		return nil
	})
	return reduction, index, err
}

func finishReduction(reduction *manifest.Reduction, index uint64, request *apiv1.ApplyRequest) (reduced *apiv1.Transaction, omittedCount int, err error) {
	if expectedIndex := request.Transaction.ExpectedIndex; !request.DryRun && expectedIndex > index {
		return nil, 0, apierror.New(apierror.Conflict, "expected_index=%d is greater than index=%d", expectedIndex, index)
	}
	if reduced, omittedCount, err = reduction.Finish(); err != nil {
		return nil, 0, err
	}
	if err := checkRequestLimits(reduced); err != nil {
		return nil, 0, apierror.New(apierror.InvalidArgument, "without %d unchanged identities %v", omittedCount, err)
	}
	// A condition on an earlier index implies that on index.
	if reduced.ExpectedIndex = request.Transaction.ExpectedIndex; !request.DryRun {
		reduced.ExpectedIndex = cmp.Or(reduced.ExpectedIndex, index)
	}
	return reduced, omittedCount, nil
}
