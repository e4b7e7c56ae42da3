package endpoint

import (
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// pausedHost is a network whose host has used up its turn, and gets no other before resume.
type pausedHost struct {
	*network
	nextTurn       func(clock.Instant)
	handshakeCount int
}

func newPausedHost(t *testing.T) *pausedHost {
	h := new(pausedHost)
	h.network = newNetwork(t, 1, Config{
		AfterInput: func(run func(clock.Instant)) { h.nextTurn = run },
		Offload: func(work func(), done func(clock.Instant)) {
			h.handshakeCount++
			work()
			done(h.now)
		},
	})
	for h.nextTurn == nil {
		h.connect(DialOptions{})
	}
	h.accepted, h.handshakeCount = nil, 0
	return h
}

func (h *pausedHost) resume() { h.nextTurn(h.now) }

// queueBacklog puts more work of the first client in the host's queue than it serves in overload.TransientTimeout.
func (h *pausedHost) queueBacklog() {
	for range 30 * overload.MinOpenTurnLength {
		h.host.scheduler.Enqueue(h.now, overload.Task{Key: uint64(h.clients[0].config.Credentials().ID), Timeout: time.Hour, Run: func(clock.Instant, error) {}})
	}
}

// serveBacklog gives the host a turn in each 100 ms until its queue is empty.
func (h *pausedHost) serveBacklog() {
	for h.nextTurn != nil {
		turn := h.nextTurn
		h.run(100 * time.Millisecond)
		h.nextTurn = nil
		turn(h.now)
	}
}

// dialWithHandshake logs in again, so that the dial has a new session.
func (h *pausedHost) dialWithHandshake() *dial {
	h.clients[0].SetToken("")
	h.logIn(h.clients[0], testServiceID)
	return h.dial(DialOptions{EarlyData: []byte("request")})
}

func TestShedStreamIsRefusedWithProof(t *testing.T) {
	h := newPausedHost(t)
	h.queueBacklog()
	client := h.dial(DialOptions{EarlyData: []byte("request")})
	h.serveBacklog()
	if h.run(time.Second); len(h.accepted) != 0 || !client.IsRefused() || !errors.Is(client.endError, apierror.Overloaded) {
		t.Errorf("accepted_count=%d is_refused=%t error=%v, expected an authenticated OVERLOADED", len(h.accepted), client.IsRefused(), client.endError)
	}
}

func TestRepeatedOpensOfShedStreamsReadAsOverloaded(t *testing.T) {
	h := newPausedHost(t)
	h.queueBacklog()
	clients := []*dial{h.dial(DialOptions{}), h.dial(DialOptions{}), h.dial(DialOptions{})}
	h.run(testRoundTrip)
	// The first refusals are lost.
	for _, isDown := range []bool{true, false} {
		h.setRouteDown(protocol.RouteFirst, isDown)
		h.setRouteDown(protocol.RouteSecond, isDown)
		if isDown {
			h.serveBacklog()
		}
		h.run(3 * time.Second)
	}
	for index, client := range clients {
		if !client.IsRefused() || !errors.Is(client.endError, apierror.Overloaded) {
			t.Errorf("dial index=%d: is_refused=%t error=%v, expected an authenticated OVERLOADED", index, client.IsRefused(), client.endError)
		}
	}
}

func TestShedHandshakeCostsNothingAndIsRepeated(t *testing.T) {
	h := newPausedHost(t)
	before := h.host.usage
	h.queueBacklog()
	client := h.dialWithHandshake()
	if h.serveBacklog(); h.handshakeCount != 0 || client.HasEnded() || h.host.usage != before || h.listener.pendingOpens.Len() != 0 {
		t.Fatalf("handshake_count=%d error=%v usage=%+v, expected a waiting dial for which the host holds nothing", h.handshakeCount, client.endError, h.host.usage)
	}
	if h.run(3 * time.Second); len(h.accepted) != 1 || h.readAll(h.accepted[0]) != "request" {
		t.Errorf("accepted_count=%d, expected one stream with its early data", len(h.accepted))
	}
}

func TestOpenThatWaitsForStalledHostIsAccepted(t *testing.T) {
	h := newPausedHost(t)
	client := h.dial(DialOptions{EarlyData: []byte("request")})
	h.run(3 * time.Second)
	h.resume()
	if h.run(testRoundTrip); !client.IsAccepted() {
		t.Errorf("error=%v, expected an accepted stream", client.endError)
	}
}

func TestClosedOpenGetsNoHandshake(t *testing.T) {
	h := newPausedHost(t)
	client := h.dialWithHandshake()
	h.run(testRoundTrip)
	h.sendClosed(protocol.RouteFirst, client.label.Sequence, apierror.New(apierror.Internal, "canceled"))
	h.run(testRoundTrip / 2)
	if h.resume(); h.handshakeCount != 0 || len(h.accepted) != 0 {
		t.Errorf("handshake_count=%d accepted_count=%d, expected no work", h.handshakeCount, len(h.accepted))
	}
}

func TestLateClientProbesOnlyFewStreamsWithinGrace(t *testing.T) {
	const streamCount, exemptCount, framesPerProbe = 50, 8, 2
	n := newNetwork(t, 1, Config{})
	clients, hosts := make([]*dial, streamCount), make([]*Stream, streamCount)
	for index := range streamCount {
		clients[index], hosts[index] = n.connect(DialOptions{})
	}
	n.run(time.Second)
	n.timers.Lateness.Record(n.now, 200*time.Millisecond)
	grace := n.timers.Lateness.Grace(n.now)
	n.setRouteDown(0, true)
	n.setRouteDown(1, true)
	frames := n.capture()
	for _, client := range clients {
		must(client.Write(n.now, []byte("request")))
	}
	if n.run(grace - time.Millisecond); len(*frames) != streamCount+exemptCount*framesPerProbe {
		t.Errorf("frame_count=%d within the grace, expected %d", len(*frames), streamCount+exemptCount*framesPerProbe)
	}
	n.setRouteDown(0, false)
	n.setRouteDown(1, false)
	n.run(grace)
	for index, host := range hosts {
		if n.readAll(host) != "request" {
			t.Errorf("stream_index=%d did not repair the loss after the grace", index)
		}
	}
}

func TestLateHostSendsNoProbeWithinGrace(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	n.run(time.Second)
	n.timers.Lateness.Record(n.now, 200*time.Millisecond)
	grace := n.timers.Lateness.Grace(n.now)
	n.setRouteDown(0, true)
	n.setRouteDown(1, true)
	frames := n.capture()
	must(host.Write(n.now, []byte("push")))
	if n.run(grace - time.Millisecond); len(*frames) != 1 {
		t.Errorf("frame_count=%d within the grace, expected 1", len(*frames))
	}
	n.setRouteDown(0, false)
	n.setRouteDown(1, false)
	if n.run(grace); n.readAll(client.Stream) != "push" {
		t.Error("the stream did not repair the loss after the grace")
	}
}

func TestLateClientLeavesDeadRouteWithinGrace(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	n.run(time.Second)
	n.timers.Lateness.Record(n.now, 300*time.Millisecond)
	n.setRouteDown(protocol.RouteFirst, true)
	must(client.Write(n.now, []byte("request")))
	if elapsed, limit := n.runUntil(time.Minute, host.IsReadable), 170*time.Millisecond; elapsed > limit {
		t.Errorf("elapsed=%s, expected at most %s", elapsed, limit)
	}
}

func TestHostWaitsForASlowClientWhoseIngressIsInContact(t *testing.T) {
	for _, stallDuration := range []time.Duration{stream.SlowClientLimit - time.Minute, stream.SlowClientLimit + time.Minute} {
		n := newNetwork(t, 1, Config{})
		client, host := n.connect(DialOptions{})
		n.run(time.Minute)
		// A full queue also starves the background class.
		n.intercept = func(frame *testFrame) bool {
			return frame.header.Kind == protocol.KindMessage && frame.flags&protocol.FlagBackground == 0
		}
		must(host.Write(n.now, []byte("push")))
		n.run(stallDuration)
		n.intercept = nil
		n.run(5 * time.Second)
		isDelivered := !host.HasEnded() && n.readAll(client.Stream) == "push"
		if expected := stallDuration < stream.SlowClientLimit; isDelivered != expected {
			t.Errorf("stall_duration=%s: is_delivered=%t error=%v, expected %t", stallDuration, isDelivered, host.Err(), expected)
		}
	}
}

func TestOneStallDoesNotDelayLaterRepairsAsLong(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	n.run(time.Second)
	// Both processes stop for 20 s while the data is on its way.
	must(client.Write(n.now, getContent(0, 4<<10)))
	n.intercept = func(frame *testFrame) bool {
		held := *frame
		n.schedule(20*time.Second, func() { n.deliver(held) })
		return false
	}
	n.run(time.Second)
	n.intercept = nil
	n.run(20 * time.Second)
	n.readAll(host)
	n.setRouteDown(protocol.RouteFirst, true)
	must(client.Write(n.now, []byte("request")))
	if elapsed := n.runUntil(time.Minute, host.IsReadable); elapsed > 6*time.Second {
		t.Errorf("the repair took %s, expected at most 6s", elapsed)
	}
}

func TestQueuedOpenCreatesNoStream(t *testing.T) {
	h := newPausedHost(t)
	before, frames := h.listener.streams.Len(), h.capture()
	client := h.dial(DialOptions{EarlyData: []byte("request")})
	h.run(overload.RefusalTimeout / 2)
	if isAnswered := slices.ContainsFunc(*frames, func(frame testFrame) bool { return frame.direction == toClient }); isAnswered || h.listener.streams.Len() != before {
		t.Errorf("is_answered=%t stream_count=%d, expected no frame and %d streams before the turn", isAnswered, h.listener.streams.Len(), before)
	}
	h.resume()
	if h.run(time.Second); !client.IsAccepted() || len(h.accepted) != 1 || h.readAll(h.accepted[0]) != "request" {
		t.Errorf("accepted_count=%d, expected one stream with its early data", len(h.accepted))
	}
}

func TestQueuedOpenIsRefusedWhenItsListenerEnds(t *testing.T) {
	for name, end := range map[string]func(h *pausedHost){
		"drain": func(h *pausedHost) { h.listener.Drain(h.now) },
		"close": func(h *pausedHost) { h.listener.Close(h.now, net.ErrClosed) },
	} {
		h := newPausedHost(t)
		client := h.dial(DialOptions{EarlyData: []byte("request")})
		h.run(testRoundTrip)
		end(h)
		if h.run(testRoundTrip); !client.IsRefused() || len(h.accepted) != 0 {
			t.Errorf("%s: is_refused=%t accepted_count=%d, expected a refusal without a turn", name, client.IsRefused(), len(h.accepted))
		}
	}
}

func TestDenialEndsQueuedOpen(t *testing.T) {
	for name, start := range map[string]func(h *pausedHost){
		"known session": func(h *pausedHost) { h.dial(DialOptions{EarlyData: []byte("request")}) },
		"handshake":     func(h *pausedHost) { h.dialWithHandshake() },
	} {
		t.Run(name, func(t *testing.T) {
			h := newPausedHost(t)
			start(h)
			h.run(testRoundTrip)
			// The egress forwards no later frame of the denied caller.
			h.intercept = func(frame *testFrame) bool { return frame.header.Kind == protocol.KindMessage }
			credentials := clientCredentials[0]
			h.sendMessage(protocol.RouteFirst, &wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_Denied{Denied: &wirev1.Denied{
				IdentityId: credentials.ID, KeyPrefix: token.KeyPrefix(credentials.PublicKey()),
				Error: apierror.ToProto(apierror.New(apierror.PermissionDenied, "revoked").WithIndex(7)),
			}}})
			h.run(testRoundTrip)
			h.resume()
			if h.run(time.Second); len(h.accepted) != 0 {
				t.Errorf("early_data=%q reached the application after the denial, has_ended=%t", h.readAll(h.accepted[0]), h.accepted[0].HasEnded())
			}
		})
	}
}
