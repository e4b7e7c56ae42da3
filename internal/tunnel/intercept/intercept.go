// Package intercept is the tunnel command: it takes the packets for services' addresses
// from a TUN device, turns them into overlay connections, and answers DNS for services' names.
//
// No DNS query passes uninspected between the first start and Remove: it reaches the tunnel, or else the tunnel's
// resolver process (RunResolver), or else is refused. See journal/tunnel-resolver.md.
//
// The core is portable: it reads and writes a device, and tells a system which routes and DNS settings it needs.
// linuxSystem sets them itself, and parentSystem asks another process, which then decides how much of that invariant holds.
package intercept

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/tunnel"
	"github.com/wirrin-logistics/holdfast/internal/tunnel/names"
	"github.com/wirrin-logistics/holdfast/internal/wire/netdial"
)

const (
	// DefaultInterface is the name of the TUN device.
	DefaultInterface = "holdfast0"
	// deviceMTU is large because packets never leave the machine, and their cost is mostly per packet.
	// A device behind a gateway still gets segments of the size that it advertises.
	deviceMTU = 65000
	// minReconcileInterval bounds the work that a burst of changes to the system causes.
	minReconcileInterval = 100 * time.Millisecond
	// After a change, the system is checked again at intervals that grow from firstRecheckInterval, because
	// a service that is starting does not report when it is ready.
	firstRecheckInterval = time.Second
	maxRecheckInterval   = 2 * time.Minute
	recheckGrowth        = 8
	// saveRetryInterval separates the attempts to write a file.
	saveRetryInterval = 5 * time.Second
)

// DefaultRange is reserved for benchmarks by RFC 2544, so it occurs neither on the Internet nor on most LANs.
var DefaultRange = netip.MustParsePrefix("198.18.0.0/15")

// deviceIPv6Address is the source of connections to services' IPv6 addresses.
var deviceIPv6Address = netip.MustParseAddr("fd68:6f6c:6466::1")

// Options configures a Tunnel.
type Options struct {
	Interface string
	// Range supplies the device's address, the DNS server's, and one for each name.
	Range netip.Prefix
	// DNSListen, if valid, is a socket address to serve DNS on, instead of changing the system's resolver settings.
	DNSListen netip.AddrPort
	// NamesFile keeps each name's address across restarts.
	NamesFile string
	// ServicesFile keeps what is covered across restarts, for a start at which no router answers.
	ServicesFile string
	// ClusterID identifies the log to which the index of a View refers.
	ClusterID string
	// ListOwnHosts, if set, is called every few seconds.
	ListOwnHosts func() (OwnHosts, error)
	// Exempt holds the HOST:PORT, udp://HOST:PORT or HOST that take the ordinary network although a service covers them.
	Exempt []string
	// UDPServers holds the PORT or FIRST-LAST of the UDP servers, on this machine or behind it, that answer covered addresses in clear.
	UDPServers []string
	// Gateways lists the gateways that share Range with this one, if any.
	Gateways names.Group
	// LoadCredentials returns the current credentials, with which a gateway authenticates to the others.
	LoadCredentials func() (*pki.Credentials, error)
	// ParentSocket, if set, is the path of a Unix socket at which another process supplies the device and changes the system.
	// Interface, DNSListen, Exempt, UDPServers, Gateways and ResolverCommand must then have their defaults.
	ParentSocket string
	// ResolverCommand is a command line that calls RunResolver. It is empty if a service manager runs that process.
	ResolverCommand []string
	Logger          *slog.Logger
}

// ResolverOptions configures the resolver process, which gets everything else from its tunnel.
type ResolverOptions struct {
	Interface string
	// StateFile keeps what is covered across restarts of this process.
	StateFile string
	// ExitsWhenUnused is set if a tunnel has started the process, and so would start another.
	ExitsWhenUnused bool
	Logger          *slog.Logger
}

// Check returns an error for an invalid Interface, Range, DNSListen, Exempt or UDPServers.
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
	return o.checkExemptions()
}

func (o Options) checkRangeIsUnused(localSubnets []netip.Prefix) error {
	if index := slices.IndexFunc(localSubnets, o.Range.Overlaps); index >= 0 {
		return fmt.Errorf("range=%s overlaps this machine's address=%s: choose another --range", o.Range, localSubnets[index])
	}
	return nil
}

