package endpoint

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// connectPair returns the two ends of an idle stream, the sender first.
func (n *network) connectPair(sending direction, options DialOptions) (sender, receiver *Stream) {
	client, host := n.connect(options)
	if sending == toHost {
		return client.Stream, host
	}
	return host, client.Stream
}

func forEachDirection(t *testing.T, test func(t *testing.T, sending direction)) {
	t.Run("upload", func(t *testing.T) { test(t, toHost) })
	t.Run("download", func(t *testing.T) { test(t, toClient) })
}

func (n *network) startReader(source *Stream) *application {
	return (&application{readLimit: math.MaxInt, isReading: true, keepsOpen: true}).start(n, source)
}

// countData returns the bytes of the large segments that frames holds for sending.
func countData(frames []testFrame, sending direction) (size int) {
	for _, frame := range frames {
		if frame.direction == sending && len(frame.body) > 100 {
			size += len(frame.body)
		}
	}
	return size
}

func TestConnectNeedsFiveFrames(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	frames := n.capture()
	for range 2 {
		*frames = nil
		client := n.dial(DialOptions{EarlyData: getContent(0, 256)})
		n.runUntil(time.Second, func() bool { return len(n.accepted) > 0 })
		host := n.accepted[0]
		n.accepted = nil
		must(host.Write(n.now, getContent(0, 1024)))
		if elapsed := n.runUntil(time.Second, client.IsReadable); elapsed != testRoundTrip/2 {
			t.Errorf("the reply took %s", elapsed)
		}
		client.Close(n.now)
		n.run(time.Minute)
		if len(*frames) != 5 || client.endCount != 1 || client.endError != nil || !host.HasEnded() || host.Err() != nil {
			t.Errorf("frame_count=%d, expected two opens, a reply, a FIN and its acknowledgment; error = %v", len(*frames), client.endError)
		}
		if caller := host.Caller(); caller.Name() != "scanner" || caller.Attributes()[0] != "dock" || n.readAll(host) != string(getContent(0, 256)) {
			t.Errorf("caller = %+v", caller)
		}
	}
	if n.listener.sessions.Len() != 1 {
		t.Errorf("handshake_count=%d, expected 1", n.listener.sessions.Len())
	}
}

func TestGapWhenRouteDiesSilently(t *testing.T) {
	const interval = 10 * time.Millisecond
	forEachDirection(t, func(t *testing.T, sending direction) {
		for _, messageSize := range []int{64, 100 << 10} {
			var longestGap time.Duration
			for phase := range 40 {
				n := newNetwork(t, 1, Config{})
				sender, receiver := n.connectPair(sending, DialOptions{})
				writer := (&application{keepsOpen: true}).start(n, sender)
				reader := n.startReader(receiver)
				n.schedule(time.Second+time.Duration(phase)*3*time.Millisecond, func() {
					n.setRouteDown(protocol.RouteFirst, true)
					reader.longestGap = 0
				})
				for range 170 {
					writer.writeLimit += messageSize
					writer.HandleChange()
					n.run(interval)
				}
				n.run(5 * time.Second)
				if reader.readOffset != writer.writeLimit {
					t.Fatalf("message_size=%d phase=%d: read %d of %d bytes", messageSize, phase, reader.readOffset, writer.writeLimit)
				}
				longestGap = max(longestGap, reader.longestGap)
			}
			t.Logf("message_size=%d longest_gap=%s", messageSize, longestGap)
			if longestGap > 250*time.Millisecond {
				t.Errorf("message_size=%d: longest_gap=%s", messageSize, longestGap)
			}
		}
	})
}

func TestEchoContinuesWhenRouteDiesSilently(t *testing.T) {
	var slowest time.Duration
	for phase := range 40 {
		n := newNetwork(t, 1, Config{})
		client, host := n.connect(DialOptions{})
		n.schedule(500*time.Millisecond+time.Duration(phase)*2*time.Millisecond, func() { n.setRouteDown(protocol.RouteFirst, true) })
		for range 15 {
			must(client.Write(n.now, []byte("ping")))
			elapsed := n.runUntil(time.Minute, host.IsReadable)
			must(host.Write(n.now, []byte(n.readAll(host))))
			slowest = max(slowest, elapsed+n.runUntil(time.Minute, client.IsReadable))
			n.readAll(client.Stream)
		}
	}
	if t.Logf("slowest_echo=%s", slowest); slowest > 250*time.Millisecond {
		t.Error("expected at most 250ms")
	}
}

