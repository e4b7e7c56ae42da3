package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

const maxBucketCount = 400

type event struct {
	at          time.Duration
	description string
}

// timeline divides a run into the buckets that all charts share.
type timeline struct {
	duration, bucketSize time.Duration
	bucketCount          int
	events               []event
}

func newTimeline(recorded *history.History) *timeline {
	duration := max(recorded.Run().Duration, time.Second)
	result := &timeline{duration: duration, bucketSize: (duration/maxBucketCount + time.Second).Truncate(time.Second)}
	result.bucketCount = int(duration / result.bucketSize)
	descriptions := map[time.Duration][]string{}
	add := func(at time.Duration, description string) {
		if at = at.Round(time.Second); at >= 0 && at < duration && !slices.Contains(descriptions[at], description) {
			descriptions[at] = append(descriptions[at], description)
		}
	}
	for _, fault := range recorded.Faults {
		description := cmp.Or(fault.Description, string(fault.Kind))
		add(fault.Start, description)
		if fault.Kind != history.FaultRecover && fault.End >= fault.Start+time.Second {
			add(fault.End, "end of "+description)
		}
	}
	for _, at := range slices.Sorted(maps.Keys(descriptions)) {
		result.events = append(result.events, event{at, strings.Join(descriptions[at], "; ")})
	}
	return result
}

func (t *timeline) findBucket(at time.Duration) (int, bool) {
	bucket := int(at / t.bucketSize)
	return bucket, at >= 0 && bucket < t.bucketCount
}

// findEnd returns the time at which to draw an operation: its end, because a fault also delays one that started before it.
// An operation that starts within the charts stays within them.
func (t *timeline) findEnd(start, latency time.Duration) time.Duration {
	return max(start, min(start+latency, time.Duration(t.bucketCount)*t.bucketSize-1))
}

func (t *timeline) newSeries(name string, initial float64) series {
	return series{name, slices.Repeat([]float64{initial}, t.bucketCount)}
}

// addEvent makes target a rate per second.
func (t *timeline) addEvent(target series, at time.Duration) {
	if bucket, ok := t.findBucket(at); ok {
		target.values[bucket] += 1 / t.bucketSize.Seconds()
	}
}

func (t *timeline) setValue(target series, at time.Duration, value float64) {
	if bucket, ok := t.findBucket(at); ok {
		target.values[bucket] = value
	}
}

// buildCharts returns the latency chart first.
func (r *Report) buildCharts() []chart {
	recorded := r.analysis.History
	t := newTimeline(recorded)
	latency := t.newChart("Time to first reply byte (ms)", true, t.measureLatencies(recorded.Connects)...)
	memory, processor := t.measureControllers(recorded)
	return []chart{
		latency,
		t.newChart("Connects and logins per second", false, t.measureClientRates(recorded)...),
		t.newChart("Dials and connection attempts per second", false, t.measureCounts(recorded.Counts)...),
		t.newChart("Live circuits by owner", false, r.measureOwners(t)...),
		t.newChart("Administrative writes per second", false, t.measureWriteRates(recorded.Writes)...),
		t.newChart("CPU by role (% of one core)", false, t.measureRoles(recorded.ProcessSamples)...),
		t.newChart("Controller RSS (MiB)", false, memory...),
		t.newChart("Controller CPU (% of one core)", false, processor...),
	}
}

func (t *timeline) measureLatencies(connects []history.Connect) []series {
	warm, cold := make([][]time.Duration, t.bucketCount), make([][]time.Duration, t.bucketCount)
	for _, connect := range connects {
		if bucket, ok := t.findBucket(t.findEnd(connect.Start, connect.Latency)); ok && isMeasured(connect) {
			samples := warm
			if connect.Cold {
				samples = cold
			}
			samples[bucket] = append(samples[bucket], getLatency(connect))
		}
	}
	var lines []series
	for _, name := range []string{"warm p50", "warm p99", "warm p99.9", "cold p50", "cold p99"} {
		lines = append(lines, t.newSeries(name, math.NaN()))
	}
	for bucket := range t.bucketCount {
		set := func(lines []series, samples []time.Duration) {
			distribution := newDistribution(samples)
			for index, figure := range []*float64{distribution.P50Ms, distribution.P99Ms, distribution.P999Ms}[:len(lines)] {
				if figure != nil {
					lines[index].values[bucket] = *figure
				} else if distribution.Count > 0 {
					lines[index].values[bucket] = math.Inf(1)
				}
			}
		}
		set(lines[:3], warm[bucket])
		set(lines[3:], cold[bucket])
	}
	return lines
}

func (t *timeline) measureClientRates(recorded *history.History) []series {
	connects, logins := t.newSeries("connects", 0), t.newSeries("logins", 0)
	failedConnects, failedLogins := t.newSeries("failed connects", 0), t.newSeries("failed logins", 0)
	for _, connect := range recorded.Connects {
		switch {
		case !isMeasured(connect):
		case getLatency(connect) == history.Forever:
			t.addEvent(failedConnects, t.findEnd(connect.Start, connect.Latency))
		default:
			t.addEvent(connects, connect.Start+connect.Latency)
		}
	}
	for _, login := range recorded.Logins {
		if login.Code == 0 {
			t.addEvent(logins, login.Start+login.Latency)
		} else {
			t.addEvent(failedLogins, t.findEnd(login.Start, login.Latency))
		}
	}
	return []series{connects, logins, failedConnects, failedLogins}
}

