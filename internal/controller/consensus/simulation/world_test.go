package simulation

import (
	"container/heap"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
)

const clusterID = "simulated"

// startTime is the true time at the start of every run.
var startTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

type event struct {
	at       time.Duration
	sequence uint64
	run      func()
}

type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(value any) { *q = append(*q, value.(*event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// profile holds the parameters that a seed draws once, so that runs differ in kind and not only in timing.
type profile struct {
	checkpointSize int
	// lossRate applies to every message while faults are active.
	lossRate           float64
	diskLatency        time.Duration
	faultInterval      time.Duration
	requestInterval    time.Duration
	routerKeepsCounter bool
	routerKeepsTime    bool
	// changesMembership deletes and adds the last controller.
	changesMembership bool
	// growsFromOne bootstraps only the first controller.
	growsFromOne bool
	// placesVoters means that the run may have standbys, and startsPerRegion that genesis asks for them.
	placesVoters, startsPerRegion bool
	// changesPlacement switches the placement, and the region of a controller.
	changesPlacement bool
	// losesVoterDisks lets the disk of a voter be lost although quorum needs it.
	losesVoterDisks bool
}

// violation ends a run. It travels as a panic, because checkers run inside the core's callbacks.
type violation struct{ checker, detail string }

// world is one run. Everything happens on one goroutine, in the order of events.
type world struct {
	random   *rand.Rand
	profile  profile
	now      time.Duration
	events   eventQueue
	sequence uint64
	// digest summarizes the times of all events.
	digest uint64
	// trace, if not nil, receives faults and log messages.
	trace  func(line string)
	counts map[string]int

	// script, if not nil, replaces the short random faults of a run.
	script func()

	machines []*machine
	network  network
	router   router
	history  history
	// commandPadding is the number of bytes added to each submitted command.
	commandPadding int
	// faulty is false during warm-up and the final liveness phase.
	faulty bool
	// suspendedUntil is the end of a suspend of all machines, which skips minutes at no cost.
	suspendedUntil time.Duration
	// wallSteppedAt is the time of the last step of a wall clock.
	wallSteppedAt time.Duration
	// diskLostAt is the time at which a disk was last emptied or replaced with a copy.
	diskLostAt time.Duration
	// recovery is the machine that runs a forced recovery, or nil.
	recovery *machine
	// quorumLostAt is when fewer than a majority were last left running, or -1.
	quorumLostAt time.Duration
}

func choose[T any](w *world, values ...T) T { return values[w.random.IntN(len(values))] }

func newWorld(seed uint64, trace func(string)) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), trace: trace, counts: make(map[string]int), quorumLostAt: -1}
	w.profile = profile{
		checkpointSize:     choose(w, 1<<10, 4<<10, 1<<20),
		lossRate:           choose(w, 0, 0, 0.01, 0.1),
		diskLatency:        choose(w, time.Millisecond, 20*time.Millisecond, 200*time.Millisecond),
		faultInterval:      choose(w, time.Second, 2*time.Second, 4*time.Second),
		requestInterval:    choose(w, 150*time.Millisecond, 600*time.Millisecond),
		routerKeepsCounter: w.drawChance(0.7),
		routerKeepsTime:    w.drawChance(0.6),
		changesMembership:  w.drawChance(0.2),
	}
	w.history = newHistory()
	w.createMachines(choose(w, []string{"east", "east", "east", "central", "west"}, []string{"east", "central", "west"}))
	w.profile.growsFromOne = w.drawChance(0.15)
	w.writeTrace("profile %+v with %d members", w.profile, len(w.machines))
	return w
}

func (w *world) drawChance(probability float64) bool { return w.random.Float64() < probability }

// drawDuration is uniform from 0 to limit.
func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func (w *world) schedule(delay time.Duration, run func()) {
	w.sequence++
	heap.Push(&w.events, &event{w.now + delay, w.sequence, run})
}

// repeat runs action at random intervals of the given mean, except while all machines are suspended.
func (w *world) repeat(meanInterval time.Duration, action func()) {
	w.schedule(max(w.suspendedUntil-w.now, 0)+w.drawDuration(2*meanInterval), func() {
		if w.now >= w.suspendedUntil {
			action()
		}
		w.repeat(meanInterval, action)
	})
}

// advance runs events for duration, not counting the time in which all machines are suspended.
func (w *world) advance(duration time.Duration) {
	for duration > 0 {
		next := heap.Pop(&w.events).(*event)
		duration -= max(next.at-max(w.now, w.suspendedUntil), 0)
		w.now, w.digest = next.at, w.digest*1099511628211+uint64(next.at)
		next.run()
	}
}

func (w *world) getTrueTime() time.Time { return startTime.Add(w.now) }

func (w *world) writeTrace(format string, values ...any) {
	if w.trace != nil {
		w.trace(fmt.Sprintf("%12.3f ", w.now.Seconds()) + fmt.Sprintf(format, values...))
	}
}

// Write makes the world the destination of a slog handler.
func (w *world) Write(line []byte) (int, error) {
	w.writeTrace("%s", line[:len(line)-1])
	return len(line), nil
}

func (w *world) newLogger(id ids.Controller) *slog.Logger {
	if w.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	dropTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(w, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: dropTime})).With("controller_id", id)
}

func (w *world) reportViolation(checker, format string, values ...any) {
	panic(violation{checker, fmt.Sprintf(format, values...)})
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}
