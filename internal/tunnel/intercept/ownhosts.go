package intercept

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/wire/netdial"
)

// exclusionCheckInterval separates the checks that each exemption still has its reason, and those of the listening ports.
const exclusionCheckInterval = 5 * time.Second

// OwnHosts holds the HOST:PORT addresses that other programs need in order to use the tunnel's cluster.
type OwnHosts struct {
	// Trusted holds those that no router can influence, such as the HTTP proxy's and the OIDC provider's. They are exempt.
	Trusted []string
	// A compromised router can add any address to these two. So a controller is exempt only if the signed view has it too,
	// and a router only through Options.Exempt.
	Controllers, Routers []string
}

func (h OwnHosts) listNodes() []string { return slices.Concat(h.Controllers, h.Routers) }

// ExcludeName lets a name resolve as it would without the tunnel, until isNeeded returns false, which must not block.
func (t *Tunnel) ExcludeName(name string, isNeeded func() bool) {
	t.exclusions.AddHold(exemption{name: address.FoldName(name), isNameOnly: true}, isNeeded)
}

// ExemptWhile exempts the TCP connections to server until isNeeded returns false, which must not block.
// The routing rules have changed when it returns.
func (t *Tunnel) ExemptWhile(server netip.AddrPort, isNeeded func() bool) {
	t.addHold(exemptConnections(server), isNeeded)
}

func exemptConnections(server netip.AddrPort) exemption {
	return exemption{subnet: toHostPrefix(server.Addr().Unmap()), network: address.TCP, port: server.Port()}
}

// addHold waits for t.mutex only if the destination is covered. New routes cause another reconcile, which finds a concurrent hold.
func (t *Tunnel) addHold(added exemption, isNeeded func() bool) {
	t.exclusions.AddHold(added, isNeeded)
	if t.isRouted(added) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.reconcileRoutes()
	}
}

// isRouted reports whether any tunnel of the machine covers the address of entry.
func (t *Tunnel) isRouted(entry exemption) bool {
	routes := t.allRoutes.Load()
	return routes != nil && containsAddress(*routes, entry.subnet.Addr())
}

func (t *Tunnel) listRoutes() []netip.Prefix {
	if routes := t.routes.Load(); routes != nil {
		return *routes
	}
	return nil
}

// excludeAnswer takes the addresses of an excluded name. The routing rules have changed when it returns.
func (t *Tunnel) excludeAnswer(name string, addresses []netip.Addr) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if containsAnyAddress(t.listRoutes(), t.exclusions.RecordAnswer(name, addresses)) {
		t.reconcileRoutes()
	}
}

// inheritNodes returns Tunnel.inheritedNodes. An older release exempted every port of a verified host, so each node there inherits its own.
func inheritNodes(saved servicesFile, options Options) map[string][]netip.Addr {
	if len(saved.VerifiedNodes) == 0 || options.ListOwnHosts == nil {
		return saved.InheritedNodes
	}
	byHost := map[string][]netip.Addr{}
	for node, addresses := range saved.VerifiedNodes {
		host, _, _ := net.SplitHostPort(node)
		byHost[host] = addresses
	}
	inherited := maps.Clone(saved.VerifiedNodes)
	hosts, _ := options.ListOwnHosts()
	for _, node := range hosts.listNodes() {
		if host, _, _ := net.SplitHostPort(node); inherited[node] == nil && byHost[host] != nil {
			inherited[node] = byHost[host]
		}
	}
	return inherited
}

// loadExemptions also keeps what the last run exempted for a name, so that no connection to it is reset before the name is resolved.
func (t *Tunnel) loadExemptions() {
	for _, declared := range parseExemptions(t.options.Exempt) {
		t.exclusions.AddHold(declared, func() bool { return true })
	}
	t.loadOwnHosts()
	for _, earlier := range t.system.ListExemptions() {
		if t.exclusions.MayResolveTo(earlier) {
			t.exclusions.AddHold(earlier, func() bool { return !t.hasResolvedNames.Load() })
		}
	}
}

