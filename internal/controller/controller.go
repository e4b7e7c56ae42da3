// Package controller assembles a controller from consensus, the store, the
// gateway and the API.
package controller

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/adminapi"
	"github.com/wirrin-logistics/holdfast/internal/controller/block"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/console"
	"github.com/wirrin-logistics/holdfast/internal/controller/conversion"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/metrics"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/nodeconfig"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// handoverTimeout bounds each of the two steps of Shutdown.
const handoverTimeout = 2 * time.Second

// Options configures Start. Only Config is required.
type Options struct {
	Config nodeconfig.Controller
	// Credentials is read from Config.CredentialsFile if nil.
	Credentials *pki.Credentials
	// Network carries everything but metrics and the local socket.
	Network transport.Network
	Clock   clock.Clock
	FS      vfs.FS
	Logger  *slog.Logger
}

// Controller is one running member of a cluster.
type Controller struct {
	options Options
	store   *store.Store
	node    *consensus.Node
	// gateway is nil until node has started.
	gateway      atomic.Pointer[routerapi.Gateway]
	recorder     *recorder
	writeAuditor *adminapi.WriteAuditor
	api          *adminapi.Server

	credentials atomic.Pointer[pki.Credentials]
	serverTLS   atomic.Pointer[tls.Config]
	saver       *pki.Saver
	routerPeers pki.PeerMonitor
	// savedCredentials is what the credentials file holds once saver has written it.
	// savedMutex guards it, and is taken before the locks of saver.
	savedCredentials *pki.Credentials
	savedMutex       sync.Mutex
	listener         net.Listener
	startup          *startup
	httpConns        *handoffListener
	apiServer        *http.Server
	// memberWithKey is the last version of this controller's object that had a usable signing key. It belongs to runSigningKeys.
	memberWithKey *apiv1.Controller
	// metricsAddress is empty if there is no metrics listener.
	metricsAddress string

	lifetime context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup
	// closers run in reverse order.
	closers   []func()
	closeOnce sync.Once
}

// Start returns once the controller answers every protocol. It may not be ready yet.
func Start(options Options) (*Controller, error) {
	options.Network = cmp.Or[transport.Network](options.Network, transport.TCP{IsDirect: true})
	options.Clock = cmp.Or[clock.Clock](options.Clock, clock.System{})
	options.FS = cmp.Or(options.FS, vfs.Default)
	options.Config.AdvertiseAddress = cmp.Or(options.Config.AdvertiseAddress, options.Config.ListenAddress)
	if options.Credentials == nil {
		var err error
		if options.Credentials, err = pki.LoadCredentials(options.Config.CredentialsFile); err != nil {
			return nil, err
		}
	}
	if options.Credentials.Issuer == nil {
		return nil, fmt.Errorf("credentials %q have role %q, expected %q", options.Credentials.Name, options.Credentials.Role, pki.RoleController)
	}
	options.Logger = cmp.Or(options.Logger, slog.Default()).With("controller", options.Credentials.Name)
	c := &Controller{options: options, store: store.New(), startup: newStartup()}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.writeAuditor = adminapi.NewWriteAuditor(c.store)
	c.credentials.Store(options.Credentials)
	c.savedCredentials = options.Credentials
	c.saver = pki.NewSaver(options.Config.CredentialsFile, options.Credentials, options.Logger)
	c.closers = append(c.closers, c.saver.Close)
	for _, step := range []func() error{c.startListener, c.startConsensus, c.startRecorder, c.startPresentedNames, c.startServices, c.finishStartup, c.startLocalSocket} {
		if err := step(); err != nil {
			c.Close()
			return nil, err
		}
	}
	c.workers.Go(c.runMaintenance)
	c.workers.Go(c.runSigningKeys)
	c.workers.Go(func() { c.logOutages(c.lifetime) })
	c.workers.Go(func() { c.api.Blocks.Run(c.lifetime) })
	options.Logger.Info("controller started", "address", c.Address(), "log_index", c.store.Current().Index())
	return c, nil
}

func (c *Controller) startConsensus() (err error) {
	c.node, err = consensus.Start(consensus.Options{
		DataDirectory: c.options.Config.DataDirectory, Credentials: c.options.Credentials, AdvertiseAddress: c.options.Config.AdvertiseAddress,
		StateMachine: c.store, Network: c.options.Network, Clock: c.options.Clock, FS: c.options.FS, Logger: c.options.Logger,
		MinPeerRevision: store.MinRevision, MaxRevision: store.MaxRevision, DeletesController: store.DeletesController,
		SaveMembership: c.saveRaftMembership,
		CheckHistory: func(history *consensus.History) error {
			c.writeAuditor.EndReplay()
			return conversion.CheckHistory(history, c.store.Current())
		},
		CheckReady: func() error { return conversion.CheckState(c.store.Current()) },
		QueryRouters: func(ctx context.Context) map[ids.Router]*wirev1.WitnessReport {
			if started := c.gateway.Load(); started != nil {
				return started.QueryWitnesses(ctx)
			}
			return nil
		},
	})
	if err == nil {
		c.closers = append(c.closers, c.node.Close)
	}
	return err
}

