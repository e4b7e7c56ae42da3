package stream

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// A tombstone is kept for at least this long, unless maxTombstones newer ones exist.
	tombstoneRetention = 15 * time.Second
	maxTombstones      = 1 << 18
	// An opening segment can wait in a paused ingress for as long as its session
	// token is valid, which is at most 10 minutes.
	watermarkRetention = 15 * time.Minute
	// maxWatermarks exceeds the sessions that one host sees in watermarkRetention.
	maxWatermarks = 1 << 22
)

type sessionKey struct {
	session  uint64
	identity uint32
}

type streamKey struct {
	sessionKey
	sequence uint64
}

type outcome uint8

const (
	// outcomeNone proves that the stream was never accepted.
	outcomeNone outcome = iota
	outcomeRejected
	// outcomeAccepted includes streams whose outcome is no longer known.
	outcomeAccepted
)

// history remembers terminated streams. A recent one has a tombstone. An older
// one is covered by its session's watermark: the greatest sequence whose
// tombstone was evicted. Index 0 is the present generation of each map.
type history struct {
	tombstones        [2]map[streamKey]outcome
	watermarks        [2]map[sessionKey]uint64
	tombstoneRotation clock.Instant
	watermarkRotation clock.Instant
}

func (h *history) findOutcome(key streamKey) outcome {
	for _, tombstones := range h.tombstones {
		if past := tombstones[key]; past != outcomeNone {
			return past
		}
	}
	for _, watermarks := range h.watermarks {
		if key.sequence <= watermarks[key.sessionKey] {
			return outcomeAccepted
		}
	}
	return outcomeNone
}

func (h *history) record(now clock.Instant, key streamKey, past outcome) {
	if h.tombstones[0] == nil || now >= h.tombstoneRotation || len(h.tombstones[0]) >= maxTombstones {
		h.rotate(now)
	}
	h.tombstones[0][key] = past
}

func (h *history) rotate(now clock.Instant) {
	if h.watermarks[0] == nil || now >= h.watermarkRotation || len(h.watermarks[0]) >= maxWatermarks {
		h.watermarks = [2]map[sessionKey]uint64{{}, h.watermarks[0]}
		h.watermarkRotation = now.Add(watermarkRetention)
	}
	for key := range h.tombstones[1] {
		h.watermarks[0][key.sessionKey] = max(h.watermarks[0][key.sessionKey], key.sequence)
	}
	h.tombstones = [2]map[streamKey]outcome{{}, h.tombstones[0]}
	h.tombstoneRotation = now.Add(tombstoneRetention)
}
