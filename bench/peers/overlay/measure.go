package overlay

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wirrin-logistics/holdfast/internal/sim/testbed"
	"github.com/wirrin-logistics/holdfast/internal/sim/workload"
)

const (
	// convergenceTime lets a system find its best path, and its second relay.
	convergenceTime = 3 * time.Second
	bulkWarmup      = time.Second
	flowConcurrency = 64
	// undisturbedGapTime is how long a gap test has the processors to itself.
	undisturbedGapTime = 2 * time.Second
)

var latencySchedule = workload.Schedule{Period: 2 * time.Millisecond, Duration: 2 * time.Second}

type runResult struct {
	GoodputMbit float64 `json:"goodput_mbit_per_second"`
	// CPUSecondsPerGB covers the system's own processes, and not the load.
	CPUSecondsPerGB float64 `json:"cpu_seconds_per_gb"`
	// Connects run to the first echo.
	Connects workload.Latencies `json:"connects"`
	Echoes   workload.Latencies `json:"echoes"`
	// FlowSeconds is the time to open every flow, and then to echo on each once more.
	FlowSeconds     float64 `json:"flow_seconds"`
	FailedFlowCount int     `json:"failed_flows"`
	// PeakRSSMiB sums the system's processes.
	PeakRSSMiB uint64 `json:"peak_rss_mib"`
	// Datagrams is absent for a system with no UDP.
	Datagrams *datagramResult `json:"udp,omitempty"`
	// RelayGap is absent for a system with no second relay, and null if no reply came.
	RelayGap *workload.Milliseconds `json:"relay_gap_ms,omitempty"`
}

// measureSystem returns before a long gap test has ended. The result is complete when gapTests is done.
func (o *options) measureSystem(ctx context.Context, measured system, gapTests *sync.WaitGroup) (*runResult, error) {
	bed, err := testbed.New()
	if err != nil {
		return nil, err
	}
	cleanUp := bed.Close
	defer func() { cleanUp() }()
	lab, err := o.startNetwork(ctx, bed, measured)
	if err != nil {
		return nil, err
	}
	result := new(runResult)
	if err := errors.Join(lab.measureLatencies(ctx, result), lab.measureThroughput(ctx, result)); err != nil {
		return nil, err
	}
	if err = lab.measureFlows(ctx, result); err == nil && !lab.lacksUDP {
		result.Datagrams, err = lab.measureDatagrams(ctx)
	}
	if err != nil || !measured.hasSecondRelay {
		return result, err
	}
	echo, err := lab.killActiveRelay(ctx)
	if err != nil {
		return nil, err
	}
	cleanUp = func() {}
	done := make(chan struct{})
	gapTests.Go(func() {
		defer close(done)
		defer bed.Close()
		defer context.AfterFunc(ctx, func() { echo.Close() })()
		startedAt := time.Now()
		result.RelayGap = new(workload.Milliseconds(math.Inf(1)))
		if echo.Exchange(o.gapTimeout) == nil {
			*result.RelayGap = workload.Milliseconds(time.Since(startedAt).Seconds() * 1000)
		}
	})
	select {
	case <-done:
	case <-time.After(undisturbedGapTime):
	}
	return result, nil
}

func (n *network) measureLatencies(ctx context.Context, result *runResult) error {
	echo, err := workload.OpenEcho(ctx, n.dial)
	if err != nil {
		return err
	}
	defer echo.Close()
	if result.Echoes, err = echo.Measure(ctx, latencySchedule, workload.RequestTimeout); err != nil {
		return err
	}
	result.Connects, err = workload.MeasureRequests(ctx, latencySchedule, n.dial.Connect)
	return err
}

// sumUsage covers every process but the workload server.
func (n *network) sumUsage() (total testbed.Usage, err error) {
	for _, process := range n.bed.Processes[1:] {
		usage, err := process.ReadUsage()
		if err != nil {
			return total, err
		}
		total.CPUSeconds += usage.CPUSeconds
		total.PeakRSSBytes += usage.PeakRSSBytes
	}
	return total, nil
}

