package simulation

import (
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
)

const (
	faultPhaseDuration = 40 * time.Second
	livenessTimeout    = 60 * time.Second
)

func (w *world) run() (failure *violation) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			failure = &cause
		default:
			failure = &violation{"panic", fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
	}()
	for _, m := range w.machines {
		m.boot()
		m.bootstrap()
		m.start()
	}
	w.repeat(250*time.Millisecond, w.probe)
	if w.script != nil {
		w.script()
		return nil
	}
	w.repeat(w.profile.requestInterval, w.submitRandomRequest)
	w.repeat(w.profile.faultInterval, w.injectFault)
	if w.profile.growsFromOne {
		w.growFromOne()
	} else {
		w.advance(w.drawDuration(3 * time.Second))
	}
	w.faulty = true
	w.advance(faultPhaseDuration)
	w.faulty = false
	w.checkLiveness()
	return nil
}

// checkLiveness requires that, once the faults have run out, every controller
// takes its role and commits a write. The operator only empties fenced disks, and recovers from the loss of a majority of the voters' disks.
func (w *world) checkLiveness() {
	w.writeTrace("no more faults")
	writes := make([]*attempt, len(w.machines))
	for second := range livenessTimeout / time.Second {
		w.network.cuts = [idLimit][idLimit]cut{}
		finishedCount := 0
		for i, m := range w.machines {
			if m.stalledUntil, m.fullUntil = 0, 0; m.process == nil && m.isFenced() {
				m.disk = newDisk()
			}
			if m.start(); !m.process.isRunning() {
				continue
			}
			last := writes[i]
			if last != nil && last.response != nil && last.response.Err == nil && m.process.isWhole() {
				finishedCount++
			} else {
				writes[i] = w.submit(m.process, core.KindWrite, fmt.Sprint(len(w.history.attempts)), commandAddLast)
			}
		}
		if finishedCount == len(w.machines) {
			return
		}
		// An attempt turns machines off, so they get time to return.
		if w.profile.placesVoters && second%15 == 14 {
			w.recoverLostVoters()
		}
		w.advance(time.Second)
	}
	var statuses []core.Status
	for _, m := range w.machines {
		if m.process != nil {
			statuses = append(statuses, m.process.core.Status())
		}
	}
	w.reportViolation("liveness", "the cluster is not whole %s after the last fault: %+v", livenessTimeout, statuses)
}

// isWhole reports whether p has quorum in a cluster of every machine, each in its role.
func (p *process) isWhole() bool {
	return p.world.isMemberWithQuorum(p) && p.state.memberCount == len(p.world.machines) && p.hasPlacedVoters()
}

func readSetting(t *testing.T, name string, defaultValue uint64) uint64 {
	text := os.Getenv(name)
	if text == "" {
		return defaultValue
	}
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		t.Fatalf("%s: %v", name, err)
	}
	return value
}

func TestSeeds(t *testing.T) {
	runSeeds(t, newWorld, []string{
		"acknowledged write", "linearizable read", "NO_QUORUM", "OUTCOME_UNKNOWN", "login without quorum", "state older than 10 minutes",
		"state older than 20 minutes", "empty disk", "old disk", "rejoined", "snapshot copied", "recovery", "adopted write", "fenced", "wall-clock step",
		"old disk without a witness", "old disk beside restarted witnesses", "old disk of a sole voter", "wall-clock step without routers",
		"two old disks", "copy of a cluster of one", "trust-disk", "key revocation", "forgotten vote",
	})
}

// runSeeds requires that no run has a violation, and that some run has each of requiredEvents.
func runSeeds(t *testing.T, createWorld func(seed uint64, trace func(string)) *world, requiredEvents []string) {
	firstSeed, seedCount := readSetting(t, "HOLDFAST_FIRST_SEED", 1), readSetting(t, "HOLDFAST_SEEDS", 200)
	var trace func(string)
	if seedCount == 1 {
		trace = func(line string) { fmt.Println(line) }
	}
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	var (
		startedCount     atomic.Uint64
		workers          sync.WaitGroup
		mutex            sync.Mutex
		counts, failures = map[string]int{}, map[string]int{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < seedCount; offset = startedCount.Add(1) - 1 {
				w := createWorld(firstSeed+offset, trace)
				failure := w.run()
				mutex.Lock()
				for name, count := range w.counts {
					counts[name] += count
				}
				if failure != nil {
					if failures[failure.checker]++; failures[failure.checker] <= 3 {
						t.Errorf("HOLDFAST_SEEDS=1 HOLDFAST_FIRST_SEED=%d: %s at %s: %s", firstSeed+offset, failure.checker, w.now, failure.detail)
					}
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("failed seeds by checker: %v", failures)
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%10d %s", counts[name], name)
	}
	// A checker that saw no relevant event has checked nothing.
	for _, name := range requiredEvents {
		if seedCount >= 200 && counts[name] == 0 {
			t.Errorf("no run had the event %q", name)
		}
	}
}

func TestSeedReproducesRun(t *testing.T) {
	for seed := range uint64(5) {
		first, second := newWorld(seed, nil), newWorld(seed, nil)
		first.run()
		second.run()
		if first.digest != second.digest {
			t.Errorf("seed %d gave digests %x and %x", seed, first.digest, second.digest)
		}
	}
}
