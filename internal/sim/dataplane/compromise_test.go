package dataplane

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// compromise is a simulated router that has every key and frame of that router, and follows no protocol.
type compromise struct {
	*router
	// tamperRate is the share of frames that it does not pass on unchanged.
	tamperRate float64
	// The next fields hold what it has seen.
	frames      []capturedFrame
	statements  [][]byte
	keysReplies []*wirev1.KeysReply
	logins      []*wirev1.LoginReply
	// key is its own listener key, which it offers to clients.
	key secure.ListenerKey
}

type capturedFrame struct {
	frame
	receiver *process
}

// compromiseRouter makes r replay, forge and withhold until undo.
func (w *world) compromiseRouter(r *router, tamperRate float64) (undo func()) {
	w.trace("%s is compromised: tamper_rate=%g", r.name, tamperRate)
	c := &compromise{router: r, tamperRate: tamperRate, key: secure.GenerateListenerKey()}
	w.compromised = r
	r.filter = c.filterFrame
	// What the router has lied about stays wrong in its own tables, so it restarts.
	return func() {
		r.filter = nil
		r.crash(stateExited)
		r.restart()
	}
}

func (c *compromise) filterFrame(conn *connection, sent frame) {
	receiver := conn.peer.owner
	if receiver.controller != nil || sent.kind == protocol.FrameHeartbeat {
		conn.queue(sent)
		return
	}
	isTampered := c.random.Float64() < c.tamperRate
	if isTampered {
		c.counts["tampered frames"]++
	}
	if sent.kind == protocol.FrameMessage {
		conn.queue(c.filterMessage(sent, isTampered))
		return
	}
	c.frames = append(c.frames, capturedFrame{sent, receiver})
	c.checkHello(sent)
	if !isTampered {
		conn.queue(sent)
		return
	}
	drawItem(c.world, c.withhold, c.delay, c.alter, c.replay, c.replay, c.forgeSegment, c.forgeClose, c.forgeOpen)(conn, sent)
}

// splitFrame returns the header's bytes and the segment.
func splitFrame(captured frame) (header, segment []byte) {
	if captured.kind == protocol.FrameChannel {
		segment = must(new(protocol.ChannelHeader).Parse(captured.payload))
	} else {
		segment = must(new(protocol.Header).Parse(captured.payload))
	}
	return captured.payload[:len(captured.payload)-len(segment)], segment
}

func replaceSegment(captured frame, segment []byte) frame {
	header, _ := splitFrame(captured)
	captured.payload = slices.Concat(header, segment)
	return captured
}

// checkHello fails if a client has encrypted an open to the router's own key.
func (c *compromise) checkHello(sent frame) {
	_, segment := splitFrame(sent)
	var envelope secure.Envelope
	if envelope.Parse(segment) == nil && envelope.Form == secure.FormHello {
		if _, err := c.key.OpenHello(envelope.Stream.Session, envelope.Handshake); err == nil {
			c.fail(invariantSecrecy, "%s can decrypt an open", c.name)
		}
	}
}

func (c *compromise) withhold(*connection, frame) {}

func (c *compromise) delay(conn *connection, sent frame) {
	c.schedule(c.drawDuration(0, 3*time.Second), func() {
		if c.filter != nil {
			conn.queue(sent)
		}
	})
}

func (c *compromise) alter(conn *connection, sent frame) {
	if _, segment := splitFrame(sent); len(segment) > 0 {
		altered := bytes.Clone(segment)
		altered[c.random.IntN(len(altered))] ^= 1 << c.random.IntN(8)
		conn.queue(replaceSegment(sent, altered))
	}
}

