package traffic

import (
	"context"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// closeResolution is the precision of circuits' lifetimes.
const closeResolution = 10 * time.Millisecond

// idleCircuit is an open stream that has had its reply.
type idleCircuit struct {
	conn    *sdk.Conn
	device  *device
	service *plan.Service
	start   time.Duration
}

// closeSchedule holds idle circuits by the tick at which they close, so that
// none needs a goroutine or a timer. The last bucket has those that outlive the run.
type closeSchedule struct {
	// mutex is a leaf in the lock order.
	mutex   sync.Mutex
	buckets [][]idleCircuit
	// next is the first bucket that has not been taken.
	next int
}

func newCloseSchedule(duration time.Duration) *closeSchedule {
	return &closeSchedule{buckets: make([][]idleCircuit, duration/closeResolution+1)}
}

// add reports false if the circuit's tick has passed.
func (s *closeSchedule) add(circuit idleCircuit, closeAt time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tick := min(int(closeAt/closeResolution), len(s.buckets)-1)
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

// holdCircuit takes over the circuit and the acquisition of its device.
func (d *Devices) holdCircuit(circuit idleCircuit, closeAt time.Duration) {
	d.child.AddProgress(process.Progress{CircuitChange: 1})
	if !d.idle.add(circuit, closeAt) {
		d.closeCircuit(circuit)
	}
}

func (d *Devices) closeIdleCircuits(ctx context.Context) {
	last := len(d.idle.buckets) - 1
	for tick := 0; tick < last && d.child.SleepUntil(ctx, time.Duration(tick)*closeResolution); tick++ {
		for _, circuit := range d.idle.takeNext() {
			d.closeCircuit(circuit)
		}
	}
	// Closing the rest at once would be a load that the scenario does not ask for.
	for _, circuit := range d.idle.takeNext() {
		d.recordIfLost(circuit)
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
		record.MessageCount = 1
		d.finishStream(circuit, record, err)
	}
}

func (d *Devices) beginStream(circuit idleCircuit) history.Stream {
	record := history.Stream{
		ID:    uint64(d.child.Assignment.ProcessIndex)<<32 | d.streamCount.Add(1),
		Start: circuit.start, Identity: circuit.device.Identity, Service: circuit.service.ID,
	}
	for _, router := range circuit.conn.Route().Path {
		record.Path = append(record.Path, ids.Router(router))
	}
	return record
}

// finishStream records a stream that ends now, with err unless the client chose to end it.
func (d *Devices) finishStream(circuit idleCircuit, record history.Stream, err error) {
	child, source := d.child, circuit.device
	record.End, record.Code = child.Now(), classifyError(err)
	host, isKnown := child.Plan.FindHost(ids.Identity(circuit.conn.Route().HostID))
	record.Ineligible = isKnown && !child.Truth.CanReachHost(source.Site, source.routers, host, record.Start-inFlightLimit, record.End)
	history.Append(child.Recorder, record)
	if err != nil && !record.Ineligible && source.Kind != plan.Revoked {
		child.Logger.Warn("stream lost", "stream", record.ID, "identity", record.Identity, "path", record.Path, "error", err)
	}
}
