package traffic

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/sdk"
)

const (
	// During set-up, one dial is in flight for every circuitsPerOpener initial
	// circuits of the run, within these limits for the whole run.
	circuitsPerOpener = 100
	minOpeners        = 64
	maxOpeners        = 4096

	dedicatedDialPeriod = 250 * time.Millisecond
)

// arrival is one planned connect.
type arrival struct {
	start      time.Duration
	device     *device
	service    *plan.Service
	lifetime   time.Duration
	access     history.Access
	replyBytes int
	// stream is nil for a dedicated device.
	stream *scenario.ConnectStream
	// client is acquired. previous is set for a cold connect, which closes it.
	client, previous *sdk.Client
}

// generateConnects runs this process's share of one stream. It is open-loop:
// no arrival waits for an earlier one.
func (d *Devices) generateConnects(ctx context.Context, streamIndex int) {
	p, stream := d.child.Plan, &d.traffic.Connects[streamIndex]
	if stream.Period > 0 {
		d.generatePeriodicConnects(ctx, streamIndex)
		return
	}
	members, peakRate := d.getGroup(stream.Group).members, stream.PeakRate()
	localRate := peakRate * d.getGroup(stream.Group).computeShare()
	if localRate == 0 {
		return
	}
	random := p.NewRandom("arrivals in "+d.child.Process.Name, streamIndex)
	drawLifetime := newLifetimeMixture(stream.Lifetimes, func(lifetime scenario.Lifetime) float64 { return lifetime.Share })
	reportExhaustion := sync.OnceFunc(func() {
		d.child.RecordIncident("group %s has no idle device for a cold connect: raise its share or shorten its lifetimes", stream.Group)
	})
	for seconds := random.ExpFloat64() / localRate; seconds < p.Scenario.Duration.Seconds(); seconds += random.ExpFloat64() / localRate {
		next := arrival{start: time.Duration(seconds * float64(time.Second)), lifetime: drawLifetime(random)}
		first := random.IntN(len(members))
		// Thinning turns the process at the peak rate into one that follows the ramp.
		if random.Float64()*peakRate >= stream.InterpolateRate(next.start) {
			continue
		}
		if !d.child.SleepUntil(ctx, next.start) {
			return
		}
		if !next.acquireDevice(members, first, stream.Kind == scenario.Cold) {
			if !slices.ContainsFunc(members, func(member *device) bool { return member.wasOffSince(next.start) }) {
				reportExhaustion()
			}
			continue
		}
		next.drawRequest(p, stream, random)
		d.operations.Go(func() { d.connect(ctx, &next) })
	}
}

// generatePeriodicConnects makes each member connect to one service at one phase of every period.
func (d *Devices) generatePeriodicConnects(ctx context.Context, streamIndex int) {
	p, stream := d.child.Plan, &d.traffic.Connects[streamIndex]
	random := p.NewRandom("periodic arrivals in "+d.child.Process.Name, streamIndex)
	drawLifetime := newLifetimeMixture(stream.Lifetimes, func(lifetime scenario.Lifetime) float64 { return lifetime.Share })
	var firstPeriod []arrival
	for _, member := range d.getGroup(stream.Group).members {
		first := arrival{device: member, start: time.Duration(random.Int64N(int64(stream.Spread)))}
		first.drawRequest(p, stream, random)
		firstPeriod = append(firstPeriod, first)
	}
	slices.SortFunc(firstPeriod, func(a, b arrival) int { return cmp.Compare(a.start, b.start) })
	for periodStart := time.Duration(0); periodStart < p.Scenario.Duration; periodStart += stream.Period {
		for _, next := range firstPeriod {
			if next.start += periodStart; next.start >= p.Scenario.Duration || !d.child.SleepUntil(ctx, next.start) {
				return
			}
			next.lifetime = drawLifetime(random)
			next.client = next.device.acquire()
			d.operations.Go(func() { d.connect(ctx, &next) })
		}
	}
}

