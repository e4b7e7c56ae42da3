package intercept

import (
	"bytes"
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"gvisor.dev/gvisor/pkg/tcpip/stack"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/tunnel"
	"github.com/wirrin-logistics/holdfast/internal/tunnel/tunsocket"
)

// parentSystem is a system that another process configures. It needs no privilege, and of the
// operating system only sockets. The parent keeps the device, and so the routes, after Close.
type parentSystem struct {
	options Options
	parent  *tunsocket.Parent
	device  *parentDevice
	// applied holds the last settings that the parent has accepted, and refusal the last error of SetRoutes.
	applied tunsocket.Settings
	refusal error
}

// openWithParent is Open for options.ParentSocket.
func openWithParent(options Options) (*Tunnel, error) {
	parent, err := tunsocket.Dial(options.ParentSocket)
	if err != nil {
		return nil, err
	}
	if err := options.checkRangeIsUnused(parent.Network().LocalSubnets); err != nil {
		parent.Close()
		return nil, err
	}
	tunnel.FixLocalAddresses(options.getDeviceAddress(), deviceIPv6Address)
	system := &parentSystem{options: options, parent: parent, device: &parentDevice{parent: parent, readBuffer: make([]byte, maxPacketSize)}}
	t := newTunnel(options, system.device, system)
	t.protectSocket = parent.Protect
	if system.refusal != nil {
		parent.Close()
		return nil, system.refusal
	}
	go func() {
		<-parent.Done()
		_ = system.device.Close()
	}()
	return t, nil
}

// SetRoutes ignores exempt, because a parent can exempt only the tunnel's own sockets.
func (s *parentSystem) SetRoutes(prefixes []netip.Prefix, _ []exemption) error {
	settings := tunsocket.Settings{
		MTU: deviceMTU, Addresses: []netip.Prefix{netip.PrefixFrom(s.options.getDeviceAddress(), s.options.Range.Bits())}, Routes: prefixes,
		DNSServers: []netip.Addr{s.options.getDNSAddress()}, SearchDomains: append([]string{}, s.ReadSearchList().domains...),
	}
	if hasIPv6Prefix(prefixes) {
		settings.Addresses = append(settings.Addresses, toHostPrefix(deviceIPv6Address))
	}
	if slices.Equal(settings.Routes, s.applied.Routes) && slices.Equal(settings.SearchDomains, s.applied.SearchDomains) {
		return nil
	}
	if s.refusal = s.device.configure(settings); s.refusal == nil {
		s.applied = settings
	}
	return s.refusal
}

func (s *parentSystem) ListRoutes() ([]netip.Prefix, error) { return s.applied.Routes, nil }

func (s *parentSystem) ListLocalSubnets() ([]netip.Prefix, error) {
	return s.parent.Network().LocalSubnets, nil
}

func (s *parentSystem) ListNameServers() nameServers {
	var servers scope
	for _, ip := range s.parent.Network().NameServers {
		servers = append(servers, nameServer{AddrPort: netip.AddrPortFrom(ip.Unmap(), dnsPort)})
	}
	return nameServers{forwarders: []scope{servers}, protectSocket: s.parent.Protect}
}

func (s *parentSystem) ReadSearchList() (list searchList) {
	for _, domain := range s.parent.Network().SearchDomains {
		if folded := address.FoldName(domain); folded != "" {
			list.domains = appendMissing(list.domains, folded)
		}
	}
	return list
}

func (s *parentSystem) WatchChanges() <-chan struct{} { return s.parent.Changes() }

func (s *parentSystem) Close() error {
	s.parent.Close()
	return nil
}

// The settings of SetRoutes send every query of the system's resolver to the tunnel.
func (*parentSystem) GetResolverState() *resolverState { return nil }

func (*parentSystem) SetResolver(resolverSettings) error { return nil }
func (*parentSystem) ReleaseResolver() error             { return nil }

// A parent offers no firewall, and no view of the kernel's state.
func (*parentSystem) FindClient(key tunnel.FlowKey) netip.AddrPort { return key.Source }
func (*parentSystem) ExemptConnection(exemption)                   {}
func (*parentSystem) ListExemptions() []exemption                  { return nil }
func (*parentSystem) HasOtherListeners() bool                      { return false }
func (*parentSystem) GuardLANs([]netip.Prefix) error               { return nil }
func (*parentSystem) ListAllRoutes() []netip.Prefix                { return nil }
func (*parentSystem) ListConnections() []tunnel.FlowKey            { return nil }
func (*parentSystem) TakeAdvertisedNAT64Prefixes() nat64Prefixes   { return nil }

// parentDevice is the device whose descriptor the parent sent last. Android creates another for each change of the settings.
type parentDevice struct {
	parent *tunsocket.Parent
	// mutex is held while file may be replaced, and guards isClosed.
	mutex    sync.Mutex
	isClosed bool
	file     atomic.Pointer[os.File]
	// readBuffer holds the last result of ReadPacket.
	readBuffer []byte
}

func (d *parentDevice) configure(settings tunsocket.Settings) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return os.ErrClosed
	}
	file, err := d.parent.Configure(settings)
	if err != nil {
		return fmt.Errorf("configure a device with route_count=%d: %w", len(settings.Routes), err)
	}
	_ = d.file.Swap(file).Close()
	return nil
}

func (d *parentDevice) ReadPacket() ([]byte, error) {
	for {
		file := d.file.Load()
		size, err := file.Read(d.readBuffer)
		if err == nil {
			return d.readBuffer[:size], nil
		}
		// The parent may delete the old device before it sends the new one.
		d.mutex.Lock()
		isReplaced := d.file.Load() != file
		d.mutex.Unlock()
		if !isReplaced {
			return nil, cmp.Or(d.parent.Err(), err)
		}
	}
}

func (d *parentDevice) WritePacket(_ stack.GSO, _ int, parts [][]byte) {
	_, _ = d.file.Load().Write(bytes.Join(parts, nil))
}

func (*parentDevice) HasOffload() bool { return false }

func (d *parentDevice) Close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return nil
	}
	d.isClosed = true
	return d.file.Load().Close()
}