// redirectsQueries reports whether the kernel sends the tunnel the queries for other name servers.
func (o Options) redirectsQueries() bool { return o.ParentSocket == "" }

func (o Options) getDeviceAddress() netip.Addr { return o.Range.Addr().Next() }

func (o Options) getDNSAddress() netip.Addr { return o.getDeviceAddress().Next() }

// getDNSIPv6Address is where the device takes the redirected IPv6 queries of other machines.
func (o Options) getDNSIPv6Address() netip.Addr {
	return embedSubnet(netip.PrefixFrom(deviceIPv6Address, 96).Masked(), toHostPrefix(o.getDNSAddress())).Addr()
}

// getRefusingAddress belongs to no name, so it refuses every connection.
func (o Options) getRefusingAddress() netip.Addr { return o.getDNSAddress().Next() }

// system is the operating system's side of a Tunnel. Its methods other than ExemptConnection and FindClient are not called concurrently.
type system interface {
	// SetRoutes routes sorted, disjoint prefixes to the device, except exempt, which has no names. They stay blocked once it has gone.
	SetRoutes(prefixes []netip.Prefix, exempt []exemption) error
	// ExemptConnection applies one exemption, which has a sourcePort, until the next SetRoutes. That repairs a failure.
	ExemptConnection(own exemption)
	// ListExemptions returns those of the last SetRoutes, which an earlier process may have called.
	ListExemptions() []exemption
	// HasOtherListeners reports whether the listening TCP ports have changed since the last SetRoutes.
	HasOtherListeners() bool
	// GuardLANs keeps prefixes of attached subnets from the default route, which they would take if the machine left them while no tunnel runs.
	GuardLANs(prefixes []netip.Prefix) error
	// ListRoutes returns the prefixes of the last SetRoutes, which an earlier process may have called.
	ListRoutes() ([]netip.Prefix, error)
	// ListAllRoutes is ListRoutes for all tunnels of the machine, running or stopped.
	ListAllRoutes() []netip.Prefix
	// ListConnections returns the TCP connections to the prefixes of ListRoutes, as far as the system tracks them.
	ListConnections() []tunnel.FlowKey
	// FindClient returns the source that a TCP connection to the device had before any source NAT.
	FindClient(connection tunnel.FlowKey) netip.AddrPort
	// ListLocalSubnets returns the addresses of the other interfaces, each with its prefix length while its link is up.
	ListLocalSubnets() ([]netip.Prefix, error)
	// SetResolver sends the system's queries to the tunnel, and prepares the resolver process to take over.
	SetResolver(settings resolverSettings) error
	// GetResolverState returns what the resolver process had when the system was opened, or nil.
	GetResolverState() *resolverState
	// ReleaseResolver sends new queries to the resolver process.
	ReleaseResolver() error
	// TakeAdvertisedNAT64Prefixes returns the prefixes that routers have advertised since the last call.
	TakeAdvertisedNAT64Prefixes() nat64Prefixes
	// ListNameServers must precede SetResolver, which uses what it has read.
	ListNameServers() nameServers
	// ReadSearchList must follow ListNameServers.
	ReadSearchList() searchList
	// WatchChanges returns a channel that receives a value when something that the other methods read or set may have changed.
	WatchChanges() <-chan struct{}
	// Close hands the device, which must be closed, to the resolver process.
	Close() error
}

type resolverSettings struct {
	coverage dnsCoverage
	ports    redirectPorts
	routing  savedRouting
	// onTakeover precedes the queries after each start of the tunnel's lease.
	onTakeover func()
}

// errIncompleteResolver is wrapped by an error of SetResolver after which a running tunnel still gets the queries.
var errIncompleteResolver = errors.New("the resolver settings are incomplete")

