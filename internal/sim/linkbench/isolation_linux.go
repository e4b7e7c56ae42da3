package linkbench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	"github.com/wirrin-logistics/holdfast/internal/sim/testbed"
	"github.com/wirrin-logistics/holdfast/internal/sim/workload"
	"github.com/wirrin-logistics/holdfast/sdk"
)

const (
	maxP99Ratio  = 2
	maxBufferMiB = 256

	neighborPeriod = 10 * time.Millisecond
	// sessionPeriod spaces one neighbor's cold connects and binds, well within any identity's budget.
	sessionPeriod = 100 * time.Millisecond
	// memoryLimitMiB is the RSS of any one process at which the flood is stopped, to protect the machine.
	memoryLimitMiB = 6 << 10

	neighborServiceName = "neighbor"
)

// floodName is a case of "bench isolation".
type floodName string

func (n floodName) String() string { return string(n) }

// neighborResult describes what other identities experience.
type neighborResult struct {
	Echo workload.Latencies `json:"echo"`
	// Connects are warm, through a proxy.
	Connects workload.Latencies `json:"connects"`
	// ColdConnects each connect to the router, log in, look up the services and dial.
	ColdConnects workload.Latencies `json:"cold_connects"`
	// Binds each bind a service and connect to that listener.
	Binds workload.Latencies `json:"binds"`
	// PeakRSSMiB is each Holdfast process's peak so far.
	PeakRSSMiB map[string]uint64 `json:"peak_rss_mib"`
}

func (r neighborResult) listLatencies() []workload.Latencies {
	return []workload.Latencies{r.Echo, r.Connects, r.ColdConnects, r.Binds}
}

type isolationResult struct {
	Flood    floodName      `json:"flood"`
	Progress floodProgress  `json:"operations"`
	Before   neighborResult `json:"before"`
	During   neighborResult `json:"during"`
	// IsStoppedEarly reports that a process reached memoryLimitMiB.
	IsStoppedEarly bool     `json:"stopped_at_memory_limit"`
	Misses         []string `json:"missed"`
}

// isolationOptions are the flags of "bench isolation".
type isolationOptions struct {
	commonOptions
	// rateMbit and roundTrip describe the site's line. Without a rate there is none.
	rateMbit  float64
	roundTrip time.Duration
}

func newIsolationCommand() *cobra.Command {
	var options isolationOptions
	var knownNames, names []string
	for _, known := range floods {
		knownNames = append(knownNames, known.name)
	}
	command := &cobra.Command{
		Use:   "isolation",
		Short: "Measure other devices while one identity uses the network without bound",
		Long: "Run the holdfast executable in a network namespace, and measure other identities before and during each flood.\n" +
			"The flood uses this program's SDK, so the executable must speak the same protocol version. It needs root.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := errors.Join(options.validate(), checkChoices("flood", names, knownNames...),
				checkRange("rate", []float64{options.rateMbit}, 0, 1000), checkRange("round-trip", []time.Duration{options.roundTrip}, 0, 4*time.Second)); err != nil {
				return err
			}
			var cases []floodName
			for _, name := range names {
				cases = append(cases, floodName(name))
			}
			results, err := measureCases(command, &options.commonOptions, cases, options.measureIsolation)
			if err != nil {
				return err
			}
			return options.format.Write(command.OutOrStdout(), results, func(text *output.Text) { writeIsolationTable(text, results) })
		},
	}
	options.addFlags(command)
	command.Flags().StringSliceVar(&names, "flood", knownNames, "what the one identity does")
	command.Flags().Float64Var(&options.rateMbit, "rate", 0, "Mbit/s of a line behind which the flood, the others and their router are (default: no line)")
	command.Flags().DurationVar(&options.roundTrip, "round-trip", defaultRoundTrip, "round trip of that line")
	return command
}

// addNamespaces returns one namespace twice if there is no line. accessIP is in site.
func (o *isolationOptions) addNamespaces(bed *testbed.Testbed) (core, site *testbed.Namespace, accessIP string, err error) {
	if o.rateMbit > 0 {
		line := linkOptions{queue: defaultQueue}
		core, site, err = line.addNamespaces(bed, linkCase{RateMbit: o.rateMbit, RoundTripMs: o.roundTrip.Seconds() * 1000})
		return core, site, siteIP, err
	}
	if core, err = bed.AddNamespace(); err == nil {
		err = core.ConfigureInterface("lo", coreIP+"/32")
	}
	return core, core, coreIP, err
}

