package endpoint

import (
	"bytes"
	"errors"
	"math"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// MaxEarlyDataSize bounds DialOptions.EarlyData.
	MaxEarlyDataSize = 256 << 10
	// clientSilenceLimit is how long a client's probes may stay unanswered.
	clientSilenceLimit = time.Minute
)

// Owner connects a dialed Stream to an ingress.
type Owner interface {
	// SendSegment sends a copy of segment on the current channel. It must not call the Stream.
	SendSegment(route protocol.Route, isOpen bool, flags protocol.Flags, segment []byte)
	// HandleAccept reports that the dial has succeeded.
	HandleAccept(now clock.Instant)
	// HandleWrite reports that the application has something to send. It must not call the Stream.
	HandleWrite(now clock.Instant)
	// HandleOverdue reports that an answer is overdue, so the ingress may have failed.
	HandleOverdue(now clock.Instant)
	// ComputeRepairDelay returns the silence that the queues on the way explain. Within it the stream repeats and probes nothing.
	ComputeRepairDelay(now clock.Instant) time.Duration
	// HandleEnd is called once. err is nil if the stream completed. Before
	// HandleAccept it fails the dial, and IsRefused tells whether that is certain.
	HandleEnd(now clock.Instant, err error)
}

// DialOptions describes a new stream, within MaxEarlyDataSize and stream.MaxDestinationSize.
type DialOptions struct {
	// Listener is a result of Trust.VerifyListener.
	Listener *wirev1.ListenerStatement
	// Grant is an encoded, signed grant, if the token does not list the service.
	Grant []byte
	// Network is NetworkTCP, NetworkUDP, or empty for NetworkTCP.
	Network     string
	Destination string
	// EarlyData travels with the open. A flow has none.
	EarlyData []byte
}

// target is what a client's streams to one listener share.
type target struct {
	endpoint *Endpoint
	service  string
	account  stream.Account
	routes   stream.Routes
	// session is for new streams, or nil. It was made with grant, and has opened streamCount of them.
	session     *secure.ClientSession
	grant       []byte
	streamCount uint32
}

// clientEnd is a dialed Stream.
type clientEnd struct {
	Stream
	owner  Owner
	target *target
	// dial is nil once the host has accepted.
	dial *dialState
}

type dialState struct {
	session   *secure.ClientSession
	isRefused bool
}

// SetToken makes later dials present token. Open streams are not affected.
func (e *Endpoint) SetToken(token string) {
	if token == e.token {
		return
	}
	for _, each := range e.targets {
		// An open stream keeps its target, and must not keep the secret of the others.
		each.session = nil
	}
	e.token = token
	e.targets = nil
}

// Dial returns a stream that sends nothing before Attach. The error is
// REJECTED for an expired statement, and UNKNOWN_KEY if Trust is not valid.
func (e *Endpoint) Dial(options DialOptions, owner Owner) (*Stream, error) {
	verifier, err := e.trust.NewVerifier()
	if err != nil {
		return nil, err
	}
	if overdue := verifier.Now.Sub(time.UnixMilli(options.Listener.GetExpiryMs())); overdue >= 0 {
		return nil, apierror.New(apierror.Rejected, "the statement of a listener of service=%q expired %s ago",
			options.Listener.GetServiceName(), overdue.Round(time.Millisecond))
	}
	chosen, err := e.prepareTarget(options.Listener, options.Grant)
	if err != nil {
		return nil, err
	}
	chosen.streamCount++
	client := &clientEnd{owner: owner, target: chosen, dial: &dialState{session: chosen.session}}
	client.initialize(client, false, options.Network == NetworkUDP, options.Destination)
	client.id = secure.StreamID{Session: chosen.session.ID, Number: chosen.streamCount}
	client.activate().Preload(options.EarlyData)
	return &client.Stream, nil
}