func TestFirstMessageOnIdleStream(t *testing.T) {
	forEachDirection(t, func(t *testing.T, sending direction) {
		for _, size := range []int{100, 10 << 10} {
			n := newNetwork(t, 1, Config{})
			sender, receiver := n.connectPair(sending, DialOptions{})
			n.run(time.Hour)
			n.setRouteDown(protocol.RouteFirst, true)
			reader := n.startReader(receiver)
			must(sender.Write(n.now, getContent(0, size)))
			elapsed := n.runUntil(time.Minute, func() bool { return reader.readOffset == size })
			if t.Logf("size=%d elapsed=%s", size, elapsed); elapsed > 300*time.Millisecond {
				t.Errorf("size=%d: expected at most 300ms", size)
			}
		}
	})
}

func TestHostAsksForPathWhenBothRoutesAreGone(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	n.setRouteDown(protocol.RouteFirst, true)
	n.setRouteDown(protocol.RouteSecond, true)
	must(host.Write(n.now, []byte("push")))
	elapsed := n.runUntil(time.Minute, client.IsReadable)
	n.run(time.Second)
	if t.Logf("elapsed=%s", elapsed); elapsed > time.Second || !host.IsDelivered() {
		t.Errorf("expected delivery within 1s, is_acknowledged=%t", host.IsDelivered())
	}
}

func TestReportedFailureMovesStreamAtOnce(t *testing.T) {
	for name, report := range map[string]func(n *network){
		"lost egress": func(n *network) { n.listener.SetRouters(n.now, []ids.Router{21}) },
		"unreachable": func(n *network) {
			header := protocol.Header{Path: must(protocol.NewPath[uint32](10, 20)), Kind: protocol.KindUnreachable, Binding: n.listener.Binding()}
			_ = n.host.HandleRouted(n.now, 0, n.routes[0].path.Reverse().Append(header.Append(nil)))
		},
	} {
		n := newNetwork(t, 1, Config{})
		client, host := n.connect(DialOptions{})
		n.setRouteDown(protocol.RouteFirst, true)
		must(host.Write(n.now, []byte("push")))
		report(n)
		if elapsed := n.runUntil(time.Minute, client.IsReadable); elapsed != testRoundTrip/2 {
			t.Errorf("%s: elapsed=%s", name, elapsed)
		}
	}
}

func TestIdleStreamSendsNothing(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{EarlyData: []byte("x")})
	frames := n.capture()
	n.setRouteDown(protocol.RouteFirst, true)
	n.run(time.Hour)
	for _, frame := range *frames {
		if frame.header.Kind != protocol.KindMessage {
			t.Fatalf("an idle stream sent %+v", frame.header)
		}
	}
	if client.HasEnded() || host.HasEnded() || client.HasDeadline() || host.HasDeadline() {
		t.Errorf("an end has a timer or has ended: %v, %v", client.Err(), host.Err())
	}
}

func TestSharedSlowLine(t *testing.T) {
	const duration = time.Minute
	for _, testCase := range []struct {
		streamCount, bytesPerSecond int
		ignoresQueue                bool
	}{{1, 2_500_000, false}, {200, 2_500_000, false}, {500, 250_000, false}, {1, 8_000, false}, {8, 250_000, true}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			n := newNetwork(t, 1, Config{})
			n.routes[1].oneWay += time.Millisecond
			var readers []*application
			for range testCase.streamCount {
				client, _ := n.connectQuickly()
				readers = append(readers, n.startReader(client.Stream))
			}
			n.routes[0].bytesPerSecond = testCase.bytesPerSecond
			n.routes[0].ignoresQueue = testCase.ignoresQueue
			n.setRouteDown(protocol.RouteSecond, true)
			for _, host := range n.accepted {
				(&application{writeLimit: math.MaxInt}).start(n, host)
			}
			n.run(duration)
			total := 0
			for _, reader := range readers {
				if total += reader.readOffset; reader.readOffset == 0 || reader.stream.HasEnded() {
					t.Fatalf("a stream read %d bytes, error = %v", reader.readOffset, reader.stream.Err())
				}
			}
			goodput := float64(total) / duration.Seconds() / float64(testCase.bytesPerSecond)
			if t.Logf("goodput=%.3f queue=%s", goodput, n.routes[0].busyUntil[toClient].Sub(n.now)); goodput < 0.9 {
				t.Error("expected a goodput of 0.9")
			}
		})
	}
}

