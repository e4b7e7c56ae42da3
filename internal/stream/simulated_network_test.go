package stream

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// scheduler is a TimeSource that runs callbacks on the test's goroutine, in order.
type scheduler struct {
	current    clock.Instant
	events     eventHeap
	eventCount uint64
}

type event struct {
	time     clock.Instant
	order    uint64
	callback func()
}

type eventHeap []event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(x any)   { *h = append(*h, x.(event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || (h[i].time == h[j].time && h[i].order < h[j].order)
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func newScheduler() *scheduler { return &scheduler{current: clock.Instant(time.Hour)} }

func (s *scheduler) Now() clock.Instant { return s.current }

func (s *scheduler) schedule(delay time.Duration, callback func()) {
	s.eventCount++
	heap.Push(&s.events, event{s.current.Add(delay), s.eventCount, callback})
}

// run executes events for duration, and reports whether none remain.
func (s *scheduler) run(duration time.Duration) bool {
	end := s.current.Add(duration)
	for len(s.events) > 0 && s.events[0].time <= end {
		next := heap.Pop(&s.events).(event)
		s.current = max(s.current, next.time)
		next.callback()
	}
	s.current = end
	return len(s.events) == 0
}

type simulatedTimer struct {
	scheduler *scheduler
	callback  func()
	version   int
}

func (s *scheduler) AfterFunc(delay time.Duration, callback func()) Timer {
	created := &simulatedTimer{scheduler: s, callback: callback}
	created.Reset(delay)
	return created
}

func (t *simulatedTimer) Stop() bool {
	t.version++
	return true
}

func (t *simulatedTimer) Reset(delay time.Duration) bool {
	t.version++
	armed := t.version
	t.scheduler.schedule(delay, func() {
		if t.version == armed {
			t.callback()
		}
	})
	return true
}

// network carries the circuits to one Acceptor. Its faults end at faultEnd.
type network struct {
	*scheduler
	random   *rand.Rand
	acceptor *Acceptor
	onAccept func(*Conn)

	delay                                time.Duration
	lossRate, duplicateRate, reorderRate float64
	faultEnd                             clock.Instant
	// With a nonzero bytesPerSecond, data to the host passes one tail-drop queue.
	bytesPerSecond, queueSize int
	queueEmptyAt              clock.Instant

	segmentCount, payloadBytes, circuitCount int
}

func newNetwork(seed uint64) *network {
	n := &network{scheduler: newScheduler(), random: rand.New(rand.NewPCG(seed, 1)), delay: time.Millisecond}
	n.acceptor = NewAcceptor("service")
	n.acceptor.SetTimeSource(n.scheduler)
	return n
}

func (n *network) drawFault(rate float64) bool {
	return n.current < n.faultEnd && n.random.Float64() < rate
}

func (n *network) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(n.random.Int64N(int64(limit)))
}

// circuitEnd implements Circuit.
type circuitEnd struct {
	network    *network
	peer       *circuitEnd
	attachment *Attachment
	isClient   bool
	// broken drops everything that this end sends.
	broken bool
	closed bool
}

func (e *circuitEnd) SendSegment(header, payload []byte) {
	n := e.network
	if e.closed {
		panic("SendSegment after Close")
	}
	n.segmentCount++
	n.payloadBytes += len(payload)
	if e.broken || n.drawFault(n.lossRate) {
		return
	}
	encoded, delay := slices.Concat(header, payload), n.delay
	if n.bytesPerSecond != 0 && e.isClient {
		backlog := max(n.queueEmptyAt.Sub(n.current), 0)
		if backlog.Seconds()*float64(n.bytesPerSecond) >= float64(n.queueSize) {
			return
		}
		backlog += time.Duration(len(encoded)) * time.Second / time.Duration(n.bytesPerSecond)
		n.queueEmptyAt, delay = n.current.Add(backlog), delay+backlog
	}
	deliver := func() {
		if e.peer.attachment != nil {
			e.peer.attachment.HandleSegment(encoded)
		}
	}
	if n.drawFault(n.reorderRate) {
		delay += n.drawDelay(20 * n.delay)
	}
	n.schedule(delay, deliver)
	if n.drawFault(n.duplicateRate) {
		n.schedule(delay+n.drawDelay(time.Second), deliver)
	}
}

func (e *circuitEnd) ReportStall() {}

func (e *circuitEnd) Close(cause error) {
	if e.closed {
		panic("Close called twice")
	}
	e.closed = true
	delay := e.network.delay
	if e.broken {
		// Only reconciliation informs the other end.
		cause, delay = apierror.CircuitLost, 20*time.Second
	}
	e.network.schedule(delay, func() { e.peer.notifyClose(cause) })
}

func (e *circuitEnd) notifyClose(cause error) {
	if e.attachment != nil {
		e.attachment.HandleClose(cause)
	}
	e.closed = true
}

// openCircuit returns the client's end of a new circuit, or nil if the stream has terminated.
func (n *network) openCircuit(client *Conn) *circuitEnd {
	clientEnd := &circuitEnd{network: n, isClient: true}
	attachment, open, err := client.Attach(clientEnd)
	if err != nil {
		return nil
	}
	n.circuitCount++
	n.segmentCount++
	clientEnd.attachment, clientEnd.peer = attachment, &circuitEnd{network: n, peer: clientEnd}
	if !n.drawFault(n.lossRate) {
		n.schedule(n.delay, func() {
			if !clientEnd.peer.closed {
				n.deliverOpen(clientEnd.peer, open)
			}
		})
	}
	if n.drawFault(4 * n.duplicateRate) {
		// A paused router opens a circuit that the client abandoned long ago.
		stale := &circuitEnd{network: n, peer: &circuitEnd{network: n}, broken: true}
		n.schedule(2*n.delay+n.drawDelay(2*time.Minute), func() {
			n.deliverOpen(stale, open)
			n.schedule(time.Second, func() { stale.notifyClose(apierror.CircuitLost) })
		})
	}
	return clientEnd
}

func (n *network) deliverOpen(hostEnd *circuitEnd, open []byte) {
	attachment, conn, err := n.acceptor.HandleOpen(hostEnd, Peer{Identity: 7, Name: "client"}, open)
	hostEnd.attachment = attachment
	if err != nil {
		hostEnd.Close(err)
	} else if conn != nil {
		n.onAccept(conn)
	}
}

// simulatedDialer implements Dialer. It opens circuits until one is answered.
type simulatedDialer struct {
	network  *network
	conn     *Conn
	circuits []*circuitEnd
	active   bool
}

func (n *network) dial(sequence uint64, earlyData []byte) *simulatedDialer {
	d := &simulatedDialer{network: n}
	d.conn = NewClient(ID{Session: 1, Sequence: sequence}, "client", "service", earlyData, d)
	d.conn.SetTimeSource(n.scheduler)
	d.RequestCircuit()
	return d
}

func (d *simulatedDialer) Release() {}

func (d *simulatedDialer) RequestCircuit() {
	if !d.active {
		d.active = true
		d.network.schedule(0, d.openIfNeeded)
	}
}

func (d *simulatedDialer) openIfNeeded() {
	if state := d.conn.State(); state.Failure != nil || (state.Attached && !state.Stalled) {
		d.active = false
		return
	}
	d.circuits = append(d.circuits, d.network.openCircuit(d.conn))
	timeout := 3*d.network.delay + 10*time.Millisecond
	if d.network.drawFault(0.5) {
		timeout = d.network.drawDelay(timeout)
	}
	d.network.schedule(timeout, d.openIfNeeded)
}
