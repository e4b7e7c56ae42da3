package bench

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

func newCPUSet(cpus []int) *unix.CPUSet {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	return &set
}

// PartitionCPUs reserves the first serverCount allowed processors, and confines
// this process to the rest. If there is no rest, both share all of them.
func PartitionCPUs(serverCount int) (serverCPUs []int, generatorCount int, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, 0, fmt.Errorf("sched_getaffinity: %w", err)
	}
	var cpus []int
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	if len(cpus) <= serverCount {
		return cpus, 0, nil
	}
	// The second pass covers threads that started during the first.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return nil, 0, err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(id, newCPUSet(cpus[serverCount:])); err != nil && !errors.Is(err, unix.ESRCH) {
				return nil, 0, fmt.Errorf("sched_setaffinity: %w", err)
			}
		}
	}
	runtime.GOMAXPROCS(len(cpus) - serverCount)
	return cpus[:serverCount], len(cpus) - serverCount, nil
}

// StartPinned calls start on a thread that is confined to cpus, so that
// the runtime of a child process sees only those from its first instruction.
func StartPinned(cpus []int, start func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var original unix.CPUSet
	if err := errors.Join(unix.SchedGetaffinity(0, &original), unix.SchedSetaffinity(0, newCPUSet(cpus))); err != nil {
		return fmt.Errorf("set the affinity to processors %v: %w", cpus, err)
	}
	return errors.Join(start(), unix.SchedSetaffinity(0, &original))
}
