package client

import (
	"context"
	"errors"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"
	"weak"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	lan = 2 * time.Millisecond
	// acceptDelay is how long a host holds its acceptance of early data for a reply to share it.
	acceptDelay = 20*time.Millisecond + time.Microsecond
)

func isLogin(message *wirev1.DeviceMessage) bool   { return message.GetLogin() != nil }
func isResolve(message *wirev1.DeviceMessage) bool { return message.GetResolve() != nil }

// answerWith makes every request that matches fail with err.
func (n *testNetwork) answerWith(matches func(*wirev1.DeviceMessage) bool, newError func() error) {
	n.intercept = func(message *wirev1.DeviceMessage) *wirev1.EdgeMessage {
		if !matches(message) {
			return nil
		}
		return newErrorMessage(newError())
	}
}

func TestConnectRoundTrips(t *testing.T) {
	const access = 10 * time.Millisecond
	n := newTestNetwork(t, access, lan)
	n.watchesOffers = true
	host := n.startHost("edge-2")
	device := n.newDevice(nil, "edge-1")
	_, cold, err := device.tryDial("request")
	n.requireNoError(err)
	n.expectData(host.accepted[0], "request")
	// TCP, TLS, Welcome and the login each cross the access line, and so does the open.
	if limit := 5*access + controllerRoundTrip + lan + acceptDelay; cold > limit {
		t.Errorf("a cold connect took %s, expected at most %s", cold, limit)
	}
	n.runFor(time.Second)
	initialCount := device.frameCount
	if _, warm, err := device.tryDial("request"); err != nil || warm > access+lan+acceptDelay || device.frameCount != initialCount+1 {
		t.Errorf("a warm connect took %s and frame_count=%d with error %v, expected one round trip and one frame", warm, device.frameCount-initialCount, err)
	}
}

func TestConclusiveErrorsEndDialsQuickly(t *testing.T) {
	for code, matches := range map[apierror.Code]func(*wirev1.DeviceMessage) bool{apierror.LeaseExpired: isLogin, apierror.NoTerminator: isResolve} {
		t.Run(code.Error(), func(t *testing.T) {
			const dialCount, interval = 500, 10 * time.Millisecond
			n := newTestNetwork(t, lan)
			n.answerWith(matches, func() error { return apierror.New(code, "scripted") })
			device := n.newDevice(nil)
			failedCount := 0
			for range dialCount {
				start := n.now
				device.Dial(start, DialRequest{Service: testService, Network: "tcp"}, func(_ *Channel, err error) {
					failedCount++
					if !errors.Is(err, code) || n.now.Sub(start) >= time.Second {
						t.Errorf("error=%v after %s, expected %v within 1s", err, n.now.Sub(start), code)
					}
				})
				n.runFor(interval)
			}
			n.expectWithin(time.Second, "every dial has failed", func() bool { return failedCount == dialCount })
			if count := n.countReceived(matches); count < 2 || count > 20 {
				t.Errorf("request_count=%d in 5s, expected 2 to 20", count)
			}
		})
	}
}

func TestDialWaitsForRecentHost(t *testing.T) {
	n := newTestNetwork(t, lan)
	n.answerWith(isResolve, func() error { return &apierror.Error{Code: apierror.NoTerminator, RetryAfter: 50 * time.Millisecond} })
	_, _, err := n.newDevice(nil).tryDial("request")
	if !errors.Is(err, apierror.NoTerminator) || !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, apierror.OutcomeUnknown) {
		t.Errorf("error=%v, expected NO_TERMINATOR at the deadline", err)
	}
}

