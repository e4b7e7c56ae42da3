// Package sdk connects a device to the services of a Holdfast network, and
// hosts services on it.
//
// A Client logs in, refreshes its session, renews its certificate, reconnects
// and rebinds by itself. Its connections are encrypted from end to end and
// survive the loss of a router. It never reads the wall clock. Every blocking
// method retries transient errors until its context ends.
package sdk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/client"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

const shutdownPollInterval = 5 * time.Millisecond

// Client is one identity's attachment to the network. It is safe for
// concurrent use. While idle it has one goroutine for each router connection.
type Client struct {
	options clientOptions
	// identityFile is empty for a Client from New.
	identityFile string
	// driver is the lock of machine, observed, watchers and deliveredIndex.
	driver      *driver.Driver
	machine     *client.Machine
	saver       *pki.Saver
	checkpoints checkpointDirectory
	routerPeers pki.PeerMonitor
	// lifetime ends with Close, and bounds all background work.
	lifetime context.Context
	cancel   context.CancelFunc
	// observed is closed once the login observer has returned for every login so far. It is nil before the first.
	observed chan struct{}
	// watchers holds the channels of WatchServices. deliveredIndex is the greatest index of a view that was handed out.
	watchers       []viewChannel
	deliveredIndex uint64
	// connectionCount counts the router connections whose sockets are open.
	connectionCount atomic.Int32
}

// Stats counts what a Client has attempted, retries included.
type Stats struct {
	// DialAttempts counts the circuits requested, for new streams and for resumed ones.
	DialAttempts uint64
	// Resolves counts the requests for a service's listeners.
	Resolves uint64
	// ConnectionAttempts counts the TCP connections started toward routers.
	ConnectionAttempts uint64
	// IngressChanges counts how often one ingress has replaced another.
	IngressChanges uint64
}

// Open returns a Client for the identity file that `holdfast enroll` wrote. It
// connects on first use, and saves renewed certificates to the same file, also after a change of the working directory.
func Open(ctx context.Context, identityFile string, options ...Option) (*Client, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	identityFile, err := resolveIdentityPath(identityFile)
	if err != nil {
		return nil, err
	}
	credentials, err := pki.LoadCredentials(identityFile)
	if err != nil {
		return nil, err
	}
	return newClient(credentials, identityFile, options)
}

// New is Open for the content of an identity file, such as one from a key store.
// A renewed certificate and new addresses then last only as long as the Client.
func New(identity []byte, options ...Option) (*Client, error) {
	credentials, err := pki.ParseCredentials(identity)
	if err != nil {
		return nil, fmt.Errorf("%w: identity: %w", ErrInvalidArgument, err)
	}
	return newClient(credentials, "", options)
}

func newClient(credentials *pki.Credentials, identityFile string, options []Option) (*Client, error) {
	if credentials.Role != pki.RoleIdentity {
		return nil, fmt.Errorf("%w: %s has role=%s, expected %s", ErrInvalidArgument, cmp.Or(identityFile, credentials.Name), credentials.Role, pki.RoleIdentity)
	}
	c := &Client{identityFile: identityFile, driver: driver.New(driver.Config{IsEndpoint: true}), options: clientOptions{network: transport.TCP{}}}
	c.options.Config = client.Config{
		IsSaved: identityFile != "", Logger: slog.New(slog.DiscardHandler),
		Config: endpoint.Config{
			Clock: clock.System{}, Timers: c.driver.Timers(), Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
			Offload: c.driver.Offload, AfterInput: c.driver.AfterInput,
		},
	}
	for _, option := range options {
		option(&c.options)
	}
	config := c.options.Config
	config.NeedsIDToken = c.options.idTokenSource != nil
	if config.IsSaved {
		config.KnownIndex, config.IsIndexLost = apiclient.LoadIndex(identityFile, credentials.ClusterID)
	}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.saver = pki.NewSaver(identityFile, credentials, config.Logger)
	c.checkpoints.path, c.checkpoints.logger = identityFile+".listeners", config.Logger
	c.checkpoints.deriveKey = func() []byte { return c.machine.Credentials().CheckpointKey() }
	config.ReadSavedRootID = c.saver.ReadSavedRootID
	config.ReportFailure = func(err error) { go c.adoptReplacedKey(c.machine.Credentials(), err) }
	c.machine = client.NewMachine(credentials, config, output{c})
	context.AfterFunc(c.lifetime, clock.WatchWakes(func(sleepDuration time.Duration) {
		c.driver.Run(func(now clock.Instant) { c.machine.HandleWake(now, sleepDuration) })
	}))
	return c, nil
}

// await is runOperation, which it repeats with the key of a new enrollment after UNAUTHENTICATED.
// It never repeats an operation whose outcome is unknown.
func (c *Client) await(ctx context.Context, start func(now clock.Instant, done func(error)) client.Cancel) error {
	used := c.machine.Credentials()
	err := c.runOperation(ctx, start)
	if err != nil && c.adoptReplacedKey(used, err) && !errors.Is(err, ErrOutcomeUnknown) {
		return c.runOperation(ctx, start)
	}
	return err
}