func (c *Controller) startServices() error {
	blocks, err := block.Load(block.Options{
		Credentials: c.options.Credentials, FS: c.options.FS, DataDirectory: c.options.Config.DataDirectory, Store: c.store,
		Clock: c.options.Clock, ReadStatus: c.node.Lease().Status, Share: c.shareBlocks, Logger: c.options.Logger,
		Commit: func(ctx context.Context, transaction *apiv1.Transaction) (*apiv1.ApplyResponse, error) {
			return c.api.Commit(ctx, transaction)
		},
	})
	if err != nil {
		return err
	}
	routers := routerapi.New(routerapi.Options{
		Credentials: c.options.Credentials, Store: c.store, Lease: blocks, Witness: c.node, Blocks: blockRelay{blocks},
		Observer: c.recorder, Audit: c.recorder.recordEvent, Logger: c.options.Logger,
		Incarnation: ids.Incarnation(rand.Uint64() | 1), ReadClock: clock.ReadProcessClock,
	})
	routers.Start()
	c.gateway.Store(routers)
	c.closers = append(c.closers, routers.Close)
	c.api = &adminapi.Server{
		AdvertiseAddress: c.options.Config.AdvertiseAddress, CheckCredentialsFile: c.checkCredentialsFile,
		ReadCredentials: c.credentials.Load, ReadSavedRootID: c.saver.ReadSavedRootID, Store: c.store, Node: c.node, Gateway: routers,
		Audit: c.recorder.audit, Devices: c.recorder.devices, History: &console.History{}, Mismatches: &adminapi.Mismatches{},
	}
	c.workers.Go(func() { c.api.History.Run(c.lifetime, c.node.Lease().Status, routers.Stats) })
	c.api.Blocks = blocks
	blocks.SetEnforcer(routers.SetBlocks)
	registry := metrics.New(metrics.Sources{Gateway: routers, Audit: c.recorder.audit, ReadStatus: c.api.BuildStatus, ReadView: c.api.ReadView, ReadCredentials: c.credentials.Load})
	c.api.ObserveRequest = registry.ObserveRequest
	return c.startMetricsListener(registry.NewHandler())
}

// blockRelay keeps the gateway from importing the block package, which uses the disk.
type blockRelay struct{ *block.Manager }

// AcceptBlock implements routerapi.BlockRelay. After an error the block is pending, and the router offers it again.
func (r blockRelay) AcceptBlock(relayed *apiv1.PendingBlock) (isPending bool) {
	settlement, _ := r.AcceptRelayed(relayed)
	return settlement == block.Pending
}

// Address returns the address of the TLS listener.
func (c *Controller) Address() string { return c.listener.Addr().String() }

// MetricsAddress returns the address of the metrics listener, or "".
func (c *Controller) MetricsAddress() string { return c.metricsAddress }

// Lease returns the controller's present condition.
func (c *Controller) Lease() lease.Status { return c.api.Blocks.Status() }

// Status returns the controller's view of the cluster.
func (c *Controller) Status() *apiv1.ClusterStatus { return c.api.BuildStatus() }

// Stats returns the counters of the routers' requests.
func (c *Controller) Stats() routerapi.Stats { return c.gateway.Load().Stats() }

// Done is closed when the controller can no longer serve, for example because a
// forced recovery has excluded it. The process should then exit with Err.
func (c *Controller) Done() <-chan struct{} { return c.node.Done() }

// Err returns the reason for Done.
func (c *Controller) Err() error { return c.node.Err() }

// Shutdown hands over leadership and finishes the API requests in flight, then
// closes the controller. Routers move its circuits to the others.
func (c *Controller) Shutdown() {
	if successor := selectSuccessor(c.Status()); successor != "" {
		ctx, cancel := context.WithTimeout(c.lifetime, handoverTimeout)
		defer cancel()
		if err := c.node.TransferLeader(ctx, successor); err != nil {
			c.options.Logger.Warn("cannot hand over leadership", "successor", successor, "error", err)
		}
	}
	ctx, cancel := context.WithTimeout(c.lifetime, handoverTimeout)
	defer cancel()
	_ = c.apiServer.Shutdown(ctx)
	c.Close()
}

// selectSuccessor returns the most up-to-date other voter, or "" if this
// controller does not lead. It ignores Ready, which lags for a member that has
// just restarted, as one has in a rolling restart.
func selectSuccessor(status *apiv1.ClusterStatus) string {
	candidates := slices.DeleteFunc(status.Members, func(member *apiv1.MemberStatus) bool {
		return member.Leader || !member.Voter || !member.Reachable || member.DiskStalled
	})
	if status.Leader != status.Controller || len(candidates) == 0 {
		return ""
	}
	return slices.MaxFunc(candidates, func(a, b *apiv1.MemberStatus) int { return cmp.Compare(a.Index, b.Index) }).Name
}

// Close stops the controller at once. It is idempotent.
func (c *Controller) Close() {
	c.closeOnce.Do(func() {
		c.cancel()
		for _, closer := range slices.Backward(c.closers) {
			closer()
		}
		c.workers.Wait()
	})
}