// Tunnel intercepts the services of its current table. It is safe for concurrent use.
type Tunnel struct {
	responder
	options Options
	device  device
	names   *names.Table
	// protectSocket lets one of the tunnel's own connections bypass the device.
	protectSocket netdial.ControlFunc
	// exemptConnection and findClient are the methods of system that need no mutex.
	exemptConnection func(own exemption)
	findClient       func(connection tunnel.FlowKey) netip.AddrPort
	// orphans holds the connections that an earlier process left open.
	orphans []tunnel.FlowKey
	// table is nil until there are saved or current services.
	table atomic.Pointer[address.Table]
	// coverage has the hosts of table, and those of knownViews.NewerUnsigned. It is set before table.
	coverage atomic.Pointer[address.Table]
	// subnetsInRange holds the services' subnets that are a part of options.Range. It is set before table.
	subnetsInRange atomic.Pointer[[]netip.Prefix]
	// routes holds the argument of the last system.SetRoutes, and addressCoverage describes it.
	routes          atomic.Pointer[[]netip.Prefix]
	addressCoverage atomic.Pointer[addressCoverage]
	// allRoutes holds routes and those of the machine's other tunnels.
	allRoutes  atomic.Pointer[[]netip.Prefix]
	exclusions *exclusions
	// hasResolvedNames is set after the first resolveOwnHosts.
	hasResolvedNames atomic.Bool
	servicesWriter   servicesWriter
	// saveRequests starts saveState, and lookupRequests resolveOwnHosts.
	saveRequests, lookupRequests, viewRequests chan struct{}
	// discoveryRequests starts discoverNAT64Prefixes.
	discoveryRequests chan struct{}
	// ambiguityWarning limits the warnings about names with two meanings.
	ambiguityWarning rate.Sometimes
	// rangeWarning limits the warnings about unassigned or ambiguous addresses of options.Range.
	rangeWarning rate.Sometimes

	// mutex guards the fields below.
	mutex sync.Mutex
	// system is nil after Close.
	system system
	// stack is nil before Serve.
	stack *packetStack
	// subnets is what to intercept, before exclusions.
	subnets []netip.Prefix
	// redirectPorts is nil unless the DNS server runs, so that queries may be sent to it.
	redirectPorts *redirectPorts
	nat64         nat64State
	// routing describes the last reconcileRoutes.
	routing      savedRouting
	coveredNames coveredNames
	views        knownViews
	ownHosts     OwnHosts
	// inheritedNodes holds the addresses at which an older release has verified a covered node. They stay exempt at the node's port
	// while ownHosts lists it, so that an upgrade cuts no other program off. It is replaced, never modified.
	inheritedNodes map[string][]netip.Addr
	// nodeWarnings holds the last warning about each node, which is not logged again.
	nodeWarnings map[string]string
	// routeWarnings and resolverWarnings hold the problems that the last reconcile found, which are not logged again.
	routeWarnings, resolverWarnings []string
}

// Open creates the TUN device, and routes to it what the last run covered. The resolver settings change only in Serve.
func Open(options Options) (*Tunnel, error) {
	if err := options.Check(); err != nil {
		return nil, err
	}
	if options.ParentSocket != "" {
		t, err := openWithParent(options)
		if err != nil {
			return nil, fmt.Errorf("--tun-socket=%q: %w", options.ParentSocket, err)
		}
		return t, nil
	}
	device, system, err := openSystem(options)
	if err != nil {
		return nil, err
	}
	return newTunnel(options, device, system), nil
}

func newTunnel(options Options, device device, system system) *Tunnel {
	t := &Tunnel{
		options: options, device: device, system: system, exclusions: newExclusions(),
		saveRequests: make(chan struct{}, 1), lookupRequests: make(chan struct{}, 1), viewRequests: make(chan struct{}, 1),
		names: openNames(options), rangeWarning: rate.Sometimes{Interval: time.Minute},
		discoveryRequests: make(chan struct{}, 1), ambiguityWarning: rate.Sometimes{Interval: time.Minute}, orphans: system.ListConnections(),
	}
	t.responder.options, t.source, t.protectSocket = options, t, t.exemptOwnSocket
	t.exemptConnection, t.findClient = system.ExemptConnection, system.FindClient
	saved, err := loadServices(options)
	if err == nil {
		t.adoptViews(saved.knownViews)
		t.nat64.AddPrefixes(saved.NAT64Prefixes)
	} else if !errors.Is(err, fs.ErrNotExist) {
		options.Logger.Warn("ignoring the saved services", "path", options.ServicesFile, "error", err)
	}
	// The last run may have failed to save its services.
	if newer := system.GetResolverState().findNewerView(options.ClusterID, saved.knownViews); newer != nil {
		t.adoptViews(knownViews{saved.View, newer})
	}
	// The last run's routes need no disk.
	blocked, _ := system.ListRoutes()
	blocked = t.nat64.RestorePrefixes(blocked, options.Range)
	t.subnets = append(t.subnets, listUncoveredRoutes(blocked, t.subnets)...)
	t.inheritedNodes = inheritNodes(saved, options)
	if len(saved.AnnouncementSources) > 0 && options.Gateways.IsEmpty() {
		options.Logger.Warn("this gateway no longer broadcasts its names: if it has a standby, give both --gateways")
	}
	t.loadExemptions()
	t.reconcileRoutes()
	return t
}

