// Package bootstrap creates a cluster offline: its CA, each controller's
// credentials, config file and genesis data directory, and the first admin.
//
// A running controller never bootstraps. With an empty data directory it asks to
// join, so a lost disk cannot start a second cluster.
package bootstrap

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// AdminName is the name of the first admin identity.
const AdminName = "admin"

// Plan describes a new cluster.
type Plan struct {
	// Members get the IDs 1, 2, and so on.
	Members []Member
	// Zero means the default of 10 minutes, which is also the maximum.
	SessionTTL   time.Duration
	MaxIsolation time.Duration
	// VoterPlacement may be unspecified, which means that every controller votes.
	VoterPlacement apiv1.Placement
	// Objects is the initial configuration. An object may choose its ID, and
	// SetKey enrolls it. The admin's ID follows all of theirs.
	Objects []*apiv1.Object
	// Entropy and Now default to crypto/rand and the wall clock. With both set,
	// equal plans give equal keys and an equal genesis in every process.
	Entropy io.Reader
	Now     time.Time
}

// Cluster is a cluster that has not started yet.
type Cluster struct {
	Root *pki.Root
	// Controllers is in the order of Plan.Members.
	Controllers []*pki.Credentials
	Admin       *pki.Credentials

	members   []Member
	createdAt time.Time
	command   []byte
	genesis   *store.Snapshot
}

// NewCluster validates plan and generates all keys, in memory.
func NewCluster(plan Plan) (*Cluster, error) {
	if err := plan.validate(); err != nil {
		return nil, err
	}
	entropy, now := cmp.Or(plan.Entropy, rand.Reader), cmp.Or(plan.Now, time.Now().Round(0))
	root, err := pki.NewRootFromEntropy(entropy, now)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{Root: root, members: plan.Members, createdAt: now}
	adminPublicKey, adminKey, err := ed25519.GenerateKey(entropy)
	if err != nil {
		return nil, err
	}
	transaction := store.Put(
		&apiv1.ClusterSettings{
			ClusterId: root.ClusterID, Roots: [][]byte{root.Certificate}, VoterPlacement: plan.VoterPlacement,
			SessionTtlMs: uint32(plan.SessionTTL.Milliseconds()), MaxIsolationMs: uint32(plan.MaxIsolation.Milliseconds()),
		},
		&apiv1.Identity{Name: AdminName, Admin: new(true), PublicKey: adminPublicKey},
	)
	transaction.Puts = slices.Concat(plan.Objects, transaction.Puts)
	var addresses []string
	for _, member := range plan.Members {
		addresses = append(addresses, member.Address)
	}
	for index, member := range plan.Members {
		credentials, object, err := issueMember(root, uint32(index+1), member, now)
		if err != nil {
			return nil, err
		}
		credentials.Controllers = addresses
		cluster.Controllers = append(cluster.Controllers, credentials)
		transaction.Puts = append(transaction.Puts, store.NewObject(object))
	}
	for _, credentials := range cluster.Controllers {
		for _, member := range cluster.Controllers {
			credentials.MemberIssuers = append(credentials.MemberIssuers, member.Issuer.PublicKey())
		}
	}
	transaction.Revision = store.MaxRevision
	if cluster.command, err = store.EncodeCommand(transaction); err != nil {
		return nil, err
	}
	if cluster.genesis, _, err = store.Empty().Apply(1, transaction); err != nil {
		return nil, err
	}
	if cluster.Admin, err = cluster.IssueCredentials(pki.RoleIdentity, AdminName, adminKey); err != nil {
		return nil, err
	}
	return cluster, nil
}

func (p Plan) validate() error {
	if len(p.Members) == 0 {
		return apierror.New(apierror.InvalidArgument, "a cluster needs at least one controller")
	}
	for name, limit := range map[string]time.Duration{"session TTL": p.SessionTTL, "max isolation": p.MaxIsolation} {
		if limit != 0 && (limit < store.MinLimit || limit > store.MaxLimit) {
			return apierror.New(apierror.InvalidArgument, "%s is %s, expected %s to %s", name, limit, store.MinLimit, store.MaxLimit)
		}
	}
	for index, member := range p.Members {
		if slices.ContainsFunc(p.Members[:index], func(other Member) bool { return other.Address == member.Address }) {
			return apierror.New(apierror.InvalidArgument, "two controllers have the address %q", member.Address)
		}
	}
	return nil
}

// SetKey enrolls key in object, which must be an Identity or a Router.
func SetKey(object *apiv1.Object, key ed25519.PrivateKey) {
	publicKey := key.Public().(ed25519.PublicKey)
	if router := object.GetRouter(); router != nil {
		router.PublicKey, router.ExchangeKey = publicKey, pki.DeriveExchangeKey(key).PublicKey().Bytes()
	} else {
		object.GetIdentity().PublicKey = publicKey
	}
}

// IssueCredentials certifies the key that SetKey gave to an object of the plan.
// It is safe for concurrent use. The caller fills in Routers.
func (c *Cluster) IssueCredentials(role pki.Role, name string, key ed25519.PrivateKey) (*pki.Credentials, error) {
	identity, _ := c.genesis.IdentityByName(name)
	id, publicKey := uint32(identity.ID), identity.PublicKey[:]
	if role == pki.RoleRouter {
		router := c.genesis.RouterByName(name)
		id, publicKey = router.GetId(), router.GetPublicKey()
	}
	if !ed25519.PublicKey(publicKey).Equal(key.Public()) {
		return nil, fmt.Errorf("the plan has no %s %q with this key", role, name)
	}
	return c.Controllers[0].IssueCredentials(role, id, name, key, c.createdAt)
}

// WriteGenesis creates the data directory of Controllers[index]. A nil fs means the real one.
func (c *Cluster) WriteGenesis(fs vfs.FS, dataDirectory string, index int) error {
	return consensus.Bootstrap(consensus.BootstrapOptions{
		DataDirectory: dataDirectory, ClusterID: c.Root.ClusterID, ControllerID: ids.Controller(c.Controllers[index].ID),
		StateMachine: store.New(), Command: c.command, Time: c.createdAt, FS: fs,
	})
}