// drawRequest sets what the arrival's device asks for.
func (a *arrival) drawRequest(p *plan.Plan, stream *scenario.ConnectStream, random *rand.Rand) {
	drawService := p.DrawService
	switch {
	case stream.Kind == scenario.Forbidden:
		drawService = p.DrawForbiddenService
		a.access = history.AccessForbidden
	case stream.AtSite:
		drawService = p.DrawSiteService
	}
	if stream.ToDevices {
		a.service = p.DrawAddressableHost(random)
	} else {
		a.service = &p.Services[drawService(a.device.Device, random)]
	}
	a.stream, a.replyBytes = stream, stream.ReplyBytes
}

func (a *arrival) getDialMode() scenario.DialMode {
	if a.stream == nil {
		return scenario.DialEarly
	}
	return a.stream.Dial
}

// acquireDevice takes members[first] or, for a cold connect, the first idle member from there on.
func (a *arrival) acquireDevice(members []*device, first int, cold bool) bool {
	if !cold {
		a.device, a.client = members[first], members[first].acquire()
		return true
	}
	for step := 0; step < len(members) && a.client == nil; step++ {
		a.device = members[(first+step)%len(members)]
		a.client, a.previous = a.device.acquireCold()
	}
	return a.client != nil
}

// newLifetimeMixture returns a function that draws an exponential lifetime from a component chosen by weigh.
func newLifetimeMixture(lifetimes []scenario.Lifetime, weigh func(scenario.Lifetime) float64) func(*rand.Rand) time.Duration {
	var weights []float64
	for _, lifetime := range lifetimes {
		weights = append(weights, weigh(lifetime))
	}
	components := plan.NewDistribution(weights)
	return func(random *rand.Rand) time.Duration {
		if len(lifetimes) == 0 {
			return 0
		}
		return time.Duration(random.ExpFloat64() * float64(lifetimes[components.Draw(random)].Mean))
	}
}

// connect carries out and records one arrival.
func (d *Devices) connect(ctx context.Context, next *arrival) {
	child, source := d.child, next.device
	// A device that is off makes no request.
	if source.wasOffSince(next.start) {
		source.release()
		return
	}
	initialAttemptCount := source.connectionAttemptCount.Load()
	initialOpenCount := next.client.Stats().DialAttempts
	record := history.Connect{
		Start: next.start, Lag: child.Now() - next.start, Identity: source.Identity, Service: next.service.ID,
		Access: next.access, Cold: next.previous != nil,
		NoController: !child.Truth.CanReachController(source.Site, source.routers, next.start, next.start),
	}
	ctx, cancel := d.limitOperation(ctx, next.start)
	defer cancel()
	var result reply
	if record.Cold {
		_ = next.previous.Close()
		result.err = source.lookUpServices(ctx, next.client, true)
		result.arrival = child.Now()
		record.LookupLatency = result.arrival - next.start - record.Lag
	}
	if result.err == nil {
		result = source.sendRequest(ctx, next.client, next.getDialMode(), next.service, newRequestHeader(d.traffic, next.replyBytes))
	}
	record.Latency = result.arrival - next.start
	record.Code = classifyError(result.err)
	record.WrongReply = result.isWrong()
	record.OpenAttempts = uint32(next.client.Stats().DialAttempts - initialOpenCount)
	record.RepeatCount, record.DeadHostRepeatCount = result.repeatCount, result.deadHostRepeatCount
	d.recordLeastRoundTrips(&record, next)
	if result.err == nil {
		d.recordRoute(&record, next, result.conn)
	}
	record.ConnectionAttempts = source.connectionAttemptCount.Load() - initialAttemptCount
	// The answer was due within the round trips of an undisturbed connect. A
	// later loss of every path does not excuse a connect that was already late.
	record.Ineligible = source.wasOffSince(next.start) ||
		!child.Truth.CanReachService(source.Site, source.routers, next.service, next.start, min(result.arrival, next.start+inFlightLimit))
	history.Append(child.Recorder, record)
	d.displayConnect(&record, result.err)

	if result.err != nil {
		source.release()
		return
	}
	d.holdCircuit(idleCircuit{conn: result.conn, device: source, service: next.service, stream: next.stream, start: result.arrival, closeAt: result.arrival + next.lifetime})
}

