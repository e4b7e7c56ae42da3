package binder

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// revocation is a denial of a listener's bind, which another router's controller may be behind. The zero value is none.
type revocation struct {
	index uint64
	// reportedAt is in cluster time.
	reportedAt time.Time
	cause      error
}

// overrides reports whether statement is from before the revocation. A router may have lied about
// the index, so a controller that has proved its state current since the report has the last word.
func (r *revocation) overrides(statement *wirev1.ListenerStatement, clusterTime time.Time) bool {
	return statement.Index < r.index && statement.CurrentAtMs <= r.reportedAt.UnixMilli() && clusterTime.Sub(r.reportedAt) < protocol.KeySetLifetime
}

// isRevokedBy reports whether err denies the host at every router, and is newer than its binds.
func (l *Listener) isRevokedBy(err error) bool {
	denial, isCoded := errors.AsType[*apierror.Error](err)
	return isCoded && denial.Index > l.index && denial.Reason != apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN &&
		(denial.Code == apierror.PermissionDenied || denial.Code == apierror.Unauthenticated && !l.binder.session.NeedsIDToken())
}

// recordRevocation remembers err if it is a definite denial of the host, and newer than its binds.
func (l *Listener) recordRevocation(err error) {
	denial, _ := errors.AsType[*apierror.Error](err)
	l.isRefusedByEveryRouter = l.isRefusedByEveryRouter || apierror.HasReason(err, apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN)
	// A pending block and the end of a staff session have no index, and routers enforce them.
	if l.isRevokedBy(err) && denial.Index != math.MaxUint64 && denial.Index > l.revocation.index {
		l.revocation = revocation{index: denial.Index, reportedAt: l.binder.endpoint.Trust().ClusterTime(), cause: err}
		l.updateRefusal()
		l.discardCheckpoint()
		// Each other router's answer either follows the revocation or ends its binding.
		l.refreshBindings()
	}
}

func (l *Listener) refreshBindings() {
	for _, b := range l.bindings.Values() {
		b.refreshAt = 0
	}
}

// enforceResumeDeadline ends the circuits if no router has replaced the one that policy has taken away.
// A suspended stream stays while the host may have a permitted router that is only down.
func (l *Listener) enforceResumeDeadline(now clock.Instant) {
	if l.resumeDeadline == 0 || !l.pollDeadline(now, l.resumeDeadline) {
		return
	}
	if l.resumeDeadline = 0; slices.ContainsFunc(l.bindings.Values(), func(b *binding) bool { return b.isBound }) {
		return
	}
	if l.isRefusedByEveryRouter {
		l.endpoint.EndSuspensions(now)
	}
	l.endpoint.ExpireCircuits(now)
}

// SetHealthy says whether the listener's target works. An unhealthy listener stays bound and refuses
// new streams, so its return needs no controller.
func (l *Listener) SetHealthy(now clock.Instant, isHealthy bool) {
	if l.options.IsUnhealthy != isHealthy || l.state == listenerFinished {
		return
	}
	l.options.IsUnhealthy = !isHealthy
	l.updateRefusal()
	for _, b := range l.bindings.Values() {
		b.refreshAt = now
	}
	l.invalidate(now)
	l.binder.FinishInput(now)
}

func (l *Listener) updateRefusal() {
	refusal := endpoint.NewHealthRefusal(l.options.Service, !l.options.IsUnhealthy)
	if l.revocation.cause != nil {
		refusal = apierror.New(apierror.Rejected, "the host may no longer bind service=%q since index=%d", l.options.Service, l.revocation.index)
	}
	l.endpoint.SetRefusal(refusal)
}
