package egress

import (
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (t *terminator) describeHost(egress ids.Router) controllers.Access {
	party := controllers.Party{Identity: ids.Identity(t.presence.HostId), KeyPrefix: token.KeyPrefix(t.presence.HostKey)}
	return controllers.Access{
		Party: party, IsHost: true, Service: ids.Service(t.presence.ServiceId), ServiceName: t.serviceName, Router: egress, Terminator: t.presence.TerminatorId,
	}
}

// enforceHostDenial withdraws bound if the replica denies it, and reports whether it has.
func (e *Egress) enforceHostDenial(now clock.Instant, bound *terminator) (isWithdrawn bool) {
	denial, isDenied := e.pool.FindDefiniteDenial(bound.describeHost(e.Self), bound.own.checkedIndex)
	if isDenied {
		e.withdrawTerminator(now, bound, denial.NewError())
	}
	return isDenied
}

// reviewHost follows a loss that may concern the host of bound.
func (e *Egress) reviewHost(now clock.Instant, bound *terminator) {
	host, replica := ids.Identity(bound.presence.HostId), e.pool.Feed
	if e.enforceHostDenial(now, bound) {
		return
	}
	if record, _ := replica.FindRecord(host); record.RequiresSession {
		e.requireSession(bound)
	}
	if replica.Decide(bound.describeHost(e.Self)).Verdict != feed.Allowed {
		e.checks.Add(&bound.own, now)
	}
}

// applyHostVerdict follows recordVerdict for the own access of bound.
func (e *Egress) applyHostVerdict(now clock.Instant, bound *terminator, requiresSession bool) {
	own := &bound.own
	if own.refusal.Index != 0 {
		e.withdrawTerminator(now, bound, own.refusal.NewError())
		return
	}
	// The verdict has brought the host's record, with which the replica may know better.
	if e.enforceHostDenial(now, bound) {
		return
	}
	if requiresSession {
		e.requireSession(bound)
	}
	if bound.isStatementOutdated && !e.pool.IsOutdatedAnswer(own.checkedIndex) {
		bound.requestRebind()
	}
}

// HandleBindRefusal withdraws the terminator of binding if refusal denies it by the name of its service. A check
// by ID would still allow it if a diverged history had given that ID to another service.
func (e *Egress) HandleBindRefusal(now clock.Instant, host *Host, binding ids.Binding, refusal *apiv1.Error) {
	bound := host.terminators.Get(binding)
	if bound != nil && apierror.Code(refusal.Code) == apierror.PermissionDenied && refusal.Index > bound.own.claimedIndex && refusal.Index >= bound.own.checkedIndex {
		e.withdrawTerminator(now, bound, refusal)
	}
}
