package endpoint

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

func TestUnreadStreamsLeaveMemoryForOthers(t *testing.T) {
	const limit, size = 8 << 20, 16 << 20
	forEachDirection(t, func(t *testing.T, sending direction) {
		n := newNetwork(t, 1, Config{MemoryLimit: limit})
		for range 500 {
			client, host := n.connectQuickly()
			(&application{writeLimit: math.MaxInt}).start(n, []*Stream{client.Stream, host}[sending])
		}
		n.run(time.Minute)
		if used := n.host.budget.Used(); used > limit*6/10 {
			t.Errorf("one identity holds %d of %d bytes", used, limit)
		}
		other := n.dialFrom(n.clients[1], DialOptions{})
		n.run(time.Second)
		ends := []*Stream{other.Stream, n.accepted[500]}
		(&application{writeLimit: size}).start(n, ends[sending])
		reader := (&application{readLimit: size, isReading: true}).start(n, ends[1-sending])
		if elapsed := n.runUntil(time.Minute, func() bool { return reader.isEOF }); elapsed > 3*time.Second {
			t.Errorf("another identity's transfer took %s", elapsed)
		}
	})
}

func TestWindowGrowsOnlyByReading(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, _ := n.connect(DialOptions{})
	(&application{writeLimit: math.MaxInt}).start(n, client.Stream)
	n.run(10 * time.Minute)
	if used := n.host.budget.Used(); used > 100<<10 || client.HasEnded() {
		t.Errorf("an unread stream holds %d bytes, error = %v", used, client.Err())
	}
}

func TestStreamLimitIsPerIdentity(t *testing.T) {
	n := newNetwork(t, 1, Config{StreamLimit: 2})
	first, _ := n.connect(DialOptions{})
	n.connect(DialOptions{})
	excess, other := n.dial(DialOptions{}), n.dialFrom(n.clients[1], DialOptions{})
	n.run(time.Second)
	if !excess.IsRefused() || !errors.Is(excess.endError, apierror.Overloaded) || !other.IsAccepted() {
		t.Errorf("excess: %v, other: %v", excess.endError, other.endError)
	}
	first.Close(n.now)
	n.run(time.Second)
	n.connect(DialOptions{})
}

func TestHandshakeFloodDelaysOnlyItsIdentity(t *testing.T) {
	var n *network
	n = newNetwork(t, 1, Config{Offload: func(work func(), done func(clock.Instant)) {
		work()
		n.schedule(10*time.Millisecond, func() { done(n.now) })
	}})
	for range 100 {
		n.logIn(n.clients[0], testServiceID)
		n.dial(DialOptions{})
	}
	other := n.dialFrom(n.clients[1], DialOptions{})
	if elapsed := n.runUntil(time.Minute, other.IsAccepted); elapsed > testRoundTrip+11*time.Millisecond {
		t.Errorf("elapsed=%s", elapsed)
	}
	if n.run(5 * time.Second); len(n.accepted) != 101 || n.listener.sessions.Len() != 101 {
		t.Errorf("accepted_count=%d session_count=%d, expected 101", len(n.accepted), n.listener.sessions.Len())
	}
}

func TestBurstOfOpensDelaysOnlyItsIdentity(t *testing.T) {
	const burstSize, turnDuration = 400, 10 * time.Millisecond
	var n *network
	n = newNetwork(t, 1, Config{AfterInput: func(run func(clock.Instant)) { n.schedule(turnDuration, func() { run(n.now) }) }})
	n.connect(DialOptions{})
	for range burstSize {
		n.dial(DialOptions{})
	}
	other := n.dialFrom(n.clients[1], DialOptions{})
	if elapsed := n.runUntil(time.Minute, other.IsAccepted); elapsed > testRoundTrip+turnDuration+time.Millisecond || len(n.accepted) == burstSize+2 {
		t.Errorf("another identity's dial took %s, behind accepted_count=%d", elapsed, len(n.accepted))
	}
	if n.run(time.Second); len(n.accepted) != burstSize+2 {
		t.Errorf("accepted_count=%d, expected %d", len(n.accepted), burstSize+2)
	}
}

func TestDrainKeepsStreams(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	n.listener.Drain(n.now)
	refused := n.dial(DialOptions{})
	client.openCircuit()
	must(client.Write(n.now, []byte("resumed")))
	if n.run(time.Second); !refused.IsRefused() || n.readAll(host) != "resumed" || n.isDrained {
		t.Errorf("is_refused=%t is_drained=%t error = %v", refused.IsRefused(), n.isDrained, client.Err())
	}
	client.Close(n.now)
	if n.run(time.Second); !n.isDrained {
		t.Error("the listener did not report its last stream's end")
	}
}

func TestStreamsToOnePeerTakeTurns(t *testing.T) {
	const streamCount, size = 1000, 40 << 10
	n := newNetwork(t, 1, Config{})
	var readers []*application
	for range streamCount {
		client, _ := n.connectQuickly()
		readers = append(readers, (&application{readLimit: size, isReading: true}).start(n, client.Stream))
	}
	interactive, interactiveHost := n.connectQuickly()
	frames := n.capture()
	for _, host := range n.accepted[:streamCount] {
		(&application{writeLimit: size}).start(n, host)
	}
	n.run(time.Millisecond)
	if sent := countData(*frames, toClient); sent > 8<<20 {
		t.Errorf("%d bytes are in flight", sent)
	}
	n.intercept = nil
	must(interactiveHost.Write(n.now, []byte("prompt")))
	if elapsed := n.runUntil(time.Second, interactive.IsReadable); elapsed > testRoundTrip/2 {
		t.Errorf("a small message took %s", elapsed)
	}
	n.run(time.Second)
	for index, reader := range readers {
		if !reader.isEOF {
			t.Fatalf("stream %d has read %d of %d bytes", index, reader.readOffset, size)
		}
	}
}
