package linkbench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wirrin-logistics/holdfast/internal/sim/testbed"
	"github.com/wirrin-logistics/holdfast/internal/sim/workload"
)

const (
	maxEchoExcessMs = 20
	minGoodputRatio = 0.9

	// drainTime lets the resets of one path's transfers cross the line before the next path is measured.
	drainTime = time.Second
)

type linkCase struct {
	Layout      string  `json:"layout"`
	Direction   string  `json:"direction"`
	RateMbit    float64 `json:"rate_mbit_per_second"`
	RoundTripMs float64 `json:"round_trip_ms"`
	LossPercent float64 `json:"loss_percent"`
	StreamCount int     `json:"streams"`
}

func (c linkCase) String() string {
	return fmt.Sprintf("%s-%s-%gMbit-%gms-%g%%-x%d", c.Layout, c.Direction, c.RateMbit, c.RoundTripMs, c.LossPercent, c.StreamCount)
}

func (c linkCase) listModes() []workload.Mode {
	modes := make([]workload.Mode, c.StreamCount)
	for index := range modes {
		modes[index] = workload.ModeDownload
		if c.Direction == directionUp || c.Direction == directionBoth && index%2 == 1 {
			modes[index] = workload.ModeUpload
		}
	}
	return modes
}

// pathResult describes direct TCP or Holdfast. All but IdleEcho are measured during the transfers.
type pathResult struct {
	Bulk     workload.BulkResult `json:"bulk"`
	IdleEcho workload.Latencies  `json:"idle_echo"`
	Echo     workload.Latencies  `json:"echo"`
	Connects workload.Latencies  `json:"connects"`
	// RetransmittedCount is the TCP segments that the kernels of both namespaces sent again.
	RetransmittedCount int `json:"retransmitted_segments"`
}

type linkResult struct {
	linkCase
	Direct     pathResult        `json:"direct"`
	Holdfast   pathResult        `json:"holdfast"`
	PeakRSSMiB map[string]uint64 `json:"peak_rss_mib"`
	// Misses names the parts of the target that Holdfast missed.
	Misses []string `json:"missed"`
}

func (o *linkOptions) measureLink(ctx context.Context, bed *testbed.Testbed, measured linkCase) (linkResult, error) {
	result := linkResult{linkCase: measured}
	core, site, err := o.addNamespaces(bed, measured)
	if err != nil {
		return result, err
	}
	// Direct TCP goes first, so that it has the line to itself.
	dialDirect := site.NewDialFunc(targetAddress)
	if result.Direct, err = o.measurePath(ctx, core, site, measured, func() (bulk, probe workload.DialFunc, err error) {
		return dialDirect, dialDirect, nil
	}); err != nil {
		return result, fmt.Errorf("direct TCP: %w", err)
	}
	if err := testbed.SleepFor(ctx, drainTime+o.queue); err != nil {
		return result, err
	}
	if result.Holdfast, err = o.measurePath(ctx, core, site, measured, func() (bulk, probe workload.DialFunc, err error) {
		return o.startDevices(ctx, bed, core, site, measured.Layout)
	}); err != nil {
		return result, err
	}
	result.Misses = listLinkMisses(result.Direct, result.Holdfast)
	result.PeakRSSMiB, err = readPeakMemory(bed.Processes)
	return result, err
}

func (o *linkOptions) addNamespaces(bed *testbed.Testbed, measured linkCase) (core, site *testbed.Namespace, err error) {
	ends := [2]testbed.LineEnd{{Prefix: coreIP + "/24"}, {Prefix: siteIP + "/24"}}
	for index := range ends {
		namespace, err := bed.AddNamespace()
		if err != nil {
			return nil, nil, err
		}
		ends[index].Namespace = namespace
		// Otherwise the second path would start from the congestion state of the first.
		err = namespace.SetSysctl("net.ipv4.tcp_no_metrics_save", "1")
		if o.congestionControl != "" {
			err = errors.Join(err, namespace.SetSysctl("net.ipv4.tcp_congestion_control", o.congestionControl))
		}
		if err != nil {
			return nil, nil, err
		}
	}
	err = bed.AddLine(ends, testbed.LineConditions{
		BitsPerSecond: measured.RateMbit * 1e6,
		RoundTrip:     time.Duration(measured.RoundTripMs * float64(time.Millisecond)),
		Queue:         o.queue,
		Loss:          measured.LossPercent / 100,
		LossBurst:     o.lossBurst,
		Jitter:        o.jitter,
	}, o.seed)
	return ends[0].Namespace, ends[1].Namespace, err
}

