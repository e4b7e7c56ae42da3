package sdk

import (
	"cmp"
	"context"
	"fmt"

	"github.com/wirrin-logistics/holdfast/internal/client"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// MaxEarlyDataSize bounds the earlyData of DialEarly and DialIdempotent.
const MaxEarlyDataSize = endpoint.MaxEarlyDataSize

// Dial returns a connection to service once one of its hosts has accepted it.
// ctx bounds the dial only.
func (c *Client) Dial(ctx context.Context, service string) (*Conn, error) {
	return c.DialEarly(ctx, service, nil)
}

// DialEarly is Dial and a Write of earlyData in one round trip. At most one
// host receives earlyData, at most once, whatever the routers do. If the error matches
// ErrOutcomeUnknown, a host may have received it. Otherwise none has.
// The error of a router's refusal may match both its own code and ErrOutcomeUnknown.
func (c *Client) DialEarly(ctx context.Context, service string, earlyData []byte) (*Conn, error) {
	return c.dial(ctx, client.DialRequest{Service: service, Network: endpoint.NetworkTCP, EarlyData: earlyData})
}

// DialIdempotent is DialEarly for a request that may be repeated. It tries other hosts and routers as
// Dial does, so several hosts may receive earlyData. The returned connection leads to one of them.
// If the dial fails after a host may have received earlyData, the error matches ErrOutcomeUnknown.
func (c *Client) DialIdempotent(ctx context.Context, service string, earlyData []byte) (*Conn, error) {
	return c.dial(ctx, client.DialRequest{Service: service, Network: endpoint.NetworkTCP, EarlyData: earlyData, IsIdempotent: true})
}

// DialHost is Dial for one host of an addressable service. host is the name of that host's identity, which the
// client verifies from end to end. The error matches ErrNoTerminator if the host is offline, and ErrNotFound if
// no identity with that name may host the service.
func (c *Client) DialHost(ctx context.Context, service, host string) (*Conn, error) {
	return c.dialHost(ctx, client.DialRequest{Service: service, Host: host, Network: endpoint.NetworkTCP})
}

// DialHostDestination is DialDestination for one host of an addressable service. destination is "" or ":PORT".
func (c *Client) DialHostDestination(ctx context.Context, service, host, network, destination string) (*Conn, error) {
	return c.dialHost(ctx, client.DialRequest{Service: service, Host: host, Network: network, Destination: destination, FailsOnRefusal: true})
}

func (c *Client) dialHost(ctx context.Context, request client.DialRequest) (*Conn, error) {
	if request.Host == "" {
		return nil, fmt.Errorf("dial %.1024q: %w: host is empty", request.Service, ErrInvalidArgument)
	}
	return c.dial(ctx, request)
}

// DialPacket returns a flow of datagrams to service. The Conn also implements net.PacketConn.
func (c *Client) DialPacket(ctx context.Context, service string) (*Conn, error) {
	return c.DialDestination(ctx, service, endpoint.NetworkUDP, "")
}

// DialDestination is Dial or DialPacket, as network is "tcp" or "udp", for one of the
// service's addresses. The host gets destination, such as HOST:PORT, from Conn.Destination.
// Unlike Dial, it returns ErrRejected as soon as every host has refused.
func (c *Client) DialDestination(ctx context.Context, service, network, destination string) (*Conn, error) {
	return c.dial(ctx, client.DialRequest{Service: service, Network: network, Destination: destination, FailsOnRefusal: true})
}

type routeKey struct{}

// WithOneRoute makes the dials under the returned context test the ingress's first route to the host, or its second.
// A dial otherwise tries both at once, so only the faster one is ever seen to work.
func WithOneRoute(ctx context.Context, isSecond bool) context.Context {
	route := protocol.RouteFirst
	if isSecond {
		route = protocol.RouteSecond
	}
	return context.WithValue(ctx, routeKey{}, &route)
}

func (c *Client) dial(ctx context.Context, request client.DialRequest) (*Conn, error) {
	request.OnlyRoute, _ = ctx.Value(routeKey{}).(*protocol.Route)
	var conn *Conn
	// unqueued is the early data that the open did not carry.
	var unqueued []byte
	err := c.await(ctx, func(now clock.Instant, done func(error)) client.Cancel {
		return c.machine.Dial(now, request, func(channel *client.Channel, err error) {
			if err == nil {
				conn = newConn(endpoint.NewConn(c.driver, channel.Stream()))
				conn.driver, conn.channel = c.driver, channel
				unqueued = request.EarlyData[channel.Stream().GetWrittenSize():]
			}
			done(err)
		})
	})
	if len(unqueued) > 0 {
		err = conn.finishEarlyData(ctx, unqueued)
	}
	if err != nil {
		return nil, fmt.Errorf("dial %.1024q: %w", request.Service, err)
	}
	return conn, nil
}

// finishEarlyData writes data, or else aborts the connection.
func (c *Conn) finishEarlyData(ctx context.Context, data []byte) error {
	cancelAbort := context.AfterFunc(ctx, func() { _ = c.Abort() })
	_, err := c.Write(data)
	if cancelAbort() && err == nil {
		return nil
	}
	_ = c.Abort()
	return fmt.Errorf("%w: a host may have received part of the early data: %w", ErrOutcomeUnknown, cmp.Or(ctx.Err(), err))
}
