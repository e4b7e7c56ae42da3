package ingress

import (
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/discovery"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// An addressable service has one ticket for each host that was dialed, and an empty one that names no host.
// No controller announces the moves of those hosts. So the ingress asks when one may have moved, and repeats that while a device waits.

const (
	// The requests for one host's ticket are minLocateInterval apart at first, and maxLocateInterval later.
	minLocateInterval = 100 * time.Millisecond
	maxLocateInterval = 2 * time.Second
	// While the cache has more than maxTicketCount tickets, a host's outlasts its last dial only by sweepInterval.
	maxTicketCount = 2 * maxPrefetchCount
)

// ticketKey identifies a ticket. host is as in Ticket.
type ticketKey struct {
	id   ids.Service
	host string
}

func getTicketKey(ticket *wirev1.Ticket) ticketKey {
	return ticketKey{ids.Service(ticket.GetServiceId()), ticket.GetHost()}
}

// getStatementKey returns the key of the ticket that may list the listener of statement.
func getStatementKey(statement *wirev1.ListenerStatement) ticketKey {
	return ticketKey{ids.Service(statement.ServiceId), statement.HostName}
}

// ticketName is a ticketKey as a device names it.
type ticketName struct{ service, host string }

// String is for errors.
func (n ticketName) String() string {
	if n.host == "" {
		return fmt.Sprintf("service %q", n.service)
	}
	return fmt.Sprintf("host %q of service %q", n.host, n.service)
}

func (s *service) getName() ticketName { return ticketName{s.name, s.host} }

// hostLocator is the part of a ticket that concerns addressable services.
type hostLocator struct {
	// isAddressable is from the answer with the greatest index.
	isAddressable bool
	// locateTimer is scheduled for one interval after each request of locateHost. isSuspected says that it has been called since.
	locateTimer   clock.Timer
	locateBackoff liveness.Backoff
	isSuspected   bool
	// hasStreamWatcher says that a watcher has asked for one binding, as a stream without a circuit does. A dial repeats its own requests.
	hasStreamWatcher bool
}

// mayListHosts is false for a ticket whose key does not suit the service, whose setting may have changed.
func (s *service) mayListHosts() bool { return s.isAddressable == (s.host != "") }

// findHost returns the host for which the client was offered binding, or "". An open names only the service and the binding.
func (c *Client) findHost(binding ids.Binding) string {
	if known := c.ingress.tickets.listeners[binding]; known != nil && c.namedBindings[binding] != 0 {
		return known.service.host
	}
	return ""
}

func (s *service) selectRetention() time.Duration {
	if s.host != "" && s.cache.byID.Len() > maxTicketCount {
		return sweepInterval
	}
	return ticketRetention
}

// mayBeOutdated reports whether a controller should answer a new dial, because no listener of the ticket's host would accept it.
// binding is that of the Resolve.
func (s *service) mayBeOutdated(binding ids.Binding) bool {
	return s.host != "" && binding == 0 && s.cache.pool.IsAvailable() && !slices.ContainsFunc(s.listeners, func(listed *listener) bool {
		return listed.computeRank() < retainedRank && !listed.computePriority().Class.Has(discovery.Unhealthy)
	})
}

// locateHost follows a sign that the ticket's host has changed its routers. It does nothing if s is nil or names no host.
func (s *service) locateHost(now clock.Instant) {
	if s == nil || s.host == "" {
		return
	}
	if s.isSuspected = true; !s.locateTimer.IsScheduled() {
		s.locateTimer.Fire, s.locateBackoff = s.handleLocateTimer, liveness.Backoff{Min: minLocateInterval, Max: maxLocateInterval}
		s.handleLocateTimer(now)
	}
}

// addStreamWatcher restarts the requests, which may have stopped while nothing waited.
func (s *service) addStreamWatcher(now clock.Instant) {
	if s.hasStreamWatcher = true; !s.locateTimer.IsScheduled() {
		s.locateHost(now)
	}
}

func (s *service) handleLocateTimer(now clock.Instant) {
	isLost := len(s.unreachable)+len(s.missingAt) > 0
	s.hasStreamWatcher = s.hasStreamWatcher && s.watchers.Len() > 0
	isAwaited := s.circuitCount > 0 || s.hasStreamWatcher
	if s.isSuspected || isLost && isAwaited {
		s.isSuspected = false
		s.cache.refreshes.Add(s, now)
		s.cache.Timers.Schedule(&s.locateTimer, now.Add(s.locateBackoff.Next(s.cache.Random)))
	}
}
