package egress

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/score"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// idleProbeInterval is divided by 1+openSpeedup times the number of opens since the last probe, down to score.ProbeInterval.
	idleProbeInterval    = 2 * time.Second
	openSpeedup          = 8
	avoidedProbeInterval = 250 * time.Millisecond
	// batteryProbeInterval replaces idleProbeInterval for a host that has announced the keepalive of an idle device.
	batteryProbeInterval = 24 * time.Hour
	// An open hastens no probe of a host that has sent a frame within minProbedSilence. It is not stalling, and its line may be full.
	minProbedSilence = 20 * time.Millisecond
	// roundTripTolerance is the error in a host's round trip that the margins of ingresses and devices cover.
	roundTripTolerance = 25 * time.Millisecond
	// initialProbeCount probes follow each other at score.ProbeInterval, because a slow host looks healthy through a router that has restarted.
	initialProbeCount = 8
	// A host whose score is undecided gets quickProbeBurst quick probes, and then quickProbeRate a second. On a busy machine
	// every host stays undecided, and quick probes of all would outnumber their other frames.
	quickProbeBurst = 24
	quickProbeRate  = 2
	// silenceSampleInterval is the time after which a probe that has failed fails again. Repeated loss stalls a connection for seconds.
	silenceSampleInterval = 800 * time.Millisecond
)

// hostMonitor scores the terminators of one Host for all ingresses, most of which dial it too seldom to have a score.
//
// One probe is in flight at a time, so a stall of under a second is one sample. A probe is timed from when it was due,
// so a stall of this router counts like one of the host: either delays the opens through these terminators.
// A host that is full answers late too, but keeps sending. Its level already moves dials, and ends with its cause, so then only silence counts.
type hostMonitor struct {
	score score.Score
	// roundTrip is the announced baseline of score.
	roundTrip time.Duration
	// timer is scheduled while the host has a terminator.
	timer clock.Timer
	// dueAt is when the next probe should leave, or else when the unanswered one should have.
	dueAt clock.Instant
	// sampledAt is when the last probe was answered, and openCount counts the opens since.
	sampledAt clock.Instant
	openCount int
	// reachedAt is when the last probe left that the host has answered, or else when the monitor started.
	reachedAt clock.Instant
	// heardAt is when the host last sent a frame. It counts as full until fullUntil.
	heardAt, fullUntil clock.Instant
	quickProbes        liveness.Credit
	// requestID is that of the last probe and its copies.
	requestID uint64
	state     probeState
	// isIdle is from SetHostIdle.
	isIdle bool
	// silentSampleCount counts the failed probes since heardAt.
	silentSampleCount int
}

type probeState uint8

const (
	probeAnswered probeState = iota
	probeAwaited
	// probeFailed is that of a probe whose timeout has been recorded.
	probeFailed
)

func (e *Egress) startMonitor(now clock.Instant, host *Host) {
	if monitor := &host.monitor; !monitor.timer.IsScheduled() {
		monitor.timer.Fire = func(now clock.Instant) { e.handleMonitorTimer(now, host) }
		monitor.sampledAt, monitor.reachedAt = now, now
		// The hosts of a router that has restarted all bind at once.
		e.scheduleProbe(host, now.Add(e.DrawDuration(0, avoidedProbeInterval)))
		if monitor.score.IsAvoided() {
			e.slowHosts.Set(host, host)
		}
	}
}

func (e *Egress) scheduleProbe(host *Host, dueAt clock.Instant) {
	host.monitor.state, host.monitor.dueAt = probeAnswered, dueAt
	e.Timers.Schedule(&host.monitor.timer, dueAt)
}

// SetHostIdle says whether host has no stream, and only addressable services. Then only an open causes a probe.
func (e *Egress) SetHostIdle(now clock.Instant, host *Host, isIdle bool) {
	monitor := &host.monitor
	hasWoken := monitor.isIdle && !isIdle
	if monitor.isIdle = isIdle; hasWoken && monitor.state == probeAnswered && monitor.timer.IsScheduled() {
		e.scheduleProbe(host, min(monitor.dueAt, now.Add(idleProbeInterval)))
	}
}

// hastenProbe follows an open. A probe that is due at once shares that open's write.
func (e *Egress) hastenProbe(now clock.Instant, host *Host) {
	monitor := &host.monitor
	if monitor.openCount++; now.Sub(monitor.heardAt) < minProbedSilence {
		return
	}
	interval := max(idleProbeInterval/time.Duration(1+openSpeedup*monitor.openCount), score.ProbeInterval)
	if dueAt := max(now, monitor.sampledAt.Add(interval)); monitor.state == probeAnswered && dueAt < monitor.dueAt {
		e.scheduleProbe(host, dueAt)
	}
	if monitor.state == probeAnswered && monitor.dueAt <= now {
		e.handleMonitorTimer(now, host)
	}
}

func (e *Egress) handleMonitorTimer(now clock.Instant, host *Host) {
	monitor := &host.monitor
	if host.terminators.Len() == 0 {
		e.slowHosts.Delete(host)
		return
	}
	if monitor.state == probeAnswered {
		monitor.state = probeAwaited
		monitor.requestID++
		e.Timers.Schedule(&monitor.timer, now.Add(monitor.score.Timeout()+e.SharedLateness.Grace(now)))
		e.sendProbe(host)
		return
	}
	if monitor.state == probeFailed {
		// The probe may have named a listener that has closed.
		e.sendProbe(host)
	}
	monitor.state = probeFailed
	e.Timers.Schedule(&monitor.timer, now.Add(silenceSampleInterval))
	e.recordSilence(now, host)
	isBusy := now < monitor.fullUntil && now.Sub(monitor.heardAt) < score.MaxDelay/2
	if !isBusy && monitor.score.RecordFailure(now) {
		e.announceVerdict(now, host)
	}
}