func (o *isolationOptions) measureIsolation(ctx context.Context, bed *testbed.Testbed, name floodName) (isolationResult, error) {
	result := isolationResult{Flood: name}
	simulator, err := os.Executable()
	if err != nil {
		return result, err
	}
	others, err := o.startNeighbors(ctx, bed, simulator)
	if err != nil {
		return result, err
	}
	identityFile, err := others.network.EnrollIdentity(ctx, "flooder")
	if err != nil {
		return result, err
	}
	if result.Before, err = others.measure(ctx, o.duration); err != nil {
		return result, err
	}
	flooder, err := others.namespace.Start("flooder", simulator, "bench", "isolation-flood", string(name), identityFile)
	if err != nil {
		return result, err
	}
	var isStoppedEarly atomic.Bool
	go func() {
		for testbed.SleepFor(ctx, floodReportPeriod) == nil {
			if peakMiB, err := readPeakMemory(bed.Processes); err == nil && slices.Max(slices.Collect(maps.Values(peakMiB))) > memoryLimitMiB {
				isStoppedEarly.Store(true)
				flooder.Kill()
			}
		}
	}()
	if result.During, err = others.measure(ctx, o.duration); err != nil {
		return result, err
	}
	result.IsStoppedEarly = isStoppedEarly.Load()
	result.Misses = listIsolationMisses(result.Before, result.During)
	flooder.Kill()
	log, err := flooder.ReadLog()
	lines := bytes.Split(bytes.TrimSpace(log), []byte("\n"))
	if err = errors.Join(err, json.Unmarshal(lines[len(lines)-1], &result.Progress)); err != nil {
		return result, fmt.Errorf("the flood reported %q: %w", lines[len(lines)-1], err)
	}
	return result, nil
}

// neighbors are the identities that share routers and a host with the flood.
type neighbors struct {
	network *network
	// namespace holds the clients and their router.
	namespace *testbed.Namespace
	// nodes are Holdfast's processes.
	nodes            []*testbed.Process
	dialProxy        workload.DialFunc
	coldIdentityFile string
	binder           *sdk.Client
	// bindCount selects the service of the next bind, so that a connect cannot reach an earlier listener.
	bindCount atomic.Int64
	caller    *sdk.Client
}

// neighborServiceCount exceeds the number of binds that can be in progress.
const neighborServiceCount = 2 * int64(workload.RequestTimeout/sessionPeriod)

func (o *isolationOptions) startNeighbors(ctx context.Context, bed *testbed.Testbed, simulator string) (n *neighbors, err error) {
	core, site, accessIP, err := o.addNamespaces(bed)
	if err != nil {
		return nil, err
	}
	n = &neighbors{namespace: site}
	if _, err := core.Start("target", simulator, "bench", "isolation-target"); err != nil {
		return nil, err
	}
	if n.network, err = startNetwork(ctx, bed, o.executable, core, site, accessIP); err != nil {
		return nil, err
	}
	manifest := "- {kind: Service, name: " + floodServiceName + "}\n"
	for index := range neighborServiceCount {
		manifest += fmt.Sprintf("- {kind: Service, name: %s-%d}\n", neighborServiceName, index)
	}
	if err := n.network.Apply(ctx, manifest); err != nil {
		return nil, err
	}
	if n.dialProxy, err = n.network.startProxy(ctx, n.namespace, "proxy"); err != nil {
		return nil, err
	}
	n.nodes = slices.Clone(bed.Processes[1:])
	if n.coldIdentityFile, err = n.network.EnrollIdentity(ctx, "cold-device"); err != nil {
		return nil, err
	}
	if n.binder, err = n.addClient(ctx, core, "binder", hostingRouter); err != nil {
		return nil, err
	}
	n.caller, err = n.addClient(ctx, site, "caller", accessRouter)
	return n, err
}

func (n *neighbors) addClient(ctx context.Context, namespace *testbed.Namespace, name, router string) (*sdk.Client, error) {
	identityFile, err := n.network.EnrollIdentity(ctx, name)
	if err != nil {
		return nil, err
	}
	client, err := sdk.Open(ctx, identityFile, sdk.WithRouters(router), sdk.WithNetwork(namespace))
	if err != nil {
		return nil, err
	}
	n.network.bed.AddCleanup(func() { client.Close() })
	return client, client.Connect(ctx)
}

