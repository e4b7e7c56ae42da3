package dialer

import (
	"fmt"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// Early data that is not idempotent reaches at most one host. An ingress can keep a sealed open and forward it at any
// time, so its claim that it has not proves nothing. Once the data has left the device, the dial therefore only repeats
// that stream to that listener, which accepts it once. Only the listener's own refusal frees the data.
//
// So the data leaves only on a current offer, through an ingress and to a listener that are not in doubt.
// Otherwise the dial opens without it, and the caller writes it after the host has accepted.

// hasExclusiveData reports whether the dial has early data that at most one host may get.
func (r *DialRequest) hasExclusiveData() bool { return len(r.EarlyData) > 0 && !r.IsIdempotent }

// isCommitted reports whether the stream of the dial's channel holds exclusive data, so that leaving it ends the dial.
func (d *dial) isCommitted() bool { return d.hasExclusiveData() && d.channel.hasEarlyData }

// hasCurrentOffer reports whether the ingress would have told the device of a change since the offer.
func (d *dial) hasCurrentOffer() bool {
	t := d.target
	return t.offerState == offerWatched || t.offerState == offerUnwatched && t.offeredAt >= d.startedAt
}

// shouldResolveFirst reports whether the ingress must answer before it gets exclusive data. If it has failed
// together with the listener, the dial can then take another of each, and does not end in OUTCOME_UNKNOWN.
// For a current offer that is done only where the round trip to the ingress is short, or the device has been idle.
// See journal/region-loss.md.
func (d *dial) shouldResolveFirst(now clock.Instant) bool {
	t := d.target
	ingress := t.dialer.selector.Ingress()
	hasAlternatives := len(t.offered) > 1 && t.dialer.selector.HasAlternative()
	isIngressNear := ingress.Latency().Minimum() <= routerselect.MaxLANRoundTrip
	silence := now.Sub(ingress.ReceivedAt())
	isIngressUnproven := silence > protocol.DeviceKeepalive || isIngressNear && silence > routerselect.OverdueMargin
	needsAnswer := len(t.offered) > 0 && !d.hasCurrentOffer() || hasAlternatives && isIngressUnproven
	return d.hasExclusiveData() && needsAnswer && t.retry.Err == nil
}

// selectEarlyData returns the data that travels with an open to listener.
func (d *dial) selectEarlyData(listener *offeredListener) []byte {
	t := d.target
	if !d.hasExclusiveData() {
		return d.EarlyData
	}
	if listener.IsSuspect || listener.IsRetained {
		// The ingress does not announce the end of a suspicion.
		t.offerState = offerOutdated
	}
	// Nobody tells the ingress that a named host has a new listener, so its offer is always in doubt.
	if t.host != "" || t.dialer.selector.Ingress().IsSuspect() || !d.hasCurrentOffer() {
		return nil
	}
	return d.EarlyData
}

// holdChannel follows the ingress's claim that it has refused the open of the dial's channel, which had exclusive data,
// with err.
func (d *dial) holdChannel(now clock.Instant, err error) {
	d.heldChannel = d.channel
	d.channel.leaveDial()
	d.handleFailure(now, err)
}

// isHeldListenerReplaced reports whether the offer, which cannot serve the held channel, gives no reason to wait for
// its listener.
func (d *dial) isHeldListenerReplaced() bool {
	t := d.target
	return t.offered != nil && (t.findOffered(d.heldChannel.remote.Binding) == nil || slices.ContainsFunc(t.offered, t.isUsable))
}

// explainOutcome adds OUTCOME_UNKNOWN to err if a host may have the early data. A refusal by the ingress keeps its own
// code first.
func (d *dial) explainOutcome(err error) error {
	switch {
	case d.heldChannel != nil:
		return fmt.Errorf("%w; %w: the early data had left the device", err, apierror.OutcomeUnknown)
	case d.mayHaveDelivered:
		return fmt.Errorf("%w: a host may have received the early data: %w", apierror.OutcomeUnknown, err)
	}
	return err
}
