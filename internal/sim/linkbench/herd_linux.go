package linkbench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/semaphore"

	"github.com/wirrin-logistics/holdfast/internal/sim/testbed"
	"github.com/wirrin-logistics/holdfast/internal/sim/workload"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/sdk"
)

const (
	// herdNode is the value of --node for an ingress to which the devices of lost routers fall back.
	herdNode = "herd"
	// herdDialInterval is the mean time between two connects of a displaced device, and residentRate the residents' connects a second.
	herdDialInterval = 20 * time.Second
	residentRate     = 100
	// remoteConnectDelay makes a router look too far away for a standby.
	remoteConnectDelay = 20 * time.Millisecond
	maxDialCount       = 4000
	herdPollInterval   = 100 * time.Millisecond
)

// herdOptions are the flags that only "--node herd" uses.
type herdOptions struct {
	deviceCount, deviceStreamCount int
	isSilent, hasStandby, hasSpare bool
}

func (o *herdOptions) addFlags(flags *pflag.FlagSet) {
	flags.IntVar(&o.deviceCount, "devices", 12_000, "herd: devices that lose their router")
	flags.IntVar(&o.deviceStreamCount, "device-streams", 7, "herd: streams of each device, each to another listener")
	flags.BoolVar(&o.isSilent, "silent", false, "herd: stop the lost routers instead of killing them")
	flags.BoolVar(&o.hasStandby, "standby", false, "herd: put the router under test on the devices' LAN")
	flags.BoolVar(&o.hasSpare, "spare", false, "herd: give the devices one more router after the one under test")
}

func (o *herdOptions) validate() error {
	return errors.Join(checkRange("devices", []int{o.deviceCount}, 1, 100_000), checkRange("device-streams", []int{o.deviceStreamCount}, 1, 100))
}

// herdResult describes the time after the loss. A time is infinite if its event had not happened by the end of the load.
type herdResult struct {
	DeviceCount int `json:"devices"`
	StreamCount int `json:"streams"`
	// AttachedMs is when the last device had another ingress, MovedMs when the last stream had, and ServedMs when the last connect began that took over 1 s.
	AttachedMs        workload.Milliseconds `json:"attached_ms"`
	MovedMs           workload.Milliseconds `json:"moved_ms"`
	ServedMs          workload.Milliseconds `json:"served_ms"`
	LostStreamCount   int                   `json:"lost_streams"`
	DisplacedConnects workload.Latencies    `json:"displaced_connects"`
	ResidentConnects  workload.Latencies    `json:"resident_connects"`
	Echoes            workload.Latencies    `json:"echoes"`
	GeneratorLagP99Ms workload.Milliseconds `json:"generator_lag_p99_ms"`
	ResidentLagP99Ms  workload.Milliseconds `json:"resident_lag_p99_ms"`
	// IngressChangeCount is summed over the devices, and SpareDeviceCount counts those that end at the spare router.
	IngressChangeCount uint64 `json:"ingress_changes"`
	SpareDeviceCount   int    `json:"devices_at_spare"`
	// These describe the router under test: its processor time in each second before the loss, and in all after it.
	CPUShareBefore  float64 `json:"cpu_share_before"`
	CPUSecondsAfter float64 `json:"cpu_seconds_after"`
	PeakRSSMiB      uint64  `json:"peak_rss_mib"`
}

// remoteNetwork delays each TCP connection to the given addresses.
type remoteNetwork struct {
	*testbed.Namespace
	remoteAddresses []string
	// dials bounds the unfinished connections, each of which holds a file descriptor.
	dials *semaphore.Weighted
}

func (n remoteNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if slices.Contains(n.remoteAddresses, address) {
		_ = testbed.SleepFor(ctx, remoteConnectDelay) // Acquire checks ctx.
	}
	if err := n.dials.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer n.dials.Release(1)
	return n.Namespace.Dial(ctx, address)
}

