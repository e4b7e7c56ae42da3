package endpoint

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// The networks of a stream.
const (
	NetworkTCP = "tcp"
	NetworkUDP = "udp"
)

const (
	// maxCauseSize bounds the message of a refusal.
	maxCauseSize = 512
	// maxLazyTimerDistance is the time to a deadline within which a timer is not postponed, but fires early.
	// A transfer then moves its timer once in a round trip, and a request with its reply causes no wake-up.
	maxLazyTimerDistance = time.Second
)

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
	getEndpoint() *Endpoint
	getAccount() *stream.Account
	// getRoutes returns the routes of a stream that has a circuit.
	getRoutes() *stream.Routes
	// getNames returns the names of this end and of the other. It needs no lock.
	getNames() (local, remote string)
	// getSilenceLimit returns for how long the peer may leave probes unanswered.
	getSilenceLimit() time.Duration
	handleOverdue(now clock.Instant)
	// handleWrite precedes the output of data or of its end.
	handleWrite(now clock.Instant)
	// abort stops the machine and tells the peer.
	abort(now clock.Instant, cause error)
	// handleEnd is called once. cause is nil for a stream that completed.
	handleEnd(now clock.Instant, cause error)
}

// Stream is one end of a byte stream or of a flow of datagrams. While idle it has no timer and no buffer.
type Stream struct {
	side     side
	observer Observer
	// active is nil while the stream is idle, and idle is valid only then.
	active *activity
	idle   stream.Snapshot
	// options is nil for a byte stream without a destination. It never changes.
	options *streamOptions
	id      secure.StreamID
	key     secure.StreamKey
}

type streamOptions struct {
	destination  string
	isPacketFlow bool
	// datagrams is used only if isPacketFlow.
	datagrams secure.ReplayWindow
}

func (s *Stream) initialize(own side, isHost, isPacketFlow bool, destination string) {
	s.side = own
	s.attachActivity()
	s.active.machine.Initialize(own, own.getAccount(), isHost)
	if isPacketFlow || destination != "" {
		s.options = &streamOptions{destination: destination, isPacketFlow: isPacketFlow}
	}
}

func (s *Stream) isPacketFlow() bool { return s.options != nil && s.options.isPacketFlow }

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

// openSegment decrypts envelope into workspace, parses it into incoming, and reports whether it is authentic.
func openSegment(key *secure.StreamKey, direction secure.Direction, workspace *secure.Workspace, envelope *secure.Envelope, incoming *stream.Segment) bool {
	return key.Open(workspace, direction, envelope) && incoming.Parse(envelope.Counter, workspace.Buffer) == nil
}

// receive applies an authentic segment. The caller must call update.
func (s *Stream) receive(now clock.Instant, route stream.Route, flags protocol.Flags, incoming *stream.Segment) {
	if incoming.Has(stream.FlagDatagram) && (!s.isPacketFlow() || !s.options.datagrams.Admit(incoming.Counter)) {
		return
	}
	err := s.activate().Receive(now, route, flags, incoming)
	hasStreamData := len(incoming.Payload) > 0 && !incoming.Has(stream.FlagDatagram|stream.FlagReset)
	switch {
	case s.HasEnded():
	case err != nil:
		s.fail(now, err)
	case s.isPacketFlow() && hasStreamData:
		s.activate().DiscardInput()
		s.fail(now, fmt.Errorf("%w: a flow of datagrams got stream data", stream.ErrProtocol))
	case incoming.Has(stream.FlagReset):
		s.activate().AcknowledgeReset(now, route)
		s.end(now, decodeCause(incoming.Payload))
	}
}

// update sends what is due after any change, also on the streams that waited for this one.
func (s *Stream) update(now clock.Instant) {
	s.flush(now)
	account := s.side.getAccount()
	for waiter := account.TakeWaiter(); waiter != nil; waiter = account.TakeWaiter() {
		waiter.(side).flush(now)
	}
}

// flush sends what is due, and then sets the timer or deactivates the stream.
func (s *Stream) flush(now clock.Instant) {
	active := s.active
	if active == nil {
		return
	}
	machine := &active.machine
	if active.failure == nil && machine.IsAccepted() && machine.IsComplete() {
		machine.Finish(now)
		s.end(now, nil)
	}
	machine.Flush(now)
	if deadline := min(machine.Deadline(), active.expiresAt); deadline.Sub(now) > maxLazyTimerDistance {
		active.timers.Schedule(&active.timer, deadline)
	} else {
		active.timers.ScheduleBy(&active.timer, deadline)
	}
	if machine.IsIdle() && !active.timer.IsScheduled() {
		s.deactivate()
	}
}

func (s *Stream) notifyObserver() {
	if s.observer != nil {
		s.observer.HandleChange()
	}
}

func (s *Stream) handleTimer(now clock.Instant) {
	if now >= s.active.expiresAt {
		s.Fail(now, apierror.New(apierror.CircuitLost, "the client lost its circuit and did not resume"))
		return
	}
	silence := s.activate().MeasureSilence(now)
	if !s.HasEnded() && silence >= s.side.getSilenceLimit() {
		s.Fail(now, apierror.New(apierror.CircuitLost, "the peer answered nothing for %s", silence.Round(time.Second)))
		return
	}
	s.activate().ExtendDeadline(now, s.active.timers.Lateness.Grace(now))
	var repairDelay time.Duration
	if client, isClient := s.side.(*clientEnd); isClient {
		repairDelay = client.owner.ComputeRepairDelay(now)
	}
	isOverdue := s.activate().Advance(now, repairDelay)
	s.update(now)
	if isOverdue && !s.HasEnded() {
		s.side.handleOverdue(now)
	}
}

