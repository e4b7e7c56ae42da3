package endpoint

import (
	"errors"
	"testing"
	"time"
	"unsafe"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A host keeps one of each for a caller with an idle stream. The limits are size classes of the allocator.
func TestIdleStateIsSmall(t *testing.T) {
	for name, sizes := range map[string][2]uintptr{
		"hostEnd":   {unsafe.Sizeof(hostEnd{}), 288},
		"clientEnd": {unsafe.Sizeof(clientEnd{}), 272},
		"Conn":      {unsafe.Sizeof(Conn{}), 64},
		"session":   {unsafe.Sizeof(session{}), 144},
		"Caller":    {unsafe.Sizeof(secure.Caller{}), 64},
		"account":   {unsafe.Sizeof(account{}), 80},
	} {
		if sizes[0] > sizes[1] {
			t.Errorf("%s has size=%d, expected at most %d", name, sizes[0], sizes[1])
		}
	}
}

func TestIdleStreamReleasesItsMachine(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	for round := range 3 {
		for _, ends := range [][2]*Stream{{client.Stream, host}, {host, client.Stream}} {
			content := getContent(round, 40<<10)
			must(ends[0].Write(n.now, content))
			if n.run(time.Second); n.readAll(ends[1]) != string(content) {
				t.Fatalf("round=%d: the data differs", round)
			}
			if n.run(time.Second); n.host.budget.Used()+n.clients[0].budget.Used() > 0 {
				t.Fatalf("round=%d: the idle stream holds a buffer", round)
			}
			for _, end := range ends {
				evicted := end.key
				if evicted.Evict(); evicted != end.key || !end.IsIdle() {
					t.Fatalf("round=%d: the idle stream holds a cipher or its activity", round)
				}
			}
		}
	}
}

func TestFewStreamsKeepCipherForDeferredAcknowledgment(t *testing.T) {
	const streamCount = 2000
	n := newNetwork(t, 1, Config{})
	n.accept = func(_ clock.Instant, host *Stream) {
		n.accepted = append(n.accepted, host)
		n.schedule(0, func() { must(host.Write(n.now, []byte(n.readAll(host)))) })
	}
	for range streamCount {
		n.dial(DialOptions{EarlyData: []byte("request")})
		n.run(time.Millisecond)
	}
	n.run(time.Second)
	waitingCount, cipherCount := 0, 0
	for _, host := range n.accepted {
		if host.HasDeadline() {
			waitingCount++
		}
		evicted := host.key
		if evicted.Evict(); evicted != host.key {
			cipherCount++
		}
	}
	if waitingCount != streamCount || cipherCount > 1024 {
		t.Errorf("waiting_count=%d cipher_count=%d, expected %d and at most 1024", waitingCount, cipherCount, streamCount)
	}
}

// Each case ends or removes everything, and no input or timer may do more than stepSize of that.
func TestLongWorkProceedsInSteps(t *testing.T) {
	const count = 3*stepSize + 1
	for name, start := range map[string]func(n *network){
		"denial": func(n *network) {
			credentials := clientCredentials[0]
			cause := apierror.ToProto(apierror.New(apierror.PermissionDenied, "revoked"))
			cause.Index = 7
			denied := &wirev1.Denied{IdentityId: credentials.ID, KeyPrefix: token.KeyPrefix(credentials.PublicKey()), Error: cause}
			n.sendMessage(protocol.RouteFirst, &wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_Denied{Denied: denied}})
		},
		"lost ingress": func(n *network) { n.intercept = func(*testFrame) bool { return false } },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, Config{})
			for range count {
				n.clients[0].targets = nil
				n.connectQuickly()
			}
			start(n)
			countAll := func() int { return n.listener.openCount + n.listener.streams.Len() + n.listener.sessions.Len() }
			for end := n.now.Add(time.Hour); countAll() > 0; {
				if n.now = max(n.now, n.timers.Deadline()); n.now > end {
					t.Fatalf("remaining_count=%d after an hour", countAll())
				}
				before := countAll()
				if n.timers.FireNext(n.now); before-countAll() > stepSize {
					t.Fatalf("one timer changed count=%d entries, expected at most %d", before-countAll(), stepSize)
				}
			}
			if isDenied := errors.Is(n.accepted[0].Err(), apierror.PermissionDenied); isDenied != (name == "denial") {
				t.Errorf("error = %v", n.accepted[0].Err())
			}
		})
	}
}

