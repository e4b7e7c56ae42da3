package egress

import (
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (t *terminator) describeHost() controllers.Access {
	party := controllers.Party{Identity: ids.Identity(t.presence.HostId), KeyPrefix: token.KeyPrefix(t.presence.HostKey)}
	return controllers.Access{Party: party, IsHost: true, Service: ids.Service(t.presence.ServiceId), ServiceName: t.serviceName, Binding: t.own.binding}
}

func (a *access) describeClient() controllers.Access {
	party, bound := controllers.Party{Identity: a.identity, KeyPrefix: a.keyPrefix}, a.terminator
	return controllers.Access{Party: party, Service: ids.Service(bound.presence.ServiceId), ServiceName: bound.serviceName, Router: a.ingress}
}

// findKnownDenial returns a denial of entry that is newer than its last verdict and its claim, unless it has one already.
func (e *Egress) findKnownDenial(entry *access) (denial controllers.Denial, isDenied bool) {
	if entry.denial != nil || entry.identity == 0 {
		return controllers.Denial{}, false
	}
	allowedIndex := max(entry.checkedIndex, entry.claimedIndex)
	denial, isDenied = e.pool.FindDenial(entry.describeClient(), allowedIndex)
	if claimed := entry.getClaimedRecord(); claimed != nil && !isDenied {
		return e.pool.Feed.FindDenial(entry.describeClient(), allowedIndex, claimed)
	}
	return denial, isDenied
}

// releaseUnsuspectedFrames passes on the held frames, except the opens of an access that the feed suspects.
// Those get no answer, because a Denied would end the access's other streams too.
func (e *Egress) releaseUnsuspectedFrames(entry *access) {
	if len(entry.held) > 0 {
		if denial, isDenied := e.findKnownDenial(entry); isDenied && denial.IsSuspected {
			e.dropHeldOpens(entry)
		}
	}
	e.releaseHeldFrames(entry, true)
}

// applyKnownDenial denies entry if findKnownDenial has a definite denial. Only a verdict that is as new allows the access again.
func (e *Egress) applyKnownDenial(entry *access) (isApplied, isSuspected bool) {
	denial, isDenied := e.findKnownDenial(entry)
	if !isDenied || denial.IsSuspected {
		return false, isDenied
	}
	entry.checkedIndex = denial.Index
	denial.Index = max(denial.Index, entry.floor)
	entry.denial = denial.NewCloseReason()
	return true, false
}

// enforceClientDenial is applyKnownDenial, and tells both ends. It reports whether it has denied entry.
func (e *Egress) enforceClientDenial(now clock.Instant, entry *access) bool {
	isApplied, _ := e.applyKnownDenial(entry)
	if isApplied {
		e.denyAccess(now, entry, entry.denial)
	}
	return isApplied
}

// enforceFeed ends what the feed denies, for want of a controller that does.
func (e *Egress) enforceFeed(now clock.Instant) {
	for _, bound := range e.terminators.CloneValues() {
		e.enforceHostDenial(now, bound)
	}
	for _, entry := range e.accesses.Values() {
		if e.isLive(entry) {
			e.enforceClientDenial(now, entry)
		}
	}
}

// FindUnsavedDenials returns the bindings with a denied access that no remembered denial or block covers, and that a restart would so allow again.
func (e *Egress) FindUnsavedDenials() map[ids.Binding]bool {
	found := map[ids.Binding]bool{}
	for _, entry := range e.accesses.Values() {
		if entry.denial == nil || e.pool.IsBlocked(entry.identity) {
			continue
		}
		if _, isRemembered := e.pool.FindDenial(entry.describeClient(), entry.claimedIndex); !isRemembered {
			found[entry.binding] = true
		}
	}
	return found
}

// enforceHostDenial withdraws bound if a controller has denied it, which no other controller may know of.
// Only the configuration removes a terminator that the router hosts.
func (e *Egress) enforceHostDenial(now clock.Instant, bound *terminator) {
	if denial, isDenied := e.pool.FindDefiniteDenial(bound.describeHost(), bound.own.checkedIndex); isDenied && bound.presence.HostId != 0 {
		e.withdrawTerminator(now, bound, denial.NewError())
	}
}

// recordHostDenial keeps a controller that is behind index from binding the host again.
func (e *Egress) recordHostDenial(now clock.Instant, bound *terminator, denial controllers.Denial) {
	refused := bound.describeHost()
	// A denial is recorded under one subject, and the service covers every binding.
	refused.Binding, refused.ServiceName = 0, ""
	if denial.IsRouterDenial {
		refused = controllers.Access{Party: refused.Party, Router: e.Self}
	}
	if refused.Identity != 0 {
		e.pool.Denials.Record(now, refused, denial)
	}
}

// HandleBindRefusal withdraws the terminator of binding if refusal denies it by the name of its service. A check
// by ID would still allow it if a diverged history had given that ID to another service.
func (e *Egress) HandleBindRefusal(now clock.Instant, host *Host, binding ids.Binding, refusal *apiv1.Error) {
	bound := host.terminators.Get(binding)
	if bound != nil && apierror.Code(refusal.Code) == apierror.PermissionDenied && refusal.Index > bound.own.floor && refusal.Index >= bound.own.checkedIndex {
		e.withdrawTerminator(now, bound, refusal)
	}
}
