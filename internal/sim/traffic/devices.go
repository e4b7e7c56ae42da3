package traffic

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/provision"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
)

// connectConcurrency bounds the devices of one process that connect at once during set-up.
const connectConcurrency = 48

// Devices is the process.Role of a process that holds the devices of some sites.
type Devices struct {
	child     *process.Child
	cluster   *provision.Cluster
	traffic   *scenario.Traffic
	exchanges *exchangePool
	all       []*device
	groups    []group
	// expectedViews has each team's sorted service names, without those of a site.
	expectedViews []func() []string
	idle          *closeSchedule
	probes        []*probe
	// ready closes when set-up has ended.
	ready                  chan struct{}
	streamCount            atomic.Uint64
	connectionAttemptCount atomic.Uint64
	// downloadedBytes counts the verified bytes of transfers.
	downloadedBytes atomic.Uint64
	// operations tracks whatever records after the last arrival.
	operations process.Operations
}

// group is this process's part of a group of the population.
type group struct {
	members []*device
	// processSizes has the group's size in every process of the layout.
	processSizes []float64
}

// NewDevices returns the devices of child, which are not yet connected.
func NewDevices(child *process.Child, cluster *provision.Cluster) *Devices {
	p := child.Plan
	d := &Devices{
		child: child, cluster: cluster, traffic: &p.Scenario.Traffic, exchanges: newExchangePool(&p.Scenario.Traffic),
		groups: make([]group, len(p.Scenario.Population.Groups)), idle: newCloseSchedule(p.Scenario.Duration), ready: make(chan struct{}),
	}
	for team := range p.Teams {
		d.expectedViews = append(d.expectedViews, sync.OnceValue(func() []string { return p.ListServiceNames(team) }))
	}
	nodeProcesses := make([]int, len(p.Nodes))
	for index, planned := range child.Layout.Processes {
		for _, node := range planned.Nodes {
			nodeProcesses[node] = index
		}
	}
	for index := range d.groups {
		d.groups[index].processSizes = make([]float64, len(child.Layout.Processes))
	}
	for index := range p.Devices {
		planned := &p.Devices[index]
		if planned.Kind == plan.Member {
			d.groups[planned.Group].processSizes[nodeProcesses[planned.Site]]++
		}
		if nodeProcesses[planned.Site] == child.Assignment.ProcessIndex {
			local := &device{Device: planned, owner: d, routers: p.ListRouters(planned), lastPowerOn: -history.Forever}
			local.network = local.createNetwork()
			d.all = append(d.all, local)
			if planned.Kind == plan.Member {
				d.groups[planned.Group].members = append(d.groups[planned.Group].members, local)
			}
		}
	}
	return d
}

func (d *Devices) getGroup(name string) *group {
	return &d.groups[d.child.Plan.Scenario.Population.FindGroup(name)]
}

// computeShare returns this process's fraction of the group.
func (g *group) computeShare() float64 {
	if len(g.members) == 0 {
		return 0
	}
	return float64(len(g.members)) / plan.NewDistribution(g.processSizes).Total()
}

// apportion returns this process's part of total. All processes' parts sum to total.
func (d *Devices) apportion(total int, g *group) int {
	if len(g.members) == 0 {
		return 0
	}
	return plan.Apportion(total, g.processSizes, 0)[d.child.Assignment.ProcessIndex]
}

// limitOperation ends ctx when an operation that was due at start has failed.
func (d *Devices) limitOperation(ctx context.Context, start time.Duration) (context.Context, context.CancelFunc) {
	return context.WithDeadline(ctx, d.child.ToTime(start+d.traffic.ConnectTimeout))
}

// listExpectedServices returns the sorted names of the services that member may dial.
func (d *Devices) listExpectedServices(member *device) []string {
	p, names := d.child.Plan, d.expectedViews[member.Team]()
	if len(p.Nodes[member.Site].Services) == 0 && p.AddressableService == nil {
		return names
	}
	names = slices.Clone(names)
	if p.AddressableService != nil {
		names = append(names, p.AddressableService.Name)
	}
	for _, index := range p.Nodes[member.Site].Services {
		names = append(names, p.Services[index].Name)
	}
	slices.Sort(names)
	return names
}

// SetUp connects every device, and opens the initial circuits and the probes.
func (d *Devices) SetUp(ctx context.Context) error {
	err := process.RunParallel(ctx, len(d.all), connectConcurrency, func(ctx context.Context, index int) (err error) {
		current := d.all[index]
		if current.credentials, err = d.cluster.IssueIdentity(uint32(current.Identity), current.Name(), current.routers); err != nil {
			return err
		}
		current.client = current.createClient()
		return d.child.RetryPaced(ctx, "connect a device", current.start)
	})
	if err != nil {
		return err
	}
	d.child.Logger.Info("devices are connected", "device_count", len(d.all))
	for index := range d.traffic.Connects {
		if err := d.openInitialCircuits(ctx, index); err != nil {
			return fmt.Errorf("open the initial circuits: %w", err)
		}
	}
	if err := d.openProbes(ctx); err != nil {
		return fmt.Errorf("open the probes: %w", err)
	}
	d.child.Logger.Info("circuits are open")
	close(d.ready)
	return nil
}

