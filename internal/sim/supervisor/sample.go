package supervisor

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

const sampleInterval = time.Second

// sampleProcesses records the memory and processor use of every running child.
func (s *supervisor) sampleProcesses(ctx context.Context) {
	for at := time.Duration(0); s.SleepUntil(ctx, at); at += sampleInterval {
		for _, slot := range s.slots {
			running := slot.getChild()
			if running == nil {
				continue
			}
			// An error means that the child has just exited.
			if sample, err := readProcessSample(running.command.Process.Pid); err == nil {
				sample.At, sample.Process = s.Now(), slot.Name
				if slot.Role == scenario.Controller {
					sample.Controller = ids.Controller(s.Plan.Nodes[slot.Nodes[0]].ObjectID)
				}
				history.Append(s.recorder, sample)
			}
		}
	}
}

// sampleMachine records the busy and the steal time of all processors, unless an earlier shard is on the same machine.
func (s *supervisor) sampleMachine(ctx context.Context) {
	name := s.Spec.Hosts[s.options.Shard]
	source, err := procfs.NewDefaultFS()
	if err != nil || slices.Index(s.Spec.Hosts, name) != s.options.Shard {
		return
	}
	var previous history.MachineSample
	for at := time.Duration(0); s.SleepUntil(ctx, at); at += sampleInterval {
		stat, err := source.Stat()
		if err != nil {
			return
		}
		total := stat.CPUTotal
		current := history.MachineSample{
			End: s.Now(), Kernel: toDuration(total.System + total.IRQ + total.SoftIRQ), Steal: toDuration(total.Steal), DiskWait: toDuration(total.Iowait),
		}
		current.Busy = current.Kernel + toDuration(total.User+total.Nice)
		if at > 0 {
			history.Append(s.recorder, history.MachineSample{
				Start: previous.End, End: current.End, Machine: name, Shard: s.options.Shard, ProcessorCount: len(stat.CPU),
				Busy: current.Busy - previous.Busy, Kernel: current.Kernel - previous.Kernel,
				Steal: current.Steal - previous.Steal, DiskWait: current.DiskWait - previous.DiskWait,
			})
		}
		previous = current
	}
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

func readProcessSample(processID int) (history.ProcessSample, error) {
	source, err := procfs.NewProc(processID)
	if err != nil {
		return history.ProcessSample{}, err
	}
	stat, err := source.Stat()
	if err != nil {
		return history.ProcessSample{}, err
	}
	status, err := source.NewStatus()
	return history.ProcessSample{
		RSSBytes: status.VmRSS, PeakRSSBytes: status.VmHWM, CPU: toDuration(stat.CPUTime()),
		KernelCPU: toDuration(procfs.ProcStat{STime: stat.STime}.CPUTime()), RunQueueWait: sumRunQueueWait(processID),
	}, err
}

// sumRunQueueWait skips a thread that exits while it is read.
func sumRunQueueWait(processID int) (total time.Duration) {
	threads, _ := procfs.AllThreads(processID)
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			total += time.Duration(stat.WaitingNanoseconds)
		}
	}
	return total
}

func (s *slot) recordSample(sample process.Sample) {
	for counter, value := range sample.Counts {
		start := sample.At.Truncate(history.CountInterval) - history.CountInterval
		history.Append(s.supervisor.recorder, history.Count{Start: start, Counter: counter, Value: value})
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastSample = sample
}

// recordResidues waits for the nodes to release the circuits of the streams that
// were closed by closedAt, and records what they still hold. A shard of several
// waits for the whole timeout, because the others need its nodes.
func (s *supervisor) recordResidues(ctx context.Context, closedAt time.Duration) {
	const pollPeriod = history.CountInterval / 4
	// The slack lets the last sample be taken after the timeout.
	deadline := closedAt + s.Spec.LeakTimeout + 2*history.CountInterval
	var residues []history.Residue
	for isPending := true; isPending && s.Now() < deadline && process.Sleep(ctx, pollPeriod); {
		residues = nil
		isPending = s.isDistributed()
		for _, slot := range s.slots {
			if slot.getChild() == nil || slot.isFenced() {
				continue
			}
			slot.mutex.Lock()
			sample := slot.lastSample
			slot.mutex.Unlock()
			for holder, count := range sample.HeldCircuits {
				residues = append(residues, history.Residue{ClosedAt: closedAt, At: sample.At, Process: slot.Name, Holder: holder, CircuitCount: count})
				isPending = isPending || count > 0
			}
		}
	}
	for _, residue := range residues {
		history.Append(s.recorder, residue)
	}
}