func TestStaleDenialIsNotFinal(t *testing.T) {
	const knownIndex = 20
	for name, matches := range map[string]func(*wirev1.DeviceMessage) bool{"login": isLogin, "resolve": isResolve} {
		for _, code := range []apierror.Code{apierror.Unauthenticated, apierror.PermissionDenied} {
			t.Run(name+" "+code.Error(), func(t *testing.T) {
				n := newTestNetwork(t, lan)
				// The controller applies one entry for each request, and denies them all.
				index := uint64(knownIndex - 6)
				n.answerWith(matches, func() error {
					index++
					return apierror.New(code, "scripted").WithIndex(index)
				})
				_, _, err := n.newDevice(func(config *Config) { config.KnownIndex = knownIndex }).tryDial("")
				if !errors.Is(err, code) || errors.Is(err, context.DeadlineExceeded) || index < knownIndex {
					t.Errorf("error=%v at index=%d, expected %v from index=%d on", err, index, code, knownIndex)
				}
			})
		}
	}
}

func TestOnlyCurrentDenialResetsStream(t *testing.T) {
	n := newTestNetwork(t, lan, lan)
	host := n.startHost("edge-2")
	stream := n.newDevice(nil, "edge-1").dial().Stream()
	stale := apierror.New(apierror.PermissionDenied, "scripted").WithIndex(n.index - 1)
	n.answerWith(isResolve, func() error { return stale })
	n.circuits[0].conn.closeChannel(n.circuits[0].channel, stale, false)
	n.runFor(5 * time.Second)
	n.intercept = nil
	n.transfer(stream, host.accepted[0])

	n.circuits[1].conn.closeChannel(n.circuits[1].channel, stale.WithIndex(n.index), false)
	n.expectWithin(lan, "the stream is reset", func() bool { return errors.Is(stream.Err(), apierror.PermissionDenied) })
}

func TestGrantCommitsAfterLogin(t *testing.T) {
	n := newTestNetwork(t, lan)
	n.listsService = false
	n.startHost()
	device := n.newDevice(nil)
	device.logIn()
	device.dial()
	resolveCount := device.Stats().Resolves
	device.dial()
	if len(device.logins) != 1 || device.Stats().Resolves != resolveCount {
		t.Errorf("login_count=%d stats=%+v, expected one login and a cached grant", len(device.logins), device.Stats())
	}
	n.runFor(testTokenLifetime)
	device.dial()
}

func TestEarlyDataFollowsRestartedHost(t *testing.T) {
	n := newTestNetwork(t, lan)
	first := n.startHost()
	device := n.newDevice(nil)
	device.dial()
	first.Close(n.now)
	second := n.startHost()
	if _, elapsed, err := device.tryDial("pay once"); err != nil || elapsed > 4*lan+acceptDelay {
		t.Fatalf("error=%v after %s, expected a refusal, a resolve and an open with no delay", err, elapsed)
	}
	n.expectData(second.accepted[0], "pay once")
}

func TestEarlyDataSurvivesIngressOnce(t *testing.T) {
	n := newTestNetwork(t, lan, lan, 20*time.Millisecond)
	host, standby := n.startHost("edge-3"), n.startHost("edge-3")
	device := n.newDevice(nil, "edge-1", "edge-2")
	device.logIn()
	// The host has the open, and its answer is lost with the ingress.
	n.schedule(10*time.Millisecond, func() { n.setState(n.routers[0], routerRefusing) })
	_, _, err := device.tryDial("pay once")
	if err != nil || len(n.circuits) != 2 || len(host.accepted) != 1 || len(standby.accepted) != 0 {
		t.Fatalf("error=%v circuit_count=%d accept_counts=%d,%d, expected two circuits of one stream", err, len(n.circuits), len(host.accepted), len(standby.accepted))
	}
	n.expectData(host.accepted[0], "pay once")
}

func TestOnlyPlainDialLeavesSilentHost(t *testing.T) {
	t.Run("unlisted", func(t *testing.T) { testSilentHost(t, routerRefusing) })
	t.Run("retained", func(t *testing.T) { testSilentHost(t, routerUnreachable) })
}

