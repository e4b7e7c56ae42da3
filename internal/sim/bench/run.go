package bench

import (
	"context"
	"log/slog"
	"math"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
)

const (
	referenceCircuitCount = 2_000_000
	// These rates of the reference scenario run beside every benchmark but write.
	referenceLoginRate = 667
	referenceWriteRate = 20
	// routeRepairRate is far above what the failures of the reference scenario cause on average.
	routeRepairRate = 20
	// ticketRefreshInterval is half of a ticket's life.
	ticketRefreshInterval = 10 * time.Minute
	// generatorGCPercent trades the generator's memory for fewer collections during set-up.
	generatorGCPercent = 200
)

// initialRates gives each search its start, per processor of the server.
var initialRates = map[string]float64{kindDial: 32_000, kindLogin: 3_000, kindLookup: 16_000, kindWrite: 500}

// benchmark is one run of the command.
type benchmark struct {
	*options
	directory string
	// serverCPUs is nil where processes cannot be pinned.
	serverCPUs []int
	cluster    *cluster
	result     result
	// senderCount gives each sender of the run its own seed.
	senderCount int
}

// runBenchmark divides the processors, and gives run a temporary directory.
func runBenchmark(command *cobra.Command, settings *options, run func(*benchmark, context.Context) error) (_ *result, err error) {
	settings.logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	b := &benchmark{options: settings, result: result{Benchmark: settings.kind, Scale: settings.scale}}
	if b.serverCPUs, b.result.GeneratorCPUs, err = PartitionCPUs(b.cpuCount); err != nil {
		return nil, err
	}
	b.result.CPUs = len(b.serverCPUs)
	debug.SetGCPercent(generatorGCPercent)
	if b.directory, err = os.MkdirTemp("", "holdfast-bench-"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(b.directory)
	return &b.result, run(b, command.Context())
}

func (b *benchmark) measureHoldfast(ctx context.Context) (err error) {
	if b.cluster, err = b.startCluster(ctx); err != nil {
		return err
	}
	defer b.cluster.close()
	if err := b.loadConfiguration(ctx); err != nil {
		return err
	}
	switch {
	case b.kind == kindWrite:
		err = b.measureWrites(ctx)
	case b.https:
		err = b.measureHTTPSLogins(ctx)
	default:
		err = b.measureControlProtocol(ctx)
	}
	return err
}

func (b *benchmark) measureWrites(ctx context.Context) error {
	ctx, disconnect := context.WithCancel(ctx)
	defer disconnect()
	writes := newWriter(ctx, b.cluster.admin)
	if err := retryUntilSuccess(ctx, writes.connectToLeader); err != nil {
		return err
	}
	if err := b.measureController(ctx, load{measured: writes.newStream(false), initialRate: initialRates[kindWrite]}); err != nil {
		return err
	}
	return writes.verify(ctx)
}

func (b *benchmark) measureHTTPSLogins(ctx context.Context) error {
	logins, err := b.newHTTPSLoginStream(ctx)
	if err != nil {
		return err
	}
	return b.measureController(ctx, load{measured: logins, initialRate: initialRates[kindWrite]})
}

func (b *benchmark) measureControlProtocol(ctx context.Context) error {
	routers, err := b.newFleet(ctx)
	if err != nil {
		return err
	}
	defer routers.disconnect()
	if err := b.prepareFleet(ctx, routers); err != nil {
		return err
	}
	offered := load{initialRate: initialRates[b.kind], statusGap: &routers.maxStatusGap, background: b.listBackground(ctx, routers)}
	switch b.kind {
	case kindLargest:
		return b.measureLargest(ctx, routers, offered)
	case kindDial:
		offered.measured = routers.newCircuitStream(b.missShare)
	case kindLogin:
		offered.measured = routers.newRequestStream(kindLogin, routers.buildLogin)
	default:
		offered.measured = routers.newRequestStream(kindLookup, routers.buildLookup)
	}
	if err := b.measureController(ctx, offered); err != nil {
		return err
	}
	if err := routers.verifyRecords(ctx); err != nil {
		return err
	}
	if !b.roofline || b.kind == kindLookup {
		return nil
	}
	routers.disconnect()
	b.cluster.stopServers()
	return b.measureRoofline(ctx)
}

// listBackground returns this controller's share of the load that does not grow with the measured rate.
func (b *benchmark) listBackground(ctx context.Context, routers *fleet) []backgroundStream {
	share := 1 / float64(b.survivorCount)
	newStream := func(name string, build requestBuilder, rate float64) backgroundStream {
		return backgroundStream{name, routers.newRequestStream(name, build), rate}
	}
	b.result.Tickets = routers.countTickets()
	streams := []backgroundStream{
		{kindWrite, newWriter(ctx, b.cluster.admin).newStream(true), referenceWriteRate},
		newStream(nameTickets, routers.buildTicketRefresh, share*float64(b.result.Tickets)/ticketBatchLength/ticketRefreshInterval.Seconds()),
		newStream("routes", routers.buildRouteRepair, share*routeRepairRate*b.scale),
	}
	if b.kind == kindLogin {
		return streams
	}
	streams = append(streams, newStream(kindLogin, routers.buildLogin, share*referenceLoginRate*b.scale))
	if b.survivorCount > 1 {
		// At worst every session that another survivor issued is presented here too.
		streams = append(streams, newStream("confirmation", routers.buildConfirmation, (1-share)*referenceLoginRate*b.scale))
	}
	return streams
}

func (b *benchmark) prepareFleet(ctx context.Context, routers *fleet) error {
	startedAt := time.Now()
	if err := routers.connect(ctx, b.cluster.address); err != nil {
		return err
	}
	if err := routers.announcePresence(ctx); err != nil {
		return err
	}
	b.logger.Info("routers are connected", "count", len(routers.routers), "duration", time.Since(startedAt))
	if err := routers.loginDevices(ctx); err != nil {
		return err
	}
	if b.result.Circuits = b.circuitCount; b.circuitCount < 0 {
		b.result.Circuits = int(math.Round(referenceCircuitCount * b.scale / float64(b.survivorCount)))
	}
	startedAt = time.Now()
	if err := routers.delegateCircuits(ctx, b.result.Circuits); err != nil {
		return err
	}
	b.result.TakeoverCircuitsPerSecond = math.Round(float64(b.result.Circuits) / time.Since(startedAt).Seconds())
	b.logger.Info("circuits are live", "count", b.result.Circuits, "duration", time.Since(startedAt))
	return nil
}

func (b *benchmark) measureController(ctx context.Context, offered load) error {
	reported, err := b.findRate(ctx, offered, b.cluster.servers, b.profileFile)
	if err != nil {
		return err
	}
	r := &b.result
	r.RatePerSecond, r.Attempted, r.Failed = reported.computeRate(), reported.attemptedCount, reported.attemptedCount-reported.latencies.total()
	r.P50Ms, r.P99Ms, r.P999Ms = reported.findPercentile(0.5), reported.findPercentile(0.99), reported.findPercentile(0.999)
	r.GeneratorLagP99Ms = reported.lags.findPercentile(0.99, reported.attemptedCount)
	r.RSSBytes, r.PeakRSSBytes, r.CPUUsPerOperation = reported.usage.rssBytes, reported.usage.peakRSSBytes, reported.computeCPUPerOperation()
	if reported.missCount.Load() > 0 {
		r.MissesPerSecond = math.Round(float64(reported.missLatencies.total()) / reported.duration.Seconds())
		r.MissP99Ms = reported.findMissPercentile(0.99)
	}
	if tickets := reported.background[nameTickets]; tickets != nil {
		r.BackgroundTicketsPerSecond = math.Round(float64(tickets.latencies.total()*ticketBatchLength) / reported.duration.Seconds())
		r.BackgroundTicketP99Ms = tickets.latencies.findPercentile(0.99, tickets.countAttempted())
	}
	if logins := reported.background[kindLogin]; logins != nil {
		r.BackgroundLoginsPerSecond = math.Round(float64(logins.latencies.total()) / reported.duration.Seconds())
		r.BackgroundLoginP99Ms = logins.latencies.findPercentile(0.99, logins.countAttempted())
	}
	if dials := reported.background[nameHostDials]; dials != nil {
		r.Largest.HostDialP99Ms = dials.latencies.findPercentile(0.99, dials.countAttempted())
	}
	if b.overload {
		r.Overload, err = b.measureOverload(ctx, offered, r.RatePerSecond)
	}
	return err
}
