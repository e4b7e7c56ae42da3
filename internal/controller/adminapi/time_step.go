package adminapi

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// stepClusterTime is Node.StepTime between two records of the step, by which the log corrects the time of a block from a controller that missed it.
// The first precedes every deletion at the new time. The second is for a controller that has applied the first, but not the step.
func (s *Server) stepClusterTime(ctx context.Context, callerWall time.Time, dryRun bool) (consensus.TimeStep, error) {
	if dryRun || s.Store.Current().ActiveRevision() < store.Revision4 {
		return s.Node.StepTime(ctx, callerWall, dryRun)
	}
	startedAt := time.Now()
	step, err := s.Node.StepTime(ctx, callerWall, true)
	if err != nil || step.Size == 0 {
		return step, err
	}
	record := &apiv1.Transaction{TimeStep: &apiv1.TimeStep{Id: rand.Uint64(), SizeMs: step.Size.Milliseconds()}}
	if _, err := s.Commit(ctx, record); err != nil {
		return step, err
	}
	if step, err = s.Node.StepTime(ctx, callerWall.Add(time.Since(startedAt)), false); err != nil {
		return step, err
	}
	record.TimeStep.SizeMs = step.Size.Milliseconds()
	// The step has committed, so a failure here is not the caller's. The first record remains.
	_, _ = s.Commit(ctx, record)
	return step, nil
}
