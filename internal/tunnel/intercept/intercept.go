// Package intercept is the tunnel command: it takes the packets for services' addresses
// from a TUN device, turns them into overlay connections, and answers DNS for services' names.
package intercept

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wirrin-logistics/holdfast/internal/config/address"
	"github.com/wirrin-logistics/holdfast/internal/tunnel"
)

const (
	// DefaultInterface is the name of the TUN device.
	DefaultInterface = "holdfast0"
	// deviceMTU is large because packets never leave the machine, and their cost is mostly per packet.
	// A device behind a gateway still gets segments of the size that it advertises.
	deviceMTU = 65000
	// reconcileInterval separates the checks of the system's subnets and resolver settings, which DHCP may change.
	reconcileInterval = time.Second
)

// DefaultRange is reserved for benchmarks by RFC 2544, so it occurs neither on the Internet nor on most LANs.
var DefaultRange = netip.MustParsePrefix("198.18.0.0/15")

// Options configures a Tunnel.
type Options struct {
	Interface string
	// Range supplies the device's address, the DNS server's, and one for each name.
	Range netip.Prefix
	// DNSListen, if valid, is a socket address to serve DNS on, instead of changing the system's resolver settings.
	DNSListen netip.AddrPort
	// NamesFile keeps each name's address across restarts.
	NamesFile string
	// RestoreCommand is a command line that calls RestoreResolver.
	RestoreCommand []string
	Logger         *slog.Logger
}

// Check returns an error for an invalid Interface, Range or DNSListen.
func (o Options) Check() error {
	const maxInterfaceLength, minRangeBits, maxRangeBits = 15, 8, 24
	isInvalidCharacter := func(character rune) bool {
		return character <= ' ' || character > '~' || character == '/' || character == ':' || character == '%'
	}
	if o.Interface == "" || len(o.Interface) > maxInterfaceLength || slices.ContainsFunc([]rune(o.Interface), isInvalidCharacter) {
		return fmt.Errorf("interface=%q, expected 1 to %d ASCII characters other than space, /, : and %%", o.Interface, maxInterfaceLength)
	}
	isUsable := o.Range.Addr().Is4() && o.Range.Addr().IsGlobalUnicast() && o.Range == o.Range.Masked()
	if !isUsable || o.Range.Bits() < minRangeBits || o.Range.Bits() > maxRangeBits {
		return fmt.Errorf("range=%s, expected an IPv4 subnet from /%d to /%d", o.Range, minRangeBits, maxRangeBits)
	}
	if o.DNSListen.IsValid() && o.DNSListen.Port() == 0 {
		return fmt.Errorf("DNS address=%s has no port", o.DNSListen)
	}
	return nil
}

func (o Options) getDeviceAddress() netip.Addr { return o.Range.Addr().Next() }

func (o Options) getDNSAddress() netip.Addr { return o.getDeviceAddress().Next() }

// system is the operating system's side of a Tunnel. Its methods are not called concurrently.
type system interface {
	// SetRoutes makes prefixes the routes to the device. They vanish with it.
	SetRoutes(prefixes []netip.Prefix) error
	// ListLocalSubnets returns the addresses of the other interfaces, each with its prefix length.
	ListLocalSubnets() ([]netip.Prefix, error)
	// SetDomains sends the queries for at least these domains to the tunnel.
	SetDomains(domains []string) error
	// ListNameServers returns the servers that resolved names before the tunnel.
	ListNameServers() []netip.AddrPort
	// Close undoes SetDomains.
	Close() error
}

// Tunnel intercepts the services of its current table. It is safe for concurrent use.
type Tunnel struct {
	options Options
	device  device
	names   *nameTable
	// table is nil before the first SetTable.
	table atomic.Pointer[address.Table]
	// nameServers holds the last result of system.ListNameServers.
	nameServers atomic.Pointer[[]netip.AddrPort]
	// excludedNames is the set of folded host names that always resolve as before.
	excludedNames sync.Map

	// mutex guards the fields below.
	mutex sync.Mutex
	// system is nil after Close.
	system system
	// isServing is set once the DNS server runs, so that queries may be sent to it.
	isServing bool
	// subnets and domains are those of table.
	subnets []netip.Prefix
	domains []string
	// excludedAddresses is never routed to the device.
	excludedAddresses map[netip.Addr]bool
	// warnings is the set of problems that the last reconcile found, which are not logged again.
	warnings map[string]bool
}

// Open creates the TUN device. The system's settings change only in Serve.
func Open(options Options) (*Tunnel, error) {
	if err := options.Check(); err != nil {
		return nil, err
	}
	device, system, err := openSystem(options)
	if err != nil {
		return nil, err
	}
	return newTunnel(options, device, system), nil
}