func testSilentHost(t *testing.T, offlineState routerState) {
	n := newTestNetwork(t, lan, lan)
	n.startHost("edge-2")
	standby := n.startHost("edge-1")
	plain, early := n.newDevice(nil, "edge-1"), n.newDevice(nil, "edge-1")
	n.setState(n.routers[1], routerFrozen)
	if _, elapsed, err := plain.tryDial(""); err != nil || elapsed > time.Second {
		t.Errorf("error=%v after %s, expected the standby within 1s", err, elapsed)
	}
	if len(standby.accepted) != 1 {
		t.Fatalf("accept_count=%d, expected 1", len(standby.accepted))
	}
	n.schedule(5*time.Second, func() { n.setState(n.routers[1], offlineState) })
	_, elapsed, err := early.tryDial("pay once")
	if !errors.Is(err, apierror.OutcomeUnknown) || elapsed < 5*time.Second || elapsed > 5500*time.Millisecond || len(standby.accepted) != 1 {
		t.Errorf("error=%v after %s with accept_count=%d, expected OUTCOME_UNKNOWN just after the host is known to be offline", err, elapsed, len(standby.accepted))
	}
}

func TestPlainDialLeavesListenerWhoseCircuitsAreLost(t *testing.T) {
	n := newTestNetwork(t, lan, lan)
	n.startHost("edge-2")
	n.lostBinding = n.terminators[0].binding
	n.startHost("edge-1")
	if _, elapsed, err := n.newDevice(nil, "edge-1").tryDial(""); err != nil || elapsed > time.Second {
		t.Errorf("error=%v after %s, expected the other host within 1s", err, elapsed)
	}
}

func TestLostStreamsResumeInOneBatch(t *testing.T) {
	const streamCount = 200
	n := newTestNetwork(t, lan, lan, lan)
	host := n.startHost("edge-3")
	device := n.newDevice(nil, "edge-1", "edge-2")
	var channels []*Channel
	for range streamCount {
		channels = append(channels, device.dial())
	}
	n.runFor(time.Minute)
	before := device.Stats()
	n.setState(n.routers[0], routerRefusing)
	if elapsed := n.transfer(host.accepted[streamCount-1], channels[streamCount-1].Stream()); elapsed > time.Second {
		t.Errorf("the host's message took %s after the reset, expected at most 1s", elapsed)
	}
	if after := device.Stats(); after.Resolves != before.Resolves+1 || after.DialAttempts != before.DialAttempts+streamCount {
		t.Errorf("stats went from %+v to %+v, expected one resolve and one circuit for each stream", before, after)
	}

	// With the host gone, the streams share a few resolves and are then reset.
	before = device.Stats()
	n.setState(n.routers[2], routerRefusing)
	for _, circuit := range n.circuits[streamCount:] {
		circuit.conn.closeChannel(circuit.channel, apierror.CircuitLost, false)
	}
	n.expectWithin(16*time.Second, "the last stream is reset", func() bool { return errors.Is(channels[streamCount-1].Stream().Err(), apierror.NoTerminator) })
	if after := device.Stats(); after.Resolves > before.Resolves+7 || after.DialAttempts != before.DialAttempts {
		t.Errorf("stats went from %+v to %+v, expected at most 7 resolves and no circuit", before, after)
	}
	firstStream := weak.Make(channels[0].Stream())
	// Package dialer exports nothing that leads to its record of the listener.
	remote := weak.Make((*byte)(reflect.ValueOf(channels[0]).Elem().FieldByName("remote").UnsafePointer()))
	if remote.Value() == nil {
		t.Fatal("Channel.remote is nil, expected the record of the listener")
	}
	clear(channels)
	if runtime.GC(); device.session.NeedsSessionNow() || firstStream.Value() != nil || remote.Value() != nil {
		t.Error("the device still holds a stream or the listener")
	}
}

func TestLoggedInDeviceConnectsWithoutController(t *testing.T) {
	n := newTestNetwork(t, lan, lan)
	n.startHost()
	device := n.newDevice(nil)
	device.dial()
	// The token is as old as it gets.
	n.runUntil(time.Hour, func() bool { return device.sentLoginCount > 1 })
	n.isDown = true
	before := device.Stats()
	for range 30 {
		n.runFor(10 * time.Second)
		device.dial()
	}
	if after := device.Stats(); after.ConnectionAttempts != before.ConnectionAttempts || len(device.logins) > 25 {
		t.Errorf("stats=%+v login_count=%d, expected no other router and spaced logins", after, len(device.logins))
	}
}

