package apiclient

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestTimeoutBesideAMajorityIsRepeatedAfterAProofOfQuorum(t *testing.T) {
	for _, testCase := range []struct {
		name           string
		code, expected apierror.Code
		retryAfter     time.Duration
		laterAgeMs     string
	}{
		{"leader resumes", apierror.NoQuorum, 0, time.Millisecond, "0"},
		{"leader resumes with the write in flight", apierror.OutcomeUnknown, 0, time.Millisecond, "0"},
		{"leader stays silent", apierror.NoQuorum, apierror.NoQuorum, time.Millisecond, "1900"},
		{"no majority is heard", apierror.NoQuorum, apierror.NoQuorum, 0, "0"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				fakes, identityFile := startFakes(t, 1)
				fake, c := fakes[0], openConnectedClient(t, identityFile)
				fake.leaseAgeMs.Store(new("1900"))
				fake.setAnswer(func() (uint64, error) {
					fake.setResult(2, nil)
					time.AfterFunc(2*monitorInterval, func() { fake.leaseAgeMs.Store(&testCase.laterAgeMs) })
					return 0, &apierror.Error{Code: testCase.code, RetryAfter: testCase.retryAfter}
				})
				if _, err := c.Apply(t.Context(), &apiv1.ApplyRequest{}); apierror.CodeOf(err) != testCase.expected {
					t.Errorf("error = %v, expected %v", err, testCase.expected)
				}
			})
		})
	}
}

func TestFirstAttemptNamesTheTimeThatItsPathLeaves(t *testing.T) {
	const ms = time.Millisecond
	for roundTrip, expected := range map[time.Duration]time.Duration{ms: 847 * ms, 240 * ms: 130 * ms, 330 * ms: ms, time.Second: 0} {
		e := &endpoint{}
		e.roundTrip.Store(int64(roundTrip))
		request := &failover[time.Duration]{
			policy: writePolicy, startedAt: -1 << 40, results: make(chan attemptResult[time.Duration]),
			attempt: func(ctx context.Context, _ *endpoint) (*time.Duration, error) {
				timeout, _ := ctx.Value(quorumTimeoutKey{}).(time.Duration)
				return &timeout, nil
			},
		}
		request.startAttempt(t.Context(), e)
		if timeout := *(<-request.results).response; timeout != expected {
			t.Errorf("roundTrip=%s: timeout = %s, expected %s", roundTrip, timeout, expected)
		}
	}
}

func TestLateOutcomeUnknownWithRetryAfterMovesToAnotherController(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		c := openConnectedClient(t, identityFile)
		var hasAnswered atomic.Bool
		for _, fake := range fakes {
			fake.leaseAgeMs.Store(new("0"))
			fake.setAnswer(func() (uint64, error) {
				if hasAnswered.Load() {
					return 2, nil
				}
				fake.leaseAgeMs.Store(new("2500"))
				time.Sleep(quorumSearchTimeout)
				hasAnswered.Store(true)
				return 0, &apierror.Error{Code: apierror.OutcomeUnknown, RetryAfter: time.Millisecond}
			})
		}
		if _, err := c.Apply(t.Context(), &apiv1.ApplyRequest{}); err != nil {
			t.Errorf("error = %v, expected the other controller's answer", err)
		}
	})
}
