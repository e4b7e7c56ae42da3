package controllers

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/machine"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const testRegion = "east"

// fakeController is a connection whose controller answers after delay, unless it is silent.
type fakeController struct {
	world       *world
	session     *Session
	status      *wirev1.Status
	delay       time.Duration
	isSilent    bool
	answer      func(*wirev1.RouterMessage) *wirev1.ControllerMessage
	lookupCount int
	// hasQuorum confirms its reads, of which it has received readCount. isV041 refuses them.
	hasQuorum, isV041 bool
	readCount         int
	lastReceived      clock.Instant
}

func (c *fakeController) Send(protocol.Flow, protocol.FrameType, protocol.Flags, []byte, []byte) {}
func (c *fakeController) DropFlow(protocol.Flow)                                                 {}
func (c *fakeController) Close()                                                                 {}
func (c *fakeController) LastReceived() clock.Instant                                            { return c.lastReceived }

func (c *fakeController) SendMessage(_ protocol.Flow, _ protocol.Flags, message protocol.Message) {
	request := message.(*wirev1.RouterMessage).CloneVT()
	if request.GetLookup() != nil {
		c.lookupCount++
	}
	c.world.runAfter(c.delay, func() {
		switch {
		case request.GetHello() != nil:
			c.sendStatus()
		case request.RequestId == 0:
		case request.GetReadIndex() != nil:
			c.answerRead(request.RequestId)
		case c.answer != nil && request.GetHeartbeat() == nil:
			reply := c.answer(request)
			reply.RequestId = request.RequestId
			c.deliver(reply)
		default:
			c.deliver(&wirev1.ControllerMessage{RequestId: request.RequestId, Body: &wirev1.ControllerMessage_Lookup{Lookup: &wirev1.LookupReply{Index: c.status.Index}}})
		}
	})
}

func (c *fakeController) answerRead(requestID uint64) {
	c.readCount++
	reply := &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_ReadIndex{ReadIndex: &wirev1.ReadIndexReply{Index: c.status.Index, IsConfirmed: c.hasQuorum}}}
	if c.isV041 {
		reply = NewErrorReply(apierror.ToProto(apierror.InvalidArgument))
	}
	reply.RequestId = requestID
	c.deliver(reply)
}

func (c *fakeController) deliver(message *wirev1.ControllerMessage) {
	if !c.isSilent {
		c.lastReceived = c.world.now
		_ = c.world.pool.Receive(c.world.now, c.session, message)
	}
}

func (c *fakeController) sendStatus() {
	c.deliver(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Status{Status: c.status.CloneVT()}})
	c.status.Changes = nil
	c.world.runAfter(protocol.StatusInterval, c.sendStatus)
}

func (c *fakeController) refuseAll(code apierror.Code) {
	c.answer = func(*wirev1.RouterMessage) *wirev1.ControllerMessage {
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Error{Error: apierror.ToProto(apierror.New(code, "refused").WithIndex(c.status.Index))}}
	}
}

// world is one Pool and its Handler. Controllers 0 and 1 are near, and 2 is in another region.
type world struct {
	machine.Environment
	now         clock.Instant
	pool        *Pool
	controllers []*fakeController
	changeCount int
	blocked     []ids.Identity
	// availabilityCount counts the calls of HandleAvailability, and slowLinks is from the last.
	availabilityCount int
	slowLinks         []uint64
}

func (w *world) ReportPresence(clock.Instant, *Session)                     {}
func (w *world) HandleConfig(clock.Instant, *wirev1.RouterConfig, bool)     {}
func (w *world) HandleRevoke(clock.Instant, ids.Controller, *wirev1.Revoke) {}
func (w *world) HandleBlockEnd(clock.Instant, ids.Identity)                 {}
func (w *world) ExportCache(*wirev1.SavedCache)                             {}
func (w *world) RestoreCache(clock.Instant, *wirev1.SavedCache)             {}
func (w *world) HandleRemoval(clock.Instant)                                {}
func (w *world) NewHeartbeat(clock.Instant) *wirev1.Heartbeat               { return &wirev1.Heartbeat{} }
func (w *world) HandleBlock(_ clock.Instant, identity ids.Identity) {
	w.blocked = append(w.blocked, identity)
}
func (w *world) HandleAvailability(clock.Instant) {
	w.availabilityCount++
	w.slowLinks = w.pool.ListSlowLinks()
}
func (w *world) HandleChanges(_ clock.Instant, changes *wirev1.Changes) {
	w.changeCount += len(changes.Identities)
}