func connectThroughClient(ctx context.Context, client *sdk.Client, service string) error {
	return workload.DialFunc(func(ctx context.Context) (net.Conn, error) { return client.Dial(ctx, service) }).Connect(ctx)
}

func (n *neighbors) connectCold(ctx context.Context) error {
	client, err := sdk.Open(ctx, n.coldIdentityFile, sdk.WithRouters(accessRouter), sdk.WithNetwork(n.namespace))
	if err != nil {
		return err
	}
	defer client.Close()
	if _, err := client.Services(ctx); err != nil {
		return err
	}
	return connectThroughClient(ctx, client, serviceName)
}

func (n *neighbors) bindAndConnect(ctx context.Context) error {
	service := fmt.Sprintf("%s-%d", neighborServiceName, n.bindCount.Add(1)%neighborServiceCount)
	listener, err := n.binder.Listen(ctx, service, sdk.WithRouterCount(1))
	if err != nil {
		return err
	}
	go new(workload.Server).Serve(ctx, listener)
	return connectThroughClient(ctx, n.caller, service)
}

func (n *neighbors) measure(ctx context.Context, duration time.Duration) (result neighborResult, err error) {
	echo, err := workload.OpenEcho(ctx, n.dialProxy)
	if err != nil {
		return result, err
	}
	defer echo.Close()
	var group errgroup.Group
	measureRequests := func(latencies *workload.Latencies, period time.Duration, request func(context.Context) error) {
		group.Go(func() (err error) {
			*latencies, err = workload.MeasureRequests(ctx, workload.Schedule{Period: period, Duration: duration}, request)
			return err
		})
	}
	measureRequests(&result.Connects, neighborPeriod, n.dialProxy.Connect)
	measureRequests(&result.ColdConnects, sessionPeriod, n.connectCold)
	measureRequests(&result.Binds, sessionPeriod, n.bindAndConnect)
	result.Echo, err = echo.Measure(ctx, workload.Schedule{Period: neighborPeriod, Duration: duration}, workload.RequestTimeout)
	if err = errors.Join(err, group.Wait()); err != nil {
		return result, err
	}
	result.PeakRSSMiB, err = readPeakMemory(n.nodes)
	return result, err
}

func listIsolationMisses(before, during neighborResult) []string {
	misses := []string{}
	for index, name := range []string{"echo", "connects", "cold_connects", "binds"} {
		baseline, loaded := before.listLatencies()[index], during.listLatencies()[index]
		if loaded.FailedCount > 0 {
			misses = append(misses, name+"_failed")
		} else if loaded.P99 > maxP99Ratio*baseline.P99 {
			misses = append(misses, name+"_p99")
		}
	}
	// Go's collector lets the heap reach twice the live data.
	if during.PeakRSSMiB["host"] > before.PeakRSSMiB["host"]+2*maxBufferMiB {
		misses = append(misses, "host_memory")
	}
	return misses
}

func writeIsolationTable(text *output.Text, results []isolationResult) {
	text.WriteHeader("FLOOD STARTED REFUSED MIB OTHERS_FAILED ECHO_P99 CONNECT_P99 COLD_P99 BIND_P99 HOST_MIB ROUTER_MIB CONTROLLER_MIB MISSED")
	for _, result := range results {
		var failedCount, attemptedCount int
		var percentiles []string
		for index, loaded := range result.During.listLatencies() {
			failedCount += loaded.FailedCount
			attemptedCount += loaded.AttemptedCount
			percentiles = append(percentiles, fmt.Sprintf("%s>%s", result.Before.listLatencies()[index].P99, loaded.P99))
		}
		peakMiB := result.During.PeakRSSMiB
		text.WriteRow(result.Flood, result.Progress.StartedCount, result.Progress.RefusedCount, result.Progress.TransferredMiB, fmt.Sprintf("%d/%d", failedCount, attemptedCount),
			percentiles[0], percentiles[1], percentiles[2], percentiles[3],
			peakMiB["host"], max(peakMiB[accessRouter], peakMiB[transitRouter], peakMiB[hostingRouter]), peakMiB["controller"], formatMisses(result.Misses))
	}
	text.WriteLine("Latencies are in ms, before>during the flood. The target: no failure, p99 at most %d times as long, and %d MiB of buffers at the host (twice that in RSS).",
		maxP99Ratio, maxBufferMiB)
}
