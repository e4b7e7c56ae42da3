package edge

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// indexGrants runs at each heartbeat, and keeps localBindings only while no controller answers.
func (s *Server) indexGrants(clock.Instant) {
	if s.localBindings = nil; s.pool.IsAvailable() || s.DisableTicketCache {
		return
	}
	s.localBindings = map[string][]ids.Binding{}
	for binding, retained := range s.grants.All() {
		name := retained.statement.ServiceName
		s.localBindings[name] = append(s.localBindings[name], binding)
	}
}

// listLocalListeners builds a ticket from the listeners at this router, if the ingress has none for the service with name and host.
func (s *Server) listLocalListeners(now clock.Instant, name, host string) {
	if s.ingress.HasTicket(name, host) || s.pool.IsAvailable() {
		return
	}
	for _, binding := range slices.Sorted(slices.Values(s.localBindings[name])) {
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
