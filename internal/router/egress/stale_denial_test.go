package egress

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/router/machine"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// judgingController answers every check after delay, from the state at its status's index.
type judgingController struct {
	protocol.Conn
	network *judgedEgress
	session *controllers.Session
	status  *wirev1.Status
	delay   time.Duration
	denies  bool
	// unannouncedCount is the number of applied entries after status.Index.
	unannouncedCount uint64
	// sessionRequired is that of each RevalidateReply.
	sessionRequired []uint32
}

func (c *judgingController) LastReceived() clock.Instant { return c.network.now }

func (c *judgingController) SendMessage(_ protocol.Flow, _ protocol.Flags, message protocol.Message) {
	request := message.(*wirev1.RouterMessage)
	reply := &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Status{Status: c.status}}
	if request.GetRevalidate() != nil {
		verdict := &wirev1.RevalidateReply{Index: c.status.Index + c.unannouncedCount, SessionRequired: c.sessionRequired}
		if c.denies {
			verdict.Denied = []uint32{0}
		}
		reply = &wirev1.ControllerMessage{RequestId: request.RequestId, Body: &wirev1.ControllerMessage_Revalidate{Revalidate: verdict}}
	}
	if request.GetReadIndex() != nil {
		read := &wirev1.ReadIndexReply{Index: c.status.Index + c.unannouncedCount, IsConfirmed: c.status.IsLeader}
		reply = &wirev1.ControllerMessage{RequestId: request.RequestId, Body: &wirev1.ControllerMessage_ReadIndex{ReadIndex: read}}
	}
	deliver := func(now clock.Instant) { _ = c.network.pool.Receive(now, c.session, reply) }
	c.network.Timers.Schedule(&clock.Timer{Fire: deliver}, c.network.now.Add(c.delay))
}

// judgedEgress is an Egress, and the rest of a router that ignores its pool.
type judgedEgress struct {
	*Egress
	now clock.Instant
}

func (*judgedEgress) ReportPresence(clock.Instant, *controllers.Session)         {}
func (*judgedEgress) HandleConfig(clock.Instant, *wirev1.RouterConfig, bool)     {}
func (*judgedEgress) HandleAvailability(clock.Instant)                           {}
func (*judgedEgress) HandleRevoke(clock.Instant, ids.Controller, *wirev1.Revoke) {}
func (*judgedEgress) ExportCache(*wirev1.SavedCache)                             {}
func (*judgedEgress) RestoreCache(clock.Instant, *wirev1.SavedCache)             {}
func (*judgedEgress) HandleRemoval(clock.Instant)                                {}
func (*judgedEgress) NewHeartbeat(clock.Instant) *wirev1.Heartbeat               { return &wirev1.Heartbeat{} }

func (e *judgedEgress) runFor(duration time.Duration) {
	end := e.now.Add(duration)
	for ; e.Timers.Deadline() <= end; e.Timers.Advance(e.now) {
		e.now = max(e.now, e.Timers.Deadline())
	}
	e.now = end
}

// A compromised ingress labels each segment of a revoked access with a greater index than the last.
func TestRisingIndexDoesNotPostponeDenial(t *testing.T) {
	e := startEgress(t, &judgingController{status: &wirev1.Status{Ready: true, Index: 2}, delay: time.Millisecond, denies: true})
	host := &countingHost{}
	bound := &terminator{presence: &wirev1.Presence{Binding: 7}, host: NewHost(host)}
	e.terminators.Set(7, bound)
	header := &protocol.Header{Kind: protocol.KindSegment, Binding: 7, Identity: 5, Index: 100}
	sendFor := func(duration time.Duration) {
		for end := e.now.Add(duration); e.now < end; e.runFor(protocol.HeartbeatInterval / 2) {
			header.Index++
			e.HandleFrame(e.now, 0, header, nil)
		}
	}
	sendFor(5 * time.Second)
	earlyCount := host.frameCount
	sendFor(20 * time.Second)
	if count := host.frameCount - earlyCount; count > 0 || earlyCount == 0 {
		t.Errorf("the host got %d frames in the first 5 s and %d later, expected some and none", earlyCount, count)
	}
}