// redial replaces a circuit that was reset, for the rest of its lifetime, if its stream asks for that.
func (d *Devices) redial(ctx context.Context, lost idleCircuit, random *rand.Rand) {
	if lost.stream == nil || lost.stream.RedialWithin == 0 {
		return
	}
	start := d.child.Now() + time.Duration(random.Int64N(int64(lost.stream.RedialWithin)))
	next := arrival{start: start, device: lost.device, service: lost.service, lifetime: max(0, lost.closeAt-start), replyBytes: lost.stream.ReplyBytes, stream: lost.stream}
	d.operations.Go(func() {
		if start < d.child.Plan.Scenario.Duration && d.child.SleepUntil(ctx, start) {
			next.client = next.device.acquire()
			d.connect(ctx, &next)
		}
	})
}

// inFlightLimit is how long after its start a connect can still be made ineligible by a fault.
const inFlightLimit = 500 * time.Millisecond

func (d *Devices) displayConnect(record *history.Connect, err error) {
	if record.Access != history.AccessAllowed || record.Ineligible {
		return
	}
	progress := process.Progress{Connects: 1, MaxLag: record.Lag}
	if err == nil {
		progress.MaxLatency = record.Latency
	} else {
		progress.FailedConnects = 1
		d.child.Logger.Warn("connect failed", "start", record.Start, "identity", record.Identity, "cold", record.Cold, "error", err)
	}
	d.child.AddProgress(progress)
}

// openInitialCircuits brings a stream to its steady state. A live circuit
// belongs to a component in proportion to share times mean, and an exponential
// lifetime's remainder has the same distribution as the whole.
func (d *Devices) openInitialCircuits(ctx context.Context, streamIndex int) error {
	p, stream := d.child.Plan, &d.traffic.Connects[streamIndex]
	source := d.getGroup(stream.Group)
	random := p.NewRandom("initial circuits in "+d.child.Process.Name, streamIndex)
	drawLifetime := newLifetimeMixture(stream.Lifetimes, func(lifetime scenario.Lifetime) float64 { return lifetime.Share * lifetime.Mean.Seconds() })
	arrivals := make([]arrival, d.apportion(stream.InitialCircuits, source))
	for index := range arrivals {
		next := &arrivals[index]
		next.device = source.members[random.IntN(len(source.members))]
		next.drawRequest(p, stream, random)
		next.lifetime = drawLifetime(random)
	}
	return process.RunParallel(ctx, len(arrivals), d.countOpeners(stream.InitialCircuits, source), func(ctx context.Context, index int) error {
		next := &arrivals[index]
		opened, err := d.openDuringSetUp(ctx, next.device, next.service, requestHeader{kind: requestOnce})
		if err == nil {
			d.holdCircuit(idleCircuit{conn: opened.conn, device: next.device, service: next.service, stream: stream, closeAt: next.lifetime})
		}
		return err
	})
}

func (d *Devices) countOpeners(circuitCount int, source *group) int {
	return 1 + d.apportion(min(max(circuitCount/circuitsPerOpener, minOpeners), maxOpeners), source)
}

// openDuringSetUp acquires the device, and retries until it has a verified reply.
func (d *Devices) openDuringSetUp(ctx context.Context, source *device, service *plan.Service, header requestHeader) (result reply, err error) {
	client := source.acquire()
	err = d.child.RetryPaced(ctx, "open a circuit", func(ctx context.Context) error {
		result = source.sendRequest(ctx, client, scenario.DialEarly, service, header)
		if result.isWrong() {
			d.child.RecordIncident("identity %d got a wrong reply from %s during set-up", source.Identity, service.Name)
		}
		return result.err
	})
	return result, err
}

// dialUntilEnd keeps dialing before and after the device's revocation or grant.
func (d *Devices) dialUntilEnd(ctx context.Context, dedicated *device, access history.Access) {
	service := &d.child.Plan.Services[plan.RevokedService]
	d.repeatUntilEnd(ctx, dedicated, dedicatedDialPeriod, func(start time.Duration) {
		next := arrival{start: start, device: dedicated, service: service, access: access, replyBytes: d.traffic.ReplyBytes, client: dedicated.acquire()}
		d.operations.Go(func() { d.connect(ctx, &next) })
	})
}
