package edge

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// listenerName holds the service_name and host_name of a ListenerStatement.
type listenerName struct{ service, host string }

// findLocalBindings returns the grants with name. It builds localBindings at most once in a heartbeat interval.
func (s *Server) findLocalBindings(name listenerName) []ids.Binding {
	if s.localBindings == nil {
		s.localBindings = map[listenerName][]ids.Binding{}
		for binding, retained := range s.grants.All() {
			key := listenerName{retained.statement.ServiceName, retained.statement.HostName}
			s.localBindings[key] = append(s.localBindings[key], binding)
		}
	}
	return s.localBindings[name]
}

// listLocalListeners builds a ticket from the listeners at this router, if the ingress has none for the service with name and host.
func (s *Server) listLocalListeners(now clock.Instant, name, host string) {
	if s.DisableTicketCache || s.ingress.HasTicket(name, host) || s.pool.IsAvailable() {
		return
	}
	for _, binding := range slices.Sorted(slices.Values(s.findLocalBindings(listenerName{name, host}))) {
		retained, isRetained := s.grants.Get(binding)
		if !isRetained || retained.statement.HostName != host {
			continue
		}
		statement := retained.statement
		if listed := s.egress.ListLocally(s.egress.FindOnline(binding), retained.Statement, statement); listed != nil {
			s.ingress.StartLocalTicket(now, statement, retained.Index)
			s.ingress.ListLocally(now, statement, listed, retained.Index)
		}
	}
}
