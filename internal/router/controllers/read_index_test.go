package controllers

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// newDenyingWorld has controllers that deny at index 10, and allow at a later one.
func newDenyingWorld(t *testing.T, hasQuorum bool) *world {
	w := newWorld(t)
	for _, controller := range w.controllers {
		controller.hasQuorum = hasQuorum
		controller.answer = func(*wirev1.RouterMessage) *wirev1.ControllerMessage {
			if index := controller.status.Index; index > 10 {
				return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Lookup{Lookup: &wirev1.LookupReply{Index: index}}}
			}
			return NewErrorReply(Denial{Index: 10}.NewError())
		}
	}
	return w
}

func (w *world) countReads() (count int) {
	for _, controller := range w.controllers {
		count += controller.readCount
	}
	return count
}

func (w *world) startCall(request *wirev1.RouterMessage, finish ReplyHandler) {
	w.pool.Call(w.now, Call{Device: &wirev1.Device{IdentityId: 1}, Request: request, Finish: finish})
}

// No status has announced the election or the write.
func TestDenialIsNotFinalBeforeStatusOfNewLeader(t *testing.T) {
	for name, prepare := range map[string]func(w *world){
		"lagging follower": func(*world) {},
		"deposed leader":   func(w *world) { w.controllers[0].status.IsLeader = true },
		"end of an outage": func(w *world) {
			for _, controller := range w.controllers {
				controller.status.AgeMs = 60_000
			}
		},
	} {
		w := newDenyingWorld(t, false)
		prepare(w)
		w.runFor(2 * time.Second)
		elected := w.controllers[2]
		elected.hasQuorum, elected.status.IsLeader, elected.status.Index = true, true, 12
		if reply, _ := w.callLookup(); reply.GetLookup().GetIndex() != 12 {
			t.Errorf("%s: reply=%v, expected the answer at index 12", name, reply)
		}
	}
}

func TestControllerThatCatchesUpIsAskedAgain(t *testing.T) {
	w := newDenyingWorld(t, true)
	w.runAfter(4*time.Millisecond, func() { w.controllers[0].status.Index = 12 })
	if reply, elapsed := w.callLookup(); reply.GetLookup().GetIndex() != 12 || elapsed > 10*time.Millisecond {
		t.Errorf("reply=%v after %s, expected the near controller's answer at index 12", reply, elapsed)
	}
}

func TestDenialWaitsForPausedControllerWithQuorum(t *testing.T) {
	w := newDenyingWorld(t, false)
	w.pauseLeader(400 * time.Millisecond)
	w.controllers[2].hasQuorum, w.controllers[2].status.Index = true, 12
	if reply, _ := w.callLookup(); reply.GetLookup().GetIndex() != 12 {
		t.Errorf("reply=%v, expected the answer at index 12", reply)
	}
}

func TestDenialTakesOneRoundTripMore(t *testing.T) {
	for hasQuorum, limit := range map[bool]time.Duration{true: 7 * time.Millisecond, false: 77 * time.Millisecond} {
		w := newDenyingWorld(t, hasQuorum)
		reply, elapsed := w.callLookup()
		if !IsDenial(reply.GetError()) || elapsed > limit || w.controllers[0].lookupCount != 1 || w.controllers[2].lookupCount != 0 {
			t.Errorf("has_quorum=%t: reply=%v after %s, expected one controller's denial within %s", hasQuorum, reply, elapsed, limit)
		}
	}
}

func TestDeniedCallsShareReadsAndDelayNoAllow(t *testing.T) {
	w := newDenyingWorld(t, true)
	near, deniedCount := w.controllers[0], 0
	deny := near.answer
	near.answer = func(request *wirev1.RouterMessage) *wirev1.ControllerMessage {
		if request.GetLookup() != nil {
			return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Lookup{Lookup: &wirev1.LookupReply{Index: 10}}}
		}
		return deny(request)
	}
	for range 10 {
		for range 200 {
			dial := &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Dial{Dial: &wirev1.DialRequest{Service: "wms"}}}
			w.startCall(dial, func(_ clock.Instant, reply *wirev1.ControllerMessage) {
				if IsDenial(reply.GetError()) {
					deniedCount++
				}
			})
		}
		if reply, elapsed := w.callLookup(); reply.GetLookup() == nil || elapsed != near.delay {
			t.Errorf("reply=%v after %s, expected an allow after %s", reply, elapsed, near.delay)
		}
	}
	if w.runFor(time.Second); deniedCount != 2000 || w.countReads() > 12 {
		t.Errorf("denied_count=%d read_count=%d, expected 2000 and at most 12", deniedCount, w.countReads())
	}
}

func (w *world) callLogin() (reply *wirev1.ControllerMessage, elapsed time.Duration) {
	startedAt := w.now
	login := &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Login{Login: &wirev1.LoginRequest{}}}
	w.startCall(login, func(now clock.Instant, answer *wirev1.ControllerMessage) { reply, elapsed = answer, now.Sub(startedAt) })
	w.runFor(time.Second)
	return reply, elapsed
}

