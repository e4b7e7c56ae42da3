package simulation

import (
	"errors"
	"io"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/stream"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// intactDeliveryLimit exceeds the one-way delay of the longest path.
const intactDeliveryLimit = 5 * maxLinkDelay

// end is the application at one end of a stream.
type end struct {
	conn *stream.Conn
	// salt makes the content of each direction of each stream differ.
	salt                  int
	writtenSize, readSize int
	closed, sawEOF        bool
}

func (e *end) getByte(offset int) byte { return byte((offset*offset + e.salt*977) % 251) }

func (e *end) newContent(size int) []byte {
	content := make([]byte, size)
	for index := range content {
		content[index] = e.getByte(e.writtenSize + index)
	}
	return content
}

// transfer is one stream with both of its applications. It implements
// stream.Dialer as the SDK does, except that it never gives up.
type transfer struct {
	*world
	identity     ids.Identity
	client, host end
	// longLived transfers fall idle when the faults end, and the others finish.
	longLived    bool
	revokedIndex uint64
	// abandoned means that the client cannot tell which host has its early data.
	abandoned bool

	connection *connection
	binding    uint64
	// unrouted is the attempt that may still choose the host.
	unrouted *channel
	// deliveryCount counts the opening segments that may have reached the host.
	deliveryCount int
	dialing       bool
}

func (t *transfer) start() {
	earlyData := t.client.newContent(t.random.IntN(300))
	t.client.writtenSize = len(earlyData)
	t.client.conn = stream.NewClient(stream.ID{Session: 1, Sequence: 1}, "client", "service", earlyData, t)
	t.client.conn.SetTimeSource(t.scheduler)
	t.RequestCircuit()
	t.writePeriodically(&t.client, &t.host)
	if !t.longLived {
		t.schedule(t.drawDuration(min(drawItem(t.scheduler, time.Second, time.Minute), t.faultEnd.Sub(t.now))), t.finish)
	}
}

func (t *transfer) finish() {
	t.write(&t.client, &t.host)
	t.client.closed = true
	_ = t.client.conn.CloseWrite()
}

func (t *transfer) writePeriodically(writer, reader *end) {
	if t.now < t.faultEnd && !writer.closed {
		t.write(writer, reader)
		t.schedule(t.drawDuration(drawItem(t.scheduler, time.Second, time.Second, 20*time.Second)), func() { t.writePeriodically(writer, reader) })
	}
}

// write never blocks, because a whole run writes less than a send buffer holds.
func (t *transfer) write(writer, reader *end) {
	count, _ := writer.conn.Write(writer.newContent(1 + t.random.IntN(200)))
	writer.writtenSize += count
	if expected := writer.writtenSize; t.pathsStayIntact && t.client.conn.State().Established {
		t.schedule(intactDeliveryLimit, func() {
			if reader.readSize < expected && t.revokedIndex == 0 {
				t.fail("stream %d stalled on an intact path: read=%d written=%d", t.identity, reader.readSize, expected)
			}
		})
	}
}

func (t *transfer) acceptAtHost(conn *stream.Conn) {
	if t.host.conn != nil {
		t.fail("stream %d was accepted twice", t.identity)
	}
	t.host.conn = conn
	conn.Accept()
	t.writePeriodically(&t.host, &t.client)
}

func (t *transfer) readInput() {
	t.read(&t.client, &t.host)
	t.read(&t.host, &t.client)
}

func (t *transfer) read(reader, writer *end) {
	for reader.conn != nil && !reader.sawEOF {
		count, err := reader.conn.TryRead(t.buffer[:])
		for _, actual := range t.buffer[:count] {
			if reader.readSize >= writer.writtenSize || actual != writer.getByte(reader.readSize) {
				t.fail("stream %d has a wrong byte at offset %d", t.identity, reader.readSize)
			}
			reader.readSize++
		}
		if errors.Is(err, io.EOF) {
			if !writer.closed || reader.readSize != writer.writtenSize {
				t.fail("stream %d ended after %d of %d bytes", t.identity, reader.readSize, writer.writtenSize)
			}
			t.write(reader, writer)
			reader.sawEOF, reader.closed = true, true
			_ = reader.conn.Close()
		}
		if count == 0 {
			return
		}
	}
}

func (t *transfer) Release() {}

func (t *transfer) RequestCircuit() {
	if t.pathsStayIntact && t.host.conn != nil && t.revokedIndex == 0 {
		t.fail("stream %d lost a circuit whose path was intact", t.identity)
	}
	if !t.dialing {
		t.dialing = true
		t.schedule(0, func() { t.openCircuits(200 * time.Millisecond) })
	}
}

func (t *transfer) openCircuits(answerTimeout time.Duration) {
	state := t.client.conn.State()
	if state.Failure != nil || state.Attached && !state.Stalled {
		t.dialing = false
		return
	}
	t.schedule(answerTimeout, func() { t.openCircuits(min(2*answerTimeout, 2*time.Second)) })
	if t.connection == nil || t.connection.lost {
		target := t.routers[drawItem(t.scheduler, edgeIDs[:3]...)]
		if target.dead {
			return
		}
		t.connection = target.acceptConnection(nil)
	}
	if t.unrouted != nil {
		return
	}
	if state.Established {
		t.coverage[coveredResumption]++
	}
	through := t.connection
	through.lastChannel += 2
	opened := &channel{connection: through, number: through.lastChannel - 1, transfer: t}
	attachment, segment, err := t.client.conn.Attach(opened)
	t.require(err)
	opened.attachment, through.channels[opened.number] = attachment, opened
	if t.deliveryCount++; t.binding == 0 {
		t.unrouted = opened
	}
	request := &wirev1.OpenChannel{Channel: opened.number, Segment: segment, Binding: t.binding}
	through.transmit(func() { through.router.dial(through, t.identity, request) })
}

func (t *transfer) handleRouted(target *channel, routed *wirev1.Routed) {
	target.routed, t.binding, t.unrouted = routed, routed.Binding, nil
}

// handleRefusal follows a close without Routed, which proves that no host got the segment.
func (t *transfer) handleRefusal(cause error) {
	t.unrouted = nil
	t.retractDelivery()
	if errors.Is(cause, apierror.PermissionDenied) {
		t.client.conn.Fail(cause)
	}
}

func (t *transfer) handleRejection(rejected *channel) {
	r := rejected.connection.router
	t.coverage[coveredRejection]++
	t.recordRejection(ids.Circuit{Ingress: r.id, Incarnation: r.incarnation, Sequence: rejected.routed.Sequence}.String())
	t.retractDelivery()
}

// retractDelivery lets the early data go to another host once no copy can have arrived.
func (t *transfer) retractDelivery() {
	if t.deliveryCount--; t.deliveryCount == 0 {
		t.binding = 0
	}
}

func (t *transfer) handleDisconnect(lost *channel) {
	if t.unrouted == lost {
		t.abandoned = true
		t.client.conn.Fail(apierror.OutcomeUnknown)
	}
}

func (t *transfer) mustSurvive() bool { return t.revokedIndex == 0 && !t.abandoned }

// checkFinished requires every byte of both directions to have arrived.
func (t *transfer) checkFinished() {
	if t.mustSurvive() && (!t.client.sawEOF || !t.host.sawEOF) {
		t.fail("stream %d is unfinished: client read %d of %d, host read %d of %d, state %+v", t.identity,
			t.client.readSize, t.host.writtenSize, t.host.readSize, t.client.writtenSize, t.client.conn.State())
	}
}
