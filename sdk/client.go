// Package sdk connects a device to the services of a Holdfast network, and
// hosts services on it.
//
// A Client talks to routers only. It logs in, refreshes its session, renews its
// certificate, reconnects and rebinds by itself, and its connections survive
// the loss of a router. It never reads the wall clock. Every blocking method
// retries transient errors until its context ends.
package sdk

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/stream"
	"github.com/wirrin-logistics/holdfast/internal/wire"
)

// Client is one identity's attachment to the network. It is safe for
// concurrent use. While idle it has one goroutine for each router connection.
type Client struct {
	options options
	saver   *pki.Saver
	// enrolledIndex is a log index at which the identity had its key, or 0.
	enrolledIndex uint64
	credentials   atomic.Pointer[pki.Credentials]
	// lifetime ends with Close, and bounds all background work.
	lifetime context.Context
	cancel   context.CancelFunc

	streamSession  uint64
	streamSequence atomic.Uint64

	directory directory
	pool      pool
	ingress   ingress
	session   session
	renewal   renewal

	// Lock order: a stream's lock, then mutex, then the lock of an Acceptor.
	mutex   sync.Mutex
	view    cachedView
	dialers map[*dialer]struct{}
	// listeners also holds closed ones that still have streams.
	listeners map[uint64]*Listener
}

// Open returns a Client for the identity file that `holdfast enroll` wrote. It
// connects on first use, and saves renewed certificates to the same file.
func Open(ctx context.Context, identityFile string, optionList ...Option) (*Client, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	credentials, err := pki.LoadCredentials(identityFile)
	if err != nil {
		return nil, err
	}
	if credentials.Role != pki.RoleIdentity {
		return nil, fmt.Errorf("%w: %s has role=%s, expected %s", ErrInvalidArgument, identityFile, credentials.Role, pki.RoleIdentity)
	}
	opened := New(credentials, optionList...)
	opened.saver = pki.NewSaver(identityFile, credentials, opened.options.logger)
	opened.enrolledIndex = apiclient.LoadIndex(identityFile, credentials.ClusterID)
	return opened, nil
}

// New is Open for the tools of this module that hold credentials in memory.
func New(credentials *pki.Credentials, optionList ...Option) *Client {
	client := &Client{
		options:       options{network: wire.TCP{}, logger: discardLogger},
		streamSession: generateID(),
		dialers:       map[*dialer]struct{}{},
		listeners:     map[uint64]*Listener{},
	}
	for _, option := range optionList {
		option(&client.options)
	}
	client.credentials.Store(credentials)
	client.lifetime, client.cancel = context.WithCancel(context.Background())
	client.directory.client, client.pool.client, client.ingress.client = client, client, client
	client.saver = pki.NewSaver("", credentials, client.options.logger)
	client.session.client, client.renewal.client = client, client
	return client
}

var discardLogger = slog.New(slog.DiscardHandler)

// generateID returns a random nonzero number.
func generateID() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:])
	return max(binary.BigEndian.Uint64(random[:]), 1)
}

// Name returns the identity's name.
func (c *Client) Name() string { return c.credentials.Load().Name }

// Connect returns once the client has a router connection and a session. Other
// methods do this on demand.
func (c *Client) Connect(ctx context.Context) error {
	return c.retry(ctx, func() error {
		if _, err := c.ingress.getConnection(ctx); err != nil {
			return err
		}
		_, err := c.session.getToken(ctx)
		return err
	})
}

// Close resets the open connections, closes the listeners and disconnects. It
// does not block. Use Shutdown to deliver what closed connections have queued.
func (c *Client) Close() error {
	defer c.saver.Close()
	c.cancel()
	c.mutex.Lock()
	listeners := slices.Collect(maps.Values(c.listeners))
	c.mutex.Unlock()
	for _, listener := range listeners {
		_ = listener.Close()
	}
	for _, conn := range c.listStreams() {
		conn.Fail(ErrClosed)
	}
	c.session.stopRefresh()
	c.pool.closeAll()
	return nil
}

// Shutdown waits until the peers have acknowledged the data of every closed
// connection, or until ctx ends, and then calls Close. It also reports the
// closed connections that are reset while it waits.
func (c *Client) Shutdown(ctx context.Context) error {
	defer c.Close()
	var failures []error
	for _, conn := range c.listStreams() {
		for conn.IsLingering() {
			if err := c.sleep(ctx, 5*time.Millisecond); err != nil {
				return fmt.Errorf("deliver queued data to %s: %w", conn.RemoteAddr(), err)
			}
		}
		if err := conn.CloseError(); err != nil {
			failures = append(failures, fmt.Errorf("deliver queued data to %s: %w", conn.RemoteAddr(), err))
		}
	}
	return errors.Join(failures...)
}

func (c *Client) listStreams() []*stream.Conn {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var streams []*stream.Conn
	for dialer := range c.dialers {
		streams = append(streams, dialer.stream)
	}
	for _, listener := range c.listeners {
		streams = append(streams, listener.acceptor.Streams()...)
	}
	return streams
}