func newWorld(t *testing.T) *world {
	w := &world{Environment: machine.Environment{Settings: machine.Settings{Random: rand.New(rand.NewPCG(1, 2)), Logger: slog.New(slog.DiscardHandler), Clock: clock.System{}}}, now: 1}
	state, err := LoadStateStore("", &pki.Credentials{})
	if err != nil {
		t.Fatal(err)
	}
	state.AcceptConfig(&wirev1.RouterConfig{Region: testRegion, Controllers: []*wirev1.ControllerInfo{{Id: 1}, {Id: 2}, {Id: 3}}})
	w.pool = NewPool(w.now, &w.Environment, state, w)
	for index, region := range []string{testRegion, testRegion, "west"} {
		added := &fakeController{world: w, delay: 3 * time.Millisecond, status: &wirev1.Status{Ready: true, Index: 10, CanDial: true, CanLogin: true, Region: region}}
		if region != testRegion {
			added.delay = 70 * time.Millisecond
		}
		if added.session, err = w.pool.Add(w.now, ids.Controller(index+1), nil, added); err != nil {
			t.Fatal(err)
		}
		added.session.preference = uint64(index)
		w.controllers = append(w.controllers, added)
	}
	w.runFor(3*time.Second + 200*time.Millisecond)
	return w
}

func (w *world) runAfter(delay time.Duration, run func()) {
	w.Timers.Schedule(&clock.Timer{Fire: func(clock.Instant) { run() }}, w.now.Add(delay))
}

func (w *world) runFor(duration time.Duration) {
	end := w.now.Add(duration)
	for w.Timers.Deadline() <= end {
		w.now = max(w.now, w.Timers.Deadline())
		w.Timers.Advance(w.now)
	}
	w.now = end
}

func newLookup() *wirev1.RouterMessage {
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Lookup{Lookup: &wirev1.LookupRequest{}}}
}

func (w *world) callLookup() (reply *wirev1.ControllerMessage, elapsed time.Duration) {
	startedAt := w.now
	w.pool.Call(w.now, Call{Need: NeedDial, Device: &wirev1.Device{IdentityId: 1}, Request: newLookup(), Finish: func(now clock.Instant, answer *wirev1.ControllerMessage) {
		reply = answer
		elapsed = now.Sub(startedAt)
	}})
	for reply == nil {
		w.runFor(time.Millisecond)
	}
	return reply, elapsed
}

func TestSilentRegionCostsOneHedge(t *testing.T) {
	w := newWorld(t)
	w.controllers[0].isSilent = true
	w.controllers[1].isSilent = true
	for _, limit := range []time.Duration{100 * time.Millisecond, 71 * time.Millisecond} {
		if reply, elapsed := w.callLookup(); reply.GetLookup() == nil || elapsed > limit {
			t.Errorf("reply=%v after %s, expected an answer within %s", reply, elapsed, limit)
		}
	}
}

func TestFollowersDenialIsNotFinal(t *testing.T) {
	w := newWorldOfV041(t)
	w.controllers[2].status.IsLeader = true
	w.runFor(time.Second)
	w.controllers[0].refuseAll(apierror.PermissionDenied)
	if reply, _ := w.callLookup(); reply.GetLookup() == nil || w.controllers[1].lookupCount != 0 {
		t.Errorf("reply=%v, expected the leader's answer and no request to a follower at the same index", reply)
	}
}