// connectQuickly is connect that lets only one round trip pass.
func (n *network) connectQuickly() (client *dial, host *Stream) {
	client = n.dial(DialOptions{})
	n.runUntil(time.Second, client.IsAccepted)
	return client, n.accepted[len(n.accepted)-1]
}

func TestDelayCausesNoRetransmission(t *testing.T) {
	const size = 1 << 20
	forEachDirection(t, func(t *testing.T, sending direction) {
		n := newNetwork(t, 1, Config{})
		sender, receiver := n.connectPair(sending, DialOptions{})
		frames := n.capture()
		n.routes[0].busyUntil[sending] = n.now.Add(40 * time.Second)
		(&application{writeLimit: size, keepsOpen: true}).start(n, sender)
		reader := n.startReader(receiver)
		n.run(2 * time.Minute)
		if sent := countData(*frames, sending); reader.readOffset != size || sent > size+size/50 {
			t.Errorf("read=%d sent=%d size=%d error = %v", reader.readOffset, sent, size, sender.Err())
		}
	})
}

func TestRepairIsBoundedByBudget(t *testing.T) {
	const streamCount = 2000
	n := newNetwork(t, 1, Config{})
	for range streamCount {
		n.dial(DialOptions{})
	}
	n.run(time.Second)
	for route := range protocol.RouteBoth {
		n.setRouteDown(route, true)
	}
	for _, host := range n.accepted {
		must(host.Write(n.now, []byte("push")))
	}
	frames := n.capture()
	n.run(5 * time.Second)
	// Each stream also retransmits once, when the listener gets a new path.
	if probeCount := len(*frames) - streamCount; probeCount > streamCount*3/4 {
		t.Errorf("%d messages caused %d probes", streamCount, probeCount)
	}
}

func TestVanishedClientIsReset(t *testing.T) {
	for name, testCase := range map[string]struct {
		isFull bool
		report func(n *network, sequence uint64)
		limit  time.Duration
	}{
		"both directions full, closed by its ingress": {true, func(n *network, sequence uint64) {
			n.intercept = nil
			n.sendClosed(protocol.RouteFirst, sequence, apierror.New(apierror.CircuitLost, "gone"))
		}, 30 * time.Second},
		"both directions full, silent ingress": {true, func(*network, uint64) {}, 50 * time.Second},
		"closed by its ingress": {false, func(n *network, sequence uint64) {
			n.sendClosed(protocol.RouteFirst, sequence, apierror.New(apierror.CircuitLost, "gone"))
		}, 30 * time.Second},
		"lost ingress": {false, func(n *network, _ uint64) {
			n.intercept = func(*testFrame) bool { return false }
			n.host.HandleLostRouters(n.now, &wirev1.LostRouters{Routers: []*wirev1.RouterIncarnation{{RouterId: testIngress}}})
		}, 50 * time.Second},
		"close sent on a dead route": {false, func(*network, uint64) {}, 50 * time.Second},
		"no answer to audits":        {false, func(n *network, _ uint64) { n.intercept = func(*testFrame) bool { return false } }, 50 * time.Second},
	} {
		n := newNetwork(t, 1, Config{})
		client, host := n.connect(DialOptions{})
		if testCase.isFull {
			(&application{writeLimit: math.MaxInt}).start(n, client.Stream)
			(&application{writeLimit: math.MaxInt}).start(n, host)
			n.run(5 * time.Minute)
			n.intercept = func(*testFrame) bool { return false }
		}
		client.vanish()
		testCase.report(n, client.label.Sequence)
		if elapsed := n.runUntil(time.Hour, host.HasEnded); elapsed > testCase.limit || elapsed < 20*time.Second || !errors.Is(host.Err(), stream.ErrReset) {
			t.Errorf("%s: elapsed=%s error = %v", name, elapsed, host.Err())
		}
	}
}

