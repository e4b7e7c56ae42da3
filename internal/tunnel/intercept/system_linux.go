package intercept

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

const (
	// deviceQueueLength holds a packet from each of many flows while the reader is descheduled.
	deviceQueueLength = 16384
	// deviceGroup is the interface group of every tunnel's device.
	deviceGroup = 0x4846
)

// linuxSystem compares the kernel's state with the expected one in each call.
type linuxSystem struct {
	*watcher
	options   Options
	linkIndex int
	firewall  *managedTable
	// firewallCopy has a table in the process that has last set firewall.
	firewallCopy firewallCopy
	// listeningPorts holds the TCP ports that the last SetRoutes has found.
	listeningPorts []uint16
	checks         routeChecks
	// isForwarding is as of the last SetRoutes.
	isForwarding atomic.Bool
	// dns, handle and resolver are unset in the resolver process.
	dns      *systemDNS
	handle   deviceHandle
	resolver *resolverLink
}

func openSystem(options Options) (_ device, _ system, err error) {
	s := &linuxSystem{options: options}
	if s.resolver, s.handle, err = attachResolver(options); err != nil {
		return nil, nil, fmt.Errorf("interface=%q: %w, or choose another --interface and --range", options.Interface, err)
	}
	device, err := s.openDevice()
	if err != nil {
		s.resolver.Close()
		s.handle.Close()
		return nil, nil, err
	}
	s.resolver.Start(s.handle)
	s.dns = newSystemDNS(options, chooseRank(options.Interface), tunnelStage, s.watcher)
	if options.DNSListen.IsValid() {
		s.dns.Revert(s.linkIndex)
	}
	s.firewall = s.manageTable(newFirewallTable(options.Interface))
	return device, s, nil
}

// openDevice creates the device unless the resolver process has kept it.
func (s *linuxSystem) openDevice() (opened device, err error) {
	if !s.handle.isAttached() {
		s.handle.Close()
		if err := requireNoInterface(s.options.Interface); err != nil {
			return nil, fmt.Errorf("%w, or choose another --interface and --range", err)
		}
		s.handle, err = createDevice(s.options.Interface)
	}
	if errors.Is(err, os.ErrPermission) {
		err = fmt.Errorf("%w: tunnel needs CAP_NET_ADMIN and access to /dev/net/tun", err)
	}
	if err == nil {
		opened, err = openDevice(s.handle)
	}
	if err != nil {
		return nil, fmt.Errorf("create interface=%q: %w", s.options.Interface, err)
	}
	if err = s.configureLink(); err == nil {
		s.watcher, err = startWatcher()
	}
	if err != nil {
		opened.Close()
		return nil, fmt.Errorf("configure interface=%q: %w", s.options.Interface, err)
	}
	return opened, nil
}

func requireNoInterface(name string) error {
	if _, err := netlink.LinkByName(name); err == nil {
		return fmt.Errorf("interface=%q exists: stop the tunnel that uses it", name)
	}
	return nil
}

// Remove undoes everything that a stopped tunnel on an interface has left in the system.
func Remove(interfaceName string) error {
	release, err := excludeResolver(interfaceName)
	if err != nil {
		return fmt.Errorf("interface=%q: %w", interfaceName, err)
	}
	defer release()
	if err := requireNoInterface(interfaceName); err != nil {
		return err
	}
	return errors.Join(removeRefusal(interfaceName), removeTable(newFirewallTable(interfaceName)),
		removeRoutes(interfaceName), RestoreResolvConf(interfaceName))
}

func (s *linuxSystem) configureLink() error {
	link, err := netlink.LinkByName(s.options.Interface)
	if err != nil {
		return err
	}
	s.linkIndex = link.Attrs().Index
	localSubnets, err := s.ListLocalSubnets()
	if err != nil {
		return err
	}
	if err := s.options.checkRangeIsUnused(localSubnets); err != nil {
		return err
	}
	// An earlier run may have had another range.
	addresses, _ := netlink.AddrList(link, netlink.FAMILY_V4)
	for _, local := range addresses {
		if local.IPNet.String() != netip.PrefixFrom(s.options.getDeviceAddress(), s.options.Range.Bits()).String() {
			_ = netlink.AddrDel(link, &local)
		}
	}
	return errors.Join(netlink.LinkSetMTU(link, deviceMTU), netlink.LinkSetTxQLen(link, deviceQueueLength),
		setLooseReversePathFilter(s.linkIndex), s.reconcileLink(false))
}

// setLooseReversePathFilter lets replies reach a socket that is bound to another interface's address.
// It uses netlink, because the systemd unit makes /proc/sys read-only.
func setLooseReversePathFilter(linkIndex int) error {
	const devconfReversePathFilter, looseMode = 8, 2
	link := nl.NewIfInfomsg(unix.AF_UNSPEC)
	link.Index = int32(linkIndex)
	settings := nl.NewRtAttr(unix.IFLA_AF_SPEC, nil)
	settings.AddRtAttr(unix.AF_INET, nil).AddRtAttr(unix.IFLA_INET_CONF, nil).AddRtAttr(devconfReversePathFilter, nl.Uint32Attr(looseMode))
	request := nl.NewNetlinkRequest(unix.RTM_SETLINK, unix.NLM_F_ACK)
	request.AddData(link)
	request.AddData(settings)
	_, err := request.Execute(unix.NETLINK_ROUTE, 0)
	return err
}

