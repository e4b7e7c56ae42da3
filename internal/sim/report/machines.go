package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// Machine is the use of one machine's processors in a window, by any program.
type Machine struct {
	Name           string  `json:"name"`
	ProcessorCount int     `json:"processor_count"`
	BusyCores      float64 `json:"busy_cores"`
	// StealCores is the mean time that the hypervisor withheld, and PeakStealCores that of the worst sample.
	StealCores     float64 `json:"steal_cores"`
	PeakStealCores float64 `json:"peak_steal_cores"`
	// KernelCores is a part of BusyCores, and DiskWaitCores is idle time with a disk request outstanding.
	KernelCores   float64 `json:"kernel_cores"`
	DiskWaitCores float64 `json:"disk_wait_cores"`
	// Shard is the first one on the machine.
	Shard int `json:"shard"`
}

// measureMachines returns the machines in order of falling steal time.
func measureMachines(samples []history.MachineSample, start, end time.Duration) []Machine {
	machines := []Machine{}
	for _, sample := range samples {
		overlap := min(end, sample.End) - max(start, sample.Start)
		if overlap <= 0 {
			continue
		}
		index := slices.IndexFunc(machines, func(machine Machine) bool { return machine.Name == sample.Machine })
		if index < 0 {
			index, machines = len(machines), append(machines, Machine{Name: sample.Machine, ProcessorCount: sample.ProcessorCount, Shard: sample.Shard})
		}
		machine, weight, length := &machines[index], float64(overlap)/float64(end-start), float64(sample.End-sample.Start)
		machine.BusyCores += weight * float64(sample.Busy) / length
		machine.KernelCores += weight * float64(sample.Kernel) / length
		machine.DiskWaitCores += weight * float64(sample.DiskWait) / length
		machine.StealCores += weight * float64(sample.Steal) / length
		machine.PeakStealCores = max(machine.PeakStealCores, float64(sample.Steal)/length)
	}
	slices.SortStableFunc(machines, func(a, b Machine) int { return cmp.Compare(b.StealCores, a.StealCores) })
	return machines
}