// RunTraffic returns when the last operation has ended.
func (d *Devices) RunTraffic(ctx context.Context) {
	for index := range d.traffic.Connects {
		d.operations.Go(func() { d.generateConnects(ctx, index) })
	}
	for _, current := range d.probes {
		d.operations.Go(func() { current.run(ctx) })
	}
	for _, current := range d.all {
		switch current.Kind {
		case plan.Reader:
			d.operations.Go(func() { d.runReader(ctx, current) })
		case plan.Revoked:
			d.operations.Go(func() { d.dialUntilEnd(ctx, current, history.AccessRevoked) })
		case plan.Granted:
			d.operations.Go(func() { d.dialUntilEnd(ctx, current, history.AccessGranted) })
		}
	}
	for index := range d.traffic.Transfers {
		d.startTransfers(ctx, index)
	}
	var remaining []idleCircuit
	d.operations.Go(func() { remaining = d.closeIdleCircuits(ctx) })
	d.operations.Wait()
	if d.child.Spec.LeakTimeout > 0 {
		d.closeRemainingCircuits(ctx, remaining)
	}
}

// AddTotals counts the devices' connection attempts, downloads and hosted streams.
func (d *Devices) AddTotals(totals *process.Sample) {
	totals.Counts[history.DeviceConnections] += d.connectionAttemptCount.Load()
	totals.Counts[history.TransferredBytes] += d.downloadedBytes.Load()
	for _, current := range d.all {
		if listener := current.listener.Load(); listener != nil {
			totals.HeldCircuits[history.HeldByHost] += listener.StreamCount()
		}
	}
}

// HandleEpisode schedules what the devices do about an episode.
func (d *Devices) HandleEpisode(ctx context.Context, episode timeline.Episode) {
	d.operations.Go(func() {
		select {
		case <-d.ready:
		case <-ctx.Done():
			return
		}
		switch episode.Fault.Action {
		case scenario.Reauthenticate:
			d.spreadOverDevices(ctx, &episode, (*device).reauthenticate)
		case scenario.Roam:
			d.spreadOverDevices(ctx, &episode, (*device).roam)
		case scenario.PowerOffDevices:
			d.spreadOverDevices(ctx, &episode, func(targeted *device, ctx context.Context, start time.Duration) {
				targeted.powerOff(ctx, start, cmp.Or(episode.Fault.For, history.Forever))
			})
		}
		if routers := listInterruptedRouters(d.child.Plan, &episode); len(routers) > 0 {
			d.wakeProbes(ctx, &episode, routers)
			d.timeRestarts(ctx, &episode)
		}
	})
}

// spreadOverDevices calls action once for each targeted device, at a uniform time within the episode.
func (d *Devices) spreadOverDevices(ctx context.Context, episode *timeline.Episode, action func(*device, context.Context, time.Duration)) {
	p, target := d.child.Plan, &episode.Fault.Target
	selected := slices.DeleteFunc(slices.Clone(d.all), func(candidate *device) bool {
		return candidate.Kind != plan.Member ||
			target.Group != "" && p.Scenario.Population.Groups[candidate.Group].Name != target.Group ||
			len(target.Regions) > 0 && !slices.Contains(target.Regions, p.RegionName(candidate.Site))
	})
	random := p.NewRandom("devices of fault in "+d.child.Process.Name, episode.FaultIndex)
	random.Shuffle(len(selected), func(i, j int) { selected[i], selected[j] = selected[j], selected[i] })
	if target.Share > 0 {
		selected = selected[:int(math.Round(target.Share*float64(len(selected))))]
	}
	starts := make([]time.Duration, len(selected))
	for index := range starts {
		starts[index] = episode.Fault.At + time.Duration(random.Float64()*float64(episode.Fault.Over))
	}
	slices.Sort(starts)
	for index, start := range starts {
		if start > p.Scenario.Duration || !d.child.SleepUntil(ctx, start) {
			return
		}
		d.operations.Go(func() { action(selected[index], ctx, start) })
	}
}

// repeatUntilEnd calls action at every period of the run, from a phase that depends on the device.
func (d *Devices) repeatUntilEnd(ctx context.Context, current *device, period time.Duration, action func(start time.Duration)) {
	phase := time.Duration(d.child.Plan.NewRandom("phase", int(current.Identity)).Int64N(int64(period)))
	for start := phase; start < d.child.Plan.Scenario.Duration && d.child.SleepUntil(ctx, start); start += period {
		action(start)
	}
}

// runReader makes each lookup through another router, and so usually another
// controller. It is closed-loop, because it checks order and not latency.
func (d *Devices) runReader(ctx context.Context, reader *device) {
	d.repeatUntilEnd(ctx, reader, d.traffic.Readers.Period, func(due time.Duration) {
		start := d.child.Now()
		if start-due > d.traffic.Readers.Period {
			return
		}
		reader.roam(ctx, start)
		ctx, cancel := d.limitOperation(ctx, d.child.Now())
		defer cancel()
		_ = reader.lookUpServices(ctx, reader.client, false)
	})
}

// Measure returns no scores, because no measured target selects endpoints.
func (d *Devices) Measure(context.Context) timeline.Scores { return nil }

// Finish does nothing, because no record is pending.
func (d *Devices) Finish() {}