func (t *timeline) measureCounts(counts []history.Count) []series {
	lines := []series{t.newSeries("dials at controllers", 0), t.newSeries("devices' connections", 0), t.newSeries("hosts' connections", 0), t.newSeries("routers' connections", 0)}
	counters := []history.Counter{dialCounter, history.DeviceConnections, history.HostConnections, history.RouterConnections}
	for _, count := range counts {
		index := slices.Index(counters, count.Counter)
		if bucket, ok := t.findBucket(count.Start); ok && index >= 0 {
			lines[index].values[bucket] += float64(count.Value) / t.bucketSize.Seconds()
		}
	}
	return lines
}

func (t *timeline) measureRoles(samples []history.ProcessSample) []series {
	byRole := map[string]series{}
	for _, interval := range listCPUIntervals(samples) {
		if _, ok := byRole[interval.role]; !ok {
			byRole[interval.role] = t.newSeries(interval.role, 0)
		}
		if bucket, ok := t.findBucket((interval.start + interval.end) / 2); ok {
			byRole[interval.role].values[bucket] += 100 * float64(interval.used) / float64(t.bucketSize)
		}
	}
	return slices.SortedFunc(maps.Values(byRole), func(a, b series) int { return cmp.Compare(a.name, b.name) })
}

// faultRow is one line of the page's table of faults. The markers number the charts' events.
type faultRow struct{ Start, End, Description string }

// formatTime adds the number of the charts' marker at that time, if there is one.
func (t *timeline) formatTime(at time.Duration) string {
	text := formatSeconds(toMilliseconds(at))
	if index := slices.IndexFunc(t.events, func(e event) bool { return e.at == at.Round(time.Second) }); index >= 0 {
		text += fmt.Sprintf(" (%d)", index+1)
	}
	return text
}

type narrationRow struct{ At, Text string }

func (r *Report) listNarrations() (rows []narrationRow) {
	t := newTimeline(r.analysis.History)
	for _, narration := range slices.SortedStableFunc(slices.Values(r.analysis.Narrations), func(a, b history.Narration) int { return cmp.Compare(a.At, b.At) }) {
		rows = append(rows, narrationRow{t.formatTime(narration.At), narration.Text})
	}
	return rows
}

func (r *Report) listFaults() (rows []faultRow) {
	t := newTimeline(r.analysis.History)
	for _, fault := range slices.SortedStableFunc(slices.Values(r.analysis.Faults), func(a, b history.Fault) int { return cmp.Compare(a.Start, b.Start) }) {
		row := faultRow{t.formatTime(fault.Start), "never", cmp.Or(fault.Description, string(fault.Kind))}
		if fault.End < history.Forever {
			row.End = t.formatTime(fault.End)
		}
		rows = append(rows, row)
	}
	return rows
}

func (t *timeline) measureWriteRates(writes []history.Write) []series {
	byOutcome := map[string]series{}
	for _, write := range writes {
		name := "acknowledged"
		if write.Code != 0 {
			name = write.Code.Error()
		}
		if _, ok := byOutcome[name]; !ok {
			byOutcome[name] = t.newSeries(name, 0)
		}
		t.addEvent(byOutcome[name], write.End)
	}
	return slices.SortedFunc(maps.Values(byOutcome), func(a, b series) int { return strings.Compare(strings.ToLower(a.name), strings.ToLower(b.name)) })
}

func (r *Report) measureOwners(t *timeline) []series {
	var lines []series
	for _, controller := range r.analysis.Run().Controllers {
		counts := t.newSeries(controller.Name+" ("+controller.Region+")", math.NaN())
		counts.values[0] = 0
		for at, liveCount := range r.analysis.CountOwned(controller.ID) {
			t.setValue(counts, max(at, 0), float64(liveCount))
		}
		for bucket, value := range counts.values {
			if math.IsNaN(value) {
				counts.values[bucket] = counts.values[bucket-1]
			}
		}
		lines = append(lines, counts)
	}
	return lines
}

func (t *timeline) measureControllers(recorded *history.History) (memory, processor []series) {
	samples := slices.SortedFunc(slices.Values(recorded.ProcessSamples), func(a, b history.ProcessSample) int { return cmp.Compare(a.At, b.At) })
	for _, controller := range recorded.Run().Controllers {
		resident, load := t.newSeries(controller.Name, math.NaN()), t.newSeries(controller.Name, math.NaN())
		previous := history.ProcessSample{At: history.Forever}
		for _, sample := range samples {
			// A process that has just died has no memory.
			if sample.Controller != controller.ID || sample.RSSBytes == 0 {
				continue
			}
			t.setValue(resident, sample.At, float64(sample.RSSBytes)/(1<<20))
			if sample.At > previous.At && sample.CPU >= previous.CPU {
				t.setValue(load, sample.At, 100*float64(sample.CPU-previous.CPU)/float64(sample.At-previous.At))
			}
			previous = sample
		}
		memory, processor = append(memory, resident), append(processor, load)
	}
	return memory, processor
}