// herdBench is a network whose first ingress is under test. The next peerCount will be lost, and any other is the spare.
type herdBench struct {
	*overloadOptions
	network   *roleNetwork
	displaced *connectLoad
	residents residentLoad
	streams   []*establishedStreams
}

func (b *herdBench) listLost() []*testbed.Process {
	return b.network.nodes[roleIngress][1 : 1+b.peerCount]
}

func (b *herdBench) isLost(router string) bool {
	return router == "" || slices.ContainsFunc(b.listLost(), func(lost *testbed.Process) bool { return lost.Name == router })
}

func (o *overloadOptions) startHerd(ctx context.Context, bed *testbed.Testbed) (b *herdBench, err error) {
	planned := layout{pinnedRole: roleIngress, pinnedCPUs: o.nodeCPUs, serviceCount: 1,
		nodeCounts: map[role]int{roleIngress: 1 + o.peerCount, roleTransit: 2, roleEgress: 2, roleHost: 1}}
	if o.herd.hasSpare {
		planned.nodeCounts[roleIngress]++
	}
	b = &herdBench{overloadOptions: o}
	if b.network, err = startRoleNetwork(ctx, bed, o.executable, planned); err != nil {
		return nil, err
	}
	n := b.network
	services, err := b.startStreamHost(ctx)
	if err != nil {
		return nil, err
	}
	fallbacks := []string{n.selectNode(roleIngress, 0)}
	if o.herd.hasSpare {
		fallbacks = append(fallbacks, n.selectNode(roleIngress, 1+o.peerCount))
	}
	network := remoteNetwork{Namespace: n.namespace, dials: semaphore.NewWeighted(maxDialCount)}
	for _, name := range fallbacks {
		if !o.herd.hasStandby {
			network.remoteAddresses = append(network.remoteAddresses, n.addresses[name])
		}
	}
	b.residents = residentLoad{Router: fallbacks[0], Services: n.services, Seed: o.seed, Duration: o.duration}
	b.residents.IdentityFiles, err = n.EnrollIdentities(ctx, "resident", o.clientCount)
	if err != nil {
		return nil, err
	}
	devices, err := n.startClients(ctx, "device", o.herd.deviceCount, func(index int) []string {
		return append([]string{b.listLost()[index%o.peerCount].Name}, fallbacks...)
	}, sdk.WithNetwork(network))
	if err != nil {
		return nil, err
	}
	b.displaced = newConnectLoad(devices, n.services, rand.NewPCG(o.seed, 1))
	for _, service := range services {
		opened, err := openStreams(ctx, bed, devices, service, len(devices), maxProbedCount/len(services))
		if err != nil {
			return nil, err
		}
		b.streams = append(b.streams, opened)
	}
	return b, n.startThrottles(o.cpuShare)
}

// startStreamHost serves the established streams in this process, where they need no file descriptors. It returns their services.
func (b *herdBench) startStreamHost(ctx context.Context) (services []string, err error) {
	n := b.network
	hosts, err := n.startClients(ctx, "stream-host", b.herd.deviceStreamCount, func(int) []string {
		return []string{n.selectNode(roleEgress, 0), n.selectNode(roleEgress, 1)}
	})
	for index, host := range hosts {
		name := fmt.Sprint("stream-", index)
		var listener *sdk.Listener
		if err = n.Apply(ctx, fmt.Sprintf("- {kind: Service, name: %s}\n", name)); err == nil {
			listener, err = host.Listen(ctx, name)
		}
		if err != nil {
			break
		}
		go new(workload.Server).Serve(ctx, listener)
		services = append(services, name)
	}
	return services, err
}

// offerConnects returns the outcomes of the devices that lose their router.
func (b *herdBench) offerConnects(ctx context.Context, duration time.Duration) []outcome {
	return b.displaced.offer(ctx, loadPhase{float64(b.herd.deviceCount) / herdDialInterval.Seconds(), duration})[0]
}

