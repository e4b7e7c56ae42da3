package link

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/machine"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// neighbor records the routed frames that it is sent, and answers probes unless it is silent.
type neighbor struct {
	protocol.Conn
	owner      *fixture
	link       *Link
	kinds      []protocol.Kind
	receivedAt clock.Instant
	// incarnation is the last byte of the one in its answers.
	incarnation byte
	isSilent    bool
	isClosed    bool
	// queueDelay adds to the round trip of a probe.
	queueDelay time.Duration
}

func (n *neighbor) LastReceived() clock.Instant { return n.receivedAt }
func (n *neighbor) Close()                      { n.isClosed = true }

func (n *neighbor) Send(_ protocol.Flow, frameType protocol.FrameType, _ protocol.Flags, frame, body []byte) {
	if frameType == protocol.FrameRouted {
		var header protocol.Header
		_, _ = header.Parse(slices.Concat(frame, body))
		n.kinds = append(n.kinds, header.Kind)
	} else if !n.isSilent {
		answer := slices.Concat(make([]byte, 16), frame[8:16])
		answer[7] = n.incarnation
		n.owner.Timers.Schedule(&clock.Timer{Fire: func(now clock.Instant) {
			n.receivedAt = now
			n.owner.Receive(now, n.link, protocol.FrameHeartbeat, 0, answer)
		}}, n.owner.now.Add(time.Millisecond+n.queueDelay))
	}
}

// fixture is router 2. It has links to the edge routers 1 and 3, and to the transit router 4.
type fixture struct {
	*Table
	now            clock.Instant
	neighbors      map[uint32]*neighbor
	deliveredCount int
	// states holds what the controllers were told.
	states []*wirev1.LinkState
}

func (f *fixture) HandleFrame(clock.Instant, protocol.Flags, *protocol.Header, []byte) {
	f.deliveredCount++
}

func (f *fixture) HandleLinkState(_ clock.Instant, state *wirev1.LinkState) {
	f.states = append(f.states, state)
}

func (f *fixture) HandleLinkDelay(now clock.Instant, state *wirev1.LinkState) {
	f.HandleLinkState(now, state)
}

func (f *fixture) HandleControllerAddresses([]string) {}

func (f *fixture) AllowsDirectLink(ids.Router, []byte) bool { return true }

func newFixture(t *testing.T, isTransit bool) *fixture {
	f := &fixture{now: 1, neighbors: map[uint32]*neighbor{}}
	f.Table = NewTable(&machine.Environment{Settings: machine.Settings{Self: 2, Logger: slog.New(slog.DiscardHandler)}}, f)
	config := &wirev1.RouterConfig{Transit: isTransit, Peers: []*wirev1.LinkPeer{{Id: 1}, {Id: 3}, {Id: 4, Transit: true}}}
	f.Configure(f.now, config)
	for _, peer := range config.Peers {
		added := &neighbor{owner: f}
		var err error
		if added.link, err = f.Add(f.now, ids.Router(peer.Id), nil, added); err != nil {
			t.Fatal(err)
		}
		f.neighbors[peer.Id] = added
	}
	f.runFor(time.Second)
	return f
}

func (f *fixture) runFor(duration time.Duration) {
	for end := f.now.Add(duration); f.Timers.Deadline() <= end; f.Timers.Advance(f.now) {
		f.now = max(f.now, f.Timers.Deadline())
	}
}

func TestForwardingFollowsThePathAndTheRoles(t *testing.T) {
	type outcome struct{ isForwarded, isDelivered, isReported, isClosed bool }
	for _, testCase := range []struct {
		name      string
		isTransit bool
		sender    uint32
		path      []uint32
		expected  outcome
	}{
		{"transit router forwards", true, 1, []uint32{1, 2, 3}, outcome{isForwarded: true}},
		{"last router delivers", false, 4, []uint32{1, 4, 2}, outcome{isDelivered: true}},
		{"edge router does not forward", false, 1, []uint32{1, 2, 3}, outcome{isReported: true}},
		{"missing link is reported", true, 1, []uint32{1, 2, 9}, outcome{isReported: true}},
		{"wrong previous hop closes the link", true, 1, []uint32{4, 2, 3}, outcome{isClosed: true}},
		{"path without this router closes the link", true, 1, []uint32{1, 3}, outcome{isClosed: true}},
		{"edge router cannot name another source", true, 1, []uint32{9, 1, 2, 3}, outcome{}},
	} {
		f := newFixture(t, testCase.isTransit)
		path, err := protocol.NewPath(testCase.path...)
		if err != nil {
			t.Fatal(err)
		}
		header, sender := protocol.Header{Path: path, Kind: protocol.KindMessage}, f.neighbors[testCase.sender]
		segment := protocol.Header{Path: path, Kind: protocol.KindSegment}
		if next, _ := f.TakeForwarding(sender.link, 0, segment.Append(nil)); (next != nil) != testCase.expected.isForwarded {
			t.Errorf("%s: TakeForwarding returned next=%v, expected is_forwarded=%t", testCase.name, next, testCase.expected.isForwarded)
		}
		f.Receive(f.now, sender.link, protocol.FrameRouted, 0, header.Append(nil))
		actual := outcome{len(f.neighbors[3].kinds) > 0, f.deliveredCount > 0, slices.Contains(sender.kinds, protocol.KindUnreachable), sender.isClosed}
		if actual != testCase.expected {
			t.Errorf("%s: outcome=%+v, expected %+v", testCase.name, actual, testCase.expected)
		}
	}
}

