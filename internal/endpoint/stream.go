package endpoint

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// The networks of a stream.
const (
	NetworkTCP = "tcp"
	NetworkUDP = "udp"
)

// maxCauseSize bounds the message of a refusal.
const maxCauseSize = 512

// ErrReset means that the stream ended before both directions were complete.
var ErrReset = errors.New("stream reset")

var (
	errPeerClosed  = fmt.Errorf("%w: the peer closed the stream", ErrReset)
	errWriteClosed = fmt.Errorf("write after CloseWrite: %w", io.ErrClosedPipe)
	// abortCause is the payload of a reset. The local cause stays private.
	abortCause = string(encodeCause(apierror.New(apierror.Conflict, "the peer aborted the stream")))
)

func encodeCause(cause error) []byte {
	message := apierror.ToProto(cause)
	message.Message = strings.ToValidUTF8(message.Message[:min(len(message.Message), maxCauseSize)], "")
	encoded, _ := message.MarshalVT() // Marshaling fails only for required fields.
	return encoded
}

func decodeCause(encoded []byte) error {
	message := &apiv1.Error{}
	if len(encoded) > 2*maxCauseSize || message.UnmarshalVT(encoded) != nil {
		return apierror.New(apierror.Internal, "the peer sent a malformed error of size=%d", len(encoded))
	}
	return apierror.FromProto(message)
}

// Observer learns that a Read or a Write may have another result than before.
type Observer interface{ HandleChange() }

// side is the client's or the host's part of a Stream.
type side interface {
	stream.Output
	flush(now clock.Instant)
	// getNames returns the names of this end and of the other.
	getNames() (local, remote string)
	// getSilenceLimit returns for how long the peer may leave probes unanswered.
	getSilenceLimit() time.Duration
	// getExpiry returns when a stream without a circuit ends, or clock.Never.
	getExpiry() clock.Instant
	handleOverdue(now clock.Instant)
	// abort stops the machine and tells the peer.
	abort(now clock.Instant, cause error)
	// handleEnd is called once. cause is nil for a stream that completed.
	handleEnd(now clock.Instant, cause error)
}

// Stream is one end of a byte stream or of a flow of datagrams. While idle it has no timer and no buffer.
type Stream struct {
	endpoint *Endpoint
	side     side
	observer Observer
	machine  stream.Machine
	timer    clock.Timer
	id       secure.StreamID
	key      secure.StreamKey
	// datagrams is nil for a byte stream.
	datagrams   *secure.ReplayWindow
	destination string
	// failure is set once the stream has ended, and is errPeerClosed if it completed.
	failure error
}

func (s *Stream) initialize(endpoint *Endpoint, own side, account *stream.Account, isHost, isPacketFlow bool) {
	s.endpoint = endpoint
	s.side = own
	s.machine.Initialize(own, account, isHost)
	s.timer.Fire = s.handleTimer
	if isPacketFlow {
		s.datagrams = &secure.ReplayWindow{}
	}
}

// seal leaves the encryption of segment in a workspace, which the caller returns to workspacePool.
func seal(key *secure.StreamKey, direction secure.Direction, envelope secure.Envelope, segment *stream.Segment) *secure.Workspace {
	workspace := acquireWorkspace()
	envelope.Counter = segment.Counter
	workspace.Buffer = envelope.AppendHeader(workspace.Buffer[:0])
	headerSize := len(workspace.Buffer)
	workspace.Buffer = segment.Append(workspace.Buffer)
	key.Seal(workspace, direction, segment.Counter, headerSize)
	return workspace
}

// receive applies an authentic segment. The caller must call update.
func (s *Stream) receive(now clock.Instant, route stream.Route, flags protocol.Flags, incoming *stream.Segment) {
	if incoming.Has(stream.FlagDatagram) && (s.datagrams == nil || !s.datagrams.Admit(incoming.Counter)) {
		return
	}
	err := s.machine.Receive(now, route, flags, incoming)
	hasStreamData := len(incoming.Payload) > 0 && !incoming.Has(stream.FlagDatagram|stream.FlagReset)
	switch {
	case s.failure != nil:
	case err != nil:
		s.fail(now, err)
	case s.datagrams != nil && hasStreamData:
		s.machine.DiscardInput()
		s.fail(now, fmt.Errorf("%w: a flow of datagrams got stream data", stream.ErrProtocol))
	case incoming.Has(stream.FlagReset):
		s.machine.AcknowledgeReset(now, route)
		s.end(now, decodeCause(incoming.Payload))
	}
}

// update sends what is due after any change, also on the streams that waited for this one.
func (s *Stream) update(now clock.Instant) {
	s.flush(now)
	for waiter := s.machine.TakeWaiter(); waiter != nil; waiter = s.machine.TakeWaiter() {
		waiter.(side).flush(now)
	}
}

// flush sends what is due, and sets the timer.
func (s *Stream) flush(now clock.Instant) {
	if s.failure == nil && s.machine.IsAccepted() && s.machine.IsComplete() {
		s.machine.Finish(now)
		s.end(now, nil)
	}
	s.machine.Flush(now)
	timers := s.endpoint.config.Timers
	if deadline := min(s.machine.Deadline(), s.side.getExpiry()); deadline == clock.Never {
		timers.Cancel(&s.timer)
	} else {
		timers.ScheduleBy(&s.timer, deadline)
	}
}

func (s *Stream) notifyObserver() {
	if s.observer != nil {
		s.observer.HandleChange()
	}
}

