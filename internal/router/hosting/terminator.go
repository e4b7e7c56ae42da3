package hosting

import (
	"context"
	"fmt"
	"math"
	"net"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/relay"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// terminator is one HostedTerminator's listener and target.
type terminator struct {
	host *Host
	// config never changes. The listener holds the current addresses and ports.
	config   *wirev1.HostedTerminator
	listener *endpoint.Listener
	// index is that of the first configuration that has listed the terminator. The egress ends its streams if a later state lacks it.
	index   uint64
	backend *relay.Backend
	// ctx ends when the terminator is removed, and with it the health checks.
	ctx    context.Context
	cancel context.CancelFunc
	// flowContext bounds the terminator's UDP flows.
	flowContext context.Context
	cancelFlows context.CancelFunc
}

func (h *Host) startTerminator(now clock.Instant, config *wirev1.HostedTerminator) error {
	t := &terminator{host: h, config: config, index: h.configured.GetIndex()}
	var err error
	t.backend, err = relay.NewBackend(relay.Options{
		Service:        config.ServiceName,
		Target:         config.Target,
		Forward:        config.Forward,
		GetRanges:      t.getRanges,
		ProxyProtocol:  config.ProxyProtocol,
		HealthInterval: relay.DefaultHealthInterval,
		Logger:         h.options.Logger,
		PortFile:       h.options.PortFile,
		Dial:           adaptNetwork(h.options.Network),
	})
	if err != nil {
		return err
	}
	t.flowContext, t.cancelFlows = context.WithCancel(h.Relays.ctx)
	t.listener = h.endpoint.Listen(endpoint.ListenerConfig{Service: config.ServiceName, Output: t, Accept: t.serveStream})
	t.listener.SetRouters(now, []ids.Router{ids.Router(h.options.Credentials().ID)})
	t.adoptRanges(config)
	t.enableListener()
	h.terminators = append(h.terminators, t)
	t.ctx, t.cancel = context.WithCancel(h.ctx)
	go t.backend.WatchHealth(t.ctx, t.announceHealth)
	return nil
}

// adaptNetwork returns relay.Options.Dial, which is nil for the operating system's sockets.
func adaptNetwork(network transport.Network) func(context.Context, string, string) (net.Conn, error) {
	if _, isReal := network.(transport.TCP); isReal || network == nil {
		return nil
	}
	return func(ctx context.Context, networkName, address string) (net.Conn, error) {
		if networkName != endpoint.NetworkTCP {
			return nil, fmt.Errorf("%T has no network=%s", network, networkName)
		}
		return network.Dial(ctx, address)
	}
}

func (t *terminator) getRanges() (addresses, ports []string) {
	t.host.driver.Lock()
	defer t.host.driver.Unlock()
	return t.listener.Ranges()
}

// adoptRanges takes the addresses and ports of a configuration. They need no expiry: the router
// admits an open only with an unexpired ticket's pass, and that ticket's statement precedes it.
func (t *terminator) adoptRanges(config *wirev1.HostedTerminator) {
	t.listener.AdoptRanges(&wirev1.ServiceStatement{
		Index: t.host.configured.GetIndex(), ExpiryMs: math.MaxInt64 / 2, Addresses: config.Addresses, Ports: config.Ports, ResumeTimeoutMs: config.ResumeTimeoutMs,
	})
}

func (t *terminator) hasSameService(other *wirev1.HostedTerminator) bool {
	return t.config.ServiceId == other.ServiceId
}

// hasOutdatedProxyProtocol reports whether other is this terminator after an edit of proxy_protocol.
func (t *terminator) hasOutdatedProxyProtocol(other *wirev1.HostedTerminator) bool {
	return t.config.Id == other.Id && t.config.ProxyProtocol != other.ProxyProtocol
}

// hasSameTarget reports whether other differs at most in what adoptRanges takes.
func (t *terminator) hasSameTarget(other *wirev1.HostedTerminator) bool {
	if t.config.Id != other.Id {
		return false
	}
	config := t.config.CloneVT()
	config.Addresses = other.Addresses
	config.Ports = other.Ports
	config.ResumeTimeoutMs = other.ResumeTimeoutMs
	return config.EqualVT(other)
}

// enableListener lets the listener answer opens, once it can verify callers.
func (t *terminator) enableListener() {
	if t.host.endpoint.Trust().IsValid() {
		t.listener.SetServiceID(ids.Service(t.config.ServiceId))
	}
}

func (t *terminator) announceHealth(err error) {
	config := t.config
	if err != nil {
		t.host.options.Logger.Warn("target is unreachable, so its terminator is offline", "terminator", config.Name, "error", err)
	}
	t.host.driver.Lock()
	defer t.host.driver.Unlock()
	if t.ctx.Err() != nil {
		return
	}
	t.listener.SetRefusal(endpoint.NewHealthRefusal(config.ServiceName, err == nil))
	credentials := t.host.options.Credentials()
	presence := &wirev1.Presence{
		ServiceId:    config.ServiceId,
		Instance:     config.Name,
		Binding:      uint64(t.listener.Binding()),
		Online:       true,
		IsUnhealthy:  err != nil,
		HandshakeKey: t.listener.HandshakeKey(),
		Proof:        token.SignListener(credentials.Key, credentials.ClusterID, config.ServiceName, t.listener.Binding(), t.listener.HandshakeKey()),
		TerminatorId: config.Id,
		HostKey:      token.HashTarget(config.Target),
	}
	t.host.options.RunStep(func(now clock.Instant) {
		if err := t.host.options.Egress.Bind(now, t.host.uplink, config.ServiceName, presence, &wirev1.BindReply{Index: t.index}); err != nil {
			t.host.options.Logger.Error("a hosted terminator is not announced", "terminator", config.Name, "error", err)
		}
	})
}

func (t *terminator) serveStream(_ clock.Instant, incoming *endpoint.Stream) {
	conn := endpoint.NewConn(t.host.driver, incoming)
	relays := t.host.Relays
	relays.count.Add(1)
	ctx := relays.ctx
	if conn.Network() == endpoint.NetworkUDP {
		ctx = t.flowContext
	}
	go t.backend.Serve(ctx, conn, func(err error) {
		defer relays.count.Add(-1)
		defer conn.Close()
		if err != nil {
			relays.losses.RecordResult(err)
			t.host.options.Logger.Debug("connection ended", "terminator", t.config.Name, "identity", conn.PeerName(), "error", err)
		}
	})
}

// remove drains the terminator, so that its streams can still resume, and closes it after its last stream.
func (t *terminator) remove(now clock.Instant) {
	t.cancel()
	t.sendUnbind(false)
	t.listener.Drain(now)
}

// close resets the terminator's streams with cause, and forgets it.
func (t *terminator) close(now clock.Instant, cause error) {
	t.cancel()
	t.host.terminators = slices.DeleteFunc(t.host.terminators, func(other *terminator) bool { return other == t })
	t.listener.Close(now, cause)
	t.cancelFlows()
	t.sendUnbind(true)
}

func (t *terminator) sendUnbind(isFinished bool) {
	request := &wirev1.Unbind{Binding: uint64(t.listener.Binding()), IsDraining: !isFinished, IsFinished: isFinished}
	t.host.options.RunStep(func(now clock.Instant) { t.host.options.Egress.Unbind(now, t.host.uplink, request) })
}

// SendRouted implements endpoint.ListenerOutput.
func (t *terminator) SendRouted(_ ids.Router, _ protocol.Flow, flags protocol.Flags, header, body []byte) {
	frame := slices.Concat(header, body)
	t.host.options.RunStep(func(now clock.Instant) { t.host.options.Egress.HandleHostFrame(now, t.host.uplink, flags, frame) })
}

// RequestPath implements endpoint.ListenerOutput.
func (t *terminator) RequestPath(_ ids.Router, request *wirev1.PathRequest) {
	t.host.callController(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Path{Path: request}}, func(now clock.Instant, reply *wirev1.ControllerMessage) {
		t.listener.HandlePathReply(now, reply.GetPath())
	})
}

// HandleDrained implements endpoint.ListenerOutput.
func (t *terminator) HandleDrained(now clock.Instant) { t.close(now, net.ErrClosed) }

// LacksLeasedController implements endpoint.ListenerOutput.
func (t *terminator) LacksLeasedController() bool {
	return !protocol.HasLeasedController(t.host.summary)
}
