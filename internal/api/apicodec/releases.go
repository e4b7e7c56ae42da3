package apicodec

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// keyReplacementHeader lists the indexes of an Apply request's puts that have replaces_jwks,
// separated by commas. A command of v0.4.1 sends it in place of that field.
const keyReplacementHeader = "Holdfast-Replaces-Jwks"

// DecodeKeyReplacements sets replaces_jwks of the providers that header lists.
func DecodeKeyReplacements(transaction *apiv1.Transaction, header http.Header) {
	indexes := strings.Split(strings.Join(header.Values(keyReplacementHeader), ","), ",")
	for index, object := range transaction.Puts {
		if object.GetOidcProvider() != nil && slices.Contains(indexes, strconv.Itoa(index)) {
			object.ReplacesJwks = true
		}
	}
}

func findFieldNumber(message proto.Message, name string) protowire.Number {
	return message.ProtoReflect().Descriptor().Fields().ByTextName(name).Number()
}

// ExcludeOlderControllers makes a controller older than v0.4.1 refuse the write in request. It encodes guard_count=0,
// which is an unknown field to such a controller, and leaves the content the same at any other. That needs no round trip.
func ExcludeOlderControllers(request *apiv1.ApplyRequest) {
	if request.DryRun || request.Transaction == nil {
		return
	}
	guardCount := protowire.AppendVarint(protowire.AppendTag(nil, findFieldNumber(request.Transaction, "guard_count"), protowire.VarintType), 0)
	// Concatenated messages merge.
	request.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, findFieldNumber(request, "transaction"), protowire.BytesType), guardCount))
}

// BuildFallbackRequest returns request without has_fixed_attributes, content_hash and has_narrow_condition if err is the refusal of one by
// a controller of v0.4.1, which gives every put the meaning of the first. Otherwise it returns nil.
func BuildFallbackRequest(request *apiv1.ApplyRequest, err error) *apiv1.ApplyRequest {
	if !isUnknownFieldError(err, &apiv1.Object{}, "has_fixed_attributes") && !isUnknownFieldError(err, request, "content_hash") &&
		!isUnknownFieldError(err, &apiv1.Transaction{}, "has_narrow_condition") {
		return nil
	}
	fallback := request.CloneVT()
	fallback.ContentHash = 0
	if fallback.Transaction != nil {
		fallback.Transaction.HasNarrowCondition = false
	}
	for _, object := range fallback.GetTransaction().GetPuts() {
		object.HasFixedAttributes = false
	}
	return fallback
}

func isUnknownFieldError(err error, message proto.Message, name string) bool {
	if err == nil {
		return false
	}
	return strings.Contains(err.Error(), describeUnknownField(message.ProtoReflect().Descriptor().Name(), findFieldNumber(message, name)))
}

// ExplainOlderController returns err, or a clearer error if the controller at address has refused
// voter_placement or the field of ExcludeOlderControllers.
func ExplainOlderController(err error, address string) error {
	if isUnknownFieldError(err, &apiv1.ClusterSettings{}, "voter_placement") {
		return apierror.New(apierror.Conflict, "controller %s runs v0.4.1, which has no voter_placement: upgrade every controller first, or omit the field", address)
	}
	if !isUnknownFieldError(err, &apiv1.Transaction{}, "guard_count") {
		return err
	}
	return apierror.New(apierror.Unavailable,
		"controller %s is older than v0.4.1, and this command writes to no such controller: "+
			"see `holdfast controller convert --help`", address)
}

// ExplainUnknownTarget returns err, or a clearer error if the controller at address has found no target in a request with router_key.
func ExplainUnknownTarget(request *apiv1.CreateEnrollmentRequest, err error, address string) error {
	if request.GetRouterKey() == nil || err == nil || !strings.Contains(err.Error(), "one of name, reference, key and oidc_provider is required") {
		return err
	}
	return apierror.New(apierror.InvalidArgument, "controller %s runs v0.4.1, which has no enrollment keys for routers: upgrade every controller first", address)
}