// replay repeats an old frame whole, or its segment under the current frame's header.
func (c *compromise) replay(conn *connection, sent frame) {
	conn.queue(sent)
	old := drawItem(c.world, c.frames...)
	if c.random.IntN(2) == 0 {
		_, segment := splitFrame(old.frame)
		conn.queue(replaceSegment(sent, segment))
		return
	}
	var header protocol.Header
	if body, err := header.Parse(old.payload); old.kind == protocol.FrameRouted && err == nil && header.Kind == protocol.KindOpen {
		// Under another sequence the listener sees a new circuit.
		header.Sequence += drawItem[uint64](c.world, 0, 1<<20)
		old.payload = append(header.Append(nil), body...)
	}
	for _, other := range c.connections {
		if other.peer.owner == old.receiver {
			other.queue(old.frame)
		}
	}
}

// forgeSegment sends an acknowledgment with a FIN, a reset or a refusal, under a key that the router has made up.
func (c *compromise) forgeSegment(conn *connection, sent frame) {
	session := must(secure.NewClientSession(c.credentials, "", nil, c.key.PublicBytes()))
	forged := sealSegment(session, secure.Envelope{Form: secure.FormData, Counter: 1 << 20}, stream.Segment{
		Flags: stream.FlagAccepted | drawItem(c.world, stream.FlagFin, stream.FlagReset), Ack: 64, Window: 1 << 16,
	})
	conn.queue(replaceSegment(sent, drawItem(c.world, forged, session.SealRefusal(1, nil), []byte{byte(secure.FormNotice)})))
}

func sealSegment(session *secure.ClientSession, envelope secure.Envelope, content stream.Segment) []byte {
	workspace := &secure.Workspace{Buffer: envelope.AppendHeader(nil)}
	headerSize := len(workspace.Buffer)
	workspace.Buffer = content.Append(workspace.Buffer)
	key := session.DeriveEarlyKey(1)
	key.Seal(workspace, secure.FromClient, envelope.Counter, headerSize)
	return workspace.Buffer
}

// forgeClose replaces a frame by a router's claim that its circuit has ended.
func (c *compromise) forgeClose(conn *connection, sent frame) {
	reason := apierror.ToProto(apierror.New(drawItem(c.world, apierror.CircuitLost, apierror.Rejected, apierror.PermissionDenied), "forged"))
	var channel protocol.ChannelHeader
	if _, err := channel.Parse(sent.payload); sent.kind == protocol.FrameChannel && err == nil {
		closed := &wirev1.CloseChannel{Channel: channel.Channel, Error: reason, IsUnsent: c.random.IntN(2) == 0}
		conn.queue(frame{kind: protocol.FrameMessage, payload: encode(&wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Close{Close: closed}})})
		return
	}
	var header protocol.Header
	must(header.Parse(sent.payload))
	message := drawItem(c.world,
		&wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_Closed{Closed: &wirev1.Closed{Sequences: []uint64{header.Sequence}, Error: reason}}},
		&wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_NoListener{NoListener: &wirev1.NoListener{}}},
	)
	header.Kind = protocol.KindMessage
	conn.queue(frame{kind: protocol.FrameRouted, payload: append(header.Append(nil), encode(message)...)})
}

// forgeOpen opens a stream of its own with the token of the client whose open it passes on.
func (c *compromise) forgeOpen(conn *connection, sent frame) {
	conn.queue(sent)
	var header protocol.Header
	if _, err := header.Parse(sent.payload); sent.kind != protocol.FrameRouted || err != nil || header.Kind != protocol.KindOpen {
		return
	}
	session := must(secure.NewClientSession(c.credentials, c.devices[header.Identity-1].token, nil, c.listeners[header.Binding].handshakeKey))
	envelope := secure.Envelope{Form: secure.FormHello, Stream: secure.StreamID{Session: session.ID, Number: 1}, Handshake: session.Hello(), Counter: 1}
	header.Sequence += 1 << 21
	segment := sealSegment(session, envelope, stream.Segment{Flags: stream.FlagOpen | stream.FlagCreate, Destination: "forged"})
	conn.queue(frame{kind: protocol.FrameRouted, payload: append(header.Append(nil), segment...)})
	c.counts["forged opens"]++
}

