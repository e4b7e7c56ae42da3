package bench

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/cli/dev"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/provision"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/scenarios"
)

const (
	loopbackHost    = "127.0.0.1"
	bulkBatchLength = 50_000
	setUpTimeout    = time.Minute
	// routerGrowth makes 4,000 routers at scale 1 become 10,000 at scale 10.
	routerGrowth = 1.0 / 6
)

// cluster is the controller processes under test.
type cluster struct {
	*provision.Cluster
	plan        *plan.Plan
	ports       *dev.PortBlock
	configFiles []string
	servers     []*server
	// address is that of the first controller.
	address string
	admin   *apiclient.Client
	// signingKey is that of the first controller.
	signingKey ed25519.PrivateKey
}

func buildPlan(scale float64, seed uint64) (*plan.Plan, error) {
	source, err := scenario.Parse(scenarios.RegionFire)
	if err != nil {
		return nil, err
	}
	if routers := &source.Topology.Routers; scale > 1 {
		for _, count := range []*int{&routers.Access, &routers.Hosting, &routers.Transit} {
			*count = int(math.Round(float64(*count) * (1 + (scale-1)*routerGrowth) / scale))
		}
	}
	return plan.Build(source, scale, seed)
}

// startCluster starts the members that controllerCount asks for.
func (b *benchmark) startCluster(ctx context.Context) (_ *cluster, err error) {
	c := &cluster{}
	if b.kind == kindLargest {
		c.plan, err = buildLargestPlan(b.size, b.seed)
	} else {
		c.plan, err = buildPlan(b.scale, b.seed)
	}
	if err != nil {
		return nil, err
	}
	if b.kind != kindWrite {
		c.plan.Controllers = c.plan.Controllers[:max(1, b.controllerCount)]
	}
	if c.ports, err = dev.ReservePorts(); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			c.close()
		}
	}()
	deployment := &process.Deployment{Spec: process.Spec{LatestStart: time.Now()}, Plan: c.plan}
	basePort := int(netip.MustParseAddrPort(c.ports.NextAddress()).Port())
	layout := &plan.Layout{ShardRegions: []string{""}, NodeShards: make([]int, len(c.plan.Nodes))}
	// Only the controllers listen.
	listeners := &plan.Plan{Controllers: c.plan.Controllers}
	if deployment.Addresses, err = listeners.NewAddressBook(layout, []string{loopbackHost}, loopbackHost, basePort); err != nil {
		return nil, err
	}
	if c.Cluster, err = provision.NewCluster(deployment); err != nil {
		return nil, err
	}
	c.address, c.signingKey = c.Admin.Controllers[0], c.Controllers[0].SigningKey(1)
	files, err := c.Save(filepath.Join(b.directory, "cluster"))
	if err != nil {
		return nil, err
	}
	for _, member := range files.Controllers {
		started, err := b.startServer(member.ConfigFile)
		if err != nil {
			return nil, err
		}
		c.configFiles, c.servers = append(c.configFiles, member.ConfigFile), append(c.servers, started)
	}
	if c.admin, err = apiclient.New(c.Admin, apiclient.Options{}); err != nil {
		return nil, err
	}
	err = retryUntilSuccess(ctx, func() error {
		_, err := c.admin.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_CONTROLLER}, Linearizable: true})
		return err
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("wait for quorum: %w", err), c.servers[0].readLog())
	}
	return c, nil
}

// retryUntilSuccess repeats a step of set-up until it succeeds or setUpTimeout has passed.
func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	for deadline := time.Now().Add(setUpTimeout); ; {
		err := attempt()
		if err == nil || time.Now().After(deadline) || !process.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

func (c *cluster) stopServers() {
	for _, running := range c.servers {
		running.stop()
	}
	c.servers = nil
}

func (c *cluster) close() {
	if c.admin != nil {
		_ = c.admin.Close()
	}
	c.stopServers()
	c.ports.Release()
}

// applyBatch commits objects as a step of set-up.
func (c *cluster) applyBatch(ctx context.Context, objects []*apiv1.Object) error {
	request := &apiv1.ApplyRequest{RequestId: apiclient.NewRequestID(), Transaction: &apiv1.Transaction{Puts: objects}}
	return retryUntilSuccess(ctx, func() error {
		_, err := c.admin.Apply(ctx, request)
		return err
	})
}

func (b *benchmark) loadConfiguration(ctx context.Context) error {
	identities, err := b.cluster.BuildIdentities(ctx)
	if err != nil {
		return err
	}
	startedAt := time.Now()
	for batch := range slices.Chunk(identities, bulkBatchLength) {
		batchStartedAt := time.Now()
		if err := b.cluster.applyBatch(ctx, batch); err != nil {
			return fmt.Errorf("apply identities: %w", err)
		}
		if len(batch) == min(bulkBatchLength, len(identities)) {
			b.result.BulkFinalObjectsPerSecond = math.Round(float64(len(batch)) / time.Since(batchStartedAt).Seconds())
		}
	}
	b.result.Identities, b.result.Routers = len(identities), len(b.cluster.plan.Routers)
	b.result.BulkObjectsPerSecond = math.Round(float64(len(identities)) / time.Since(startedAt).Seconds())
	b.logger.Info("identities are committed", "count", len(identities), "duration", time.Since(startedAt))
	for batch := range slices.Chunk(b.cluster.BuildNetwork(), bulkBatchLength) {
		if err := b.cluster.applyBatch(ctx, batch); err != nil {
			return fmt.Errorf("apply services, policies and routers: %w", err)
		}
	}
	if b.kind == kindLargest {
		return b.loadLargestConfiguration(ctx)
	}
	return nil
}

// verifySession checks a token that was issued to identity with publicKey.
func (c *cluster) verifySession(encoded string, identity uint32, publicKey ed25519.PublicKey) error {
	session, err := token.VerifySession(encoded, c.Root.ClusterID, c.resolveKey)
	if err != nil {
		return err
	}
	if uint32(session.IdentityID) != identity || !session.PublicKey.Equal(publicKey) {
		return fmt.Errorf("the token is for identity_id=%d, expected %d with its key", session.IdentityID, identity)
	}
	return token.CheckExpiry(session.ExpiresAt, time.Now(), token.MaxSessionLifetime)
}

func (c *cluster) resolveKey(token.KeyID) ed25519.PublicKey {
	return c.signingKey.Public().(ed25519.PublicKey)
}