// pauseLeader makes controller 2 the leader, which then sends nothing for duration.
func (w *world) pauseLeader(duration time.Duration) {
	leader := w.controllers[2]
	leader.status.IsLeader = true
	w.runFor(time.Second)
	leader.isSilent = true
	leader.delay = duration
	w.runAfter(duration, func() { leader.isSilent = false })
}

func TestFollowersDenialWaitsForLeaderUntilItIsSuspect(t *testing.T) {
	for pause, isAllowed := range map[time.Duration]bool{400 * time.Millisecond: true, time.Minute: false} {
		w := newWorldOfV041(t)
		w.pauseLeader(pause)
		w.controllers[0].refuseAll(apierror.PermissionDenied)
		reply, elapsed := w.callLookup()
		if (reply.GetLookup() != nil) != isAllowed || IsDenial(reply.GetError()) == isAllowed || elapsed > time.Second {
			t.Errorf("pause=%s: reply=%v after %s, expected isAllowed=%t within 1s", pause, reply, elapsed, isAllowed)
		}
	}
}

func TestFollowersVerdictOnHeldFramesWaitsForLeaderUntilItIsSuspect(t *testing.T) {
	for pause, expectedIndex := range map[time.Duration]uint64{400 * time.Millisecond: 11, time.Minute: 10} {
		w := newWorldOfV041(t)
		w.pauseLeader(pause)
		verdicts := []*wirev1.RevalidateReply{{Index: 10, Denied: []uint32{0}}, {Index: 10, Denied: []uint32{0}}, {Index: 11}}
		for index, controller := range w.controllers {
			controller.answer = func(*wirev1.RouterMessage) *wirev1.ControllerMessage {
				return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Revalidate{Revalidate: verdicts[index]}}
			}
		}
		var reply *wirev1.ControllerMessage
		w.pool.Call(w.now, Call{
			IsAwaited: true, Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Revalidate{Revalidate: &wirev1.RevalidateRequest{}}},
			Finish: func(_ clock.Instant, answer *wirev1.ControllerMessage) { reply = answer },
		})
		w.runFor(time.Second)
		if reply.GetRevalidate().GetIndex() != expectedIndex {
			t.Errorf("pause=%s: reply=%v, expected the verdict at index %d", pause, reply, expectedIndex)
		}
	}
}

func TestControllerThatIsBehindIsAvoidedAndLosesOwnership(t *testing.T) {
	w := newWorld(t)
	for _, controller := range w.controllers {
		controller.status.AgeMs = 60_000
	}
	w.controllers[2].status.Index++
	w.runFor(5 * time.Second)
	owner, _ := w.pool.SelectOwner(w.now, w.controllers[0].session)
	if reply, _ := w.callLookup(); reply.GetLookup().GetIndex() != 11 || owner != w.controllers[2].session {
		t.Errorf("reply=%v owner=%d, expected both from controller 3 at index 11", reply, owner.ID())
	}
}

func TestSlowCallBlocksNoOtherCall(t *testing.T) {
	w := newWorld(t)
	w.controllers[1].isSilent = true
	w.controllers[2].isSilent = true
	w.runFor(2 * time.Second)
	w.controllers[0].delay = 3 * time.Second
	w.pool.Call(w.now, Call{Request: newLookup(), Finish: func(clock.Instant, *wirev1.ControllerMessage) {}})
	w.controllers[0].delay = 3 * time.Millisecond
	for range 20 {
		w.runFor(100 * time.Millisecond)
		if reply, elapsed := w.callLookup(); reply.GetLookup() == nil || elapsed > 3*time.Millisecond {
			t.Fatalf("reply=%v after %s, expected an answer after one round trip", reply, elapsed)
		}
	}
}

func TestFailuresAreNotMultiplied(t *testing.T) {
	const callCount = 1000
	w := newWorld(t)
	for _, controller := range w.controllers {
		controller.refuseAll(apierror.NoTerminator)
	}
	for range callCount {
		w.callLookup()
	}
	if total := w.controllers[0].lookupCount + w.controllers[1].lookupCount + w.controllers[2].lookupCount; total > callCount*(1+retryRatio)+maxRetryBudget {
		t.Errorf("request_count=%d for %d calls, expected at most a tenth more", total, callCount)
	}
}