func TestAuditListsEveryStreamDespiteChanges(t *testing.T) {
	const count = 2*protocol.MaxAuditSize + 10
	n := newNetwork(t, 1, Config{})
	var hosts []*hostEnd
	for range count {
		n.dial(DialOptions{})
	}
	n.run(time.Second)
	for _, accepted := range n.accepted {
		hosts = append(hosts, accepted.Side.(*hostEnd))
	}
	isListed := map[uint64]bool{}
	n.intercept = func(frame *testFrame) bool {
		message := &wirev1.CircuitMessage{}
		if frame.header.Kind == protocol.KindMessage && message.UnmarshalVT(frame.body) == nil {
			for _, circuit := range message.GetAudit().GetCircuits() {
				isListed[circuit.Sequence] = true
			}
		}
		return true
	}
	hosts[0].association.sendAudit(n.now)
	// Between two messages every third stream leaves, and others take their indexes.
	for index := 0; index < count; index += 3 {
		hosts[index].closeCircuit(n.now, errUnknownCircuit, time.Minute)
	}
	n.run(time.Millisecond)
	for index, host := range hosts {
		if index%3 != 0 && !isListed[host.sequence] {
			t.Fatalf("the audit lacks stream %d of %d", index, len(hosts))
		}
	}
}

func TestIdentitiesTakeTurnsAtAccept(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	queue := NewAcceptQueue(driver.New(driver.Config{IsEndpoint: true}), false)
	n.accept = queue.Offer
	for range 50 {
		n.dial(DialOptions{})
	}
	n.run(time.Second)
	n.dialFrom(n.clients[1], DialOptions{})
	n.run(time.Second)
	for index, expected := range []string{"scanner", "printer", "scanner"} {
		if name := must(queue.Accept()).PeerName(); name != expected {
			t.Errorf("accept %d has identity=%q, expected %q", index, name, expected)
		}
	}
}

// Closed streams count against no limit of the listener, and still wait for Accept.
func TestClosedStreamsLeaveBacklogForOthers(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	queue := NewAcceptQueue(driver.New(driver.Config{IsEndpoint: true}), false)
	var first *Stream
	n.accept = func(now clock.Instant, incoming *Stream) {
		queue.Offer(now, incoming)
		first = incoming
	}
	closed := n.dial(DialOptions{})
	n.run(time.Second)
	closed.Close(n.now)
	n.run(time.Second)
	for range maxAcceptBacklog {
		queue.Offer(n.now, first)
	}
	excess, other := n.dial(DialOptions{}), n.dialFrom(n.clients[1], DialOptions{})
	n.run(time.Second)
	if count := queue.conns.KeySize(ids.Identity(clientCredentials[0].ID)); !errors.Is(excess.endError, apierror.Overloaded) || !other.IsAccepted() {
		t.Errorf("queued_count=%d excess: %v, other: %v", count, excess.endError, other.endError)
	}
}

func TestLastAcknowledgmentCrossesDeadRoute(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	n.routes[protocol.RouteFirst].isDown[toHost] = true
	must(host.Write(n.now, []byte("reply")))
	host.Close(n.now)
	if n.run(time.Second); n.readAll(client.Stream) != "reply" || !host.HasEnded() || host.Err() != nil {
		t.Errorf("host_ended=%t error = %v, expected a complete stream", host.HasEnded(), host.Err())
	}
}

func TestHostWithDeferredRepliesLearnsRoundTrip(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	n.accept = func(now clock.Instant, incoming *Stream) {
		must(incoming.Write(now, []byte(n.readAll(incoming))))
		n.accepted = append(n.accepted, incoming)
	}
	n.intercept = func(frame *testFrame) bool {
		frame.header.RoundTrip = 4 * testRoundTrip
		return true
	}
	client, host := n.connect(DialOptions{EarlyData: []byte("request")})
	n.readAll(client.Stream)
	n.run(10 * time.Second)
	n.setRouteDown(protocol.RouteFirst, true)
	must(host.Write(n.now, []byte("push")))
	if elapsed := n.runUntil(time.Minute, client.IsReadable); elapsed > 170*time.Millisecond {
		t.Errorf("elapsed=%s, expected a repair after a round trip of %s", elapsed, testRoundTrip)
	}
}

func TestAuditOmitsDetachedStream(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	host.CloseWrite(n.now)
	n.run(time.Second)
	// The ingress still has the circuit, and must let it expire.
	n.sendClosed(protocol.RouteFirst, client.label.Sequence, errUnknownCircuit)
	frames := n.capture()
	if n.run(time.Minute); len(*frames) > 0 {
		t.Errorf("frame_count=%d, expected no audit", len(*frames))
	}
}
