package intercept

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

// orphanResetDuration is how long the routes to the device outlast a crashed tunnel, so that its clients get their resets.
const orphanResetDuration = time.Second

// fallbackServer is the DNS server of the resolver process. Its methods must not be called concurrently.
type fallbackServer struct {
	// system manages the device, and the firewall while the tunnel is stopped.
	system   *linuxSystem
	dns      *systemDNS
	coverage savedCoverage
	service  *dnsService
	sockets  socketGroup
	ports    redirectPorts
	// releaseDevice is nil unless the server reads the device.
	releaseDevice func()
	// discoveryRequests starts discoverStoppedPrefixes.
	discoveryRequests chan struct{}
	// routing is resolverState.Routing. nat64 starts from it.
	routing *savedRouting
	nat64   nat64State
	// listenSockets serves Options.DNSListen, and is nil while the tunnel does.
	listenSockets socketGroup
}

func newFallbackServer(options Options, owner rank, watcher *watcher) *fallbackServer {
	s := &fallbackServer{system: &linuxSystem{options: options, watcher: watcher}, discoveryRequests: make(chan struct{}, 1)}
	s.dns = newSystemDNS(options, owner, resolverStage, watcher)
	s.service = newDNSService(&responder{options: options, source: &s.coverage, isStopped: true})
	s.coverage.searchList = &s.service.searchList
	s.service.unanswered.isStandby.Store(true)
	return s
}

// SetState must precede the first Reconcile.
func (s *fallbackServer) SetState(state *resolverState) {
	s.coverage.current.Store(&state.Coverage)
	// The tunnel has seen these too, and at a takeover they would count as the newest.
	s.system.TakeAdvertisedNAT64Prefixes()
	if s.routing, s.nat64 = state.Routing, (nat64State{}); s.routing != nil {
		s.nat64.AddPrefixes(s.routing.NAT64Prefixes)
	}
}

// ReleaseListenAddress lets the tunnel bind Options.DNSListen.
func (s *fallbackServer) ReleaseListenAddress() {
	if s.listenSockets != nil {
		s.service.Drain()
		s.listenSockets.Close()
		s.listenSockets = nil
	}
}

// ReleaseFirewall leaves the firewall to a tunnel that has set its own.
func (s *fallbackServer) ReleaseFirewall() { s.system.firewallCopy.Close() }

// Reconcile serves the redirected queries that the tunnel does not take, and the device unless handle is noDevice.
func (s *fallbackServer) Reconcile(handle deviceHandle) (err error) {
	// The servers of the last call suffice for the queries that wait at the device, and a hung systemd-resolved delays the next list.
	if s.service.nameServers.Load() == nil {
		s.readSettings()
	}
	// That address may be taken, which need not stop the rest.
	if handle != noDevice && s.listenSockets == nil {
		s.listenSockets, err = s.service.ServeListenAddress()
	}
	if handle != noDevice && s.releaseDevice == nil {
		err = errors.Join(err, s.takeDevice(handle))
	}
	s.readSettings()
	err = errors.Join(err, s.openSockets())
	settings := resolverSettings{coverage: *s.coverage.current.Load(), ports: s.ports}
	if handle != noDevice && s.releaseDevice != nil {
		return errors.Join(err, s.system.reconcileLink(false), s.dns.Reconcile(settings, s.system.linkIndex), s.reconcileStoppedRoutes())
	}
	// New queries must avoid the device before the server stops reading it.
	defer s.ReleaseDevice()
	s.dns.resolved.linkIndex = 0
	return errors.Join(err, s.dns.SetRedirects(settings, false))
}

func (s *fallbackServer) openSockets() (err error) {
	if s.sockets == nil {
		s.sockets, s.ports, err = s.service.ServeRedirects()
	}
	return err
}

func (s *fallbackServer) readSettings() {
	s.service.nameServers.Store(new(s.dns.ListNameServers()))
	s.service.searchList.Store(new(s.dns.ReadSearchList()))
}

// takeDevice answers DNS at the device, refuses everything else, and resets the connections of a crashed tunnel.
func (s *fallbackServer) takeDevice(handle deviceHandle) error {
	options := s.system.options
	if err := s.system.configureLink(); err != nil {
		return err
	}
	device, err := openDevice(handle)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	findNoRoute := func(string, netip.AddrPort) (address.Route, error) { return address.Route{}, address.ErrNotCovered }
	stack, err := newPacketStack(ctx, device, findNoRoute, nil, options.Logger)
	if err != nil {
		cancel()
		return errors.Join(err, device.Close())
	}
	sockets, err := s.service.ServeDevice(stack)
	s.service.unanswered.isStandby.Store(false)
	var tasks sync.WaitGroup
	s.releaseDevice = func() {
		s.service.unanswered.isStandby.Store(true)
		s.service.Drain()
		cancel()
		sockets.Close()
		stack.Close()
		device.Close()
		tasks.Wait()
	}
	tasks.Go(func() { _ = stack.ReadPackets() })
	s.system.firewall = s.system.manageTable(newFirewallTable(options.Interface))
	tasks.Go(func() {
		repeatTask(ctx, s.discoveryRequests, discoveryInterval, func() { s.discoverStoppedPrefixes(ctx) })
	})
	orphans, linkIndex := s.system.ListConnections(), s.system.linkIndex
	stack.ResetOrphans(orphans)
	if len(orphans) == 0 {
		withdrawDeviceRoutes(options, linkIndex)
	}
	tasks.Go(func() {
		select {
		case <-ctx.Done():
		case <-time.After(orphanResetDuration):
			withdrawDeviceRoutes(options, linkIndex)
		}
	})
	return err
}

// ReleaseDevice returns once the server no longer reads the device or changes its routes.
func (s *fallbackServer) ReleaseDevice() {
	if s.releaseDevice != nil {
		s.releaseDevice()
		s.releaseDevice = nil
	}
}

// Close leaves the refusal of queries in place.
func (s *fallbackServer) Close() {
	_ = s.dns.Release()
	s.ReleaseDevice()
	s.ReleaseFirewall()
	s.service.Drain()
	append(s.sockets, s.listenSockets...).Close()
	s.service.Close()
	_ = s.dns.Close()
}