func TestConcurrentForwardingFollowsTheLinks(t *testing.T) {
	f := newFixture(t, true)
	path, _ := protocol.NewPath[uint32](1, 2, 4)
	check := func(step string, kind protocol.Kind, expected protocol.Conn) {
		t.Helper()
		header := protocol.Header{Path: path, Kind: kind}
		if next, _ := f.TakeForwarding(f.neighbors[1].link, 0, header.Append(nil)); next != expected {
			t.Errorf("%s: next=%p, expected %p", step, next, expected)
		}
	}
	check("an open waits for admission", protocol.KindOpen, nil)
	replacement := &neighbor{owner: f}
	replacement.link, _ = f.Add(f.now, 4, nil, replacement)
	check("new keys", protocol.KindSegment, replacement)
	peers := []*wirev1.LinkPeer{{Id: 1}, {Id: 4, Transit: true}}
	f.Configure(f.now, &wirev1.RouterConfig{Peers: peers})
	check("no longer a transit router", protocol.KindSegment, nil)
	f.Configure(f.now, &wirev1.RouterConfig{Transit: true, Peers: peers})
	check("a transit router again", protocol.KindSegment, replacement)
	replacement.isSilent = true
	f.runFor(1500 * time.Millisecond)
	check("the next link is down", protocol.KindSegment, nil)
}

func TestSilentPeerIsMarkedDownAndThenClosed(t *testing.T) {
	f := newFixture(t, true)
	silent := f.neighbors[4]
	silent.isSilent = true
	f.runFor(1500 * time.Millisecond)
	if silent.link.isUp || silent.isClosed || len(f.ListUp()) != 2 {
		t.Errorf("up=%v is_closed=%t, expected only the silent link to be down, and open", f.ListUp(), silent.isClosed)
	}
	f.runFor(2 * protocol.CloseTimeout)
	if !silent.isClosed || len(f.ListUp()) != 2 {
		t.Errorf("up=%v is_closed=%t, expected only the silent link to be closed", f.ListUp(), silent.isClosed)
	}
}

// A peer that hears nothing still sends probes.
func TestOnlyAnAnswerEndsASuspicion(t *testing.T) {
	f := newFixture(t, true)
	peer := f.neighbors[4]
	peer.isSilent = true
	for peer.link.isUp {
		f.runFor(f.Timers.Deadline().Sub(f.now))
	}
	f.Receive(f.now, peer.link, protocol.FrameHeartbeat, 0, make([]byte, heartbeatSize))
	if peer.link.isUp {
		t.Error("the link is up after a heartbeat that answers no probe")
	}
	peer.isSilent = false
	if f.runFor(time.Second); !peer.link.isUp {
		t.Error("the link is down although the peer answers")
	}
}

func TestNewConnectionTakesOverALink(t *testing.T) {
	for name, testCase := range map[string]struct {
		incarnation    byte
		expectedStates []bool
	}{"new keys": {0, nil}, "restarted peer": {1, []bool{false, true}}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, false)
			f.states = nil
			previous, next := f.neighbors[4], &neighbor{owner: f, incarnation: testCase.incarnation}
			var err error
			if next.link, err = f.Add(f.now, 4, nil, next); err != nil {
				t.Fatal(err)
			}
			path, _ := protocol.NewPath[uint32](4, 2)
			header := protocol.Header{Path: path, Kind: protocol.KindMessage}
			f.Receive(f.now, previous.link, protocol.FrameRouted, 0, header.Append(nil))
			header.Path = path.Reverse()
			if !f.Send(f.now, 0, &header, nil) || len(next.kinds) != 1 || f.deliveredCount != 1 || previous.isClosed {
				t.Errorf("sent_count=%d delivered_count=%d is_closed=%t, expected 1, 1 and false", len(next.kinds), f.deliveredCount, previous.isClosed)
			}
			f.runFor(protocol.CloseTimeout)
			f.Remove(f.now, previous.link)
			var states []bool
			for _, state := range f.states {
				states = append(states, state.Up)
			}
			if !slices.Equal(states, testCase.expectedStates) || !previous.isClosed || next.isClosed {
				t.Errorf("states=%v old_is_closed=%t new_is_closed=%t, expected %v, true and false", states, previous.isClosed, next.isClosed, testCase.expectedStates)
			}
		})
	}
}
