// Package faultnet gives each simulated node a transport.Network over real sockets,
// with delay, loss, bandwidth limits, cuts and silent death.
//
// A writer stamps each write with its clock and sends it at once. The reader
// applies the path's conditions, in the goroutine or the task that reads, so a
// connection needs no goroutine or queue of its own. Both ends of a
// connection must use this package.
package faultnet

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// NodeID names a simulated node, and is the same in every process.
type NodeID uint32

// NodeSet reports whether it holds a node. It is safe for concurrent use.
type NodeSet func(NodeID) bool

// NewNodeSet returns the set of nodes.
func NewNodeSet(nodes ...NodeID) NodeSet {
	sorted := slices.Sorted(slices.Values(nodes))
	return func(node NodeID) bool {
		_, found := slices.BinarySearch(sorted, node)
		return found
	}
}

// Kind says what a Fault does.
type Kind uint8

const (
	// Cut drops the packets between Nodes and Peers. Connections survive it as
	// in TCP, and new dials hang.
	Cut Kind = iota + 1
	// Degrade adds Delay and Loss between Nodes and Peers.
	Degrade
	// Pause blocks the reads, writes and dials of Nodes.
	Pause
	// Silence is the death of Nodes with no FIN or RST. Dials to them hang.
	// After End their old connections are reset by the next write.
	Silence
)

// Fault is a condition between two offsets from the start of the run.
//
// Every process must add a Cut or Degrade, and a Silence whose process gets
// SIGKILL. A Pause, or the Silence of a node that shares a surviving process,
// need only be added in that process.
type Fault struct {
	Kind Kind
	// End may be history.Forever.
	Start, End time.Duration
	Nodes      NodeSet
	// Peers defaults to all nodes outside Nodes.
	Peers NodeSet
	// OneWay limits a Cut or Degrade to what Nodes send to Peers.
	OneWay bool
	// FlapPeriod, if set, makes the fault active only in the first half of each period.
	FlapPeriod time.Duration
	// Delay is one way.
	Delay time.Duration
	// Loss is the probability that a packet needs a retransmission.
	Loss float64
}

func (f *Fault) coversPath(from, to NodeID) bool {
	return f.coversDirection(from, to) || !f.OneWay && f.coversDirection(to, from)
}

func (f *Fault) coversDirection(from, to NodeID) bool {
	if f.Peers == nil {
		return f.Nodes(from) && !f.Nodes(to)
	}
	return f.Nodes(from) && f.Peers(to)
}

// evaluate returns whether the fault is active at now, and when that next changes.
func (f *Fault) evaluate(now time.Duration) (active bool, until time.Duration) {
	switch {
	case now < f.Start:
		return false, f.Start
	case now >= f.End:
		return false, history.Forever
	case f.FlapPeriod < 2:
		return true, f.End
	}
	half := f.FlapPeriod / 2
	phase := (now - f.Start) / half
	return phase%2 == 0, min(f.End, f.Start+(phase+1)*half)
}

// Options describes the network. Its functions are safe for concurrent use.
type Options struct {
	// Start is the start of the run.
	Start time.Time
	// Skew bounds the difference between the clocks of two processes.
	Skew time.Duration
	Seed uint64
	// RoundTrip returns the fault-free round trip between two nodes. nil means none.
	RoundTrip func(from, to NodeID) time.Duration
	// FindLine returns the Line of local's site if peer is outside that site, or nil. nil means no lines.
	FindLine func(local, peer NodeID) *Line
	// Jitter is a uniform addition to each nonzero one-way delay, as a fraction of it.
	Jitter float64
	// Resolve returns the node that listens on address. A dial to any other address fails.
	Resolve func(address string) (NodeID, bool)
}

// Fabric is one process's view of the network.
type Fabric struct {
	options Options
	current atomic.Pointer[phase]
	// seedCount numbers the random generators, and writeCount counts the calls of Write.
	seedCount, writeCount atomic.Uint64

	// mutex is a leaf in the lock order.
	mutex  sync.Mutex
	faults []*Fault
	// held has the sockets of silent nodes, which must not close before the Silence ends.
	held []heldSocket
}

// phase is an interval in which no fault starts or ends.
type phase struct {
	until  time.Duration
	all    []*Fault
	active []*Fault
}

type heldSocket struct {
	socket io.Closer
	until  time.Duration
}

// New returns a Fabric with no faults.
func New(options Options) *Fabric {
	now := time.Now()
	options.Start = now.Add(options.Start.Sub(now))
	fabric := &Fabric{options: options}
	fabric.current.Store(&phase{until: history.Forever})
	return fabric
}

// Add schedules faults. Add a Silence at least Options.Skew before its Start.
func (f *Fabric) Add(faults ...Fault) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, fault := range faults {
		f.faults = append(f.faults, &fault)
	}
	f.startPhase()
}

// Close closes the sockets that silent nodes left behind.
func (f *Fabric) Close() { f.releaseSockets(history.Forever) }

// CountWrites returns the number of writes on all connections so far.
func (f *Fabric) CountWrites() uint64 { return f.writeCount.Load() }

func (f *Fabric) now() time.Duration { return time.Since(f.options.Start) }

func (f *Fabric) getPhase(now time.Duration) *phase {
	if current := f.current.Load(); now < current.until {
		return current
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if now >= f.current.Load().until {
		f.startPhase()
	}
	return f.current.Load()
}

func (f *Fabric) startPhase() {
	next, now := &phase{until: history.Forever, all: slices.Clip(f.faults)}, f.now()
	for _, fault := range f.faults {
		active, until := fault.evaluate(now)
		next.until = min(next.until, until)
		if active {
			next.active = append(next.active, fault)
		}
	}
	f.current.Store(next)
}

// findSilence returns the first Silence of node that overlaps [from, to], or nil.
func (p *phase) findSilence(node NodeID, from, to time.Duration) *Fault {
	var first *Fault
	for _, fault := range p.all {
		if fault.Kind == Silence && fault.Start <= to && fault.End > from && fault.Nodes(node) && (first == nil || fault.Start < first.Start) {
			first = fault
		}
	}
	return first
}

// closeSocket closes socket now, or when its node is no longer silent.
func (n *Network) closeSocket(socket io.Closer) error {
	f := n.fabric
	now, until := f.now(), time.Duration(n.silentUntil.Load())
	if silence := f.getPhase(now).findSilence(n.id, now, now); silence != nil {
		until = max(until, silence.End)
	}
	if until <= now {
		return socket.Close()
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !slices.ContainsFunc(f.held, func(held heldSocket) bool { return held.until == until }) {
		time.AfterFunc(until-now, func() { f.releaseSockets(until) })
	}
	f.held = append(f.held, heldSocket{socket, until})
	return nil
}

func (f *Fabric) releaseSockets(now time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.held = slices.DeleteFunc(f.held, func(held heldSocket) bool {
		if held.until <= now {
			_ = held.socket.Close()
		}
		return held.until <= now
	})
}