// sendProbe sends the Probe of an ingress, which every release answers, with incarnation 0.
func (e *Egress) sendProbe(host *Host) {
	path, _ := protocol.NewPath(e.Self) // One router is a valid path.
	header := protocol.Header{Path: path, Kind: protocol.KindMessage, Binding: host.terminators.Values()[0].own.binding}
	probe := &wirev1.CircuitMessage{RequestId: host.monitor.requestID, Body: &wirev1.CircuitMessage_Probe{Probe: &wirev1.Probe{}}}
	body, _ := probe.MarshalVT() // Marshaling fails only for required fields.
	host.conn.Send(header.Flow(), protocol.FrameRouted, protocol.FlagUrgent, header.Append(e.scratch[:0]), body)
}

// takeProbeAnswer sees each frame from host, and reports whether it is addressed to its monitor.
func (e *Egress) takeProbeAnswer(now clock.Instant, host *Host, header *protocol.Header, body []byte) bool {
	e.recordFrame(now, host)
	if !header.IsLocalMessage() {
		return false
	}
	monitor, answer := &host.monitor, new(wirev1.CircuitMessage)
	if answer.UnmarshalVT(body) != nil || answer.GetAudit() != nil {
		return false
	}
	if monitor.state == probeAnswered || answer.RequestId != monitor.requestID {
		return true
	}
	// Without a baseline the timeout has said nothing about the host, whose line may only be long.
	latency := now.Sub(monitor.dueAt)
	isExplained := now < monitor.fullUntil || e.SharedLateness.Explains(now, (latency-monitor.score.Baseline())/2)
	isNewSample := monitor.state == probeAwaited && !isExplained || monitor.score.Baseline() == 0
	hasChanged := isNewSample && monitor.score.RecordLatency(now, latency)
	if baseline := monitor.score.Baseline(); (baseline - monitor.roundTrip).Abs() > roundTripTolerance {
		monitor.roundTrip, hasChanged = baseline, true
	}
	if hasChanged {
		e.announceVerdict(now, host)
	}
	interval := host.takeProbeInterval(now)
	monitor.sampledAt, monitor.reachedAt, monitor.openCount = now, monitor.dueAt, 0
	// A fixed interval could stay in phase with the period of a CPU quota.
	e.scheduleProbe(host, now.Add(e.DrawDuration(interval/2, interval*3/2)))
	return true
}

// takeProbeInterval returns the mean time from an answer to the next probe that no open causes.
func (h *Host) takeProbeInterval(now clock.Instant) time.Duration {
	switch monitor := &h.monitor; {
	case monitor.isIdle:
		return batteryProbeInterval
	case !slices.ContainsFunc(h.terminators.Values(), func(bound *terminator) bool { return !bound.presence.IsAddressable }):
		// No dial chooses among such hosts, and a late router would otherwise add up to 20 probes a second for each.
		return idleProbeInterval
	case monitor.score.NeedsProbes() && monitor.quickProbes.ComputeDebt(now, quickProbeRate) >= quickProbeBurst:
		return time.Second / quickProbeRate
	case monitor.score.NeedsProbes():
		monitor.quickProbes.RecordProbe(now, quickProbeRate)
		return score.ProbeInterval / 2
	case monitor.score.IsAvoided():
		return avoidedProbeInterval
	case monitor.requestID < initialProbeCount:
		return score.ProbeInterval
	}
	return idleProbeInterval
}

// mayHaveTimedOut reports whether the host may have heard nothing from this router for so long that it has closed the connection.
func (m *hostMonitor) mayHaveTimedOut(now clock.Instant) bool {
	return now.Sub(m.reachedAt) >= protocol.DeviceCloseTimeout
}

// describe sets the fields of presence that the monitor measures.
func (m *hostMonitor) describe(presence *wirev1.Presence) {
	presence.IsSlow, presence.HostRoundTripMs = m.score.IsAvoided(), uint32(m.roundTrip.Milliseconds())
}

// announceVerdict follows a change of what describe sets.
func (e *Egress) announceVerdict(now clock.Instant, host *Host) {
	if host.monitor.score.IsAvoided() {
		e.slowHosts.Set(host, host)
	} else {
		e.slowHosts.Delete(host)
	}
	for _, bound := range host.terminators.Values() {
		if bound.presence.Online {
			bound.presence = bound.presence.CloneVT()
			host.monitor.describe(bound.presence)
			e.queuePresence(now, bound.presence)
		}
	}
}

// ListAvoidances describes the slow hosts. The router's own terminators are slow only if it stalls, which it reports itself.
func (e *Egress) ListAvoidances(now clock.Instant) (avoidances []*wirev1.Avoidance) {
	for _, host := range e.slowHosts.Select(func(host *Host) bool { return host.terminators.Len() > 0 }) {
		if hostID := host.terminators.Values()[0].presence.HostId; hostID != 0 {
			avoidances = append(avoidances, host.monitor.score.Describe(now, wirev1.AvoidedKind_AVOIDED_KIND_HOST, hostID, wirev1.AvoidanceReason_AVOIDANCE_REASON_LATE_ANSWERS))
		}
	}
	return avoidances
}
