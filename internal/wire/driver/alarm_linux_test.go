package driver

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// Go runs a due timer before it polls, so without AwaitInput the alarm overtakes the input in nearly every round.
// The scheduler takes one goroutine in 61 from its global queue, which may reverse the order in that share of the rounds.
func TestLateAlarmFollowsEarlierInput(t *testing.T) {
	const roundCount = 200
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	var readCount atomic.Int32
	go func() {
		for buffer := make([]byte, 1); ; readCount.Add(1) {
			if _, err := reader.Read(buffer); err != nil {
				return
			}
		}
	}()
	seenCounts := make(chan int32)
	alarm := newAlarm(func() { seenCounts <- readCount.Load() })
	overtakenCount := 0
	for round := range int32(roundCount) {
		// The reader returns to the poller meanwhile.
		time.Sleep(time.Millisecond)
		if _, err := writer.Write([]byte{1}); err != nil {
			t.Fatal(err)
		}
		pausedAt := clock.ReadProcessClock().Add(-2 * maxAlarmLateness)
		alarm.set(pausedAt, pausedAt)
		if <-seenCounts <= round {
			overtakenCount++
		}
		alarm.acknowledge(clock.ReadProcessClock())
	}
	if overtakenCount > roundCount/10 {
		t.Errorf("the alarm overtook the input in %d of %d rounds, expected at most a tenth", overtakenCount, roundCount)
	}
}
