package linkbench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	"github.com/wirrin-logistics/holdfast/internal/sim/bench"
	"github.com/wirrin-logistics/holdfast/internal/sim/testbed"
	"github.com/wirrin-logistics/holdfast/internal/sim/workload"
	"github.com/wirrin-logistics/holdfast/sdk"
)

const (
	// capacityLatency bounds the p99 at capacity, and goodputLatency a reply that counts as goodput.
	capacityLatency = 100 * time.Millisecond
	goodputLatency  = time.Second

	initialSearchRate = 4000
	searchStep        = 3 * time.Second
	idleDuration      = 2 * echoInterval
	// normalShare is the share of the capacity that is offered after an overload.
	normalShare = 0.5
	// recoveryWindow is the resolution of the time to recover.
	recoveryWindow = 250 * time.Millisecond
	// handshakeServiceCount is the number of connects with a new session for each login.
	handshakeServiceCount = 50
	// generatorGCPercent keeps the load generator's collections out of most measurements.
	generatorGCPercent = 800
	// generatorHeapSize is the memory that the generator touches before an overload, in bytes. Each held dial has a goroutine.
	generatorHeapSize = 8 << 30
)

// quietLoad tells whether the network is normal.
var quietLoad = loadPhase{rate: 100, duration: time.Second}

// overloadOptions are the flags of "bench overload".
type overloadOptions struct {
	commonOptions
	node                                string
	cpuCount                            int
	cpuShare                            float64
	peerCount, clientCount, streamCount int
	needsHandshakes                     bool
	capacity                            float64
	factors                             []float64
	recoveryDuration                    time.Duration
	seed                                uint64
	herd                                herdOptions

	logger *slog.Logger
	// nodeCPUs are the processors of the node under test.
	nodeCPUs []int
}

// steadyResult describes one constant rate.
type steadyResult struct {
	RatePerSecond     float64               `json:"rate_per_second"`
	Connects          workload.Latencies    `json:"connects"`
	GeneratorLagP99Ms workload.Milliseconds `json:"generator_lag_p99_ms"`
	// CPUMicroseconds is the processor time of each role's nodes together, for one connect.
	CPUMicroseconds map[role]float64 `json:"cpu_us_per_connect"`
}

func (r steadyResult) isWithinLimit() bool {
	return float64(r.Connects.P99) < float64(capacityLatency.Milliseconds())
}

// overloadResult describes one overload, and the normal load that follows it.
type overloadResult struct {
	Factor            float64               `json:"factor"`
	OfferedPerSecond  float64               `json:"offered_per_second"`
	GoodputPerSecond  float64               `json:"goodput_per_second"`
	GoodputShare      float64               `json:"goodput_share"`
	Connects          workload.Latencies    `json:"connects"`
	GeneratorLagP99Ms workload.Milliseconds `json:"generator_lag_p99_ms"`
	// Refusals describes the connects that failed with OVERLOADED, as if they had succeeded.
	Refusals        workload.Latencies `json:"refusals"`
	IdleEchoes      workload.Latencies `json:"idle_echoes"`
	Echoes          workload.Latencies `json:"echoes"`
	LostStreamCount int                `json:"lost_streams"`
	// RecoveryMs is infinite if the last window of the normal load still missed the limit.
	RecoveryMs    workload.Milliseconds `json:"recovery_ms"`
	FirstNormalMs workload.Milliseconds `json:"first_normal_ms"`
	PeakRSSMiB    uint64                `json:"peak_rss_mib"`
}

type nodeResult struct {
	Node      role             `json:"node"`
	CPUCount  int              `json:"cpus"`
	Capacity  steadyResult     `json:"capacity"`
	Overloads []overloadResult `json:"overloads"`
}

