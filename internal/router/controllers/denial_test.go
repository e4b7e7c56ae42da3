package controllers

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// newWorldOfV041 has controllers that confirm no index, so the router goes by the leader that their statuses name.
func newWorldOfV041(t *testing.T) *world {
	w := newWorld(t)
	for _, controller := range w.controllers {
		controller.isV041 = true
	}
	return w
}

func TestFollowersDenialIsNotFinalBesideOverloadedLeader(t *testing.T) {
	device := &wirev1.Device{IdentityId: 1}
	dial := &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Dial{Dial: &wirev1.DialRequest{Service: "wms"}}}
	bind := &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Bind{Bind: &wirev1.BindRequest{Service: "wms"}}}
	for name, test := range map[string]struct {
		request          *wirev1.RouterMessage
		leaderIndex      int
		denial, expected apierror.Code
	}{
		"dial":                 {dial, 2, apierror.PermissionDenied, apierror.Overloaded},
		"bind":                 {bind, 2, apierror.PermissionDenied, apierror.Overloaded},
		"leader answers first": {dial, 0, apierror.PermissionDenied, apierror.Overloaded},
		"unrecorded denial":    {dial, 2, apierror.Unauthenticated, apierror.Unauthenticated},
	} {
		w := newWorldOfV041(t)
		for _, controller := range w.controllers {
			controller.refuseAll(test.denial)
		}
		w.controllers[test.leaderIndex].status.IsLeader = true
		w.controllers[test.leaderIndex].refuseAll(apierror.Overloaded)
		w.runFor(time.Second)
		var code apierror.Code
		w.pool.Call(w.now, Call{Device: device, Request: test.request, Finish: func(_ clock.Instant, reply *wirev1.ControllerMessage) {
			code = apierror.Code(reply.GetError().GetCode())
		}})
		if w.runFor(time.Second); code != test.expected {
			t.Errorf("%s: code=%v, expected %v", name, code, test.expected)
		}
		_, isRecorded := w.pool.FindDenial(Access{Party: Party{Identity: 1}, IsHost: test.request == bind}, 9)
		if !isRecorded && code == apierror.Overloaded {
			t.Errorf("%s: the follower's denial does not overrule a cached allow from index=9", name)
		}
	}
}

// An ingress falls back on the first controller's allow after any error except a denial.
func TestDenialOfSecondOpinionIsFinalBesideOverloadedLeader(t *testing.T) {
	w := newWorldOfV041(t)
	for index, controller := range w.controllers {
		controller.status.HeardDigest = uint64(index + 1)
	}
	w.controllers[1].refuseAll(apierror.PermissionDenied)
	w.controllers[2].status.IsLeader = true
	w.controllers[2].refuseAll(apierror.Overloaded)
	w.runFor(time.Second)
	var asked Opinions
	asked.add(w.pool.sessions[0])
	var code apierror.Code
	dial := &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Dial{Dial: &wirev1.DialRequest{Service: "wms"}}}
	w.pool.Call(w.now, Call{Device: &wirev1.Device{IdentityId: 1}, Request: dial, Opinions: &asked, Finish: func(_ clock.Instant, reply *wirev1.ControllerMessage) {
		code = apierror.Code(reply.GetError().GetCode())
	}})
	if w.runFor(time.Second); code != apierror.PermissionDenied {
		t.Errorf("code=%v, expected PERMISSION_DENIED", code)
	}
}

func TestDeposedLeadersDenialIsNotFinal(t *testing.T) {
	for name, test := range map[string]struct {
		isLeader  bool
		indexLead uint64
	}{
		"a new leader is ahead":                    {true, 2},
		"a new leader has applied nothing yet":     {true, 0},
		"only a follower's status shows the write": {false, 2},
	} {
		w := newWorldOfV041(t)
		deposed, other := w.controllers[0], w.controllers[2]
		deposed.status.IsLeader = true
		deposed.refuseAll(apierror.PermissionDenied)
		other.status.IsLeader, other.status.Index = test.isLeader, other.status.Index+test.indexLead
		w.runFor(time.Second)
		if reply, _ := w.callLookup(); reply.GetLookup() == nil {
			t.Errorf("%s: reply=%v, expected the other controller's answer", name, reply)
		}
	}
}

func TestDeposedLeaderDoesNotOverruleTheNewLeadersDenial(t *testing.T) {
	w := newWorldOfV041(t)
	elected, deposed := w.controllers[0], w.controllers[2]
	elected.status.IsLeader, deposed.status.IsLeader = true, true
	elected.status.Index++
	elected.refuseAll(apierror.PermissionDenied)
	w.runFor(time.Second)
	if reply, _ := w.callLookup(); !IsDenial(reply.GetError()) {
		t.Errorf("reply=%v, expected the new leader's denial", reply)
	}
}
