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

// hostedUplink is the hosting.Router of the services that the router hosts itself. Its egress serves them as a host on a connection.
type hostedUplink struct {
	router *Router
	egress *egress.Host
}

// newHostedServices connects to targets through network, or directly if it is nil.
func newHostedServices(router *Router, machineClock clock.Clock, network transport.Network) *hosting.Host {
	uplink := &hostedUplink{router: router}
	host := hosting.New(router.ctx, hosting.Options{Credentials: router.credentials.Credentials, Clock: machineClock, Network: network, Logger: router.logger, Router: uplink})
	uplink.egress = egress.NewHost(host)
	router.workers.Go(host.Run)
	return host
}

func (u *hostedUplink) SendFrame(flags protocol.Flags, header, body []byte) {
	frame := slices.Concat(header, body)
	u.router.runStep(func(now clock.Instant) { u.router.node.Egress.HandleHostFrame(now, u.egress, flags, frame) })
}

func (u *hostedUplink) Call(request *wirev1.RouterMessage, finish func(*wirev1.ControllerMessage)) {
	call := controllers.Call{Request: request, Finish: func(_ clock.Instant, reply *wirev1.ControllerMessage) { finish(reply) }}
	u.router.runStep(func(now clock.Instant) { u.router.node.Pool.Call(now, call) })
}

func (u *hostedUplink) Unbind(request *wirev1.Unbind) {
	u.router.runStep(func(now clock.Instant) { u.router.node.Egress.Unbind(now, u.egress, request) })
}

func (u *hostedUplink) Announce(presence *wirev1.Presence) {
	u.router.runStep(func(now clock.Instant) {
		if err := u.router.node.Egress.Bind(now, u.egress, presence.CloneVT(), nil); err != nil {
			u.router.logger.Error("a hosted terminator is not announced", "terminator", presence.Instance, "error", err)
		}
	})
}
