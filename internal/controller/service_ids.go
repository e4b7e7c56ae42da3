package controller

import (
	"crypto/rand"
	"errors"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const reassignmentRetryDelay = 100 * time.Millisecond

// gatewayLease is not ready while routers may know this controller's service IDs as those of other services.
type gatewayLease struct {
	decision.Lease
	node *consensus.Node
}

// Status implements decision.Lease.
func (l gatewayLease) Status() lease.Status {
	isAmbiguous := l.node.GetFirstAmbiguousID() != 0
	status := l.Lease.Status()
	if isAmbiguous {
		status.Ready, status.Quorum = false, false
	}
	return status
}

// findFirstAmbiguousID implements consensus.Options.FindFirstAmbiguousID.
func (c *Controller) findFirstAmbiguousID(replayAsBefore func(consensus.StateMachine) error) (uint32, error) {
	previous := store.New()
	if err := replayAsBefore(previous); err != nil {
		return 0, err
	}
	current := c.store.Current()
	firstID := current.FindFirstAmbiguousServiceID(previous.Current())
	if firstID == 0 || current.BuildServiceReassignment(firstID) == nil {
		return 0, nil
	}
	return firstID, nil
}

// runServiceReassignment returns once no service has an ambiguous ID.
func (c *Controller) runServiceReassignment() {
	firstID := c.node.GetFirstAmbiguousID()
	if firstID == 0 {
		return
	}
	c.options.Logger.Warn("the upgrade changed the IDs of services; this controller serves no router until it has recreated them under unused IDs, which needs quorum", "first_id", firstID)
	for {
		err := c.reassignServiceIDs(firstID)
		if errors.Is(err, apierror.InvalidArgument) {
			// Every controller would get this refusal at each attempt, and none would serve again.
			c.options.Logger.Error("cannot recreate the services; restart every router and host once all controllers are upgraded", "error", err)
			err = nil
		}
		if err == nil {
			c.node.ClearFirstAmbiguousID()
			return
		}
		select {
		case <-c.lifetime.Done():
			return
		case <-time.After(reassignmentRetryDelay):
		}
	}
}

// reassignServiceIDs bypasses the API, whose checks of new input may refuse objects that an earlier release stored.
func (c *Controller) reassignServiceIDs(firstID uint32) error {
	commit := func(transaction *apiv1.Transaction) (consensus.WriteResult, error) {
		return c.node.Write(c.lifetime, "controller/"+rand.Text(), store.EncodeValidCommand(transaction), 0)
	}
	for {
		// A member of v0.4.0 may refuse an expected_index that is not that of an applied transaction.
		barrier, err := commit(&apiv1.Transaction{})
		if err != nil {
			return err
		}
		transaction := c.store.Current().BuildServiceReassignment(firstID)
		if transaction == nil {
			return nil
		}
		transaction.ExpectedIndex = barrier.Index
		written, err := commit(transaction)
		if err != nil {
			return err
		}
		c.options.Logger.Info("committed a reassignment of service IDs", "service_count", len(transaction.Deletes), "index", written.Index)
	}
}
