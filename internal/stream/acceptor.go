package stream

import (
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// answerDelay is how long the answer to early data waits for the reply.
const answerDelay = 3 * time.Millisecond

// Peer is the client of a stream, as authorized by the circuit's ticket.
type Peer struct {
	Identity ids.Identity
	Name     string
}

// Acceptor holds the host ends of the streams of one binding, and accepts each
// stream at most once. Its history must live as long as the binding's ID is in
// use. It is safe for concurrent use, and has no goroutine or timer.
type Acceptor struct {
	service Address
	time    TimeSource

	// mutex is a leaf in every lock order.
	mutex   sync.Mutex
	streams map[streamKey]*Conn
	history history
}

// NewAcceptor returns an Acceptor whose streams have service as their LocalAddr.
func NewAcceptor(service string) *Acceptor {
	return &Acceptor{service: Address(service), time: processTime{}, streams: map[streamKey]*Conn{}}
}

// HandleOpen attaches a new circuit, given its first segment, which it does not
// retain. It may call circuit's methods before it returns.
//
// conn is non-nil if the stream is new: the caller must then call conn.Accept or
// conn.Reject, and may do so later. conn is nil if an existing stream resumed.
// After an error, the caller closes the circuit with that error.
func (a *Acceptor) HandleOpen(circuit Circuit, peer Peer, encoded []byte) (attachment *Attachment, conn *Conn, err error) {
	open, err := parseSegment(encoded)
	if err == nil && (!open.has(flagOpen) || open.generation == 0) {
		err = fmt.Errorf("%w: flags=%#x generation=%d in an opening segment", ErrProtocol, open.flags, open.generation)
	}
	if err != nil {
		return nil, nil, apierror.New(apierror.Rejected, "%v", err)
	}
	conn, isNew, err := a.findOrCreate(peer, &open)
	if err != nil {
		return nil, nil, err
	}
	attachment, err = conn.attachIncoming(circuit, &open)
	if isNew && (err == nil || conn.State().Failure == nil) {
		// A later circuit can overtake this one. The stream is still new.
		if err != nil {
			attachment = &Attachment{conn: conn, detached: true}
			circuit.Close(err)
		}
		return attachment, conn, nil
	}
	return attachment, nil, err
}

func (a *Acceptor) findOrCreate(peer Peer, open *segment) (conn *Conn, isNew bool, err error) {
	key := streamKey{sessionKey{open.id.Session, uint32(peer.Identity)}, open.id.Sequence}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if conn := a.streams[key]; conn != nil {
		return conn, false, nil
	}
	switch past := a.history.findOutcome(key); {
	case past == outcomeRejected:
		return nil, false, apierror.New(apierror.Rejected, "the host rejected this stream before")
	case past == outcomeAccepted || open.has(flagEstablished):
		return nil, false, errStreamEnded
	}
	conn = newConn(open.id, a.service, Address(peer.Name), a, a.time)
	conn.isHost, conn.identity = true, uint32(peer.Identity)
	a.streams[key] = conn
	return conn, true, nil
}

var errStreamEnded = apierror.New(apierror.NotFound, "the host no longer has this stream")

func (c *Conn) attachIncoming(circuit Circuit, open *segment) (*Attachment, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.failure != nil {
		return nil, errStreamEnded
	}
	if open.generation <= c.generation {
		return nil, errSuperseded
	}
	if err := c.machine.receive(c.time.Now(), open); err != nil {
		c.reset(err)
		return nil, apierror.New(apierror.InvalidArgument, "%v", err)
	}
	c.generation = open.generation
	attachment := c.addAttachment(circuit)
	c.current, c.resumeDeadline = attachment, 0
	if c.established {
		c.machine.changePath()
		c.machine.receiver.ackDue = true
	}
	c.flush()
	c.changed.Broadcast()
	return attachment, nil
}

// Accept answers a new stream. The caller must not read from it before.
func (c *Conn) Accept() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.established = true
	if receiver := &c.machine.receiver; receiver.received > 0 && receiver.received < maxOpenPayloadSize {
		receiver.ackDeadline = c.time.Now().Add(answerDelay)
		receiver.limit = windowSize
	} else {
		receiver.ackDue = true
	}
	c.flush()
}

// Reject refuses a new stream, so that the client may send its early data to
// another terminator.
func (c *Conn) Reject(reason string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.machine.receiver.discardAll()
	c.terminate(net.ErrClosed, apierror.New(apierror.Rejected, "%s", reason))
}

// Streams returns the streams that have not terminated.
func (a *Acceptor) Streams() []*Conn {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Collect(maps.Values(a.streams))
}

// requestCircuit does nothing, because only a client can open a circuit.
func (a *Acceptor) requestCircuit() {}

func (a *Acceptor) release(conn *Conn) {
	key := streamKey{sessionKey{conn.id.Session, conn.identity}, conn.id.Sequence}
	past := outcomeAccepted
	if !conn.established && conn.machine.receiver.discarding {
		past = outcomeRejected
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.streams, key)
	a.history.record(a.time.Now(), key, past)
}
