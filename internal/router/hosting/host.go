// Package hosting ends streams inside the router, for the terminators that the
// configuration gives it, and connects each to its target.
package hosting

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/relay"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/router/egress"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxQueueSize bounds the frames that wait for a Host. Their streams' windows keep the queue far shorter.
	maxQueueSize = 64 << 20
	// minKeysRetryDelay is the first delay after a failed KeysRequest. The greatest is protocol.CloseTimeout.
	minKeysRetryDelay = 200 * time.Millisecond
)

// Egress serves a Host as it does one on a connection. *egress.Egress is one.
type Egress interface {
	Bind(now clock.Instant, host *egress.Host, serviceName string, presence *wirev1.Presence, grant *wirev1.BindReply) error
	Unbind(now clock.Instant, host *egress.Host, request *wirev1.Unbind)
	HandleHostFrame(now clock.Instant, host *egress.Host, flags protocol.Flags, frame []byte) bool
}

// Options holds a Host's dependencies.
type Options struct {
	Credentials func() *pki.Credentials
	Clock       clock.Clock
	// Network reaches the targets. If it is nil, the operating system's sockets do.
	Network transport.Network
	// PortFile may be nil.
	PortFile *relay.PortFile
	Logger   *slog.Logger
	// RunStep takes the router's lock, which Egress and CallController require.
	RunStep        func(step func(now clock.Instant))
	Egress         Egress
	CallController func(now clock.Instant, call controllers.Call)
}

// Host is an in-process device. It is safe for concurrent use, and its methods only queue events for Run.
type Host struct {
	Relays  *Relays
	ctx     context.Context
	options Options
	uplink  *egress.Host
	// checkpoint follows the endpoint's trust.
	checkpoint atomic.Pointer[wirev1.TrustCheckpoint]

	// queueMutex guards events, and queueSize, which is the bytes of their frames.
	queueMutex sync.Mutex
	events     []func(now clock.Instant)
	queueSize  int
	wake       chan struct{}

	// driver guards the fields below. Lock order: driver, the router's locks, queueMutex.
	driver   *driver.Driver
	endpoint *endpoint.Endpoint
	random   *rand.Rand
	// keysTimer runs requestKeys.
	keysTimer            clock.Timer
	keysBackoff          liveness.Backoff
	isKeysRequestPending bool
	// summary is the last argument of ObserveControllers.
	summary *wirev1.Welcome
	// configured is the last configuration. terminators also holds removed ones that still have streams.
	configured  *wirev1.RouterConfig
	terminators []*terminator
	// restoreTimer starts the terminators again that the router has withdrawn.
	restoreTimer clock.Timer
}

// New returns a Host with no terminators. ctx ends Run.
func New(ctx context.Context, options Options) *Host {
	h := &Host{Relays: newRelays(), ctx: ctx, options: options, wake: make(chan struct{}, 1), driver: driver.New(driver.Config{IsEndpoint: true})}
	h.uplink = egress.NewHost(h)
	h.random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	h.endpoint = endpoint.New(endpoint.Config{
		Credentials: options.Credentials,
		Clock:       options.Clock,
		Timers:      h.driver.Timers(),
		Random:      h.random,
		Offload:     h.driver.Offload,
		AfterInput:  h.driver.AfterInput,
		RefreshKeys: h.requestKeys,
		IsAckManual: true,
	})
	h.keysBackoff = liveness.Backoff{Min: minKeysRetryDelay, Max: protocol.CloseTimeout}
	h.keysTimer.Fire = h.requestKeys
	h.restoreTimer.Fire = h.applyConfiguration
	return h
}

// Run applies the events until the Host's context ends, and then resets every stream.
func (h *Host) Run() {
	defer h.driver.Close()
	for h.ctx.Err() == nil {
		select {
		case <-h.ctx.Done():
		case <-h.wake:
		}
		h.queueMutex.Lock()
		events := h.events
		h.events, h.queueSize = nil, 0
		h.queueMutex.Unlock()
		for _, event := range events {
			h.driver.Run(event)
		}
	}
	h.driver.Run(func(now clock.Instant) {
		for h.configured = nil; len(h.terminators) > 0; {
			h.terminators[0].close(now, net.ErrClosed)
		}
	})
}

// queueEvent drops a frame, whose size is positive, if the queue is full.
func (h *Host) queueEvent(size int, event func(now clock.Instant)) {
	h.queueMutex.Lock()
	defer h.queueMutex.Unlock()
	if size == 0 || h.queueSize < maxQueueSize {
		h.events = append(h.events, event)
		h.queueSize += size
	}
	if len(h.wake) == 0 {
		h.wake <- struct{}{}
	}
}

// Configure replaces the set of terminators. Streams of removed ones continue, unless the egress withdraws them. config is nil if the router has none.
func (h *Host) Configure(config *wirev1.RouterConfig) {
	h.queueEvent(0, func(now clock.Instant) {
		h.configured = config
		h.applyConfiguration(now)
	})
}

