// Package supervisor runs one shard of a run: it starts the shard's processes,
// resolves the faults, and carries out those that act on a whole process.
package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
)

const (
	// startDelay lets the start reach every child, and set-up's backlog drain.
	startDelay = time.Second
	// drainSlack is added to the connect timeout for the last operations to end.
	drainSlack = 2 * time.Second
	// doneTimeout bounds the wait for a child's traffic after that.
	doneTimeout = 90 * time.Second
)

// Options says which shard to run and how to start its children.
type Options struct {
	Spec  process.Spec
	Shard int
	// ChildCommand is a program and its arguments, which call process.NewChild.
	ChildCommand []string
	// Output receives the narration.
	Output io.Writer
}

type supervisor struct {
	*process.Deployment
	*process.RunClock
	options      Options
	recorder     *history.Recorder
	resolver     *timeline.Resolver
	narrator     *narrator
	measurements *measurementBoard
	slots        []*slot
	// processors is nil unless the run is pinned.
	processors map[plan.ProcessGroup][]int
	// abort ends the run early.
	abort context.CancelCauseFunc
	tasks sync.WaitGroup
}

// Run runs a shard to its end. An error means that the history is incomplete.
// Failures of the product are left in the history for the report.
func Run(ctx context.Context, options Options) error {
	s, err := newSupervisor(options)
	if err != nil {
		return err
	}
	ctx, s.abort = context.WithCancelCause(ctx)
	err = s.supervise(ctx)
	s.abort(nil)
	s.tasks.Wait()
	if err = errors.Join(err, s.stopChildren()); err != nil {
		history.Append(s.recorder, history.Incident{At: s.Now(), Description: err.Error()})
	}
	return errors.Join(err, s.recorder.Close())
}

func newSupervisor(options Options) (*supervisor, error) {
	spec := options.Spec
	deployment, err := process.NewDeployment(spec)
	if err != nil {
		return nil, err
	}
	s := &supervisor{Deployment: deployment, RunClock: process.NewRunClock(spec.LatestStart), options: options}
	if s.resolver, err = timeline.NewResolver(s.Plan); err != nil {
		return nil, err
	}
	if len(spec.PinnedCounts) > 0 {
		available, err := listProcessors()
		if err != nil {
			return nil, err
		}
		if s.processors, err = assignProcessors(deployment, options.Shard, available); err != nil {
			return nil, err
		}
	}
	s.narrator = &narrator{output: options.Output, clock: s.RunClock}
	s.measurements = newMeasurementBoard(s.resolver.Faults)
	for index, planned := range s.Layout.Processes {
		if planned.Shard == options.Shard {
			s.slots = append(s.slots, newSlot(s, index))
		}
	}
	if err := os.MkdirAll(spec.LogDirectory(), 0o755); err != nil {
		return nil, err
	}
	if s.recorder, err = history.NewRecorder(spec.HistoryDirectory(), fmt.Sprintf("shard-%d", options.Shard), spec.LatestStart); err != nil {
		return nil, fmt.Errorf("output directory %s must hold no earlier run: %w", spec.OutputDirectory, err)
	}
	history.Append(s.recorder, s.describeRun())
	if options.Shard == 0 {
		s.recordRegions()
	}
	return s, nil
}

// recordRegions records each run of consecutive measured devices in one region and shard.
func (s *supervisor) recordRegions() {
	var regions []history.Region
	for _, device := range s.Plan.Devices {
		if device.Kind != plan.Member {
			continue
		}
		name, shard := s.Plan.RegionName(device.Site), s.Layout.NodeShards[device.Site]
		if last := len(regions) - 1; last < 0 || regions[last].Name != name || regions[last].Shard != shard {
			regions = append(regions, history.Region{Name: name, FirstIdentity: device.Identity, Shard: shard})
		}
		regions[len(regions)-1].LastIdentity = device.Identity
	}
	for _, region := range regions {
		history.Append(s.recorder, region)
	}
}

func (s *supervisor) supervise(ctx context.Context) error {
	if s.isDistributed() {
		stop, err := s.measurements.serve(s.Addresses.GetShardEndpoint(s.options.Shard).Listen)
		if err != nil {
			return err
		}
		defer stop()
	}
	s.narrator.describePlan(s.Plan, len(s.slots))
	launched := time.Now()
	if !s.Spec.StartWhenReady {
		s.start(ctx, s.Spec.LatestStart)
	}
	if err := s.setUp(ctx); err != nil {
		return err
	}
	s.narrator.printLine("Set-up took %.1f s.", time.Since(launched).Seconds())
	if s.Spec.StartWhenReady {
		s.start(ctx, time.Now().Add(startDelay).Round(0))
	}

	duration := s.Plan.Scenario.Duration
	drained := duration + s.Plan.Scenario.Traffic.ConnectTimeout + drainSlack
	if err := s.waitForChildren(ctx, s.slots, "traffic", s.ToTime(drained+doneTimeout), func(slot *slot) <-chan struct{} { return slot.done }); err != nil {
		return err
	}
	end := duration
	if s.isDistributed() {
		// Other shards' last operations may still need this shard's nodes.
		end = drained
	}
	s.SleepUntil(ctx, end)
	if s.Spec.LeakTimeout > 0 {
		s.narrator.printLine("Every stream is closed. The nodes have %s to release their circuits.", s.Spec.LeakTimeout)
		s.recordResidues(ctx, s.Now())
	}
	return context.Cause(ctx)
}

