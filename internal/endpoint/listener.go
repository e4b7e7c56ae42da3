package endpoint

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/fifo"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// endedRetention is the least time for which an ended stream answers on its circuit. A tombstone then replaces it,
	// whose answer costs the client a new circuit.
	endedRetention = 25 * time.Second
	// endedSweepInterval is the longest time for which an ended stream outlasts endedRetention.
	endedSweepInterval = 5 * time.Second
	// maxEndedCount bounds a listener's ended streams.
	maxEndedCount = 64 << 10
)

// ListenerOutput connects a Listener to its routers.
type ListenerOutput interface {
	// SendRouted sends a copy of header and body to router, as one FrameRouted. It must not call the Listener.
	SendRouted(router ids.Router, flow protocol.Flow, flags protocol.Flags, header, body []byte)
	// RequestPath sends request to router. Its reply goes to HandlePathReply. It must not call the Listener.
	RequestPath(router ids.Router, request *wirev1.PathRequest)
	// HandleDrained reports that no stream is left after Drain.
	HandleDrained(now clock.Instant)
	// LacksLeasedController reports whether the listener has routers, and none reaches a controller whose lease allows a login.
	LacksLeasedController() bool
}

// ListenerConfig describes a Listener.
type ListenerConfig struct {
	Service string
	// Network, if set, is the only one whose streams are accepted.
	Network string
	Output  ListenerOutput
	// Accept gets each new stream, which awaits Confirm or Reject.
	Accept func(now clock.Instant, incoming *Stream)
	// HandleRanges, if set, follows each service statement that the listener takes from an ingress.
	HandleRanges func()
}

// Listener accepts the streams of one service.
type Listener struct {
	endpoint *Endpoint
	config   ListenerConfig
	key      secure.ListenerKey
	binding  ids.Binding
	// service is 0 until SetServiceID.
	service ids.Service
	routers []ids.Router
	// routedAt is when checkAbsence last found a router, and informedAt one with a leased controller, on Config.Clock.
	routedAt, informedAt clock.Instant
	// hasLackedController says that the routers have had no leased controller at some time since informedAt.
	hasLackedController bool
	// isSuspensionUnaudited is from SetSuspensionAudited.
	isSuspensionUnaudited bool
	// ranges is nil until AdoptRanges.
	ranges            *wirev1.ServiceStatement
	partialStatements []partialStatement
	attributeRecords  attributeRecordTable

	// pendingOpens holds the opens that wait for their turn or for a handshake, and that the ingress has not closed.
	pendingOpens ordered.Map[ids.Circuit, *pendingOpen]
	// handshakes holds the opens that wait for each running handshake. The first one's hello is verified.
	handshakes map[secure.SessionID][]*pendingOpen
	sessions   ordered.Map[secure.SessionID, *session]
	// sessionQueue holds sessions, oldest first.
	sessionQueue fifo.Queue[*session]
	// forgottenBeforeMs is the latest token expiry of a session that was removed.
	forgottenBeforeMs int64
	renewals          promisedRenewals
	// refusals holds the causes of the latest refused streams, for the copies of their opens. refusalQueue holds its keys, oldest first.
	refusals     map[secure.StreamID]error
	refusalQueue fifo.Queue[secure.StreamID]

	// streams holds the open streams, which number openCount, and those in endedQueue.
	streams    ordered.Map[secure.StreamID, *hostEnd]
	openCount  int
	endedQueue fifo.Queue[endedStream]
	tombstones tombstoneTable
	// sweepTimer is scheduled while either queue, tombstones or renewals has an entry.
	sweepTimer clock.Timer

	associations  ordered.Map[associationKey, *association]
	lastRequestID uint64
	// headerBuffer is reused for each frame.
	headerBuffer []byte
	// refusal is nil, or the answer to every new stream.
	refusal    error
	isDraining bool
	isClosed   bool
}

type endedStream struct {
	host    *hostEnd
	endedAt clock.Instant
}