func newOverloadCommand() *cobra.Command {
	var options overloadOptions
	command := &cobra.Command{
		Use:   "overload --node ingress|transit|egress|host|herd",
		Short: "Measure one node's capacity, and its goodput and recovery under overload",
		Long: "Run the holdfast executable with one node in each process, pin the node under test, and offer it Poisson arrivals of\n" +
			"connects from this program's SDK on the remaining processors. Use taskset to choose the processors. It needs root.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := options.validate(); err != nil {
				return err
			}
			options.logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			if options.nodeCPUs, _, err = bench.PartitionCPUs(options.cpuCount); err != nil {
				return err
			}
			debug.SetGCPercent(generatorGCPercent)
			if options.node == herdNode {
				return runMeasurement(command, &options.commonOptions, role(options.node), options.measureHerd)
			}
			return runMeasurement(command, &options.commonOptions, role(options.node), options.measureNode)
		},
	}
	options.addFlags(command)
	flags := command.Flags()
	_ = flags.MarkHidden("parallel")
	flags.StringVar(&options.node, "node", "", "the `ROLE` of the node under test")
	flags.IntVar(&options.cpuCount, "cpus", 1, "processors of the node under test")
	flags.Float64Var(&options.cpuShare, "cpu-share", 1, "part of the time in which the node has its processors, so that a small machine can overload it")
	flags.IntVar(&options.peerCount, "peers", 4, "nodes of each other role")
	flags.IntVar(&options.clientCount, "identities", 200, "clients, each with an identity of its own")
	flags.IntVar(&options.streamCount, "streams", 200, "streams that are established before each overload")
	flags.BoolVar(&options.needsHandshakes, "handshakes", false, "make each connect need a new end-to-end session, which is a renewal after the first")
	flags.Float64Var(&options.capacity, "rate", 0, "take this many connects a second as the capacity, instead of searching")
	flags.Float64SliceVar(&options.factors, "factor", []float64{2, 10}, "offered load of each overload, over the capacity; 0 for none")
	flags.DurationVar(&options.recoveryDuration, "recovery", 10*time.Second, "length of the normal load after each overload")
	flags.Uint64Var(&options.seed, "seed", 1, "seed of the arrivals")
	options.herd.addFlags(flags)
	return command
}

func (o *overloadOptions) validate() error {
	return errors.Join(o.commonOptions.validate(), o.herd.validate(),
		checkChoices("node", []string{o.node}, string(roleIngress), string(roleTransit), string(roleEgress), string(roleHost), herdNode),
		checkRange("cpus", []int{o.cpuCount}, 1, 1024), checkRange("cpu-share", []float64{o.cpuShare}, 0.05, 1),
		checkRange("peers", []int{o.peerCount}, 1, 200), checkRange("identities", []int{o.clientCount}, 1, 15_000),
		checkRange("streams", []int{o.streamCount}, 1, 1_000_000), checkRange("rate", []float64{o.capacity}, 0, 1e6),
		checkRange("factor", o.factors, 0, 100), checkRange("recovery", []time.Duration{o.recoveryDuration}, time.Second, time.Hour))
}

// runMeasurement prints YAML for the table format too, which is one figure per line.
func runMeasurement[Result any](command *cobra.Command, o *commonOptions, tested role, measure func(context.Context, *testbed.Testbed, role) (Result, error)) error {
	results, err := measureCases(command, o, []role{tested}, measure)
	if err != nil {
		return err
	}
	format := o.format
	if format == output.Table {
		format = output.YAML
	}
	return format.Write(command.OutOrStdout(), results[0], nil)
}

// nodeBench is a running network whose load passes through one node.
type nodeBench struct {
	*overloadOptions
	network *roleNetwork
	clients []*sdk.Client
	load    *connectLoad
}

func (o *overloadOptions) startBench(ctx context.Context, bed *testbed.Testbed, tested role) (b *nodeBench, err error) {
	planned := layout{pinnedRole: tested, pinnedCPUs: o.nodeCPUs, serviceCount: 1, nodeCounts: map[role]int{
		roleIngress: o.peerCount, roleTransit: min(o.peerCount, maxTransitCount), roleEgress: o.peerCount, roleHost: min(o.peerCount, maxHostCount),
	}}
	planned.nodeCounts[tested] = 1
	planned.nodeCounts[roleEgress] = min(planned.nodeCounts[roleEgress], 2*planned.nodeCounts[roleHost])
	if o.needsHandshakes {
		planned.serviceCount = handshakeServiceCount
	}
	b = &nodeBench{overloadOptions: o}
	if b.network, err = startRoleNetwork(ctx, bed, o.executable, planned); err != nil {
		return nil, err
	}
	b.clients, err = b.network.startClients(ctx, "device", o.clientCount, func(index int) []string { return []string{b.network.selectNode(roleIngress, index)} })
	if err != nil {
		return nil, err
	}
	b.load = newConnectLoad(b.clients, b.network.services, rand.NewPCG(o.seed, 0))
	return b, b.network.startThrottles(o.cpuShare)
}

