package apiclient

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	monitorInterval = 25 * time.Millisecond
	// maxMonitorGap is the time between two checks that counts as a pause of this process.
	maxMonitorGap = 4 * monitorInterval
	// hedgeSilence is the silence after which a second controller is asked.
	hedgeSilence = 200 * time.Millisecond
	// quorumProbeInterval spaces the probes of a controller that holds a request which needs quorum.
	// They overlap on a slow path, so that a live controller is heard within hedgeSilence at any round trip.
	quorumProbeInterval = 3 * monitorInterval
)

// silenceMonitor tells a slow request from a silent controller, by probing.
type silenceMonitor struct {
	endpoint *endpoint
	// startedAt is when the attempt was sent.
	startedAt clock.Instant
	// probedAt is when the oldest unanswered probe was sent, or 0.
	probedAt, measuredAt clock.Instant
	silence              time.Duration
	// hasStalled says that the controller has been silent during the attempt, so it may have started its own timer late.
	hasStalled bool
}

// measureSilence returns how long the controller has left a probe unanswered.
// Call it every monitorInterval. A longer gap is a pause of this process, in
// which no answer could be read, so it does not count in full.
func (m *silenceMonitor) measureSilence() time.Duration {
	now := clock.ReadProcessClock()
	elapsed := min(now.Sub(m.measuredAt), maxMonitorGap)
	m.measuredAt = now
	if m.probedAt != 0 && clock.Instant(m.endpoint.lastReceived.Load()) < m.probedAt {
		m.silence += elapsed
		m.hasStalled = m.hasStalled || m.silence >= m.endpoint.getRoundTrip()+quorumProbeInterval
		return m.silence
	}
	m.probedAt, m.silence = 0, 0
	if !m.endpoint.isResponsive() {
		m.probedAt = now
		m.endpoint.startProbe()
	}
	return 0
}

// isSilent reflects the last call of measureSilence.
func (m *silenceMonitor) isSilent() bool {
	return m.silence >= max(hedgeSilence, m.endpoint.getRoundTrip()*3/2)
}

// isPunctual reports whether the controller has answered the probes of probeQuorum throughout the attempt.
func (m *silenceMonitor) isPunctual(now clock.Instant) bool {
	maxGap := min(quorumProbeInterval+monitorInterval+m.endpoint.getRoundTrip()/2, hedgeSilence)
	return !m.hasStalled && now.Sub(clock.Instant(m.endpoint.lastReceived.Load())) < maxGap
}

// probeQuorum returns the last time at which the controller is known to have had quorum for the attempt, or 0.
// Call it every monitorInterval.
func (m *silenceMonitor) probeQuorum(now clock.Instant) clock.Instant {
	e, firstProbeAt := m.endpoint, m.startedAt.Add(quorumProbeInterval)
	if now < firstProbeAt {
		return 0
	}
	e.quorumProbes.Do(func() { go func() { _ = e.sendProbe() }() })
	provedAt, answeredAt := clock.Instant(0), firstProbeAt.Add(e.getRoundTrip())
	if answer := e.lastAnswer.Load(); answer != nil && answer.sentAt >= firstProbeAt {
		provedAt = answer.receivedAt.Add(-e.getRoundTrip()/2 - answer.quorumAge)
		answeredAt = answer.receivedAt
	}
	if receivedAt := clock.Instant(e.lastReceived.Load()); receivedAt.Sub(answeredAt) >= hedgeSilence {
		// The probes wait behind a large transfer, which still makes progress.
		return receivedAt
	}
	return provedAt
}
