package traffic

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sdkhook"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	"github.com/wirrin-logistics/holdfast/sdk"
)

const (
	// closeResolution is the precision of circuits' lifetimes.
	closeResolution = 10 * time.Millisecond
	// sweepPeriod is the precision with which the loss of an idle stream is dated, from the first fault on.
	sweepPeriod = time.Second
	// After the run and finalCloseDelay, each process closes finalClosesPerTick of its remaining circuits in each closeResolution.
	finalCloseDelay    = time.Second
	finalClosesPerTick = 50
)

// idleCircuit is an open stream that has had its reply.
type idleCircuit struct {
	conn    *sdk.Conn
	device  *device
	service *plan.Service
	// stream is nil unless a stream of connects opened the circuit.
	stream         *scenario.ConnectStream
	start, closeAt time.Duration
	// isReset lets a sweep pass the circuit without its device's lock. holdCircuit sets the pointer.
	isReset *atomic.Bool
}

// closeSchedule holds idle circuits by the tick at which they close, so that
// none needs a goroutine or a timer. The last bucket has those that outlive the run.
type closeSchedule struct {
	// mutex is a leaf in the lock order.
	mutex   sync.Mutex
	buckets [][]idleCircuit
	// next is the first bucket that has not been taken.
	next int
	// sweptAt is the offset at which every circuit that is still here was last seen intact.
	sweptAt atomic.Int64
	// hasLost says that a circuit may have been reset since takeLost last began.
	hasLost atomic.Bool
}

func newCloseSchedule(duration time.Duration) *closeSchedule {
	return &closeSchedule{buckets: make([][]idleCircuit, duration/closeResolution+1)}
}

// add reports false if the circuit's tick has passed.
func (s *closeSchedule) add(circuit idleCircuit) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tick := min(int(circuit.closeAt/closeResolution), len(s.buckets)-1)
	if tick < s.next {
		return false
	}
	s.buckets[tick] = append(s.buckets[tick], circuit)
	return true
}

func (s *closeSchedule) takeNext() []idleCircuit {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	taken := s.buckets[s.next]
	s.buckets[s.next] = nil
	s.next++
	return taken
}

// takeLost removes and returns the circuits that have been reset. It releases
// the mutex between buckets, and may run only on the goroutine that calls takeNext.
func (s *closeSchedule) takeLost() (lost []idleCircuit) {
	if !s.hasLost.Swap(false) {
		return nil
	}
	for tick := s.next; tick < len(s.buckets); tick++ {
		s.mutex.Lock()
		bucket := s.buckets[tick]
		s.buckets[tick] = nil
		s.mutex.Unlock()
		if len(bucket) == 0 {
			continue
		}
		bucket = slices.DeleteFunc(bucket, func(circuit idleCircuit) bool {
			isLost := circuit.isReset.Load()
			if isLost {
				lost = append(lost, circuit)
			}
			return isLost
		})
		s.mutex.Lock()
		s.buckets[tick] = append(bucket, s.buckets[tick]...)
		s.mutex.Unlock()
	}
	return lost
}

// holdCircuit takes over the circuit and the acquisition of its device.
func (d *Devices) holdCircuit(circuit idleCircuit) {
	d.child.AddProgress(process.Progress{CircuitChange: 1})
	flag := new(atomic.Bool)
	circuit.isReset = flag
	sdkhook.GetEndpointConn(circuit.conn).Watch(func(_ *transport.Batch, isReset bool) {
		if flag.Store(isReset); isReset {
			d.idle.hasLost.Store(true)
		}
	})
	if !d.idle.add(circuit) {
		d.closeCircuit(circuit)
	} else if flag.Load() {
		// A sweep may have run between the reset and add.
		d.idle.hasLost.Store(true)
	}
}

// closeIdleCircuits returns, at the end of the run, the circuits that are still open.
func (d *Devices) closeIdleCircuits(ctx context.Context) []idleCircuit {
	sweepAt := d.child.Plan.Scenario.FindFirstFaultTime()
	random := d.child.Plan.NewRandom("redials in "+d.child.Process.Name, 0)
	sweep := func() {
		startedAt := d.child.Now()
		for _, circuit := range d.idle.takeLost() {
			d.closeCircuit(circuit)
			d.redial(ctx, circuit, random)
		}
		d.idle.sweptAt.Store(int64(startedAt))
		sweepAt = startedAt + sweepPeriod
	}
	last := len(d.idle.buckets) - 1
	for tick := 0; tick < last && d.child.SleepUntil(ctx, time.Duration(tick)*closeResolution); tick++ {
		if d.child.Now() >= sweepAt {
			sweep()
		}
		for _, circuit := range d.idle.takeNext() {
			d.closeCircuit(circuit)
		}
	}
	sweep()
	return d.idle.takeNext()
}

// closeRemainingCircuits is paced, because closing all at once is a load that no scenario asks for.
func (d *Devices) closeRemainingCircuits(ctx context.Context, remaining []idleCircuit) {
	d.child.SleepUntil(ctx, d.child.Plan.Scenario.Duration+finalCloseDelay)
	for batch := range slices.Chunk(remaining, finalClosesPerTick) {
		for _, circuit := range batch {
			_ = circuit.conn.Close()
		}
		process.Sleep(ctx, closeResolution)
	}
}

func (d *Devices) closeCircuit(circuit idleCircuit) {
	d.recordIfLost(circuit)
	_ = circuit.conn.Close()
	circuit.device.release()
	d.child.AddProgress(process.Progress{CircuitChange: -1})
}

// recordIfLost records an idle stream only if it was reset, because a record for each would dominate the history.
func (d *Devices) recordIfLost(circuit idleCircuit) {
	if err := circuit.conn.Err(); err != nil {
		record := d.beginStream(circuit)
		record.Kind = history.StreamIdle
		record.MessageCount = 1
		record.Uncertainty = d.child.Now() - max(circuit.start, time.Duration(d.idle.sweptAt.Load()))
		d.finishStream(circuit, record, err)
	}
}

func (d *Devices) beginStream(circuit idleCircuit) history.Stream {
	return history.Stream{
		ID:    uint64(d.child.Assignment.ProcessIndex)<<32 | d.streamCount.Add(1),
		Start: circuit.start, Identity: circuit.device.Identity, Service: circuit.service.ID, Path: listPath(circuit.conn),
		Host: ids.Identity(circuit.conn.Route().HostID),
	}
}

func listPath(conn *sdk.Conn) (path []ids.Router) {
	for _, router := range conn.Route().Path {
		path = append(path, ids.Router(router))
	}
	return path
}

// finishStream records a stream that ends now, with err unless the client chose to end it.
func (d *Devices) finishStream(circuit idleCircuit, record history.Stream, err error) {
	child, source := d.child, circuit.device
	record.End, record.Code = child.Now(), classifyError(err)
	record.Ineligible = !circuit.isEligible(record.Start, record.End)
	history.Append(child.Recorder, record)
	if err != nil && !record.Ineligible && source.Kind != plan.Revoked {
		child.Logger.Error("stream lost", "stream", record.ID, "identity", record.Identity, "path", record.Path, "error", err)
	}
}

// isEligible reports whether the ground truth left both ends running, and a path between them, throughout [from, until].
func (c *idleCircuit) isEligible(from, until time.Duration) bool {
	child, source := c.device.owner.child, c.device
	host, isKnown := child.Plan.FindHost(ids.Identity(c.conn.Route().HostID))
	return !source.wasOffSince(c.start) && (!isKnown || child.Truth.CanReachHost(source.Site, source.routers, host, from-inFlightLimit, until))
}