func TestCallFailsAtOnceAfterAllControllersAreGone(t *testing.T) {
	w := newWorld(t)
	for _, controller := range w.controllers {
		controller.isSilent = true
	}
	w.runFor(4 * time.Second)
	if reply, elapsed := w.callLookup(); apierror.Code(reply.GetError().GetCode()) != apierror.Unavailable || elapsed > 0 {
		t.Errorf("reply=%v after %s, expected UNAVAILABLE at once", reply, elapsed)
	}
}

func TestOutdatedAnswerIsAskedForAgainWhenAnInformedControllerReturns(t *testing.T) {
	w := newWorld(t)
	informed := w.controllers[2]
	informed.status.Index = 11
	informed.status.Changes = &wirev1.Changes{RevocationIndex: 11, Identities: []uint32{7}}
	w.controllers[0].status.AgeMs = 60_000
	w.controllers[1].status.AgeMs = 60_000
	w.runFor(protocol.StatusInterval)
	informed.isSilent = true
	w.runFor(2 * time.Second)
	var indexes []uint64
	NewBatcher(w.pool, BatchOptions[int]{
		MaxSize: 1, IsLive: func(int) bool { return true }, NewRequest: func([]int) *wirev1.RouterMessage { return newLookup() },
		HandleReply: func(_ clock.Instant, _ []int, _ *wirev1.RouterMessage, reply *wirev1.ControllerMessage) uint64 {
			indexes = append(indexes, reply.GetLookup().GetIndex())
			return reply.GetLookup().GetIndex()
		},
	}).Add(1, w.now)
	w.runFor(2 * time.Second)
	informed.isSilent = false
	w.runFor(10 * time.Second)
	if !slices.Equal(indexes, []uint64{10, 11}) {
		t.Errorf("answers at indexes %v, expected [10 11]", indexes)
	}
}

func TestChangeIsHandledOnce(t *testing.T) {
	w := newWorld(t)
	for _, controller := range w.controllers {
		controller.status.Index = 11
		controller.status.Changes = &wirev1.Changes{RevocationIndex: 11, Identities: []uint32{7}}
	}
	w.runFor(time.Second)
	if w.changeCount != 1 {
		t.Errorf("change_count=%d, expected 1", w.changeCount)
	}
}

func TestBlockFromMinorityIsEnforcedUnlessMajorityRefusesIt(t *testing.T) {
	for _, isRefused := range []bool{false, true} {
		w := newWorld(t)
		list := &wirev1.BlockList{Blocks: []*wirev1.RelayedBlock{{IdentityId: 7, SignedBlock: []byte{1}}}}
		for index, controller := range w.controllers {
			controller.answer = func(*wirev1.RouterMessage) *wirev1.ControllerMessage {
				if isRefused && index < 2 {
					return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Blocks{Blocks: &wirev1.BlockList{}}}
				}
				return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Blocks{Blocks: list}}
			}
		}
		w.controllers[2].status.AgeMs = 60_000
		w.runFor(time.Second)
		w.controllers[2].deliver(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Blocks{Blocks: list}})
		w.runFor(100 * time.Millisecond)
		if w.pool.IsBlocked(7) == isRefused || (len(w.blocked) == 0) != isRefused {
			t.Errorf("refused=%t: blocked=%t, handled blocks=%v", isRefused, w.pool.IsBlocked(7), w.blocked)
		}
	}
}

func TestCallAvoidsAControllerThatIsWarmingUp(t *testing.T) {
	w := newWorld(t)
	w.controllers[0].status.IsWarmingUp = true
	w.controllers[1].status.IsWarmingUp = true
	w.runFor(time.Second)
	if w.callLookup(); w.controllers[2].lookupCount != 1 || w.controllers[0].lookupCount+w.controllers[1].lookupCount != 0 {
		t.Error("expected only the distant controller with a complete view to be asked")
	}
}

