package fifo

import (
	"math/rand/v2"
	"testing"
)

func TestQueueKeepsOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var queue Queue[int]
	pushedCount, poppedCount := 0, 0
	for range 2000 {
		for range random.IntN(1 << random.IntN(11)) {
			queue.Push(pushedCount)
			pushedCount++
		}
		for range min(random.IntN(1<<random.IntN(12)), pushedCount-poppedCount) {
			if peeked, popped := queue.Peek(), queue.Pop(); peeked != poppedCount || popped != poppedCount {
				t.Fatalf("peeked=%d popped=%d, expected %d", peeked, popped, poppedCount)
			}
			poppedCount++
		}
		if expected := pushedCount - poppedCount; queue.Len() != expected || queue.IsEmpty() != (expected == 0) {
			t.Fatalf("length=%d is_empty=%t, expected %d", queue.Len(), queue.IsEmpty(), expected)
		}
	}
}
