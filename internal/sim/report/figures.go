package report

import (
	"math"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/check"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// goodputLatency is the longest connect that counts as goodput.
const goodputLatency = time.Second

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

// toFigure returns nil for a duration that involves history.Forever.
func toFigure(duration time.Duration) *float64 {
	if duration >= history.Forever/2 {
		return nil
	}
	return new(toMilliseconds(duration))
}

// Distribution has nearest-rank percentiles, in which a failure is infinite.
type Distribution struct {
	Count  int      `json:"count"`
	Failed int      `json:"failed"`
	P50Ms  *float64 `json:"p50_ms"`
	P99Ms  *float64 `json:"p99_ms"`
	P999Ms *float64 `json:"p999_ms"`
	MaxMs  *float64 `json:"max_ms"`
}

// newDistribution sorts samples, in which history.Forever is a failure.
func newDistribution(samples []time.Duration) Distribution {
	if len(samples) == 0 {
		return Distribution{}
	}
	slices.Sort(samples)
	succeeded, _ := slices.BinarySearch(samples, history.Forever)
	getPercentile := func(perMille int) *float64 { return toFigure(findPercentile(samples, perMille)) }
	return Distribution{
		Count: len(samples), Failed: len(samples) - succeeded,
		P50Ms: getPercentile(500), P99Ms: getPercentile(990), P999Ms: getPercentile(999), MaxMs: getPercentile(1000),
	}
}

// findPercentile returns the element of nearest rank in sorted, which is not empty.
func findPercentile[Element any](sorted []Element, perMille int) Element {
	return sorted[(len(sorted)*perMille+999)/1000-1]
}

// Latency is the time to the first reply byte. Attempted includes the
// ineligible connects, and the distribution does not.
type Latency struct {
	Attempted  int `json:"attempted"`
	Ineligible int `json:"ineligible"`
	// SimulatorRetries counts the repeats after OUTCOME_UNKNOWN that the simulator added to the SDK's own, for eligible connects.
	SimulatorRetries int `json:"simulator_retries"`
	// DeadHostRetries counts those of SimulatorRetries whose service had a dead host.
	DeadHostRetries int `json:"dead_host_retries"`
	// OpenAttempts sums the circuits that SDKs requested during eligible connects.
	OpenAttempts int `json:"open_attempts"`
	// MaxConnectionAttempts is the most TCP connections that a device started during one connect.
	MaxConnectionAttempts int `json:"max_connection_attempts"`
	// GoodputPerSecond is the rate of the eligible connects that took at most goodputLatency.
	GoodputPerSecond float64 `json:"goodput_per_second"`
	Distribution
}

// Window measures the connects that were meant to start in an interval.
type Window struct {
	Warm Latency `json:"warm"`
	Cold Latency `json:"cold"`
}

func isMeasured(connect history.Connect) bool {
	return connect.Access == history.AccessAllowed && !connect.Ineligible
}

func getLatency(connect history.Connect) time.Duration {
	if connect.Code != 0 || connect.WrongReply {
		return history.Forever
	}
	return connect.Latency
}

func measureWindow(recorded *history.History, start, end time.Duration) Window {
	measure := func(cold bool) (result Latency) {
		var samples []time.Duration
		for _, connect := range recorded.Connects {
			if connect.Cold != cold || connect.Access != history.AccessAllowed || connect.Start < start || connect.Start >= end {
				continue
			}
			if result.Attempted++; connect.Ineligible {
				result.Ineligible++
			} else {
				samples = append(samples, getLatency(connect))
				result.OpenAttempts += int(connect.OpenAttempts)
				result.SimulatorRetries += int(connect.RepeatCount)
				result.DeadHostRetries += int(connect.DeadHostRepeatCount)
				result.MaxConnectionAttempts = max(result.MaxConnectionAttempts, int(connect.ConnectionAttempts))
			}
		}
		result.Distribution = newDistribution(samples)
		if goodCount, _ := slices.BinarySearch(samples, goodputLatency+1); goodCount > 0 {
			result.GoodputPerSecond = math.Round(float64(goodCount) / (end - start).Seconds())
		}
		return result
	}
	return Window{Warm: measure(false), Cold: measure(true)}
}

// ThroughputWindow counts the eligible connects of one check.ThroughputWindow.
type ThroughputWindow struct {
	StartMs float64 `json:"start_ms"`
	// ControllerCount is the least number of running controllers at any connect's start.
	ControllerCount int `json:"controller_count"`
	Eligible        int `json:"eligible"`
	Succeeded       int `json:"succeeded"`
}

func measureThroughput(analysis *check.Analysis) []ThroughputWindow {
	windows := []ThroughputWindow{}
	for _, connect := range analysis.Connects {
		if !isMeasured(connect) || connect.Start < 0 {
			continue
		}
		index := int(connect.Start / check.ThroughputWindow)
		for len(windows) <= index {
			windows = append(windows, ThroughputWindow{StartMs: toMilliseconds(time.Duration(len(windows)) * check.ThroughputWindow), ControllerCount: math.MaxInt})
		}
		window := &windows[index]
		window.ControllerCount = min(window.ControllerCount, analysis.Truth.CountRunning(connect.Start))
		if window.Eligible++; getLatency(connect) != history.Forever {
			window.Succeeded++
		}
	}
	return slices.DeleteFunc(windows, func(window ThroughputWindow) bool { return window.Eligible == 0 })
}

// RepairGap is the longest wait of each stream that a transit router's death
// interrupted. No value is below history.GapThreshold.
type RepairGap struct {
	Distribution
	Silent Distribution `json:"silent"`
	Reset  Distribution `json:"reset"`
	// LostStreamCount covers the whole run.
	LostStreamCount int `json:"lost_stream_count"`
}

func measureRepairGap(analysis *check.Analysis) RepairGap {
	gaps := map[history.FaultKind][]time.Duration{}
	for _, fault := range analysis.Faults {
		if fault.Transit && (fault.Kind == history.FaultKill || fault.Kind == history.FaultPowerOff) {
			gaps[fault.Kind] = append(gaps[fault.Kind], analysis.MeasureRepairGaps(fault)...)
		}
	}
	silent, reset := gaps[history.FaultPowerOff], gaps[history.FaultKill]
	return RepairGap{
		Distribution: newDistribution(slices.Concat(silent, reset)), Silent: newDistribution(silent), Reset: newDistribution(reset),
		LostStreamCount: countLostStreams(analysis, -history.Forever),
	}
}

func countLostStreams(analysis *check.Analysis, since time.Duration) int {
	count := 0
	for _, stream := range analysis.Streams {
		if stream.Code != 0 && stream.End >= since && analysis.IsProtected(stream) {
			count++
		}
	}
	return count
}

// Takeover is the move of the circuits of controllers that stopped together.
type Takeover struct {
	FaultMs      float64 `json:"fault_ms"`
	CircuitCount int     `json:"circuit_count"`
	// DurationMs runs from the fault, and AfterDetectionMs from the first router's detection.
	DurationMs       *float64 `json:"duration_ms"`
	AfterDetectionMs *float64 `json:"after_detection_ms"`
}

func measureTakeovers(analysis *check.Analysis) []Takeover {
	result := []Takeover{}
	for _, takeover := range analysis.MeasureTakeovers() {
		if hasSurvivor := analysis.Truth.CountRunning(takeover.Start) > 0; !hasSurvivor {
			continue
		}
		figure := Takeover{FaultMs: toMilliseconds(takeover.Start), CircuitCount: takeover.CircuitCount, DurationMs: toFigure(takeover.Completed - takeover.Start)}
		if takeover.Detected != history.Forever {
			figure.AfterDetectionMs = toFigure(takeover.Completed - takeover.Detected)
		}
		result = append(result, figure)
	}
	return result
}

func measureRouterRestarts(analysis *check.Analysis) Distribution {
	var samples []time.Duration
	for _, restart := range analysis.RouterRestarts {
		switch {
		case !analysis.Truth.LacksQuorum(restart.Start, restart.Start):
		case restart.Replied:
			samples = append(samples, restart.End-restart.Start)
		default:
			samples = append(samples, history.Forever)
		}
	}
	return newDistribution(samples)
}

func measureRefusals(analysis *check.Analysis) Distribution {
	var samples []time.Duration
	add := func(controller ids.Controller, start, end time.Duration) {
		if waited, ok := analysis.MeasureRefusal(controller, start, end); ok {
			samples = append(samples, waited)
		}
	}
	for _, write := range analysis.Writes {
		add(write.Controller, write.Start, write.End)
	}
	for _, read := range analysis.Reads {
		if read.Linearizable {
			add(read.Controller, read.Start, read.End)
		}
	}
	return newDistribution(samples)
}

// Survivor is the memory of a controller while it ran alone.
type Survivor struct {
	Process      string `json:"process"`
	PeakRSSBytes uint64 `json:"peak_rss_bytes"`
	CircuitCount int    `json:"circuit_count"`
	// BytesPerAddedCircuit compares the peak with the last sample before any controller stopped.
	BytesPerAddedCircuit *float64 `json:"bytes_per_added_circuit"`
}

func measureSurvivor(analysis *check.Analysis) *Survivor {
	var peak, baseline history.ProcessSample
	getPeak := func(sample history.ProcessSample) uint64 { return max(sample.RSSBytes, sample.PeakRSSBytes) }
	for _, sample := range analysis.ProcessSamples {
		if sample.Controller != 0 && analysis.Truth.RunsAlone(sample.Controller, sample.At) && getPeak(sample) > getPeak(peak) {
			peak = sample
		}
	}
	if peak.Controller == 0 {
		return nil
	}
	for _, sample := range analysis.ProcessSamples {
		if sample.Controller == peak.Controller && sample.At < peak.At && analysis.Truth.CountRunning(sample.At) == len(analysis.Run().Controllers) &&
			(baseline.Controller == 0 || sample.At > baseline.At) {
			baseline = sample
		}
	}
	result := &Survivor{Process: peak.Process, PeakRSSBytes: getPeak(peak)}
	baselineCount := 0
	for at, liveCount := range analysis.CountOwned(peak.Controller) {
		if at <= baseline.At {
			baselineCount = liveCount
		}
		result.CircuitCount = max(result.CircuitCount, liveCount)
	}
	if baseline.Controller != 0 && result.CircuitCount > baselineCount {
		result.BytesPerAddedCircuit = new((float64(result.PeakRSSBytes) - float64(getPeak(baseline))) / float64(result.CircuitCount-baselineCount))
	}
	return result
}

// Recovery runs from the command of the first forced recovery.
type Recovery struct {
	FirstWriteMs *float64 `json:"first_write_ms"`
	// FirstLoginMs counts only logins that started after the command returned.
	FirstLoginMs    *float64 `json:"first_login_ms"`
	LostStreamCount int      `json:"lost_stream_count"`
}

func measureRecovery(analysis *check.Analysis) *Recovery {
	index := slices.IndexFunc(analysis.Faults, func(fault history.Fault) bool { return fault.Kind == history.FaultRecover })
	if index < 0 {
		return nil
	}
	fault, firstWrite, firstLogin := analysis.Faults[index], history.Forever, history.Forever
	for _, write := range analysis.Writes {
		if write.Code == 0 && write.End > fault.Start {
			firstWrite = min(firstWrite, write.End-fault.Start)
		}
	}
	for _, login := range analysis.Logins {
		if login.Code == 0 && login.Start >= fault.End {
			firstLogin = min(firstLogin, login.Start+login.Latency-fault.Start)
		}
	}
	return &Recovery{toFigure(firstWrite), toFigure(firstLogin), countLostStreams(analysis, fault.Start)}
}
