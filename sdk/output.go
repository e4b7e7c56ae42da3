package sdk

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/client"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
	"github.com/wirrin-logistics/holdfast/internal/wire/netdial"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// directoryTimeout covers a silent name server and a slow path.
const directoryTimeout = 30 * time.Second

// observerTimeout bounds the delay of a login by a slow login observer.
const observerTimeout = time.Second

// socketRenewalInterval bounds how long a pending connect keeps a device from using a new address.
const socketRenewalInterval = 4 * time.Second

const closeFlushTimeout = time.Second

// A service view is the largest frame.
var connectionLimits = transport.Limits{MaxFrameSize: 16 << 20, MaxQueueSize: 32 << 20}

// output is the client.Output of a Client. That interface's methods run with the lock held.
type output struct{ *Client }

func (o output) Connect(attachment *client.Attachment, timeout time.Duration) {
	go func() {
		if err := o.connectRouter(attachment, timeout); err != nil {
			o.reportDisconnect(attachment, err)
		}
	}()
}

// connectRouter does the steps of client.Output.Connect, and leaves the frames to another goroutine.
func (c *Client) connectRouter(attachment *client.Attachment, timeout time.Duration) error {
	router := attachment.Router()
	socket, roundTrip, err := netdial.DialRenewing(c.lifetime, c.options.network.Dial, router.Address, timeout, socketRenewalInterval)
	if err != nil {
		return err
	}
	c.driver.Run(func(now clock.Instant) { timeout = c.machine.HandleReachable(now, attachment, roundTrip) })
	if timeout == 0 {
		roundTrip = netdial.CloseTimed(c.lifetime, socket, 2*roundTrip)
		c.driver.Run(func(clock.Instant) { c.machine.HandleCloseRoundTrip(attachment, roundTrip) })
		return nil
	}
	ctx, cancel := context.WithTimeout(c.lifetime, timeout)
	defer cancel()
	secured, err := transport.StartTLS(ctx, socket, router.Address, c.machine.Credentials().ClientTLS(protocol.Edge, pki.RoleRouter))
	if err != nil {
		return err
	}
	// No window bounds datagrams, so their queue gets the share of the memory limit that one buffer has.
	limits := connectionLimits
	limits.MaxDatagramQueueSize = int(min(c.options.MemoryLimit/4, int64(limits.MaxQueueSize)))
	conn := c.driver.NewConn(secured, limits)
	conn.EnableBulkDial(func(ctx context.Context) (*tls.Conn, error) {
		return transport.DialTLS(ctx, c.options.network, router.Address, c.machine.Credentials().ClientTLS(protocol.Bulk, pki.RoleRouter))
	})
	peer, err := pki.ReadPeer(secured.ConnectionState())
	if err != nil || peer.Name != router.Name {
		conn.Close()
		return cmp.Or(err, fmt.Errorf("the certificate names router %q", peer.Name))
	}
	c.connectionCount.Add(1)
	c.driver.Run(func(now clock.Instant) {
		c.machine.HandleConnected(now, attachment, ids.Router(peer.ID), routerConn{conn})
	})
	// A new goroutine does not inherit the handshake's large stack.
	go func() {
		defer c.connectionCount.Add(-1)
		defer c.routerPeers.Watch(secured.ConnectionState(), conn.Close)()
		c.reportDisconnect(attachment, conn.ReadFrames(func(frame transport.Frame) error {
			conn.RunAsReader(nil, func(now clock.Instant) {
				c.driver.RecordInput(conn.LastReceived())
				c.machine.HandleFrame(now, attachment, frame.Type, frame.Flags, frame.Payload)
			})
			return nil
		}))
	}()
	return nil
}

func (c *Client) reportDisconnect(attachment *client.Attachment, cause error) {
	c.driver.Run(func(now clock.Instant) { c.machine.HandleDisconnect(now, attachment, cause) })
}

// routerConn delivers its queued frames before it closes.
type routerConn struct{ *driver.Conn }

func (c routerConn) Close() { c.CloseAfterFlush(closeFlushTimeout) }

// FetchIDToken lets the observer see the previous login first, so that the source can replace a refused token.
func (o output) FetchIDToken() {
	observed := o.observed
	go func() {
		if observed != nil {
			select {
			case <-observed:
			case <-time.After(observerTimeout):
			}
		}
		idToken, err := o.options.idTokenSource(o.lifetime)
		o.driver.Run(func(now clock.Instant) { o.machine.HandleIDToken(now, idToken, err) })
	}()
}

func (o output) FetchDirectory(routers []string) {
	go func() {
		fetched, err := o.fetchDirectory(routers)
		o.driver.Run(func(now clock.Instant) { o.machine.HandleDirectory(now, fetched, err) })
	}()
}

func (c *Client) fetchDirectory(routers []string) (*pki.Credentials, error) {
	held := c.machine.Credentials()
	if len(held.Controllers) == 0 && c.options.controller == "" {
		return held, nil
	}
	if c.saver.ReadSavedRootID() != held.ReadRootID() {
		// A controller counts a presented root as saved, so it sees the unsaved one only after it has refused the saved one.
		saved := *held
		saved.Chain = c.saver.ReadSavedChain()
		if fetched, err := c.requestDirectory(&saved, routers); !errors.Is(err, apierror.Unauthenticated) {
			return fetched, err
		}
	}
	return c.requestDirectory(held, routers)
}

func (c *Client) requestDirectory(credentials *pki.Credentials, routers []string) (*pki.Credentials, error) {
	api, err := apiclient.New(credentials, apiclient.Options{Controller: c.options.controller, Network: c.options.network})
	if err != nil {
		return nil, err
	}
	defer api.Close()
	ctx, cancel := context.WithTimeout(c.lifetime, directoryTimeout)
	defer cancel()
	return api.RefreshDirectory(ctx, routers...)
}

func (o output) SaveCredentials(credentials *pki.Credentials) {
	o.routerPeers.SetRoots(credentials.Roots)
	o.saver.Save(credentials)
}

// ReportLogin calls the observer for one login after another.
func (o output) ReportLogin(elapsed time.Duration, reply *wirev1.LoginReply, err error) {
	if o.options.loginObserver == nil {
		return
	}
	login := Login{Elapsed: elapsed, Err: err}
	if err == nil {
		login = Login{Elapsed: elapsed, Token: reply.Token, Lifetime: time.Duration(reply.LifetimeMs) * time.Millisecond, Index: reply.Index}
	}
	previous := o.observed
	observed := make(chan struct{})
	o.observed = observed
	go func() {
		defer close(observed)
		if previous != nil {
			<-previous
		}
		o.options.loginObserver(login)
	}()
}
