// Package client holds everything between a device and its routers.
//
// Machine is sans-I/O and deterministic. Inputs only record facts. One step then compares what is needed with what
// exists and starts the difference, so that each request has one retry loop. sdk.Client is the shell, with the sockets
// and the blocking calls. Package endpoint handles what two endpoints say to each other.
//
// Machine only joins four parts, each of which calls only those before it in this list:
//
//   - routerselect chooses the routers, and keeps the connections to them.
//   - session keeps the token, the signing keys, the view and the certificate.
//   - dialer opens and resumes streams.
//   - binder keeps listeners bound.
//
// A part learns what the later ones need through its read-only Needs, and tells them what has happened
// through its Event types. parts.go passes both on.
package client

import (
	"log/slog"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/client/binder"
	"github.com/wirrin-logistics/holdfast/internal/client/dialer"
	"github.com/wirrin-logistics/holdfast/internal/client/identity"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
	"github.com/wirrin-logistics/holdfast/internal/client/session"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
)

const maxServiceNameSize = 1024

// Config is what a Machine needs to start.
type Config struct {
	// The Machine sets Credentials and RefreshKeys. Clock counts suspend.
	// Timers, and every parameter named now, use the process clock.
	endpoint.Config
	// KnownIndex is a log index at which the identity had its key, or 0.
	KnownIndex uint64
	// IsIndexLost says that an earlier process may have seen a greater index than KnownIndex.
	IsIndexLost bool
	// Routers, if set, names the only routers to use, in order of preference.
	Routers []string
	// NeedsIDToken makes each login start with Output.FetchIDToken.
	NeedsIDToken bool
	// IsSaved says that the credentials came from a file, whose addresses may be old.
	IsSaved bool
	// ReadSavedRootID, if set, names the root of the last certificate that is durably saved. It must not block.
	ReadSavedRootID func() pki.RootID
	// ReportFailure, if set, takes the error of each failed bind, which ReplaceKey may cure. It must not block.
	ReportFailure func(err error)

	// IngressCheckInterval, if positive, is the longest silence of a router with streams that causes no ping.
	IngressCheckInterval time.Duration
	Logger               *slog.Logger
}

// Output performs a Machine's I/O. No method may block or call the Machine.
type Output interface {
	routerselect.Output
	session.Output
	SaveCredentials(credentials *pki.Credentials)
}

// Stats counts what a Machine has attempted.
type Stats struct {
	// DialAttempts counts the circuits requested, for new streams and for resumed ones.
	DialAttempts uint64
	// Resolves counts the requests for a service's listeners.
	Resolves uint64
	// ConnectionAttempts counts the TCP connections started toward routers.
	ConnectionAttempts uint64
	// IngressChanges counts how often one ingress has replaced another.
	IngressChanges uint64
}

// Machine is one identity's attachment to the network. It is not safe for
// concurrent use, and no callback may call it.
type Machine struct {
	loop     *reconcile.Loop
	identity *identity.Identity
	endpoint *endpoint.Endpoint
	selector *routerselect.Selector
	session  *session.Session
	dialer   *dialer.Dialer
	binder   *binder.Binder
}

// NewMachine returns a Machine that does nothing until its first operation.
func NewMachine(credentials *pki.Credentials, config Config, output Output) *Machine {
	m := &Machine{identity: identity.New(credentials, config.KnownIndex, output.SaveCredentials)}
	m.identity.SetIndexLost(config.IsIndexLost)
	environment := reconcile.Environment{Clock: config.Clock, Timers: config.Timers, Random: config.Random, Logger: config.Logger}
	m.loop = reconcile.NewLoop(environment, m.runStep)
	config.Credentials = m.identity.Credentials
	config.RefreshKeys = func(now clock.Instant) { m.session.RequestKeys(now) }
	m.endpoint = endpoint.New(config.Config)
	needs := new(partNeeds)
	m.selector = routerselect.New(m.loop, m.identity, routerselect.Config{
		Routers: config.Routers, IsSaved: config.IsSaved, IngressCheckInterval: config.IngressCheckInterval,
		Output: output, Needs: needs, HandleEvent: m.handleRouterEvent,
	})
	m.session = session.New(m.loop, m.identity, m.selector, m.endpoint, session.Config{
		NeedsIDToken: config.NeedsIDToken, ReadSavedRootID: config.ReadSavedRootID,
		Output: output, Needs: needs, HandleEvent: m.handleSessionEvent,
	})
	m.dialer = dialer.New(m.loop, m.selector, m.session, m.endpoint, config.AfterInput)
	m.binder = binder.New(m.loop, m.identity, m.selector, m.session, m.endpoint, config.ReportFailure)
	*needs = partNeeds{m.session, m.dialer, m.binder}
	m.selector.Start()
	return m
}