// waitUntilLeft returns the time from start until readIngress names no lost router for any index below count. It gives up after b.duration.
func (b *herdBench) waitUntilLeft(start time.Time, count int, readIngress func(index int) string) workload.Milliseconds {
	for index := 0; index < count; {
		switch {
		case !b.isLost(readIngress(index)):
			index++
		case time.Since(start) > b.duration:
			return workload.Milliseconds(math.Inf(1))
		default:
			time.Sleep(herdPollInterval)
		}
	}
	return workload.Milliseconds(time.Since(start).Milliseconds())
}

func (o *overloadOptions) measureHerd(ctx context.Context, bed *testbed.Testbed, _ role) (herdResult, error) {
	result := herdResult{DeviceCount: o.herd.deviceCount, StreamCount: o.herd.deviceCount * o.herd.deviceStreamCount}
	b, err := o.startHerd(ctx, bed)
	if err != nil {
		return result, err
	}
	tested, devices := b.network.nodes[roleIngress][0], b.displaced.clients
	reserveHeap()
	var polling sync.WaitGroup
	var residents residentResult
	var residentErr error
	b.residents.MeasuredFrom = time.Now().Add(2 * protocol.DeviceKeepalive)
	polling.Go(func() { residents, residentErr = b.network.runResidents(ctx, b.residents) })
	// The streams become idle meanwhile.
	b.offerConnects(ctx, protocol.DeviceKeepalive)
	initial, initialErr := tested.ReadUsage()
	initialAt := time.Now()
	b.offerConnects(ctx, time.Until(b.residents.MeasuredFrom))
	before, beforeErr := tested.ReadUsage()
	lostAt := time.Now()
	for _, lost := range b.listLost() {
		if o.herd.isSilent {
			lost.Pause()
		} else {
			go lost.Kill()
		}
	}
	polling.Go(func() {
		result.AttachedMs = b.waitUntilLeft(lostAt, len(devices), func(index int) string { return devices[index].Router() })
	})
	polling.Go(func() {
		result.MovedMs = b.waitUntilLeft(lostAt, result.StreamCount, func(index int) string {
			return b.streams[index%len(b.streams)].streams[index/len(b.streams)].Conn.(*sdk.Conn).Route().Ingress
		})
	})
	displaced := b.offerConnects(ctx, o.duration)
	polling.Wait()
	after, afterErr := tested.ReadUsage()
	for _, device := range devices {
		result.IngressChangeCount += device.Stats().IngressChanges
		if router := device.Router(); router != tested.Name && !b.isLost(router) {
			result.SpareDeviceCount++
		}
	}
	var echoes []outcome
	var lostCount atomic.Int64
	for _, opened := range b.streams {
		polling.Go(func() { lostCount.Add(int64(opened.finish())) })
	}
	polling.Wait()
	for _, opened := range b.streams {
		echoes = append(echoes, selectDue(opened.echoes, lostAt, o.duration)...)
	}
	for _, each := range displaced {
		if each.err != nil || each.latency >= goodputLatency {
			result.ServedMs = workload.Milliseconds(each.dueAt.Sub(lostAt).Milliseconds())
		}
	}
	result.LostStreamCount = int(lostCount.Load())
	result.GeneratorLagP99Ms = findLagP99(displaced)
	result.ResidentConnects, result.ResidentLagP99Ms = residents.Connects, residents.LagP99Ms
	result.CPUShareBefore = math.Round((before.CPUSeconds-initial.CPUSeconds)/lostAt.Sub(initialAt).Seconds()*100) / 100
	result.CPUSecondsAfter = math.Round((after.CPUSeconds-before.CPUSeconds)*10) / 10
	result.PeakRSSMiB = after.PeakRSSBytes >> 20
	var displacedErr, echoErr error
	result.DisplacedConnects, displacedErr = summarize(displaced)
	result.Echoes, echoErr = summarize(echoes)
	return result, errors.Join(ctx.Err(), initialErr, beforeErr, afterErr, displacedErr, residentErr, echoErr)
}
