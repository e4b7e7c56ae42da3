package intercept

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// deviceQueueLength holds a packet from each of many flows while the reader is descheduled.
const deviceQueueLength = 16384

// deviceIPv6Address is the source of connections to services' IPv6 addresses.
var deviceIPv6Address = netip.MustParsePrefix("fd68:6f6c:6466::1/128")

// resolver is one way to send the system's queries to the tunnel.
type resolver interface {
	SetDomains(domains []string) error
	ListNameServers() []netip.AddrPort
	Close() error
}

type linuxSystem struct {
	resolver
	link netlink.Link
	// routes is the set of installed routes.
	routes map[netip.Prefix]bool
}

func openSystem(options Options) (device, system, error) {
	// An existing device may be persistent, and would then keep its routes after a crash.
	if _, err := net.InterfaceByName(options.Interface); err == nil {
		return nil, nil, fmt.Errorf("interface=%q exists: stop the other tunnel, or choose another --interface and --range", options.Interface)
	}
	device, err := createDevice(options.Interface)
	if errors.Is(err, os.ErrPermission) {
		err = fmt.Errorf("%w: tunnel needs CAP_NET_ADMIN and access to /dev/net/tun", err)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("create interface=%q: %w", options.Interface, err)
	}
	s := &linuxSystem{routes: map[netip.Prefix]bool{}}
	if err := s.configureLink(options); err != nil {
		device.Close()
		return nil, nil, fmt.Errorf("configure interface=%q: %w", options.Interface, err)
	}
	s.resolver = selectResolver(options, s.link.Attrs().Index)
	return device, s, nil
}

func (s *linuxSystem) configureLink(options Options) (err error) {
	if s.link, err = netlink.LinkByName(options.Interface); err != nil {
		return err
	}
	localSubnets, err := s.ListLocalSubnets()
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(localSubnets, options.Range.Overlaps); index >= 0 {
		return fmt.Errorf("range=%s overlaps this machine's address=%s: choose another --range", options.Range, localSubnets[index])
	}
	deviceAddress := netip.PrefixFrom(options.getDeviceAddress(), options.Range.Bits())
	return errors.Join(
		netlink.LinkSetTxQLen(s.link, deviceQueueLength),
		netlink.AddrAdd(s.link, &netlink.Addr{IPNet: toIPNet(deviceAddress)}),
		netlink.LinkSetUp(s.link))
}

func (s *linuxSystem) ListLocalSubnets() ([]netip.Prefix, error) {
	addresses, err := netlink.AddrList(nil, netlink.FAMILY_ALL)
	// The next reconcile completes a list that changed while it was read.
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, fmt.Errorf("list the machine's addresses: %w", err)
	}
	var subnets []netip.Prefix
	for _, local := range addresses {
		if subnet, err := netip.ParsePrefix(local.IPNet.String()); err == nil && local.LinkIndex != s.link.Attrs().Index {
			subnets = append(subnets, subnet)
		}
	}
	return subnets, nil
}

// SetRoutes adds before it deletes, so that no packet of a remaining service takes the default route meanwhile.
func (s *linuxSystem) SetRoutes(prefixes []netip.Prefix) error {
	var firstError error
	expected := make(map[netip.Prefix]bool, len(prefixes))
	for _, prefix := range prefixes {
		expected[prefix] = true
		if s.routes[prefix] {
			continue
		}
		if err := s.addRoute(prefix); err == nil || errors.Is(err, unix.EEXIST) {
			s.routes[prefix] = true
		} else if firstError == nil {
			firstError = fmt.Errorf("add route=%s: %w", prefix, err)
		}
	}
	for prefix := range s.routes {
		if expected[prefix] {
			continue
		}
		if err := netlink.RouteDel(s.newRoute(prefix)); err == nil || errors.Is(err, unix.ESRCH) {
			delete(s.routes, prefix)
		} else if firstError == nil {
			firstError = fmt.Errorf("delete route=%s: %w", prefix, err)
		}
	}
	return firstError
}

func (s *linuxSystem) addRoute(prefix netip.Prefix) error {
	if prefix.Addr().Is6() {
		if err := netlink.AddrReplace(s.link, &netlink.Addr{IPNet: toIPNet(deviceIPv6Address), Flags: unix.IFA_F_NODAD}); err != nil {
			return err
		}
	}
	// This form puts the route before an equal one of another interface, which it leaves in place.
	return netlink.RouteAddEcmp(s.newRoute(prefix))
}

func (s *linuxSystem) newRoute(prefix netip.Prefix) *netlink.Route {
	route := &netlink.Route{LinkIndex: s.link.Attrs().Index, Dst: toIPNet(prefix), Scope: netlink.SCOPE_LINK}
	if prefix.Addr().Is6() {
		// For IPv6, 0 means the default metric of 1024.
		route.Priority = 1
	}
	return route
}

func toIPNet(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen())}
}

func selectResolver(options Options, linkIndex int) resolver {
	file := &resolvConf{path: resolvConfPath, options: options}
	if options.DNSListen.IsValid() {
		return unchangedResolver{file}
	}
	if !slices.Contains(file.ListNameServers(), resolvedStub) {
		return file
	}
	resolved, err := connectResolved(linkIndex, options.getDNSAddress())
	if err != nil {
		options.Logger.Warn("systemd-resolved takes no settings, so resolv.conf is changed instead", "error", err)
		return file
	}
	return resolved
}

// unchangedResolver only reads the system's settings.
type unchangedResolver struct{ *resolvConf }

func (unchangedResolver) SetDomains([]string) error { return nil }

func (unchangedResolver) Close() error { return nil }
