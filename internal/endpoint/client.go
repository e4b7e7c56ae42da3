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

// MaxEarlyDataSize bounds DialOptions.EarlyData.
const MaxEarlyDataSize = 256 << 10

// Owner connects a dialed Stream to an ingress. If the stream ends before it is accepted, IsRefused tells whether that is certain.
type Owner interface {
	stream.Events
	// SendSegment sends a copy of segment on the current channel. It must not call the Stream.
	SendSegment(route protocol.Route, isOpen bool, flags protocol.Flags, segment []byte)
}

// ResetOwner is an Owner that can keep a stream's circuit after Abort, until the host has the reset.
type ResetOwner interface {
	NeedsResetAnswer() bool
	// ReplaceStream is called in place of HandleEnd, which follows when successor ends.
	ReplaceStream(now clock.Instant, successor *Stream)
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
	// MayTruncate keeps EarlyData within the memory limit. The caller must Write the part beyond Stream.GetWrittenSize.
	MayTruncate bool
}

// target is what a client's streams to one listener share.
type target struct {
	endpoint              *Endpoint
	service, handshakeKey string
	account               stream.Account
	routes                stream.Routes
	// session is for new streams, or nil. It was made with grant, and has opened streamCount of them.
	session     *secure.ClientSession
	grant       []byte
	streamCount uint32
}

// clientEnd is a dialed Stream.
type clientEnd struct {
	Stream
	Owner
	target *target
	// session is nil once the host has accepted.
	session   *secure.ClientSession
	isRefused bool
}

// SetToken makes later dials present token. Open streams are not affected.
func (e *Endpoint) SetToken(token string) {
	for _, each := range e.targets {
		// An open stream keeps its target, and must not keep the secret of the others.
		each.session = nil
	}
	e.token = token
	e.targets = nil
	e.renewals.removeExpired(e.trust.ClusterTime())
}

