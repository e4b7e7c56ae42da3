package console

import (
	"cmp"
	"slices"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxSummarizedNameCount bounds the names in a SelectorSummary.
const maxSummarizedNameCount = 5

// FindObjects scans the services or the policies.
func FindObjects(snapshot *store.Snapshot, request *apiv1.FindObjectsRequest) (*apiv1.FindObjectsResponse, error) {
	terms, err := parseQuery(request.Query)
	if err := cmp.Or(err, checkEditableKind(request.Kind)); err != nil {
		return nil, err
	}
	response, offset := &apiv1.FindObjectsResponse{Index: snapshot.Index()}, request.Offsets["objects"]
	if request.Kind == apiv1.Kind_KIND_SERVICE {
		response.Services, response.MatchCount = selectPage(slices.DeleteFunc(slices.Collect(snapshot.Services()), func(service *apiv1.Service) bool {
			return !matchesTerms(terms, service.Name, service.Attributes, service.Addresses, service.Ports)
		}), offset)
		return response, nil
	}
	policies, matchCount := selectPage(slices.DeleteFunc(slices.Collect(snapshot.Policies()), func(policy *apiv1.Policy) bool {
		identities, targets := policy.Identities, cmp.Or(policy.Services, policy.Routers)
		return !matchesTerms(terms, policy.Name, []string{strings.TrimPrefix(policy.Action.String(), "ACTION_")},
			identities.GetNames(), identities.GetAnyOf(), identities.GetAllOf(), targets.GetNames(), targets.GetAnyOf(), targets.GetAllOf())
	}), offset)
	response.MatchCount = matchCount
	for _, policy := range policies {
		response.Policies = append(response.Policies, &apiv1.PolicySummary{
			Name: policy.Name, Action: policy.Action, Identities: summarizeSelector(policy.Identities), Targets: summarizeSelector(cmp.Or(policy.Services, policy.Routers)),
		})
	}
	return response, nil
}

func summarizeSelector(selector *apiv1.Selector) *apiv1.SelectorSummary {
	names := selector.GetNames()
	shownCount := min(len(names), maxSummarizedNameCount)
	return &apiv1.SelectorSummary{
		Selector:         &apiv1.Selector{All: selector.GetAll(), AnyOf: selector.GetAnyOf(), AllOf: selector.GetAllOf(), Names: names[:shownCount]},
		OmittedNameCount: uint32(len(names) - shownCount),
	}
}
