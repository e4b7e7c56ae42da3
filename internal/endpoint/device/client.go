package device

import (
	"context"
	crand "crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

const (
	// directoryTimeout covers a silent name server and a slow path.
	directoryTimeout     = 30 * time.Second
	shutdownPollInterval = 5 * time.Millisecond
)

// Options configures a Client.
type Options struct {
	// IdentityFile, if set, is where Credentials came from and where changes are saved.
	IdentityFile string
	// Routers is as in Config. Controller, if set, is the only one to ask for the directory.
	Routers    []string
	Controller string
	Network    transport.Dialer
	Logger     *slog.Logger
	// IDTokenSource and OnLogin may be nil. They are called without the lock.
	IDTokenSource func(context.Context) (string, error)
	OnLogin       func(Login)
	// MemoryLimit is as in endpoint.Config.
	MemoryLimit int64
	// IngressCheckInterval is as in Config.
	IngressCheckInterval time.Duration
}

// Client runs a Machine on real sockets and in real time. While idle it has one
// timer, and a goroutine for each router. It is safe for concurrent use.
type Client struct {
	options Options
	// driver is the lock of machine and observed.
	driver  *endpoint.Driver
	machine *Machine
	saver   *pki.Saver
	// lifetime ends with Close, and bounds all background work.
	lifetime context.Context
	cancel   context.CancelFunc
	// observed is closed once OnLogin has returned for every login so far. It is nil before the first.
	observed chan struct{}
}

// NewClient returns a Client that connects on first use.
func NewClient(credentials *pki.Credentials, options Options) *Client {
	c := &Client{options: options, driver: endpoint.NewDriver(), saver: pki.NewSaver(options.IdentityFile, credentials, options.Logger)}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	var seed [16]byte
	_, _ = crand.Read(seed[:])
	config := Config{
		Credentials: credentials, Routers: options.Routers, NeedsIDToken: options.IDTokenSource != nil, IsSaved: options.IdentityFile != "",
		Clock: clock.System{}, Timers: c.driver.Timers(), Logger: options.Logger, IngressCheckInterval: options.IngressCheckInterval,
		Random:   rand.New(rand.NewPCG(binary.BigEndian.Uint64(seed[:]), binary.BigEndian.Uint64(seed[8:]))),
		Endpoint: endpoint.Config{MemoryLimit: options.MemoryLimit, Offload: c.driver.Offload, AfterInput: c.driver.AfterInput},
	}
	if config.IsSaved {
		config.KnownIndex = apiclient.LoadIndex(options.IdentityFile, credentials.ClusterID)
	}
	c.machine = NewMachine(config, (*shellOutput)(c))
	return c
}

// Credentials returns the present credentials.
func (c *Client) Credentials() *pki.Credentials { return c.machine.Credentials() }

// Controller returns Options.Controller.
func (c *Client) Controller() string { return c.options.Controller }

// Driver returns the lock, for package endpoint's blocking types.
func (c *Client) Driver() *endpoint.Driver { return c.driver }

// Run calls function with the lock held.
func (c *Client) Run(function func(now clock.Instant, machine *Machine)) {
	c.driver.Lock()
	defer c.driver.Unlock()
	function(c.driver.Now(), c.machine)
}

// Await starts an operation with the lock held, and returns the error that it passes to done.
// If ctx ends first, the operation is canceled.
func (c *Client) Await(ctx context.Context, start func(now clock.Instant, machine *Machine, done func(error)) Cancel) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	type outcome struct {
		err      error
		observed chan struct{}
	}
	outcomes := make(chan outcome, 1)
	c.driver.Lock()
	cancel := start(c.driver.Now(), c.machine, func(err error) { outcomes <- outcome{err, c.observed} })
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
		c.Run(func(now clock.Instant, _ *Machine) { cancel(now, ctx.Err()) })
		return (<-outcomes).err
	}
}

// Done is closed by Close.
func (c *Client) Done() <-chan struct{} { return c.lifetime.Done() }

// Close is Machine.Close. It also saves the credentials if an earlier attempt has failed.
func (c *Client) Close() {
	c.Run(func(now clock.Instant, machine *Machine) { machine.Close(now) })
	c.cancel()
	c.driver.Close()
	c.saver.Close()
}

// Shutdown waits until no closed stream has unacknowledged data, or until ctx ends, and then calls Close.
func (c *Client) Shutdown(ctx context.Context) error {
	defer c.Close()
	ticker := time.NewTicker(shutdownPollInterval)
	defer ticker.Stop()
	for {
		var lingeringCount int
		var failure error
		c.Run(func(now clock.Instant, machine *Machine) {
			var failures []error
			lingeringCount, failures = machine.CheckShutdown(now)
			failure = errors.Join(failures...)
		})
		if lingeringCount == 0 {
			return failure
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return errors.Join(failure, fmt.Errorf("deliver the queued data of connection_count=%d: %w", lingeringCount, ctx.Err()))
		}
	}
}

// shellOutput is the Output of a Client's Machine. Its methods run with the lock held.
type shellOutput Client

func (o *shellOutput) Connect(attachment *Attachment, timeout time.Duration) {
	go (*Client)(o).connect(attachment, timeout)
}

func (o *shellOutput) FetchIDToken() {
	go func() {
		idToken, err := o.options.IDTokenSource(o.lifetime)
		(*Client)(o).Run(func(now clock.Instant, machine *Machine) { machine.HandleIDToken(now, idToken, err) })
	}()
}

func (o *shellOutput) FetchDirectory(routers []string) {
	go func() {
		fetched, err := (*Client)(o).fetchDirectory(routers)
		(*Client)(o).Run(func(now clock.Instant, machine *Machine) { machine.HandleDirectory(now, fetched, err) })
	}()
}

func (c *Client) fetchDirectory(routers []string) (*pki.Credentials, error) {
	held := c.Credentials()
	if len(held.Controllers) == 0 && c.options.Controller == "" {
		return held, nil
	}
	api, err := apiclient.New(held, apiclient.Options{Controller: c.options.Controller, Network: c.options.Network})
	if err != nil {
		return nil, err
	}
	defer api.Close()
	ctx, cancel := context.WithTimeout(c.lifetime, directoryTimeout)
	defer cancel()
	return api.RefreshDirectory(ctx, routers...)
}

func (o *shellOutput) SaveCredentials(credentials *pki.Credentials) { o.saver.Save(credentials) }

// ReportLogin calls OnLogin for one login after another.
func (o *shellOutput) ReportLogin(login Login) {
	if o.options.OnLogin == nil {
		return
	}
	previous := o.observed
	observed := make(chan struct{})
	o.observed = observed
	go func() {
		defer close(observed)
		if previous != nil {
			<-previous
		}
		o.options.OnLogin(login)
	}()
}
