package secure

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// NewCheckpoint returns nil before the first answer. The result shares memory with t.
func (t *Trust) NewCheckpoint() *wirev1.TrustCheckpoint {
	if t.keys == nil {
		return nil
	}
	return &wirev1.TrustCheckpoint{
		BootId: t.clock.BootID(), KeySet: t.keys.certified, TimeMs: t.answeredAt.UnixMilli(),
		BootTimeNs: int64(t.challengedAt), KeysBootTimeNs: int64(t.keysConfirmedAt),
	}
}

// Restore takes the checkpoint of an earlier process, which may be nil, if t has had no later answer. It reports
// whether it has. The answer keeps its age, which only the clock of the same boot tells.
func (t *Trust) Restore(checkpoint *wirev1.TrustCheckpoint) bool {
	challengedAt := clock.Instant(checkpoint.GetBootTimeNs())
	age := t.clock.Now().Sub(challengedAt)
	if checkpoint.GetBootId() != t.clock.BootID() || age < 0 || age >= min(t.Age(), protocol.KeySetLifetime) {
		return false
	}
	keys, err := t.selectKeys(Challenge{}, checkpoint.KeySet)
	if err != nil {
		return false
	}
	t.keys, t.keysConfirmedAt = keys, clock.Instant(checkpoint.KeysBootTimeNs)
	t.answeredAt, t.challengedAt = time.UnixMilli(checkpoint.TimeMs), challengedAt
	return true
}