func (o *overloadOptions) measureNode(ctx context.Context, bed *testbed.Testbed, tested role) (nodeResult, error) {
	result := nodeResult{Node: tested, CPUCount: len(o.nodeCPUs), Overloads: []overloadResult{}}
	b, err := o.startBench(ctx, bed, tested)
	if err != nil {
		return result, err
	}
	if result.Capacity, err = b.findCapacity(ctx); err != nil {
		return result, err
	}
	for _, factor := range slices.DeleteFunc(o.factors, func(factor float64) bool { return factor == 0 }) {
		overload, err := b.measureOverload(ctx, result.Capacity.RatePerSecond, factor)
		if err != nil {
			return result, err
		}
		result.Overloads = append(result.Overloads, overload)
	}
	return result, nil
}

// waitUntilNormal lets the effects of an earlier load pass.
func (b *nodeBench) waitUntilNormal(ctx context.Context) error {
	return b.network.bed.WaitUntilReady(ctx, func() error {
		outcomes := b.load.offer(ctx, quietLoad)[0]
		if count := countReplies(outcomes, capacityLatency); count < len(outcomes) {
			summary, err := summarize(outcomes)
			return errors.Join(err, fmt.Errorf("a quiet network has connects=%+v, expected all within %s", summary, capacityLatency))
		}
		return nil
	})
}

func (b *nodeBench) measureSteady(ctx context.Context, phase loadPhase) (steadyResult, error) {
	result := steadyResult{RatePerSecond: math.Round(phase.rate), CPUMicroseconds: map[role]float64{}}
	if err := b.waitUntilNormal(ctx); err != nil {
		return result, err
	}
	before, beforeErr := b.network.readCPUSeconds()
	outcomes := b.load.offer(ctx, phase)[0]
	after, afterErr := b.network.readCPUSeconds()
	for kind, seconds := range after {
		result.CPUMicroseconds[kind] = math.Round((seconds-before[kind])*1e7/float64(len(outcomes))) / 10
	}
	var err error
	result.Connects, err = summarize(outcomes)
	result.GeneratorLagP99Ms = findLagP99(outcomes)
	b.logger.Info("measured", "rate", result.RatePerSecond, "duration", phase.duration, "failed", result.Connects.FailedCount,
		"p50_ms", result.Connects.P50.String(), "p99_ms", result.Connects.P99.String(), "lag_p99_ms", result.GeneratorLagP99Ms.String(), "cpu_us", result.CPUMicroseconds)
	return result, errors.Join(beforeErr, afterErr, err, ctx.Err())
}

// findCapacity returns a full-length measurement, at a rate that it lowers until that measurement passes.
func (b *nodeBench) findCapacity(ctx context.Context) (steadyResult, error) {
	if b.capacity > 0 {
		return b.measureSteady(ctx, loadPhase{b.capacity, b.duration})
	}
	rate, err := bench.SearchRate(initialSearchRate*math.Sqrt(b.cpuShare), func(rate float64) (bool, error) {
		result, err := b.measureSteady(ctx, loadPhase{rate, min(searchStep, b.duration/2)})
		return result.isWithinLimit(), err
	})
	for ; err == nil && rate >= quietLoad.rate; rate *= bench.BackOffFactor {
		var result steadyResult
		if result, err = b.measureSteady(ctx, loadPhase{rate, b.duration}); err == nil && result.isWithinLimit() {
			return result, nil
		}
	}
	return steadyResult{}, errors.Join(errors.New("the search for the capacity failed"), err)
}

