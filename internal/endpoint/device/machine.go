// Package device holds everything between a device and its routers: the choice
// of routers, the session, dials, bindings, lookups and the certificate.
//
// Machine is sans-I/O and deterministic. sdk.Client is its shell, with the sockets
// and the blocking calls. Package endpoint handles what two endpoints say to each other.
package device

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/ordered"
)

// ErrClosed ends every operation and stream of a closed Machine.
var ErrClosed = fmt.Errorf("holdfast client: %w", net.ErrClosed)

// Config is what a Machine needs to start.
type Config struct {
	Credentials *pki.Credentials
	// KnownIndex is a log index at which the identity had its key, or 0.
	KnownIndex uint64
	// Routers, if set, names the only routers to use, in order of preference.
	Routers []string
	// NeedsIDToken makes each login start with Output.FetchIDToken.
	NeedsIDToken bool
	// IsSaved says that Credentials came from a file, whose addresses may be old.
	IsSaved bool

	// IngressCheckInterval, if positive, is the longest silence of a router with streams that causes no ping.
	IngressCheckInterval time.Duration
	// Clock counts suspend. Timers, and every parameter named now, use the process clock.
	Clock  clock.Clock
	Timers *clock.Queue
	Random *rand.Rand
	Logger *slog.Logger
	// Endpoint supplies MemoryLimit and Offload. The Machine sets its other fields.
	Endpoint endpoint.Config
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
	ReportLogin(login Login)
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
	timer   clock.Timer
	isDirty bool
	// isStarted is set by the first operation, and isClosed by Close.
	isStarted, isClosed bool

	selection routerSelector
	session   session
	keys      keyRefresh
	view      view
	directory directory
	renewal   renewal

	targets ordered.Map[string, *target]
	// activeTargets holds the targets with waiting dials, and movingRemotes the
	// remotes with streams that need a circuit through the ingress.
	activeTargets ordered.Map[string, *target]
	movingRemotes ordered.Map[*remote, *remote]
	listeners     listenerSet
	// headerBuffer is scratch space for one protocol.ChannelHeader.
	headerBuffer [24]byte
}

// NewMachine returns a Machine that does nothing until its first operation.
func NewMachine(config Config, output Output) *Machine {
	m := &Machine{config: config, output: output, knownIndex: config.KnownIndex}
	m.credentials.Store(config.Credentials)
	m.config.Credentials = nil
	m.selection.machine = m
	m.timer.Fire = m.reconcile
	config.Endpoint.Credentials = m.credentials.Load
	config.Endpoint.Clock = config.Clock
	config.Endpoint.Timers = config.Timers
	config.Endpoint.Random = config.Random
	config.Endpoint.RefreshKeys = m.requestKeys
	m.endpoint = endpoint.New(config.Endpoint)
	return m
}

// Credentials returns the present credentials. Unlike other methods, it is safe for concurrent use.
func (m *Machine) Credentials() *pki.Credentials { return m.credentials.Load() }

// Stats returns the counters.
func (m *Machine) Stats() Stats { return m.stats }

// start precedes every operation.
func (m *Machine) start(now clock.Instant) {
	if !m.isStarted {
		m.isStarted = true
		m.selection.listRouters()
		m.invalidate(now)
	}
}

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
	for m.isDirty {
		m.reconcile(now)
	}
}

func (m *Machine) reconcile(now clock.Instant) {
	m.isDirty = false
	m.config.Timers.Cancel(&m.timer)
	if m.isClosed {
		return
	}
	m.selection.reconcile(now)
	m.reconcileSession(now)
	m.reconcileKeys(now)
	for _, moving := range m.movingRemotes.CloneValues() {
		m.reconcileRemote(now, moving)
	}
	for _, active := range m.activeTargets.CloneValues() {
		m.reconcileTarget(now, active)
	}
	m.reconcileListeners(now)
	m.reconcileView(now)
	m.reconcileDirectory(now)
	m.reconcileRenewal(now)
}

// hasWaitingCall reports whether an application waits for something that needs a router.
func (m *Machine) hasWaitingCall() bool {
	return m.needsSessionNow() || len(m.selection.roams) > 0 || m.listeners.startingCount > 0
}

// failCalls ends the operations for which err is final.
func (m *Machine) failCalls(now clock.Instant, err error) {
	m.session.waiting.fail(now, err)
	m.view.waiting.fail(now, err)
	for _, active := range m.activeTargets.CloneValues() {
		active.failDials(now, err)
	}
}

// drawDuration returns a uniform duration between the fractions low and high of duration.
func (m *Machine) drawDuration(duration time.Duration, low, high float64) time.Duration {
	return time.Duration(float64(duration) * (low + (high-low)*m.config.Random.Float64()))
}

func (m *Machine) findAttachment(id ids.Router) *Attachment {
	for _, attachment := range m.selection.attachments {
		if attachment.routerID == id && attachment.state == stateReady {
			return attachment
		}
	}
	return nil
}

// CheckShutdown is endpoint.Endpoint.CheckShutdown, and makes the closed streams end as soon as they can.
func (m *Machine) CheckShutdown(now clock.Instant) (lingeringCount int, err error) {
	for _, channel := range m.listChannels() {
		channel.stream.RequestImmediateAck(now)
	}
	return m.endpoint.CheckShutdown()
}

// listChannels returns the dialed streams that have not ended.
func (m *Machine) listChannels() []*Channel {
	var channels []*Channel
	for _, attachment := range m.selection.attachments {
		channels = append(channels, attachment.channels.Values()...)
	}
	for _, moving := range m.movingRemotes.Values() {
		channels = append(channels, moving.moving.Select((*Channel).isDetached)...)
	}
	return channels
}

// Close resets every stream, ends every operation and disconnects.
func (m *Machine) Close(now clock.Instant) {
	if m.isClosed {
		return
	}
	m.isClosed = true
	m.config.Timers.Cancel(&m.timer)
	m.failCalls(now, ErrClosed)
	m.selection.roams.fail(now, ErrClosed)
	for _, each := range m.targets.Values() {
		each.failDeferredDials(ErrClosed)
	}
	for _, channel := range m.listChannels() {
		channel.stream.Fail(now, ErrClosed)
	}
	for _, listener := range m.listeners.CloneValues() {
		listener.finish(now, ErrClosed)
	}
	for len(m.selection.attachments) > 0 {
		m.disconnect(now, m.selection.attachments[0], ErrClosed)
	}
}
