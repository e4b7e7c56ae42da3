package command

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// A busy machine only adds to a latency, so the test asserts lower bounds.
func TestSlowHostAnswersOnlyBetweenItsStalls(t *testing.T) {
	const (
		firstStall, lastStallEnd = 2 * time.Second, 5900 * time.Millisecond
		stall, cycle             = 400 * time.Millisecond, 500 * time.Millisecond
	)
	directory := t.TempDir()
	_, output := executeCommand("run", "testdata/small-slow.yaml", "--output", directory, "--setup-timeout", "2m", "--leak-timeout", "0")
	t.Log(output)
	recorded, err := history.Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	if len(recorded.Incidents) > 0 {
		t.Fatalf("incidents = %v", recorded.Incidents)
	}
	slowService := recorded.Connects[0].Service
	for _, connect := range recorded.Connects {
		slowService = min(slowService, connect.Service)
	}
	stalledCount, delayedCount, laterCount := 0, 0, 0
	for _, connect := range recorded.Connects {
		phase := (connect.Start - firstStall) % cycle
		switch {
		case connect.WrongReply:
			t.Errorf("the connect at %s got a wrong reply", connect.Start)
		case connect.Service != slowService || connect.Code != 0:
		case connect.Start > lastStallEnd:
			laterCount++
		case phase > stall/4 && phase < 3*stall/4:
			if stalledCount++; phase+connect.Latency > stall-stall/8 {
				delayedCount++
			}
		}
	}
	if delayedCount <= stalledCount/2 || laterCount == 0 {
		t.Errorf("%d of %d connects waited for the end of their stall, and %d succeeded after the fault", delayedCount, stalledCount, laterCount)
	}
}
