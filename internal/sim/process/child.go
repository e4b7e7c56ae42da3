package process

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/faultnet"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
)

const (
	progressInterval = 250 * time.Millisecond
	// delayJitter is the random addition to a built-in delay, as a fraction of it.
	delayJitter = 0.02
)

// Child is the environment of one process that a supervisor started.
type Child struct {
	*Deployment
	*RunClock
	Assignment Assignment
	Process    plan.Process
	Fabric     *faultnet.Fabric
	Truth      *timeline.Truth
	Logger     *slog.Logger
	// Recorder is nil in a controller's process, which faults may kill.
	Recorder *history.Recorder

	notices *json.Decoder
	// reportMutex guards reports, and progressMutex progress. Both are leaves.
	reportMutex   sync.Mutex
	reports       *json.Encoder
	progressMutex sync.Mutex
	progress      Progress
}

// Role is the part that a child plays.
type Role interface {
	// HandleEpisode is called in order of start, before the episode starts or,
	// after a restart, before SetUp. It must not block.
	HandleEpisode(ctx context.Context, episode timeline.Episode)
	// SetUp returns when the process is ready for offset 0.
	SetUp(ctx context.Context) error
	// RunTraffic returns when the process has recorded its last operation.
	RunTraffic(ctx context.Context)
	// Measure scores the process's nodes for a measured target.
	Measure(ctx context.Context) timeline.Scores
	// AddTotals adds the events since the process started, and the circuits that its nodes hold now.
	AddTotals(totals *Sample)
	// Finish records what remains. The nodes need not stop.
	Finish()
}

// NewChild reads the Assignment from notices.
func NewChild(notices io.Reader, reports io.Writer) (*Child, error) {
	c := &Child{notices: json.NewDecoder(notices), reports: json.NewEncoder(reports)}
	err := c.notices.Decode(&c.Assignment)
	if err != nil {
		return nil, fmt.Errorf("read the assignment: %w", err)
	}
	spec := c.Assignment.Spec
	if c.Deployment, err = NewDeployment(spec); err != nil {
		return nil, err
	}
	c.Process = c.Layout.Processes[c.Assignment.ProcessIndex]
	c.RunClock, c.Truth = NewRunClock(spec.LatestStart), timeline.NewTruth(c.Plan)
	c.Logger = newLogger(os.Stderr, c.RunClock, spec.Verbose)
	options := faultnet.Options{Start: spec.LatestStart, Skew: spec.Skew, Seed: spec.Seed, Jitter: delayJitter, Resolve: c.Addresses.FindNode}
	if !spec.RealDelay {
		options.RoundTrip = c.Plan.RoundTrip
	}
	if c.Plan.Scenario.Topology.SiteLineMbit > 0 {
		options.FindLine = newLineFinder(c.Plan)
	}
	c.Fabric = faultnet.New(options)
	if c.Process.Role != scenario.Controller {
		c.Recorder, err = history.NewRecorder(spec.HistoryDirectory(), c.Process.Name, spec.LatestStart)
	}
	return c, err
}

// Run plays role until the supervisor closes the child's input or dies.
func (c *Child) Run(ctx context.Context, role Role) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, notice := range c.Assignment.Notices {
		c.handleNotice(ctx, role, notice)
	}
	go func() { cancel(c.readNotices(ctx, role)) }()
	go c.reportProgress(ctx)
	go c.reportSamples(ctx, role)
	go func() {
		if err := role.SetUp(ctx); err != nil {
			cancel(fmt.Errorf("set-up: %w", err))
			return
		}
		c.sendReport(Report{Ready: true})
		role.RunTraffic(ctx)
		c.sendReport(Report{Done: true})
	}()
	profileErr := c.profileUntilDone(ctx)
	<-ctx.Done()
	role.Finish()
	err := context.Cause(ctx)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	if c.Recorder != nil {
		err = errors.Join(err, c.Recorder.Close())
	}
	return errors.Join(err, profileErr)
}

func (c *Child) readNotices(ctx context.Context, role Role) error {
	for {
		var notice Notice
		if err := c.notices.Decode(&notice); err != nil {
			return err
		}
		c.handleNotice(ctx, role, notice)
	}
}

func (c *Child) handleNotice(ctx context.Context, role Role, notice Notice) {
	switch {
	case notice.Episode != nil:
		c.Truth.Add(*notice.Episode)
		c.addNetworkFault(notice.Episode)
		role.HandleEpisode(ctx, *notice.Episode)
	case notice.Measure != nil:
		go func() {
			c.sendReport(Report{Measurement: &Measurement{FaultIndex: *notice.Measure, Scores: role.Measure(ctx)}})
		}()
	default:
		c.SetStart(notice.Start)
		if c.Recorder != nil {
			c.Recorder.SetStart(notice.Start)
		}
	}
}

var networkFaultKinds = map[scenario.Action]faultnet.Kind{
	scenario.Cut: faultnet.Cut, scenario.Flap: faultnet.Cut, scenario.Degrade: faultnet.Degrade,
	scenario.Pause: faultnet.Pause, scenario.PowerOff: faultnet.Silence,
}

func (c *Child) addNetworkFault(episode *timeline.Episode) {
	source := &episode.Fault
	kind, exists := networkFaultKinds[source.Action]
	if !exists {
		return
	}
	shift := c.ToTime(0).Sub(c.Spec.LatestStart)
	fault := faultnet.Fault{
		Kind: kind, Start: source.At + shift, End: episode.End + shift, Nodes: faultnet.NewNodeSet(episode.Nodes...),
		OneWay: source.OneWay, FlapPeriod: source.Period, Delay: source.Delay, Loss: source.Loss,
	}
	if len(episode.Peers) > 0 {
		fault.Peers = faultnet.NewNodeSet(episode.Peers...)
	}
	c.Fabric.Add(fault)
}

// RunOutage stops a node of this process at the start of episode, and starts it at the end.
func (c *Child) RunOutage(ctx context.Context, episode *timeline.Episode, stop func(), start func() error) {
	// The delay makes sure that the node's silence has begun before its sockets close.
	if !c.SleepUntil(ctx, episode.Fault.At+time.Millisecond) {
		return
	}
	stop()
	if !c.SleepUntil(ctx, episode.End) {
		return
	}
	if err := start(); err != nil && ctx.Err() == nil {
		c.RecordIncident("%v", err)
	}
}

// RecordIncident fails the run with a message.
func (c *Child) RecordIncident(format string, arguments ...any) {
	history.Append(c.Recorder, history.Incident{At: c.Now(), Description: c.Process.Name + ": " + fmt.Sprintf(format, arguments...)})
}

// AddProgress adds to the counts that the supervisor displays.
func (c *Child) AddProgress(progress Progress) {
	c.progressMutex.Lock()
	defer c.progressMutex.Unlock()
	c.progress.Add(progress)
}

func (c *Child) reportProgress(ctx context.Context) {
	for Sleep(ctx, progressInterval) {
		c.progressMutex.Lock()
		progress := c.progress
		c.progress = Progress{}
		c.progressMutex.Unlock()
		if progress != (Progress{}) {
			c.sendReport(Report{Progress: &progress})
		}
	}
}

// sendReport ignores errors, because a dead supervisor also ends the input.
func (c *Child) sendReport(report Report) {
	c.reportMutex.Lock()
	defer c.reportMutex.Unlock()
	_ = c.reports.Encode(report)
}
