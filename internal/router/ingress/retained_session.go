package ingress

import (
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
)

// A confirmation belongs to a key, and outlasts its connection. So a device whose network has failed for a moment
// regains its session while no controller answers. Any change that would have it checked again ends it.

// maxRetainedSessionCount bounds Ingress.retainedSessions.
const maxRetainedSessionCount = 1 << 16

// retainSession runs when the connection ends.
func (c *Client) retainSession() {
	if retained := c.ingress.retainedSessions; c.canShareSession() && len(retained) < maxRetainedSessionCount {
		retained[c.getParty()] = &Client{environment: c.environment, identity: c.identity, keyPrefix: c.keyPrefix, session: c.session}
	}
}

func (c *Client) canShareSession() bool { return c.HasSession() && !c.session.needsRecheck }

// restoreSession gives a connection that no controller can confirm the confirmation of an earlier one with its key.
func (c *Client) restoreSession(now clock.Instant) {
	if c.isDetached || c.session.confirmation != nil || !c.session.hasNewToken {
		return
	}
	// The router may not have noticed the end of the earlier connection yet.
	for _, source := range append(slices.Clip(c.shared.clients), c.ingress.retainedSessions[c.getParty()]) {
		if source != nil && source.keyPrefix == c.keyPrefix && source.canShareSession() {
			confirmation := source.session.confirmation.CloneVT()
			confirmation.SessionExpiryMs = source.session.expiryMs
			c.storeConfirmation(now, source.session.index, confirmation)
			c.session.hasNewToken, c.session.needsRecheck = true, false
			c.ingress.sessionChecks.Defer(c)
			return
		}
	}
}

// forgetSessions ends the retained sessions that isEnded selects.
func (t *Ingress) forgetSessions(isEnded func(*Client) bool) {
	maps.DeleteFunc(t.retainedSessions, func(_ controllers.Party, retained *Client) bool { return isEnded(retained) })
}
