package dataplane

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	dialmachine "github.com/wirrin-logistics/holdfast/internal/client"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	dialTimeout = 10 * time.Second
	// marker starts every block of payload, so that a checker can find plaintext in a frame.
	marker    = "PLAINTXT"
	blockSize = 16
)

// pattern says what the applications do with a stream.
type pattern struct {
	earlySize int
	// requestSize is what the client writes after the dial, and replySize what the host writes at once.
	requestSize, replySize int
	// isKeptOpen leaves the stream open until finish. Otherwise each end closes after its write.
	isKeptOpen bool
	// clientPeriod and hostPeriod are the times between further writes, or 0.
	clientPeriod, hostPeriod time.Duration
	// onlyRoute, failsOnRefusal and isIdempotent are as in client.DialRequest.
	onlyRoute                    *protocol.Route
	failsOnRefusal, isIdempotent bool
	// hostName is client.DialRequest.Host.
	hostName string
}

// transfer is one dial, and the streams that it creates.
type transfer struct {
	pattern
	number    int
	service   string
	startedAt clock.Instant
	client    *streamEnd
	// hosts holds each stream that a listener has created for the dial.
	hosts []*streamEnd
	// reader is the one of hosts that has read a byte.
	reader *streamEnd
	// dialedAt is 0 until the dial ends, with dialError.
	dialedAt  clock.Instant
	dialError error
	channel   *dialmachine.Channel
	// ingressChangeCount is the client's when the dial ended.
	ingressChangeCount uint64
	// isAborted says that an application has given up the dial or the stream.
	isAborted bool
	// isClosedByClient says that only the client's Close ends the stream.
	isClosedByClient bool
	cancel           dialmachine.Cancel
}

// streamEnd is the application at one end of a stream.
type streamEnd struct {
	*transfer
	owner      *device
	startCount int
	// stream is nil at a client until the dial succeeds.
	stream *endpoint.Stream
	// queuedSize is what the application has produced, and writtenSize what the stream has taken of it.
	queuedSize, writtenSize, readSize int
	// unread holds the writes that the other end has not read.
	unread []write
	// longestDelay is the longest time from a write of the other end to its read here.
	longestDelay time.Duration
	// isFinishing closes the stream after the queued data.
	isFinishing, isWriteClosed, hasReadEOF bool
	isPumpScheduled, isCloseScheduled      bool
	// endedAt is when the application saw the stream end, with err.
	endedAt clock.Instant
	err     error
}

type write struct {
	endOffset int
	writtenAt clock.Instant
}

func (e *streamEnd) String() string {
	return fmt.Sprintf("stream %d at %s", e.number, e.owner.name)
}

func (e *streamEnd) isAlive() bool { return e.owner.isUp() && e.owner.startCount == e.startCount }
func (e *streamEnd) isOpen() bool  { return e.isAlive() && e.stream != nil && !e.stream.HasEnded() }

// generatePayload returns the bytes from offset of one direction of the transfer.
func (t *transfer) generatePayload(isFromClient bool, offset, size int) []byte {
	label := uint32(2 * t.number)
	if isFromClient {
		label++
	}
	payload := make([]byte, 0, size+2*blockSize)
	for block := offset / blockSize; block*blockSize < offset+size; block++ {
		payload = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(append(payload, marker...), label), uint32(block))
	}
	return payload[min(offset%blockSize, len(payload)):][:size]
}

// dial starts a transfer. The client must be running.
func (d *device) dial(service string, shape pattern) *transfer {
	t := &transfer{pattern: shape, number: len(d.transfers), service: service, startedAt: d.now}
	t.isClosedByClient = d.closesAfterReply && !shape.isKeptOpen && !d.isWorkloadOver
	t.client = &streamEnd{transfer: t, owner: d, startCount: d.startCount, queuedSize: shape.earlySize, writtenSize: shape.earlySize}
	d.transfers = append(d.transfers, t)
	d.trace("%s dials %s for stream %d: %+v", d.name, service, t.number, shape)
	d.load.credit(shape.earlySize)
	d.runStep(func(now clock.Instant) {
		request := dialmachine.DialRequest{
			Service: service, Network: endpoint.NetworkTCP, Destination: strconv.Itoa(t.number), EarlyData: t.generatePayload(true, 0, shape.earlySize),
			OnlyRoute: shape.onlyRoute, FailsOnRefusal: shape.failsOnRefusal, IsIdempotent: shape.isIdempotent, Host: shape.hostName,
		}
		t.cancel = d.machine.Dial(now, request, t.finishDial)
		d.runAfter(dialTimeout, func(now clock.Instant) { t.cancel(now, context.DeadlineExceeded) })
	})
	return t
}

func (t *transfer) finishDial(channel *dialmachine.Channel, err error) {
	d := t.client.owner
	d.trace("the dial of stream %d ends: error=%v", t.number, err)
	t.dialedAt = d.now
	t.dialError = err
	t.channel = channel
	t.ingressChangeCount = d.machine.Stats().IngressChanges
	d.checkDialOutcome(t)
	if err == nil {
		t.client.writtenSize = int(channel.Stream().GetWrittenSize())
		t.client.start(channel.Stream(), t.requestSize, t.clientPeriod)
	}
}

