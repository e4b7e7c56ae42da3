package processors

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestOneHeavySampleKeepsAllProcessorsForAWhile(t *testing.T) {
	for name, observeHeavy := range map[string]func(*governor){
		"CPU time":           func(g *governor) { g.observe(heavyShare, 0) },
		"waiting goroutines": func(g *governor) { g.observe(0, maxRunnableCount+1) },
	} {
		var state governor
		observeHeavy(&state)
		lightCount := 0
		for ; state.needsAll(); lightCount++ {
			state.observe(heavyShare*0.9, maxRunnableCount)
		}
		if lightCount != lightSampleCount {
			t.Errorf("%s: light_count=%d, expected %d", name, lightCount, lightSampleCount)
		}
	}
}

func TestLoadRestoresTheProcessors(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	runtime.SetDefaultGOMAXPROCS()
	defaultCount := runtime.GOMAXPROCS(0)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	waitForCount := func(expected int) {
		t.Helper()
		for ; runtime.GOMAXPROCS(0) != expected; time.Sleep(time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatalf("processor_count=%d, expected %d", runtime.GOMAXPROCS(0), expected)
			}
		}
	}
	goroutines.Go(func() { FollowLoad(ctx) })
	waitForCount(1)
	for range 2 * maxRunnableCount {
		goroutines.Go(func() {
			for ctx.Err() == nil {
				runtime.Gosched()
			}
		})
	}
	waitForCount(defaultCount)
}