// prepareTarget returns the target of listener, with a session that can open a stream.
func (e *Endpoint) prepareTarget(listener *wirev1.ListenerStatement, grant []byte) (*target, error) {
	binding := ids.Binding(listener.Binding)
	chosen := e.targets[binding]
	if chosen == nil || chosen.service != listener.ServiceName {
		chosen = &target{endpoint: e, service: listener.ServiceName, account: stream.Account{Budget: &e.budget}}
		if e.targets == nil {
			e.targets = map[ids.Binding]*target{}
		}
		e.targets[binding] = chosen
	}
	if chosen.session != nil && chosen.session.IsFor(listener.HandshakeKey) && bytes.Equal(grant, chosen.grant) && chosen.streamCount < math.MaxUint32 {
		return chosen, nil
	}
	session, err := secure.NewClientSession(e.config.Credentials(), e.token, grant, listener.HandshakeKey)
	if err != nil {
		return nil, err
	}
	chosen.session = session
	chosen.grant = bytes.Clone(grant)
	chosen.streamCount = 0
	return chosen, nil
}

// Attach opens or resumes a dialed stream on a new channel. roundTrip estimates
// the one to the listener, and is 0 if that is unknown.
func (s *Stream) Attach(now clock.Instant, roundTrip time.Duration) {
	if s.HasEnded() {
		return
	}
	routes := s.side.getRoutes()
	routes.Announce(now, stream.Route(protocol.RouteFirst))
	routes.Announce(now, stream.Route(protocol.RouteSecond))
	s.activate().Open(now, routes, roundTrip)
	s.update(now)
}

// PingCount returns the probes and repeated opens since the peer was last heard.
func (s *Stream) PingCount() int { return s.activate().PingCount() }

// Detach says that a dialed stream has lost its channel. It then waits without limit for Attach or Fail.
func (s *Stream) Detach(now clock.Instant) {
	s.activate().Detach()
	s.update(now)
}

// IsAnswered reports whether the listener was heard on the current channel.
func (s *Stream) IsAnswered() bool { return s.getStatus().IsAnswered() }

// IsRefused reports whether the listener has proven that it delivered none of the stream's data, and never will.
func (s *Stream) IsRefused() bool {
	client, isClient := s.side.(*clientEnd)
	return isClient && client.dial != nil && client.dial.isRefused
}

// HandleRouteFailed moves a dialed stream, and the others to its listener, away from route.
func (s *Stream) HandleRouteFailed(now clock.Instant, route protocol.Route) {
	if route < protocol.RouteBoth {
		s.side.getRoutes().RecordFailure(now, stream.Route(route))
		s.activate().LeaveFailedRoute(now)
		s.update(now)
	}
}

// Retransmit follows the return of a dialed stream's listener, to which its segments were not sent.
func (s *Stream) Retransmit(now clock.Instant) {
	if s.hasDeadline() && !s.HasEnded() {
		s.activate().Retransmit(now)
		s.update(now)
	}
}

// HandleSegment applies a segment from a dialed stream's current channel. It ignores one that is not authentic.
func (s *Stream) HandleSegment(now clock.Instant, route protocol.Route, flags protocol.Flags, segment []byte) {
	client := s.side.(*clientEnd)
	var envelope secure.Envelope
	if s.HasEnded() || !s.getStatus().IsAttached() || route >= protocol.RouteBoth || envelope.Parse(segment) != nil {
		return
	}
	switch envelope.Form {
	case secure.FormData, secure.FormReply:
		client.handleData(now, stream.Route(route), flags, &envelope)
	case secure.FormRefusal, secure.FormNotice:
		client.handleRefusal(now, &envelope)
	default:
	}
}

func (c *clientEnd) handleData(now clock.Instant, route stream.Route, flags protocol.Flags, envelope *secure.Envelope) {
	workspace := acquireWorkspace()
	defer workspacePool.Put(workspace)
	var isAuthentic bool
	if c.prepareKey() {
		isAuthentic = c.key.Open(workspace, secure.FromHost, envelope)
	} else {
		isAuthentic = envelope.Form == secure.FormReply && c.dial.session.OpenReply(workspace, c.id.Number, envelope) && c.prepareKey()
	}
	var incoming stream.Segment
	if !isAuthentic || incoming.Parse(envelope.Counter, workspace.Buffer) != nil {
		return
	}
	if c.dial != nil && incoming.Has(stream.FlagAccepted) {
		c.activate().Accept(now)
		c.dial = nil
		c.owner.HandleAccept(now)
	}
	c.receive(now, route, flags, &incoming)
	c.update(now)
	c.notifyObserver()
}

