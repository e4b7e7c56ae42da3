package router

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/router/egress"
	"github.com/wirrin-logistics/holdfast/internal/router/hosting"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxHostedQueueSize bounds the frames that wait for the hosted services. Their streams' windows keep the queue far shorter.
const maxHostedQueueSize = 64 << 20

// hostedServices connects the services that the router hosts itself to its egress,
// as if they were a host on a connection of their own.
type hostedServices struct {
	router  *Router
	options hosting.Options
	egress  *egress.Host
	wake    chan struct{}

	// The remaining fields are guarded by Router.driver.

	// isStarted says that deliverEvents runs. It starts with the first terminator.
	isStarted bool
	events    []func(*hosting.Host)
	// queueSize is the bytes of the frames in events.
	queueSize int
}

// newHostedServices connects to targets through network, or directly if it is nil.
func newHostedServices(router *Router, machineClock clock.Clock, network transport.Network) *hostedServices {
	h := &hostedServices{router: router, wake: make(chan struct{}, 1)}
	h.options = hosting.Options{Credentials: router.credentials.Credentials, Clock: machineClock, Network: network, Logger: router.logger, Router: hostedUplink{h}}
	h.egress = egress.NewHost(h)
	return h
}

// configure requires Router.driver. config is nil if the router has none.
func (h *hostedServices) configure(config *wirev1.RouterConfig) {
	if !h.isStarted && len(config.GetHosted()) > 0 {
		h.isStarted = true
		h.router.workers.Go(h.deliverEvents)
	}
	if h.isStarted {
		h.queueEvent(func(host *hosting.Host) { host.Configure(config) })
	}
}

func (h *hostedServices) queueEvent(event func(*hosting.Host)) {
	h.events = append(h.events, event)
	select {
	case h.wake <- struct{}{}:
	default:
	}
}

func (h *hostedServices) deliverEvents() {
	host := hosting.New(h.router.ctx, h.options)
	defer host.Close()
	for {
		select {
		case <-h.router.ctx.Done():
			return
		case <-h.wake:
		}
		h.router.driver.Lock()
		events := h.events
		h.events = nil
		h.queueSize = 0
		h.router.driver.Unlock()
		for _, event := range events {
			event(host)
		}
	}
}

// Send implements protocol.Conn.
func (h *hostedServices) Send(_ protocol.Flow, _ protocol.FrameType, flags protocol.Flags, header, body []byte) {
	if h.queueSize < maxHostedQueueSize {
		frame := slices.Concat(header, body)
		h.queueSize += len(frame)
		h.queueEvent(func(host *hosting.Host) { host.HandleFrame(flags, frame) })
	}
}

// SendMessage implements protocol.Conn.
func (h *hostedServices) SendMessage(_ protocol.Flow, _ protocol.Flags, message protocol.Message) {
	if edgeMessage, isEdgeMessage := message.(*wirev1.EdgeMessage); isEdgeMessage {
		h.queueEvent(func(host *hosting.Host) { host.HandleMessage(edgeMessage) })
	}
}

// DropFlow, LastReceived and Close implement protocol.Conn. The egress does not call them.
func (h *hostedServices) DropFlow(protocol.Flow)      {}
func (h *hostedServices) LastReceived() clock.Instant { return clock.ReadProcessClock() }
func (h *hostedServices) Close()                      {}

// hostedUplink is the hosting.Router of the hosted services.
type hostedUplink struct{ *hostedServices }

func (u hostedUplink) SendFrame(flags protocol.Flags, header, body []byte) {
	frame := slices.Concat(header, body)
	u.router.runStep(func(now clock.Instant) { u.router.node.Egress.HandleHostFrame(now, u.egress, flags, frame) })
}

func (u hostedUplink) Call(request *wirev1.RouterMessage, finish func(*wirev1.ControllerMessage)) {
	u.router.runStep(func(now clock.Instant) {
		u.router.node.Pool.Call(now, controllers.Call{Request: request, Finish: func(_ clock.Instant, reply *wirev1.ControllerMessage) {
			u.queueEvent(func(*hosting.Host) { finish(reply) })
		}})
	})
}

func (u hostedUplink) Unbind(request *wirev1.Unbind) {
	u.router.runStep(func(now clock.Instant) { u.router.node.Egress.Unbind(now, u.egress, request) })
}

func (u hostedUplink) Announce(presence *wirev1.Presence) {
	u.router.runStep(func(now clock.Instant) {
		if err := u.router.node.Egress.Bind(now, u.egress, presence.CloneVT(), nil); err != nil {
			u.router.logger.Error("a hosted terminator is not announced", "terminator", presence.Instance, "error", err)
		}
	})
}
