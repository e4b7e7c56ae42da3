package ingress

import (
	"math"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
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
// Without a current controller, it asks the listener's other egress for that proof.
func (c *Client) handleDenied(now clock.Instant, source *listener, header protocol.Header, denied *wirev1.Denied) {
	if c.keyPrefix != denied.KeyPrefix {
		return
	}
	if count := len(denied.Blocks); count == 0 || count > controllers.MaxNamedBlockCount {
		c.closeDeniedCircuits(now, source, &header, denied)
		return
	}
	// The egress repeats its denial without the blocks if it gets no answer.
	egress := header.Path.Source()
	if slices.Contains(c.awaitingEgresses, egress) {
		return
	}
	c.awaitingEgresses = append(c.awaitingEgresses, egress)
	c.pool.FetchProofs(now, denied.Blocks, func(now clock.Instant, proofs [][]byte) {
		c.awaitingEgresses = slices.DeleteFunc(c.awaitingEgresses, func(each ids.Router) bool { return each == egress })
		question := &wirev1.AccessUpdate{KeyPrefix: c.keyPrefix, Blocks: denied.Blocks}
		if proofs != nil {
			c.sendAccessUpdate(now, &header, &wirev1.AccessUpdate{LiftedBlocks: proofs})
		} else if c.pool.HasCurrent() || !source.sendToOtherEgress(now, egress, c.identity, question) {
			c.closeDeniedCircuits(now, source, &header, denied)
		}
	})
}

// sendToOtherEgress reports whether the listener has a route that does not end at egress.
func (l *listener) sendToOtherEgress(now clock.Instant, egress ids.Router, client ids.Identity, update *wirev1.AccessUpdate) bool {
	for _, each := range l.routes.routes {
		if each.path.Len() > 0 && each.path.Destination() != egress {
			l.sendMessage(now, protocol.FlagUrgent, protocol.Header{Path: each.path, Binding: l.binding, Identity: client}, &wirev1.CircuitMessage{AccessUpdate: update})
			return true
		}
	}
	return false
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
