package provision

import (
	"context"
	"fmt"
	"runtime"

	"github.com/wirrin-logistics/holdfast/internal/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	memberAttribute = "member"
	hostAttribute   = "host"
	canaryAttribute = "canary"
	commonAttribute = "common"
)

func formatTeam(team int) string { return fmt.Sprintf("team-%d", team+1) }

// FormatRevocation returns the name of the policy, and the attribute of the
// devices, that belong to a revocation of the scenario.
func FormatRevocation(index int) string { return fmt.Sprintf("revocation-%d", index+1) }

// BuildIdentities returns the hosts and devices in order of ID, with their keys.
func (c *Cluster) BuildIdentities(ctx context.Context) ([]*apiv1.Object, error) {
	p := c.deployment.Plan
	objects := make([]*apiv1.Object, len(p.Hosts)+len(p.Devices))
	return objects, process.RunParallel(ctx, len(objects), runtime.GOMAXPROCS(0), func(ctx context.Context, index int) error {
		var identity *apiv1.Identity
		if index < len(p.Hosts) {
			host := &p.Nodes[p.Hosts[index]]
			identity = &apiv1.Identity{Id: host.ObjectID, Name: host.Name, Attributes: []string{hostAttribute}}
		} else {
			device := &p.Devices[index-len(p.Hosts)]
			identity = &apiv1.Identity{Id: uint32(device.Identity), Name: device.Name(), Attributes: c.listAttributes(device)}
		}
		objects[index] = store.NewObject(identity)
		bootstrap.SetKey(objects[index], c.DeriveKey(pki.RoleIdentity, identity.Id))
		return ctx.Err()
	})
}

func (c *Cluster) listAttributes(device *plan.Device) []string {
	switch device.Kind {
	case plan.Revoked:
		return []string{FormatRevocation(device.Group)}
	case plan.Canary:
		return []string{canaryAttribute}
	default:
		return []string{memberAttribute, formatTeam(device.Team), c.deployment.Plan.Nodes[device.Site].Name}
	}
}

// BuildNetwork returns the services, policies and routers. A router becomes
// ready only once it is configured, so applying these after the identities lets
// every process take its routers' readiness for that of the whole configuration.
func (c *Cluster) BuildNetwork() []*apiv1.Object {
	p := c.deployment.Plan
	var objects []*apiv1.Object
	grants := make([]string, len(p.Services))
	for index := range p.CommonServiceCount {
		grants[index] = commonAttribute
	}
	for index, team := range p.Teams {
		for _, service := range team.Services {
			grants[service] = formatTeam(index)
		}
	}
	for index, service := range p.Services {
		objects = append(objects, store.NewObject(&apiv1.Service{Id: uint32(service.ID), Name: service.Name, Attributes: []string{grants[index], "class-" + service.Class}}))
	}
	for _, policy := range c.buildPolicies() {
		objects = append(objects, store.NewObject(policy))
	}
	for _, id := range p.Routers {
		node := &p.Nodes[id]
		router := &apiv1.Router{Id: node.ObjectID, Name: node.Name, Region: p.RegionName(id), Transit: node.Role == scenario.Transit, Attributes: []string{string(node.Role)}}
		for _, uplink := range node.Uplinks {
			router.Uplinks = append(router.Uplinks, p.Nodes[uplink].Name)
		}
		object := store.NewObject(router)
		bootstrap.SetKey(object, c.DeriveKey(pki.RoleRouter, node.ObjectID))
		objects = append(objects, object)
	}
	return objects
}

func (c *Cluster) buildPolicies() []*apiv1.Policy {
	p, all := c.deployment.Plan, &apiv1.Selector{All: true}
	anyOf := func(attributes ...string) *apiv1.Selector { return &apiv1.Selector{AnyOf: attributes} }
	newDial := func(name string, identities, services *apiv1.Selector) *apiv1.Policy {
		return &apiv1.Policy{Name: name, Action: apiv1.Action_ACTION_DIAL, Identities: identities, Services: services}
	}
	policies := []*apiv1.Policy{
		{Name: "use-routers", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: all, Routers: anyOf(string(scenario.Access), string(scenario.Hosting))},
		{Name: "hosts-bind", Action: apiv1.Action_ACTION_BIND, Identities: anyOf(hostAttribute), Services: all},
		newDial("members-dial-common", anyOf(memberAttribute), anyOf(commonAttribute)),
		newDial("canaries-dial-all", anyOf(canaryAttribute), all),
	}
	for index := range p.Teams {
		team := formatTeam(index)
		policies = append(policies, newDial(team, anyOf(team), anyOf(team)))
	}
	for index := range p.Scenario.Traffic.Revocations {
		name := FormatRevocation(index)
		policies = append(policies, newDial(name, anyOf(name), &apiv1.Selector{Names: []string{p.Services[plan.RevokedService].Name}}))
	}
	return policies
}