// reconcileLink makes no change, and so causes no notification, while the device is up and has its addresses.
func (s *linuxSystem) reconcileLink(needsIPv6 bool) error {
	link, err := netlink.LinkByIndex(s.linkIndex)
	if err != nil {
		return err
	}
	var problems []error
	if link.Attrs().Group != deviceGroup {
		problems = append(problems, netlink.LinkSetGroup(link, deviceGroup))
	}
	if link.Attrs().Flags&net.FlagUp == 0 {
		problems = append(problems, netlink.LinkSetUp(link))
	}
	deviceAddress := netip.PrefixFrom(s.options.getDeviceAddress(), s.options.Range.Bits())
	problems = append(problems, ignoreErrno(netlink.AddrAdd(link, &netlink.Addr{IPNet: toIPNet(deviceAddress)}), unix.EEXIST))
	if needsIPv6 {
		added := &netlink.Addr{IPNet: toIPNet(toHostPrefix(deviceIPv6Address)), Flags: unix.IFA_F_NODAD}
		problems = append(problems, ignoreErrno(netlink.AddrAdd(link, added), unix.EEXIST))
	}
	return errors.Join(problems...)
}

func (s *linuxSystem) ListLocalSubnets() ([]netip.Prefix, error) {
	addresses, err := netlink.AddrList(nil, netlink.FAMILY_ALL)
	// The change that interrupted the list causes another reconcile.
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, fmt.Errorf("list the machine's addresses: %w", err)
	}
	links, err := netlink.LinkList()
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, fmt.Errorf("list the machine's interfaces: %w", err)
	}
	isDetached := map[int]bool{}
	for _, link := range links {
		isDetached[link.Attrs().Index] = link.Attrs().RawFlags&unix.IFF_LOWER_UP == 0
	}
	var subnets []netip.Prefix
	for _, local := range addresses {
		if subnet, err := netip.ParsePrefix(local.IPNet.String()); err == nil && local.LinkIndex != s.linkIndex {
			if isDetached[local.LinkIndex] {
				subnet = toHostPrefix(subnet.Addr())
			}
			subnets = append(subnets, subnet)
		}
	}
	return subnets, nil
}

func (s *linuxSystem) ListRoutes() ([]netip.Prefix, error) {
	return listBlockedPrefixes(routingTable, s.options.Interface)
}

func (s *linuxSystem) ListAllRoutes() []netip.Prefix {
	prefixes, _ := s.checks.allRoutes.listPrefixes(s, routingTable)
	return prefixes
}

func (s *linuxSystem) SetRoutes(prefixes []netip.Prefix, exempt []exemption) error {
	s.isForwarding.Store(len(listForwardedFamilies()) > 0)
	// The exemptions precede the routes, so that no exempt connection enters the tunnel meanwhile.
	filterError := s.setFilters(prefixes, exempt, s.options.listUDPServerPorts())
	routeError := s.checks.deviceRoutes.runIfChanged(s, prefixes, func() error {
		return reconcileRoutes(routingTable, s.options.Interface, s.linkIndex, prefixes)
	})
	return errors.Join(filterError, routeError)
}

// setFilters sets the device's addresses, the routing rules and the firewall.
func (s *linuxSystem) setFilters(prefixes []netip.Prefix, exempt []exemption, udpServerPorts []address.PortRange) error {
	sources := []netip.Addr{s.options.getDeviceAddress()}
	needsIPv6 := hasIPv6Prefix(prefixes)
	if needsIPv6 {
		sources = append(sources, deviceIPv6Address)
	}
	linkError := s.reconcileLink(needsIPv6)
	s.listeningPorts = listListeningPorts()
	ruleError := reconcileRules(s.options.Interface, sources, exempt, append(mergeTCPPorts(s.listeningPorts), udpServerPorts...))
	// The firewall recognizes the tunnel's own connections by their mark.
	exempt = slices.DeleteFunc(slices.Clone(exempt), func(entry exemption) bool { return entry.sourcePort != 0 })
	expected := firewall{s.options.getDeviceAddress(), prefixes, exempt, s.listeningPorts, udpServerPorts}
	s.firewallCopy.Set(s.options.Interface, expected)
	_, firewallError := s.firewall.Reconcile(expected.String(), expected.build)
	if firewallError != nil {
		firewallError = fmt.Errorf("connections from a service's subnet to another machine get no reply: nftables: %w", firewallError)
	}
	return errors.Join(linkError, ruleError, firewallError)
}

func (s *linuxSystem) ListNameServers() nameServers { return s.dns.ListNameServers() }

func (s *linuxSystem) ReadSearchList() searchList { return s.dns.ReadSearchList() }

func (s *linuxSystem) SetResolver(settings resolverSettings) error {
	err := s.dns.Reconcile(settings, s.linkIndex)
	s.resolver.Publish(&resolverState{resolverVersion, s.options.Interface, s.options.Range, s.options.DNSListen, uint32(s.dns.rank), settings.coverage, &settings.routing})
	return err
}

func (s *linuxSystem) GetResolverState() *resolverState { return s.resolver.initialState }

func (s *linuxSystem) ReleaseResolver() error {
	s.resolver.Flush()
	return s.dns.Release()
}

func (s *linuxSystem) Close() error {
	err := errors.Join(s.dns.Release(), s.dns.Close())
	// The takeover must not wait for the routes, which may be many.
	s.resolver.Close()
	withdrawDeviceRoutes(s.options, s.linkIndex)
	s.firewallCopy.Close()
	s.handle.Close()
	s.watcher.Close()
	return err
}

func ignoreErrno(err error, expected unix.Errno) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}

func toIPNet(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen())}
}
