package ingress

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// An egress or the owner may close a circuit for a loss that the replica lacks. No feed comes
// with their word, so the ingress keeps it, for that one client and listener, until the replica is as recent.

// maxRefusalCount bounds Ingress.refusals. Past it, the identity with the most loses one.
const maxRefusalCount = 1 << 16

type refusalKey struct {
	client  controllers.Party
	binding ids.Binding
}

type refusal struct {
	controllers.Denial
	// expiresAt outlasts the lease of a replica that stays behind.
	expiresAt clock.Instant
}

// recordRefusal keeps the client of c from its listener, unless the replica has reached denial.
func (c *circuit) recordRefusal(now clock.Instant, denial controllers.Denial) {
	t, key := c.client.ingress, refusalKey{c.client.getParty(), c.listener.binding}
	if known, _ := t.refusals.Get(key); denial.Index > max(known.Index, t.pool.Feed.Index()) {
		t.refusals.Add(c.client.identity, key, refusal{denial, now.Add(protocol.KeySetLifetime)})
		t.hasNewRefusal = true
	}
}

// saveRefusals runs at each heartbeat. By then the replica has explained most refusals, which therefore cause no write.
func (t *Ingress) saveRefusals(now clock.Instant) {
	savedCount := len(t.pool.EgressRefusals())
	if !t.hasNewRefusal && savedCount == t.refusals.Len() {
		return
	}
	t.hasNewRefusal = false
	t.removeEndedRefusals(now)
	var saved []*wirev1.SavedRefusal
	for key, known := range t.refusals.All() {
		saved = append(saved, &wirev1.SavedRefusal{
			IdentityId: uint32(key.client.Identity), KeyPrefix: key.client.KeyPrefix, Binding: uint64(key.binding),
			Index: known.Index, IsRouterDenial: known.IsRouterDenial, IsHostDenial: known.IsHostDenial,
		})
	}
	if len(saved)+savedCount > 0 {
		t.pool.SetEgressRefusals(saved)
	}
}

// restoreRefusals takes those of an earlier start.
func (t *Ingress) restoreRefusals(now clock.Instant) {
	for _, saved := range t.pool.EgressRefusals() {
		client := controllers.Party{Identity: ids.Identity(saved.IdentityId), KeyPrefix: saved.KeyPrefix}
		denial := controllers.Denial{Index: saved.Index, IsRouterDenial: saved.IsRouterDenial, IsHostDenial: saved.IsHostDenial}
		t.refusals.Add(client.Identity, refusalKey{client, ids.Binding(saved.Binding)}, refusal{denial, now.Add(protocol.KeySetLifetime)})
	}
}

// findRefusal returns the refusal of the client at binding, if that is later than an allow from allowedIndex.
func (c *Client) findRefusal(binding ids.Binding, allowedIndex uint64) (denial controllers.Denial, isRefused bool) {
	known, _ := c.ingress.refusals.Get(refusalKey{c.getParty(), binding})
	return known.Denial, known.Index > max(allowedIndex, c.pool.Feed.Index())
}

func (t *Ingress) removeEndedRefusals(now clock.Instant) {
	for key, known := range t.refusals.All() {
		if now >= known.expiresAt || known.Index <= t.pool.Feed.Index() {
			t.refusals.Remove(key)
		}
	}
}

// repeatsEgressDenial reports whether an open to binding would get a refusal, which only a current controller overrules.
func (c *Client) repeatsEgressDenial(binding ids.Binding) bool {
	_, isRefused := c.findRefusal(binding, c.pool.Feed.Index())
	return isRefused && !c.pool.HasCurrent()
}
