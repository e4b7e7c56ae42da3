package transport

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// minProbeInterval makes a write fill one packet, with its probe and its TLS record.
	minProbeInterval = 1400
	maxProbeInterval = 256 << 10
	// firstProbeInterval applies until more is proven, so that a thin line is found before the limit fills it.
	firstProbeInterval = 3 * minProbeInterval
	// probePeriod is the time between the probes of a saturated hop.
	probePeriod = 2 * time.Millisecond
	// pacingGain is a saturated hop's greatest rate over its mean one. Without pacing,
	// the acknowledgments of two saturated directions bunch up and leave the line idle.
	pacingGain = 1.15
	// maxPacingCredit is how much of a late timer the hop makes up for.
	maxPacingCredit = 5 * time.Millisecond
	// maxPendingProbes bounds the memory of a hop whose peer does not answer.
	maxPendingProbes = 1024
	// minFragmentSize keeps the headers a small share of the bytes.
	minFragmentSize = 128
	// minExpeditedSize is the least that signaling and sparse flows may send beyond the limit.
	minExpeditedSize = 4 << 10
)

// probe is a request for a timed acknowledgment.
type probe struct {
	// offset is the count of sent bytes before the probe, and inFlight the unacknowledged part of them.
	offset   uint32
	inFlight int
	sentAt   clock.Instant
}

// admission says which frames a hop accepts.
type admission uint8

const (
	admitAll admission = iota
	// admitExpedited is for signaling and sparse circuits.
	admitExpedited
	admitNone
)

// sendBudget is what the hop accepts next.
type sendBudget struct {
	admission admission
	// quantum is the size of a turn, and fragmentSize bounds the next chunk's payload.
	quantum, fragmentSize int
	// markDelay is the wait after which a frame gets FlagMarked.
	markDelay time.Duration
}

// window counts a hop's bytes in flight, and decides when to probe. The bytes
// are divided into intervals. An interval starts only below the limit, and ends with
// a probe unless the hop is quiet. window does no I/O and is not safe for concurrent use.
type window struct {
	limit inFlightLimit
	// These are counts of bytes, modulo 2^32.
	sent, acknowledged, intervalStart uint32
	// probes holds the unanswered probes, oldest first.
	probes []probe
	// pacedUntil is when a saturated hop may start its next interval, or 0.
	pacedUntil clock.Instant
}

func (w *window) inFlight() int { return int(w.sent - w.acknowledged) }

// computeInterval returns the bytes between two probes.
func (w *window) computeInterval() int {
	interval := w.limit.size / 4
	if w.limit.provenSize < interval {
		interval = min(interval, max(firstProbeInterval, w.limit.provenSize))
	}
	if roundTrip := w.limit.latency.Smoothed(); w.limit.isSaturated() && roundTrip > 0 {
		interval = min(interval, scaleSize(w.limit.size, probePeriod, roundTrip))
	}
	return min(max(interval-interval%minProbeInterval, minProbeInterval), maxProbeInterval)
}

// hasRoom reports whether size more bytes are within the limit.
func (w *window) hasRoom(size int, isBulk bool, now clock.Instant) bool {
	return w.inFlight()+size <= w.limit.get(isBulk, now) && now >= w.pacedUntil
}

func (w *window) computeBudget(hasData bool, now clock.Instant) sendBudget {
	interval := w.computeInterval()
	budget := sendBudget{
		quantum:      interval,
		fragmentSize: max(interval-int(w.sent-w.intervalStart)-headerSize, minFragmentSize),
		markDelay:    max(minMarkDelay, w.limit.latency.Smoothed()),
	}
	switch limit := w.limit.get(false, now); {
	case w.inFlight() >= limit+interval+max(minExpeditedSize, limit/4):
		budget.admission = admitNone
	case int(int32(w.intervalStart-w.acknowledged)) >= w.limit.get(hasData, now) || now < w.pacedUntil:
		budget.admission = admitExpedited
	}
	return budget
}

// recordSent counts a chunk of size bytes, and reports whether a probe must follow it.
func (w *window) recordSent(size int, now clock.Instant) (shouldProbe bool) {
	w.sent += uint32(size)
	interval := w.computeInterval()
	if int(w.sent-w.intervalStart) < interval {
		return false
	}
	if w.limit.isSaturated() {
		gain := pacingGain + 1/float64(int(1)<<(doublingRounds-w.limit.clearRounds))
		share := float64(w.sent-w.intervalStart) / (gain * float64(w.limit.get(false, now)))
		// After a reduction, the mean round trip still includes the old queue.
		roundTrip := min(w.limit.latency.Smoothed(), w.limit.computeAllowedRoundTrip())
		w.pacedUntil = max(w.pacedUntil, now.Add(-maxPacingCredit)).Add(time.Duration(share * float64(roundTrip)))
	}
	w.intervalStart = w.sent
	isQuiet := !w.limit.isSaturated() && w.inFlight() < interval
	return !isQuiet && len(w.probes) < maxPendingProbes
}

// acknowledge records that the peer has received offset bytes. It reports
// whether offset lies between the last acknowledgment and the bytes sent.
func (w *window) acknowledge(offset uint32) (isValid bool) {
	if offset-w.acknowledged > w.sent-w.acknowledged {
		return false
	}
	w.acknowledged = offset
	return true
}

// takeProbe removes the probe at offset, and the earlier ones, which its answer covers.
func (w *window) takeProbe(offset uint32) (answered probe, isFound bool) {
	index := slices.IndexFunc(w.probes, func(pending probe) bool { return pending.offset == offset })
	if index < 0 {
		return probe{}, false
	}
	answered = w.probes[index]
	w.probes = slices.Delete(w.probes, 0, index+1)
	return answered, true
}
