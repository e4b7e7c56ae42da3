package controllers

import (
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
