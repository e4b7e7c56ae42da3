package schedule

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

func newTask(class Class, isRequired bool, run func()) Task {
	return Task{Class: class, IsRequired: isRequired, Run: func(_ *transport.Batch, refusal error) {
		if refusal != nil {
			panic(refusal)
		}
		run()
	}}
}

func startScheduler(t *testing.T, workerCount int) *Scheduler {
	scheduler := New("test", clock.ReadProcessClock)
	var running sync.WaitGroup
	running.Go(func() { scheduler.Run(t.Context(), workerCount) })
	t.Cleanup(running.Wait)
	return scheduler
}

// source counts the outcomes of one lane's or one identity's requests.
type source struct {
	lane                *Source
	class               Class
	identity            uint32
	cost                time.Duration
	runCount, shedCount int
	required            bool
	lastRefusal         error
}

// simulation drives one worker on a simulated clock.
type simulation struct {
	scheduler *Scheduler
	now       clock.Instant
	turn      turn
}

func newSimulation() *simulation {
	sim := &simulation{}
	sim.scheduler = New("test", func() clock.Instant { return sim.now })
	return sim
}

func (sim *simulation) submit(from *source, count int) {
	for range count {
		sim.scheduler.Submit(from.lane, Task{Class: from.class, Identity: from.identity, IsRequired: from.required, ArrivedAt: sim.now, Run: func(_ *transport.Batch, refusal error) {
			if refusal != nil {
				from.shedCount++
				from.lastRefusal = refusal
			} else {
				from.runCount++
				sim.now = sim.now.Add(from.cost)
			}
		}})
	}
}

// runFor calls offer once for each simulated millisecond.
func (sim *simulation) runFor(duration time.Duration, offer func()) {
	for tick, end := sim.now, sim.now.Add(duration); tick < end; {
		offer()
		tick = tick.Add(time.Millisecond)
		for sim.now < tick && sim.scheduler.QueuedCount() > 0 {
			sim.scheduler.startTurn(&sim.turn)
			sim.scheduler.runTurn(&sim.turn)
		}
		sim.now = max(sim.now, tick)
	}
}

func TestOverloadedClassesGetTheirShares(t *testing.T) {
	sim := newSimulation()
	sources := map[Class]*source{}
	totalWeight := 0
	for class := range classCount {
		sources[class] = &source{lane: &Source{}, class: class, cost: 20 * time.Microsecond * time.Duration(class+1)}
		totalWeight += classes[class].weight
	}
	const duration = 5 * time.Second
	sim.runFor(duration, func() {
		for class := range classCount {
			for identity := range uint32(50) {
				sources[class].identity = identity
				sim.submit(sources[class], 1)
			}
		}
	})
	for class, from := range sources {
		used, expected := time.Duration(from.runCount)*from.cost, duration*time.Duration(classes[class].weight)/time.Duration(totalWeight)
		if used < expected*9/10 {
			t.Errorf("class %d used %s, expected about %s", class, used, expected)
		}
		if coded, _ := errors.AsType[*apierror.Error](from.lastRefusal); coded == nil || coded.Code != apierror.Overloaded || coded.RetryAfter < minRetryDelay {
			t.Errorf("class %d: refusal = %v, expected OVERLOADED with a retry delay", class, from.lastRefusal)
		}
	}
}

func TestNoisySourcesShedOnlyThemselves(t *testing.T) {
	sim, sharedLane := newSimulation(), &Source{}
	const cost = 100 * time.Microsecond
	noisyIdentity := &source{lane: sharedLane, class: Login, identity: 1, cost: cost}
	quietIdentity := &source{lane: sharedLane, class: Login, identity: 2, cost: cost}
	noisyRouter := &source{lane: &Source{}, class: Login, cost: cost}
	quietRouter := &source{lane: &Source{}, class: Login, cost: cost}
	flood := func() {
		sim.submit(noisyIdentity, 30)
		for identity := range uint32(30) {
			noisyRouter.identity = identity
			sim.submit(noisyRouter, 1)
		}
	}
	sim.runFor(time.Second, flood)
	sim.runFor(time.Second, func() {
		flood()
		sim.submit(quietIdentity, 1)
		sim.submit(quietRouter, 1)
	})
	if quietIdentity.shedCount+quietRouter.shedCount > 0 || noisyIdentity.shedCount == 0 || noisyRouter.shedCount == 0 {
		t.Errorf("shed counts: quiet identity %d, quiet router %d, noisy identity %d, noisy router %d",
			quietIdentity.shedCount, quietRouter.shedCount, noisyIdentity.shedCount, noisyRouter.shedCount)
	}
	sim.runFor(overload.RefusalTimeout+100*time.Millisecond, func() {})
	if count := sim.scheduler.QueuedCount(); count != 0 {
		t.Errorf("100 ms after the last timeout, queued count = %d, expected 0", count)
	}
}