// setUp starts the devices and hosts only when the shard's routers are ready, so
// that their attempts do not delay the configuration.
func (s *supervisor) setUp(ctx context.Context) error {
	var infrastructure, endpoints []*slot
	for _, slot := range s.slots {
		if slot.Role == scenario.Site || slot.Role == scenario.Host {
			endpoints = append(endpoints, slot)
		} else {
			infrastructure = append(infrastructure, slot)
		}
	}
	for _, slots := range [][]*slot{infrastructure, endpoints} {
		for _, slot := range slots {
			if err := slot.startChild(); err != nil {
				return err
			}
		}
		if err := s.waitForChildren(ctx, slots, "set-up", s.Spec.LatestStart, func(slot *slot) <-chan struct{} { return slot.ready }); err != nil {
			return err
		}
	}
	return nil
}

func (s *supervisor) isDistributed() bool { return s.Spec.Layout.ShardCount > 1 }

func (s *supervisor) start(ctx context.Context, start time.Time) {
	s.SetStart(start)
	s.recorder.SetStart(start)
	s.broadcast(process.Notice{Start: start})
	s.tasks.Go(func() { s.resolveFaults(ctx) })
	s.tasks.Go(func() { s.sampleProcesses(ctx) })
	s.tasks.Go(func() { s.sampleMachine(ctx) })
	s.tasks.Go(func() { s.narrator.printProgress(ctx, s.Plan.Scenario.Duration) })
}

func (s *supervisor) waitForChildren(ctx context.Context, slots []*slot, phase string, deadline time.Time, getSignal func(*slot) <-chan struct{}) error {
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	for _, slot := range slots {
		select {
		case <-getSignal(slot):
		case <-timer.C:
			return fmt.Errorf("process %s did not finish its %s by %s: see %s", slot.Name, phase, deadline.Format(time.RFC3339), slot.logPath)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (s *supervisor) broadcast(notice process.Notice) {
	for _, slot := range s.slots {
		slot.sendNotice(notice)
	}
}

// stopChildren stops all at once, so that none records the exit of another.
func (s *supervisor) stopChildren() error {
	failures := make([]error, len(s.slots))
	var stops sync.WaitGroup
	for index, slot := range s.slots {
		stops.Go(func() { failures[index] = slot.stopChild() })
	}
	stops.Wait()
	return errors.Join(failures...)
}

func (s *supervisor) recordIncident(format string, arguments ...any) {
	description := fmt.Sprintf(format, arguments...)
	history.Append(s.recorder, history.Incident{At: s.Now(), Description: description})
	s.narrator.printEvent("INCIDENT: %s", description)
}

func (s *supervisor) describeRun() history.Run {
	source := s.Plan.Scenario
	run := history.Run{
		Scenario: source.Name, Seed: s.Spec.Seed, Scale: s.Spec.Scale, Duration: source.Duration, Skew: s.Spec.Skew,
		SessionTTL: source.Limits.SessionTTL, MaxIsolation: source.Limits.MaxIsolation,
		FileCount: s.Spec.Layout.ShardCount, RequiredChecks: source.Require, IsTicketCacheOff: s.Spec.IsTicketCacheOff,
		RemovesEndpoints: source.RemovesEndpoints(), HasVoterPerRegion: source.Topology.VoterPlacement == scenario.VotersPerRegion,
	}
	for _, planned := range s.Layout.Processes {
		if planned.Role != scenario.Controller {
			run.FileCount++
		}
	}
	for _, window := range source.Windows {
		run.Windows = append(run.Windows, history.Window{Name: window.Name, Start: window.From, End: window.Until})
		if window.Overloaded {
			run.Overloads = append(run.Overloads, run.Windows[len(run.Windows)-1])
		}
		if window.WarmGoal > 0 || window.ColdGoal > 0 {
			run.LatencyGoals = append(run.LatencyGoals, history.LatencyGoal{Window: window.Name, Warm: window.WarmGoal, Cold: window.ColdGoal})
		}
	}
	for _, id := range s.Plan.Controllers {
		node := &s.Plan.Nodes[id]
		run.Controllers = append(run.Controllers, history.Controller{ID: ids.Controller(node.ObjectID), Name: node.Name, Region: s.Plan.RegionName(id)})
	}
	return run
}
