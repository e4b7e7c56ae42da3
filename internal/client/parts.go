package client

import (
	"github.com/wirrin-logistics/holdfast/internal/client/binder"
	"github.com/wirrin-logistics/holdfast/internal/client/dialer"
	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
	"github.com/wirrin-logistics/holdfast/internal/client/session"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// partNeeds answers the questions of the lower parts from the upper ones. It implements routerselect.Needs and session.Needs.
type partNeeds struct {
	*session.Session
	*dialer.Dialer
	*binder.Binder
}

// WatchesViews implements routerselect.Needs.
func (n *partNeeds) WatchesViews() bool { return n.HasWatcher() || n.HasBeenDenied() }

// runStep compares what is needed with what exists, and starts the difference.
func (m *Machine) runStep(now clock.Instant) {
	m.dialer.BeginStep()
	m.selector.Reconcile(now)
	m.session.Reconcile(now)
	m.dialer.Reconcile(now)
	m.binder.Reconcile(now)
	m.session.ReconcileView(now)
	m.selector.ReconcileDirectory(now)
	m.session.ReconcileCertificate(now)
}

func (m *Machine) handleRouterEvent(now clock.Instant, event routerselect.Event) {
	switch event := event.(type) {
	case routerselect.RoutersChanged:
		m.binder.MarkStale()
	case routerselect.IngressChanged:
		m.session.HandleIngressChange(now)
		m.dialer.HandleIngressChange(now, event.Previous)
	case routerselect.WelcomeReceived:
		m.session.HandleWelcome(now, event)
		m.binder.HandleWelcome(now, event)
	case routerselect.BeaconReceived:
		m.session.HandleBeacon(now, event.Attachment)
	case routerselect.Disconnected:
		m.session.HandleDisconnect(event.Attachment)
		m.dialer.HandleDisconnect(now, event.Attachment)
		m.binder.HandleDisconnect(now, event.Attachment)
	case routerselect.RoutersFailed:
		m.failCalls(now, event.RequestedAt, event.Err)
		if event.HasNoRouter {
			m.binder.FailCalls(now, event.Err)
		}
	}
}

func (m *Machine) handleSessionEvent(now clock.Instant, event session.Event) {
	switch event := event.(type) {
	case session.LoginSent:
		m.dialer.HandleLoginSent(now)
	case session.TokenAdopted:
		m.binder.MarkStale()
		m.dialer.HandleNewToken()
	case session.TrustChanged:
		m.binder.MarkStale()
	case session.LoginFailed:
		m.failCalls(now, event.RequestedAt, event.Err)
	}
}

// failCalls ends the calls that need a session, if err, the outcome of a request from requestedAt, is final for them.
func (m *Machine) failCalls(now, requestedAt clock.Instant, err error) {
	m.session.FailCalls(now, requestedAt, err)
	m.dialer.FailCalls(now, requestedAt, err)
}
