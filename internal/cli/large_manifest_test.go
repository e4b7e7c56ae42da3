package cli

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// NO_QUORUM would promise that the request never applies.
func TestRepeatOfLargeApplyWithoutQuorumKeepsOutcomeUnknown(t *testing.T) {
	f := &fakeController{writeError: apierror.OutcomeUnknown, listError: apierror.NoQuorum}
	f.startServer(t)
	f.runUntilOutput("OUTCOME_UNKNOWN", "delete", "service", "wms", "--request-id", "sent")
	api := requireValue(apiclient.Open(f.identityFile, apiclient.Options{}))
	defer api.Close()
	large := store.Put(&apiv1.Identity{Name: "large", Attributes: []string{strings.Repeat("a", apicodec.MaxApplyRequestSize)}})
	for requestID, isUnknown := range map[string]bool{"sent": true, "new": false} {
		_, err := sendManifest(t.Context(), api, &apiv1.ApplyRequest{RequestId: requestID, Transaction: large})
		if err == nil || errors.Is(err, apierror.OutcomeUnknown) != isUnknown {
			t.Errorf("request_id=%s: error = %v, expected is_outcome_unknown=%t", requestID, err, isUnknown)
		}
	}
}

func TestTransactionWithTooManyListElementsNeedsAReduction(t *testing.T) {
	identity := store.NewObject(&apiv1.Identity{Name: "scanner", Attributes: slices.Repeat([]string{"a"}, 20)})
	for identityCount, expectsError := range map[int]bool{280_000: false, 290_000: true} {
		err := checkRequestLimits(&apiv1.Transaction{Puts: slices.Repeat([]*apiv1.Object{identity}, identityCount)})
		if (err != nil) != expectsError {
			t.Errorf("identity_count=%d: error = %v, expected one: %t", identityCount, err, expectsError)
		}
	}
}
