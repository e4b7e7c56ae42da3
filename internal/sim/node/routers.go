// Package node runs the product's controllers and routers inside the
// simulator's processes, and applies faults to them.
package node

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/router"
	"github.com/wirrin-logistics/holdfast/internal/sim/check"
	"github.com/wirrin-logistics/holdfast/internal/sim/faultnet"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/provision"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
)

const (
	// measureWindow is the time over which a transit router's frames are counted.
	measureWindow = 600 * time.Millisecond
	// minAutoUplinkCount links make a router ready whose uplinks the controllers choose.
	minAutoUplinkCount = 2
)

// Routers is the process.Role of a process that holds routers.
type Routers struct {
	child                  *process.Child
	cluster                *provision.Cluster
	monitor                *check.OwnershipMonitor
	machines               []*routerMachine
	connectionAttemptCount atomic.Uint64
}

// routerMachine is one router across its restarts.
type routerMachine struct {
	owner *Routers
	node  *plan.Node
	clock *machineClock

	// mutex serializes starts and stops, and guards the fields below.
	mutex       sync.Mutex
	credentials *pki.Credentials
	moveCount   int
	// running is nil while the router is down.
	running  *router.Router
	network  *faultnet.Network
	observer *check.RouterObserver
}

// NewRouters returns the role of child, whose routers are not yet started.
func NewRouters(child *process.Child, cluster *provision.Cluster) *Routers {
	r := &Routers{child: child, cluster: cluster, monitor: check.NewOwnershipMonitor(child.Recorder)}
	for _, id := range child.Process.Nodes {
		r.machines = append(r.machines, &routerMachine{owner: r, node: &child.Plan.Nodes[id], clock: newMachineClock(0)})
	}
	return r
}

// SetUp starts the routers, and waits for their controllers and links.
func (r *Routers) SetUp(ctx context.Context) error {
	err := process.RunParallel(ctx, len(r.machines), runtime.GOMAXPROCS(0), func(_ context.Context, index int) error {
		return r.machines[index].start(&timeline.Episode{})
	})
	if err != nil {
		return err
	}
	for _, machine := range r.machines {
		if err := r.child.Retry(ctx, "wait for router "+machine.node.Name, machine.checkReady); err != nil {
			return err
		}
	}
	r.child.Logger.Info("routers are ready", "router_count", len(r.machines))
	return nil
}

// RunTraffic does nothing, because routers only forward.
func (r *Routers) RunTraffic(context.Context) {}

// AddTotals counts the routers' connection attempts and circuits.
func (r *Routers) AddTotals(totals *process.Sample) {
	totals.Counts[history.RouterConnections] += r.connectionAttemptCount.Load()
	for _, machine := range r.machines {
		stats := machine.readStats()
		totals.HeldCircuits[history.HeldByIngress] += stats.CircuitCount
	}
}

// HandleEpisode schedules the episode's effect on this process's routers.
func (r *Routers) HandleEpisode(ctx context.Context, episode timeline.Episode) {
	for _, machine := range r.machines {
		switch {
		case !episode.Includes(machine.node.ID):
		case episode.Fault.Action == scenario.StepClock:
			machine.clock.addStep(r.child.RunClock, &episode)
		case episode.EndsProcess():
			go r.child.RunOutage(ctx, &episode, machine.stop, func() error { return machine.start(&episode) })
		}
	}
}

// Measure scores a transit router by the frames that it forwards, and any other by its circuits and accesses.
func (r *Routers) Measure(ctx context.Context) timeline.Scores {
	before := make([]uint64, len(r.machines))
	for index, machine := range r.machines {
		before[index] = machine.readStats().ForwardedFrames
	}
	process.Sleep(ctx, measureWindow)
	scores := timeline.Scores{}
	for index, machine := range r.machines {
		stats := machine.readStats()
		scores[machine.node.ID] = uint64(stats.CircuitCount + stats.EgressAccesses)
		if machine.node.Role == scenario.Transit {
			scores[machine.node.ID] = stats.ForwardedFrames - min(stats.ForwardedFrames, before[index])
		}
	}
	return scores
}

// Finish records the last ownership events.
func (r *Routers) Finish() { r.monitor.Close() }

// start starts the router after outage, which is zero at the first start.
func (m *routerMachine) start(outage *timeline.Episode) (err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	child := m.owner.child
	if m.credentials == nil {
		if m.credentials, err = m.owner.cluster.IssueRouter(m.node); err != nil {
			return err
		}
	}
	directory := child.GetDataDirectory(m.node.ID)
	if outage.Disk == scenario.DiskEmpty {
		if err := os.RemoveAll(directory); err != nil {
			return err
		}
	}
	if outage.NewAddress {
		m.moveCount++
	}
	if outage.Fault.Action == scenario.PowerOff {
		m.clock.update(func(next *faultnet.Clock) { next.BootCount++ })
	}
	endpoint := child.Addresses.GetNodeEndpoint(m.node.ID, m.moveCount)
	m.network, m.observer = child.Fabric.NewNetwork(m.node.ID), m.owner.monitor.NewObserver()
	m.network.OnDial = func() { m.owner.connectionAttemptCount.Add(1) }
	m.running, err = router.Start(router.Options{
		Credentials: m.credentials, ListenAddress: endpoint.Listen, AdvertiseAddress: endpoint.Dial, DataDirectory: directory,
		DisableTicketCache: child.Spec.IsTicketCacheOff,
		Network:            m.network, Clock: m.clock, Logger: child.Logger.With("router", m.node.Name), Observer: m.observer.Observe,
	})
	if err != nil {
		return fmt.Errorf("start router %s: %w", m.node.Name, err)
	}
	return nil
}

// stop takes the network away first, so that the router's shutdown tells nobody anything.
func (m *routerMachine) stop() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.running == nil {
		return
	}
	m.observer.Stop()
	m.network.Kill()
	// The only error is that of closing the killed listener again.
	_ = m.running.Close()
	m.running = nil
}

func (m *routerMachine) readStats() router.Stats {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.running == nil {
		return router.Stats{}
	}
	return m.running.Stats()
}

func (m *routerMachine) checkReady(context.Context) error {
	p, stats := m.owner.child.Plan, m.readStats()
	expectedLinks := len(m.node.Uplinks)
	switch {
	case m.node.Role == scenario.Transit:
		expectedLinks = len(p.Transits) - 1
	case p.Scenario.Topology.Uplinks.IsAuto:
		expectedLinks = min(len(p.Transits), minAutoUplinkCount)
	}
	if stats.ControllersReady < len(p.Controllers) || stats.LinksUp < expectedLinks {
		return fmt.Errorf("%d of %d controllers are ready and %d of %d links are up", stats.ControllersReady, len(p.Controllers), stats.LinksUp, expectedLinks)
	}
	return nil
}