// prepareKey reports whether the handshake is complete, and derives the stream's key if so.
func (c *clientEnd) prepareKey() bool {
	if c.dial == nil || c.key != (secure.StreamKey{}) {
		return true
	}
	if c.dial.session.Hello() != nil {
		return false
	}
	c.key = c.dial.session.DeriveKey(c.id.Number)
	return true
}

func (c *clientEnd) handleRefusal(now clock.Instant, envelope *secure.Envelope) {
	if c.dial == nil {
		return
	}
	var cause error = errSessionNotice
	if envelope.Form == secure.FormRefusal {
		content, isAuthentic := c.dial.session.OpenRefusal(c.id.Number, envelope)
		if !isAuthentic {
			return
		}
		cause = decodeCause(content)
		c.dial.isRefused = true
	}
	isSessionUsable := c.dial.isRefused && (errors.Is(cause, apierror.Rejected) || errors.Is(cause, apierror.Overloaded))
	if !isSessionUsable && c.target.session == c.dial.session {
		c.target.session = nil
	}
	c.activate().Stop()
	c.end(now, cause)
	c.update(now)
}

// ComputeOpenOverhead implements stream.Output.
func (c *clientEnd) ComputeOpenOverhead() int {
	overhead := secure.MaxEnvelopeOverhead + stream.MaxHeaderSize
	if c.dial != nil {
		overhead += len(c.dial.session.Hello()) + len(c.Destination())
	}
	return overhead
}

// Transmit implements stream.Output.
func (c *clientEnd) Transmit(now clock.Instant, route stream.Route, flags protocol.Flags, segment stream.Segment) {
	key := &c.key
	envelope := secure.Envelope{Form: secure.FormData}
	channelRoute := protocol.Route(route)
	isOpen := segment.Has(stream.FlagOpen)
	if isOpen {
		envelope = secure.Envelope{Form: secure.FormOpen, Stream: c.id}
		channelRoute = protocol.RouteBoth
		c.describeDial(&segment)
	}
	if !c.prepareKey() {
		if !isOpen {
			return
		}
		earlyKey := c.dial.session.DeriveEarlyKey(c.id.Number)
		key = &earlyKey
		envelope.Form = secure.FormHello
		envelope.Handshake = c.dial.session.Hello()
	}
	workspace := seal(key, secure.FromClient, envelope, &segment)
	c.owner.SendSegment(channelRoute, isOpen, flags, workspace.Buffer)
	workspacePool.Put(workspace)
}

// describeDial adds to an open what the listener needs to create the stream.
func (c *clientEnd) describeDial(open *stream.Segment) {
	if c.dial == nil {
		return
	}
	open.Flags |= stream.FlagCreate
	open.Destination = c.Destination()
	if c.isPacketFlow() {
		open.Flags |= stream.FlagPacketFlow
	}
}

func (c *clientEnd) getNames() (local, remote string) {
	return c.target.endpoint.config.Credentials().Name, c.target.service
}

func (c *clientEnd) getSilenceLimit() time.Duration { return clientSilenceLimit }

func (c *clientEnd) getEndpoint() *Endpoint { return c.target.endpoint }

func (c *clientEnd) getAccount() *stream.Account { return &c.target.account }

func (c *clientEnd) getRoutes() *stream.Routes { return &c.target.routes }

func (c *clientEnd) handleWrite(now clock.Instant) { c.owner.HandleWrite(now) }

func (c *clientEnd) handleOverdue(now clock.Instant) { c.owner.HandleOverdue(now) }

// abort sends the reset once, because the ingress then closes the circuit reliably.
func (c *clientEnd) abort(now clock.Instant, _ error) { c.activate().Abort(now, abortCause) }

func (c *clientEnd) handleEnd(now clock.Instant, cause error) {
	c.activate().Detach()
	c.key = secure.StreamKey{}
	c.owner.HandleEnd(now, cause)
}
