package ingress

import (
	"math"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// sendAccessUpdate answers request, which is from an egress.
func (c *Client) sendAccessUpdate(now clock.Instant, request *protocol.Header, update *wirev1.AccessUpdate) {
	header := request.NewReply(protocol.KindMessage)
	header.Identity, update.KeyPrefix = c.identity, c.keyPrefix
	c.sendMessage(now, protocol.FlagUrgent, header, &wirev1.CircuitMessage{AccessUpdate: update})
}

// sendClientRecord answers an egress that needs the record to apply its feed. c may be nil.
func (c *circuit) sendClientRecord(now clock.Instant, request *protocol.Header) {
	if c == nil {
		return
	}
	if record := c.client.pool.Feed.FindIdentity(c.client.identity); record != nil {
		c.client.sendAccessUpdate(now, request, &wirev1.AccessUpdate{ClientRecord: record})
	}
}

// handleDenied closes what an egress of source refuses, unless its cause is a pending block that has been lifted.
func (c *Client) handleDenied(now clock.Instant, source *listener, header protocol.Header, denied *wirev1.Denied) {
	if c.keyPrefix != denied.KeyPrefix {
		return
	}
	if count := len(denied.Blocks); count == 0 || count > controllers.MaxNamedBlockCount {
		c.closeDeniedCircuits(now, source, &header, denied)
		return
	}
	// The egress repeats its denial without the blocks if it gets no answer.
	if c.isFetchingProofs {
		return
	}
	c.isFetchingProofs = true
	c.pool.FetchProofs(now, denied.Blocks, func(now clock.Instant, proofs [][]byte) {
		if c.isFetchingProofs = false; proofs == nil {
			c.closeDeniedCircuits(now, source, &header, denied)
		} else {
			c.sendAccessUpdate(now, &header, &wirev1.AccessUpdate{LiftedBlocks: proofs})
		}
	})
}

// closeDeniedCircuits records a refusal, so that a stale ingress opens no circuit through the listener's other
// egress. It has the egress judge the circuits that denied does not cover, which may never have passed there.
func (c *Client) closeDeniedCircuits(now clock.Instant, source *listener, header *protocol.Header, denied *wirev1.Denied) {
	reason := denied.Error
	var lastSequence uint64
	for _, refused := range c.circuits.Select(func(each *circuit) bool { return each.listener == source && each.index <= reason.Index }) {
		if !protocol.IsCoveredByDenial(denied, refused.index, refused.sequence) {
			lastSequence = max(lastSequence, refused.sequence)
			continue
		}
		denial := controllers.Denial{
			Index: max(reason.Index, refused.index+1), IsRouterDenial: apierror.Code(reason.Code) == apierror.CircuitLost,
			IsHostDenial: reason.Reason == apiv1.ErrorReason_ERROR_REASON_HOST_FORBIDDEN,
		}
		if reason.Index == math.MaxUint64 {
			// A pending block has no index, so any later answer follows it.
			denial.Index = max(refused.index, c.pool.Feed.Index()) + 1
		}
		refused.recordRefusal(now, denial)
		refused.abort(now, reason)
	}
	if lastSequence != 0 {
		c.sendAccessUpdate(now, header, &wirev1.AccessUpdate{LastSequence: lastSequence})
	}
}