func TestAllowedLoginStartsNoRead(t *testing.T) {
	w := newDenyingWorld(t, true)
	w.controllers[0].status.Index = 12
	if reply, elapsed := w.callLogin(); reply == nil || reply.GetError() != nil || elapsed != w.controllers[0].delay || w.countReads() != 0 {
		t.Errorf("reply=%v after %s with read_count=%d, expected the near controller's allow and no read", reply, elapsed, w.countReads())
	}
}

func TestDeniedLoginStartsOneRead(t *testing.T) {
	const limit = 7 * time.Millisecond
	w := newDenyingWorld(t, true)
	if reply, elapsed := w.callLogin(); !IsDenial(reply.GetError()) || elapsed > limit || w.countReads() != 1 {
		t.Errorf("reply=%v after %s with read_count=%d, expected a denial within %s and one read", reply, elapsed, w.countReads(), limit)
	}
}

// No status has announced the election or the unblock.
func TestDeposedLeadersDenialOfLoginIsNotFinal(t *testing.T) {
	w := newDenyingWorld(t, false)
	w.controllers[0].status.IsLeader = true
	w.runFor(2 * time.Second)
	elected := w.controllers[2]
	elected.hasQuorum, elected.status.IsLeader, elected.status.Index = true, true, 12
	if reply, _ := w.callLogin(); reply == nil || reply.GetError() != nil {
		t.Errorf("reply=%v, expected the answer at index 12", reply)
	}
}

func TestOutdatedDenialIsNotFinalBesideOverloadedController(t *testing.T) {
	w := newDenyingWorld(t, false)
	current := w.controllers[2]
	current.hasQuorum, current.status.Index = true, 12
	current.refuseAll(apierror.Overloaded)
	var code apierror.Code
	dial := &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Dial{Dial: &wirev1.DialRequest{Service: "wms"}}}
	w.startCall(dial, func(_ clock.Instant, reply *wirev1.ControllerMessage) {
		code = apierror.Code(reply.GetError().GetCode())
	})
	if w.runFor(time.Second); code != apierror.Overloaded {
		t.Errorf("code=%v, expected OVERLOADED", code)
	}
}

func TestAllowedVerdictsDoNotWaitForRead(t *testing.T) {
	w := newDenyingWorld(t, false)
	w.controllers[0].answer = func(*wirev1.RouterMessage) *wirev1.ControllerMessage {
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Revalidate{Revalidate: &wirev1.RevalidateReply{Index: 10, Denied: []uint32{1}}}}
	}
	var allowedAt, finishedAt clock.Instant
	startedAt := w.now
	w.pool.Call(w.now, Call{
		IsAwaited: true, Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Revalidate{Revalidate: &wirev1.RevalidateRequest{}}},
		HandleAllows: func(now clock.Instant, _ *wirev1.ControllerMessage) { allowedAt = now },
		Finish:       func(now clock.Instant, _ *wirev1.ControllerMessage) { finishedAt = now },
	})
	if w.runFor(time.Second); allowedAt.Sub(startedAt) != w.controllers[0].delay || finishedAt <= allowedAt {
		t.Errorf("allowed after %s and finished after %s, expected the first answer and a later end", allowedAt.Sub(startedAt), finishedAt.Sub(startedAt))
	}
}

// A controller is silent, so the reads for two denied items take long. Each of them was asked for in a batch of its own.
func TestDeniedBatchesDelayNoAllowedItem(t *testing.T) {
	const allowedItem = 3
	w := newDenyingWorld(t, false)
	for _, controller := range w.controllers {
		controller.answer = func(request *wirev1.RouterMessage) *wirev1.ControllerMessage {
			verdict := &wirev1.RevalidateReply{Index: 10}
			if request.GetRevalidate().GetAccesses()[0].IdentityId != allowedItem {
				verdict.Denied = []uint32{0}
			}
			return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Revalidate{Revalidate: verdict}}
		}
	}
	w.controllers[2].isSilent = true
	finishedAt := map[uint32]clock.Instant{}
	checks := NewBatcher(w.pool, BatchOptions[uint32]{
		MaxSize: 1, IsAwaited: true, IsLive: func(uint32) bool { return true },
		NewRequest: func(items []uint32) *wirev1.RouterMessage {
			request := &wirev1.RevalidateRequest{Accesses: []*wirev1.Access{{IdentityId: items[0]}}}
			return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Revalidate{Revalidate: request}}
		},
		HandleReply: func(now clock.Instant, items []uint32, _ *wirev1.RouterMessage, reply *wirev1.ControllerMessage) uint64 {
			finishedAt[items[0]] = now
			return reply.GetRevalidate().GetIndex()
		},
	})
	checks.Add(1, w.now)
	checks.Add(2, w.now)
	w.runFor(time.Millisecond)
	addedAt := w.now
	checks.Add(allowedItem, addedAt)
	w.runFor(3 * time.Second)
	if elapsed, limit := finishedAt[allowedItem].Sub(addedAt), 2*w.controllers[0].delay; len(finishedAt) != 3 || elapsed > limit {
		t.Errorf("finished_count=%d, and the allow took %s, expected 3 and at most %s", len(finishedAt), elapsed, limit)
	}
	if checks.pendingCount != 0 || checks.confirmingCount != 0 {
		t.Errorf("pending_count=%d confirming_count=%d, expected 0 and 0", checks.pendingCount, checks.confirmingCount)
	}
}
