package console

import (
	"math"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi"
)

func newStatus(second int) lease.Status {
	return lease.Status{ClusterTime: time.Unix(int64(second), 0)}
}

// newDialStats counts successes in the first bucket and failures beyond the last bound.
// Two of three circuits use a cached ticket, and need no dial.
func newDialStats(successCount, failureCount uint64) routerapi.Stats {
	buckets := make([]uint64, len(routerapi.LatencyBounds)+1)
	buckets[0], buckets[len(buckets)-1] = successCount, failureCount
	return routerapi.Stats{Circuits: 7, OpenedCircuits: 3 * successCount, Operations: []routerapi.OperationStats{
		{Name: "dial", Buckets: buckets, Outcomes: map[apierror.Code]uint64{0: successCount, apierror.Overloaded: failureCount}},
	}}
}

func TestSampleCoversOnlyItsInterval(t *testing.T) {
	var history History
	history.recordSample(lease.Status{}, newDialStats(0, 0))
	history.recordSample(newStatus(10), newDialStats(1000, 1000))
	history.recordSample(newStatus(10), newDialStats(1001, 1000))
	history.recordSample(newStatus(14), newDialStats(1080, 1020))
	samples := history.ReadSamples("c1", 0).Samples
	if len(samples) != 1 {
		t.Fatalf("samples = %v, expected one", samples)
	}
	dial := samples[0].Dial
	if samples[0].TimeMs != 14_000 || samples[0].CircuitCount != 7 || dial.SuccessesPerSecond != 60 || dial.FailuresPerSecond != 5 {
		t.Errorf("sample = %v, expected 7 circuits, 60 opens/s and 5 failures/s at 14 s", samples[0])
	}
	if math.Abs(float64(dial.P50Ms)-0.1*50/80) > 1e-6 || dial.P99Ms != 1000 || samples[0].Login.P99Ms != 0 {
		t.Errorf("sample = %v, expected dial p50 0.0625 ms, dial p99 1000 ms and no login latency", samples[0])
	}
}

func TestHistoryKeepsNewestSamples(t *testing.T) {
	var history History
	const lastSecond = maxSampleCount + 100
	for second := range lastSecond + 1 {
		history.recordSample(newStatus(second), routerapi.Stats{})
	}
	for afterMs, expectedCount := range map[int64]int{0: maxSampleCount, (lastSecond - 2) * 1000: 2, lastSecond * 1000: 0} {
		samples := history.ReadSamples("c1", afterMs).Samples
		if len(samples) != expectedCount {
			t.Fatalf("afterMs=%d: %d samples, expected %d", afterMs, len(samples), expectedCount)
		}
		for index, sample := range samples {
			if expectedMs := int64(lastSecond-expectedCount+1+index) * 1000; sample.TimeMs != expectedMs {
				t.Fatalf("afterMs=%d: sample %d has time %d, expected %d", afterMs, index, sample.TimeMs, expectedMs)
			}
		}
	}
}