func TestLoginBacklogSetsALevelThatEnds(t *testing.T) {
	const routerCount, cost = 50, 200 * time.Microsecond
	sim := newSimulation()
	var routers []*source
	for router := range uint64(routerCount) {
		routers = append(routers, &source{lane: &Source{ID: router}, class: Login, cost: cost})
	}
	sim.runFor(120*time.Millisecond, func() {
		for _, router := range routers {
			sim.submit(router, 1)
		}
	})
	if interval := time.Duration(sim.scheduler.Load().GetIntervalUs()) * time.Microsecond; interval < routerCount*cost/2 || interval > 4*routerCount*cost {
		t.Errorf("interval=%s, expected about %s", interval, routerCount*cost)
	}
	sim.runFor(4*time.Second, func() {})
	if load := sim.scheduler.Load(); load != nil {
		t.Errorf("load=%v after the overload, expected none", load)
	}
}

func TestBurstIsAbsorbedAndRequiredTasksNeverExpire(t *testing.T) {
	sim := newSimulation()
	burst := &source{lane: &Source{}, class: Login, cost: 200 * time.Microsecond}
	sim.submit(burst, 1000)
	sim.runFor(time.Second, func() {})
	required := &source{lane: &Source{}, class: Reroute, cost: 10 * time.Millisecond, required: true}
	sim.submit(required, 300)
	sim.runFor(4*time.Second, func() {})
	if burst.runCount != 1000 || required.runCount != 300 {
		t.Errorf("run counts: burst %d of 1000, required %d of 300", burst.runCount, required.runCount)
	}
}

func TestOrderedLaneKeepsOrderAcrossWorkers(t *testing.T) {
	scheduler, lane := startScheduler(t, 4), &Source{}
	const taskCount = maxLaneSize / taskOverhead / 2
	next, done := 0, make(chan struct{})
	for i := range taskCount {
		scheduler.Submit(lane, newTask(Dial, true, func() {
			if next != i {
				t.Errorf("task %d ran at position %d", i, next)
			}
			if next++; next == taskCount {
				close(done)
			}
		}))
	}
	<-done
}

func TestInlineBudgetFollowsPollDelay(t *testing.T) {
	sim := newSimulation()
	countInline := func() (count int) {
		for lane := new(Source); sim.scheduler.AdmitInline(lane, Dial, 1); {
			count++
		}
		return count
	}
	for range 100 {
		sim.scheduler.AdjustInlineBudget(maxPollDelay)
	}
	if count := countInline(); count != maxInlineBudget {
		t.Errorf("inline count = %d, expected %d", count, maxInlineBudget)
	}
	sim.scheduler.AdjustInlineBudget(time.Second)
	if count := countInline(); count != maxInlineBudget {
		t.Errorf("after one long poll delay, inline count = %d, expected %d", count, maxInlineBudget)
	}
	for range 10 {
		sim.scheduler.AdjustInlineBudget(2 * maxPollDelay)
	}
	if count := countInline(); count != 0 {
		t.Errorf("after a long poll delay, inline count = %d, expected 0", count)
	}
}

func TestBulkWorkLeavesWorkersFree(t *testing.T) {
	scheduler, release, done := startScheduler(t, 2), make(chan struct{}), make(chan struct{})
	defer close(release)
	started := make(chan struct{}, 2)
	for _, class := range []Class{Reroute, Background} {
		scheduler.Submit(&Source{}, newTask(class, true, func() { started <- struct{}{}; <-release }))
	}
	<-started
	scheduler.Submit(&Source{}, newTask(Login, true, func() { close(done) }))
	<-done
	if len(started) != 0 {
		t.Error("both workers ran bulk tasks")
	}
}

func TestLoginsOfOneRouterUseEveryWorker(t *testing.T) {
	const workerCount = 4
	sim, router := newSimulation(), &source{lane: &Source{}, class: Login}
	sim.submit(router, workerCount*classes[Login].turnLength)
	for worker := range workerCount {
		if sim.scheduler.selectClass() != Login {
			t.Fatalf("worker=%d has no turn, with queued_count=%d", worker, sim.scheduler.QueuedCount())
		}
		sim.scheduler.startTurn(new(turn))
	}
}

// The logins of 150 ms arrive at once, at a controller that is two thirds busy.
func TestBurstThatDrainsSetsNoLevel(t *testing.T) {
	const routerCount, cost = 600, 167 * time.Microsecond
	sim := newSimulation()
	var routers []*source
	for router := range uint64(routerCount) {
		routers = append(routers, &source{lane: &Source{ID: router}, class: Login, cost: cost})
	}
	next := 0
	offerLogins := func(count int) {
		for ; count > 0; count-- {
			sim.submit(routers[next%routerCount], 1)
			next++
		}
	}
	offerLogins(4 * 150)
	sim.runFor(time.Second, func() {
		if offerLogins(4); sim.scheduler.Load() != nil {
			t.Fatalf("load=%v at time=%s, expected none", sim.scheduler.Load(), time.Duration(sim.now))
		}
	})
}
