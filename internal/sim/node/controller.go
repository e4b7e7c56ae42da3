package node

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/nodeconfig"
	"github.com/wirrin-logistics/holdfast/internal/sim/faultfs"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/provision"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
)

// Controller is the process.Role of one start of one controller. The supervisor
// kills, pauses and restarts the process.
type Controller struct {
	child   *process.Child
	cluster *provision.Cluster
	node    *plan.Node
	clock   *machineClock
	disk    *faultfs.FS
	running atomic.Pointer[controller.Controller]

	// mutex guards diskFaults, and orders the calls of disk.SetCondition.
	mutex      sync.Mutex
	diskFaults []timeline.Episode
}

// NewController returns the role of child, whose controller is not yet started.
func NewController(child *process.Child, cluster *provision.Cluster) (*Controller, error) {
	node := &child.Plan.Nodes[child.Process.Nodes[0]]
	scratchDirectory := child.GetDataDirectory(node.ID) + ".scratch"
	if err := os.RemoveAll(scratchDirectory); err != nil {
		return nil, err
	}
	disk, err := faultfs.New(scratchDirectory)
	return &Controller{child: child, cluster: cluster, node: node, clock: newMachineClock(child.Assignment.BootCount), disk: disk}, err
}

// SetUp starts the controller. Only its first start writes the genesis state.
func (c *Controller) SetUp(context.Context) error {
	directory := c.child.GetDataDirectory(c.node.ID)
	if c.child.Assignment.StartCount == 0 {
		if err := c.cluster.WriteGenesis(nil, directory, int(c.node.ID)); err != nil {
			return err
		}
	}
	endpoint := c.child.Addresses.GetNodeEndpoint(c.node.ID, 0)
	started, err := controller.Start(controller.Options{
		Config:      nodeconfig.Controller{Node: nodeconfig.Node{DataDirectory: directory, ListenAddress: endpoint.Listen, AdvertiseAddress: endpoint.Dial}},
		Credentials: c.cluster.Controllers[c.node.ID],
		Network:     c.child.Fabric.NewNetwork(c.node.ID), Clock: c.clock, FS: c.disk, Logger: c.child.Logger,
	})
	if err != nil {
		return err
	}
	c.running.Store(started)
	go func() {
		<-started.Done()
		c.exitWithError(started.Err())
	}()
	return nil
}

// exitWithError ends the process as the product's would. The supervisor tells this
// from a fault by the exit status.
func (c *Controller) exitWithError(err error) {
	fmt.Fprintln(os.Stderr, "the controller stopped:", err)
	os.Exit(1)
}

// HandleEpisode schedules the faults that act inside the controller's machine.
func (c *Controller) HandleEpisode(ctx context.Context, episode timeline.Episode) {
	if !episode.Includes(c.node.ID) {
		return
	}
	switch episode.Fault.Action {
	case scenario.StepClock:
		c.clock.addStep(c.child.RunClock, &episode)
	case scenario.SlowDisk, scenario.FullDisk:
		c.updateDisk(episode)
		go func() {
			for _, offset := range []time.Duration{episode.Fault.At, episode.End} {
				c.child.SleepUntil(ctx, offset)
				c.updateDisk()
			}
		}()
	case scenario.PowerOff:
		// An episode that is over is the one that caused this start, or an earlier one.
		if episode.End > c.child.Now() {
			go c.powerOff(ctx, &episode)
		}
	}
}

// updateDisk applies the disk faults that are active now, after adding some.
func (c *Controller) updateDisk(added ...timeline.Episode) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.diskFaults = append(c.diskFaults, added...)
	var condition faultfs.Condition
	now := c.child.Now()
	for _, episode := range c.diskFaults {
		if episode.Fault.At <= now && now < episode.End {
			condition.Delay += episode.Fault.Delay
			condition.Full = condition.Full || episode.Fault.Action == scenario.FullDisk
		}
	}
	c.disk.SetCondition(condition)
}

func (c *Controller) powerOff(ctx context.Context, episode *timeline.Episode) {
	if !c.child.SleepUntil(ctx, episode.Fault.At) {
		return
	}
	if err := c.disk.PowerOff(); err != nil {
		c.exitWithError(fmt.Errorf("drop the unsynced writes: %w", err))
	}
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
}

// Measure scores the leader 1, and any other controller 0.
func (c *Controller) Measure(context.Context) timeline.Scores {
	if running := c.running.Load(); running == nil || running.Status().Leader != c.node.Name {
		return nil
	}
	return timeline.Scores{c.node.ID: 1}
}

// AddTotals counts the requests that routers have made, and the circuits that the controller owns.
func (c *Controller) AddTotals(totals *process.Sample) {
	running := c.running.Load()
	if running == nil {
		return
	}
	stats := running.Stats()
	totals.HeldCircuits[history.HeldByController] = stats.Circuits
	for _, operation := range stats.Operations {
		for _, count := range operation.Outcomes {
			totals.Counts[history.RequestPrefix+history.Counter(operation.Name)] += count
		}
	}
}

// RunTraffic does nothing, because a controller only answers.
func (c *Controller) RunTraffic(context.Context) {}

// Finish does nothing, because a controller's process records nothing.
func (c *Controller) Finish() {}
