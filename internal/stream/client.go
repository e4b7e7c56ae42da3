package stream

import "fmt"

// MaxEarlyDataSize bounds the data that a stream can hold before it is accepted.
const MaxEarlyDataSize = sendBacklog

// Dialer supplies the circuits of a client's stream. Its methods are called
// with the stream's lock held, so they must neither block nor call into this package.
type Dialer interface {
	// RequestCircuit means that the established stream lost its circuit, or
	// that the circuit is stalled. It may be repeated.
	RequestCircuit()
	// Release is called once, when the stream terminates.
	Release()
}

type clientOwner struct{ dialer Dialer }

func (o clientOwner) requestCircuit() { o.dialer.RequestCircuit() }
func (o clientOwner) release(*Conn)   { o.dialer.Release() }

// NewClient returns the client end of a stream that has no circuit yet.
// earlyData holds at most MaxEarlyDataSize bytes, and is copied.
func NewClient(id ID, local, remote Address, earlyData []byte, dialer Dialer) *Conn {
	conn := newConn(id, local, remote, clientOwner{dialer}, processTime{})
	conn.machine.sender.write(earlyData)
	return conn
}

// Attach adds a circuit to a client's stream, and returns the segment that
// opens it. The stream moves to the circuit when the host answers on it, and
// uses its present circuit until then. Every circuit of one stream must lead
// to the same Acceptor.
func (c *Conn) Attach(circuit Circuit) (*Attachment, []byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.failure != nil {
		return nil, nil, fmt.Errorf("attach a circuit: %w", c.failure)
	}
	c.generation++
	open := c.machine.buildOpen(c.time.Now())
	open.id, open.generation = c.id, c.generation
	if c.established {
		open.flags |= flagEstablished
	}
	encoded := open.appendHeader(make([]byte, 0, openHeaderSize+len(open.payload)))
	return c.addAttachment(circuit), append(encoded, open.payload...), nil
}

// State summarizes a stream for its Dialer.
type State struct {
	// Established means that the host has answered.
	Established bool
	// Attached means that the stream has a circuit on which the host answered.
	Attached bool
	// Stalled means that this circuit has stopped acknowledging.
	Stalled bool
	// Failure is non-nil once the stream has terminated, even cleanly.
	Failure error
}

// State returns the stream's present state.
func (c *Conn) State() State {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return State{
		Established: c.established,
		Attached:    c.current != nil,
		Stalled:     c.machine.sender.unansweredProbes >= stalledProbeCount,
		Failure:     c.failure,
	}
}
