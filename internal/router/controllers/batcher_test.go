package controllers

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestFullWindowDoesNotHastenLaterItems(t *testing.T) {
	w := newWorld(t)
	requestCount := 0
	var batcher *Batcher[int]
	batcher = NewBatcher(w.pool, BatchOptions[int]{
		MaxSize: 1,
		IsLive:  func(int) bool { return true },
		NewRequest: func([]int) *wirev1.RouterMessage {
			requestCount++
			return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Routes{Routes: &wirev1.RouteRequest{}}}
		},
		HandleReply: func(now clock.Instant, items []int, _ *wirev1.RouterMessage, _ *wirev1.ControllerMessage) uint64 {
			batcher.Add(items[0], now.Add(time.Second))
			return 10
		},
	})
	for item := range maxPendingBatches {
		batcher.Add(item, w.now)
	}
	w.runFor(1500 * time.Millisecond)
	if expected := 2 * maxPendingBatches; requestCount != expected {
		t.Errorf("request_count = %d, expected %d", requestCount, expected)
	}
}

func TestIntervalBoundsRequestsAfterBurst(t *testing.T) {
	w := newWorld(t)
	var askedCount, requestCount int
	batcher := NewBatcher(w.pool, BatchOptions[int]{
		MaxSize: 1000, Interval: time.Second,
		IsLive: func(int) bool { return true },
		NewRequest: func(items []int) *wirev1.RouterMessage {
			requestCount++
			askedCount += len(items)
			return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Routes{Routes: &wirev1.RouteRequest{}}}
		},
		HandleReply: func(clock.Instant, []int, *wirev1.RouterMessage, *wirev1.ControllerMessage) uint64 { return 10 },
	})
	const itemCount = 100
	for item := range itemCount {
		batcher.Add(item, w.now)
		if w.runFor(100 * time.Millisecond); item == passBurst-1 && requestCount != passBurst {
			t.Errorf("request_count = %d, expected a burst of %d", requestCount, passBurst)
		}
	}
	if w.runFor(time.Second); requestCount > passBurst+11 || askedCount != itemCount {
		t.Errorf("request_count = %d for %d items in 11 s, expected at most %d for %d", requestCount, askedCount, passBurst+11, itemCount)
	}
}

func TestOptionalItemsAreAskedForGradually(t *testing.T) {
	w := newWorld(t)
	askedCount := 0
	batcher := NewBatcher(w.pool, BatchOptions[int]{
		MaxSize: 1000,
		IsLive:  func(int) bool { return true },
		NewRequest: func(items []int) *wirev1.RouterMessage {
			askedCount += len(items)
			return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Routes{Routes: &wirev1.RouteRequest{}}}
		},
		HandleReply: func(clock.Instant, []int, *wirev1.RouterMessage, *wirev1.ControllerMessage) uint64 { return 10 },
	})
	const itemCount = 100
	for item := range itemCount {
		batcher.AddOptional(item)
	}
	if w.runFor(3 * time.Second); askedCount == 0 || askedCount > itemCount/10 {
		t.Errorf("asked_count = %d after 3 s, expected 1 to %d", askedCount, itemCount/10)
	}
	if w.runFor(time.Minute); askedCount != itemCount {
		t.Errorf("asked_count = %d after a minute, expected %d", askedCount, itemCount)
	}
}

// newRecordingBatcher returns a Batcher whose every answer is incomplete, and the items of its requests.
func newRecordingBatcher(w *world) (*Batcher[int], *[]int) {
	asked := new([]int)
	return NewBatcher(w.pool, BatchOptions[int]{
		MaxSize: 1000, IsLive: func(int) bool { return true }, IsIncomplete: func(int) bool { return true },
		NewRequest: func(items []int) *wirev1.RouterMessage {
			*asked = append(*asked, items...)
			return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Routes{Routes: &wirev1.RouteRequest{}}}
		},
		HandleReply: func(clock.Instant, []int, *wirev1.RouterMessage, *wirev1.ControllerMessage) uint64 { return 10 },
	}), asked
}

func TestDemandedItemIsAskedForBeforeOtherOptionalOnes(t *testing.T) {
	w := newWorld(t)
	batcher, asked := newRecordingBatcher(w)
	for item := range 1000 {
		batcher.AddOptional(item)
	}
	batcher.AddDemanded(7)
	if w.runFor(1500 * time.Millisecond); !slices.Contains(*asked, 7) {
		t.Errorf("asked = %v after one heartbeat, expected item 7", *asked)
	}
}

func TestBatchAsksOtherControllerOnlyIfItHearsOtherRoutersOfRoutes(t *testing.T) {
	for routeDigests, expectedCount := range map[[3]uint64]int{{1, 1, 1}: 1, {1, 2, 3}: 3, {0, 0, 0}: 3} {
		w := newWorld(t)
		for index, controller := range w.controllers {
			controller.status.HeardDigest, controller.status.RouteDigest = uint64(index+1), routeDigests[index]
		}
		w.runFor(time.Second)
		batcher, asked := newRecordingBatcher(w)
		batcher.Add(1, w.now)
		if w.runFor(time.Second); len(*asked) != expectedCount {
			t.Errorf("route_digests=%v: request_count=%d, expected %d", routeDigests, len(*asked), expectedCount)
		}
	}
}
