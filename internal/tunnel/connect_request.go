package tunnel

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

// requestTimeout is how long a client may take to send its request.
const requestTimeout = 10 * time.Second

// connectFailure is what a proxy tells its client about a failed connectRequest.
type connectFailure uint8

const (
	// failureRefused means that several services cover the destination, or that none covers its port.
	failureRefused connectFailure = iota + 1
	failureNoList
	failureUncoveredAddress
	failureDenied
	failureUnreachable
)

// TableFunc returns the services that the identity may dial. It may wait for them until ctx ends.
// With mustRefresh it asks a controller, because the held ones may not yet show a new grant.
// It always returns a table. An error says why the table may lack services.
type TableFunc func(ctx context.Context, mustRefresh bool) (*address.Table, error)

// ServeFunc is ServeSOCKS5 or ServeHTTP.
type ServeFunc func(ctx context.Context, listener net.Listener, getTable TableFunc, dial DialFunc, logger *slog.Logger) error

// connectRequest is the destination that a client of the SOCKS5 or HTTP proxy names. It has either a name or an ip.
type connectRequest struct {
	name string
	ip   netip.Addr
	port uint16
}

// dial returns the connection, or an error and its kind. It dials an unknown name as a service, because the table may be outdated.
func (r connectRequest) dial(ctx context.Context, client netip.AddrPort, getTable TableFunc, dial DialFunc, logger *slog.Logger) (net.Conn, connectFailure, error) {
	ctx, cancel := context.WithTimeout(ctx, DialTimeout)
	defer cancel()
	table, tableError := getTable(ctx, false)
	route, routeError := r.findRoute(table)
	if routeError != nil && tableError == nil {
		table, tableError = getTable(ctx, true)
		route, routeError = r.findRoute(table)
	}
	isUnknown := errors.Is(routeError, address.ErrNotCovered)
	switch {
	case routeError == nil:
	case !isUnknown:
		return nil, failureRefused, routeError
	case r.ip.IsValid() && tableError != nil:
		return nil, failureNoList, newLookupError(r.ip.String(), tableError)
	case r.ip.IsValid():
		return nil, failureUncoveredAddress, fmt.Errorf("no service covers address=%s port=%d", r.ip, r.port)
	default:
		route = address.Route{Service: strings.TrimSuffix(r.name, "."), Destination: address.Destination{Port: r.port}}
	}
	conn, err := dial.DialFor(ctx, client, address.TCP, route, logger)
	switch {
	case err == nil:
		return conn, 0, nil
	case isUnknown && tableError != nil && errors.Is(err, apierror.PermissionDenied):
		// The name may be an address of a permitted service.
		return nil, failureNoList, newLookupError(r.name, tableError)
	case errors.Is(err, apierror.PermissionDenied), errors.Is(err, apierror.Unauthenticated):
		return nil, failureDenied, err
	}
	return nil, failureUnreachable, err
}

func newLookupError(host string, tableError error) error {
	return fmt.Errorf("host=%.256q is not the name of a permitted service, and their addresses are unknown: %w", host, tableError)
}

// findRoute prefers a service's name to its addresses. It has the errors of address.Table.Lookup.
func (r connectRequest) findRoute(table *address.Table) (address.Route, error) {
	destination := address.Destination{Host: address.Host{IP: r.ip}, Port: r.port}
	if r.ip.IsValid() {
		return table.Lookup(address.TCP, destination)
	}
	if service := table.FindService(r.name); service != nil && !strings.HasSuffix(address.FoldName(r.name), "."+address.Zone) {
		return address.Route{Service: service.Name, Destination: destination}, nil
	}
	host, err := address.ParseHost(r.name)
	if err != nil {
		return address.Route{}, address.ErrNotCovered
	}
	return table.Lookup(address.TCP, address.Destination{Host: host, Port: r.port})
}
