package cli

import (
	"context"
	"errors"
	"net"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// pingTarget is what ping dials. A zero Destination leaves the choice to the host.
type pingTarget struct {
	address.Route
	network string
}

func (t pingTarget) dial(ctx context.Context, overlay *sdk.Client) (*sdk.Conn, error) {
	if t.network == address.TCP && t.Destination.Port == 0 && t.Identity == "" {
		return overlay.Dial(ctx, t.Service)
	}
	return dialRoute(ctx, overlay, t.network, t.Route)
}

// resolvePingTarget takes [udp://]NAME[:PORT], where NAME is a service's name or address.
// It leaves the judgment of a service that table lacks to the dial.
func resolvePingTarget(table *address.Table, text string) (pingTarget, error) {
	network, rest, err := address.SplitScheme(text)
	if err != nil {
		return pingTarget{}, asUsageError(err)
	}
	name, destination := rest, address.Destination{}
	if host, port, err := net.SplitHostPort(rest); err == nil && table.FindService(rest) == nil {
		if destination, err = address.ParseDestination(":" + port); err != nil {
			return pingTarget{}, asUsageError(err)
		}
		name = host
	}
	if service := table.FindService(name); service != nil {
		return pingTarget{address.Route{Service: service.Name, Destination: destination}, network}, nil
	}
	destination.Host, _ = address.ParseHost(name)
	if !table.HasHost(destination.Host) {
		return pingTarget{address.Route{Service: name}, network}, checkUnlistedName(name, destination.Host)
	}
	if destination.Port == 0 {
		if route, isFound := table.FindZoneRoute(destination.Host.Name); isFound && route.Destination.Host.IsZero() {
			return pingTarget{route, network}, nil
		}
		return pingTarget{}, newUsageError("%q is an address of a service, expected HOST:PORT", name)
	}
	route, err := table.Lookup(network, destination)
	if errors.Is(err, address.ErrNotCovered) {
		err = newUsageError("no service that this identity may dial has port %s/%d at %s: see holdfast services", network, destination.Port, name)
	}
	return pingTarget{route, network}, asUsageError(err)
}

// checkUnlistedName returns a usage error unless name may be meant as a service's.
func checkUnlistedName(name string, host address.Host) error {
	if host.IP.IsValid() {
		return newUsageError("no service that this identity may dial covers %s: see holdfast services", host)
	}
	return store.ValidateName("SERVICE", name)
}
