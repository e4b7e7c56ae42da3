package consensus

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	transferTimeout = 5 * time.Second
	// firstRenewalTimeout covers a cold start of cluster time after a recovery.
	firstRenewalTimeout = 5 * time.Second
)

// Status returns this controller's view of the cluster, or the zero Status once it has stopped.
func (n *Node) Status() Status {
	status, _ := callCore(n.ctx, n, func(done func(Status)) { done(n.core.Status()) })
	return status
}

// TransferLeader returns once the named voter leads the cluster.
func (n *Node) TransferLeader(ctx context.Context, name string) error {
	if _, err := n.ReadIndex(ctx); err != nil {
		return err
	}
	members := n.Status().Members
	i := slices.IndexFunc(members, func(member MemberStatus) bool { return member.Name == name })
	if i < 0 {
		return apierror.New(apierror.NotFound, "controller %q does not exist", name)
	}
	target := members[i]
	if target.Role != core.RoleVoter || !target.Reachable {
		return apierror.New(apierror.Conflict, "controller %q cannot lead: role=%s reachable=%t", name, target.Role, target.Reachable)
	}
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	for n.Status().Leader != target.ID {
		n.enqueue(func() { n.core.TransferLeader(target.ID) })
		select {
		case <-time.After(core.TickInterval):
		case <-ctx.Done():
			return apierror.New(apierror.Unavailable, "controller %q did not become leader within timeout=%s", name, transferTimeout)
		}
	}
	return nil
}

// Recover starts a new cluster epoch from the named survivors, which include
// this controller. The caller attests that all others are off.
func (n *Node) Recover(ctx context.Context, options RecoveryOptions) (RecoveryReport, error) {
	type result struct {
		report RecoveryReport
		err    error
	}
	// isFinished belongs to runLoop.
	var isFinished bool
	recovery, err := callCore(ctx, n, func(done func(result)) {
		n.core.Recover(options, func(report RecoveryReport, err error) {
			isFinished = true
			done(result{report, err})
		})
	})
	if err != nil {
		n.enqueue(func() {
			if !isFinished {
				n.core.CancelRecovery()
			}
		})
		return RecoveryReport{}, apierror.New(apierror.OutcomeUnknown, "the recovery was interrupted and may still complete: %v", err)
	}
	if recovery.err == nil && !options.DryRun {
		// The epoch is durable whatever this returns. The wait lets the caller's next write succeed.
		deadline := time.Now().Add(firstRenewalTimeout)
		for !n.lease.Status().Quorum && time.Now().Before(deadline) && ctx.Err() == nil {
			time.Sleep(core.TickInterval / 5)
		}
	}
	return recovery.report, recovery.err
}

// TrustDisk lets this member vote although too few peers are up to verify its disk, and reports whether that was needed.
func (n *Node) TrustDisk(ctx context.Context) (bool, error) {
	return callCore(ctx, n, func(done func(bool)) { done(n.core.TrustDisk()) })
}

// CheckRemoval returns CONFLICT if Raft could not remove the named controllers now. It needs quorum.
// Otherwise it returns the controllers that must still be members when the removal applies.
func (n *Node) CheckRemoval(ctx context.Context, names []string) ([]*wirev1.ControllerInfo, error) {
	if _, err := n.ReadIndex(ctx); err != nil {
		return nil, err
	}
	type result struct {
		required []*wirev1.ControllerInfo
		err      error
	}
	check, err := callCore(ctx, n, func(done func(result)) {
		required, err := n.core.CheckRemoval(names)
		done(result{required, err})
	})
	return check.required, cmp.Or(err, check.err)
}

// TimeStep describes a step of cluster time. Size is 0 if none is needed.
type TimeStep struct {
	Size   time.Duration
	Target time.Time
}

// StepTime moves cluster time forward to the controllers' median wall clock, which callerWall must confirm.
func (n *Node) StepTime(ctx context.Context, callerWall time.Time, dryRun bool) (TimeStep, error) {
	if _, err := n.ReadIndex(ctx); err != nil {
		return TimeStep{}, err
	}
	type result struct {
		step TimeStep
		err  error
	}
	plan, err := callCore(ctx, n, func(done func(result)) {
		size, target, err := n.core.PlanTimeStep(callerWall)
		done(result{TimeStep{size, target}, err})
	})
	if err = cmp.Or(err, plan.err); err != nil || dryRun || plan.step.Size == 0 {
		return plan.step, err
	}
	return plan.step, n.submit(ctx, core.Request{Kind: core.KindStepTime, ID: "step/" + rand.Text(), TargetTime: plan.step.Target}).Err
}
