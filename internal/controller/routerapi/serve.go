package routerapi

import (
	"crypto/tls"
	"errors"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi/schedule"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Greeting is a connection that negotiated protocol.Control, after its Hello.
type Greeting struct {
	Peer  pki.Peer
	Hello *wirev1.Hello
	wire  *transport.Conn
	// err says why Hello is nil.
	err error
}

// ReadGreeting needs no Gateway, so that a controller hears its witnesses while it replays its log.
func ReadGreeting(secured *tls.Conn) Greeting {
	greeting := Greeting{wire: transport.NewConn(secured, transport.Limits{MaxFrameSize: maxFrameSize, MaxQueueSize: maxQueueSize})}
	if greeting.Peer, greeting.err = pki.ReadPeer(secured.ConnectionState()); greeting.Peer.Role != pki.RoleRouter {
		greeting.err = apierror.New(apierror.Unauthenticated, "a control connection needs a router certificate")
		return greeting
	}
	defer time.AfterFunc(transport.HandshakeTimeout, greeting.wire.Close).Stop()
	frame, err := greeting.wire.ReadFrame()
	var message wirev1.RouterMessage
	if err == nil && (len(frame.Payload) > maxUnverifiedSize || message.UnmarshalVT(frame.Payload) != nil || message.GetHello() == nil) {
		err = apierror.New(apierror.InvalidArgument, "the first message must be a Hello of at most %d bytes", maxUnverifiedSize)
	}
	greeting.Hello, greeting.err = message.GetHello(), err
	return greeting
}

// Close ends the connection.
func (g Greeting) Close() { g.wire.Close() }

// SendMembershipProof answers a Hello with requests_membership, and ends the connection.
func (g Greeting) SendMembershipProof(proof *wirev1.MembershipProof) {
	defer g.Close()
	_ = g.wire.SendMessage(nil, protocol.Flow{}, protocol.FlagUrgent, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Membership{Membership: proof}})
	g.wire.CloseAfterFlush(flushTimeout)
	g.waitForFlush()
}

// waitForFlush reads until the connection ends, because CloseAfterFlush needs the peer's acknowledgments.
func (g Greeting) waitForFlush() {
	for {
		if _, err := g.wire.ReadFrame(); err != nil {
			return
		}
	}
}

// Serve returns when the connection ends. It requires Start.
func (g *Gateway) Serve(greeting Greeting) {
	defer greeting.Close()
	err := greeting.err
	if err == nil {
		err = g.serveRouter(greeting.wire, greeting.Peer, greeting.Hello)
	}
	g.options.Logger.Debug("control connection ended", "router", greeting.Peer.Name, "error", err)
	if errors.Is(err, transport.ErrFrameTooLarge) {
		err = apierror.New(apierror.InvalidArgument, "%v", err)
	}
	if _, coded := errors.AsType[*apierror.Error](err); coded {
		g.refuse(greeting.wire, greeting.Peer, err)
		greeting.waitForFlush()
	}
}

func (g *Gateway) serveRouter(wire *transport.Conn, peer pki.Peer, hello *wirev1.Hello) error {
	if err := g.checkDuplicate(peer, hello, wire.RemoteAddr()); err != nil {
		return err
	}
	conn, err := g.Accept(peer, hello, wire, workerPool{g})
	if err != nil {
		return err
	}
	defer conn.Release()
	if conn.reporter != nil {
		conn.reporter.ReportSource(parseSource(wire.RemoteAddr().String()))
	}
	for {
		frame, err := wire.ReadFrame()
		if err == nil && frame.Type == protocol.FrameMessage {
			conn.isReaderBusy.Store(true)
			err = conn.Receive(frame.Payload, wire.ReaderBatch())
			conn.isReaderBusy.Store(false)
		}
		if err != nil {
			return err
		}
	}
}

// workerPool is the Executor of a started Gateway.
type workerPool struct{ *Gateway }

// Submit runs on the reader's goroutine.
func (p workerPool) Submit(r *Request) {
	if r.operation.isCheap && r.size <= maxInlineSize && p.scheduler.AdmitInline(&r.conn.lanes, r.operation.class, r.arrivedAt) {
		r.Run(r.batch, nil)
		return
	}
	p.scheduler.Submit(&r.conn.lanes, schedule.Task{
		Run: r.Run, Class: r.operation.class, IsRequired: r.operation.isRequired, Identity: r.device.GetIdentityId(), Size: r.size, ArrivedAt: r.arrivedAt,
	})
}

// RunAtIndex holds neither a worker nor the reader.
func (p workerPool) RunAtIndex(index uint64, run func()) {
	if !p.waitingRequests.TryAcquire(1) {
		run()
		return
	}
	go func() {
		defer p.waitingRequests.Release(1)
		// run checks the index itself.
		_ = p.WaitForIndex(p.ctx, index)
		run()
	}()
}
