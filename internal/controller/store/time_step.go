package store

import (
	"slices"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxTimeStepCount bounds AuthorityHistory.time_steps. Beyond it the two oldest merge, so a sum is never too small.
const maxTimeStepCount = 64

func (e *edit) recordTimeStep() error {
	step := e.transaction.TimeStep
	if step == nil || e.revision < Revision4 {
		return nil
	}
	e.authority = e.authority.CloneVT()
	steps := slices.DeleteFunc(e.authority.TimeSteps, func(earlier *apiv1.TimeStep) bool { return earlier.Id == step.Id })
	if steps = append(steps, &apiv1.TimeStep{Id: step.Id, SizeMs: step.SizeMs, Index: e.index}); len(steps) > maxTimeStepCount {
		steps[1].SizeMs += steps[0].SizeMs
		steps = steps[1:]
	}
	e.authority.TimeSteps = steps
	return nil
}

// SumTimeStepsAfter returns the milliseconds of forward steps that the cluster time of a controller with the state at index may lack.
func (s *Snapshot) SumTimeStepsAfter(index uint64) (sumMs int64) {
	for _, step := range s.authority.GetTimeSteps() {
		if step.Index > index {
			sumMs += step.SizeMs
		}
	}
	return sumMs
}