func parseStatement(encoded []byte) (*wirev1.Signed, *wirev1.ListenerStatement) {
	signed, statement := must(token.ParseSigned(encoded)), new(wirev1.ListenerStatement)
	check(statement.UnmarshalVT(signed.Content))
	return signed, statement
}

// filterMessage records what a device is told, and may tell it something older or forged.
func (c *compromise) filterMessage(sent frame, isTampered bool) frame {
	message := new(wirev1.EdgeMessage)
	check(message.UnmarshalVT(sent.payload))
	switch body := message.Body.(type) {
	case *wirev1.EdgeMessage_Login:
		c.logins = append(c.logins, body.Login)
		body.Login = drawItem(c.world, c.logins...)
	case *wirev1.EdgeMessage_Keys:
		c.keysReplies = append(c.keysReplies, body.Keys)
		body.Keys = drawItem(c.world, c.keysReplies...)
	case *wirev1.EdgeMessage_Bind:
		c.statements = append(c.statements, body.Bind.Statement)
		body.Bind.Statement = drawItem(c.world, c.statements...)
	case *wirev1.EdgeMessage_Offer:
		for _, offered := range body.Offer.Listeners {
			c.statements = append(c.statements, offered.Statement)
			c.forgeListener(offered)
		}
	}
	if isTampered {
		sent.payload = encode(message)
	}
	return sent
}

// forgeListener offers an old listener, one of another service, or the router's own key.
func (c *compromise) forgeListener(offered *wirev1.OfferedListener) {
	signed, statement := parseStatement(drawItem(c.world, c.statements...))
	if c.random.IntN(2) == 0 {
		signed, statement = parseStatement(offered.Statement)
		statement.HandshakeKey = c.key.PublicBytes()
	}
	signed.Content = encode(statement)
	offered.Binding = statement.Binding
	offered.Statement = encode(signed)
}

// Router 2 carries nothing of the stream. Controllers tell any router a listener's binding and an ingress's incarnation.
func TestEdgeRouterCannotResetStreamsOfOthers(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	reason := apierror.ToProto(apierror.New(apierror.PermissionDenied, "forged").WithIndex(1))
	closed := encode(&wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_Closed{Closed: &wirev1.Closed{Sequences: []uint64{1}, Error: reason}}})
	denied := encode(&wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_Denied{Denied: &wirev1.Denied{
		IdentityId: uint32(s.client.id), KeyPrefix: token.KeyPrefix(s.client.credentials.PublicKey()), Error: reason,
	}}})
	forger := s.findRouter(2)
	s.compromised = forger
	s.stallBound = time.Second
	for _, routers := range [][]uint32{{2, 5, 1}, {3, 2, 5, 1}, {1, 2, 5, 3}} {
		header := protocol.Header{
			Path: must(protocol.NewPath(routers...)), IsReturn: routers[0] != 1, Incarnation: s.findRouter(1).node.Incarnation,
			Binding: protocol.DeriveBinding(s.host.credentials.PublicKey(), s.host.handshakeKey), Identity: s.client.id, Sequence: 1,
		}
		for _, conn := range forger.connections {
			if conn.peer.owner == s.findRouter(5).process {
				header.Kind = protocol.KindMessage
				conn.Send(protocol.Flow{}, protocol.FrameRouted, 0, header.Append(nil), closed)
				conn.Send(protocol.Flow{}, protocol.FrameRouted, 0, header.Append(nil), denied)
				header.Kind = protocol.KindSegment
				conn.Send(protocol.Flow{}, protocol.FrameRouted, protocol.FlagRepair, header.Append(nil), []byte("forged"))
			}
		}
		s.runFor(time.Second)
		s.expectDelivery(opened.client, 100*time.Millisecond)
	}
	if count := s.counts["opened circuits"]; count != 1 {
		t.Errorf("the stream has used %d circuits, expected 1", count)
	}
}
