package controllers

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxPendingBatches is a Batcher's window of unanswered requests.
	maxPendingBatches = 2
	// maxConfirmingBatches bounds the requests that have left the window, and wait only for their denials to be final.
	maxConfirmingBatches = 1024
	// passBurst is the number of passes that need not keep BatchOptions.Interval.
	passBurst = 5
	// Each heartbeat asks for minOptionalCount optional items, and for one more of each optionalDivisor that wait.
	minOptionalCount = 3
	optionalDivisor  = 128
)

// BatchOptions says how to ask the controllers about one kind of cached answer.
type BatchOptions[Item comparable] struct {
	Need    Need
	MaxSize int
	// Interval is the least mean time between two passes over the queue, or 0. It bounds the requests while reasons for them keep arriving.
	Interval time.Duration
	// IsLive reports whether item still needs an answer.
	IsLive func(item Item) bool
	// IsAwaited is as in Call.
	IsAwaited bool
	// NewRequest builds the request for items.
	NewRequest func(items []Item) *wirev1.RouterMessage
	// HandleReply applies a reply, which may be an error, and returns the index at
	// which it was decided. After 0 the items are asked for again, with backoff.
	HandleReply func(now clock.Instant, items []Item, request *wirev1.RouterMessage, reply *wirev1.ControllerMessage) (index uint64)
	// HandleAllows, if set, is as in Call.
	HandleAllows func(now clock.Instant, items []Item, reply *wirev1.ControllerMessage)
	// ReapplyNews, if set, applies to the answer for item the news that arrived since requestedAt, and reports whether only a new answer can.
	ReapplyNews func(item Item, now, requestedAt clock.Instant) (isOvertaken bool)
	// IsIncomplete, if set, reports whether a controller that hears other routers should be asked about item too.
	IsIncomplete func(item Item) bool
}

// Batcher keeps one kind of cached answer current. An answer from a controller
// that is behind a known revocation is used, and is asked for again as soon as
// a better informed controller is responsive.
type Batcher[Item comparable] struct {
	BatchOptions[Item]
	pool *Pool
	// queued waits for timer or for room in the window, deferred for a better informed controller, and optional to be drawn.
	// demanded is the part of optional that has been used since it was added.
	queued, deferred, optional, demanded ordered.Map[Item, Item]
	timer                                clock.Timer
	// pendingCount is the number of requests in the window. confirmingCount is as in maxConfirmingBatches.
	pendingCount, confirmingCount int
	backoff                       liveness.Backoff
	// earlyCount counts the items that AddIfIdle has added since the last heartbeat.
	earlyCount int
	// isBlocked says that items which were due did not fit in the window. Others wait for timer.
	isBlocked bool
	// retryAt is the end of the backoff after a failure.
	retryAt clock.Instant
	// nextPassAt is when Interval allows the next pass.
	nextPassAt clock.Instant
}

// NewBatcher returns an empty Batcher.
func NewBatcher[Item comparable](pool *Pool, options BatchOptions[Item]) *Batcher[Item] {
	b := &Batcher[Item]{BatchOptions: options, pool: pool, nextPassAt: -clock.Instant(passBurst * options.Interval), backoff: liveness.Backoff{Min: 100 * time.Millisecond, Max: time.Second}}
	b.timer.Fire = b.sendBatches
	pool.RunAtHeartbeat(b.queueWaitingItems)
	return b
}

// Add asks for item at deadline, or earlier with another item.
func (b *Batcher[Item]) Add(item Item, deadline clock.Instant) {
	b.queued.Set(item, item)
	b.pool.Timers.ScheduleBy(&b.timer, max(deadline, b.retryAt))
}

// Defer asks for item at the next heartbeat at which a controller knows of every revocation heard so far.
func (b *Batcher[Item]) Defer(item Item) { b.deferred.Set(item, item) }

// AddOptional asks for an item that works and may have become better. A few are drawn at each heartbeat, so that
// a single change takes effect at once, and traffic moves gradually to a region that has returned.
func (b *Batcher[Item]) AddOptional(item Item) { b.optional.Set(item, item) }

// AddDemanded is AddOptional for an item that has just been used. Such items are drawn first, so the busiest move soonest.
func (b *Batcher[Item]) AddDemanded(item Item) {
	b.optional.Set(item, item)
	b.demanded.Set(item, item)
}

// AddIfIdle asks at once for up to minOptionalCount items between two heartbeats, unless more than that are optional.
func (b *Batcher[Item]) AddIfIdle(item Item, now clock.Instant) {
	if b.earlyCount < minOptionalCount && b.optional.Len() <= minOptionalCount && !b.queued.Has(item) {
		b.earlyCount++
		b.promoteItem(item, now)
	}
}

