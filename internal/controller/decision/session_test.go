package decision

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestLoweredSessionTTLRefusesLongerTokenInItsLastMinute(t *testing.T) {
	state := applyTransaction(t, newWarehouse(t), store.Put(&apiv1.ClusterSettings{ClusterId: "test", SessionTtlMs: 60_000}))
	now := time.Unix(1_800_000_000, 0)
	state.Status.ClusterTime = now
	for age, expected := range map[time.Duration]bool{30 * time.Second: true, 9 * time.Minute: false} {
		claims := &token.Session{IssuedAt: now.Add(-age), ExpiresAt: now.Add(30 * time.Second)}
		if err := state.checkExpiry(newCachedSession(sessionDigest{}, claims, 0)); (err == nil) != expected {
			t.Errorf("age=%s: error = %v, expected is_valid=%t", age, err, expected)
		}
	}
}
