package dialer

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// A dial that names a host opens only to a listener whose signed statement has that name. So no router can give it another.

const (
	// maxHostSize is that of the longest name of an identity.
	maxHostSize = 128
	// hostRetention is how long the target of a named host outlasts its last stream. Nothing announces the host's moves to it.
	hostRetention = 5 * time.Second
)

// targetKey holds DialRequest.Service and Host.
type targetKey struct{ name, host string }

// formatName returns the service's name, or HOST/SERVICE. So a host that refuses a token delays no dial to another.
func (k targetKey) formatName() string {
	if k.host == "" {
		return k.name
	}
	return k.host + "/" + k.name
}

// resumeSteps must accompany each change that ends isIdleHost.
func (t *target) resumeSteps() { t.dialer.steppedTargets.Set(t, t) }

// isIdleHost reports whether t is a named host for which a step has nothing to do.
func (t *target) isIdleHost() bool {
	return t.host != "" && t.openingCount+len(t.reachability.GetSilent())+len(t.reachability.GetGone()) == 0 && !t.isWaiting()
}

// suspendIdleHosts keeps the cost of a step from growing with the hosts that a device has dialed.
func (dialer *Dialer) suspendIdleHosts(now clock.Instant) {
	for _, named := range dialer.steppedTargets.Select(func(t *target) bool { return t.host != "" }) {
		if named.isIdleHost() {
			dialer.steppedTargets.Delete(named)
		}
		named.scheduleRemoval(now)
	}
}

// scheduleRemoval does nothing unless t is a named host with no stream.
func (t *target) scheduleRemoval(now clock.Instant) {
	if t.host != "" && t.remotes.Len() == 0 && !t.retentionTimer.IsScheduled() {
		t.retentionTimer.Fire = func(clock.Instant) { t.removeIfUnused() }
		t.dialer.Timers.Schedule(&t.retentionTimer, now.Add(hostRetention))
	}
}

// isHostOffline reports whether the controllers have found the named host offline, and no other router is likely to know better.
// Such hosts are often off, so a search for each would keep the device connecting to routers.
func (t *target) isHostOffline() bool {
	return isOfflineError(t.resolveErr) && !t.dialer.selector.IsPartitionLikely()
}

func isOfflineError(err error) bool {
	return apierror.HasReason(err, apiv1.ErrorReason_ERROR_REASON_HOST_OFFLINE)
}

// newUnhealthyHostError replaces the host's own refusal, which only a ticket from before its failure leads to, by a controller's code.
func (d *dial) newUnhealthyHostError() error {
	err := apierror.New(apierror.NoTerminator, "host %q of service %q takes no connections: its target fails its health check", d.Host, d.target.name)
	err.Reason = apiv1.ErrorReason_ERROR_REASON_TARGET_UNHEALTHY
	return err
}

// failOpensIfOffline ends the unanswered opens if err, the outcome of a resolve, says that their named host is offline. Their dials ask again.
func (t *target) failOpensIfOffline(now clock.Instant, err error) {
	if !isOfflineError(err) {
		return
	}
	for _, c := range t.dialer.listChannels(t.dialer.selector.Ingress()) {
		if d := c.dial; d != nil && d.target == t && d.isLeaving {
			c.stream.Fail(now, err)
		}
	}
}

// needsNewLocation reports whether the dial should end its open, and ask where its named host is now.
func (d *dial) needsNewLocation() bool {
	return d.Host != "" && d.target.isGone(d.channel.remote.Binding)
}
