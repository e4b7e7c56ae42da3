package device

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ordered"
)

// listenerSet holds a Machine's listeners. An input costs time for those that it affects, and not for all.
type listenerSet struct {
	ordered.Map[*Listener, *Listener]
	// inputs and attachments are what the last reconcile saw.
	inputs      listenerInputs
	attachments []attachmentInputs
	// startingCount counts the listeners that await the outcome of Listen.
	startingCount int
	// routerCounts counts the listeners by ListenOptions.RouterCount.
	routerCounts map[int]int
}

// listenerInputs and attachmentInputs hold everything of the Machine that Listener.reconcile depends on,
// except the window of requests. A change makes every listener reconcile.
type listenerInputs struct {
	hasToken, hasLoginError, isLoginDenied, isTrusted bool
	tokenSerial                                       uint32
	expectedCount                                     int
}

type attachmentInputs struct {
	attachment *Attachment
	// rank is the index in selection.routers, or -1.
	rank                              int
	isDismissed, isHealthy, isSuspect bool
}

func (s *listenerSet) add(l *Listener) {
	if s.routerCounts == nil {
		s.routerCounts = map[int]int{}
	}
	s.Set(l, l)
	s.startingCount++
	s.routerCounts[l.options.RouterCount]++
}

func (s *listenerSet) remove(l *Listener) {
	s.Delete(l)
	if s.routerCounts[l.options.RouterCount]--; s.routerCounts[l.options.RouterCount] == 0 {
		delete(s.routerCounts, l.options.RouterCount)
	}
}

// invalidate makes the listener and the Machine reconcile.
func (l *Listener) invalidate(now clock.Instant) {
	if m := l.machine; m.listeners.Has(l) {
		m.config.Timers.Schedule(&l.timer, now)
		m.invalidate(now)
	}
}

// pollDeadline reports whether deadline has passed, and otherwise reconciles the listener when it does.
func (l *Listener) pollDeadline(now, deadline clock.Instant) bool {
	if now < deadline {
		l.machine.config.Timers.ScheduleBy(&l.timer, deadline)
	}
	return now >= deadline
}

// readListenerInputs records the listeners' inputs, and reports whether they have changed.
func (m *Machine) readListenerInputs(now clock.Instant) (hasChanged bool) {
	inputs := listenerInputs{
		hasToken: m.hasToken(), hasLoginError: m.session.retry.err != nil, isLoginDenied: isDenial(m.session.retry.err),
		isTrusted: m.endpoint.Trust().IsValid(), tokenSerial: m.session.serial, expectedCount: m.selection.expectedCount,
	}
	attachments := make([]attachmentInputs, 0, 4)
	for _, a := range m.selection.attachments {
		if a.state == stateReady {
			attachments = append(attachments, attachmentInputs{
				attachment: a, rank: slices.Index(m.selection.routers, a.router),
				isDismissed: a.isDismissed(now), isHealthy: a.isHealthy(now), isSuspect: a.isSuspect,
			})
		}
	}
	s := &m.listeners
	hasChanged = inputs != s.inputs || !slices.Equal(attachments, s.attachments)
	s.inputs = inputs
	s.attachments = append(s.attachments[:0], attachments...)
	return hasChanged
}

func (m *Machine) reconcileListeners(now clock.Instant) {
	s := &m.listeners
	if s.Len() == 0 {
		s.attachments = nil
		return
	}
	if m.readListenerInputs(now) {
		for _, l := range s.Values() {
			l.invalidate(now)
		}
	}
	for _, each := range s.attachments {
		a := each.attachment
		for !a.blockedBindings.IsEmpty() && a.requests.Len() < maxRequestCount {
			unblocked := a.blockedBindings.Pop()
			unblocked.isBlocked = false
			unblocked.listener.reconcile(now)
		}
	}
}
