package intercept

import (
	"cmp"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// dnsRouteMetric identifies the routes to the DNS server inside the device, which stay while the tunnel is stopped.
// It is above the metrics of getMetrics.
const dnsRouteMetric = 1<<30 + 1

// addDNSRoutes needs an IPv6 route only for the queries that the machine forwards.
func addDNSRoutes(options Options, linkIndex int, needsIPv6 bool) (err error) {
	addRoute := func(table int, ip netip.Addr) {
		route := &netlink.Route{Table: table, Dst: toIPNet(toHostPrefix(ip)), LinkIndex: linkIndex, Priority: dnsRouteMetric}
		if addError := ignoreErrno(netlink.RouteAdd(route), unix.EEXIST); addError != nil {
			err = cmp.Or(err, fmt.Errorf("add route=%s: %w", ip, addError))
		}
	}
	addRoute(routingTable, options.getDNSAddress())
	if needsIPv6 {
		// Only the services' IPv6 subnets cause rules for routingTable, and one of them may contain the address.
		addRoute(routingTable, options.getDNSIPv6Address())
		addRoute(unix.RT_TABLE_MAIN, options.getDNSIPv6Address())
	}
	return err
}

// withdrawDeviceRoutes makes the covered addresses unreachable, as they would be without the device.
// It ignores errors, because the resolver process refuses what still reaches the device.
func withdrawDeviceRoutes(options Options, linkIndex int) {
	_ = addDNSRoutes(options, linkIndex, false)
	routes, _ := listRoutes(routingTable)
	for key, route := range routes {
		if route.LinkIndex == linkIndex && key.metric != dnsRouteMetric {
			_ = netlink.RouteDel(&netlink.Route{Table: routingTable, Dst: route.Dst, Priority: key.metric, LinkIndex: linkIndex, Scope: route.Scope})
		}
	}
}