func TestPastCongestionDoesNotHideADeath(t *testing.T) {
	w := newWorld(t)
	congested := w.controllers[0]
	for range 20 {
		congested.session.detector.Latency.Observe(4 * time.Second)
	}
	w.runFor(15 * time.Second)
	congested.isSilent = true
	if w.runFor(2 * time.Second); congested.session.IsResponsive() {
		t.Errorf("the controller is responsive after 2s of silence: timeout=%s", congested.session.detector.Timeout(w.now))
	}
}

// The controllers' statuses have different phases, so the owner may be the last to announce its renewed lease.
func TestReturnOfQuorumMovesNoCircuits(t *testing.T) {
	for delay, expectedIndex := range map[time.Duration]int{protocol.StatusInterval: 0, time.Minute: 1} {
		for phase := time.Duration(0); phase < protocol.HeartbeatInterval; phase += 100 * time.Millisecond {
			w := newWorld(t)
			for _, controller := range w.controllers {
				controller.status.AgeMs = 60_000
			}
			w.runFor(5*time.Second + phase)
			w.controllers[1].status.AgeMs = 0
			w.controllers[1].sendStatus()
			w.runAfter(delay, func() { w.controllers[0].status.AgeMs = 0 })
			owner := w.controllers[0].session
			for end := w.now.Add(maxIndexLag); w.now < end; {
				w.runFor(50 * time.Millisecond)
				owner, _ = w.pool.SelectOwner(w.now, owner)
			}
			if owner != w.controllers[expectedIndex].session {
				t.Errorf("delay=%s phase=%s: owner=%d, expected %d", delay, phase, owner.ID(), expectedIndex+1)
			}
		}
	}
}

func TestRemovalEndsWhenAnInformedControllerAcceptsTheRouter(t *testing.T) {
	w := newWorld(t)
	refusal := apierror.New(apierror.Unauthenticated, "refused").WithIndex(11)
	w.controllers[0].deliver(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Error{Error: apierror.ToProto(refusal)}})
	// The configuration's index is that of the last change of a router, and so less than both.
	config := &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Config{Config: w.pool.Config()}}
	for _, index := range []uint64{10, 11} {
		w.controllers[1].status.Index = index
		w.controllers[1].sendStatus()
		w.controllers[1].deliver(config)
		if expected := index < refusal.Index; w.pool.IsRemoved() != expected {
			t.Errorf("after a configuration from a controller at index=%d: is_removed=%t, expected %t", index, !expected, expected)
		}
	}
}

func TestBlockCoversNewerIdentitiesByName(t *testing.T) {
	w := newWorld(t)
	list := &wirev1.BlockList{Blocks: []*wirev1.RelayedBlock{
		{SignedBlock: []byte{1}, LastIdentityId: 5, IdentityId: uint32(ids.UnresolvedIdentity), Name: "scanner"},
		{SignedBlock: []byte{2}, LastIdentityId: 5, IdentityId: 2, PersonName: "bob"},
	}}
	for _, controller := range w.controllers {
		controller.answer = func(*wirev1.RouterMessage) *wirev1.ControllerMessage {
			return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Blocks{Blocks: list}}
		}
	}
	expectBlocked := func(expected ...ids.Identity) {
		t.Helper()
		for identity := range ids.Identity(12) {
			if w.pool.IsBlocked(identity) != slices.Contains(expected, identity) {
				t.Errorf("identity=%d: blocked=%t, expected only %v", identity, w.pool.IsBlocked(identity), expected)
			}
		}
	}
	w.pool.AddIdentity(w.now, 4, "bob+not-staff")
	w.pool.AddIdentity(w.now, 6, "scanner")
	w.pool.AddIdentity(w.now, 7, "scanner+2")
	w.controllers[0].deliver(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Blocks{Blocks: list}})
	w.runFor(time.Second)
	w.pool.AddIdentity(w.now, 8, "bob+phone")
	w.pool.AddIdentity(w.now, 9, "bobby")
	expectBlocked(2, 6, 8)
	list = &wirev1.BlockList{}
	w.controllers[0].status.Index++
	w.runFor(time.Second)
	expectBlocked()
}