// TestIngressChangesAfterLease has controllers that issue no session from minute 10 on.
func TestIngressChangesAfterLease(t *testing.T) {
	n := newTestNetwork(t, lan, lan, lan)
	host := n.startHost("edge-3")
	device := n.newDevice(nil, "edge-1", "edge-2")
	stream := device.dial().Stream()
	n.runFor(10 * time.Minute)
	n.answerWith(isLogin, func() error { return apierror.New(apierror.LeaseExpired, "scripted") })
	n.runFor(5 * time.Minute)
	n.setState(n.routers[0], routerRefusing)
	n.transfer(stream, host.accepted[0])
	device.dial()
}

func TestRefusalsShareOneBudget(t *testing.T) {
	const dialCount = 10
	n := newTestNetwork(t, lan)
	host := n.newDevice(nil)
	host.Listen(n.now, ListenOptions{Service: testService, RouterCount: 1, Accept: func(now clock.Instant, incoming *endpoint.Stream) {
		n.requireNoError(incoming.Reject(now, errors.New("connection refused")))
	}}, func(_ *Listener, err error) { n.requireNoError(err) })
	n.runFor(time.Second)
	device := n.newDevice(nil)
	for range dialCount - 1 {
		device.Dial(n.now, DialRequest{Service: testService, Network: "tcp"}, func(*Channel, error) { t.Error("a dial ended before its deadline") })
	}
	_, elapsed, err := device.tryDial("request")
	if !errors.Is(err, apierror.Rejected) {
		t.Errorf("error=%v, expected REJECTED", err)
	}
	roundLimit := uint64(2 * elapsed.Seconds())
	if stats := device.Stats(); stats.Resolves > roundLimit || stats.DialAttempts > dialCount*roundLimit {
		t.Errorf("stats=%+v after %s, expected at most %d rounds", stats, elapsed, roundLimit)
	}
}

// The host has learned that the key of the client's token was revoked, and the client has not.
func TestRefusedTokenIsNoRefusalOfTheDial(t *testing.T) {
	n := newTestNetwork(t, lan)
	n.listsService = true
	n.startHost()
	n.runFor(time.Second)
	device := n.newDevice(nil)
	n.revokedKey = &token.SigningKey{ID: token.KeyID{Controller: 1, Key: 2}, Private: testIssuer.SigningKey(2)}
	device.logIn()
	n.revokedKey = nil
	_, err := device.await(30*time.Second, func(done func(error)) Cancel {
		return device.Dial(n.now, DialRequest{Service: testService, Network: "tcp", FailsOnRefusal: true}, func(_ *Channel, err error) { done(err) })
	})
	n.requireNoError(err)
}

// The token has expired on its way, and the dial is cancelled while the device logs in again.
func TestCancelledDialReportsNoDenialThatWasNotFinal(t *testing.T) {
	causeCount := 0
	for timeout := time.Millisecond; timeout < 100*time.Millisecond; timeout += 3 * time.Millisecond {
		n := newTestNetwork(t, lan)
		n.startHost()
		device := n.newDevice(nil)
		device.logIn()
		n.intercept = func(*wirev1.DeviceMessage) *wirev1.EdgeMessage {
			n.intercept = nil
			return newErrorMessage(apierror.Unauthenticated)
		}
		_, err := device.await(timeout, func(done func(error)) Cancel {
			return device.Dial(n.now, DialRequest{Service: testService, Network: "tcp"}, func(_ *Channel, err error) { done(err) })
		})
		if errors.Is(err, apierror.Unauthenticated) {
			t.Fatalf("timeout=%s: error=%v, expected no denial", timeout, err)
		}
		if err != nil && strings.Contains(err.Error(), apierror.Unauthenticated.Error()) {
			causeCount++
		}
	}
	if causeCount == 0 {
		t.Error("no error's text names the refused token")
	}
}

