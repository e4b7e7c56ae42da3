package console

import (
	"cmp"
	"slices"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/controller/diagnosis"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// DescribeIdentity explains a dial of the request's service, and lists what policies grant.
func DescribeIdentity(view *diagnosis.View, identity *apiv1.Identity, request *apiv1.DescribeIdentityRequest) *apiv1.IdentityDescription {
	description := &apiv1.IdentityDescription{Index: view.Snapshot.Index(), Identity: identity, Explanation: view.Explain(identity.Name, request.Service)}
	description.DialGrants, description.DialGrantCount = selectPage(listGrants(view, apiv1.Action_ACTION_DIAL, ids.Identity(identity.Id)), request.Offsets["dialGrants"])
	description.BindGrants, description.BindGrantCount = selectPage(listGrants(view, apiv1.Action_ACTION_BIND, ids.Identity(identity.Id)), request.Offsets["bindGrants"])
	return description
}

func listGrants(view *diagnosis.View, action apiv1.Action, identity ids.Identity) (grants []*apiv1.Grant) {
	for service := range view.Snapshot.Services() {
		id := ids.Service(service.Id)
		if policies := view.Snapshot.ListGrantingPolicies(action, identity, id); len(policies) > 0 {
			grants = append(grants, &apiv1.Grant{Service: service.Name, Policies: policies, State: view.ReadServiceState(id)})
		}
	}
	return grants
}

// DescribeService scans all identities to count the service's clients.
func DescribeService(view *diagnosis.View, service *apiv1.Service, offsets map[string]uint32) *apiv1.ServiceDescription {
	snapshot, id := view.Snapshot, ids.Service(service.Id)
	counts := view.CountHosts(id)
	description := &apiv1.ServiceDescription{
		Index: snapshot.Index(), Controller: view.Controller(), Service: service, State: view.ReadServiceState(id),
		Hosts: view.DescribeHosts(id, int(offsets["hosts"]), pageLength), HostCount: uint32(counts.Total), OnlineHostCount: uint32(counts.Reachable),
	}
	var policyNames []string
	policyNames, description.PolicyCount = selectPage(slices.Concat(
		snapshot.ListServicePolicies(apiv1.Action_ACTION_BIND, id), snapshot.ListServicePolicies(apiv1.Action_ACTION_DIAL, id)), offsets["policies"])
	for _, name := range policyNames {
		description.Policies = append(description.Policies, snapshot.Get(apiv1.Kind_KIND_POLICY, name).GetPolicy())
	}
	for identity := range snapshot.Identities() {
		if snapshot.CanDial(identity.ID, id) {
			description.ClientCount++
		}
	}
	description.Verdict = view.JudgeService(id, description.ClientCount)
	return description
}

// DescribeRouter lists the devices whose names sort after request.After.
func DescribeRouter(view *diagnosis.View, router *apiv1.Router, request *apiv1.DescribeRouterRequest) *apiv1.RouterDescription {
	topology, id := view.Topology(), ids.Router(router.Id)
	description := &apiv1.RouterDescription{
		Index: view.Snapshot.Index(), Controller: view.Controller(), Status: view.DescribeRouter(router), Summary: topology.Routers[id], Verdict: view.JudgeRouter(id),
	}
	description.Devices, description.DevicesTruncated = view.ListDevices(&apiv1.ListDevicesRequest{Router: router.Name, After: request.After, Limit: pageLength})

	var links []*apiv1.LinkStatus
	for _, link := range topology.Links {
		if link.From == id || link.To == id {
			links = append(links, view.DescribeLink(link))
		}
	}
	slices.SortFunc(links, func(a, b *apiv1.LinkStatus) int {
		return cmp.Or(ordered.CompareBools(a.Up, b.Up), strings.Compare(a.Name, b.Name))
	})
	description.Links, description.LinkCount = selectPage(links, request.Offsets["links"])

	var services []*apiv1.Grant
	for service := range view.Snapshot.Services() {
		if serviceID := ids.Service(service.Id); view.IsHostedThrough(serviceID, id) {
			services = append(services, &apiv1.Grant{Service: service.Name, State: view.ReadServiceState(serviceID)})
		}
	}
	slices.SortStableFunc(services, func(a, b *apiv1.Grant) int { return cmp.Compare(b.State, a.State) })
	description.Services, description.ServiceCount = selectPage(services, request.Offsets["services"])
	return description
}