// Listen returns a listener with a new handshake key. It accepts nothing before SetServiceID.
func (e *Endpoint) Listen(config ListenerConfig) *Listener {
	key := secure.GenerateListenerKey()
	listener := &Listener{
		endpoint:          e,
		forgottenBeforeMs: math.MinInt64,
		config:            config,
		key:               key,
		binding:           protocol.DeriveBinding(e.config.Credentials().PublicKey(), key.PublicBytes()),
		handshakes:        map[secure.SessionID][]*pendingOpen{},
		refusals:          map[secure.StreamID]error{},
	}
	listener.sweepTimer.Fire = listener.sweep
	listener.attributeRecords.timer.Fire = listener.applyAttributeRecords
	if e.scheduler == nil {
		scheduler := overload.NewScheduler(overload.Config{
			MinRate: overload.MinOpenRate,
			Node:    fmt.Sprintf("host %q", e.config.Credentials().Name), MinTurnLength: overload.MinOpenTurnLength, AfterInput: e.config.AfterInput,
		})
		e.attributeLosses, e.attributeTimer.Fire = map[ids.Identity]attributeLoss{}, e.sweepAttributes
		e.scheduler, e.firstBinding = &scheduler, listener.binding
	}
	e.listeners.Set(listener.binding, listener)
	return listener
}

// Binding returns the listener's name in frames and binds.
func (l *Listener) Binding() ids.Binding { return l.binding }

// HandshakeKey returns the public key for the listener's bind.
func (l *Listener) HandshakeKey() []byte { return l.key.PublicBytes() }

// SetServiceID says which service a caller's token must allow. Trust must have been valid once.
func (l *Listener) SetServiceID(service ids.Service) { l.service = service }

// SetRouters lists the routers through which the listener can send. Streams on other paths move at once.
func (l *Listener) SetRouters(now clock.Instant, routers []ids.Router) {
	if slices.Equal(routers, l.routers) {
		return
	}
	l.checkAbsence(now)
	l.routers = slices.Clone(routers)
	l.endpoint.suspensions.repeatAudit(now)
	visitInSteps(l.endpoint, now, &l.associations, stepSize, func(now clock.Instant, batch []*association) {
		for _, each := range batch {
			each.applyRouters(now)
		}
	})
}

// StreamCount returns the streams that have not ended.
func (l *Listener) StreamCount() int { return l.openCount }

// SetRefusal refuses new streams with cause, or accepts them again if that is nil.
func (l *Listener) SetRefusal(cause error) { l.refusal = cause }

// NewHealthRefusal returns the argument of SetRefusal for the health of a listener's target.
func NewHealthRefusal(service string, isHealthy bool) error {
	if isHealthy {
		return nil
	}
	refusal := apierror.New(apierror.Rejected, "the target of service=%q fails its health check", service)
	refusal.Reason = apiv1.ErrorReason_ERROR_REASON_TARGET_UNHEALTHY
	return refusal
}

// Drain refuses new streams. The others go on, and can resume.
func (l *Listener) Drain(now clock.Instant) {
	if l.isDraining {
		return
	}
	l.isDraining = true
	for _, open := range l.pendingOpens.CloneValues() {
		// Its refusal lets the client take its early data to another host, and must precede the unbind.
		if l.sessions.Has(open.envelope.Stream.Session) {
			l.finishOpen(now, open, nil)
		}
	}
	if l.openCount == 0 && !l.isClosed {
		l.config.Output.HandleDrained(now)
	}
}

