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

// announceRevocation has the controller, which has no feed, name identity as revoked at a new index.
func (c *judgingController) announceRevocation(identity uint32) {
	c.status.Index++
	c.status.Changes = &wirev1.Changes{RevocationIndex: c.status.Index, Identities: []uint32{identity}}
	_ = c.network.pool.Receive(c.network.now, c.session, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Status{Status: c.status}})
	c.status.Changes = nil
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
		open := &protocol.Header{Kind: protocol.KindOpen, Binding: 7, Identity: 5, Index: 1, Sequence: 1}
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
	judge := &judgingController{status: &wirev1.Status{Ready: true, Index: 1}, delay: time.Millisecond}
	e := startEgress(t, judge)
	open := &protocol.Header{Kind: protocol.KindOpen, Binding: 7, Identity: 5, Index: 1, Sequence: 1}
	bindListener := func() *terminator {
		e.terminators.Set(7, &terminator{presence: &wirev1.Presence{Binding: 7}})
		return e.terminators.Get(7)
	}
	if !e.admitSegment(e.now, bindListener(), 0, open, nil) {
		t.Fatal("the open before the revocation was held")
	}
	e.runFor(time.Second)
	bound := bindListener()
	judge.announceRevocation(5)
	if e.admitSegment(e.now, bound, 0, open, nil) {
		t.Error("an open from before the revocation passed without a check")
	}
}

// The host's identity becomes staff at index 2, after its bind.
func TestHostThatBecomesStaffNeedsASession(t *testing.T) {
	judge := &judgingController{status: &wirev1.Status{Ready: true, Index: 1}, delay: time.Millisecond, sessionRequired: []uint32{0}}
	e := startEgress(t, judge)
	conn := &hostConn{}
	bindAtFirstIndex := func() {
		presence := &wirev1.Presence{Binding: 7, ServiceId: 3, HostId: 5, HostKey: make([]byte, 32), Online: true}
		if err := e.Bind(e.now, NewHost(conn), "wms", presence, &wirev1.BindReply{Index: 1}); err != nil {
			t.Fatal(err)
		}
	}
	bindAtFirstIndex()
	judge.announceRevocation(5)
	e.runFor(3 * protocol.HeartbeatInterval)
	// A lagging controller answers the repeated bind.
	bindAtFirstIndex()
	if expiryMs := e.terminators.Get(7).sessionExpiryMs; expiryMs == 0 || conn.rebindCount != 1 {
		t.Errorf("session_expiry_ms=%d rebind_count=%d, expected an expiry and 1", expiryMs, conn.rebindCount)
	}
}

// Opens arrive without pause from a stale ingress. The last follows a grant, which may fall within the confirmation of any denial.
func TestDenialDoesNotCoverLaterOpen(t *testing.T) {
	const openInterval = 20 * time.Millisecond
	for grantDelay := openInterval; grantDelay < 2*protocol.HeartbeatInterval; grantDelay += openInterval {
		judge := &judgingController{status: &wirev1.Status{Ready: true, Index: 2, IsLeader: true}, delay: 2 * openInterval, denies: true}
		e, host := startEgress(t, judge), &countingHost{}
		bound := &terminator{presence: &wirev1.Presence{Binding: 7}, host: NewHost(host)}
		e.terminators.Set(7, bound)
		open := &protocol.Header{Kind: protocol.KindOpen, Binding: 7, Identity: 5, Index: 1}
		sendOpen := func() (hasPassed bool) {
			open.Sequence++
			return e.admitSegment(e.now, bound, 0, open, nil)
		}
		for grantAt := e.now.Add(grantDelay); e.now < grantAt; e.runFor(openInterval) {
			sendOpen()
		}
		entry := e.accesses.Values()[0]
		// Opens that never cease must not postpone a denial.
		if grantDelay > protocol.HeartbeatInterval && (entry.denial.GetLastSequence() == 0 || host.frameCount > 0) {
			t.Fatalf("grant_delay=%s: denial=%v frame_count=%d before the grant", grantDelay, entry.denial, host.frameCount)
		}
		judge.denies, judge.unannouncedCount = false, 1
		hasPassed := sendOpen()
		for range time.Second / time.Millisecond {
			if e.runFor(time.Millisecond); entry.denial != nil && protocol.IsCoveredByDenial(entry.denial, open.Index, open.Sequence) {
				t.Fatalf("grant_delay=%s: denial=%v covers sequence=%d, which has followed the grant", grantDelay, entry.denial, open.Sequence)
			}
		}
		if !hasPassed && host.frameCount == 0 {
			t.Fatalf("grant_delay=%s: the open after the grant has not reached the host", grantDelay)
		}
	}
}