// loadOwnHosts keeps the last result of options.ListOwnHosts if that fails.
func (t *Tunnel) loadOwnHosts() (isChanged bool) {
	if t.options.ListOwnHosts == nil {
		return false
	}
	hosts, err := t.options.ListOwnHosts()
	if err != nil {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	nodes := hosts.listNodes()
	areNodesChanged := !slices.Equal(nodes, t.ownHosts.listNodes())
	t.ownHosts = hosts
	// The writer of the services may still read the former map.
	inherited := maps.Clone(t.inheritedNodes)
	maps.DeleteFunc(inherited, func(node string, _ []netip.Addr) bool { return !slices.Contains(nodes, node) })
	if len(inherited) < len(t.inheritedNodes) {
		t.inheritedNodes = inherited
		t.requestSave()
	}
	t.updateNodeExemptions()
	return t.exclusions.SetOwnHosts(hosts.Trusted) || areNodesChanged
}

// updateNodeExemptions requires t.mutex.
func (t *Tunnel) updateNodeExemptions() {
	exempt := parseExemptions(slices.DeleteFunc(slices.Clone(t.ownHosts.Controllers), t.isUnsignedController))
	for node, addresses := range t.inheritedNodes {
		for _, listed := range parseExemptions([]string{node}) {
			if listed.name != "" {
				exempt = append(exempt, exemption{name: listed.name, isNameOnly: true})
			}
			for _, ip := range addresses {
				exempt = append(exempt, listed.withAddress(ip))
			}
		}
	}
	t.exclusions.SetNodes(exempt)
}

// isUnsignedController requires t.mutex.
func (t *Tunnel) isUnsignedController(node string) bool {
	return slices.Contains(t.ownHosts.Controllers, node) && !slices.Contains(t.views.Controllers, node)
}

// updateExclusions ends the exemptions whose reason has gone, and adds those of new hosts and listening ports.
func (t *Tunnel) updateExclusions() {
	areHostsChanged := t.loadOwnHosts()
	if areHostsChanged {
		notify(t.lookupRequests)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.exclusions.DropEndedHolds(t.listRoutes()) || areHostsChanged || t.system != nil && t.system.HasOtherListeners() {
		t.reconcileRoutes()
		t.reconcileResolver()
	}
}

// resolveOwnHosts finds the addresses that other programs may have got without the tunnel's DNS server, and reports the covered nodes.
func (t *Tunnel) resolveOwnHosts(ctx context.Context) {
	t.mutex.Lock()
	subnets, nodes := t.subnets, t.ownHosts.listNodes()
	t.mutex.Unlock()
	if len(subnets) > 0 {
		for _, name := range t.exclusions.ListNamesToResolve(subnets) {
			if addresses, err := netdial.Resolver.LookupNetIP(ctx, "ip", name); err == nil {
				t.excludeAnswer(name, addresses)
			}
		}
	}
	t.hasResolvedNames.Store(true)
	t.reportNodes(slices.DeleteFunc(nodes, func(node string) bool { return !t.isNodeIntercepted(ctx, node) }))
}

// isNodeIntercepted reports whether another program's connection to a HOST:PORT would enter the tunnel.
func (t *Tunnel) isNodeIntercepted(ctx context.Context, node string) bool {
	listed, err := parseExemption(node)
	if err != nil {
		return false
	}
	addresses := []netip.Addr{listed.subnet.Addr()}
	if listed.name != "" {
		addresses, _ = netdial.Resolver.LookupNetIP(ctx, "ip", listed.name)
	}
	// A view changes the routes and the exemptions together.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	exempt := t.exclusions.ListExemptions()
	return t.isCoveredName(listed.name) || slices.ContainsFunc(addresses, func(ip netip.Addr) bool {
		isExempt := func(entry exemption) bool { return entry.includes(listed.withAddress(ip.Unmap())) }
		return containsAddress(t.listRoutes(), ip.Unmap()) && !slices.ContainsFunc(exempt, isExempt)
	})
}

// reportNodes warns once of each intercepted node, and of each that only an older release's check exempts.
func (t *Tunnel) reportNodes(intercepted []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slices.ContainsFunc(intercepted, t.isUnsignedController) {
		notify(t.viewRequests)
	}
	warnings := map[string]string{}
	declared := parseExemptions(t.options.Exempt)
	for node := range t.inheritedNodes {
		listed, _ := parseExemption(node)
		isDeclared := slices.ContainsFunc(declared, func(entry exemption) bool { return entry.includes(listed) })
		if !isDeclared && !slices.Contains(t.views.Controllers, node) {
			warnings[node] = "a covered router or controller is exempt only until the identity file drops it: declare it with --exempt"
		}
	}
	for _, node := range intercepted {
		warnings[node] = "other programs cannot reach a covered router or controller: if this is its real address, declare it with --exempt"
	}
	for node, message := range warnings {
		if t.nodeWarnings[node] != message {
			t.options.Logger.Warn(message, "address", node)
		}
	}
	t.nodeWarnings = warnings
}

// ViewRequests receives a value, about once a minute, while a covered controller is missing from the signed view.
// A change of the controllers alone causes no new view.
func (t *Tunnel) ViewRequests() <-chan struct{} { return t.viewRequests }
