package endpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A suspended stream has no circuit, and its service's resume_timeout_ms lets it outlast protocol.ResumeTimeout.
// No ingress knows of it, so the host lists its caller to the listener's own routers, which report a revocation.

const (
	// suspensionAuditDelay lets the streams of many callers share their first audit.
	suspensionAuditDelay = 100 * time.Millisecond
	// suspensionOverhead is what a suspended stream counts for beside its buffers, in bytes.
	suspensionOverhead = 1 << 10
	// maxSuspensionsPerCaller keeps a client that crashes repeatedly from using up its own Config.StreamLimit.
	maxSuspensionsPerCaller = 1 << 10
)

type suspension struct {
	host *hostEnd
	// The stream ends extension after defaultDeadline. extension is 0 once a limit has taken it away.
	defaultDeadline clock.Instant
	extension       time.Duration
	// sequence numbers the endpoint's suspensions, and stands for the circuit's in an Audit and a Denied.
	sequence uint64
}

func (s *suspension) limitExtension(now clock.Instant, limit time.Duration) {
	if limit < s.extension {
		s.extension = limit
		s.host.DetachUntil(now, s.defaultDeadline.Add(limit))
	}
}

func (s *suspension) computeSize() int64 { return int64(suspensionOverhead + s.host.BufferedSize()) }

type suspendedCallerKey struct {
	listener  *Listener
	identity  ids.Identity
	keyPrefix uint64
}

func (h *hostEnd) getSuspensionKey() suspendedCallerKey {
	return suspendedCallerKey{h.listener, h.caller.Identity, h.caller.KeyPrefix}
}

// suspendedCaller holds the suspended streams of one key at one listener.
type suspendedCaller struct {
	suspendedCallerKey
	streams ordered.Map[*hostEnd, *suspension]
	// lastSequence and index are the greatest of any stream that it has held.
	lastSequence, index uint64
}

// suspensionTable holds the suspended streams of an Endpoint. Its zero value is empty.
type suspensionTable struct {
	// endpoint is nil before the first suspension.
	endpoint *Endpoint
	callers  ordered.Map[suspendedCallerKey, *suspendedCaller]
	// unaudited holds the callers that have gained a stream since their last audit.
	unaudited    ordered.Map[suspendedCallerKey, *suspendedCaller]
	lastSequence uint64
	// sweepAt is when the limits are next enforced, and all callers audited.
	sweepAt clock.Instant
	timer   clock.Timer
}

// SetSuspensionAudited says whether any of the listener's routers is newer than v0.4.1, and so reports the revocation of a suspended stream.
func (l *Listener) SetSuspensionAudited(isAudited bool) { l.isSuspensionUnaudited = !isAudited }

// computeResumeExtension is 0 for a stream that the application does not have, or that no revocation would reach.
func (h *hostEnd) computeResumeExtension() time.Duration {
	if !h.IsAccepted() || h.HasEnded() || h.listener.isSuspensionUnaudited {
		return 0
	}
	return protocol.ComputeResumeExtension(h.listener.ranges.GetResumeTimeoutMs())
}

// suspend detaches the stream, and resets it unless it resumes by defaultDeadline plus its service's extension.
func (h *hostEnd) suspend(now, defaultDeadline clock.Instant) {
	extension := h.computeResumeExtension()
	if h.DetachUntil(now, defaultDeadline.Add(extension)); extension > 0 && !h.HasEnded() {
		h.listener.endpoint.suspensions.add(now, &suspension{host: h, defaultDeadline: defaultDeadline, extension: extension})
	}
}

// add does nothing if the stream is already suspended.
func (t *suspensionTable) add(now clock.Instant, added *suspension) {
	host, key := added.host, added.host.getSuspensionKey()
	if t.endpoint == nil {
		t.endpoint, t.timer.Fire = host.listener.endpoint, t.handleTimer
	}
	caller := cmp.Or(t.callers.Get(key), &suspendedCaller{suspendedCallerKey: key})
	if caller.streams.Has(host) {
		return
	}
	t.lastSequence++
	added.sequence, caller.lastSequence, caller.index = t.lastSequence, t.lastSequence, max(caller.index, host.index)
	caller.streams.Set(host, added)
	t.callers.Set(key, caller)
	t.unaudited.Set(key, caller)
	t.endpoint.config.Timers.ScheduleBy(&t.timer, now.Add(suspensionAuditDelay))
}

func (t *suspensionTable) contains(host *hostEnd) bool {
	caller := t.callers.Get(host.getSuspensionKey())
	return caller != nil && caller.streams.Has(host)
}

// isExtended reports whether host is suspended, and would have ended by now without its service's resume_timeout_ms.
func (t *suspensionTable) isExtended(now clock.Instant, host *hostEnd) bool {
	caller := t.callers.Get(host.getSuspensionKey())
	return caller != nil && caller.streams.Has(host) && now > caller.streams.Get(host).defaultDeadline
}

