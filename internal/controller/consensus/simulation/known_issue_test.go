package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

func TestKnownIssueLongPauseOfTheLeaderRefusesARead(t *testing.T) {
	w := startMembers(5)
	w.machines[0].process.pausedUntil = w.now + time.Minute
	// A client repeats the refused read until 800 ms have passed.
	w.advance(300 * time.Millisecond)
	if errors.Is(w.tryRead(w.machines[1], 550*time.Millisecond), apierror.NoQuorum) {
		t.Skip("expected failure: no election replaces a silent leader within the second that a request may take")
	}
	t.Error("the known issue no longer shows")
}