func (b *nodeBench) measureOverload(ctx context.Context, capacity, factor float64) (overloadResult, error) {
	result := overloadResult{Factor: factor, OfferedPerSecond: factor * capacity}
	if err := b.waitUntilNormal(ctx); err != nil {
		return result, err
	}
	reserveHeap()
	established, err := openStreams(ctx, b.network.bed, b.clients, b.network.services[0], b.streamCount, maxProbedCount)
	if err != nil {
		return result, err
	}
	idleAt := time.Now()
	_ = testbed.SleepFor(ctx, idleDuration) // ctx is checked below.
	outcomes := b.load.offer(ctx, loadPhase{result.OfferedPerSecond, b.duration}, loadPhase{normalShare * capacity, b.recoveryDuration})
	result.LostStreamCount = established.finish()
	usage, usageErr := b.network.nodes[b.network.pinnedRole][0].ReadUsage()
	result.PeakRSSMiB = usage.PeakRSSBytes >> 20
	result.GoodputPerSecond = math.Round(float64(countReplies(outcomes[0], goodputLatency)) / b.duration.Seconds())
	result.GoodputShare = math.Round(result.GoodputPerSecond/capacity*100) / 100
	result.GeneratorLagP99Ms = findLagP99(outcomes[0])
	result.Refusals = summarizeRefusals(outcomes[0])
	result.RecoveryMs = findRecoveryTime(outcomes[1], b.recoveryDuration)
	result.FirstNormalMs = findFirstNormalTime(outcomes[1], b.recoveryDuration)
	var connectErr, idleErr, echoErr error
	result.Connects, connectErr = summarize(outcomes[0])
	_, normalErr := summarize(outcomes[1])
	result.IdleEchoes, idleErr = summarize(selectDue(established.echoes, idleAt, idleDuration))
	result.Echoes, echoErr = summarize(selectDue(established.echoes, outcomes[0][0].dueAt, b.duration))
	b.logger.Info("overloaded", "factor", factor, "goodput_share", result.GoodputShare, "echo_p99_ms", result.Echoes.P99.String(), "lost_streams", result.LostStreamCount,
		"recovery_ms", result.RecoveryMs.String(), "first_normal_ms", result.FirstNormalMs.String(), "peak_rss_mib", result.PeakRSSMiB, "lag_p99_ms", result.GeneratorLagP99Ms.String())
	return result, errors.Join(ctx.Err(), usageErr, connectErr, normalErr, idleErr, echoErr)
}

// reserveHeap keeps page faults out of the next measurement, and makes the generator reuse that memory.
func reserveHeap() {
	debug.SetMemoryLimit(math.MaxInt64)
	bench.ReserveHeap(generatorHeapSize)
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	debug.SetMemoryLimit(int64(stats.Sys - stats.HeapReleased))
}

// findFirstNormalTime returns the start of the first second in which no window missed capacityLatency.
// A stall of the machine after that second raises only the result of findRecoveryTime.
func findFirstNormalTime(outcomes []outcome, duration time.Duration) workload.Milliseconds {
	for start := time.Duration(0); start+time.Second <= duration; start += recoveryWindow {
		if startMs := workload.Milliseconds(start.Milliseconds()); findRecoveryTime(outcomes, start+time.Second) <= startMs {
			return startMs
		}
	}
	return workload.Milliseconds(math.Inf(1))
}

// findRecoveryTime returns the end of the last window in which p99 missed capacityLatency, from the first of outcomes.
func findRecoveryTime(outcomes []outcome, duration time.Duration) workload.Milliseconds {
	for end := duration; end > 0; end -= recoveryWindow {
		window := selectDue(outcomes, outcomes[0].dueAt.Add(end-recoveryWindow), recoveryWindow)
		switch {
		case 100*countReplies(window, capacityLatency) >= 99*len(window):
		case end == duration:
			return workload.Milliseconds(math.Inf(1))
		default:
			return workload.Milliseconds(end.Milliseconds())
		}
	}
	return 0
}