// Credentials returns the present credentials. Unlike other methods, it is safe for concurrent use.
func (m *Machine) Credentials() *pki.Credentials { return m.identity.Credentials() }

// Stats returns the counters.
func (m *Machine) Stats() Stats {
	routers := m.selector.Stats()
	return Stats{
		DialAttempts: m.dialer.AttemptCount(), Resolves: routers.Resolves,
		ConnectionAttempts: routers.ConnectionAttempts, IngressChanges: routers.IngressChanges,
	}
}

// Router returns the name of the ingress, or "".
func (m *Machine) Router() string { return m.selector.Router() }

// Connect ends once the device has an ingress and a session.
func (m *Machine) Connect(now clock.Instant, done func(error)) Cancel {
	return m.session.Connect(now, done)
}

// Reauthenticate is as in session.Session.
func (m *Machine) Reauthenticate(now clock.Instant, done func(error)) Cancel {
	return m.session.Reauthenticate(now, done)
}

// ServiceList is as in package session.
type ServiceList = session.ServiceList

// Lookup is as in session.Session.
func (m *Machine) Lookup(now clock.Instant, done func(*ServiceList, error)) Cancel {
	return m.session.Lookup(now, done)
}

// LookupLinearizable is as in session.Session.
func (m *Machine) LookupLinearizable(now clock.Instant, done func(*ServiceList, error)) Cancel {
	return m.session.LookupLinearizable(now, done)
}

// Watch is as in session.Session.
func (m *Machine) Watch(now clock.Instant, notify func(*ServiceList)) (stop func()) {
	return m.session.Watch(now, notify)
}

// Roam is as in routerselect.Selector.
func (m *Machine) Roam(now clock.Instant, name string, done func(error)) Cancel {
	return m.selector.Roam(now, name, m.session.ExplainCancellation, done)
}

// Dial is as in dialer.Dialer.
func (m *Machine) Dial(now clock.Instant, request DialRequest, done func(*Channel, error)) Cancel {
	if err := m.validateCall(request.Service); err != nil {
		done(nil, err)
		return func(clock.Instant, error) {}
	}
	return m.dialer.Dial(now, request, done)
}

// Listen is as in binder.Binder.
func (m *Machine) Listen(now clock.Instant, options ListenOptions, done func(*Listener, error)) Cancel {
	if err := m.validateCall(options.Service); err != nil {
		done(nil, err)
		return func(clock.Instant, error) {}
	}
	return m.binder.Listen(now, options, done)
}

// validateCall returns why the Machine can neither dial nor host service, or nil.
func (m *Machine) validateCall(service string) error {
	if m.loop.IsClosed() {
		return ErrClosed
	}
	if service == "" || len(service) > maxServiceNameSize {
		return apierror.New(apierror.InvalidArgument, "service name size=%d is not in 1..%d", len(service), maxServiceNameSize)
	}
	return nil
}

// ReplaceKey takes the credentials of a new enrollment of the same identity. It ends the session, the bindings and the
// connections of the former key.
func (m *Machine) ReplaceKey(now clock.Instant, enrolled *pki.Credentials) {
	if m.loop.IsClosed() {
		return
	}
	m.loop.Logger.Info("loaded the key of a new enrollment from the identity file")
	m.identity.ReplaceCredentials(enrolled)
	m.session.ResetRenewal()
	m.session.DiscardToken(now, m.session.Serial())
	m.binder.ReplaceBindings(now, apierror.New(apierror.Unauthenticated, "a new enrollment has replaced the identity's key"))
	for _, a := range slices.Clone(m.selector.Attachments()) {
		a.Disconnect(now, nil)
	}
	m.session.ResetLogin()
	m.loop.Run(now)
}

// PrepareShutdown closes the streams whose output has ended.
func (m *Machine) PrepareShutdown(now clock.Instant) {
	m.endpoint.PrepareShutdown(now)
	m.dialer.PrepareShutdown(now)
}

// CheckShutdown is endpoint.Endpoint.CheckShutdown, and makes the dialed streams whose output has ended end as soon as they can.
func (m *Machine) CheckShutdown(now clock.Instant) (lingeringCount int, err error) {
	m.dialer.PrepareShutdown(now)
	return m.endpoint.CheckShutdown()
}

// Close resets every stream, ends every operation and disconnects.
func (m *Machine) Close(now clock.Instant) {
	m.loop.Stop()
	m.failCalls(now, now, ErrClosed)
	m.selector.FailRoams(now, ErrClosed)
	m.dialer.FailDeferredDials(now, ErrClosed)
	m.binder.FinishListeners(now, ErrClosed)
	for _, a := range slices.Clone(m.selector.Attachments()) {
		m.dialer.VisitStreams(a, func(each *endpoint.Stream) { each.Fail(now, ErrClosed) })
		a.Disconnect(now, ErrClosed)
	}
}