func startEgress(t *testing.T, judges ...*judgingController) *judgedEgress {
	environment := &machine.Environment{Settings: machine.Settings{Random: rand.New(rand.NewPCG(1, 2)), Logger: slog.New(slog.DiscardHandler), Clock: clock.System{}}}
	state, err := controllers.LoadStateStore("", &pki.Credentials{})
	if err != nil {
		t.Fatal(err)
	}
	e := &judgedEgress{now: 1}
	e.Egress = New(e.now, environment, controllers.NewPool(e.now, environment, state, e), nil)
	for index, controller := range judges {
		controller.network = e
		if controller.session, err = e.pool.Add(e.now, ids.Controller(index+1), nil, controller); err != nil {
			t.Fatal(err)
		}
	}
	e.runFor(100 * time.Millisecond)
	return e
}

// Access was granted at index 1 and deleted at index 2, which is all that the near follower has applied.
func TestOnlyTheLeaderDeniesARecentOpen(t *testing.T) {
	for _, isGrantedAgain := range []bool{true, false} {
		follower := &judgingController{status: &wirev1.Status{Ready: true, Index: 2}, delay: time.Millisecond, denies: true}
		leader := &judgingController{status: &wirev1.Status{Ready: true, Index: 2, IsLeader: true}, delay: 70 * time.Millisecond, denies: !isGrantedAgain}
		e := startEgress(t, follower, leader)

		bound := &terminator{presence: &wirev1.Presence{Binding: 7}}
		e.terminators.Set(7, bound)
		// The header has no path, so a denial sends no frame.
		open := &protocol.Header{Kind: protocol.KindOpen, Binding: 7, Identity: 5, Index: 1}
		if !e.admitSegment(e.now, bound, 0, open, nil) {
			t.Fatal("the first open was held")
		}
		e.runFor(protocol.ReportInterval + 200*time.Millisecond)
		if entry := e.accesses.Values()[0]; (entry.denial == nil) != isGrantedAgain || entry.isHeld {
			t.Errorf("is_granted_again=%t: denial=%v is_held=%t", isGrantedAgain, entry.denial, entry.isHeld)
		}
	}
}

// hostConn counts the requests to bind again.
type hostConn struct {
	protocol.Conn
	rebindCount int
}

func (*hostConn) Send(protocol.Flow, protocol.FrameType, protocol.Flags, []byte, []byte) {}

func (c *hostConn) SendMessage(_ protocol.Flow, _ protocol.Flags, message protocol.Message) {
	if message.(*wirev1.EdgeMessage).GetRebind() != nil {
		c.rebindCount++
	}
}

// The service's addresses changed at index 2.
func TestHostRepeatsBindThatALaggingControllerAnswered(t *testing.T) {
	for bindIndex, expectedCount := range map[uint64]int{1: 1, 2: 0} {
		changes := &wirev1.Changes{RevocationIndex: 2, Services: []uint32{3}}
		e := startEgress(t, &judgingController{status: &wirev1.Status{Ready: true, Index: 2, Changes: changes}, delay: time.Millisecond})
		conn := &hostConn{}
		presence := &wirev1.Presence{Binding: 7, ServiceId: 3, HostId: 5, HostKey: make([]byte, 32), Online: true}
		e.runFor(2 * protocol.HeartbeatInterval)
		if err := e.Bind(e.now, NewHost(conn), "wms", presence, &wirev1.BindReply{Index: bindIndex}); err != nil {
			t.Fatal(err)
		}
		e.runFor(3 * protocol.HeartbeatInterval)
		if conn.rebindCount != expectedCount {
			t.Errorf("bind_index=%d: rebind_count=%d, expected %d", bindIndex, conn.rebindCount, expectedCount)
		}
	}
}

// Identity 5 loses a permission at index 2, while its access belongs to an earlier bind of the listener.
func TestAccessOfAnEarlierBindIsCheckedAfterARevocation(t *testing.T) {
	e := startEgress(t, &judgingController{status: &wirev1.Status{Ready: true, Index: 1}, delay: time.Millisecond})
	open := &protocol.Header{Kind: protocol.KindOpen, Binding: 7, Identity: 5, Index: 1}
	bindListener := func() *terminator {
		e.terminators.Set(7, &terminator{presence: &wirev1.Presence{Binding: 7}})
		return e.terminators.Get(7)
	}
	if !e.admitSegment(e.now, bindListener(), 0, open, nil) {
		t.Fatal("the open before the revocation was held")
	}
	e.runFor(time.Second)
	bound := bindListener()
	e.HandleChanges(e.now, &wirev1.Changes{RevocationIndex: 2, Identities: []uint32{5}})
	if e.admitSegment(e.now, bound, 0, open, nil) {
		t.Error("an open from before the revocation passed without a check")
	}
}

