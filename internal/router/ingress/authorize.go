package ingress

import (
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// findUsableTicket returns cached if the client may open circuits with it without asking a controller, or nil.
func (c *Client) findUsableTicket(cached *service) *service {
	if cached == nil || !c.session.allowsService(cached) || c.pool.IsBlocked(c.identity) || c.pool.IsRemoved() {
		return nil
	}
	_, isDenied := c.pool.FindDenial(c.describeAccess(cached), c.session.index)
	if nowMs := cached.cache.readTimeMs(); isDenied || nowMs == 0 || nowMs >= min(cached.expiryMs, c.session.confirmation.ExpiryMs, c.session.expiryMs) {
		return nil
	}
	return cached
}

// authorizeOpen returns the refusal of an open that a ticket allows, or nil.
func (c *Client) authorizeOpen() *apiv1.Error {
	if c.pool.IsBlocked(c.identity) {
		return newBlockedError(c.identity)
	}
	return nil
}
