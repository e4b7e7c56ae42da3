package ingress

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// findUsableTicket returns cached if the client may open circuits with it without asking a controller, or nil.
func (c *Client) findUsableTicket(cached *service) *service {
	if cached == nil || c.pool.IsBlocked(c.identity) || c.pool.IsRemoved() {
		return nil
	}
	nowMs := cached.cache.readTimeMs()
	if nowMs >= cached.expiryMs || !c.hasValidToken(nowMs) {
		return nil
	}
	canFetchStatement := c.lacksAttributeStatement() && c.pool.HasIndex(c.shared.attributeLossIndex)
	if canFetchStatement || !c.pool.Feed.Allows(nowMs, c.describeAccess(cached)) {
		return nil
	}
	return cached
}

// lacksAttributeStatement reports whether a host might take a lost attribute from a token.
// That of the connection proves nothing, because the device may give the host an older one.
func (c *Client) lacksAttributeStatement() bool {
	return c.shared.attributeLossIndex > c.shared.checkedIndex
}

// limitClaimedIndex keeps an open's index before a lost attribute that the ingress cannot prove, so that the egress tells the host first.
func (c *Client) limitClaimedIndex(index uint64) uint64 {
	if c.lacksAttributeStatement() {
		return min(index, c.shared.attributeLossIndex-1)
	}
	return index
}

// findAllowedIndex returns the log index at which the client may open a circuit of cached without asking a controller, or 0.
func (c *Client) findAllowedIndex(now clock.Instant, cached *service) uint64 {
	if !c.DisableTicketCache && c.findUsableTicket(cached) != nil {
		return c.pool.Feed.Index()
	}
	// One open may use the answer to the Resolve before it.
	s := &c.session
	isResolved := cached != nil && s.resolvedService == cached.id && now.Sub(s.resolvedAt) < protocol.HeartbeatInterval
	if s.resolvedService = 0; !isResolved || cached.cache.readTimeMs() >= min(cached.expiryMs, s.expiryMs) {
		return 0
	}
	if _, isDenied := c.pool.FindDenial(c.describeAccess(cached), s.resolvedIndex); isDenied || c.pool.IsRemoved() {
		return 0
	}
	return s.resolvedIndex
}

// authorizeOpen returns the refusal of an open that a ticket allows, or nil.
func (c *Client) authorizeOpen() *apiv1.Error {
	if c.pool.IsBlocked(c.identity) {
		return newBlockedError(c.identity)
	}
	return nil
}

// selectAllowedIndex returns the greater index of a controller's allow and of the replica's, if that has one.
func (c *Client) selectAllowedIndex(granted *service, answer *wirev1.ControllerMessage) uint64 {
	if c.pool.Feed.Allows(c.pool.ClusterTimeMs(), c.describeAccess(granted)) {
		return max(answer.GetDial().GetIndex(), c.pool.Feed.Index())
	}
	return answer.GetDial().GetIndex()
}
