package check

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// A revocation closes live circuits within healthyRevocationLimit if nothing
// is faulty, and within informedRevocationLimit if the ingress reaches a
// controller that has applied it.
const (
	healthyRevocationLimit  = 2 * time.Second
	informedRevocationLimit = 10 * time.Second
)

type revocations map[ids.Identity][]history.Revocation

func newRevocations(recorded *history.History) revocations {
	result := revocations{}
	for _, revocation := range recorded.Revocations {
		result[revocation.Identity] = append(result[revocation.Identity], revocation)
	}
	return result
}

// find returns the first revocation that covers service. A service of 0 matches
// only the revocation of the whole identity.
func (r revocations) find(identity ids.Identity, service ids.Service) (first history.Revocation, found bool) {
	for _, revocation := range r[identity] {
		if (revocation.Service == 0 || revocation.Service == service) && (!found || revocation.End < first.End) {
			first, found = revocation, true
		}
	}
	return first, found
}

// checkAccess is P4.
func (a *Analysis) checkAccess(result *Result) {
	a.checkSessions(result)
	a.checkStaleDecisions(result.addEssentialRule("an isolated controller authorizes nothing after both limits"))
	a.checkRevokedDials(result.addEssentialRule("revoked access opens nothing after its limit"))
	a.checkRevokedStreams(result.addRule("revocation closes live circuits"))
	a.checkGrants(result.addRule("a grant takes effect within 2 s, and not before it is written"))

	forbidden := result.addRule("a forbidden dial never succeeds")
	for _, connect := range a.Connects {
		if connect.Access == history.AccessForbidden {
			if forbidden.EventCount++; connect.Code == 0 {
				forbidden.addViolation("identity %d reached service %d at %s", connect.Identity, connect.Service, connect.Start)
			}
		}
	}
}

func (a *Analysis) checkSessions(result *Result) {
	lease := result.addEssentialRule("an isolated controller issues no session after the isolation limit")
	lifetime := result.addRule("a token expires within the session lifetime")
	for _, login := range a.Logins {
		end := login.Start + login.Latency
		expired := a.Truth.getExpired(login.Start, end, a.run.MaxIsolation)
		if expired&a.Truth.getRunning(login.Start, login.Start) != 0 {
			lease.EventCount++
		}
		if login.Code != 0 {
			continue
		}
		if issuers := a.Truth.getCandidates(login.Issuer); issuers != 0 && expired&issuers == issuers {
			lease.addViolation("controller %d logged in identity %d at %s, isolated for over %s", login.Issuer, login.Identity, login.Start, a.run.MaxIsolation)
		}
		if lifetime.EventCount++; login.Lifetime > a.run.SessionTTL+a.run.Skew {
			lifetime.addViolation("controller %d issued a token for %s at %s, limit=%s", login.Issuer, login.Lifetime, login.Start, a.run.SessionTTL)
		}
	}
}

func (a *Analysis) checkStaleDecisions(rule *Rule) {
	limit := a.run.MaxIsolation + a.run.SessionTTL
	// judge counts an attempt if a running candidate was past the limit.
	judge := func(operation string, controller ids.Controller, start, end time.Duration, succeeded bool) {
		candidates := a.Truth.getCandidates(controller)
		expired := a.Truth.getExpired(start, end, limit) & candidates
		if expired == 0 {
			return
		}
		if expired&a.Truth.getRunning(start, start) != 0 {
			rule.EventCount++
		}
		if succeeded && expired == candidates {
			rule.addViolation("%s succeeded at %s on controller %d, isolated for over %s", operation, start, controller, limit)
		}
	}
	for _, connect := range a.Connects {
		judge("connect", 0, connect.Start, connect.Start+connect.Latency, connect.Code == 0)
	}
	for _, read := range a.Reads {
		judge("read", read.Controller, read.Start, read.End, read.Code == 0)
	}
	for _, ownership := range a.ownerships {
		if ownership.Authorized > 0 {
			// A ticket expires with its issuer's limit, as the router's clock measures it.
			judge("an open with a ticket", ownership.Controller, ownership.At-summaryInterval-serviceHorizon, ownership.At, true)
		}
	}
}

// getDenialDeadline returns the time after which no controller may honor the revoked access.
func (a *Analysis) getDenialDeadline(revocation history.Revocation) time.Duration {
	everyControllerInformed := a.Truth.findInterval(revocation.End, healthyRevocationLimit, a.Truth.getHealthy)
	return min(everyControllerInformed, revocation.End+a.run.MaxIsolation+a.run.SessionTTL) + a.run.Skew
}

func (a *Analysis) checkRevokedDials(rule *Rule) {
	judge := func(operation string, identity ids.Identity, service ids.Service, start time.Duration, succeeded bool) {
		revocation, found := a.revocations.find(identity, service)
		if !found || start <= a.getDenialDeadline(revocation) {
			return
		}
		if rule.EventCount++; succeeded {
			rule.addViolation("%s by identity %d succeeded at %s, %s after its revocation", operation, identity, start, start-revocation.End)
		}
	}
	for _, connect := range a.Connects {
		judge("connect", connect.Identity, connect.Service, connect.Start, connect.Code == 0)
	}
	for _, login := range a.Logins {
		judge("login", login.Identity, 0, login.Start, login.Code == 0)
	}
}

// checkRevokedStreams sets no deadline while the ingress may be cut off from
// every informed controller, which is the stated exception to P4.
func (a *Analysis) checkRevokedStreams(rule *Rule) {
	getInformed := func(s *state) controllerSet {
		if s.routersImpaired {
			return 0
		}
		return s.quorate & s.reachable
	}
	for _, stream := range a.Streams {
		revocation, found := a.revocations.find(stream.Identity, stream.Service)
		if !found || stream.End < revocation.Start {
			continue
		}
		from := max(revocation.End, stream.Start)
		deadline := a.run.Skew + min(
			a.Truth.findInterval(from, healthyRevocationLimit, a.Truth.getHealthy),
			a.Truth.findInterval(from, informedRevocationLimit, getInformed))
		if stream.End > deadline {
			rule.EventCount++
			rule.addViolation("stream %d of identity %d lasted until %s, revoked at %s, deadline=%s", stream.ID, stream.Identity, stream.End, revocation.End, deadline)
		} else if stream.Code != 0 {
			rule.EventCount++
		}
	}
}
