package fairqueue

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

func TestKeysTakeTurns(t *testing.T) {
	queue := Queue[byte, string]{MaxSize: 100}
	for _, value := range []string{"a1", "a2", "a3", "b1", "c1", "c2"} {
		queue.Push(0, value[0], value, 1)
	}
	var order []string
	for value, isFound := queue.Pop(); isFound; value, isFound = queue.Pop() {
		order = append(order, value)
	}
	if expected := []string{"a1", "b1", "c1", "a2", "c2", "a3"}; !slices.Equal(order, expected) {
		t.Errorf("order = %v, expected %v", order, expected)
	}
}

func TestFloodingKeysLeaveRoom(t *testing.T) {
	queue := Queue[int, int]{MaxSize: 1024}
	for key, expectedSize := range []int{512, 256, 128} {
		for queue.Push(0, key, 0, 1) {
		}
		if size := queue.KeySize(key); size != expectedSize {
			t.Errorf("key=%d holds size=%d, expected %d", key, size, expectedSize)
		}
	}
	if queue.Push(0, 9, 0, 129) || !queue.Push(0, 9, 0, 128) {
		t.Errorf("a new key must get the free size=128 and no more: total size=%d", queue.Size())
	}
}

// TestQueueMatchesModel compares random operations with a model that keeps the turns and the values in slices.
func TestQueueMatchesModel(t *testing.T) {
	type item struct {
		key      int
		queuedAt clock.Instant
	}
	random := rand.New(rand.NewPCG(1, 2))
	queue := Queue[int, item]{MaxSize: 1 << 20, Timeout: 30}
	var items []item
	var turns []int
	findFirst := func(key int) int { return slices.IndexFunc(items, func(other item) bool { return other.key == key }) }
	for now := range clock.Instant(20_000) {
		var popped item
		var isFound bool
		expectedIndex := -1
		switch random.IntN(4) {
		case 0, 1:
			added := item{random.IntN(6), now}
			queue.Push(now, added.key, added, 2)
			if items = append(items, added); !slices.Contains(turns, added.key) {
				turns = append(turns, added.key)
			}
		case 2:
			if popped, isFound = queue.Pop(); len(turns) > 0 {
				expectedIndex = findFirst(turns[0])
				turns = append(turns[1:], turns[0])
			}
		case 3:
			if popped, isFound = queue.PopExpired(now); len(items) > 0 && now-items[0].queuedAt >= 30 {
				expectedIndex = 0
			}
		}
		if isFound != (expectedIndex >= 0) || isFound && popped != items[expectedIndex] {
			t.Fatalf("now=%d: popped %v (is_found=%t), expected index=%d of %v", now, popped, isFound, expectedIndex, items)
		}
		if isFound {
			items = slices.Delete(items, expectedIndex, expectedIndex+1)
			turns = slices.DeleteFunc(turns, func(key int) bool { return findFirst(key) < 0 })
		}
		var expectedDelay time.Duration
		if len(items) > 0 {
			expectedDelay = now.Sub(items[0].queuedAt)
		}
		if queue.Len() != len(items) || queue.Size() != 2*len(items) || queue.KeyCount() != len(turns) || queue.Delay(now) != expectedDelay {
			t.Fatalf("now=%d: length=%d size=%d key_count=%d delay=%s for %v", now, queue.Len(), queue.Size(), queue.KeyCount(), queue.Delay(now), items)
		}
	}
}
