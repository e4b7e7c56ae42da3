package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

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

func fitsOneRequest(transaction *apiv1.Transaction) bool {
	return countOperations(transaction)+len(transaction.Deletes) <= store.MaxOperations && transaction.SizeVT() <= apicodec.MaxApplyRequestSize-requestOverhead
}

// sendManifest is sendTransaction. If the transaction is too large, it sends only the differences, still as one
// transaction, on condition that the configuration is the one that they were computed from.
func sendManifest(ctx context.Context, api *apiclient.Client, request *apiv1.ApplyRequest) (*apiv1.ApplyResponse, error) {
	aliases := manifest.ShortenSources(request.Transaction)
	if fitsOneRequest(request.Transaction) {
		return sendTransaction(ctx, api, request, aliases)
	}
	// Another attempt has other content, so it needs another request ID.
	mayRepeat := !request.DryRun && request.RequestId == "" && request.Transaction.ExpectedIndex == 0
	for reductionCount := 1; ; reductionCount++ {
		reduced, omittedCount, err := reduceManifest(ctx, api, request)
		if err != nil {
			return nil, aliases.ExpandError(err)
		}
		response, err := sendTransaction(ctx, api, &apiv1.ApplyRequest{RequestId: request.RequestId, DryRun: request.DryRun, Transaction: reduced}, aliases)
		if response.GetResult() != nil {
			response.Result.UnchangedCount += uint32(omittedCount)
		}
		if !mayRepeat || !errors.Is(err, apierror.Conflict) {
			return response, err
		}
		if reductionCount == maxReductionCount {
			return nil, fmt.Errorf("%w; this was the last of %d attempts to send only the differences, which needs a pause in other writes", err, reductionCount)
		}
	}
}

func reduceManifest(ctx context.Context, api *apiclient.Client, request *apiv1.ApplyRequest) (reduced *apiv1.Transaction, omittedCount int, err error) {
	reduction, err := manifest.NewReduction(request.Transaction)
	if err != nil {
		return nil, 0, err
	}
	var index uint64
	err = api.VisitPages(ctx, &apiv1.ListRequest{Kinds: reduction.ListKinds(), Linearizable: !request.DryRun}, func(page *apiv1.ListResponse) error {
		index = page.Index
		reduction.AddStored(page.Objects)
		return nil
	})
	if err != nil {
		return nil, 0, err
	}
	if expectedIndex := request.Transaction.ExpectedIndex; !request.DryRun && expectedIndex > index {
		return nil, 0, apierror.New(apierror.Conflict, "expected_index=%d is greater than index=%d", expectedIndex, index)
	}
	if reduced, omittedCount, err = reduction.Finish(); err != nil {
		return nil, 0, err
	}
	if !fitsOneRequest(reduced) {
		return nil, 0, apierror.New(apierror.InvalidArgument, "without %d unchanged identities the transaction has operation_count=%d and %d bytes, expected at most %d and %d",
			omittedCount, countOperations(reduced)+len(reduced.Deletes), reduced.SizeVT(), store.MaxOperations, apicodec.MaxApplyRequestSize-requestOverhead)
	}
	// A condition on an earlier index implies that on index.
	if reduced.ExpectedIndex = request.Transaction.ExpectedIndex; !request.DryRun {
		reduced.ExpectedIndex = cmp.Or(reduced.ExpectedIndex, index)
	}
	return reduced, omittedCount, nil
}
