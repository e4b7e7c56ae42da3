// Package control keeps a router connected to every controller, and chooses
// and hedges among them.
package control

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/router/ownership"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Handler is the rest of the router. The Pool calls it without Pool.mutex.
type Handler interface {
	// ReportPresence sends the full link and presence reports to a controller
	// that has just connected.
	ReportPresence(controller ids.Controller)
	// HandleConfig receives each configuration, and whether it is now the current one.
	HandleConfig(config *wirev1.RouterConfig, isCurrent bool)
	HandleRevoke(controller ids.Controller, command *wirev1.Revoke)
	NewHeartbeat() *wirev1.Heartbeat
}

// Options configures a Pool.
type Options struct {
	Incarnation ids.Incarnation
	// Address is where links and devices reach the router.
	Address string
	Network wire.Network
	Clock   clock.Clock
	// Credentials returns the current credentials.
	Credentials func() *pki.Credentials
	State       *StateStore
	Handler     Handler
	Logger      *slog.Logger
}

// Pool holds the control connections. It is safe for concurrent use.
type Pool struct {
	options Options
	ctx     context.Context

	// configMutex orders the calls of Handler.HandleConfig, and precedes every other lock.
	configMutex sync.Mutex

	// mutex follows the locks of the links and the circuit tables.
	mutex sync.Mutex
	// dialers holds the function that stops the connection loop of each address.
	dialers       map[string]context.CancelFunc
	sessions      []*session
	sessionCount  uint64
	lastRequestID uint64
	hedgeBudget   float64
	callCount     int
	witness       Witness
	beacon        *wirev1.Beacon
	// beaconReceivedAt is on options.Clock, which counts suspend.
	beaconReceivedAt clock.Instant
	beaconIsFresh    bool
	// receivedTimeMs is cluster time as of beaconReceivedAt.
	receivedTimeMs int64
}

// NewPool returns a Pool that connects once Start is called, until ctx ends.
func NewPool(ctx context.Context, options Options) *Pool {
	return &Pool{options: options, ctx: ctx, dialers: map[string]context.CancelFunc{}, hedgeBudget: maxHedgeBudget}
}

// Send sends message to controller. If handle is not nil, message is a request,
// and handle is called once on another goroutine, with the reply or with nil.
func (p *Pool) Send(controller ids.Controller, message *wirev1.RouterMessage, handle func(*wirev1.ControllerMessage)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sendLocked(p.findSession(controller), message, pendingRequest{handle: handle})
}

func (p *Pool) sendLocked(target *session, message *wirev1.RouterMessage, request pendingRequest) {
	if target == nil {
		if request.handle != nil {
			go request.handle(nil)
		}
		return
	}
	if request.handle != nil {
		p.lastRequestID++
		message.RequestId, request.sentAt = p.lastRequestID, clock.ReadProcessClock()
		target.requests[message.RequestId] = request
		if request.timed {
			target.calls = append(target.calls, message.RequestId)
		}
	}
	var maxDelay time.Duration
	if message.GetRelease() != nil || message.GetHeartbeat() != nil && !request.timed {
		maxDelay = maxBackgroundDelay
	}
	// An error closes the connection, which fails its requests.
	_ = target.conn.SendMessageWithin(maxDelay, message)
}

// Broadcast sends message to every connected controller.
func (p *Pool) Broadcast(message *wirev1.RouterMessage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, target := range p.sessions {
		p.sendLocked(target, message, pendingRequest{})
	}
}

func (p *Pool) findSession(controller ids.Controller) *session {
	for _, candidate := range p.sessions {
		if candidate.id == controller {
			return candidate
		}
	}
	return nil
}

// Tick sends heartbeats and ends silent connections and overdue requests.
func (p *Pool) Tick(now clock.Instant) {
	var expired []pendingRequest
	var due []*session
	p.mutex.Lock()
	for _, current := range p.sessions {
		current.updateDamping(now)
		if now < current.heartbeatAt {
			continue
		}
		if current.isSilentFor(now, closeTimeout) {
			current.conn.Close()
		}
		current.heartbeatAt = now.Add(heartbeatInterval)
		due = append(due, current)
		for id, request := range current.requests {
			if now.Sub(request.sentAt) >= requestTimeout {
				expired = append(expired, request)
				delete(current.requests, id)
			}
		}
	}
	p.mutex.Unlock()
	for _, current := range due {
		p.sendHeartbeat(now, current)
	}
	for _, request := range expired {
		request.handle(nil)
	}
}

// sendHeartbeat also measures a controller that gets no calls. Otherwise one slow
// answer to Hello would rank it behind farther controllers for good.
func (p *Pool) sendHeartbeat(now clock.Instant, target *session) {
	message := &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Heartbeat{Heartbeat: p.options.Handler.NewHeartbeat()}}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var request pendingRequest
	if target.isResponsive(now) && len(target.requests) == 0 && (target.sampledAt == 0 || now.Sub(target.sampledAt) >= sampleInterval) {
		request = pendingRequest{timed: true, handle: func(*wirev1.ControllerMessage) {}}
	}
	p.sendLocked(target, message, request)
}

// ListControllers appends the responsive controllers to states, most preferred first.
func (p *Pool) ListControllers(now clock.Instant, states []ownership.ControllerState) []ownership.ControllerState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	region := p.options.State.Config().GetRegion()
	hasCurrent := slices.ContainsFunc(p.sessions, func(s *session) bool { return !s.isSuspect(now) && s.isResponsive(now) && s.isYoungerThan(currentAge) })
	for _, current := range p.sessions {
		current.outdated = hasCurrent && !current.isFresh()
	}
	slices.SortFunc(p.sessions, func(a, b *session) int { return compareSessions(now, region, a, b) })
	for _, current := range p.sessions {
		if current.isResponsive(now) {
			states = append(states, ownership.ControllerState{
				ID: current.id, Connection: current.number, Fresh: !current.outdated, CanLogin: current.status.CanLogin,
				Index: current.status.Index, TopologyVersion: current.status.TopologyVersion,
			})
		}
	}
	return states
}

// compareSessions prefers a controller that answers, then a fresh one, then the one
// with the least distance and queueing.
func compareSessions(now clock.Instant, region string, a, b *session) int {
	if a.status == nil || b.status == nil {
		return preferTrue(a.status != nil, b.status != nil)
	}
	distance := func(s *session) time.Duration {
		// Latencies within one step count as equal.
		const step = 15 * time.Millisecond
		if s.status.Region == region {
			return s.estimateQueueing(now) / step
		}
		return 1 + (s.minLatency+s.estimateQueueing(now))/step
	}
	return cmp.Or(
		preferTrue(!a.isSuspect(now), !b.isSuspect(now)),
		preferTrue(!a.outdated, !b.outdated),
		cmp.Compare(distance(a), distance(b)),
		cmp.Compare(a.preference, b.preference),
	)
}

func preferTrue(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// Beacon returns the latest signed cluster time, or nil.
func (p *Pool) Beacon() *wirev1.Beacon {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.beacon
}

// ClusterTime returns the latest beacon advanced by the monotonic clock, or
// the zero time if there has been none.
func (p *Pool) ClusterTime() time.Time {
	p.mutex.Lock()
	beacon, receivedAt, timeMs := p.beacon, p.beaconReceivedAt, p.receivedTimeMs
	p.mutex.Unlock()
	if beacon == nil {
		return time.Time{}
	}
	return time.UnixMilli(timeMs).Add(p.options.Clock.Now().Sub(receivedAt))
}
