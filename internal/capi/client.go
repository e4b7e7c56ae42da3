package capi

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/sdk"
)

// DialMode has the values of holdfast_dial_mode.
type DialMode int

// The modes.
const (
	DialStream DialMode = iota
	DialIdempotent
	DialDatagram
)

// DialRequest is the input of Dial. EarlyData is valid during the call only.
type DialRequest struct {
	// Host is empty unless Service is addressable.
	Service, Host, Destination string
	Mode                       DialMode
	EarlyData                  []byte
}

type client struct {
	*sdk.Client
	// drainingCount counts the abandoned connections that still deliver their queued data.
	drainingCount atomic.Int64
	// lossCount counts the connections whose reset has discarded data of a complete write. The SDK takes such an Abort for the application's.
	lossCount atomic.Int64
}

// Enroll is sdk.Enroll.
func (t *Table) Enroll(token, identityFile, name string, limit Limit) error {
	return t.runWithLimit(limit, func(ctx context.Context) error { return sdk.Enroll(ctx, token, identityFile, name) })
}

// Open returns a client. With no routers it uses all that are permitted.
func (t *Table) Open(identityFile string, routers []string) (Handle, error) {
	opened, err := sdk.Open(context.Background(), identityFile, sdk.WithRouters(routers...))
	if err != nil {
		return 0, err
	}
	return t.add(&client{Client: opened}, 0)
}

func (t *Table) callClient(handle Handle, limit Limit, call func(context.Context, *client) error) error {
	client, err := findObject[*client](t, handle, "client")
	if err != nil {
		return err
	}
	return t.runWithLimit(limit, func(ctx context.Context) error { return call(ctx, client) })
}

// ListServices returns the sorted names of what the client may dial.
func (t *Table) ListServices(handle Handle, limit Limit) (names []string, err error) {
	err = t.callClient(handle, limit, func(ctx context.Context, client *client) error {
		view, err := client.Services(ctx)
		for _, service := range view.Services {
			names = append(names, service.Name)
		}
		return err
	})
	return names, err
}

// Dial returns a connection.
func (t *Table) Dial(handle Handle, request DialRequest, limit Limit) (added Handle, err error) {
	err = t.callClient(handle, limit, func(ctx context.Context, client *client) error {
		conn, err := request.dial(ctx, client.Client)
		if err != nil {
			return err
		}
		if added, err = t.addConnection(conn, handle, client, len(request.EarlyData)); err != nil && len(request.EarlyData) > 0 {
			return fmt.Errorf("%w: %w", err, sdk.ErrOutcomeUnknown)
		}
		return err
	})
	return added, err
}

func (r DialRequest) dial(ctx context.Context, client *sdk.Client) (*sdk.Conn, error) {
	hasEarlyData, hasDestination := len(r.EarlyData) > 0, r.Destination != ""
	switch {
	case r.Mode < DialStream || r.Mode > DialDatagram:
		return nil, fmt.Errorf("%w: mode=%d is unknown", sdk.ErrInvalidArgument, r.Mode)
	case hasEarlyData && (r.Host+r.Destination != "" || r.Mode == DialDatagram):
		return nil, fmt.Errorf("%w: a flow of datagrams and a dial with a host or a destination take no early data", sdk.ErrInvalidArgument)
	case r.Host != "" && r.Mode == DialDatagram:
		return client.DialHostDestination(ctx, r.Service, r.Host, "udp", r.Destination)
	case r.Host != "" && hasDestination:
		return client.DialHostDestination(ctx, r.Service, r.Host, "tcp", r.Destination)
	case r.Host != "":
		return client.DialHost(ctx, r.Service, r.Host)
	case r.Mode == DialDatagram && hasDestination:
		return client.DialDestination(ctx, r.Service, "udp", r.Destination)
	case r.Mode == DialDatagram:
		return client.DialPacket(ctx, r.Service)
	case hasDestination:
		return client.DialDestination(ctx, r.Service, "tcp", r.Destination)
	case !hasEarlyData:
		return client.Dial(ctx, r.Service)
	case r.Mode == DialIdempotent:
		return client.DialIdempotent(ctx, r.Service, r.EarlyData)
	}
	return client.DialEarly(ctx, r.Service, r.EarlyData)
}
