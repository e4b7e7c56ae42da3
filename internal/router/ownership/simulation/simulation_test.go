package simulation

import (
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
)

const (
	defaultSeedCount = 1100
	maxFailureCount  = 20
)

func readSetting(t *testing.T, name string) (value uint64, isSet bool) {
	text := os.Getenv(name)
	if text == "" {
		return 0, false
	}
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		t.Fatalf("%s=%q: %v", name, text, err)
	}
	return value, true
}

func TestSimulation(t *testing.T) {
	if seed, isSet := readSetting(t, "HOLDFAST_SEED"); isSet {
		if err := runSeed(seed, t.Logf).failure; err != nil {
			t.Fatalf("HOLDFAST_SEED=%d: %v", seed, err)
		}
		return
	}
	seedCount, isSet := readSetting(t, "HOLDFAST_SEEDS")
	if !isSet {
		seedCount = defaultSeedCount
	}
	var nextSeed, failureCount atomic.Uint64
	totals := make([]coverage, runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for worker := range totals {
		workers.Go(func() {
			for seed := nextSeed.Add(1) - 1; seed < seedCount && failureCount.Load() < maxFailureCount; seed = nextSeed.Add(1) - 1 {
				finished := runSeed(seed, nil)
				if finished.failure != nil {
					failureCount.Add(1)
					t.Errorf("HOLDFAST_SEED=%d: %v", seed, finished.failure)
				}
				totals[worker].add(finished.coverage)
			}
		})
	}
	workers.Wait()
	var total coverage
	for _, part := range totals {
		total.add(part)
	}
	for index, name := range []string{
		"dials", "owner changes", "obeyed commands", "rejected commands", "takeovers", "acknowledged batches",
		"path switches", "closed circuits", "resumption attempts", "rejected opens", "router restarts",
	} {
		if t.Logf("%s: %d", name, total[index+1]); total[index+1] == 0 && seedCount >= defaultSeedCount {
			t.Errorf("%d seeds had no %s", seedCount, name)
		}
	}
}

func (c *coverage) add(other coverage) {
	for index, count := range other {
		c[index] += count
	}
}

func TestSeedReproducesRun(t *testing.T) {
	for seed := range uint64(20) {
		first, second := runSeed(seed, nil), runSeed(seed, nil)
		if first.eventCount != second.eventCount || first.coverage != second.coverage || first.random.Uint64() != second.random.Uint64() {
			t.Errorf("seed=%d: the first run had %d events, the second %d", seed, first.eventCount, second.eventCount)
		}
	}
}