// end records the outcome of a stream whose machine has stopped.
func (s *Stream) end(now clock.Instant, cause error) {
	s.active.failure = errPeerClosed
	if cause != nil {
		s.active.failure = fmt.Errorf("%w: %w", ErrReset, cause)
	}
	if !s.IsAccepted() {
		s.activate().DiscardInput()
	}
	if e := s.side.getEndpoint(); s.getStatus().IsClosed() {
		e.lingeringCount--
		if e.isShuttingDown && cause != nil && !s.getStatus().IsDelivered() {
			e.closeErrors = append(e.closeErrors, fmt.Errorf("deliver queued data to %s: %w", s.PeerName(), s.Err()))
		}
	}
	s.key.Evict()
	s.notifyObserver()
	s.side.handleEnd(now, cause)
}

func (s *Stream) fail(now clock.Instant, cause error) {
	if !s.HasEnded() {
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
	s.activate().DiscardInput()
}

// SetObserver replaces the observer.
func (s *Stream) SetObserver(observer Observer) { s.observer = observer }

// IsReadable reports whether Read has data, EOF or an error to return.
func (s *Stream) IsReadable() bool {
	return s.getStatus().HasUnreadData() || s.getStatus().IsInputComplete() || s.HasEnded()
}

// Read moves received data, or one datagram, to buffer. It returns 0 and no error
// unless IsReadable. It returns io.EOF only after every byte that the peer wrote.
// Any other end is an error that wraps ErrReset. At a host it implies Confirm.
func (s *Stream) Read(now clock.Instant, buffer []byte) (int, error) {
	s.confirm(now)
	defer s.update(now)
	switch {
	case s.getStatus().HasUnreadData() && s.isPacketFlow():
		return s.activate().ReadDatagram(buffer), nil
	case s.getStatus().HasUnreadData():
		return s.activate().Read(now, buffer), nil
	case s.activate().HasDiscardedInput() && !s.HasEnded():
		return 0, net.ErrClosed
	case s.getStatus().IsInputComplete() && !s.activate().HasDiscardedInput():
		return 0, io.EOF
	}
	return 0, s.getFailure()
}

// Write queues as much of data as fits. On a flow it sends one datagram, or drops it. At a host it implies Confirm.
func (s *Stream) Write(now clock.Instant, data []byte) (int, error) {
	switch {
	case s.HasEnded():
		return 0, s.getFailure()
	case s.getStatus().IsWriteClosed():
		return 0, errWriteClosed
	case s.isPacketFlow() && len(data) > stream.MaxDatagramSize:
		return 0, apierror.New(apierror.InvalidArgument, "datagram is too large: size=%d limit=%d", len(data), stream.MaxDatagramSize)
	}
	s.confirm(now)
	s.side.handleWrite(now)
	defer s.update(now)
	if !s.isPacketFlow() {
		return s.activate().Write(data), nil
	}
	s.activate().WriteDatagram(now, data)
	return len(data), nil
}

// CloseWrite makes the peer read io.EOF after the queued data. At a host it implies Confirm.
func (s *Stream) CloseWrite(now clock.Instant) {
	s.confirm(now)
	if !s.HasEnded() {
		s.side.handleWrite(now)
		s.activate().CloseWrite()
	}
	s.update(now)
}

// Close is CloseWrite that also discards incoming data and makes the peer's
// writes fail. Queued data is still delivered. Before the stream is accepted, it is Fail.
func (s *Stream) Close(now clock.Instant) {
	switch {
	case s.HasEnded():
		s.activate().DiscardInput()
	case !s.IsAccepted():
		s.fail(now, net.ErrClosed)
	case !s.getStatus().IsClosed():
		s.side.handleWrite(now)
		s.activate().Close(now)
		s.side.getEndpoint().lingeringCount++
	}
	s.update(now)
}

// Network returns NetworkTCP or NetworkUDP.
func (s *Stream) Network() string { return getNetwork(s.isPacketFlow()) }

func getNetwork(isPacketFlow bool) string {
	if isPacketFlow {
		return NetworkUDP
	}
	return NetworkTCP
}

// Destination returns what the client dialed within the service, or "".
func (s *Stream) Destination() string {
	if s.options == nil {
		return ""
	}
	return s.options.destination
}

// PeerName returns the verified identity name at a host, and the service's name at a client.
func (s *Stream) PeerName() string {
	_, remote := s.side.getNames()
	return remote
}

// IsAccepted reports whether the host has confirmed the stream.
func (s *Stream) IsAccepted() bool { return s.getStatus().IsAccepted() }

// HasEnded reports whether the stream has completed or was reset.
func (s *Stream) HasEnded() bool { return s.getFailure() != nil }

// Err returns why the stream was reset, or nil if it is open or has completed.
func (s *Stream) Err() error {
	if errors.Is(s.getFailure(), errPeerClosed) {
		return nil
	}
	return s.getFailure()
}

// RequestImmediateAck makes the stream end as soon as it can, if it is closed.
func (s *Stream) RequestImmediateAck(now clock.Instant) {
	if s.getStatus().IsClosed() {
		s.activate().RequestImmediateAck(now)
		s.update(now)
	}
}