// Close resets every stream with cause, and frees everything. It is idempotent.
func (l *Listener) Close(now clock.Instant, cause error) {
	if l.isClosed {
		return
	}
	l.isClosed = true
	l.Drain(now)
	for _, host := range l.streams.CloneValues() {
		host.Fail(now, cause)
		l.removeStream(now, host)
	}
	for _, each := range l.associations.Values() {
		l.endpoint.config.Timers.Cancel(&each.timer)
	}
	for !l.sessionQueue.IsEmpty() {
		l.removeOldestSession()
	}
	for !l.renewals.queue.IsEmpty() {
		l.removeOldestRenewal()
	}
	l.pendingOpens = ordered.Map[ids.Circuit, *pendingOpen]{}
	l.endedQueue, l.tombstones = fifo.Queue[endedStream]{}, tombstoneTable{}
	l.associations = ordered.Map[associationKey, *association]{}
	l.endpoint.config.Timers.Cancel(&l.sweepTimer)
	l.endpoint.config.Timers.Cancel(&l.attributeRecords.timer)
	l.endpoint.listeners.Delete(l.binding)
}

// sendLoad tells the ingress of an open of the endpoint's level, if there is one.
func (l *Listener) sendLoad(now clock.Instant, open *protocol.Header) {
	if load := l.endpoint.scheduler.TakeNotice(now, open.Path, open.Binding); load != nil {
		load = load.CloneVT()
		load.Binding, load.Process = uint64(l.binding), uint64(l.endpoint.firstBinding)
		l.answerMessage(open, protocol.FlagUrgent, &wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_Load{Load: load}})
	}
}

// retireStream keeps an accepted stream that has ended for endedRetention. Its session answers for any other.
func (l *Listener) retireStream(now clock.Instant, host *hostEnd) {
	l.openCount--
	l.endpoint.charge(host.caller.Identity, usage{streamCount: -1})
	if host.IsAccepted() {
		l.endedQueue.Push(endedStream{host, now})
		l.endpoint.config.Timers.ScheduleBy(&l.sweepTimer, now.Add(endedRetention))
	} else {
		l.removeStream(now, host)
	}
	if l.endedQueue.Len() > maxEndedCount {
		l.replaceWithTombstone(now, l.endedQueue.Pop().host)
	}
	if l.isDraining && !l.isClosed && l.openCount == 0 {
		l.config.Output.HandleDrained(now)
	}
}

func (l *Listener) removeStream(now clock.Instant, host *hostEnd) {
	host.leaveCircuit(now)
	host.key = secure.StreamKey{}
	host.session = nil
	l.streams.Delete(host.id)
}

// sweep removes up to stepSize ended streams, tombstones, expired sessions and expired renewal secrets.
func (l *Listener) sweep(now clock.Instant) {
	clusterTime, timers := l.endpoint.trust.ClusterTime(), l.endpoint.config.Timers
	for range stepSize {
		switch {
		case !l.endedQueue.IsEmpty() && now.Sub(l.endedQueue.Peek().endedAt) >= endedRetention:
			l.replaceWithTombstone(now, l.endedQueue.Pop().host)
		case l.tombstones.hasExpiredEntry(now):
			l.tombstones.removeOldest()
		case !l.sessionQueue.IsEmpty() && clusterTime.Sub(time.UnixMilli(l.sessionQueue.Peek().tokenExpiryMs)) >= sessionRetention:
			l.removeOldestSession()
		case !l.renewals.queue.IsEmpty() && l.renewals.queue.Peek().measureRetention(clusterTime) <= 0:
			l.removeOldestRenewal()
		default:
			if !l.endedQueue.IsEmpty() {
				timers.Schedule(&l.sweepTimer, now.Add(endedSweepInterval))
			} else if !l.sessionQueue.IsEmpty() || !l.tombstones.isEmpty() {
				timers.Schedule(&l.sweepTimer, now.Add(sessionRetention))
			} else if !l.renewals.queue.IsEmpty() {
				timers.Schedule(&l.sweepTimer, now.Add(l.renewals.queue.Peek().measureRetention(clusterTime)))
			}
			return
		}
	}
	timers.Schedule(&l.sweepTimer, now)
}

// send sends one frame to the first router of header.Path.
func (l *Listener) send(flags protocol.Flags, header *protocol.Header, body []byte) {
	l.headerBuffer = header.Append(l.headerBuffer[:0])
	l.config.Output.SendRouted(header.Path.Source(), header.Flow(), flags, l.headerBuffer, body)
}