func newTunnel(options Options, device device, system system) *Tunnel {
	t := &Tunnel{
		options: options, device: device, system: system, excludedAddresses: map[netip.Addr]bool{},
		domains: []string{address.Zone}, names: loadNameTable(options.Range, options.NamesFile, options.Logger),
	}
	t.nameServers.Store(new(system.ListNameServers()))
	return t
}

// Close removes the device, its routes and the resolver settings.
func (t *Tunnel) Close() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.system == nil {
		return nil
	}
	err := errors.Join(t.system.Close(), t.device.Close())
	t.system = nil
	return err
}

// Serve relays packets and answers DNS until ctx ends or the device fails. It then resets open connections and calls Close.
func (t *Tunnel) Serve(ctx context.Context, dial tunnel.DialFunc) error {
	defer t.Close()
	group, ctx := errgroup.WithContext(ctx)
	stack, err := newPacketStack(ctx, t.device, t.findRoute, dial, t.options.Logger)
	if err != nil {
		return err
	}
	defer stack.Close()
	stopDNS, err := t.startDNS(stack)
	if err != nil {
		return err
	}
	defer stopDNS()
	group.Go(stack.ReadPackets)
	group.Go(func() error {
		// Resets must reach the programs before the device vanishes.
		defer t.Close()
		defer stack.Close()
		defer stack.WaitForConnections()
		return t.maintainSystem(ctx)
	})
	return group.Wait()
}

// maintainSystem fails only if the first attempt does, because that shows a missing privilege.
func (t *Tunnel) maintainSystem(ctx context.Context) error {
	t.mutex.Lock()
	t.isServing = true
	err := t.system.SetDomains(t.domains)
	t.mutex.Unlock()
	if err != nil {
		return fmt.Errorf("change the resolver settings (--dns-listen leaves them alone): %w", err)
	}
	for {
		t.update(func() {})
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(reconcileInterval):
		}
	}
}

// SetTable replaces the intercepted services.
func (t *Tunnel) SetTable(table *address.Table) {
	t.update(func() {
		t.table.Store(table)
		t.subnets = table.ListSubnets()
		t.domains = table.ListDomains()
	})
}

// ExcludeName keeps a router's, controller's or proxy's name from being intercepted.
func (t *Tunnel) ExcludeName(host string) { t.excludedNames.Store(address.FoldName(host), true) }

// ExcludeAddress keeps ip from being intercepted. The routes have changed when it returns.
func (t *Tunnel) ExcludeAddress(ip netip.Addr) {
	ip = ip.WithZone("")
	t.mutex.Lock()
	isExcluded := t.excludedAddresses[ip]
	t.mutex.Unlock()
	if !isExcluded {
		t.update(func() { t.excludedAddresses[ip] = true })
	}
}

// update calls change under the lock, brings the system up to date, and logs each new problem.
func (t *Tunnel) update(change func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change()
	if t.system == nil {
		return
	}
	warnings := map[string]bool{}
	for _, problem := range t.reconcile() {
		if problem == nil {
			continue
		}
		warnings[problem.Error()] = true
		if !t.warnings[problem.Error()] {
			t.options.Logger.Warn("not intercepted", "reason", problem)
		}
	}
	t.warnings = warnings
}

func (t *Tunnel) reconcile() (problems []error) {
	nameServers := t.system.ListNameServers()
	t.nameServers.Store(&nameServers)
	var excluded []netip.Addr
	for ip := range t.excludedAddresses {
		excluded = append(excluded, ip)
	}
	for _, server := range nameServers {
		excluded = append(excluded, server.Addr())
	}
	localSubnets, err := t.system.ListLocalSubnets()
	if err != nil {
		return []error{err}
	}
	routes, problems := planRoutes(t.subnets, localSubnets, excluded)
	problems = append(problems, t.system.SetRoutes(routes))
	if t.isServing {
		problems = append(problems, t.system.SetDomains(t.domains))
	}
	return problems
}

// findRoute returns false unless a service covers destination.
func (t *Tunnel) findRoute(network string, destination netip.AddrPort) (address.Route, bool) {
	table := t.table.Load()
	if table == nil {
		return address.Route{}, false
	}
	host := address.Host{IP: destination.Addr()}
	if t.options.Range.Contains(host.IP) {
		host = address.Host{Name: t.names.FindName(host.IP)}
	}
	return table.Lookup(network, address.Destination{Host: host, Port: destination.Port()})
}
