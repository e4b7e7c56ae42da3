package cli

import (
	"context"
	"net"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/relay"
	"github.com/wirrin-logistics/holdfast/internal/sdkhook"
	"github.com/wirrin-logistics/holdfast/internal/tunnel"
	"github.com/wirrin-logistics/holdfast/sdk"
)

var manualAckOption sdk.Option = sdkhook.SetManualAck

// newDialFunc adapts the SDK to package tunnel, which does not import it.
func newDialFunc(overlay *sdk.Client) tunnel.DialFunc {
	return func(ctx context.Context, network string, route address.Route) (net.Conn, error) {
		conn, err := dialRoute(ctx, overlay, network, route)
		if err != nil {
			return nil, err
		}
		return sdkhook.GetEndpointConn(conn), nil
	}
}

func dialRoute(ctx context.Context, overlay *sdk.Client, network string, route address.Route) (*sdk.Conn, error) {
	if route.Identity != "" {
		return overlay.DialHostDestination(ctx, route.Service, route.Identity, network, route.Destination.String())
	}
	return overlay.DialDestination(ctx, route.Service, network, route.Destination.String())
}

// hostListener implements tunnel.Listener.
type hostListener struct {
	*sdk.Listener
	state *serviceState
}

func (l hostListener) SetHealthy(isHealthy bool) {
	l.Listener.SetHealthy(isHealthy)
	l.state.isHealthy.Store(isHealthy)
}

func (l hostListener) Accept() (relay.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.state.acceptedCount.Add(1)
	return sdkhook.GetEndpointConn(conn.(*sdk.Conn)), nil
}
