// Package router wires a router together: control connections, links, circuit
// tables, device connections and hosted terminators.
package router

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/router/control"
	"github.com/wirrin-logistics/holdfast/internal/router/driver"
	"github.com/wirrin-logistics/holdfast/internal/router/edge"
	"github.com/wirrin-logistics/holdfast/internal/router/hosting"
	"github.com/wirrin-logistics/holdfast/internal/router/link"
	"github.com/wirrin-logistics/holdfast/internal/router/ownership"
	"github.com/wirrin-logistics/holdfast/internal/router/route"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const tickInterval = 100 * time.Millisecond

// Options configures a router. Credentials and ListenAddress are required.
type Options struct {
	Credentials *pki.Credentials
	// CredentialsFile, if set, is where renewed credentials are saved.
	CredentialsFile string
	ListenAddress   string
	// AdvertiseAddress defaults to the listener's address.
	AdvertiseAddress string
	// DataDirectory, if set, keeps the router's state across restarts.
	DataDirectory string
	Network       wire.Network
	Clock         clock.Clock
	Logger        *slog.Logger
	Observer      ownership.Observer
}

// Stats is a router's current state.
type Stats struct {
	IngressCircuits  int
	EgressCircuits   int
	LinksUp          int
	ControllersReady int
	Devices          int
	ForwardedFrames  uint64
}

// Router is a running router.
type Router struct {
	address  string
	listener net.Listener
	stop     context.CancelFunc
	workers  sync.WaitGroup

	credentials *credentialStore
	state       *control.StateStore
	pool        *control.Pool
	links       *link.Manager
	circuits    *driver.Driver
	devices     *edge.Server
	host        *hosting.Host
}

// Start listens and connects in the background. It needs no controller to be up.
func Start(options Options) (*Router, error) {
	credentials := options.Credentials
	if credentials.Role != pki.RoleRouter {
		return nil, fmt.Errorf("credentials of %q have role %q, expected %q", credentials.Name, credentials.Role, pki.RoleRouter)
	}
	network := cmp.Or[wire.Network](options.Network, wire.TCP{})
	logger := cmp.Or(options.Logger, slog.Default()).With("router_id", credentials.ID)
	state, err := control.LoadStateStore(options.DataDirectory, credentials)
	if err != nil {
		return nil, err
	}
	listener, err := network.Listen(options.ListenAddress)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	incarnation := ids.Incarnation(rand.Uint64() | 1)
	r := &Router{address: cmp.Or(options.AdvertiseAddress, listener.Addr().String()), listener: listener, stop: stop, state: state}
	r.credentials = newCredentialStore(credentials, options.CredentialsFile, logger)
	r.pool = control.NewPool(ctx, control.Options{
		Incarnation: incarnation, Address: r.address, Network: network, Clock: cmp.Or[clock.Clock](options.Clock, clock.System{}),
		Credentials: r.credentials.Credentials, State: state, Handler: handler{r}, Logger: logger,
	})
	r.links = link.NewManager(ctx, link.Options{
		Self: ids.Router(credentials.ID), Incarnation: incarnation, Network: network,
		Credentials: r.credentials.Credentials, Handler: handler{r}, Logger: logger,
	})
	r.circuits = driver.New(ctx, driver.Options{
		Credentials: credentials, Incarnation: incarnation, Links: r.links, Pool: r.pool, State: state, Observer: options.Observer,
	})
	r.devices = edge.NewServer(r.pool, r.circuits)
	r.host = hosting.NewHost(ctx, r.circuits, network, logger)
	r.pool.Start()
	r.workers.Go(func() { state.SaveChanges(ctx, logger) })
	r.workers.Go(func() { wire.ServeTLS(listener, r.credentials.ServerTLS(), r.serveConnection) })
	r.workers.Go(func() { r.runTicks(ctx) })
	return r, nil
}

func (r *Router) serveConnection(conn *tls.Conn) {
	if conn.ConnectionState().NegotiatedProtocol == wire.ProtocolLink {
		r.links.Serve(conn)
	} else {
		r.devices.Serve(conn)
	}
}

func (r *Router) runTicks(ctx context.Context) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now := clock.ReadProcessClock()
		r.links.Tick(now)
		r.pool.Tick(now)
		r.circuits.Tick()
		r.devices.Tick(now)
		r.credentials.RenewIfDue(now, r.pool, r.state.Config())
	}
}

// Address returns the advertised address.
func (r *Router) Address() string { return r.address }

// Stats returns the current state.
func (r *Router) Stats() Stats {
	stats := Stats{
		LinksUp: r.links.CountUp(), ForwardedFrames: r.links.ForwardedCount(),
		ControllersReady: len(r.pool.ListControllers(clock.ReadProcessClock(), nil)), Devices: r.devices.Len(),
	}
	stats.IngressCircuits, stats.EgressCircuits = r.circuits.CountCircuits()
	return stats
}

// Close disconnects everything. Streams between SDKs resume through other routers.
func (r *Router) Close() error {
	defer r.credentials.saver.Close()
	r.stop()
	err := r.listener.Close()
	r.devices.Close()
	r.workers.Wait()
	return err
}

// handler passes the events of links and controllers to the other parts.
type handler struct{ *Router }

func (h handler) HandleFrame(path route.Path, body []byte) { h.circuits.HandleFrame(path, body) }

func (h handler) HandleLinkDown(failed route.Link) { h.circuits.HandleLinkDown(failed) }

func (h handler) HandleRevoke(controller ids.Controller, command *wirev1.Revoke) {
	h.circuits.HandleRevoke(controller, command)
}

func (h handler) ReportLinks(report *wirev1.LinkReport) { h.pool.Broadcast(newLinkMessage(report)) }

func (h handler) ReportPresence(controller ids.Controller) {
	h.links.ReportAll(func(report *wirev1.LinkReport) { h.pool.Send(controller, newLinkMessage(report), nil) })
	h.circuits.ReportPresence(controller)
}

func newLinkMessage(report *wirev1.LinkReport) *wirev1.RouterMessage {
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Links{Links: report}}
}

func (h handler) HandleConfig(config *wirev1.RouterConfig, isCurrent bool) {
	if !isCurrent {
		h.links.RecordAddresses(config)
		return
	}
	h.credentials.TrustRoots(config.Roots)
	h.links.Configure(config)
	h.host.Configure(config)
	h.devices.SetDraining(config.Draining)
}

func (h handler) NewHeartbeat() *wirev1.Heartbeat {
	ingressCount, egressCount := h.circuits.CountCircuits()
	return &wirev1.Heartbeat{CircuitCount: uint32(ingressCount + egressCount), DeviceCount: uint32(h.devices.Len())}
}
