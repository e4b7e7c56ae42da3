package console

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// The history spans 30 minutes, which is longer than the longest lease.
const (
	sampleInterval = 2 * time.Second
	maxSampleCount = 900
)

// History is a ring buffer of samples. It reads counters that the gateway keeps
// anyway, so it adds no work to a login or a dial. Its zero value is ready for use.
type History struct {
	// mutex is a leaf in every lock order.
	mutex sync.Mutex
	// samples are immutable. The newest is at (sampleCount-1) % maxSampleCount.
	samples     [maxSampleCount]*apiv1.HistorySample
	sampleCount int
	// previous is the baseline of the next sample, unless previousTime is zero.
	previous     routerapi.Stats
	previousTime time.Time
}

// Run records samples until ctx ends.
func (h *History) Run(ctx context.Context, readStatus func() lease.Status, readStats func() routerapi.Stats) {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for {
		h.recordSample(readStatus(), readStats())
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// recordSample records nothing while cluster time is unknown or has not advanced.
func (h *History) recordSample(status lease.Status, stats routerapi.Stats) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !status.ClusterTime.After(h.previousTime) {
		return
	}
	if !h.previousTime.IsZero() {
		elapsed := status.ClusterTime.Sub(h.previousTime)
		sampleOperation := func(name string) *apiv1.OperationSample {
			return subtractStats(findOperation(stats, name), findOperation(h.previous, name), elapsed)
		}
		// The operation counts only misses of the ticket cache, but an ingress reports every open.
		dial := sampleOperation("dial")
		dial.SuccessesPerSecond = float32(float64(stats.OpenedCircuits-h.previous.OpenedCircuits) / elapsed.Seconds())
		h.samples[h.sampleCount%maxSampleCount] = &apiv1.HistorySample{
			TimeMs: status.ClusterTime.UnixMilli(), Quorum: status.FollowsLeader(), CircuitCount: uint64(stats.Circuits),
			Login: sampleOperation("login"), Dial: dial,
		}
		h.sampleCount++
	}
	h.previous, h.previousTime = stats, status.ClusterTime
}

// ReadSamples returns the samples later than afterMs, labeled with controller.
func (h *History) ReadSamples(controller string, afterMs int64) *apiv1.ControllerHistory {
	history := &apiv1.ControllerHistory{Controller: controller, IntervalMs: uint32(sampleInterval.Milliseconds())}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for sequence := max(h.sampleCount-maxSampleCount, 0); sequence < h.sampleCount; sequence++ {
		if sample := h.samples[sequence%maxSampleCount]; sample.TimeMs > afterMs {
			history.Samples = append(history.Samples, sample)
		}
	}
	return history
}

func findOperation(stats routerapi.Stats, name string) routerapi.OperationStats {
	for _, operation := range stats.Operations {
		if operation.Name == name {
			return operation
		}
	}
	return routerapi.OperationStats{}
}

func subtractStats(current, previous routerapi.OperationStats, elapsed time.Duration) *apiv1.OperationSample {
	buckets := slices.Clone(current.Buckets)
	for index, count := range previous.Buckets {
		buckets[index] -= count
	}
	sample := &apiv1.OperationSample{P50Ms: estimateQuantileMs(buckets, 0.5), P99Ms: estimateQuantileMs(buckets, 0.99)}
	for code, count := range current.Outcomes {
		if rate := float32(float64(count-previous.Outcomes[code]) / elapsed.Seconds()); code == 0 {
			sample.SuccessesPerSecond = rate
		} else {
			sample.FailuresPerSecond += rate
		}
	}
	return sample
}

// estimateQuantileMs interpolates linearly in a bucket, as Prometheus does.
func estimateQuantileMs(buckets []uint64, quantile float64) float32 {
	rank := 0.0
	for _, count := range buckets {
		rank += quantile * float64(count)
	}
	if rank == 0 {
		return 0
	}
	lowerMs := 0.0
	for index, bound := range routerapi.LatencyBounds {
		count, upperMs := float64(buckets[index]), bound.Seconds()*1000
		if rank <= count {
			return float32(lowerMs + (upperMs-lowerMs)*rank/count)
		}
		rank, lowerMs = rank-count, upperMs
	}
	return float32(lowerMs)
}
