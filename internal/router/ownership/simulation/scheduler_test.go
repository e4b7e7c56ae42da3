package simulation

import (
	"container/heap"
	"math/rand/v2"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/stream"
)

const runStart = clock.Instant(time.Hour)

// scheduler is the clock and the source of randomness. It implements stream.TimeSource.
type scheduler struct {
	now        clock.Instant
	random     *rand.Rand
	events     eventHeap
	eventCount uint64
}

type event struct {
	at       clock.Instant
	order    uint64
	callback func()
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(x any)   { *h = append(*h, x.(*event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].order < h[j].order
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (s *scheduler) schedule(delay time.Duration, callback func()) *event {
	s.eventCount++
	scheduled := &event{s.now.Add(max(delay, 0)), s.eventCount, callback}
	heap.Push(&s.events, scheduled)
	return scheduled
}

// runUntil executes events through end, or until isStopped.
func (s *scheduler) runUntil(end clock.Instant, isStopped func() bool) {
	for len(s.events) > 0 && s.events[0].at <= end && !isStopped() {
		next := heap.Pop(&s.events).(*event)
		if s.now = next.at; next.callback != nil {
			next.callback()
		}
	}
	if !isStopped() {
		s.now = end
	}
}

// raiseFor increments counter for duration.
func (s *scheduler) raiseFor(counter *int, duration time.Duration) {
	*counter++
	s.schedule(duration, func() { *counter-- })
}

func (s *scheduler) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *scheduler) drawChance(probability float64) bool { return s.random.Float64() < probability }

func drawItem[Item any](s *scheduler, items ...Item) Item { return items[s.random.IntN(len(items))] }

func (s *scheduler) Now() clock.Instant { return s.now }

func (s *scheduler) AfterFunc(delay time.Duration, callback func()) stream.Timer {
	return &timer{s, callback, s.schedule(delay, callback)}
}

type timer struct {
	scheduler *scheduler
	callback  func()
	pending   *event
}

func (t *timer) Stop() bool {
	t.pending.callback = nil
	return true
}

func (t *timer) Reset(delay time.Duration) bool {
	t.Stop()
	t.pending = t.scheduler.schedule(delay, t.callback)
	return true
}

// pipe is one direction of a TCP connection: it delays and stalls, and keeps order.
type pipe struct {
	scheduler *scheduler
	delay     time.Duration
	// isStalled is nil for a pipe that never stalls.
	isStalled func() bool
	held      []func()
}

func (p *pipe) send(deliver func()) {
	p.scheduler.schedule(p.delay, func() {
		p.held = append(p.held, deliver)
		p.flush()
	})
}

func (p *pipe) flush() {
	for len(p.held) > 0 && (p.isStalled == nil || !p.isStalled()) {
		deliver := p.held[0]
		p.held = p.held[1:]
		deliver()
	}
}