// Close leaves the device and DNS to the resolver process. Covered addresses stay blocked until Remove.
func (t *Tunnel) Close() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.system == nil {
		return nil
	}
	err := errors.Join(t.device.Close(), t.system.Close())
	t.system = nil
	return err
}

// Serve relays packets and answers DNS until ctx ends or the device fails. It then resets open connections and calls Close.
// It calls onReady once the system sends it both.
func (t *Tunnel) Serve(ctx context.Context, dial tunnel.DialFunc, onReady func()) error {
	defer t.Close()
	group, ctx := errgroup.WithContext(ctx)
	stack, err := newPacketStack(ctx, t.device, t.findRoute, dial, t.options.Logger)
	if err != nil {
		return err
	}
	defer stack.Close()
	stack.findClient = t.findClient
	stack.ResetOrphans(t.orphans)
	stopDNS, err := t.startDNS(stack)
	if err != nil {
		return err
	}
	var tasks sync.WaitGroup
	defer t.saveState()
	defer tasks.Wait()
	if err := t.startReplication(ctx, &tasks); err != nil {
		stopDNS()
		return err
	}
	onReady()
	tasks.Go(func() { repeatTask(ctx, t.saveRequests, saveRetryInterval, t.saveState) })
	tasks.Go(func() { repeatTask(ctx, nil, exclusionCheckInterval, t.updateExclusions) })
	tasks.Go(func() { repeatTask(ctx, t.lookupRequests, resolvedAddressLifetime, func() { t.resolveOwnHosts(ctx) }) })
	tasks.Go(func() {
		repeatTask(ctx, t.discoveryRequests, discoveryInterval, func() { t.discoverNAT64Prefixes(ctx) })
	})
	group.Go(stack.ReadPackets)
	group.Go(func() error {
		t.maintainSystem(ctx)
		// Resets must reach the programs before the device is closed.
		// These calls are not deferred, because during a panic they would block on t.mutex or on open connections.
		stack.WaitForConnections()
		stopDNS()
		stack.Close()
		_ = t.Close()
		return nil
	})
	return group.Wait()
}

func (t *Tunnel) maintainSystem(ctx context.Context) {
	limiter := rate.NewLimiter(rate.Every(minReconcileInterval), 3)
	for interval := firstRecheckInterval; limiter.Wait(ctx) == nil; {
		t.mutex.Lock()
		changes := t.system.WatchChanges()
		t.reconcileRoutes()
		t.reconcileResolver()
		t.mutex.Unlock()
		select {
		case <-ctx.Done():
		case <-changes:
			interval = firstRecheckInterval
		case <-time.After(interval):
			interval = min(recheckGrowth*interval, maxRecheckInterval)
		}
	}
}

// repeatTask calls task at once, at each request and after each interval, until ctx ends.
func repeatTask(ctx context.Context, requests <-chan struct{}, interval time.Duration, task func()) {
	for ctx.Err() == nil {
		task()
		select {
		case <-ctx.Done():
		case <-requests:
		case <-time.After(interval):
		}
	}
}

func notify(requests chan<- struct{}) {
	select {
	case requests <- struct{}{}:
	default:
	}
}

// saveState writes what is unsaved. It holds no lock that traffic or a change of the services needs.
func (t *Tunnel) saveState() {
	t.servicesWriter.Save(t.options)
	t.names.Save()
}

// requestSave requires t.mutex.
func (t *Tunnel) requestSave() {
	if t.table.Load() != nil {
		t.servicesWriter.unsaved.Store(&servicesFile{
			Version: servicesFileVersion, ClusterID: t.options.ClusterID, knownViews: t.views, InheritedNodes: t.inheritedNodes,
			NAT64Prefixes: t.nat64.saved,
		})
		notify(t.saveRequests)
	}
}

// SetView replaces the intercepted services, which Serve then saves. It returns false if a newer view is needed:
// this run or an earlier one has had one, or view is unsigned. Any ingress can make up such a view, so it is ignored.
func (t *Tunnel) SetView(view View) (isCurrent bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	views, isNewer := t.views.addView(view)
	if !isNewer {
		return false
	}
	t.adoptViews(views)
	t.updateNodeExemptions()
	t.requestSave()
	t.reconcileRoutes()
	t.reconcileResolver()
	notify(t.lookupRequests)
	return views.NewerUnsigned == nil
}