// runOperation starts an operation with the lock held, and returns the error that it passes to done.
// If ctx ends first, the operation is canceled.
func (c *Client) runOperation(ctx context.Context, start func(now clock.Instant, done func(error)) client.Cancel) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	type outcome struct {
		err      error
		observed chan struct{}
	}
	outcomes := make(chan outcome, 1)
	c.driver.Lock()
	cancel := start(c.driver.Now(), func(err error) { outcomes <- outcome{err, c.observed} })
	c.driver.Unlock()
	select {
	case result := <-outcomes:
		if result.observed != nil {
			select {
			case <-result.observed:
			case <-ctx.Done():
			}
		}
		return result.err
	case <-ctx.Done():
		c.driver.Run(func(now clock.Instant) { cancel(now, ctx.Err()) })
		return (<-outcomes).err
	}
}

// Name returns the identity's name.
func (c *Client) Name() string { return c.machine.Credentials().Name }

// Connect returns once the client has a router connection and a session. Other
// methods do this on demand.
func (c *Client) Connect(ctx context.Context) error { return c.await(ctx, c.machine.Connect) }

// Reauthenticate returns once the client has a new session. Open connections are unaffected, and concurrent
// dials wait for that one login. After a failure the old session stays, unless a controller has denied the login.
func (c *Client) Reauthenticate(ctx context.Context) error {
	return c.await(ctx, c.machine.Reauthenticate)
}

// Roam makes the named router the client's ingress, and moves the dialed
// connections to it in the background without losing data. Under WithRouters it must be one of those.
func (c *Client) Roam(ctx context.Context, routerName string) error {
	if allowed := c.options.Routers; len(allowed) > 0 && !slices.Contains(allowed, routerName) {
		return fmt.Errorf("%w: router=%q is not among those of WithRouters: %q", ErrInvalidArgument, routerName, allowed)
	}
	return c.await(ctx, func(now clock.Instant, done func(error)) client.Cancel {
		return c.machine.Roam(now, routerName, done)
	})
}

// Router returns the name of the router that new connections enter through,
// or "" while the client is not connected.
func (c *Client) Router() (name string) {
	c.driver.Run(func(clock.Instant) { name = c.machine.Router() })
	return name
}

// RouterAddresses returns the HOST:PORT of every router and controller that the client may connect to.
func (c *Client) RouterAddresses() []string {
	credentials := c.machine.Credentials()
	addresses := slices.Clone(credentials.Controllers)
	if c.options.controller != "" {
		addresses = append(addresses, c.options.controller)
	}
	for _, router := range credentials.Routers {
		addresses = append(addresses, router.Address)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// Stats returns the counters.
func (c *Client) Stats() (stats Stats) {
	c.driver.Run(func(clock.Instant) { stats = Stats(c.machine.Stats()) })
	return stats
}

// Close resets the open connections, closes the listeners and disconnects. It
// does not wait for the network. Use Shutdown to deliver what closed connections have queued.
func (c *Client) Close() error {
	c.driver.Run(c.machine.Close)
	c.cancel()
	c.driver.Close()
	c.saver.Close()
	c.checkpoints.close()
	return nil
}

// Shutdown closes each connection after whose data the application has called CloseWrite. It waits until the peers have
// confirmed the data of every closed connection, or until ctx ends, and then calls Close, which resets the open ones.
// It fails if any connection has ever ended with undelivered or unconfirmed data, as one does that was written to and is
// still open, unless the application aborted that connection or got its error from Read or Write.
// The error matches ErrOutcomeUnknown if such data may have been delivered after all.
func (c *Client) Shutdown(ctx context.Context) (err error) {
	var lingeringCount int
	c.driver.Run(c.machine.PrepareShutdown)
	pollUntil(ctx, func() bool {
		c.driver.Run(func(now clock.Instant) { lingeringCount, _ = c.machine.CheckShutdown(now) })
		return lingeringCount == 0
	})
	// One step keeps a blocked Read from taking the report of its connection's loss.
	c.driver.Run(func(now clock.Instant) {
		lingeringCount, _ = c.machine.CheckShutdown(now)
		c.machine.Close(now)
		_, err = c.machine.CheckShutdown(now)
	})
	if lingeringCount > 0 && ctx.Err() != nil {
		err = errors.Join(err, fmt.Errorf("deliver the queued data of connection_count=%d: %w: %w", lingeringCount, ErrOutcomeUnknown, ctx.Err()))
	}
	c.Close()
	// The peers still need the last acknowledgments and resets. Each connection ends within closeFlushTimeout.
	pollUntil(ctx, func() bool { return c.connectionCount.Load() == 0 })
	return err
}

// pollUntil returns when isDone or when ctx ends.
func pollUntil(ctx context.Context, isDone func() bool) {
	for !isDone() {
		select {
		case <-time.After(shutdownPollInterval):
		case <-ctx.Done():
			return
		}
	}
}
