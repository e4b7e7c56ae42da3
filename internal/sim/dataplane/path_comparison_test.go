package dataplane

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/score"
)

// offerSkewedLoad has client n dial 10/n² times a second, at random, and at least once in 20 s.
func (l *pathLoad) offerSkewedLoad(duration time.Duration) (latencies []time.Duration, failureCount int) {
	const step = 5 * time.Millisecond
	var pending []*transfer
	for elapsed := time.Duration(0); elapsed < duration || len(pending) > 0 && elapsed < duration+2*dialTimeout; elapsed += step {
		for index, client := range l.clients {
			if rate := max(10/float64((index+1)*(index+1)), 0.05); elapsed < duration && l.random.Float64() < rate*step.Seconds() {
				pending = append(pending, client.dial("alpha", requestPattern))
			}
		}
		l.runFor(step)
		pending = slices.DeleteFunc(pending, func(request *transfer) bool {
			if request.client.hasReadEOF {
				latencies = append(latencies, l.now.Sub(request.startedAt))
			} else if request.dialError != nil {
				failureCount++
			}
			return request.client.hasReadEOF || request.dialError != nil
		})
	}
	return latencies, failureCount + len(pending)
}

func TestCompareScoringOfPaths(t *testing.T) {
	if os.Getenv("HOLDFAST_COMPARE") == "" {
		t.Skip("set HOLDFAST_COMPARE to print the comparison")
	}
	faults := maps.Clone(grayPathFaults)
	faults["none"] = func(*pathLoad) func() { return nil }
	faults["idle"] = faults["none"]
	for _, name := range slices.Sorted(maps.Keys(faults)) {
		for _, variant := range []string{"off", "chooser", "reports"} {
			score.IsPathScoringOff, score.AreReportsOff = variant == "off", variant == "chooser"
			var latencies []time.Duration
			failureCount, frameCount := 0, 0
			for seed := range 5 {
				t.Run(name+" "+variant, func(t *testing.T) {
					t.Setenv("HOLDFAST_SEED", fmt.Sprint(100+seed))
					l := &pathLoad{script: newScript(t, addClients(19))}
					l.stream = l.openIdleStreams(1)[0]
					l.offerSkewedLoad(10 * time.Second)
					faults[name](l)
					for _, p := range l.processes {
						p.filter = func(c *connection, sent frame) { frameCount++; c.queue(sent) }
					}
					if name == "idle" {
						l.runFor(time.Minute)
						latencies = append(latencies, 0)
						return
					}
					measured, failed := l.offerSkewedLoad(time.Minute)
					latencies, failureCount = append(latencies, measured...), failureCount+failed
				})
			}
			if slices.Sort(latencies); len(latencies) > 0 {
				timelyCount, _ := slices.BinarySearch(latencies, timelyLatency)
				fmt.Printf("| %s | %s | %d | %d | %d | %s | %d |\n", name, variant, len(latencies)+failureCount, failureCount, len(latencies)-timelyCount, latencies[len(latencies)*99/100], frameCount)
			}
		}
	}
}
