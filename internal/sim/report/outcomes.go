package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/check"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

var senderNames = map[history.StreamKind]string{history.StreamEcho: "device", history.StreamPush: "host", history.StreamIdlePush: idleHostSender}

// idleHostSender is the host of a stream that was idle until the fault.
const idleHostSender = "idle_host"

// DataGap is the longest wait of each stream whose present path lost a router in one way.
type DataGap struct {
	Position history.Position `json:"position"`
	Silent   bool             `json:"silent"`
	// Sender is device (which waits for an echo), host or idle_host.
	Sender string `json:"sender"`
	Distribution
}

// DescribeCase returns the kind of fault and of stream in words.
func (g DataGap) DescribeCase() string {
	death := "reset"
	if g.Silent {
		death = "silent"
	}
	return death + " " + string(g.Position) + ", " + g.Sender + " sends"
}

func measureDataGaps(analysis *check.Analysis) []DataGap {
	samples := map[DataGap][]time.Duration{}
	for _, stream := range analysis.Streams {
		for _, interruption := range stream.Interruptions {
			// A stream that later lost every path was still owed this repair.
			stream.Ineligible = false
			if interruption.Gap < history.Forever || analysis.IsProtected(stream) {
				key := DataGap{Position: interruption.Position, Silent: interruption.Silent, Sender: senderNames[stream.Kind]}
				samples[key] = append(samples[key], interruption.Gap)
			}
		}
	}
	gaps := []DataGap{}
	for gap, waits := range samples {
		gap.Distribution = newDistribution(waits)
		gaps = append(gaps, gap)
	}
	slices.SortFunc(gaps, func(a, b DataGap) int { return cmp.Compare(a.DescribeCase(), b.DescribeCase()) })
	return gaps
}

// FailedConnects is the allowed connects that failed with one code, for one reason.
type FailedConnects struct {
	Code string `json:"code"`
	// Exemption is why the scenario allowed the failures, or "none".
	Exemption check.Exemption `json:"excuse"`
	// FirstMs and LastMs are intended starts.
	FirstMs float64 `json:"first_ms"`
	LastMs  float64 `json:"last_ms"`
	// TimeToFailure is how long the devices waited for the error.
	TimeToFailure Distribution `json:"time_to_failure"`
}

func groupFailedConnects(analysis *check.Analysis) []FailedConnects {
	byCause := map[FailedConnects][]history.Connect{}
	for _, connect := range analysis.Connects {
		if connect.Access == history.AccessAllowed && connect.Code != 0 {
			key := FailedConnects{Code: connect.Code.Error(), Exemption: analysis.FindExemption(connect)}
			byCause[key] = append(byCause[key], connect)
		}
	}
	groups := []FailedConnects{}
	for group, connects := range byCause {
		var starts, latencies []time.Duration
		for _, connect := range connects {
			starts = append(starts, connect.Start)
			latencies = append(latencies, connect.Latency)
		}
		group.FirstMs = toMilliseconds(slices.Min(starts))
		group.LastMs = toMilliseconds(slices.Max(starts))
		group.TimeToFailure = newDistribution(latencies)
		groups = append(groups, group)
	}
	slices.SortFunc(groups, func(a, b FailedConnects) int {
		return cmp.Or(cmp.Compare(a.FirstMs, b.FirstMs), cmp.Compare(a.Code, b.Code), cmp.Compare(a.Exemption, b.Exemption))
	})
	return groups
}

// WithoutController is the eligible warm connects of devices whose routers could reach no controller.
type WithoutController struct {
	Distribution
	// ServedForMs is the time from the first such connect to the first that failed, or to the last.
	ServedForMs float64 `json:"served_for_ms"`
}

func measureWithoutController(recorded *history.History) WithoutController {
	var samples []time.Duration
	first, last, firstFailure := history.Forever, time.Duration(0), history.Forever
	for _, connect := range recorded.Connects {
		if !isMeasured(connect) || connect.Cold || !connect.NoController {
			continue
		}
		samples = append(samples, getLatency(connect))
		first = min(first, connect.Start)
		last = max(last, connect.Start)
		if getLatency(connect) == history.Forever {
			firstFailure = min(firstFailure, connect.Start)
		}
	}
	return WithoutController{newDistribution(samples), toMilliseconds(max(0, min(last, firstFailure)-first))}
}

// Transfers counts the eligible bulk transfers, including those that the end of the run cut short.
type Transfers struct {
	Count  int `json:"count"`
	Failed int `json:"failed"`
}

func countTransfers(recorded *history.History) (result Transfers) {
	for _, transfer := range recorded.Transfers {
		if transfer.Ineligible {
			continue
		}
		if result.Count++; transfer.Code != 0 {
			result.Failed++
		}
	}
	return result
}
