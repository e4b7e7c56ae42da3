package intercept

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

// dnsCoverage is what DNS must keep inside the tunnel. Its names are sorted and folded.
type dnsCoverage struct {
	// HasServices is unset while the services are unknown.
	HasServices bool `json:"has_services"`
	// Names omits those in address.Zone, which is covered whole.
	Names           []string `json:"names,omitempty"`
	WildcardDomains []string `json:"wildcard_domains,omitempty"`
	// ExcludedNames are not intercepted, whatever covers them.
	ExcludedNames []string `json:"excluded_names,omitempty"`
	addressCoverage
}

// startDNS serves DNS and sends the system's queries there. stop loses no query that arrives before or after it.
func (t *Tunnel) startDNS(stack *packetStack) (stop func(), err error) {
	service := newDNSService(&t.responder)
	deviceSockets, deviceError := service.ServeDevice(stack)
	sockets, ports, err := service.ServeRedirects()
	stop = func() {
		t.mutex.Lock()
		if t.redirectPorts = nil; t.system != nil {
			t.logNewProblems(nil, t.system.ReleaseResolver())
		}
		t.mutex.Unlock()
		service.Drain()
		append(sockets, deviceSockets...).Close()
		service.Close()
	}
	if err = errors.Join(deviceError, err); err == nil {
		err = t.startResolver(stack, ports)
	}
	if err == nil {
		var listenSockets socketGroup
		listenSockets, err = takeListenAddress(service)
		sockets = append(sockets, listenSockets...)
	}
	if err != nil {
		stop()
	}
	return stop, err
}

// takeListenAddress follows startResolver, at which the resolver process releases the address. A slow one does that later.
func takeListenAddress(service *dnsService) (socketGroup, error) {
	const releaseTimeout = 5 * time.Second
	for deadline := time.Now().Add(releaseTimeout); ; time.Sleep(drainPollInterval) {
		if sockets, err := service.ServeListenAddress(); !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return sockets, err
		}
	}
}

func (t *Tunnel) startResolver(stack *packetStack, ports redirectPorts) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.stack, t.redirectPorts = stack, &ports
	// Only the first failure is fatal, because it shows a missing privilege.
	if err := t.system.SetResolver(t.describeResolver()); err != nil && !errors.Is(err, errIncompleteResolver) {
		return fmt.Errorf("change the resolver settings (--dns-listen leaves them alone): %w", err)
	}
	return nil
}

// reconcileResolver requires t.mutex.
func (t *Tunnel) reconcileResolver() {
	if t.system != nil && t.redirectPorts != nil {
		t.resolverWarnings = t.logNewProblems(t.resolverWarnings, t.system.SetResolver(t.describeResolver()))
	}
}

// describeResolver requires t.mutex and t.redirectPorts.
func (t *Tunnel) describeResolver() resolverSettings {
	return resolverSettings{t.describeCoverage(), *t.redirectPorts, t.routing, t.unanswered.recordTakeover}
}

// describeCoverage requires t.mutex.
func (t *Tunnel) describeCoverage() dnsCoverage {
	isInZone := func(name string) bool { return isInDomain(name, address.Zone) }
	return dnsCoverage{
		HasServices: t.hasServices(), Names: slices.DeleteFunc(slices.Clone(t.coveredNames.exact), isInZone),
		WildcardDomains: t.coveredNames.wildcardDomains, ExcludedNames: t.exclusions.ListQueriedNames(), addressCoverage: t.getAddressCoverage(),
	}
}

// The following methods implement coverageSource.

func (t *Tunnel) hasServices() bool { return t.table.Load() != nil }

// isListedName falls back on the names of earlier runs while the services are unknown.
func (t *Tunnel) isListedName(name string) bool {
	if table := t.coverage.Load(); table != nil {
		return table.HasHost(address.Host{Name: name})
	}
	return t.names.HasName(name)
}

func (t *Tunnel) findExcludedName(queried string) string { return t.exclusions.FindName(queried) }

func (t *Tunnel) getAddressCoverage() addressCoverage {
	if coverage := t.addressCoverage.Load(); coverage != nil {
		return *coverage
	}
	return addressCoverage{}
}

func (t *Tunnel) findAssignedName(ip netip.Addr) string { return t.names.FindName(ip) }

// assignAddress gives a query that could mean different services an address that refuses every connection.
// A failure would make the resolver try its next search domain, which may have a public address for the name.
func (t *Tunnel) assignAddress(client netip.Addr, names []string) (netip.Addr, error) {
	table, selected := t.table.Load(), names[0]
	for _, other := range names[1:] {
		if table == nil {
			return netip.Addr{}, errNoAddress
		}
		services, otherServices := table.ListServices(address.Host{Name: names[0]}), table.ListServices(address.Host{Name: other})
		if !slices.Equal(services, otherServices) {
			t.ambiguityWarning.Do(func() {
				t.options.Logger.Warn("refusing a name that a search domain gives two meanings: "+
					"use SERVICE."+address.Zone+" or ADDRESS.SERVICE."+address.Zone,
					"name", names[0], "services", services, "short_name", other, "services_of_short_name", otherServices)
			})
			return t.options.getRefusingAddress(), nil
		}
		// A wildcard matches a full name with a search domain too, and the site has no such server.
		if strings.Contains(other, ".") && !table.ListsName(names[0]) {
			selected = other
		}
	}
	return t.names.AssignAddress(client, selected)
}