func TestAbortCrossesDeadRoute(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	n.setRouteDown(protocol.RouteFirst, true)
	host.Abort(n.now)
	if elapsed := n.runUntil(time.Minute, client.HasEnded); elapsed > 300*time.Millisecond || !errors.Is(client.Err(), stream.ErrReset) {
		t.Errorf("elapsed=%s error = %v", elapsed, client.Err())
	}
}

func TestDatagramsFailOverWithoutRetransmission(t *testing.T) {
	forEachDirection(t, func(t *testing.T, sending direction) {
		n := newNetwork(t, 1, Config{})
		sender, receiver := n.connectPair(sending, DialOptions{Network: NetworkUDP})
		frames := n.capture()
		n.schedule(time.Second, func() { n.setRouteDown(protocol.RouteFirst, true) })
		for index := range 200 {
			must(sender.Write(n.now, []byte{byte(index)}))
			n.run(10 * time.Millisecond)
		}
		n.run(time.Second)
		for _, frame := range *frames {
			n.deliver(frame)
		}
		received := []byte(n.readAll(receiver))
		for index := 1; index < len(received); index++ {
			if step := int(received[index]) - int(received[index-1]); step < 1 || step > 30 {
				t.Fatalf("datagram %d follows %d", received[index], received[index-1])
			}
		}
		if len(received) == 200 || received[len(received)-1] != 199 {
			t.Errorf("received %d datagrams, expected a gap and then the last", len(received))
		}
	})
}

func TestLatenessAddsLittleLoad(t *testing.T) {
	const messageCount = 100
	n := newNetwork(t, 1, Config{})
	established, _ := n.connect(DialOptions{})
	for index := range n.routes {
		n.routes[index].oneWay = 140 * time.Millisecond
	}
	frames := n.capture()
	for range messageCount {
		must(established.Write(n.now, []byte("scan")))
		n.run(time.Second)
	}
	if limit := 2 * messageCount * 11 / 10; len(*frames) > limit {
		t.Errorf("%d late messages took %d frames, expected at most %d", messageCount, len(*frames), limit)
	}
	*frames = nil
	n.accept = func(now clock.Instant, incoming *Stream) { must(incoming.Write(now, []byte("reply"))) }
	n.dial(DialOptions{EarlyData: []byte("request")})
	if n.run(time.Second); len(*frames) != 3 {
		t.Errorf("a late connect took %d frames, expected two opens and a reply", len(*frames))
	}
}

func TestIdleStreamForgetsOldQueue(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	n.routes[0].busyUntil[toClient] = n.now.Add(200 * time.Millisecond)
	must(host.Write(n.now, []byte("queued")))
	n.run(10 * time.Second)
	n.readAll(client.Stream)
	n.setRouteDown(protocol.RouteFirst, true)
	must(host.Write(n.now, []byte("push")))
	if elapsed := n.runUntil(time.Minute, client.IsReadable); elapsed > 170*time.Millisecond {
		t.Errorf("elapsed=%s", elapsed)
	}
}

func TestIdleStreamSurvivesLossOfBothRoutes(t *testing.T) {
	for seed := range uint64(20) {
		n := newNetwork(t, seed, Config{})
		_, host := n.connect(DialOptions{})
		n.run(time.Duration(seed) * time.Second)
		// The listener also remembers a path that was replaced, and is dead too.
		shared := host.Side.(*hostEnd).association
		shared.learnPath(n.now, must(protocol.NewPath(21, uint32(19), testIngress)))
		n.setRouteDown(protocol.RouteFirst, true)
		n.setRouteDown(protocol.RouteSecond, true)
		// One more lost audit must not end the stream.
		isAtRisk := func() bool { return host.HasEnded() || shared.expiresAt.Sub(n.now) <= 2*auditRetryInterval }
		if elapsed := n.runUntil(2*protocol.AuditTimeout, isAtRisk); isAtRisk() {
			t.Errorf("seed=%d: no audit was answered %s after the failure, error=%v", seed, elapsed, host.Err())
		}
	}
}

