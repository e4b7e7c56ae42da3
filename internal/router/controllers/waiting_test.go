package controllers

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestLoginsObeyTheLevelsOfControllers(t *testing.T) {
	const interval, floodCount = 100 * time.Millisecond, 100
	w := newWorld(t)
	loginCounts := make([]int, len(w.controllers))
	for index, controller := range w.controllers {
		load := &wirev1.Load{IntervalUs: uint32(interval.Microseconds()), Node: "controller-name"}
		controller.deliver(&wirev1.ControllerMessage{Load: load})
		controller.answer = func(*wirev1.RouterMessage) *wirev1.ControllerMessage {
			loginCounts[index]++
			return &wirev1.ControllerMessage{Load: load, Body: &wirev1.ControllerMessage_Login{Login: &wirev1.LoginReply{}}}
		}
	}
	servedCounts, refusedCount := map[uint32]int{}, 0
	for _, identity := range append(slices.Repeat([]uint32{1}, floodCount), 2) {
		request := &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Login{Login: &wirev1.LoginRequest{}}}
		w.pool.Call(w.now, Call{Need: NeedLogin, Device: &wirev1.Device{IdentityId: identity}, Request: request, Finish: func(_ clock.Instant, reply *wirev1.ControllerMessage) {
			if failure := reply.GetError(); failure == nil {
				servedCounts[identity]++
			} else if apierror.Code(failure.Code) == apierror.Overloaded && strings.Contains(failure.Message, "controller-name") {
				refusedCount++
			}
		}})
	}
	if _, elapsed := w.callLookup(); elapsed > 10*time.Millisecond {
		t.Errorf("a lookup took %s, expected that it waits for no level", elapsed)
	}
	w.runFor(overload.RefusalTimeout + 100*time.Millisecond)
	maxCount := int((overload.RefusalTimeout+overload.BurstDuration)/interval) + 1
	if slices.Min(loginCounts) < maxCount-2 || slices.Max(loginCounts) > maxCount || servedCounts[2] != 1 || servedCounts[1]+refusedCount != floodCount {
		t.Errorf("login_counts=%v served_counts=%v refused_count=%d, expected about %d at each controller, the quiet identity's, and named refusals of the rest",
			loginCounts, servedCounts, refusedCount, maxCount)
	}
}
