package controller

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/proto/holdfast/v1/apiv1connect"
)

const (
	// maintenanceInterval is a mean. Its jitter lets one controller commit a
	// provisional terminator before the others try.
	maintenanceInterval = time.Second
	maxRecordBatchSize  = 5000
	// pruneRoundCount is the number of maintenance rounds between two scans of the cached statements.
	pruneRoundCount = 60
	// neighborRoundCount is the number of maintenance rounds between two measurements of the distances of regions.
	neighborRoundCount = 5
)

func (c *Controller) runMaintenance() {
	var providerWarnings []string
	for round := 1; ; round++ {
		select {
		case <-c.lifetime.Done():
			return
		case <-time.After(maintenanceInterval/2 + rand.N(maintenanceInterval)):
		}
		if err := c.refreshCredentials(); err != nil {
			c.options.Logger.Error("cannot refresh the controller's certificate", "error", err)
		}
		c.api.RecordRemovals()
		if round%pruneRoundCount == 0 {
			c.gateway.Load().PruneStatements(c.store.Current())
		}
		providerWarnings = c.logProviderWarnings(providerWarnings)
		// Without quorum they are dropped, because they could be outdated when it returns.
		roleChanges := c.store.Current().TakeRoleChanges()
		if lease.Check(lease.Write, c.Lease(), lease.Limits{}) != nil {
			continue
		}
		c.savePeerAddresses()
		c.saveRevokedIssuers()
		c.activateRevision()
		transactions := []*apiv1.Transaction{c.buildRotationUpdate(), c.buildAddressUpdate(), c.gateway.Load().BuildRecordBatch(maxRecordBatchSize), roleChanges}
		if round%neighborRoundCount == 0 {
			transactions = append(transactions, c.gateway.Load().BuildNeighborUpdate())
		}
		for _, transaction := range transactions {
			if len(transaction.Puts)+len(transaction.Updates) == 0 {
				continue
			}
			if _, err := c.api.Commit(c.lifetime, transaction); err != nil && c.lifetime.Err() == nil {
				c.options.Logger.Warn("background write failed and will be repeated", "error", err)
			}
		}
	}
}

// activateRevision commits the store's latest rules once every controller is reachable and can apply them.
func (c *Controller) activateRevision() {
	if c.store.Current().ActiveRevision() == store.MaxRevision {
		return
	}
	// The members of an older state could lack one that has been added.
	if _, err := c.node.ReadIndex(c.lifetime); err != nil {
		return
	}
	members := c.node.Status().Members
	if len(members) == 0 || slices.ContainsFunc(members, func(member consensus.MemberStatus) bool { return member.MaxRevision < store.MaxRevision }) {
		return
	}
	if response, err := c.api.Commit(c.lifetime, store.BuildActivation()); err == nil {
		c.options.Logger.Info("every controller is upgraded, so earlier releases can no longer run one", "revision", store.MaxRevision, "index", response.Index)
	}
}

// logProviderWarnings logs the current warnings that previous lacks, and returns all current ones.
func (c *Controller) logProviderWarnings(previous []string) []string {
	current := c.api.ListProviderWarnings()
	for _, warning := range current {
		if !slices.Contains(previous, warning) {
			c.options.Logger.Warn("an OIDC provider needs attention", "warning", warning)
		}
	}
	return current
}

// buildAddressUpdate commits a move to another address. It omits the keys, so
// that it cannot undo a concurrent rotation, and its ID keeps it from
// recreating a removed member.
func (c *Controller) buildAddressUpdate() *apiv1.Transaction {
	member := c.store.Current().Controller(ids.Controller(c.options.Credentials.ID))
	if member == nil || member.Address == c.options.Config.AdvertiseAddress {
		return store.Put()
	}
	return store.Put(&apiv1.Controller{Id: member.Id, Name: member.Name, Region: member.Region, Address: c.options.Config.AdvertiseAddress})
}

// shareBlocks uses a connection of its own, because calls are rare.
func (c *Controller) shareBlocks(ctx context.Context, peer *apiv1.Controller, blocks *apiv1.PendingBlocks) (*apiv1.ShareBlocksResponse, error) {
	config := c.credentials.Load().ClientTLS(pki.ProtocolHTTP1, pki.RoleController)
	httpTransport := &http.Transport{
		DisableKeepAlives: true,
		DialTLSContext: func(context.Context, string, string) (net.Conn, error) {
			return transport.DialTLS(ctx, c.options.Network, peer.Address, config)
		},
	}
	return apiv1connect.NewBlockServiceClient(&http.Client{Transport: httpTransport}, "https://"+peer.Address).ShareBlocks(ctx, blocks)
}
