package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wirrin-logistics/holdfast/internal/sim/process"
)

const (
	maxRate = 1e7
	minRate = 10
	// A search multiplies by growthFactor until it brackets the limit, then bisects to within searchPrecision.
	growthFactor    = 1.5
	searchPrecision = 1.06
	// A step lasts a fifth of the reported measurement.
	stepsPerMeasurement = 5
	// BackOffFactor lowers the rate after a full-length measurement has failed.
	BackOffFactor = 0.92

	// normalFactor is the share of the peak rate that follows an overload.
	normalFactor = 0.7
	// normalDuration is how long that share is offered.
	normalDuration = 10 * time.Second
)

// measurement is one constant rate.
type measurement struct {
	*recorder
	duration       time.Duration
	attemptedCount int64
	usage          usage
}

func (m *measurement) findPercentile(quantile float64) *float64 {
	return m.latencies.findPercentile(quantile, m.attemptedCount)
}

// findMissPercentile returns 0 if no operation was a miss.
func (m *measurement) findMissPercentile(quantile float64) *float64 {
	if m.missCount.Load() == 0 {
		return new(0.0)
	}
	return m.missLatencies.findPercentile(quantile, m.missCount.Load())
}

// isWithinLimit judges the misses alone too, because the other circuits would hide them.
func (m *measurement) isWithinLimit() bool {
	isLate := func(p99 *float64) bool { return p99 == nil || *p99 >= float64(latencyLimit.Milliseconds()) }
	return !isLate(m.findPercentile(0.99)) && !isLate(m.findMissPercentile(0.99))
}

// computeRate counts correct answers only.
func (m *measurement) computeRate() float64 {
	return math.Round(float64(m.latencies.total()) / m.duration.Seconds())
}

func (m *measurement) computeCPUPerOperation() float64 {
	return math.Round(float64(m.usage.cpuTime.Microseconds())/float64(max(1, m.attemptedCount))*10) / 10
}

func (b *benchmark) measureRate(ctx context.Context, offered load, servers []*server, step phase, profileFile string) (*measurement, error) {
	prepareHeap(step)
	if profileFile != "" {
		if err := servers[0].requestProfile(profileRequest{profileFile, step.duration}); err != nil {
			return nil, err
		}
	}
	before, err := readUsage(servers)
	if err != nil {
		return nil, err
	}
	m, collectionCount := &measurement{duration: step.duration}, countCollections()
	sampling, stopSampling := context.WithCancel(ctx)
	var sampler errgroup.Group
	sampler.Go(func() error {
		for running := true; running; {
			running = process.Sleep(sampling, windowLength)
			sample, err := readUsage(servers)
			if err != nil {
				return err
			}
			m.usage = usage{cpuTime: sample.cpuTime - before.cpuTime, rssBytes: max(m.usage.rssBytes, sample.rssBytes), peakRSSBytes: max(m.usage.peakRSSBytes, sample.peakRSSBytes)}
		}
		return nil
	})
	m.recorder, err = b.offerLoad(ctx, offered, step)
	stopSampling()
	if samplerErr := sampler.Wait(); err != nil || samplerErr != nil {
		return nil, errors.Join(samplerErr, err)
	}
	m.attemptedCount = m.countAttempted()
	b.logger.Info("measured", "offered", math.Round(step.rate), "answered", m.computeRate(), "shed", m.shedCount.Load(), "duration", step.duration,
		"p50_ms", formatPercentile(m.findPercentile(0.5)), "p99_ms", formatPercentile(m.findPercentile(0.99)),
		"miss_p99_ms", formatPercentile(m.findMissPercentile(0.99)), "lag_p99_ms", formatPercentile(m.lags.findPercentile(0.99, m.attemptedCount)), "cpu_us", m.computeCPUPerOperation(),
		"slow_seconds", m.listSlowSeconds(), "generator_gc_count", countCollections()-collectionCount)
	return m, nil
}

func formatPercentile(milliseconds *float64) string {
	if milliseconds == nil {
		return "failure"
	}
	return fmt.Sprintf("%.1f", *milliseconds)
}

// findRate returns a full-length measurement at the fixed rate, or else at the
// highest rate that stays within the limit. That measurement is never repeated
// at one rate, so a lucky step of the search cannot become the result.
func (b *benchmark) findRate(ctx context.Context, offered load, servers []*server, profileFile string) (*measurement, error) {
	rate := b.rate
	if rate == 0 {
		var err error
		if rate, err = b.searchRate(ctx, offered, servers); err != nil {
			return nil, err
		}
	}
	for ; rate >= minRate || rate == b.rate; rate *= BackOffFactor {
		if m, err := b.measureRate(ctx, offered, servers, phase{rate, b.duration}, profileFile); err != nil || b.rate != 0 || m.isWithinLimit() {
			return m, err
		}
	}
	return nil, fmt.Errorf("no rate of at least %d per second has p99 under %s", minRate, latencyLimit)
}