func (t *Tunnel) adoptViews(views knownViews) {
	t.views = views
	services := views.listCoveredServices()
	table, coverage := BuildTable(views.Services, t.options.Logger), BuildTable(services, slog.New(slog.DiscardHandler))
	t.coveredNames = listCoveredNames(services)
	t.names.Reserve(t.coveredNames.exact)
	t.subnetsInRange.Store(new(slices.DeleteFunc(table.ListSubnets(), func(subnet netip.Prefix) bool {
		return subnet.Bits() <= t.options.Range.Bits() || !t.options.Range.Contains(subnet.Addr())
	})))
	t.coverage.Store(coverage)
	t.table.Store(table)
	if t.stack != nil {
		t.stack.DropOutdatedRoutes(table)
	}
	t.subnets = coverage.ListSubnets()
}

func (t *Tunnel) reconcileRoutes() {
	if t.system == nil {
		return
	}
	servers := t.system.ListNameServers()
	t.nameServers.Store(&servers)
	t.searchList.Store(new(t.system.ReadSearchList()))
	t.exclusions.SetSearchDomains(t.searchList.Load().domains)
	excluded := t.exclusions.ListExemptions()
	exempt := slices.Concat(excluded, exemptNameServers(servers.listAll()))
	localSubnets, err := t.system.ListLocalSubnets()
	problems := []error{err}
	if err == nil {
		var routes []netip.Prefix
		routes, problems = planRoutes(t.options.Range, t.subnets, localSubnets)
		routes = t.addTranslatedRoutes(routes, localSubnets)
		exempt = append(exempt, t.getAddressCoverage().NAT64Prefixes.translateExemptions(exempt)...)
		t.routes.Store(&routes)
		allRoutes := slices.Concat(routes, t.system.ListAllRoutes())
		t.allRoutes.Store(&allRoutes)
		exempt = selectExemptions(exempt, routes, allRoutes)
		t.routing = savedRouting{
			ClusterID: t.options.ClusterID, ViewIndex: t.views.getCoveredIndex(), Subnets: t.subnets,
			Exempt: formatExemptions(selectExemptions(excluded, routes, nil)), UDPServers: t.options.UDPServers, NAT64Prefixes: t.nat64.saved,
		}
		problems = append(problems, t.system.SetRoutes(routes, exempt), t.system.GuardLANs(listCoveredLANs(t.subnets, localSubnets)))
	}
	t.routeWarnings = t.logNewProblems(t.routeWarnings, problems...)
}

// logNewProblems logs the problems that are not in previous, and returns all.
func (t *Tunnel) logNewProblems(previous []string, problems ...error) (current []string) {
	for _, problem := range problems {
		if problem == nil {
			continue
		}
		current = append(current, problem.Error())
		if !slices.Contains(previous, problem.Error()) {
			t.options.Logger.Warn("not intercepted", "reason", problem)
		}
	}
	return current
}

// findRoute is a routeFunc.
func (t *Tunnel) findRoute(network string, destination netip.AddrPort) (address.Route, error) {
	table := t.table.Load()
	if table == nil {
		return address.Route{}, address.ErrNotCovered
	}
	host := address.Host{IP: t.extractServerAddress(table, destination.Addr())}
	if t.options.Range.Contains(host.IP) {
		if containsAddress(*t.subnetsInRange.Load(), host.IP) {
			t.rangeWarning.Do(func() {
				t.options.Logger.Warn("refusing an address that may mean a service's or a name's: choose another --range", "address", destination.Addr(), "range", t.options.Range)
			})
			return address.Route{}, address.ErrNotCovered
		}
		if host = (address.Host{Name: t.names.FindName(host.IP)}); host.IsZero() && t.options.getRefusingAddress().Less(destination.Addr()) {
			t.rangeWarning.Do(func() {
				t.options.Logger.Warn("refusing an address that this tunnel gave to no name: "+
					"if another gateway did, check --gateways, and if the network uses the range too, choose another --range",
					"address", destination.Addr(), "range", t.options.Range)
			})
		}
	}
	return table.Lookup(network, address.Destination{Host: host, Port: destination.Port()})
}
