package gateway

import (
	"crypto/tls"
	"errors"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/gateway/schedule"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// ServeConn serves a connection that negotiated protocol.Control, until it ends. It requires Start.
func (g *Gateway) ServeConn(secured *tls.Conn) {
	wire := transport.NewConn(secured, transport.Limits{MaxFrameSize: maxFrameSize, MaxQueueSize: maxQueueSize})
	defer wire.Close()
	peer, err := pki.ReadPeer(secured.ConnectionState())
	if err != nil || peer.Role != pki.RoleRouter {
		err = apierror.New(apierror.Unauthenticated, "a control connection needs a router certificate")
	} else {
		err = g.serveRouter(wire, peer)
	}
	g.options.Logger.Debug("control connection ended", "router", peer.Name, "error", err)
	if errors.Is(err, transport.ErrFrameTooLarge) {
		err = apierror.New(apierror.InvalidArgument, "%v", err)
	}
	if _, coded := errors.AsType[*apierror.Error](err); coded {
		g.refuse(wire, peer, err)
		// The flush needs the peer's acknowledgments.
		for err = nil; err == nil; {
			_, err = wire.ReadFrame()
		}
	}
}

func (g *Gateway) serveRouter(wire *transport.Conn, peer pki.Peer) error {
	hello, err := readHello(wire)
	if err != nil {
		return err
	}
	if err := g.checkDuplicate(peer, hello, wire.RemoteAddr()); err != nil {
		return err
	}
	conn, err := g.Accept(peer, hello, wire, workerPool{g})
	if err != nil {
		return err
	}
	defer conn.Release()
	for {
		frame, err := wire.ReadFrame()
		if err == nil && frame.Type == protocol.FrameMessage {
			err = conn.Receive(frame.Payload, wire.ReaderBatch())
		}
		if err != nil {
			return err
		}
	}
}

func readHello(wire *transport.Conn) (*wirev1.Hello, error) {
	timeout := time.AfterFunc(transport.HandshakeTimeout, wire.Close)
	frame, err := wire.ReadFrame()
	if timeout.Stop(); err != nil {
		return nil, err
	}
	var message wirev1.RouterMessage
	if len(frame.Payload) > maxUnverifiedSize || message.UnmarshalVT(frame.Payload) != nil || message.GetHello() == nil {
		return nil, apierror.New(apierror.InvalidArgument, "the first message must be a Hello of at most %d bytes", maxUnverifiedSize)
	}
	return message.GetHello(), nil
}

// workerPool is the Executor of a started Gateway.
type workerPool struct{ *Gateway }

// Submit runs on the reader's goroutine.
func (p workerPool) Submit(r *Request) {
	if r.handling.isCheap && r.size <= maxInlineSize && p.scheduler.AdmitInline(&r.conn.lanes, r.handling.class, r.arrivedAt) {
		r.Run(r.batch, nil)
		return
	}
	p.scheduler.Submit(&r.conn.lanes, schedule.Task{
		Run: r.Run, Class: r.handling.class, IsRequired: r.handling.isRequired, Identity: r.device.GetIdentityId(), Size: r.size, ArrivedAt: r.arrivedAt,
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
		_, _ = p.WaitForIndex(p.ctx, index)
		run()
	}()
}
