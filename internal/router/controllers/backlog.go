package controllers

import (
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Backlog returns the last argument of SetBacklog, also from an earlier start, or nil. It must not be modified.
func (s *StateStore) Backlog() *wirev1.CircuitReport {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.Backlog
}

// SetBacklog saves what the next start must report for the access log, and takes ownership of it.
func (s *StateStore) SetBacklog(backlog *wirev1.CircuitReport) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state.Backlog = backlog
	s.requestSave()
}
