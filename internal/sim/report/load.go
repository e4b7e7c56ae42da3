package report

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// dialCounter counts the requests that routers make to controllers for new circuits.
const dialCounter = history.RequestPrefix + "dial"

// Load is the work that the network did in a window.
type Load struct {
	// Counts sums the whole seconds of the window.
	Counts map[history.Counter]uint64 `json:"counts"`
	// ConnectCount includes forbidden and ineligible connects.
	ConnectCount int `json:"connect_count"`
	// These are null without connects.
	DialsPerConnect              *float64 `json:"dials_per_connect"`
	ConnectionAttemptsPerConnect *float64 `json:"connection_attempts_per_connect"`
	SocketWritesPerConnect       *float64 `json:"socket_writes_per_connect"`
	CPUMsPerConnect              *float64 `json:"cpu_ms_per_connect"`
	// Cores is the mean CPU use of each role's processes.
	Cores      map[string]float64 `json:"cores"`
	TotalCores float64            `json:"total_cores"`
	// StealCores sums the steal time of Machines.
	StealCores float64   `json:"steal_cores"`
	Machines   []Machine `json:"machines"`
	// TransferMbit is the goodput of all transfers, in Mbit/s.
	TransferMbit float64 `json:"transfer_mbit_per_second"`
}

func measureLoad(recorded *history.History, start, end time.Duration) Load {
	load := Load{Counts: map[history.Counter]uint64{}, Cores: measureCores(recorded.ProcessSamples, start, end)}
	for _, count := range recorded.Counts {
		if count.Start >= start && count.Start < end {
			load.Counts[count.Counter] += count.Value
		}
	}
	for _, connect := range recorded.Connects {
		if connect.Start >= start && connect.Start < end {
			load.ConnectCount++
		}
	}
	for _, role := range slices.Sorted(maps.Keys(load.Cores)) {
		load.TotalCores += load.Cores[role]
	}
	load.Machines = measureMachines(recorded.MachineSamples, start, end)
	for _, machine := range load.Machines {
		load.StealCores += machine.StealCores
	}
	seconds := (end - start).Seconds()
	load.TransferMbit = 8 * float64(load.Counts[history.TransferredBytes]) / seconds / 1e6
	if connectCount := float64(load.ConnectCount); connectCount > 0 {
		load.DialsPerConnect = new(float64(load.Counts[dialCounter]) / connectCount)
		load.ConnectionAttemptsPerConnect = new(float64(load.Counts[history.DeviceConnections]) / connectCount)
		load.SocketWritesPerConnect = new(float64(load.Counts[history.SocketWrites]) / connectCount)
		load.CPUMsPerConnect = new(1000 * load.TotalCores * seconds / connectCount)
	}
	return load
}

// cpuInterval is the CPU time that one role's process used between two of its samples.
type cpuInterval struct {
	role       string
	start, end time.Duration
	// kernel is a part of used.
	used, kernel, runQueueWait time.Duration
}

func listCPUIntervals(samples []history.ProcessSample) (intervals []cpuInterval) {
	sorted := slices.SortedFunc(slices.Values(samples), func(a, b history.ProcessSample) int {
		return cmp.Or(cmp.Compare(a.Process, b.Process), cmp.Compare(a.At, b.At))
	})
	for index := 1; index < len(sorted); index++ {
		previous, sample := sorted[index-1], sorted[index]
		// CPU time falls at a restart.
		if previous.Process != sample.Process || sample.At == previous.At || sample.CPU < previous.CPU {
			continue
		}
		role, _, _ := strings.Cut(sample.Process, "-")
		if sample.Controller != 0 {
			role = "controller"
		}
		intervals = append(intervals, cpuInterval{
			role, previous.At, sample.At, sample.CPU - previous.CPU, sample.KernelCPU - previous.KernelCPU, max(0, sample.RunQueueWait-previous.RunQueueWait),
		})
	}
	return intervals
}

func measureCores(samples []history.ProcessSample, start, end time.Duration) map[string]float64 {
	return averageIntervals(listCPUIntervals(samples), start, end, func(interval cpuInterval) time.Duration { return interval.used })
}

// averageIntervals returns, for each role, the mean of getTime for each second from start to end.
func averageIntervals(intervals []cpuInterval, start, end time.Duration, getTime func(cpuInterval) time.Duration) map[string]float64 {
	cores := map[string]float64{}
	for _, interval := range intervals {
		if overlap := min(end, interval.end) - max(start, interval.start); overlap > 0 {
			cores[interval.role] += float64(getTime(interval)) / float64(interval.end-interval.start) * float64(overlap) / float64(end-start)
		}
	}
	return cores
}
