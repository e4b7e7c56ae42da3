package promises

import (
	"slices"
	"strings"
	"time"
)

const (
	revocationBound = 2 * time.Second
	// degradedRevocationBound applies while controllers are missing.
	degradedRevocationBound = 10 * time.Second
	// methodDisable revokes at the OIDC provider, which takes effect when the session expires.
	methodDisable = "disable"
	// renewalAllowance bounds how long before an outage a survivor last renewed its lease.
	renewalAllowance = 2500 * time.Millisecond
	// usefulLatency is the latency up to which a success counts toward throughput.
	usefulLatency = 2 * time.Second
)

func (h *history) listLogins() (calls []call) {
	for _, l := range h.Logins {
		calls = append(calls, l.call)
	}
	return calls
}

func (h *history) listDials() (calls []call) {
	for _, d := range h.Dials {
		calls = append(calls, d.call)
	}
	return calls
}

func (h *history) listLocalReads() (calls []call) {
	for _, r := range h.Reads {
		if !r.Linearizable && r.Controller != "" {
			calls = append(calls, r.call)
		}
	}
	return calls
}

// verifyAvailability requires half of the offered logins and of the offered dials to succeed in each serving period.
func verifyAvailability(h *history, v *verdict) {
	for prefix, calls := range map[string][]call{stormPrefix: h.listLogins(), devicePrefix: h.listDials()} {
		for _, period := range h.Serving {
			var offeredCount, successCount int
			for _, c := range calls {
				if strings.HasPrefix(c.Client, prefix) && period.contains(interval{c.Start, c.Start}) {
					offeredCount++
					if c.Code == codeOK && h.measureLatency(c.interval) <= min(usefulLatency, period.length()/2) {
						successCount++
					}
				}
			}
			if offeredCount > 0 {
				v.require(2*successCount >= offeredCount, "%d of %d requests of %s* succeeded in %+v", successCount, offeredCount, prefix, period)
			}
		}
	}
}

func verifyTokenLifetimes(h *history, v *verdict) {
	for _, l := range h.Logins {
		if l.Lifetime != 0 || l.Code == codeWrongReply {
			v.require(l.Code == codeOK && l.Lifetime <= h.Limit && l.Remaining <= h.Limit, "the token outlasts limit=%s: %+v", h.Limit, l)
		}
	}
}

// verifyLeaseExpiry requires that no login follows the first limit, and no read or dial the second.
func verifyLeaseExpiry(h *history, v *verdict) {
	for limit, calls := range map[time.Duration][]call{h.Limit: h.listLogins(), 2 * h.Limit: slices.Concat(h.listLocalReads(), h.listDials())} {
		for _, o := range h.Outages {
			for _, c := range calls {
				if (interval{o.Start + limit, o.End}).contains(c.interval) && o.affectsCall(c) {
					v.require(c.Code != codeOK, "success %s after quorum was lost: %+v", c.Start-o.Start, c)
				}
			}
		}
	}
}

// verifyLeaseService requires each running survivor to serve until its limit, and to answer LEASE_EXPIRED after it.
func verifyLeaseService(h *history, v *verdict) {
	const never = 24 * time.Hour
	for limit, calls := range map[time.Duration][]call{h.Limit: h.listLogins(), 2 * h.Limit: h.listLocalReads(), never: h.Statuses} {
		for _, o := range h.Outages {
			for _, c := range calls {
				switch {
				case !o.contains(c.interval) || !slices.Contains(o.Survivors, c.Controller) || h.isNodeFaulty(c.Controller, c.interval):
				case c.Code == "STALE_REPLICA" && strings.HasPrefix(c.Client, "roaming"):
				case c.End < o.Start+limit-renewalAllowance:
					v.require(c.Code == codeOK, "refused %s after quorum was lost: %+v", c.End-o.Start, c)
				case c.Start > o.Start+limit:
					v.require(c.Code == codeLeaseExpired, "expected LEASE_EXPIRED: %+v", c)
				}
			}
		}
	}
}

// verifyPolicy requires a denial for the client without a policy, and none for the others.
func verifyPolicy(h *history, v *verdict) {
	deliveryCounts := h.countDeliveries()
	for _, d := range h.Dials {
		if d.Client == forbiddenClient {
			v.require(!d.Connected && deliveryCounts[d.ID] == 0, "a forbidden dial reached a host: %+v", d)
		}
	}
	for _, c := range slices.Concat(h.listDials(), h.listLogins()) {
		if strings.HasPrefix(c.Client, devicePrefix) || strings.HasPrefix(c.Client, stormPrefix) {
			denied := slices.Contains([]string{"PERMISSION_DENIED", "UNAUTHENTICATED", "NOT_FOUND", "INVALID_ARGUMENT"}, c.Code)
			v.require(!denied, "a permitted client was denied: %+v", c)
		}
	}
}

// verifyForbiddenWrites finds the forbidden writes that applied although their callers got no success.
func verifyForbiddenWrites(h *history, v *verdict) {
	for name := range h.FinalIdentities {
		if strings.HasPrefix(name, forbiddenPrefix) {
			v.require(false, "a forbidden write created identity %q", name)
		}
	}
}

// verifyRevocations requires a revoked identity's stream to be reset, and all its later dials to fail.
func verifyRevocations(h *history, v *verdict) {
	deliveryCounts := h.countDeliveries()
	for _, r := range h.Revocations {
		v.require(r.Code == codeOK, "the revocation failed: %+v", r)
		for _, s := range h.Streams {
			if s.Client == r.Client {
				v.require(s.Code == codeReset, "a revoked stream ended cleanly: %+v", s)
				v.require(h.measureLatency(interval{r.End, s.End}) <= r.Bound, "%+v outlived %+v", s, r)
			}
		}
		for _, d := range h.Dials {
			if d.Client != r.Client {
				continue
			}
			bound := revocationBound
			if r.Method == methodDisable || r.Uninformed.overlaps(d.interval) {
				bound = r.Bound
			}
			if h.measureLatency(interval{r.End, d.Start}) > bound {
				v.require(!d.Connected && deliveryCounts[d.ID] == 0, "%+v reached a host after %+v", d, r)
			}
		}
	}
}
