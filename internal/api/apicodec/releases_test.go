package apicodec

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestOnlyListedProvidersReplaceKeys(t *testing.T) {
	for _, testCase := range []struct {
		header   http.Header
		expected [2]bool
	}{
		{nil, [2]bool{}},
		{http.Header{keyReplacementHeader: {""}}, [2]bool{}},
		{http.Header{keyReplacementHeader: {"1,7"}}, [2]bool{false, true}},
	} {
		provider := &apiv1.Object{Body: &apiv1.Object_OidcProvider{OidcProvider: &apiv1.OidcProvider{}}}
		transaction := &apiv1.Transaction{Puts: []*apiv1.Object{provider, provider.CloneVT()}}
		DecodeKeyReplacements(transaction, testCase.header)
		if actual := [2]bool{transaction.Puts[0].ReplacesJwks, transaction.Puts[1].ReplacesJwks}; actual != testCase.expected {
			t.Errorf("header=%v: replaces_jwks = %v, expected %v", testCase.header, actual, testCase.expected)
		}
	}
}

func TestExclusionOfOlderControllersKeepsTheContent(t *testing.T) {
	original := &apiv1.ApplyRequest{RequestId: "1", Transaction: &apiv1.Transaction{Prune: true, ExpectedIndex: 7}}
	sent, received := original.CloneVT(), &apiv1.ApplyRequest{}
	ExcludeOlderControllers(sent)
	encoded, err := proto.Marshal(sent)
	if err != nil || len(encoded) == original.SizeVT() {
		t.Fatalf("size=%d error=%v, expected a further field", len(encoded), err)
	}
	if err := CheckBinaryFields(encoded, received.ProtoReflect().Descriptor()); err != nil {
		t.Fatal(err)
	}
	if err := proto.Unmarshal(encoded, received); err != nil || !proto.Equal(received, original) {
		t.Errorf("received=%v error=%v, expected %v", received, err, original)
	}
}

func TestFallbackRequestLacksOnlyTheFieldThatThePreviousReleaseRefuses(t *testing.T) {
	request := &apiv1.ApplyRequest{RequestId: "1", Transaction: &apiv1.Transaction{Puts: []*apiv1.Object{{HasFixedAttributes: true}}}}
	expected := &apiv1.ApplyRequest{RequestId: "1", Transaction: &apiv1.Transaction{Puts: []*apiv1.Object{{}}}}
	ExcludeOlderControllers(request)
	ExcludeOlderControllers(expected)
	fallback := BuildFallbackRequest(request, errors.New("INVALID_ARGUMENT: unknown field number 17 in Object"))
	if !proto.Equal(fallback, expected) || !request.Transaction.Puts[0].HasFixedAttributes {
		t.Errorf("fallback=%v request=%v, expected %v and an unchanged request", fallback, request, expected)
	}
	for _, err := range []error{nil, errors.New("INVALID_ARGUMENT: unknown field number 17 in Identity")} {
		if fallback := BuildFallbackRequest(request, err); fallback != nil {
			t.Errorf("error=%v: fallback = %v, expected none", err, fallback)
		}
	}
}

func TestFallbackRequestLacksContentHash(t *testing.T) {
	for _, message := range []string{"unknown field number 5 in ApplyRequest", "unknown field number 17 in Object"} {
		if fallback := BuildFallbackRequest(&apiv1.ApplyRequest{RequestId: "1", ContentHash: 7}, errors.New(message)); !proto.Equal(fallback, &apiv1.ApplyRequest{RequestId: "1"}) {
			t.Errorf("error=%q: fallback = %v, expected only request_id", message, fallback)
		}
	}
}

func TestFallbackRequestLacksNarrowConditionAndKeepsItsHash(t *testing.T) {
	request := &apiv1.ApplyRequest{Transaction: &apiv1.Transaction{ExpectedIndex: 7, HasNarrowCondition: true}}
	fallback := BuildFallbackRequest(request, errors.New("unknown field number 15 in Transaction"))
	if !proto.Equal(fallback.GetTransaction(), &apiv1.Transaction{ExpectedIndex: 7}) {
		t.Fatalf("fallback = %v, expected only expected_index", fallback)
	}
	expected, requestError := HashTransaction(request.Transaction)
	actual, fallbackError := HashTransaction(fallback.Transaction)
	if err := errors.Join(requestError, fallbackError); err != nil || actual != expected {
		t.Errorf("hash=%x error=%v, expected hash=%x", actual, err, expected)
	}
}

func TestRefusalOfVoterPlacementNamesTheOlderController(t *testing.T) {
	refusal := errors.New("unmarshal message: unknown field number 9 in ClusterSettings")
	if err := ExplainOlderController(refusal, "10.0.3.1:7443"); !errors.Is(err, apierror.Conflict) || !strings.Contains(err.Error(), "10.0.3.1:7443 runs v0.4.1") {
		t.Errorf("error = %v, expected CONFLICT with the address and the release", err)
	}
}