// remove does nothing unless host is suspended.
func (t *suspensionTable) remove(host *hostEnd) {
	key := host.getSuspensionKey()
	if caller := t.callers.Get(key); caller != nil {
		if caller.streams.Delete(host); caller.streams.Len() == 0 {
			t.callers.Delete(key)
			t.unaudited.Delete(key)
		}
	}
}

// repeatAudit advances the next sweep. A listener's new router knows of no suspended stream.
func (t *suspensionTable) repeatAudit(now clock.Instant) {
	if t.callers.Len() > 0 {
		t.sweepAt = now
		t.endpoint.config.Timers.ScheduleBy(&t.timer, now.Add(suspensionAuditDelay))
	}
}

func (t *suspensionTable) handleTimer(now clock.Instant) {
	due := t.unaudited.Values()
	t.unaudited = ordered.Map[suspendedCallerKey, *suspendedCaller]{}
	if now >= t.sweepAt {
		t.sweepAt = now.Add(protocol.AuditInterval)
		for _, listener := range t.endpoint.listeners.CloneValues() {
			listener.checkAbsence(now)
		}
		t.enforceLimits(now)
		due = t.callers.Values()
	}
	for batch := range slices.Chunk(due, protocol.MaxAuditSize) {
		auditSuspended(batch)
	}
	if t.callers.Len() > 0 {
		t.endpoint.config.Timers.Schedule(&t.timer, t.sweepAt)
	}
}

// enforceLimits applies a lowered resume_timeout_ms. It then leaves only the default to a caller's oldest streams beyond
// maxSuspensionsPerCaller, and to the largest streams until the others fit half of Config.MemoryLimit.
func (t *suspensionTable) enforceLimits(now clock.Instant) {
	compareAges := func(a, b *suspension) int { return cmp.Compare(a.sequence, b.sequence) }
	var kept []*suspension
	excessSize := -t.endpoint.budget.Limit / 2
	for _, caller := range t.callers.CloneValues() {
		streams := caller.streams.CloneValues()
		slices.SortFunc(streams, compareAges)
		for index, each := range streams {
			limit := each.host.computeResumeExtension()
			if index < len(streams)-maxSuspensionsPerCaller {
				limit = 0
			}
			if each.limitExtension(now, limit); each.extension > 0 {
				kept, excessSize = append(kept, each), excessSize+each.computeSize()
			}
		}
	}
	if excessSize <= 0 {
		return
	}
	slices.SortFunc(kept, func(a, b *suspension) int {
		return cmp.Or(cmp.Compare(b.computeSize(), a.computeSize()), compareAges(a, b))
	})
	for index := 0; index < len(kept) && excessSize > 0; index++ {
		excessSize -= kept[index].computeSize()
		kept[index].limitExtension(now, 0)
	}
}

// auditSuspended lists callers to each router of their listeners.
func auditSuspended(callers []*suspendedCaller) {
	var listeners []*Listener
	audits := map[*Listener]*wirev1.Audit{}
	for _, caller := range callers {
		if audits[caller.listener] == nil {
			listeners, audits[caller.listener] = append(listeners, caller.listener), &wirev1.Audit{HasAttributes: true}
		}
		var held protocol.HeldAttributes
		for _, each := range caller.streams.Values() {
			held = held.Merge(each.host.describeAttributes())
		}
		audit := audits[caller.listener]
		audit.Circuits = append(audit.Circuits, &wirev1.AuditedCircuit{
			Sequence: caller.lastSequence, IdentityId: uint32(caller.identity), KeyPrefix: caller.keyPrefix, Index: caller.index,
			TokenIndex: held.TokenIndex, AttributeDigest: held.Digest,
		})
	}
	for _, l := range listeners {
		body := encodeMessage(&wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_Audit{Audit: audits[l]}})
		for _, router := range l.routers {
			path, _ := protocol.NewPath(router) // One router is a valid path.
			l.send(0, &protocol.Header{Path: path, Kind: protocol.KindMessage, IsReturn: true, Binding: l.binding}, body)
		}
	}
}

// EndSuspensions leaves the streams only the default timeout, until the next AdoptRanges.
// It follows the denial of a bind, after which no router reports a revocation.
func (l *Listener) EndSuspensions(now clock.Instant) {
	if l.ranges.GetResumeTimeoutMs() != 0 {
		l.ranges.ResumeTimeoutMs = 0
		l.endpoint.suspensions.repeatAudit(now)
	}
}

// resetSuspended applies a router's answer to auditSuspended.
func (l *Listener) resetSuspended(now clock.Instant, denied *wirev1.Denied) {
	caller := l.endpoint.suspensions.callers.Get(suspendedCallerKey{l, ids.Identity(denied.IdentityId), denied.KeyPrefix})
	if caller == nil {
		return
	}
	for _, each := range caller.streams.CloneValues() {
		if protocol.IsCoveredByDenial(denied, each.host.index, each.sequence) {
			each.host.closeCircuit(now, apierror.FromProto(denied.Error), protocol.ResumeTimeout)
		}
	}
}
