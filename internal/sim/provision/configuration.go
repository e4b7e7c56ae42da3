package provision

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	memberAttribute      = "member"
	hostAttribute        = "host"
	canaryAttribute      = "canary"
	commonAttribute      = "common"
	addressableAttribute = "addressable"

	// revisionCount makes it unlikely that a change leaves its object as it was.
	revisionCount = 1000
)

func formatTeam(team int) string { return fmt.Sprintf("team-%d", team+1) }

// FormatRevocation returns the name of the policy, and the attribute of the
// devices, that belong to a revocation of the scenario.
func FormatRevocation(index int) string { return fmt.Sprintf("revocation-%d", index+1) }

func formatGrant(index int) string { return fmt.Sprintf("grant-%d", index+1) }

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
			identity = c.buildDevice(&p.Devices[index-len(p.Hosts)])
		}
		objects[index] = store.NewObject(identity)
		bootstrap.SetKey(objects[index], c.DeriveKey(pki.RoleIdentity, identity.Id))
		return ctx.Err()
	})
}

func (c *Cluster) buildDevice(device *plan.Device) *apiv1.Identity {
	return &apiv1.Identity{Id: uint32(device.Identity), Name: device.Name(), Attributes: c.listAttributes(device)}
}

func (c *Cluster) listAttributes(device *plan.Device) []string {
	switch device.Kind {
	case plan.Revoked:
		return []string{FormatRevocation(device.Group)}
	case plan.Granted:
		return []string{formatGrant(device.Group)}
	case plan.Canary:
		return []string{canaryAttribute}
	default:
		attributes := []string{memberAttribute, formatTeam(device.Team), c.deployment.Plan.Nodes[device.Site].Name}
		if c.deployment.Plan.IsAddressableHost(device) {
			return append(attributes, addressableAttribute)
		}
		return attributes
	}
}

// BuildNetwork returns the services, policies and routers. A router becomes
// ready only once it is configured, so applying these after the identities lets
// every process take its routers' readiness for that of the whole configuration.
func (c *Cluster) BuildNetwork() []*apiv1.Object {
	p := c.deployment.Plan
	var objects []*apiv1.Object
	for _, service := range c.buildServices() {
		objects = append(objects, store.NewObject(service))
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

func (c *Cluster) buildServices() (services []*apiv1.Service) {
	p := c.deployment.Plan
	// grants has the attribute by which a policy selects each service.
	grants := make([]string, len(p.Services))
	for index := range p.CommonServiceCount {
		grants[index] = commonAttribute
	}
	for index, team := range p.Teams {
		for _, service := range team.Services {
			grants[service] = formatTeam(index)
		}
	}
	for _, site := range p.Sites {
		for _, service := range p.Nodes[site].Services {
			grants[service] = p.Nodes[site].Name
		}
	}
	for index, service := range p.Services {
		services = append(services, &apiv1.Service{Id: uint32(service.ID), Name: service.Name, Attributes: []string{grants[index], "class-" + service.Class}})
	}
	if service := p.AddressableService; service != nil {
		services = append(services, &apiv1.Service{Id: uint32(service.ID), Name: service.Name, Attributes: []string{addressableAttribute}, Addressable: true})
	}
	return services
}

func anyOf(attributes ...string) *apiv1.Selector { return &apiv1.Selector{AnyOf: attributes} }

func newDial(name string, identities, services *apiv1.Selector) *apiv1.Policy {
	return &apiv1.Policy{Name: name, Action: apiv1.Action_ACTION_DIAL, Identities: identities, Services: services}
}

// newDedicatedPolicy lets the devices whose attribute is name dial plan.RevokedService.
func (c *Cluster) newDedicatedPolicy(name string) *apiv1.Policy {
	return newDial(name, anyOf(name), &apiv1.Selector{Names: []string{c.deployment.Plan.Services[plan.RevokedService].Name}})
}

// BuildGrant returns the policy that a grant of the scenario creates.
func (c *Cluster) BuildGrant(index int) *apiv1.Object {
	return store.NewObject(c.newDedicatedPolicy(formatGrant(index)))
}

// NewChangeSource returns a function that draws an identity, a service or a
// dial policy that the traffic uses, changed in a way that leaves access as it is.
func (c *Cluster) NewChangeSource() func(*rand.Rand) *apiv1.Object {
	p, services := c.deployment.Plan, c.buildServices()
	return func(random *rand.Rand) *apiv1.Object {
		revision := fmt.Sprintf("revision-%d", random.IntN(revisionCount))
		device := &p.Devices[random.IntN(p.Scenario.Population.Identities)]
		switch random.IntN(3) {
		case 0:
			identity := c.buildDevice(device)
			identity.Attributes = append(identity.Attributes, revision)
			return store.NewObject(identity)
		case 1:
			service := proto.CloneOf(services[p.DrawService(device, random)])
			service.Attributes = append(service.Attributes, revision)
			return store.NewObject(service)
		}
		team := formatTeam(device.Team)
		return store.NewObject(newDial(team, anyOf(team, "unused-"+revision), anyOf(team)))
	}
}

func (c *Cluster) buildPolicies() []*apiv1.Policy {
	p, all := c.deployment.Plan, &apiv1.Selector{All: true}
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
		policies = append(policies, c.newDedicatedPolicy(FormatRevocation(index)))
	}
	for _, id := range p.Sites {
		if site := &p.Nodes[id]; len(site.Services) > 0 {
			policies = append(policies, newDial(site.Name, anyOf(site.Name), anyOf(site.Name)))
		}
	}
	if selector := anyOf(addressableAttribute); p.AddressableService != nil {
		policies = append(policies, newDial("members-dial-devices", anyOf(memberAttribute), selector),
			&apiv1.Policy{Name: "devices-bind", Action: apiv1.Action_ACTION_BIND, Identities: selector, Services: selector})
	}
	return policies
}