func TestIdleStreamLeavesReplacedRoute(t *testing.T) {
	for _, next := range []protocol.Route{protocol.RouteSecond, protocol.RouteLearned} {
		n := newNetwork(t, 1, Config{})
		client, host := n.connect(DialOptions{})
		n.setRouteDown(protocol.RouteFirst, true)
		n.table[0] = protocol.RouteLearned
		n.run(2 * protocol.AuditInterval)
		n.setRouteDown(next, true)
		must(host.Write(n.now, []byte("push")))
		if elapsed := n.runUntil(time.Minute, client.IsReadable); elapsed > 170*time.Millisecond {
			t.Errorf("after the loss of route %d: elapsed=%s", next, elapsed)
		}
	}
}

func TestReplyNeedsNoAcknowledgmentOfItsOwn(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	frames := n.capture()
	for range 10 {
		must(client.Write(n.now, []byte("ping")))
		n.runUntil(time.Second, host.IsReadable)
		must(host.Write(n.now, []byte(n.readAll(host))))
		n.run(time.Second)
	}
	if len(*frames) != 20 {
		t.Errorf("10 exchanges took %d frames", len(*frames))
	}
	n.run(10 * time.Second)
	*frames = slices.DeleteFunc(*frames, func(frame testFrame) bool { return frame.header.Kind == protocol.KindMessage })
	if last := (*frames)[len(*frames)-1]; len(*frames) != 21 || last.flags != protocol.FlagBackground || !host.IsDelivered() {
		t.Errorf("frame_count=%d flags=%d, expected one more acknowledgment in the background", len(*frames), last.flags)
	}
}

func TestIdleCloseCrossesDeadRoute(t *testing.T) {
	for needsImmediateAck, limit := range map[bool]time.Duration{false: 3 * time.Second, true: 300 * time.Millisecond} {
		n := newNetwork(t, 1, Config{})
		client, host := n.connect(DialOptions{})
		n.setRouteDown(protocol.RouteFirst, true)
		if client.Close(n.now); needsImmediateAck {
			client.RequestImmediateAck(n.now)
		}
		if elapsed := n.runUntil(time.Minute, client.HasEnded); elapsed > limit || !host.HasEnded() || host.Err() != nil || client.Err() != nil {
			t.Errorf("needs_immediate_ack=%t elapsed=%s errors = %v, %v", needsImmediateAck, elapsed, client.Err(), host.Err())
		}
	}
}

func TestLastAcknowledgmentFollowsCloseOfCircuit(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	var delayed []testFrame
	n.intercept = func(frame *testFrame) bool {
		isFromClient := frame.direction == toHost && frame.header.Kind == protocol.KindSegment
		if isFromClient {
			delayed = append(delayed, *frame)
		}
		return !isFromClient
	}
	must(host.Write(n.now, []byte("reply")))
	host.Close(n.now)
	n.run(time.Second)
	if !client.HasEnded() || host.HasEnded() || host.IsAttached() {
		t.Fatalf("client_ended=%t host_ended=%t, expected a host that has lost its circuit", client.HasEnded(), host.HasEnded())
	}
	for _, frame := range delayed {
		n.deliver(frame)
	}
	if !host.HasEnded() || host.Err() != nil {
		t.Errorf("host_ended=%t error = %v, expected a complete stream", host.HasEnded(), host.Err())
	}
}

// The answer to a repeated open also acknowledges data, which resets the backoff.
func TestResumptionTakesNoRoundTripFromOutage(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	setRoutesDown := func(isDown bool) {
		n.setRouteDown(protocol.RouteFirst, isDown)
		n.setRouteDown(protocol.RouteSecond, isDown)
	}
	setRoutesDown(true)
	must(client.Write(n.now, []byte("first")))
	client.openCircuit()
	n.run(4 * time.Second)
	setRoutesDown(false)
	n.runUntil(time.Minute, client.IsAnswered)
	if received := n.readAll(host); received != "first" {
		t.Fatalf("received = %q", received)
	}
	setRoutesDown(true)
	must(client.Write(n.now, []byte("second")))
	setRoutesDown(false)
	if elapsed := n.runUntil(time.Minute, host.IsReadable); elapsed > 4*testRoundTrip {
		t.Errorf("the repair of a lost segment took %s", elapsed)
	}
}
