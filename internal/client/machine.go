// Package client holds everything between a device and its routers: the choice
// of routers, the session, dials, bindings, lookups and the certificate.
//
// Machine is sans-I/O and deterministic. sdk.Client is its shell, with the sockets
// and the blocking calls. Package endpoint handles what two endpoints say to each other.
package client

import (
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// ErrClosed ends every operation and stream of a closed Machine.
var ErrClosed = fmt.Errorf("holdfast client: %w", net.ErrClosed)

// Config is what a Machine needs to start.
type Config struct {
	// The Machine sets Credentials and RefreshKeys. Clock counts suspend.
	// Timers, and every parameter named now, use the process clock.
	endpoint.Config
	// KnownIndex is a log index at which the identity had its key, or 0.
	KnownIndex uint64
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
	// Connect opens a TCP connection within timeout, which excludes name resolution, and
	// calls HandleReachable. If that returns a timeout it completes TLS and calls
	// HandleConnected, then HandleFrame for each frame. Any failure goes to HandleDisconnect.
	Connect(attachment *Attachment, timeout time.Duration)
	// FetchIDToken is answered by HandleIDToken.
	FetchIDToken()
	// FetchDirectory asks a controller directly for a directory that includes
	// routers, and is answered by HandleDirectory.
	FetchDirectory(routers []string)
	SaveCredentials(credentials *pki.Credentials)
	// ReportLogin follows each attempt, which took elapsed. reply is valid only if err is nil.
	ReportLogin(elapsed time.Duration, reply *wirev1.LoginReply, err error)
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
//
// Inputs only record facts. reconcile then compares what is needed with what
// exists and starts the difference, so that each request has one retry loop.
type Machine struct {
	config      Config
	output      Output
	endpoint    *endpoint.Endpoint
	credentials atomic.Pointer[pki.Credentials]
	stats       Stats
	// knownIndex is the greatest log index that an answer has named. A denial below it is stale.
	knownIndex uint64

	// timer runs reconcile. isDirty says that an input has made it due.
	timer             clock.Timer
	isDirty, isClosed bool

	selection routerSelector
	session   session
	keys      keyRefresh
	view      view
	directory directory
	renewal   renewal
	listeners listenerSet
	targets   ordered.Map[string, *target]
	// activeTargets holds those that were waiting when the last reconcile began.
	activeTargets []*target
	// dialScheduler starts dials in turns with the input, so that they leave CPU for established streams.
	dialScheduler overload.Scheduler
	// headerBuffer is scratch space for one protocol.ChannelHeader.
	headerBuffer [24]byte
}

// NewMachine returns a Machine that does nothing until its first operation.
func NewMachine(credentials *pki.Credentials, config Config, output Output) *Machine {
	m := &Machine{config: config, output: output, knownIndex: config.KnownIndex}
	m.selection.machine = m
	m.listeners.routerCount = 1
	m.timer.Fire = m.reconcile
	m.dialScheduler = overload.NewScheduler(overload.Config{Node: "the client", MinTurnLength: minDialTurnLength, AfterInput: config.AfterInput})
	m.credentials.Store(credentials)
	m.renewal.adoptCertificate(credentials)
	m.renewal.savedRootID = m.renewal.rootID
	m.directory.postponeFetch(m)
	m.selection.listRouters()
	config.Credentials = m.credentials.Load
	config.RefreshKeys = m.requestKeys
	m.endpoint = endpoint.New(config.Config)
	return m
}

// Credentials returns the present credentials. Unlike other methods, it is safe for concurrent use.
func (m *Machine) Credentials() *pki.Credentials { return m.credentials.Load() }

// Stats returns the counters.
func (m *Machine) Stats() Stats { return m.stats }

// invalidate makes reconcile run at the end of the present input, or else from the timer.
func (m *Machine) invalidate(now clock.Instant) {
	m.isDirty = true
	m.wakeBy(now)
}

func (m *Machine) wakeBy(deadline clock.Instant) {
	if !m.isClosed {
		m.config.Timers.ScheduleBy(&m.timer, deadline)
	}
}

// pollDeadline reports whether deadline has passed, and otherwise runs reconcile when it does.
func (m *Machine) pollDeadline(now, deadline clock.Instant) bool {
	if now < deadline {
		m.wakeBy(deadline)
	}
	return now >= deadline
}

// finishInput ends each exported method that may have called invalidate.
func (m *Machine) finishInput(now clock.Instant) {
	if m.isDirty {
		m.reconcile(now)
	}
}

func (m *Machine) reconcile(now clock.Instant) {
	for m.isDirty = true; m.isDirty && !m.isClosed; {
		m.isDirty = false
		m.config.Timers.Cancel(&m.timer)
		m.activeTargets = m.targets.Select((*target).isWaiting)
		m.selection.reconcile(now)
		m.session.reconcile(m, now)
		m.keys.reconcile(m, now)
		for _, active := range m.activeTargets {
			active.reconcile(now)
		}
		for _, each := range m.targets.Values() {
			each.superviseSearches(now)
		}
		m.listeners.reconcile(now)
		for _, a := range m.selection.attachments {
			a.sendQueuedBinds(now)
		}
		m.view.reconcile(m, now)
		m.directory.reconcile(m, now)
		m.renewal.reconcile(m, now)
	}
}

func (m *Machine) isHost() bool { return m.listeners.Len() > 0 }

// needsSessionNow reports whether an application waits for something that needs a session.
func (m *Machine) needsSessionNow() bool {
	return len(m.session.waiting) > 0 || m.view.isAwaited() || slices.ContainsFunc(m.activeTargets, (*target).isWaiting)
}

// hasWaitingCall reports whether an application waits for something that needs a router.
func (m *Machine) hasWaitingCall() bool {
	return m.needsSessionNow() || len(m.selection.roams) > 0 || m.listeners.startingCount > 0
}

// failCalls ends the operations for which err, the outcome of a request from requestedAt, is final, and the streams without a circuit if waiting cannot cure it.
func (m *Machine) failCalls(now, requestedAt clock.Instant, err error) {
	m.session.waiting.fail(now, requestedAt, err)
	m.view.waiting.fail(now, requestedAt, err)
	for _, each := range m.targets.Values() {
		each.failDials(now, requestedAt, err)
		for _, r := range each.remotes.CloneValues() {
			r.failDetached(now, err)
		}
	}
}

// drawDuration returns a uniform duration between the fractions low and high of duration.
func (m *Machine) drawDuration(duration time.Duration, low, high float64) time.Duration {
	return time.Duration(float64(duration) * (low + (high-low)*m.config.Random.Float64()))
}

// CheckShutdown is endpoint.Endpoint.CheckShutdown, and makes the closed streams end as soon as they can.
func (m *Machine) CheckShutdown(now clock.Instant) (lingeringCount int, err error) {
	for _, a := range m.selection.attachments {
		for _, channel := range a.channels.CloneValues() {
			channel.stream.RequestImmediateAck(now)
		}
	}
	return m.endpoint.CheckShutdown()
}

// Close resets every stream, ends every operation and disconnects.
func (m *Machine) Close(now clock.Instant) {
	m.isClosed = true
	m.config.Timers.Cancel(&m.timer)
	m.failCalls(now, now, ErrClosed)
	m.selection.roams.fail(now, now, ErrClosed)
	for _, each := range m.targets.Values() {
		m.config.Timers.Cancel(&each.deferred.timer)
		for _, deferred := range each.deferred.dials {
			deferred.fail(now, ErrClosed)
		}
	}
	for _, listener := range m.listeners.CloneValues() {
		listener.finish(now, ErrClosed)
	}
	for _, a := range slices.Clone(m.selection.attachments) {
		for _, channel := range a.channels.CloneValues() {
			channel.stream.Fail(now, ErrClosed)
		}
		a.disconnect(now, ErrClosed)
	}
}
