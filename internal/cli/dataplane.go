package cli

import (
	"context"
	"net"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/relay"
	"github.com/wirrin-logistics/holdfast/internal/tunnel"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// This file adapts the SDK to packages tunnel and relay. Version 1 of the device protocol
// carries neither datagrams, destinations nor the ranges of services.

func newDialFunc(overlay *sdk.Client) tunnel.DialFunc {
	return func(ctx context.Context, network string, route address.Route) (net.Conn, error) {
		if network != address.TCP {
			return nil, apierror.New(apierror.InvalidArgument, "network=%s needs version 2 of the device protocol", network)
		}
		conn, err := overlay.Dial(ctx, route.Service)
		if err != nil {
			return nil, err
		}
		return conn, nil
	}
}

func watchServices(ctx context.Context, overlay *sdk.Client) <-chan sdk.View {
	views := make(chan sdk.View)
	go func() {
		defer close(views)
		for index := uint64(0); ctx.Err() == nil; {
			if view, err := overlay.Services(ctx); err == nil && view.Index != index {
				index = view.Index
				views <- view
			}
			select {
			case <-ctx.Done():
			case <-time.After(time.Second):
			}
		}
	}()
	return views
}

func getRanges(sdk.Service) (addresses, ports []string) { return nil, nil }

func getListenerRanges(*sdk.Listener) (addresses, ports []string) { return nil, nil }

func listenManually(ctx context.Context, overlay *sdk.Client, service, instance string) (*sdk.Listener, error) {
	return overlay.Listen(ctx, service, sdk.WithInstance(instance))
}

type hostListener struct{ *sdk.Listener }

func (l hostListener) Accept() (relay.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return acceptedConn{conn.(*sdk.Conn)}, nil
}

type acceptedConn struct{ *sdk.Conn }

func (acceptedConn) Network() string          { return address.TCP }
func (acceptedConn) Destination() string      { return "" }
func (acceptedConn) PeerAttributes() []string { return nil }
func (acceptedConn) Confirm() error           { return nil }
func (c acceptedConn) Reject(error) error     { return c.Abort() }
func (acceptedConn) Done() <-chan struct{}    { return nil }
