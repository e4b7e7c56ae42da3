package supervisor

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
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
	return history.ProcessSample{RSSBytes: status.VmRSS, PeakRSSBytes: status.VmHWM, CPU: time.Duration(stat.CPUTime() * float64(time.Second))}, err
}
