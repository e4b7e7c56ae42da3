package cli

import (
	"os"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

// A command that waits for the read and the write in sequence takes at least twice refusalDelay on every attempt.
// A busy machine only adds to the duration, so one shorter attempt proves that the two overlap.
func TestRestorationOfLostIndexDelaysNoRefusalOfWrite(t *testing.T) {
	const attemptCount = 20
	f := &fakeController{writeError: apierror.NoQuorum, refusalDelay: 550 * time.Millisecond}
	f.startServer(t)
	write := []string{"delete", "service", "wms"}
	if f.runUntilOutput("NO_QUORUM", write...); f.readCount.Load() > 0 {
		t.Fatalf("read_count=%d with intact state files, expected 0", f.readCount.Load())
	}
	for _, suffix := range []string{".state", ".state.copy"} {
		if err := os.WriteFile(f.identityFile+suffix, []byte("{"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var duration time.Duration
	for range attemptCount {
		f.readCount.Store(0)
		if _, duration = f.runUntilOutput("NO_QUORUM", write...); f.readCount.Load() > 0 && duration < time.Second {
			return
		}
	}
	t.Errorf("read_count=%d duration=%s in the last attempt, expected a read and a refusal within 1s", f.readCount.Load(), duration)
}
