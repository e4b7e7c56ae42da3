// Package hosting ends streams inside the router, for the terminators that the
// configuration gives it, and connects each to its target.
package hosting

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Router is the Host's connection to the router that it runs in. Its methods
// are called with the Host's lock held, and must copy what they keep.
type Router interface {
	// SendFrame sends header and body as one FrameRouted.
	SendFrame(flags protocol.Flags, header, body []byte)
	// Call asks a controller. It calls finish once, with the reply or an error, later and with no lock held.
	Call(request *wirev1.RouterMessage, finish func(reply *wirev1.ControllerMessage))
	Unbind(request *wirev1.Unbind)
	// Announce binds a terminator, or changes whether it is online.
	Announce(presence *wirev1.Presence)
}

// Options holds a Host's dependencies.
type Options struct {
	Credentials func() *pki.Credentials
	Clock       clock.Clock
	// Network reaches the targets.
	Network transport.Network
	Logger  *slog.Logger
	Router  Router
}

// Host is an in-process device. It is safe for concurrent use.
type Host struct {
	ctx     context.Context
	cancel  context.CancelFunc
	options Options

	// driver guards the fields below. Lock order: driver, then the router's locks.
	driver   *driver.Driver
	endpoint *endpoint.Endpoint
	keys     keyRefresher
	// configured is the last configuration. terminators also holds removed ones that still have streams.
	configured      []*wirev1.HostedTerminator
	configuredIndex uint64
	terminators     []*terminator
	// restoreTimer starts the terminators again that the router has withdrawn.
	restoreTimer clock.Timer
}

// New returns a Host with no terminators. It closes when ctx ends.
func New(ctx context.Context, options Options) *Host {
	h := &Host{options: options, driver: driver.New(driver.Config{})}
	h.ctx, h.cancel = context.WithCancel(ctx)
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	h.endpoint = endpoint.New(endpoint.Config{
		Credentials: options.Credentials,
		Clock:       options.Clock,
		Timers:      h.driver.Timers(),
		Random:      random,
		Offload:     h.driver.Offload,
		AfterInput:  h.driver.AfterInput,
		RefreshKeys: h.keys.sendRequest,
	})
	h.keys.initialize(h, random)
	h.restoreTimer.Fire = h.applyConfiguration
	context.AfterFunc(h.ctx, h.Close)
	return h
}

// Configure replaces the set of terminators. Streams of removed ones continue.
func (h *Host) Configure(config *wirev1.RouterConfig) {
	h.driver.Lock()
	defer h.driver.Unlock()
	h.configured = config.GetHosted()
	h.configuredIndex = config.GetIndex()
	h.applyConfiguration(h.driver.Now())
}

func (h *Host) applyConfiguration(now clock.Instant) {
	if h.ctx.Err() != nil {
		return
	}
	added := slices.Clone(h.configured)
	for _, existing := range slices.Clone(h.terminators) {
		if existing.isRemoved {
			continue
		}
		if index := slices.IndexFunc(added, existing.hasSameTarget); index >= 0 {
			existing.adoptRanges(added[index])
			added = slices.Delete(added, index, index+1)
		} else {
			existing.remove(now)
		}
	}
	if len(added) > 0 && !h.keys.timer.IsScheduled() {
		h.keys.sendRequest(now)
	}
	for _, hosted := range added {
		if err := h.startTerminator(now, hosted); err != nil {
			h.options.Logger.Error("terminator is not hosted", "terminator", hosted.Name, "error", err)
		}
	}
}

// HandleFrame applies a FrameRouted. It does not retain frame.
func (h *Host) HandleFrame(flags protocol.Flags, frame []byte) {
	h.driver.Lock()
	defer h.driver.Unlock()
	if err := h.endpoint.HandleRouted(h.driver.Now(), flags, frame); err != nil {
		h.options.Logger.Debug("dropped a frame for a hosted terminator", "error", err)
	}
}

// HandleMessage applies lost_routers or unbound.
func (h *Host) HandleMessage(message *wirev1.EdgeMessage) {
	h.driver.Lock()
	defer h.driver.Unlock()
	now := h.driver.Now()
	switch body := message.Body.(type) {
	case *wirev1.EdgeMessage_LostRouters:
		h.endpoint.HandleLostRouters(now, body.LostRouters)
	case *wirev1.EdgeMessage_Unbound:
		h.handleUnbound(now, body.Unbound)
	}
}

func (h *Host) handleUnbound(now clock.Instant, unbound *wirev1.Unbind) {
	index := slices.IndexFunc(h.terminators, func(each *terminator) bool { return uint64(each.listener.Binding()) == unbound.Binding })
	if index < 0 {
		return
	}
	h.terminators[index].close(now, apierror.New(apierror.PermissionDenied, "the router withdrew the terminator: %s", unbound.GetError().GetMessage()))
	h.driver.Timers().ScheduleBy(&h.restoreTimer, now.Add(protocol.HeartbeatInterval))
}

// Close resets every stream. It is idempotent.
func (h *Host) Close() {
	h.cancel()
	h.driver.Lock()
	for len(h.terminators) > 0 {
		h.terminators[0].close(h.driver.Now(), net.ErrClosed)
	}
	h.driver.Unlock()
	h.driver.Close()
}

// callController runs handle with the lock held.
func (h *Host) callController(request *wirev1.RouterMessage, handle func(now clock.Instant, reply *wirev1.ControllerMessage)) {
	h.options.Router.Call(request, func(reply *wirev1.ControllerMessage) {
		h.driver.Run(func(now clock.Instant) { handle(now, reply) })
	})
}
