// Package provision derives a run's keys, credentials and configuration from its seed.
//
// Whoever knows the seed knows every key, so a simulated cluster must never
// carry real traffic.
package provision

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Cluster is equal in every process of a run. It is safe for concurrent use.
type Cluster struct {
	*bootstrap.Cluster
	deployment *process.Deployment
	createdAt  time.Time
	// routersMove means that the scenario starts a router at a new address.
	routersMove bool
}

// NewCluster derives the certificate authorities and the genesis state.
func NewCluster(deployment *process.Deployment) (*Cluster, error) {
	p := deployment.Plan
	// LatestStart is the one time that all shards share, and set-up precedes it by less than a day.
	c := &Cluster{deployment: deployment, createdAt: deployment.Spec.LatestStart}
	request := bootstrap.Plan{
		SessionTTL: p.Scenario.Limits.SessionTTL, MaxIsolation: p.Scenario.Limits.MaxIsolation,
		Entropy: rand.NewChaCha8(p.DeriveSeed("cluster", 0)), Now: c.createdAt,
	}
	if p.Scenario.Topology.VoterPlacement == scenario.VotersPerRegion {
		request.VoterPlacement = apiv1.Placement_PLACEMENT_PER_REGION
	}
	for _, id := range p.Controllers {
		request.Members = append(request.Members, bootstrap.Member{
			Name: p.Nodes[id].Name, Region: p.RegionName(id), Address: deployment.Addresses.GetNodeEndpoint(id, 0).Dial,
		})
	}
	c.routersMove = slices.ContainsFunc(p.Scenario.ListPossibleFaults(), func(fault scenario.Fault) bool { return fault.NewAddress })
	var err error
	c.Cluster, err = bootstrap.NewCluster(request)
	return c, err
}

// DeriveKey returns the private key of a router or identity.
func (c *Cluster) DeriveKey(role pki.Role, id uint32) ed25519.PrivateKey {
	seed := c.deployment.Plan.DeriveSeed("key/"+string(role), int(id))
	return ed25519.NewKeyFromSeed(seed[:])
}

// issue spreads the certificates over the controllers' authorities, as enrollment does.
func (c *Cluster) issue(role pki.Role, id uint32, name string) (*pki.Credentials, error) {
	return c.Controllers[int(id)%len(c.Controllers)].IssueCredentials(role, id, name, c.DeriveKey(role, id), c.createdAt)
}

// IssueRouter returns a router's credentials.
func (c *Cluster) IssueRouter(node *plan.Node) (*pki.Credentials, error) {
	return c.issue(pki.RoleRouter, node.ObjectID, node.Name)
}

// IssueIdentity returns the credentials of a device or host that uses routers.
func (c *Cluster) IssueIdentity(id uint32, name string, routers []plan.NodeID) (*pki.Credentials, error) {
	credentials, err := c.issue(pki.RoleIdentity, id, name)
	if err != nil {
		return nil, err
	}
	if !c.routersMove {
		// A device asks controllers only for its routers' addresses, and the
		// layout leaves no file descriptors for all of a site to do so at once.
		credentials.Controllers = nil
	}
	for _, router := range routers {
		credentials.Routers = append(credentials.Routers, pki.RouterAddress{
			Name: c.deployment.Plan.Nodes[router].Name, Address: c.deployment.Addresses.GetNodeEndpoint(router, 0).Dial,
		})
	}
	return credentials, nil
}
