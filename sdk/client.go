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
	"fmt"
	"log/slog"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/device"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// Client is one identity's attachment to the network. It is safe for
// concurrent use. While idle it has one goroutine for each router connection.
type Client struct{ device *device.Client }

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
// connects on first use, and saves renewed certificates to the same file.
func Open(ctx context.Context, identityFile string, options ...Option) (*Client, error) {
	if err := ctx.Err(); err != nil {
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
	settings := clientOptions{IdentityFile: identityFile, Network: transport.TCP{}, Logger: slog.New(slog.DiscardHandler)}
	for _, option := range options {
		option(&settings)
	}
	return &Client{device.NewClient(credentials, device.Options(settings))}, nil
}

// Name returns the identity's name.
func (c *Client) Name() string { return c.device.Credentials().Name }

// Connect returns once the client has a router connection and a session. Other
// methods do this on demand.
func (c *Client) Connect(ctx context.Context) error {
	return c.device.Await(ctx, func(now clock.Instant, machine *device.Machine, done func(error)) device.Cancel {
		return machine.Connect(now, done)
	})
}

// Reauthenticate discards the session and returns once it has a new one. Open
// connections are unaffected, and concurrent dials wait for that one login.
func (c *Client) Reauthenticate(ctx context.Context) error {
	return c.device.Await(ctx, func(now clock.Instant, machine *device.Machine, done func(error)) device.Cancel {
		return machine.Reauthenticate(now, done)
	})
}

// Roam makes the named router the client's ingress, and moves the dialed
// connections to it in the background without losing data.
func (c *Client) Roam(ctx context.Context, routerName string) error {
	return c.device.Await(ctx, func(now clock.Instant, machine *device.Machine, done func(error)) device.Cancel {
		return machine.Roam(now, routerName, done)
	})
}

// Router returns the name of the router that new connections enter through,
// or "" while the client is not connected.
func (c *Client) Router() (name string) {
	c.device.Run(func(_ clock.Instant, machine *device.Machine) { name = machine.Router() })
	return name
}

// RouterAddresses returns the HOST:PORT of every router and controller that the client may connect to.
func (c *Client) RouterAddresses() []string {
	credentials := c.device.Credentials()
	addresses := slices.Clone(credentials.Controllers)
	if controller := c.device.Controller(); controller != "" {
		addresses = append(addresses, controller)
	}
	for _, router := range credentials.Routers {
		addresses = append(addresses, router.Address)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// Stats returns the counters.
func (c *Client) Stats() (stats Stats) {
	c.device.Run(func(_ clock.Instant, machine *device.Machine) { stats = Stats(machine.Stats()) })
	return stats
}

// Close resets the open connections, closes the listeners and disconnects. It
// does not wait for the network. Use Shutdown to deliver what closed connections have queued.
func (c *Client) Close() error {
	c.device.Close()
	return nil
}

// Shutdown waits until the peers have acknowledged the data of every closed
// connection, or until ctx ends, and then calls Close. It also reports the
// closed connections that are reset while it waits.
func (c *Client) Shutdown(ctx context.Context) error { return c.device.Shutdown(ctx) }