// The host's identity becomes staff at index 2, after its bind.
func TestHostThatBecomesStaffNeedsASession(t *testing.T) {
	e := startEgress(t, &judgingController{status: &wirev1.Status{Ready: true, Index: 2}, delay: time.Millisecond, sessionRequired: []uint32{0}})
	conn := &hostConn{}
	bindAtFirstIndex := func() {
		presence := &wirev1.Presence{Binding: 7, ServiceId: 3, HostId: 5, HostKey: make([]byte, 32), Online: true}
		if err := e.Bind(e.now, NewHost(conn), "wms", presence, &wirev1.BindReply{Index: 1}); err != nil {
			t.Fatal(err)
		}
	}
	bindAtFirstIndex()
	e.HandleChanges(e.now, &wirev1.Changes{RevocationIndex: 2, Identities: []uint32{5}})
	e.runFor(3 * protocol.HeartbeatInterval)
	// A lagging controller answers the repeated bind.
	bindAtFirstIndex()
	if expiryMs := e.terminators.Get(7).sessionExpiryMs; expiryMs == 0 || conn.rebindCount != 1 {
		t.Errorf("session_expiry_ms=%d rebind_count=%d, expected an expiry and 1", expiryMs, conn.rebindCount)
	}
}

func TestDenialOfAHostOverridesAnOlderAllow(t *testing.T) {
	e := startEgress(t)
	presence := &wirev1.Presence{Binding: 7, HostId: 5, HostKey: make([]byte, 32), ServiceId: 3}
	presence.HostKey[0] = 1
	denied, next := &terminator{presence: presence}, &terminator{presence: presence}
	denied.own.binding, next.own.binding = 7, 8
	e.recordHostDenial(e.now, denied, controllers.Denial{Index: 10})
	for allowedIndex, expected := range map[uint64]bool{9: true, 10: false} {
		for _, bound := range []*terminator{denied, next} {
			if _, isDenied := e.pool.Denials.Find(bound.describeHost(), allowedIndex); isDenied != expected {
				t.Errorf("binding=%d allowed_index=%d: is_denied=%t, expected %t", bound.own.binding, allowedIndex, isDenied, expected)
			}
		}
	}
}

// The second open follows a grant that was acknowledged while the denial of the first was being confirmed.
func TestDenialDoesNotCoverLaterOpen(t *testing.T) {
	for _, isGrantedAgain := range []bool{true, false} {
		judge := &judgingController{status: &wirev1.Status{Ready: true, Index: 2, IsLeader: true}, delay: 40 * time.Millisecond, denies: true}
		e, host := startEgress(t, judge), &countingHost{}
		bound := &terminator{presence: &wirev1.Presence{Binding: 7}, host: NewHost(host)}
		e.terminators.Set(7, bound)
		open := &protocol.Header{Kind: protocol.KindOpen, Binding: 7, Identity: 5, Index: 1}
		e.admitSegment(e.now, bound, 0, open, nil)
		entry := e.accesses.Values()[0]
		for !entry.isHeld {
			e.runFor(time.Millisecond)
		}
		e.runFor(judge.delay * 3 / 2)
		if isGrantedAgain {
			judge.denies, judge.unannouncedCount = false, 1
		}
		// Opens that never cease must not postpone a denial for good.
		for end := e.now.Add(2 * protocol.HeartbeatInterval); e.now < end && entry.denial == nil; e.runFor(judge.delay / 2) {
			e.admitSegment(e.now, bound, 0, open, nil)
		}
		if (entry.denial == nil) != isGrantedAgain || (host.frameCount > 0) != isGrantedAgain {
			t.Errorf("is_granted_again=%t: denial=%v frame_count=%d", isGrantedAgain, entry.denial, host.frameCount)
		}
	}
}