// startDevices returns the device that transfers, and the one that echoes and connects.
func (o *linkOptions) startDevices(ctx context.Context, bed *testbed.Testbed, core, site *testbed.Namespace, layout string) (bulk, probe workload.DialFunc, err error) {
	accessNamespace, accessIP := site, siteIP
	if layout == layoutDevice {
		accessNamespace, accessIP = core, coreIP
	}
	started, err := startNetwork(ctx, bed, o.executable, core, accessNamespace, accessIP)
	if err != nil {
		return nil, nil, err
	}
	bulk, err = started.startProxy(ctx, site, "bulk-device")
	if err != nil || layout == layoutDevice {
		return bulk, bulk, err
	}
	probe, err = started.startProxy(ctx, site, "probe-device")
	return bulk, probe, err
}

// measurePath runs a workload server in core, and measures the path to it that setUp returns.
func (o *linkOptions) measurePath(ctx context.Context, core, site *testbed.Namespace, measured linkCase,
	setUp func() (bulk, probe workload.DialFunc, err error),
) (result pathResult, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	listener, err := core.Listen(targetAddress)
	if err != nil {
		return result, err
	}
	server := new(workload.Server)
	go server.Serve(ctx, listener)
	dialBulk, dialProbe, err := setUp()
	if err != nil {
		return result, err
	}
	echo, err := workload.OpenEcho(ctx, dialProbe)
	if err != nil {
		return result, err
	}
	defer echo.Close()
	if result.IdleEcho, err = echo.Measure(ctx, workload.Schedule{Period: o.echoPeriod, Duration: time.Second}, workload.RequestTimeout); err != nil {
		return result, err
	}

	bulk := server.StartBulk(ctx, dialBulk, measured.listModes())
	if err := testbed.SleepFor(ctx, o.warmup); err != nil {
		return result, err
	}
	initialCount, err := countRetransmissions(core, site)
	if err != nil {
		return result, err
	}
	var group errgroup.Group
	group.Go(func() (err error) {
		result.Bulk, err = bulk.Measure(ctx, o.duration)
		return err
	})
	group.Go(func() (err error) {
		result.Echo, err = echo.Measure(ctx, workload.Schedule{Period: o.echoPeriod, Duration: o.duration}, workload.RequestTimeout)
		return err
	})
	group.Go(func() (err error) {
		result.Connects, err = workload.MeasureRequests(ctx, workload.Schedule{Period: o.connectPeriod, Duration: o.duration}, dialProbe.Connect)
		return err
	})
	if err := group.Wait(); err != nil {
		return result, err
	}
	finalCount, err := countRetransmissions(core, site)
	result.RetransmittedCount = finalCount - initialCount
	return result, err
}

func countRetransmissions(namespaces ...*testbed.Namespace) (total int, err error) {
	for _, namespace := range namespaces {
		count, readError := namespace.ReadTCPCounter("RetransSegs")
		total, err = total+count, errors.Join(err, readError)
	}
	return total, err
}

func listLinkMisses(direct, holdfast pathResult) []string {
	misses := []string{}
	if holdfast.Connects.FailedCount > 0 {
		misses = append(misses, "connects")
	}
	if holdfast.Echo.FailedCount > 0 || holdfast.Echo.P50 > direct.Echo.P50+maxEchoExcessMs {
		misses = append(misses, "echo")
	}
	if holdfast.Bulk.GoodputMbit < minGoodputRatio*direct.Bulk.GoodputMbit {
		misses = append(misses, "goodput")
	}
	if holdfast.Bulk.FailedCount > 0 {
		misses = append(misses, "streams")
	}
	return misses
}
