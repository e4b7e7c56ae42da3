package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
)

func TestTimeoutSuggestsRetryOnlyBesideAMajority(t *testing.T) {
	for pausedCount, expected := range map[int]bool{1: true, 2: true, 3: false} {
		w := startMembers(5)
		follower := w.machines[4].process
		w.network.dropsForwards = true
		write := w.submit(follower, core.KindWrite, "write", commandPut)
		w.advance(50 * time.Millisecond)
		for _, m := range w.machines[:pausedCount] {
			m.process.pausedUntil = w.now + 750*time.Millisecond
		}
		read := w.submit(follower, core.KindRead, "read", commandPut)
		w.advance(700 * time.Millisecond)
		for code, request := range map[apierror.Code]*attempt{apierror.NoQuorum: read, apierror.OutcomeUnknown: write} {
			if timeout, _ := errors.AsType[*apierror.Error](request.response.Err); timeout.Code != code || timeout.RetryAfter > 0 != expected {
				t.Errorf("pausedCount=%d: error = %#v, expected %v and RetryAfter: %t", pausedCount, timeout, code, expected)
			}
		}
	}
}

func TestQuorumTimeoutOfRequestShortensOnlyAnUnusualWait(t *testing.T) {
	for _, testCase := range []struct {
		name       string
		extraDelay time.Duration
		isCut      bool
		expected   error
		timeout    time.Duration
	}{
		{"one-way cut", 0, true, apierror.NoQuorum, 250 * time.Millisecond},
		{"slow cluster", 80 * time.Millisecond, false, nil, 500 * time.Millisecond},
	} {
		w := startThreeMembers()
		follower := w.machines[2]
		w.network.extraDelay = testCase.extraDelay
		w.advance(2 * time.Second)
		for _, other := range w.machines {
			w.network.cuts[follower.id][other.id].active = testCase.isCut
		}
		result := errors.New("no response")
		follower.process.deliver(func() {
			follower.process.core.Submit(core.Request{
				Kind: core.KindRead, QuorumTimeout: 130 * time.Millisecond, Done: func(response core.Response) { result = response.Err },
			})
		})
		if w.advance(testCase.timeout); !errors.Is(result, testCase.expected) {
			t.Errorf("%s: error = %v after %s, expected %v", testCase.name, result, testCase.timeout, testCase.expected)
		}
	}
}

func TestQuorumTimeoutOfRequestEndsWithItsProof(t *testing.T) {
	w := startThreeMembers()
	follower := w.machines[2]
	follower.stalledUntil = w.now + 600*time.Millisecond
	w.submit(w.machines[0].process, core.KindWrite, "write", commandPut)
	w.advance(50 * time.Millisecond)
	result := errors.New("no response")
	follower.process.deliver(func() {
		follower.process.core.Submit(core.Request{
			Kind: core.KindRead, QuorumTimeout: 100 * time.Millisecond, Done: func(response core.Response) { result = response.Err },
		})
	})
	if w.advance(time.Second); result != nil {
		t.Errorf("error = %v, expected the read to wait for the follower's disk", result)
	}
}

func TestDistantClusterRefusesNoRequest(t *testing.T) {
	for _, regionDelay := range []time.Duration{100 * time.Millisecond, 150 * time.Millisecond} {
		w := startThreeOneOne()
		w.network.regionDelay = regionDelay
		w.advance(3 * time.Second)
		for _, m := range w.machines {
			for _, kind := range []core.RequestKind{core.KindWrite, core.KindRead} {
				request := w.submit(m.process, kind, fmt.Sprint(m.id, kind), commandPut)
				if w.advance(3 * time.Second); request.response == nil || request.response.Err != nil {
					t.Errorf("regionDelay=%s controller=%d kind=%v: response = %+v", regionDelay, m.id, kind, request.response)
				}
			}
		}
	}
}
