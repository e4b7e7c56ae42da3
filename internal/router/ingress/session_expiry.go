package ingress

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// scheduleSessionExpiries runs at each heartbeat, and covers the sessions that expire before the next. It
// includes those that have expired, since a service's setting and the controllers' leases may change.
func (t *Ingress) scheduleSessionExpiries(now clock.Instant) {
	nowMs := t.pool.ClusterTimeMs()
	for _, client := range t.clients.Values() {
		if remainingMs := client.session.expiryMs - nowMs; remainingMs <= protocol.HeartbeatInterval.Milliseconds() && (remainingMs > 0 || client.circuits.Len() > 0) {
			t.runAt(now.Add(time.Duration(max(remainingMs, 0))*time.Millisecond), client.enforceSessionExpiry)
		}
	}
}

func (c *Client) enforceSessionExpiry(now clock.Instant) {
	if nowMs := c.pool.ClusterTimeMs(); nowMs == 0 || nowMs < c.session.expiryMs {
		return
	}
	losesAll := c.session.isRequired && c.pool.IsSessionRequired(now)
	code := apierror.Unauthenticated
	if c.session.hasLostKey {
		// The device may still take its token for valid. A resumption makes it log in, and fails if it cannot.
		code = apierror.CircuitLost
	}
	for _, expired := range c.circuits.Select(func(each *circuit) bool { return losesAll || each.listener.closesOnSessionExpiry() }) {
		expired.abort(now, newError(code, "the session expired, and service %q or the identity requires one", expired.listener.service.name))
	}
}

// closesOnSessionExpiry returns the setting of the ticket, the replica or the egress, whichever has the greatest index.
func (l *listener) closesOnSessionExpiry() bool {
	s, replica := l.service, l.pool.Feed
	if s.closeOnExpiryIndexes[l.binding] > replica.Index() {
		return true
	}
	if record := replica.FindService(s.id); record.ID != 0 && replica.Index() >= s.index {
		return record.ClosesOnSessionExpiry
	}
	return s.closesOnSessionExpiry
}

// recordCloseOnExpiry takes an egress's word for its own listener only.
func (l *listener) recordCloseOnExpiry(index uint64) {
	if s := l.service; index > max(s.index, s.closeOnExpiryIndexes[l.binding]) {
		if s.closeOnExpiryIndexes == nil {
			s.closeOnExpiryIndexes = map[ids.Binding]uint64{}
		}
		s.closeOnExpiryIndexes[l.binding] = index
	}
}