// The stream has waited for a controller, and the first one to answer has not heard from the host yet.
func TestStreamResumesIfItsHostReturnsWithinTheAbsenceTimeout(t *testing.T) {
	for absence := time.Second; absence < absenceTimeout-time.Second; absence += time.Second {
		n := newTestNetwork(t, lan)
		host := n.startHost()
		channel := n.newDevice(nil).dial()
		var failure error = apierror.Unavailable
		n.intercept = func(*wirev1.DeviceMessage) *wirev1.EdgeMessage { return newErrorMessage(failure) }
		n.circuits[0].conn.closeChannel(n.circuits[0].channel, apierror.CircuitLost, false)
		n.runFor(3 * time.Second)
		failure = apierror.NoTerminator
		n.runFor(absence)
		n.intercept = nil
		n.runFor(absenceTimeout + time.Second - absence)
		if err := channel.Stream().Err(); err != nil {
			t.Fatalf("absence=%s: %v", absence, err)
		}
		n.transfer(channel.Stream(), host.accepted[0])
	}
}

func TestDialsBeyondOneTurnWaitForInput(t *testing.T) {
	n := newTestNetwork(t, lan)
	host := n.startHost()
	var turns []func(clock.Instant)
	device := n.newDevice(func(config *Config) { config.AfterInput = func(run func(clock.Instant)) { turns = append(turns, run) } })
	device.logIn()
	var outcomes []error
	startDial := func() Cancel {
		return device.Dial(n.now, DialRequest{Service: testService, Network: "tcp", EarlyData: []byte("request")}, func(_ *Channel, err error) { outcomes = append(outcomes, err) })
	}
	expectCounts := func(acceptCount, outcomeCount int, lastError error) {
		t.Helper()
		n.runFor(time.Second)
		if len(host.accepted) != acceptCount || len(outcomes) != outcomeCount {
			t.Fatalf("accept_count=%d outcome_count=%d, expected %d and %d", len(host.accepted), len(outcomes), acceptCount, outcomeCount)
		}
		if err := outcomes[outcomeCount-1]; !errors.Is(err, lastError) || errors.Is(err, apierror.OutcomeUnknown) {
			t.Fatalf("error = %v, expected %v", err, lastError)
		}
	}
	const turnLength = minDialTurnLength
	for range turnLength + 1 {
		startDial()
	}
	expectCounts(turnLength, turnLength, nil)
	startDial()(n.now, context.Canceled)
	expectCounts(turnLength, turnLength+1, context.Canceled)
	turns[0](n.now)
	expectCounts(turnLength+1, turnLength+2, nil)

	for len(turns) < 2 {
		startDial()
	}
	n.runFor(time.Second)
	acceptCount, outcomeCount := len(host.accepted), len(outcomes)
	startDial()
	device.Close(n.now)
	turns[1](n.now)
	expectCounts(acceptCount, outcomeCount+1, ErrClosed)
}

// A busy application delays each turn by two of the runtime's time slices.
func TestBurstOfDialsStartsSoonBesideBusyApplication(t *testing.T) {
	const dialCount, turnDelay = 1000, 20 * time.Millisecond
	n := newTestNetwork(t, lan)
	host := n.startHost()
	var turns []func(clock.Instant)
	device := n.newDevice(func(config *Config) { config.AfterInput = func(run func(clock.Instant)) { turns = append(turns, run) } })
	device.logIn()
	for range dialCount {
		device.Dial(n.now, DialRequest{Service: testService, Network: "tcp"}, func(*Channel, error) {})
	}
	for index := range int(time.Second / turnDelay) {
		if n.runFor(turnDelay); index < len(turns) {
			turns[index](n.now)
		}
	}
	if len(host.accepted) != dialCount {
		t.Errorf("accept_count=%d after 1 s, expected %d", len(host.accepted), dialCount)
	}
}