// promoteItem asks at once for an item that may be optional.
func (b *Batcher[Item]) promoteItem(item Item, now clock.Instant) {
	b.optional.Delete(item)
	b.demanded.Delete(item)
	b.Add(item, now)
}

func (b *Batcher[Item]) queueWaitingItems(now clock.Instant) {
	b.earlyCount = 0
	if b.pool.HasIndex(b.pool.revocationIndex) {
		for _, item := range b.deferred.Values() {
			b.Add(item, now)
		}
		b.deferred = ordered.Map[Item, Item]{}
	}
	for count := minOptionalCount + b.optional.Len()/optionalDivisor; count > 0 && b.optional.Len() > 0 && b.pendingCount == 0; count-- {
		candidates := b.demanded.Values()
		if len(candidates) == 0 {
			candidates = b.optional.Values()
		}
		b.promoteItem(candidates[b.pool.Random.IntN(len(candidates))], now)
	}
}

// Remove forgets item.
func (b *Batcher[Item]) Remove(item Item) {
	b.queued.Delete(item)
	b.deferred.Delete(item)
	b.optional.Delete(item)
	b.demanded.Delete(item)
}

// sendBatches takes the newest items first, since a device is most likely to wait for those.
func (b *Batcher[Item]) sendBatches(now clock.Instant) {
	if !b.isBlocked && b.queued.Len() > 0 {
		if now < b.nextPassAt {
			b.pool.Timers.ScheduleBy(&b.timer, b.nextPassAt)
			return
		}
		b.nextPassAt = max(b.nextPassAt, now.Add(-(passBurst-1)*b.Interval)).Add(b.Interval)
	}
	for b.queued.Len() > 0 && b.pendingCount < maxPendingBatches {
		var items []Item
		for b.queued.Len() > 0 && len(items) < b.MaxSize {
			item := b.queued.Values()[b.queued.Len()-1]
			b.queued.Delete(item)
			if b.IsLive(item) {
				items = append(items, item)
			}
		}
		if len(items) > 0 {
			b.sendBatch(now, items, new(Opinions))
		}
	}
	b.isBlocked = b.queued.Len() > 0
}

func (b *Batcher[Item]) sendBatch(requestedAt clock.Instant, items []Item, asked *Opinions) {
	b.pendingCount++
	request, isFirst, isConfirming := b.NewRequest(items), len(*asked) == 0, false
	b.pool.Call(requestedAt, Call{
		Need: b.Need, MinIndex: b.pool.revocationIndex, Request: request, IsAwaited: b.IsAwaited, Opinions: asked,
		HandleAllows: func(now clock.Instant, reply *wirev1.ControllerMessage) {
			if b.HandleAllows != nil {
				b.HandleAllows(now, items, reply)
			}
			// Other items may be allowed, so they must not wait for this request's read index.
			if !isConfirming && b.confirmingCount < maxConfirmingBatches {
				isConfirming = true
				b.pendingCount--
				b.confirmingCount++
				b.resumeIfBlocked(now)
			}
		},
		Finish: func(now clock.Instant, reply *wirev1.ControllerMessage) {
			if isConfirming {
				b.confirmingCount--
			} else {
				b.pendingCount--
			}
			index := b.HandleReply(now, items, request, reply)
			// The first answer stands if no other controller gives one.
			if index != 0 || isFirst {
				b.requeueItems(now, requestedAt, items, asked.FindPermissionIndex(index))
			}
			if index != 0 && b.IsIncomplete != nil && b.pool.hasOtherRouteOpinion(asked) {
				if items = slices.DeleteFunc(items, func(item Item) bool { return !b.IsLive(item) || !b.IsIncomplete(item) }); len(items) > 0 {
					b.sendBatch(now, items, asked)
				}
			}
			b.resumeIfBlocked(now)
		},
	})
}

// resumeIfBlocked follows a request's exit from the window.
func (b *Batcher[Item]) resumeIfBlocked(now clock.Instant) {
	if b.isBlocked {
		b.pool.Timers.ScheduleBy(&b.timer, max(now, b.retryAt))
	}
}

// requeueItems follows an answer at index, or a failure if that is 0.
func (b *Batcher[Item]) requeueItems(now, requestedAt clock.Instant, items []Item, index uint64) {
	if index == 0 {
		b.retryAt = now.Add(b.backoff.Next(b.pool.Random))
	} else {
		b.backoff.Reset()
	}
	for _, item := range items {
		switch {
		case !b.IsLive(item):
		case index == 0, b.ReapplyNews != nil && b.ReapplyNews(item, now, requestedAt):
			b.Add(item, now)
		case b.pool.IsOutdatedAnswer(index):
			b.Defer(item)
		}
	}
}