func (s *Stream) handleTimer(now clock.Instant) {
	if now >= s.side.getExpiry() {
		s.Fail(now, apierror.New(apierror.CircuitLost, "the client lost its circuit and did not resume"))
		return
	}
	if silence := s.machine.MeasureSilence(now); silence >= s.side.getSilenceLimit() && s.failure == nil {
		s.Fail(now, apierror.New(apierror.CircuitLost, "the peer answered nothing for %s", silence.Round(time.Second)))
		return
	}
	s.machine.Excuse(now, s.endpoint.config.Timers)
	isOverdue := s.machine.Advance(now)
	s.update(now)
	if isOverdue && s.failure == nil {
		s.side.handleOverdue(now)
	}
}

// end records the outcome of a stream whose machine has stopped.
func (s *Stream) end(now clock.Instant, cause error) {
	s.failure = errPeerClosed
	if cause != nil {
		s.failure = fmt.Errorf("%w: %w", ErrReset, cause)
	}
	if !s.machine.IsAccepted() {
		s.machine.DiscardInput()
	}
	s.key.Evict(s.machine.MaxCounter())
	s.notifyObserver()
	s.side.handleEnd(now, cause)
}

func (s *Stream) fail(now clock.Instant, cause error) {
	if s.failure == nil {
		s.side.abort(now, cause)
		s.end(now, cause)
	}
}

// Fail resets the stream, and makes Read and Write report cause. It does nothing after the end.
func (s *Stream) Fail(now clock.Instant, cause error) {
	s.fail(now, cause)
	s.update(now)
}

// Abort is Fail that also discards the unread data.
func (s *Stream) Abort(now clock.Instant) {
	s.Fail(now, net.ErrClosed)
	s.machine.DiscardInput()
}

// SetObserver replaces the observer.
func (s *Stream) SetObserver(observer Observer) { s.observer = observer }

// IsReadable reports whether Read has data, EOF or an error to return.
func (s *Stream) IsReadable() bool {
	return s.machine.HasUnreadData() || s.machine.IsInputComplete() || s.failure != nil
}

// Read moves received data, or one datagram, to buffer. It returns 0 and no error
// unless IsReadable. It returns io.EOF only after every byte that the peer wrote.
// Any other end is an error that wraps ErrReset. At a host it implies Confirm.
func (s *Stream) Read(now clock.Instant, buffer []byte) (int, error) {
	s.confirm(now)
	defer s.update(now)
	switch {
	case s.machine.HasUnreadData() && s.datagrams != nil:
		return s.machine.ReadDatagram(buffer), nil
	case s.machine.HasUnreadData():
		return s.machine.Read(now, buffer), nil
	case s.machine.HasDiscardedInput() && s.failure == nil:
		return 0, net.ErrClosed
	case s.machine.IsInputComplete() && !s.machine.HasDiscardedInput():
		return 0, io.EOF
	}
	return 0, s.failure
}

// Write queues as much of data as fits. On a flow it sends one datagram, or drops it. At a host it implies Confirm.
func (s *Stream) Write(now clock.Instant, data []byte) (int, error) {
	switch {
	case s.failure != nil:
		return 0, s.failure
	case s.machine.IsWriteClosed():
		return 0, errWriteClosed
	case s.datagrams != nil && len(data) > stream.MaxDatagramSize:
		return 0, apierror.New(apierror.InvalidArgument, "datagram is too large: size=%d limit=%d", len(data), stream.MaxDatagramSize)
	}
	s.confirm(now)
	defer s.update(now)
	if s.datagrams == nil {
		return s.machine.Write(data), nil
	}
	s.machine.WriteDatagram(now, data)
	return len(data), nil
}

// CloseWrite makes the peer read io.EOF after the queued data. At a host it implies Confirm.
func (s *Stream) CloseWrite(now clock.Instant) {
	s.confirm(now)
	if s.failure == nil {
		s.machine.CloseWrite()
	}
	s.update(now)
}

// Close is CloseWrite that also discards incoming data and makes the peer's
// writes fail. Queued data is still delivered. Before the stream is accepted, it is Fail.
func (s *Stream) Close(now clock.Instant) {
	switch {
	case s.failure != nil:
		s.machine.DiscardInput()
	case !s.machine.IsAccepted():
		s.fail(now, net.ErrClosed)
	default:
		s.machine.Close(now)
	}
	s.update(now)
}

// Network returns NetworkTCP or NetworkUDP.
func (s *Stream) Network() string {
	if s.datagrams != nil {
		return NetworkUDP
	}
	return NetworkTCP
}

// Destination returns what the client dialed within the service, or "".
func (s *Stream) Destination() string { return s.destination }

// PeerName returns the verified identity name at a host, and the service's name at a client.
func (s *Stream) PeerName() string {
	_, remote := s.side.getNames()
	return remote
}

// IsAccepted reports whether the host has confirmed the stream.
func (s *Stream) IsAccepted() bool { return s.machine.IsAccepted() }

// HasEnded reports whether the stream has completed or was reset.
func (s *Stream) HasEnded() bool { return s.failure != nil }

// Err returns why the stream was reset, or nil if it is open or has completed.
func (s *Stream) Err() error {
	if errors.Is(s.failure, errPeerClosed) {
		return nil
	}
	return s.failure
}

// IsLingering reports whether Close was called and the stream has not yet ended.
func (s *Stream) IsLingering() bool { return s.machine.IsClosed() && s.failure == nil }

// Hurry makes a lingering stream end as soon as it can.
func (s *Stream) Hurry(now clock.Instant) {
	s.machine.Hurry(now)
	s.update(now)
}

// CloseError returns why a stream was reset after Close with data still unacknowledged, or nil.
func (s *Stream) CloseError() error {
	if !s.machine.IsClosed() || s.machine.IsDelivered() {
		return nil
	}
	return s.Err()
}