func (d *device) acceptStream(now clock.Instant, stream *endpoint.Stream) {
	d.spendCPU(acceptFrameCount)
	t := d.checkAcceptance(stream)
	if t == nil || d.random.Float64() < d.rejectionRate {
		d.counts["rejected streams"]++
		d.runAfter(0, func(now clock.Instant) { _ = stream.Reject(now, cmp.Or(d.rejectionCode, apierror.Rejected)) })
		return
	}
	d.trace("%s accepts stream %d", d.name, t.number)
	end := &streamEnd{transfer: t, owner: d, startCount: d.startCount}
	t.hosts = append(t.hosts, end)
	if end.start(stream, t.replySize, t.hostPeriod); d.observeAccept != nil {
		d.observeAccept(end)
	}
}

func (e *streamEnd) start(stream *endpoint.Stream, size int, period time.Duration) {
	e.stream = stream
	e.isFinishing = !e.isKeptOpen && !e.isClosedByClient
	stream.Observer = e
	e.write(size)
	var repeat func(clock.Instant)
	repeat = func(clock.Instant) {
		if e.isOpen() && !e.isFinishing && !e.owner.isWorkloadOver {
			e.write(1 + e.owner.random.IntN(200))
			e.owner.runAfter(period, repeat)
		}
	}
	if period != 0 {
		e.owner.runAfter(period, repeat)
	}
}

func (e *streamEnd) write(size int) {
	e.queuedSize += size
	if size > 0 {
		e.unread = append(e.unread, write{e.queuedSize, e.owner.now})
	}
	e.owner.load.credit(size)
	e.HandleChange()
}

// finish closes the stream after the queued data. The other end follows when it reads EOF.
func (e *streamEnd) finish() {
	e.isFinishing = true
	e.write(0)
}

// abort has one end give up, whatever the transfer's state is by then.
func (t *transfer) abort() {
	end := drawItem(t.client.owner.world, append([]*streamEnd{t.client}, t.hosts...)...)
	if !end.isAlive() || end.owner.state != stateRunning {
		return
	}
	end.owner.trace("%v is aborted", end)
	t.isAborted = true
	end.owner.runStep(func(now clock.Instant) {
		if end.stream == nil {
			t.cancel(now, context.Canceled)
		} else {
			end.stream.Fail(now, context.Canceled)
		}
	})
}

// HandleChange implements endpoint.Observer.
func (e *streamEnd) HandleChange() {
	if !e.isPumpScheduled && e.isAlive() {
		e.isPumpScheduled = true
		e.owner.runAfter(0, e.pump)
	}
}

// pump reads and writes whatever the stream allows.
func (e *streamEnd) pump(now clock.Instant) {
	w := e.owner.world
	e.isPumpScheduled = false
	if e.endedAt != 0 {
		return
	}
	for isFirst := true; !e.hasReadEOF && (isFirst || e.stream.IsReadable()); isFirst = false {
		size, err := e.stream.Read(now, w.readBuffer)
		e.checkRead(w.readBuffer[:size], err)
		if err != nil {
			break
		}
	}
	if size := e.queuedSize - e.writtenSize; size > 0 {
		written, _ := e.stream.Write(now, e.generatePayload(e == e.client, e.writtenSize, min(size, 64<<10)))
		if e.writtenSize += written; written == 64<<10 {
			e.HandleChange()
		}
	}
	if (e.isFinishing || e.hasReadEOF) && !e.isWriteClosed && e.writtenSize == e.queuedSize && !e.stream.HasEnded() {
		e.isWriteClosed = true
		e.stream.CloseWrite(now)
	}
	if e.isClosedByClient && e == e.client {
		e.scheduleClose()
	}
	if e.stream.HasEnded() && (e.hasReadEOF || e.isCloseScheduled || e.stream.Err() != nil) {
		e.endedAt = w.now
		e.err = e.stream.Err()
		w.trace("%v ends: error=%v", e, e.err)
		w.checkStreamEnd(e)
	}
}

// checkRead checks that no byte is lost, repeated, reordered, altered or delivered to two hosts.
func (e *streamEnd) checkRead(data []byte, err error) {
	w := e.owner.world
	isClient := e == e.client
	if !bytes.Equal(data, e.generatePayload(!isClient, e.readSize, len(data))) {
		w.fail(invariantDelivery, "%v read %d wrong bytes at offset=%d", e, len(data), e.readSize)
	}
	e.readSize += len(data)
	if !isClient && len(data) > 0 {
		e.recordReader()
	}
	e.hasReadEOF = errors.Is(err, io.EOF)
	senders := []*streamEnd{e.client}
	if isClient {
		senders = e.hosts
	}
	isComplete := false
	for _, sender := range senders {
		isComplete = isComplete || sender.isWriteClosed && sender.writtenSize == e.readSize
		for len(sender.unread) > 0 && sender.unread[0].endOffset <= e.readSize {
			e.longestDelay = max(e.longestDelay, w.now.Sub(sender.unread[0].writtenAt))
			w.longestDelay = max(w.longestDelay, e.longestDelay)
			sender.unread = sender.unread[1:]
		}
	}
	if e.hasReadEOF && !isComplete {
		w.fail(invariantDelivery, "%v read EOF at offset=%d, where the other end has not closed", e, e.readSize)
	}
}

func (e *streamEnd) recordReader() {
	if e.reader != nil && e.reader != e && !e.isIdempotent {
		e.owner.fail(invariantDelivery, "both %v and %v read the client's data", e.reader, e)
	}
	e.reader = e
	e.owner.checkFailedDial(e.transfer)
}
