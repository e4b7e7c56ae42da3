// Package router runs a router's state machine, node.Node, on sockets and timers.
package router

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/relay"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/router/hosting"
	"github.com/wirrin-logistics/holdfast/internal/router/ingress"
	"github.com/wirrin-logistics/holdfast/internal/router/machine"
	"github.com/wirrin-logistics/holdfast/internal/router/node"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Options configures a router. Credentials and ListenAddress are required.
type Options struct {
	Credentials *pki.Credentials
	// CredentialsFile, if set, is where renewed credentials are saved.
	CredentialsFile string
	ListenAddress   string
	// AdvertiseAddress defaults to the listener's address.
	AdvertiseAddress string
	// HasAutomaticAddress replaces AdvertiseAddress, for each control connection, with that connection's local address and the listener's port.
	HasAutomaticAddress bool
	// DataDirectory, if set, keeps the router's state across restarts.
	DataDirectory string
	// DisableTicketCache makes every open wait for a controller. It saves the cache's memory and
	// prefetches, and costs a controller's round trip on each connect and every connect while no
	// controller answers. Use it only to diagnose the cache. See journal/ticket-cache.md.
	DisableTicketCache bool
	// LinkKeyLifetime bounds the age of the TLS keys of a link that this router dials. The default is a day.
	LinkKeyLifetime time.Duration
	Network         transport.Network
	Clock           clock.Clock
	Logger          *slog.Logger
	Observer        ingress.Observer
}

// Stats is a router's current state.
type Stats struct {
	ingress.Stats
	// EgressAccesses counts the recent (identity, listener, ingress) triples. An egress holds no circuits.
	EgressAccesses   int
	Terminators      int
	LinksUp          int
	ControllersReady int
	Devices          int
	ForwardedFrames  uint64
	// FeedIndex is the log index of the router's replica of the policy feed, or 0.
	FeedIndex uint64
	node.Usage
}

// Router is a running router.
type Router struct {
	address         string
	listener        net.Listener
	network         transport.Network
	logger          *slog.Logger
	linkKeyLifetime time.Duration
	// ctx ends when the router closes.
	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	// serverTLS follows credentials, which saver writes.
	credentials  atomic.Pointer[pki.Credentials]
	serverTLS    atomic.Pointer[tls.Config]
	bulkAcceptor transport.BulkAcceptor
	saver        *pki.Saver
	peers        pki.PeerMonitor
	hosted       *hosting.Host

	// The readers of devices wait for the lock in two groups: with a host's frame, and with any other. Each group has the share
	// of one link or controller, whose reader carries the answers to all devices and would otherwise have the share of one.
	clientReaders, hostReaders *driver.ReaderGroup
	// deviceSlots does the same for the processors.
	deviceSlots transport.ReadSlots

	// driver guards node and the fields below.
	driver *driver.Driver
	node   *node.Node
	// memberAddresses are those of the controllers in the current configuration.
	memberAddresses []string
	// hintedAddresses are the controllers' addresses that only neighbors have named, oldest first.
	hintedAddresses []string
	// controllerDialers holds the function that stops the connection loop of each address.
	controllerDialers map[string]context.CancelFunc
	linkDialers       map[ids.Router]*linkDialer
	// proxyStoppers holds the function that ends each neighbor's last connection to each controller through this router.
	proxyStoppers map[proxyKey]context.CancelFunc
	// rootsChanged is closed and replaced when the trusted roots change.
	rootsChanged chan struct{}
	// presented describes the certificate of each control connection.
	presented map[*controllers.Session]presentedCertificate
	// nextReplacementAt is the earliest time at which the next of them may be replaced.
	nextReplacementAt   clock.Instant
	hasAutomaticAddress bool
}