func (h *Host) applyConfiguration(now clock.Instant) {
	added := slices.Clone(h.configured.GetHosted())
	for _, existing := range slices.Clone(h.terminators) {
		// The streams of a terminator that an edit has replaced must follow the service's ranges too.
		if index := slices.IndexFunc(h.configured.GetHosted(), existing.hasSameService); index >= 0 {
			existing.adoptRanges(h.configured.Hosted[index])
		}
		// Each datagram has its own PROXY header, so an open flow would go on in the former format. Its client opens a new one.
		if slices.ContainsFunc(h.configured.GetHosted(), existing.hasOutdatedProxyProtocol) {
			existing.cancelFlows()
		}
		if existing.ctx.Err() != nil {
			continue
		}
		if index := slices.IndexFunc(added, existing.hasSameTarget); index >= 0 {
			added = slices.Delete(added, index, index+1)
		} else {
			existing.remove(now)
		}
	}
	for _, hosted := range added {
		if err := h.startTerminator(now, hosted); err != nil {
			h.options.Logger.Error("terminator is not hosted", "terminator", hosted.Name, "error", err)
		}
	}
	if !h.keysTimer.IsScheduled() {
		h.requestKeys(now)
	}
}

// Send implements protocol.Sender, for a FrameRouted.
func (h *Host) Send(_ protocol.Flow, _ protocol.FrameType, flags protocol.Flags, header, body []byte) {
	frame, receivedAt := slices.Concat(header, body), clock.ReadProcessClock()
	// The egress has encoded the header, so it is valid.
	h.queueEvent(len(frame), func(now clock.Instant) {
		h.driver.RecordInput(receivedAt)
		_ = h.endpoint.HandleRouted(now, flags, frame)
	})
}

// SendMessage implements protocol.Sender, for an EdgeMessage.
func (h *Host) SendMessage(_ protocol.Flow, _ protocol.Flags, message protocol.Message) {
	switch body := message.(*wirev1.EdgeMessage).Body.(type) {
	case *wirev1.EdgeMessage_LostRouters:
		h.queueEvent(0, func(now clock.Instant) { h.endpoint.HandleLostRouters(now, body.LostRouters) })
	case *wirev1.EdgeMessage_Unbound:
		h.queueEvent(0, func(now clock.Instant) { h.handleUnbound(now, body.Unbound) })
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

// callController runs handle with the lock held.
func (h *Host) callController(request *wirev1.RouterMessage, handle func(now clock.Instant, reply *wirev1.ControllerMessage)) {
	call := controllers.Call{Request: request, Finish: func(_ clock.Instant, reply *wirev1.ControllerMessage) {
		h.queueEvent(0, func(now clock.Instant) { handle(now, reply) })
	}}
	h.options.RunStep(func(now clock.Instant) { h.options.CallController(now, call) })
}

// ObserveControllers takes what the router tells its devices. It asks for the signing keys if summary announces newer ones.
func (h *Host) ObserveControllers(summary *wirev1.Welcome) {
	h.queueEvent(0, func(now clock.Instant) {
		if h.summary = summary; h.endpoint.Trust().IsBehind(summary.KeySet) {
			h.requestKeys(now)
		}
	})
}

// requestKeys keeps the endpoint's cluster time and signing keys current while the router hosts anything. Each answer schedules the next.
func (h *Host) requestKeys(clock.Instant) {
	if h.isKeysRequestPending || len(h.terminators) == 0 {
		return
	}
	h.isKeysRequestPending = true
	challenge := h.endpoint.Trust().NewChallenge()
	request := &wirev1.KeysRequest{Nonce: challenge.Nonce, KeySetHash: challenge.KeySetHash, MinIndex: h.summary.GetKeySet().GetIndex()}
	h.callController(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Keys{Keys: request}}, func(now clock.Instant, reply *wirev1.ControllerMessage) {
		h.isKeysRequestPending = false
		h.driver.Timers().Schedule(&h.keysTimer, now.Add(h.keysBackoff.Next(h.random)))
		if reply.GetKeys() == nil {
			return
		}
		if err := h.endpoint.Trust().AcceptKeys(challenge, reply.GetKeys()); err != nil {
			h.options.Logger.Warn("signing keys were not accepted", "error", err)
			return
		}
		h.keysBackoff.Reset()
		h.driver.Timers().Schedule(&h.keysTimer, now.Add(protocol.KeySetRefreshInterval))
		h.applyTrust()
	})
}

func (h *Host) applyTrust() {
	h.checkpoint.Store(h.endpoint.Trust().NewCheckpoint())
	for _, each := range h.terminators {
		each.enableListener()
	}
}

// ExportTrust returns the argument of a later start's RestoreTrust, or nil.
func (h *Host) ExportTrust() *wirev1.TrustCheckpoint { return h.checkpoint.Load() }

// RestoreTrust lets the terminators verify callers with no controller, if checkpoint is of this boot and has not expired.
func (h *Host) RestoreTrust(checkpoint *wirev1.TrustCheckpoint) {
	h.checkpoint.CompareAndSwap(nil, checkpoint)
	h.queueEvent(0, func(clock.Instant) {
		h.endpoint.Trust().Restore(checkpoint)
		h.applyTrust()
	})
}