// measureThroughput also verifies that the data took the kind of path that the system's name states.
func (n *network) measureThroughput(ctx context.Context, result *runResult) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	bulk := new(workload.Server).StartBulk(ctx, n.dial, []workload.Mode{workload.ModeDownload})
	sleepErr := testbed.SleepFor(ctx, bulkWarmup)
	before, beforeErr := n.sumUsage()
	received, bulkErr := bulk.Measure(ctx, n.duration)
	after, afterErr := n.sumUsage()
	relayedBytes, relayErr := n.countRelayedBytes()
	if err := errors.Join(sleepErr, beforeErr, bulkErr, afterErr, relayErr); err != nil {
		return err
	}
	if received.FailedCount > 0 || received.ReceivedBytes == 0 {
		return fmt.Errorf("the download failed: %+v", received)
	}
	if total := relayedBytes[0] + relayedBytes[1]; !n.isRelayed && total > uint64(received.ReceivedBytes)/10 {
		return fmt.Errorf("relays carried %d bytes beside a download of %d, expected a direct path", total, received.ReceivedBytes)
	}
	result.GoodputMbit = received.GoodputMbit
	result.CPUSecondsPerGB = (after.CPUSeconds - before.CPUSeconds) / (float64(received.ReceivedBytes) / 1e9)
	return nil
}

func (n *network) measureFlows(ctx context.Context, result *runResult) error {
	startedAt := time.Now()
	// A flow that has failed has no Conn.
	flows := make([]workload.Echo, n.flowCount)
	var failedCount atomic.Int64
	runForEachFlow := func(action func(*workload.Echo) error) error {
		var group errgroup.Group
		group.SetLimit(flowConcurrency)
		for index := range flows {
			group.Go(func() error {
				err := action(&flows[index])
				if errors.Is(err, workload.ErrCorrupt) {
					return err
				}
				if err != nil {
					failedCount.Add(1)
				}
				return nil
			})
		}
		return group.Wait()
	}
	openErr := runForEachFlow(func(flow *workload.Echo) (err error) {
		ctx, cancel := context.WithTimeout(ctx, workload.RequestTimeout)
		defer cancel()
		*flow, err = workload.OpenEcho(ctx, n.dial)
		return err
	})
	echoErr := runForEachFlow(func(flow *workload.Echo) error {
		if flow.Conn == nil {
			return nil
		}
		return flow.Exchange(workload.RequestTimeout)
	})
	result.FlowSeconds = time.Since(startedAt).Seconds()
	result.FailedFlowCount = int(failedCount.Load())
	usage, usageErr := n.sumUsage()
	result.PeakRSSMiB = usage.PeakRSSBytes >> 20
	for _, flow := range flows {
		if flow.Conn != nil {
			flow.Close()
		}
	}
	return errors.Join(openErr, echoErr, usageErr, testbed.SleepFor(ctx, convergenceTime))
}

func (n *network) countRelayedBytes() (byteCounts [2]uint64, err error) {
	for index, relay := range n.relays {
		if byteCounts[index], err = relay.CountSentBytes(); err != nil {
			break
		}
	}
	return byteCounts, err
}

// killActiveRelay opens a connection, and silences the relay that carries most of its echoes.
func (n *network) killActiveRelay(ctx context.Context) (workload.Echo, error) {
	echo, err := workload.OpenEcho(ctx, n.dial)
	if err != nil {
		return echo, err
	}
	n.bed.AddCleanup(func() { echo.Close() })
	before, beforeErr := n.countRelayedBytes()
	_, echoErr := echo.Measure(ctx, workload.Schedule{Period: time.Millisecond, Duration: time.Second}, workload.RequestTimeout)
	after, afterErr := n.countRelayedBytes()
	active := n.relays[0]
	if after[1]-before[1] > after[0]-before[0] {
		active = n.relays[1]
	}
	return echo, errors.Join(beforeErr, echoErr, afterErr, n.star.DropBetween(ctx, active.IP, "0.0.0.0/0"))
}