func (b *benchmark) searchRate(ctx context.Context, offered load, servers []*server) (float64, error) {
	return SearchRate(offered.initialRate*float64(len(b.serverCPUs)), func(rate float64) (bool, error) {
		m, err := b.measureRate(ctx, offered, servers, phase{rate, b.duration / stepsPerMeasurement}, "")
		return err == nil && m.isWithinLimit(), err
	})
}

// SearchRate returns the highest rate at which runStep passes, or 0 if there is none.
// It gives a failed step a second try, so that one stall does not end the search early.
func SearchRate(initialRate float64, runStep func(rate float64) (isWithinLimit bool, err error)) (float64, error) {
	passed, failed := 0.0, math.Inf(1)
	for rate := initialRate; rate >= minRate && rate <= maxRate && failed > passed*searchPrecision; {
		withinLimit, err := runStep(rate)
		if err == nil && !withinLimit {
			withinLimit, err = runStep(rate)
		}
		if err != nil {
			return 0, err
		}
		if withinLimit {
			passed = rate
		} else {
			failed = rate
		}
		switch {
		case passed == 0:
			rate /= growthFactor
		case math.IsInf(failed, 1):
			rate *= growthFactor
		default:
			rate = math.Sqrt(passed * failed)
		}
	}
	return passed, nil
}

type overloadResult struct {
	OfferedPerSecond float64 `json:"offered_per_second"`
	// GoodputPerSecond counts correct answers within 500 ms, and GoodputShare divides it by the peak rate.
	GoodputPerSecond float64 `json:"goodput_per_second"`
	GoodputShare     float64 `json:"goodput_share"`
	// AnsweredShare also counts the late answers that arrive during the overload, because a late report is still of use.
	AnsweredShare float64 `json:"answered_share"`
	// RecoveryMs runs from the end of the overload until p99 has been within
	// the limit in every 100 ms window for a second. It is null if that never happens.
	RecoveryMs *int64 `json:"recovery_ms"`
	// DeviceRecoveryMs is the same for the requests that a device waits for, which excludes reports.
	DeviceRecoveryMs  *int64   `json:"device_recovery_ms"`
	MaxStatusGapMs    int64    `json:"max_status_gap_ms,omitempty"`
	GeneratorLagP99Ms *float64 `json:"generator_lag_p99_ms"`
}

func (b *benchmark) measureOverload(ctx context.Context, offered load, peakRate float64) (*overloadResult, error) {
	overloadDuration := (b.duration / 2).Truncate(windowLength)
	phases := []phase{{b.overloadFactor * peakRate, overloadDuration}, {normalFactor * peakRate, normalDuration}}
	prepareHeap(phases...)
	if offered.statusGap != nil {
		offered.statusGap.Store(0)
	}
	outcomes, err := b.offerLoad(ctx, offered, phases...)
	if err != nil {
		return nil, err
	}
	var usefulCount, answeredCount int64
	overloadWindowCount := int(overloadDuration / windowLength)
	for i := range overloadWindowCount {
		usefulCount += outcomes.windows[i].usefulCount.Load()
		answeredCount += outcomes.windows[i].answeredCount.Load()
	}
	normal := outcomes.windows[overloadWindowCount:]
	measured := &overloadResult{
		OfferedPerSecond: b.overloadFactor * peakRate,
		RecoveryMs:       findRecoveryMs(normal, func(w *window) *timeliness { return &w.all }),
	}
	measured.DeviceRecoveryMs = measured.RecoveryMs
	if outcomes.missCount.Load() > 0 {
		measured.DeviceRecoveryMs = findRecoveryMs(normal, func(w *window) *timeliness { return &w.misses })
	}
	measured.GoodputPerSecond = math.Round(float64(usefulCount) / overloadDuration.Seconds())
	measured.GoodputShare = math.Round(measured.GoodputPerSecond/peakRate*100) / 100
	measured.AnsweredShare = math.Round(float64(answeredCount)/overloadDuration.Seconds()/peakRate*100) / 100
	measured.GeneratorLagP99Ms = outcomes.lags.findPercentile(0.99, outcomes.countAttempted())
	if offered.statusGap != nil {
		measured.MaxStatusGapMs = time.Duration(offered.statusGap.Load()).Milliseconds()
	}
	return measured, nil
}

// findRecoveryMs returns the start of the first second in which every window has p99 within the limit, or nil.
func findRecoveryMs(windows []window, selectCounts func(*window) *timeliness) *int64 {
	stableCount := 0
	for i := range windows {
		counts := selectCounts(&windows[i])
		if stableCount++; !isP99WithinLimit(counts.attemptedCount.Load(), counts.timelyCount.Load()) {
			stableCount = 0
		}
		if stableCount == windowsPerSecond {
			return new(int64(i+1-stableCount) * windowLength.Milliseconds())
		}
	}
	return nil
}