// Start listens and connects in the background. It needs no controller to be up.
func Start(options Options) (*Router, error) {
	credentials := options.Credentials
	if credentials.Role != pki.RoleRouter {
		return nil, fmt.Errorf("credentials of %q have role %q, expected %q", credentials.Name, credentials.Role, pki.RoleRouter)
	}
	state, err := controllers.LoadStateStore(options.DataDirectory, credentials)
	if err != nil {
		return nil, err
	}
	r := &Router{
		network: cmp.Or[transport.Network](options.Network, transport.TCP{}), logger: cmp.Or(options.Logger, slog.Default()).With("router_id", credentials.ID),
		linkKeyLifetime: cmp.Or(options.LinkKeyLifetime, defaultLinkKeyLifetime), controllerDialers: map[string]context.CancelFunc{}, linkDialers: map[ids.Router]*linkDialer{},
		presented: map[*controllers.Session]presentedCertificate{}, rootsChanged: make(chan struct{}), proxyStoppers: map[proxyKey]context.CancelFunc{},
	}
	if r.listener, err = r.network.Listen(options.ListenAddress); err != nil {
		return nil, err
	}
	r.ctx, r.stop = context.WithCancel(context.Background())
	r.address, r.hasAutomaticAddress = cmp.Or(options.AdvertiseAddress, r.listener.Addr().String()), options.HasAutomaticAddress
	r.saver = pki.NewSaver(options.CredentialsFile, credentials, r.logger)
	r.credentials.Store(credentials)
	r.peers.SetRoots(credentials.Roots)
	r.serverTLS.Store(credentials.ServerTLS(protocol.Edge, protocol.Link, protocol.Bulk, protocol.ControlProxy))
	machineClock := cmp.Or[clock.Clock](options.Clock, clock.System{})
	r.node = node.New(clock.ReadProcessClock(), node.Options{
		Settings: machine.Settings{
			Self: ids.Router(credentials.ID), Incarnation: ids.Incarnation(rand.Uint64() | 1), Name: credentials.Name, Address: r.address,
			ClusterID: credentials.ClusterID, ExchangeKey: credentials.ExchangeKey(), Clock: machineClock, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
			Logger: r.logger, DisableTicketCache: options.DisableTicketCache, DialRouter: r.dialDirectLink, DialProxy: r.dialProxy,
		},
		AfterInput: func(run func(clock.Instant)) { r.driver.AfterInput(run) }, State: state, Observer: options.Observer, HandleConfig: r.handleConfig,
		HandleControllerAddresses: r.recordHintedAddresses,
	})
	r.deviceSlots = transport.NewReadSlots()
	r.driver = driver.New(driver.Config{Timers: &r.node.Timers, BeforeTimers: r.node.RecordLateness, BeforeUnlock: r.node.Links.DeliverLocalFrames, ReadSlots: r.deviceSlots})
	r.clientReaders, r.hostReaders = driver.NewReaderGroup(), driver.NewReaderGroup()
	r.driver.UseKernelTimer()
	var portFile *relay.PortFile
	if options.DataDirectory != "" {
		portFile = relay.NewPortFile(filepath.Join(options.DataDirectory, "ports"), options.CredentialsFile, r.logger)
	}
	r.hosted = hosting.New(r.ctx, hosting.Options{
		Credentials: r.credentials.Load, Clock: machineClock, Network: options.Network, PortFile: portFile, Logger: r.logger,
		RunStep: r.runStep, Egress: r.node.Egress, CallController: r.node.Pool.Call,
	})
	r.workers.Go(r.hosted.Run)
	r.runStep(func(now clock.Instant) {
		r.node.Hosted = r.hosted
		r.handleConfig(state.Config(), true)
		r.sampleUsage(now)
		r.node.Pool.RunAtHeartbeat(func(clock.Instant) {
			summary, _ := r.node.Pool.Summarize()
			r.hosted.ObserveControllers(summary)
		})
		r.node.RunPeriodically(now, renewalCheckInterval, r.renewIfDue)
		r.node.RunPeriodically(now, replacementInterval, r.replaceOutdatedConnection)
	})
	r.workers.Go(func() { state.SaveChanges(r.ctx, r.driver, r.logger) })
	serverTLS := transport.LogVersionMismatches(&tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: r.admitHandshake}, r.logger)
	r.workers.Go(func() {
		transport.ServeTLS(transport.LogAcceptErrors(transport.KeepHeadroom(r.listener), r.logger), serverTLS, r.serveConnection)
	})
	return r, nil
}

// runStep runs one step of the node, unless the router has closed.
func (r *Router) runStep(step func(now clock.Instant)) {
	r.driver.Run(func(now clock.Instant) {
		if r.ctx.Err() == nil {
			step(now)
		}
	})
}

// handleConfig requires the lock.
func (r *Router) handleConfig(config *wirev1.RouterConfig, isCurrent bool) {
	if isCurrent {
		r.trustRoots(config)
		// A deleted router has no config. It keeps dialing, because a restore or a recovery may undo the deletion.
		if config != nil {
			r.saveControllerAddresses(config)
		}
		r.updateControllerDialers()
		r.hosted.Configure(config)
	}
	r.updateLinkDialers(config, isCurrent)
}

// Address returns the advertised address.
func (r *Router) Address() string { return r.address }

// Stats returns the current state.
func (r *Router) Stats() Stats {
	r.driver.Lock()
	defer r.driver.Unlock()
	return Stats{
		Stats: r.node.Ingress.Stats(), EgressAccesses: r.node.Egress.AccessCount(), Terminators: r.node.Egress.TerminatorCount(),
		LinksUp: len(r.node.Links.ListUp()), ForwardedFrames: r.node.Links.ForwardedCount(), FeedIndex: r.node.Pool.Feed.Index(),
		ControllersReady: r.node.Pool.CountResponsive(), Devices: r.node.Devices.Len(), Usage: r.node.Usage,
	}
}

// Close disconnects everything. Streams between SDKs continue through other routers.
func (r *Router) Close() error {
	defer r.hosted.Relays.Abort()
	return r.leaveOverlay()
}

// leaveOverlay is Close that keeps the connections to the targets of hosted terminators.
func (r *Router) leaveOverlay() error {
	r.stop()
	err := r.listener.Close()
	// A step that started before stop may still add a worker.
	r.driver.Close()
	r.workers.Wait()
	r.saver.Close()
	return err
}
