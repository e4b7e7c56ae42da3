// Package sdkhook gives this module's commands the parts of package sdk that are not public API.
//
// Each type of the SDK that has such a part embeds a type of this package under an unexported name. That gives it an
// unexported method, which only the functions here can call.
package sdkhook

import (
	"github.com/wirrin-logistics/holdfast/internal/client"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
)

// ClientOptions is embedded in the argument of an sdk.Option.
type ClientOptions struct{ client.Config }

func (o *ClientOptions) getConfig() *client.Config { return &o.Config }

// SetManualAck is an sdk.Option for a program that passes its streams on. A peer's Shutdown
// then waits for endpoint.Conn.Acknowledge, and fails if the connection is closed or reset without it.
func SetManualAck[Options interface{ getConfig() *client.Config }](options Options) {
	options.getConfig().IsAckManual = true
}

// ListenOptions is embedded in the argument of an sdk.ListenOption.
type ListenOptions struct{ client.ListenOptions }

func (o *ListenOptions) getListenOptions() *client.ListenOptions { return &o.ListenOptions }

// WithTargetProtocol returns an sdk.ListenOption, which is the first type argument. It tells `holdfast explain`
// that a listener with sdk.WithDatagrams serves only protocol, "tcp" or "udp", and rejects the other.
func WithTargetProtocol[Option ~func(Options), Options interface{ getListenOptions() *client.ListenOptions }](protocol string) Option {
	return func(options Options) { options.getListenOptions().TargetProtocol = protocol }
}

// Stream is embedded in sdk.Conn.
type Stream struct{ conn *endpoint.Conn }

// NewStream returns the Stream of conn.
func NewStream(conn *endpoint.Conn) Stream { return Stream{conn} }

func (s Stream) getConn() *endpoint.Conn { return s.conn }

// GetEndpointConn takes an *sdk.Conn, and returns the connection beneath it.
func GetEndpointConn(conn interface{ getConn() *endpoint.Conn }) *endpoint.Conn {
	return conn.getConn()
}

// ViewSignature is embedded in sdk.View. The zero value is that of an unsigned view.
type ViewSignature struct {
	isSigned    bool
	controllers []string
}

// NewViewSignature returns that of a signed view, which also covers the addresses of controllers.
func NewViewSignature(controllers []string) ViewSignature {
	return ViewSignature{isSigned: true, controllers: controllers}
}

func (s ViewSignature) getSignature() ViewSignature { return s }

// View is an sdk.View.
type View interface{ getSignature() ViewSignature }

// IsViewSigned reports whether a controller's signature shows that no router has altered view.
func IsViewSigned(view View) bool { return view.getSignature().isSigned }

// ListViewControllers returns the controllers' addresses that the same signature covers.
func ListViewControllers(view View) []string { return view.getSignature().controllers }
