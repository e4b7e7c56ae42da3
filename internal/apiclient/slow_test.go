package apiclient

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// slowNetwork delays the TCP connect, and everything that the client sends, by roundTrip.
type slowNetwork struct {
	transport.TCP
	roundTrip time.Duration
}

func (n slowNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	time.Sleep(n.roundTrip)
	conn, err := n.TCP.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &slowConn{Conn: conn, roundTrip: n.roundTrip}, nil
}

type slowConn struct {
	net.Conn
	roundTrip time.Duration
	// lastWritten is closed once the latest Write has reached Conn.
	lastWritten atomic.Pointer[chan struct{}]
}

func (c *slowConn) Write(data []byte) (int, error) {
	content, written := bytes.Clone(data), make(chan struct{})
	previous := c.lastWritten.Swap(&written)
	time.AfterFunc(c.roundTrip, func() {
		if previous != nil {
			<-*previous
		}
		_, _ = c.Conn.Write(content)
		close(written)
	})
	return len(data), nil
}

func TestWriteSucceedsOnASlowPath(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Second, 2 * time.Second} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			_, identityFile := startFakes(t, 2)
			c := must(Open(identityFile, Options{Network: slowNetwork{roundTrip: roundTrip}}))
			defer c.Close()
			requireWriteCode(t, c, "slow", 0)
		})
	}
}

// Three round trips of 250 ms leave time for a refusal within a second, and four do not.
func TestNewClientDoesNotWaitForItsProbe(t *testing.T) {
	fakes, identityFile := startFakes(t, 1)
	fakes[0].withholdsProbes.Store(true)
	fakes[0].setResult(0, apierror.NoQuorum)
	requireWriteCode(t, openClient(t, identityFile), "first", apierror.NoQuorum)
}

func TestResolveSendsTheAgeOfAnUnknownRequest(t *testing.T) {
	fakes, identityFile := startFakes(t, 1)
	fakes[0].setResult(0, apierror.OutcomeUnknown)
	requireWriteCode(t, openClient(t, identityFile), "sent", apierror.OutcomeUnknown)
	for requestID, expectedAge := range map[string]bool{"sent": true, "foreign": false} {
		if response := must(openClient(t, identityFile).ResolveRequest(t.Context(), requestID)); (response.UnknownReason == "") != expectedAge {
			t.Errorf("request %q: response = %v, expected an age: %t", requestID, response, expectedAge)
		}
	}
}

func (f *fakeController) ResolveRequest(_ context.Context, request *apiv1.ResolveRequestRequest) (*apiv1.ResolveRequestResponse, error) {
	if request.AgeMs == nil {
		return &apiv1.ResolveRequestResponse{UnknownReason: "no age"}, nil
	}
	return &apiv1.ResolveRequestResponse{}, nil
}

// A controller that answers probes for 300 ms and then dies must not delay the answer past one second.
func TestWriteEndsWithinASecondAfterALateSilence(t *testing.T) {
	for _, testCase := range []struct {
		elapsed, silence time.Duration
		isAbandoned      bool
	}{
		{900 * time.Millisecond, 600 * time.Millisecond, true},
		{900 * time.Millisecond, hedgeSilence, false},
		{5 * time.Second, 600 * time.Millisecond, false},
	} {
		monitor := &silenceMonitor{endpoint: &endpoint{}, probedAt: 1, measuredAt: clock.ReadProcessClock(), silence: testCase.silence}
		request := &failover[apiv1.ApplyResponse]{
			policy: writePolicy, running: []*silenceMonitor{monitor}, firstAttemptAt: time.Now().Add(-testCase.elapsed),
		}
		request.checkRunningAttempts()
		if isAbandoned := apierror.CodeOf(request.describeFailure()) == apierror.OutcomeUnknown; isAbandoned != testCase.isAbandoned {
			t.Errorf("elapsed=%s silence=%s: abandoned = %t, expected %t", testCase.elapsed, testCase.silence, isAbandoned, testCase.isAbandoned)
		}
	}
}
