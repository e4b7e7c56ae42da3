package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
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

// See journal/bugs/slow-survivor-refused-late.md.
func TestKnownIssueSurvivorWithLongPausesRefusesLate(t *testing.T) {
	w := startMembers(5)
	survivor := w.machines[4]
	w.startDutyCycle(survivor, dutyCycle{700 * time.Millisecond, 20 * time.Millisecond})
	w.advance(2 * time.Second)
	for _, m := range w.machines[:3] {
		m.crash()
	}
	write := w.submit(survivor.process, core.KindWrite, "write", commandPut)
	if w.advance(time.Second); write.response == nil {
		t.Skip("expected failure: a process that runs once in 720 ms needs over 1 s to find that quorum is lost")
	}
	t.Error("the known issue no longer shows")
}
