package overload

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// newExhaustedCredit returns a Credit that key 1 has used up, with waitingCount more of its tasks in the queue.
func newExhaustedCredit(now clock.Instant, waitingCount int) (c *Credit, sent *[]Request) {
	c, sent = NewCredit("path"), new([]Request)
	send := func(now clock.Instant, _ error) { *sent = append(*sent, c.Take(now, 1)) }
	for range initialCredit + waitingCount {
		if c.TryStart(now, 1) {
			send(now, nil)
		} else {
			c.Enqueue(now, Task{Key: 1, Timeout: time.Hour, Run: send})
		}
	}
	return c, sent
}

func TestUnansweredRequestsOfOneKeyDelayNoOther(t *testing.T) {
	now := clock.Instant(time.Hour)
	if c, sent := newExhaustedCredit(now, 100); len(*sent) != initialCredit || !c.TryStart(now, 2) {
		t.Errorf("sent_count=%d, expected %d, and that another key starts at once", len(*sent), initialCredit)
	}
}

func TestCreditOfLostRequestsBlocksNothingForever(t *testing.T) {
	now := clock.Instant(time.Hour)
	c, sent := newExhaustedCredit(now, 100)
	for end := now.Add(10 * creditProbeInterval); now < end; c.Advance(now) {
		now = c.Deadline(now)
	}
	if probeCount := len(*sent) - initialCredit; probeCount != 10 {
		t.Errorf("probe_count=%d, expected 10", probeCount)
	}
}

func TestTasksThatWaitForSilentServerAreShedInTime(t *testing.T) {
	const taskCount = 500
	start := clock.Instant(time.Hour)
	c, _ := newExhaustedCredit(start, 0)
	startedCount, shedCount := 0, 0
	for index := range taskCount {
		c.Enqueue(start, Task{Key: uint64(index % 20), Timeout: LateOpenDelay, LateTimeout: LateOpenTimeout, Run: func(now clock.Instant, refusal error) {
			switch wait := now.Sub(start); {
			case refusal == nil && wait < LateOpenTimeout:
				startedCount++
			case errors.Is(refusal, apierror.Overloaded) && wait == LateOpenTimeout:
				shedCount++
			}
		}})
	}
	for now := c.Deadline(start); now != clock.Never; now = c.Deadline(now) {
		c.Advance(now)
	}
	if startedCount+shedCount != taskCount || shedCount == 0 {
		t.Errorf("started_count=%d before %s and shed_count=%d then, expected %d together", startedCount, LateOpenTimeout, shedCount, taskCount)
	}
}

func TestCreditShrinksOnlyBehindStandingQueue(t *testing.T) {
	for name, testCase := range map[string]struct {
		stall, answerGap time.Duration
		isStanding       bool
	}{
		"a stall of 3s":         {3 * time.Second, 100 * time.Microsecond, false},
		"an answer every 10 ms": {0, 10 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			now := clock.Instant(time.Hour)
			c, sent := newExhaustedCredit(now, 0)
			for index, request := range *sent {
				if now = now.Add(testCase.answerGap); index == 1 {
					now = now.Add(testCase.stall)
				}
				c.RecordAnswer(now, 1, request, 0)
			}
			if c.HasStandingQueue(now) != testCase.isStanding || (c.limit < initialCredit) != testCase.isStanding {
				t.Errorf("is_standing=%t limit=%g, expected is_standing=%t, and only then a limit under %d", c.HasStandingQueue(now), c.limit, testCase.isStanding, initialCredit)
			}
		})
	}
}