// Dial returns a stream that sends nothing before Attach. The error is
// REJECTED for an expired statement, and UNKNOWN_KEY if Trust is not valid.
func (e *Endpoint) Dial(options DialOptions, owner Owner) (*Stream, error) {
	verifier := e.trust.NewVerifier()
	if verifier.Err != nil {
		return nil, verifier.Err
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
	create := stream.Segment{Destination: options.Destination, Payload: options.EarlyData}
	if options.MayTruncate {
		create.Payload = chosen.account.TruncateData(create.Payload)
	}
	if options.Network == NetworkUDP {
		create.Flags = stream.FlagPacketFlow
	}
	client := &clientEnd{Owner: owner, target: chosen, session: chosen.session}
	client.id = secure.StreamID{Session: chosen.session.ID, Number: chosen.streamCount}
	client.Initialize(client, false, &create)
	return &client.Stream, nil
}

// prepareTarget returns the target of listener, with a session that can open a stream.
func (e *Endpoint) prepareTarget(listener *wirev1.ListenerStatement, grant []byte) (*target, error) {
	binding := ids.Binding(listener.Binding)
	chosen := e.targets[binding]
	if chosen == nil || chosen.service != listener.ServiceName || chosen.handshakeKey != string(listener.HandshakeKey) {
		chosen = &target{endpoint: e, service: listener.ServiceName, handshakeKey: string(listener.HandshakeKey), account: stream.Account{Budget: &e.budget}}
		if e.targets == nil {
			e.targets = map[ids.Binding]*target{}
		}
		e.targets[binding] = chosen
	}
	if chosen.session != nil && bytes.Equal(grant, chosen.grant) && chosen.streamCount < math.MaxUint32 {
		return chosen, nil
	}
	session, err := e.startSession(chosen.handshakeKey, grant)
	if err != nil {
		return nil, err
	}
	chosen.session = session
	chosen.grant = bytes.Clone(grant)
	chosen.streamCount = 0
	return chosen, nil
}

// IsRefused reports whether the listener has proven that it delivered none of the stream's data, and never will.
func (s *Stream) IsRefused() bool {
	client, isClient := s.Side.(*clientEnd)
	return isClient && client.isRefused
}

// HandleSegment applies a segment from a dialed stream's current channel. It ignores one that is not authentic.
func (s *Stream) HandleSegment(now clock.Instant, route protocol.Route, flags protocol.Flags, segment []byte) {
	client := s.Side.(*clientEnd)
	var envelope secure.Envelope
	if s.HasEnded() || !s.IsAttached() || route >= protocol.RouteBoth || envelope.Parse(segment) != nil {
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
	} else if envelope.Form == secure.FormReply {
		promised, isComplete := c.session.OpenReply(workspace, c.id.Number, envelope)
		c.target.endpoint.saveRenewalSecret(c.target.handshakeKey, promised)
		isAuthentic = isComplete && c.prepareKey()
	}
	var incoming stream.Segment
	if isAuthentic && incoming.Parse(envelope.Counter, workspace.Buffer) == nil {
		c.Receive(now, route, flags, &incoming)
	}
}

// prepareKey reports whether the handshake is complete, and derives the stream's key if so.
func (c *clientEnd) prepareKey() bool {
	if c.session == nil || c.key != (secure.StreamKey{}) {
		return true
	}
	if c.session.Hello() != nil {
		return false
	}
	c.key = c.session.DeriveKey(c.id.Number)
	return true
}

func (c *clientEnd) handleRefusal(now clock.Instant, envelope *secure.Envelope) {
	if c.session == nil {
		return
	}
	var cause error = errSessionNotice
	if envelope.Form == secure.FormRefusal {
		content, isAuthentic := c.session.OpenRefusal(c.id.Number, envelope)
		if !isAuthentic {
			return
		}
		cause = stream.DecodeCause(content)
		c.isRefused = true
	}
	isSessionUsable := c.isRefused && (errors.Is(cause, apierror.Rejected) || errors.Is(cause, apierror.Overloaded))
	if !isSessionUsable && c.target.session == c.session {
		c.target.session = nil
	}
	// The host does not have the stream, so it gets no reset.
	c.Detach(now)
	c.Fail(now, cause)
}

// ComputeOpenOverhead implements stream.Side.
func (c *clientEnd) ComputeOpenOverhead() int {
	if c.session == nil {
		return secure.MaxEnvelopeOverhead
	}
	return secure.MaxEnvelopeOverhead + len(c.session.Hello())
}

// Transmit implements stream.Side.
func (c *clientEnd) Transmit(now clock.Instant, route stream.Route, flags protocol.Flags, segment stream.Segment) {
	key := &c.key
	envelope := secure.Envelope{Form: secure.FormData}
	channelRoute := protocol.Route(route)
	isOpen := segment.Has(stream.FlagOpen)
	if isOpen {
		envelope = secure.Envelope{Form: secure.FormOpen, Stream: c.id}
		channelRoute = protocol.RouteBoth
	}
	if !c.prepareKey() {
		if !isOpen {
			return
		}
		key = new(c.session.DeriveEarlyKey(c.id.Number))
		envelope.Form = secure.FormHello
		envelope.Handshake = c.session.Hello()
	}
	workspace := seal(key, secure.FromClient, envelope, &segment)
	c.SendSegment(channelRoute, isOpen, flags, workspace.Buffer)
	workspacePool.Put(workspace)
}

// GetPeerState implements stream.Side.
func (c *clientEnd) GetPeerState() (*stream.Account, *stream.Routes) {
	return &c.target.account, &c.target.routes
}

// PeerName implements stream.Side.
func (c *clientEnd) PeerName() string { return c.target.service }

// LocalName implements stream.Side.
func (c *clientEnd) LocalName() string { return c.target.endpoint.config.Credentials().Name }

// HandleAccept implements stream.Side.
func (c *clientEnd) HandleAccept(now clock.Instant) {
	c.session = nil
	c.Owner.HandleAccept(now)
}

// HandleEnd implements stream.Side. A reset is sent once unless the owner needs its answer.
func (c *clientEnd) HandleEnd(now clock.Instant, cause error) {
	var successor *clientEnd
	owner, isResetOwner := c.Owner.(ResetOwner)
	if isResetOwner && c.CanTransferReset() && owner.NeedsResetAnswer() {
		successor = &clientEnd{Stream: Stream{id: c.id, key: c.key}, Owner: c.Owner, target: c.target}
		c.TransferReset(now, &successor.Machine, successor)
	}
	c.Detach(now)
	c.key = secure.StreamKey{}
	if successor != nil {
		owner.ReplaceStream(now, &successor.Stream)
	} else {
		c.Owner.HandleEnd(now, cause)
	}
}
