package apiclient

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// slowNetwork delays the TCP connect, and everything that the client sends, by roundTrip.
type slowNetwork struct {
	memoryNetwork
	roundTrip time.Duration
}

func (n slowNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	time.Sleep(n.roundTrip)
	conn, err := n.memoryNetwork.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &delayedConn{Conn: conn, delay: n.roundTrip}, nil
}

func TestWriteSucceedsOnASlowPath(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Second, 2 * time.Second} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				_, identityFile := startFakes(t, 2)
				c := must(Open(identityFile, Options{Network: slowNetwork{roundTrip: roundTrip}}))
				defer c.Close()
				requireWriteCode(t, c, "slow", 0)
			})
		})
	}
}

// Three round trips of 250 ms leave time for a refusal within a second, and four do not.
func TestNewClientDoesNotWaitForItsProbe(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 1)
		fakes[0].withholdsProbes.Store(true)
		fakes[0].setResult(0, apierror.NoQuorum)
		requireWriteCode(t, openClient(t, identityFile), "first", apierror.NoQuorum)
	})
}

func TestResolveSendsTheAgeOfAnUnknownRequest(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 1)
		fakes[0].setResult(0, apierror.OutcomeUnknown)
		requireWriteCode(t, openClient(t, identityFile), "sent", apierror.OutcomeUnknown)
		for requestID, expectedAge := range map[string]bool{"sent": true, "foreign": false} {
			if response := must(openClient(t, identityFile).ResolveRequest(t.Context(), requestID)); (response.UnknownReason == "") != expectedAge {
				t.Errorf("request %q: response = %v, expected an age: %t", requestID, response, expectedAge)
			}
		}
	})
}

func TestResolveSendsNoAgeForTheRequestOfAnotherIdentity(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 1)
		fakes[0].setResult(0, apierror.OutcomeUnknown)
		requireWriteCode(t, openClient(t, identityFile), "sent", apierror.OutcomeUnknown)
		replacement := must(pki.LoadCredentials(identityFile))
		replacement.ID++
		c := must(newAuthenticatedClient(replacement, identityFile, Options{Network: memoryNetwork{}}))
		defer c.Close()
		if response := must(c.ResolveRequest(t.Context(), "sent")); response.UnknownReason == "" {
			t.Errorf("response = %v, expected a request with no age_ms", response)
		}
	})
}

func (f *fakeController) ResolveRequest(_ context.Context, request *apiv1.ResolveRequestRequest) (*apiv1.ResolveRequestResponse, error) {
	if request.AgeMs == nil {
		return &apiv1.ResolveRequestResponse{UnknownReason: "no age"}, nil
	}
	return &apiv1.ResolveRequestResponse{}, nil
}

// Each case is the state of a write at the moment of the check. The times are those before that moment.
func TestDeadlineFollowsTheLastProofOfQuorum(t *testing.T) {
	const ms = time.Millisecond
	for _, testCase := range []struct {
		name                                   string
		attemptCount                           int
		elapsed, roundTrip                     time.Duration
		answeredBefore, quorumAge, heardBefore time.Duration
		expected                               bool
	}{
		{"silent from the start", 1, 900 * ms, 0, 900 * ms, 0, 900 * ms, true},
		{"silent after 300 ms without quorum", 1, 900 * ms, 0, 600 * ms, 300 * ms, 600 * ms, true},
		{"stalled 130 ms ago, when its refusal was nearly due", 1, 950 * ms, 0, 130 * ms, 820 * ms, 130 * ms, true},
		{"silent just before its refusal of a long write", 1, 5000 * ms, 0, 250 * ms, 650 * ms, 250 * ms, true},
		{"the same on a slow path", 1, 5000 * ms, 250 * ms, 200 * ms, 600 * ms, 200 * ms, true},
		{"second controller without quorum", 2, 900 * ms, 0, 0, 900 * ms, 0, true},
		{"second controller with quorum", 2, 900 * ms, 0, 0, 100 * ms, 0, false},
		{"short silence with quorum", 1, 5000 * ms, 0, 600 * ms, 100 * ms, 600 * ms, false},
		{"slow cluster on a slow path", 1, 5000 * ms, 250 * ms, 100 * ms, 700 * ms, 100 * ms, false},
		{"probes wait behind a transfer", 1, 5000 * ms, 0, 4000 * ms, 0, 600 * ms, false},
	} {
		now := clock.Instant(time.Hour)
		e := &endpoint{quorumProbes: rate.Sometimes{Interval: time.Hour}}
		e.quorumProbes.Do(func() {})
		e.roundTrip.Store(int64(testCase.roundTrip))
		e.lastReceived.Store(int64(now.Add(-testCase.heardBefore)))
		answeredAt, startedAt := now.Add(-testCase.answeredBefore), now.Add(-testCase.elapsed)
		e.lastAnswer.Store(&probeAnswer{sentAt: answeredAt.Add(-testCase.roundTrip), receivedAt: answeredAt, quorumAge: testCase.quorumAge})
		request := &failover[apiv1.ApplyResponse]{
			policy: writePolicy, running: []*silenceMonitor{{endpoint: e, startedAt: startedAt}},
			attemptCount: testCase.attemptCount, deadline: startedAt.Add(quorumTimeout), checkedAt: now,
		}
		if isOverdue := request.isOverdue(now); isOverdue != testCase.expected {
			t.Errorf("%s: isOverdue = %t, expected %t", testCase.name, isOverdue, testCase.expected)
		}
	}
}

// Only the client's deadline ends the second attempt, and it counts from the first.
func TestWriteAfterARefusalHasADeadline(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		var hasRefused atomic.Bool
		for _, fake := range fakes {
			fake.quorumLostAt.Store(new(time.Now()))
			fake.setAnswer(func() (uint64, error) {
				if hasRefused.Swap(true) {
					<-t.Context().Done()
				}
				return 0, apierror.StaleReplica
			})
		}
		c := openClient(t, identityFile)
		connectAll(c)
		ctx, cancel := context.WithTimeout(t.Context(), connectionTimeout)
		defer cancel()
		if _, err := c.Apply(ctx, &apiv1.ApplyRequest{}); apierror.CodeOf(err) != apierror.OutcomeUnknown || ctx.Err() != nil {
			t.Errorf("error = %v, context error = %v, expected OUTCOME_UNKNOWN before the context's deadline", err, ctx.Err())
		}
	})
}
