package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/ownership"
	"github.com/wirrin-logistics/holdfast/internal/router/route"
	"github.com/wirrin-logistics/holdfast/internal/sim/check"
	"github.com/wirrin-logistics/holdfast/internal/token"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	tickInterval = 100 * time.Millisecond
	dialTimeout  = 3 * time.Second
	replayCount  = 8
	// maxClockSkew bounds each node's error in cluster time, in either direction.
	maxClockSkew = 2 * time.Second
)

// router is one start of an edge router, with the real Ingress and Egress.
type router struct {
	*world
	id          ids.Router
	incarnation ids.Incarnation
	dead        bool
	ingress     *ownership.Ingress
	egress      *ownership.Egress
	wakeTimer   *event

	// The monotonic clock has its own origin, and clockSkew jumps with each beacon.
	clockOrigin, clockSkew time.Duration
	hasBeacon              bool

	// preference orders the controllers. sessions is indexed by controller ID.
	preference   []*controller
	sessions     [maxControllerCount + 1]*session
	sessionCount uint64
	responsive   []ownership.ControllerState
	connections  []*connection

	auditor check.OwnershipAuditor
	// circuits holds the latest owner, epoch and path of each live circuit.
	circuits map[uint64]ownership.Event
}

func (w *world) startRouter(id ids.Router) {
	r := &router{
		world: w, id: id, incarnation: ids.Incarnation(w.random.Uint64()), clockOrigin: w.drawDuration(1000 * time.Hour),
		preference: slices.Clone(w.controllers), circuits: map[uint64]ownership.Event{},
	}
	w.random.Shuffle(len(r.preference), func(i, j int) { r.preference[i], r.preference[j] = r.preference[j], r.preference[i] })
	r.ingress, r.egress = ownership.NewIngress(id, r.incarnation, r, r.observe), ownership.NewEgress(id, r.incarnation, r)
	w.routers[id] = r
	w.schedule(w.drawDuration(tickInterval), r.tick)
}

func (r *router) getLocalTime() clock.Instant { return r.now.Add(r.clockOrigin) }

func (r *router) tick() {
	if r.dead {
		return
	}
	r.schedule(tickInterval, r.tick)
	r.responsive = r.responsive[:0]
	for _, target := range r.preference {
		current := r.sessions[target.id]
		if current != nil {
			current.refresh()
		}
		if current == nil || current.closed {
			if !r.isBlocked(target) && r.drawChance(0.3) {
				r.sessions[target.id] = r.openSession(target)
				r.sessions[target.id].heardAt = r.now.Add(-controlSilenceTimeout)
			}
		} else if r.now.Sub(current.heardAt) < controlSilenceTimeout {
			r.responsive = append(r.responsive, current.state)
		}
	}
	if len(r.responsive) > 0 && (!r.hasBeacon || r.drawChance(0.1)) {
		r.hasBeacon, r.clockSkew = true, r.drawSkew()
	}
	r.ingress.Tick(r.getLocalTime(), r.responsive)
	r.egress.Tick(r.getLocalTime())
}

func (w *world) drawSkew() time.Duration { return w.drawDuration(2*maxClockSkew) - maxClockSkew }

func (r *router) observe(event ownership.Event) {
	r.trace("router %d: %+v", r.id, event)
	r.coverage[event.Kind]++
	r.require(r.auditor.Audit(event, func(ids.Controller, int32) {}))
	switch event.Kind {
	case ownership.EventDialAccepted, ownership.EventOwnerChanged, ownership.EventPathSwitched:
		r.circuits[event.Circuit.Sequence] = event
	case ownership.EventClosed:
		delete(r.circuits, event.Circuit.Sequence)
	}
}

func (r *router) receivePacket(received packet) {
	if r.dead {
		return
	}
	if received.lost != nil {
		r.trace("router %d learns that %v is down", r.id, received.lost.Link)
		r.ingress.HandleLinkDown(r.getLocalTime(), received.lost.Link)
		return
	}
	frame, err := ownership.ParseFrame(received.encoded)
	r.require(err)
	r.trace("router %d receives over %v: kind=%d sequence=%d epoch=%d version=%d", r.id, received.path, frame.Kind, frame.Sequence, frame.Epoch, frame.Version)
	if frame.Kind.IsReturn() {
		r.ingress.HandleFrame(r.getLocalTime(), received.path, frame)
	} else {
		r.egress.HandleFrame(r.getLocalTime(), received.path, frame)
	}
}

// dial asks every responsive controller in turn, after random hedge delays,
// and offers every route that comes back to the table.
func (r *router) dial(source *connection, identity ids.Identity, request *wirev1.OpenChannel) {
	sequence, ok := r.ingress.BeginDial(source.device, request)
	if !ok {
		return
	}
	var hedgeDelay time.Duration
	failure, unansweredCount := apierror.ToProto(apierror.Unavailable), len(r.responsive)
	for _, state := range r.responsive {
		r.scheduleWhileAlive(hedgeDelay, func() {
			attempt := r.ingress.NewAttempt(r.getLocalTime(), sequence, state.ID)
			if attempt == nil {
				return
			}
			attempt.Device = &wirev1.Device{IdentityId: uint32(identity)}
			r.SendControl(state.ID, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Dial{Dial: attempt}}, func(now clock.Instant, reply *wirev1.ControllerMessage) {
				if reply.GetDial() != nil {
					r.ingress.AcceptRoute(now, r.ClusterTime(), sequence, state.ID, reply.GetDial().SealedTicket)
				} else if reply != nil {
					failure = reply.GetError()
				}
				if unansweredCount--; unansweredCount == 0 {
					r.ingress.FailDial(sequence, failure)
				}
			})
		})
		hedgeDelay += r.drawDuration(200 * time.Millisecond)
	}
	r.scheduleWhileAlive(dialTimeout, func() { r.ingress.FailDial(sequence, failure) })
}

func (r *router) scheduleWhileAlive(delay time.Duration, callback func()) *event {
	return r.schedule(delay, func() {
		if !r.dead {
			callback()
		}
	})
}

func (r *router) SendFrame(path route.Path, frame ownership.Frame) bool {
	outgoing := packet{path: path, kind: frame.Kind, encoded: append(frame.AppendHeader(nil), frame.Payload...)}
	if frame.Kind == ownership.KindOpen && r.drawChance(r.replayRate) {
		// Late copies test the tombstone, the opening deadline and the egress's incarnation.
		for range replayCount {
			r.schedule(r.drawDuration(min(2*openWindow, max(1, r.faultEnd.Sub(r.now)))), func() { r.sendPacket(outgoing, path.Len()-1) })
		}
	}
	return r.sendPacket(outgoing, 0)
}

func (r *router) SendControl(target ids.Controller, message *wirev1.RouterMessage, handle ownership.ReplyHandler) {
	r.trace("router %d to controller %d: %v", r.id, target, message)
	if current := r.sessions[target]; current != nil && !current.closed {
		current.send(message, handle)
	} else if handle != nil {
		r.scheduleWhileAlive(0, func() { handle(r.getLocalTime(), nil) })
	}
}

func (r *router) WakeAt(deadline clock.Instant) {
	if r.wakeTimer != nil {
		r.wakeTimer.callback = nil
	}
	// A real timer never fires in zero time.
	delay := max(deadline.Sub(r.getLocalTime()), 50*time.Microsecond)
	r.wakeTimer = r.scheduleWhileAlive(delay, func() { r.ingress.Wake(r.getLocalTime()) })
}

func (r *router) VerifyTicket(sealed []byte) (*wirev1.Ticket, error) {
	if !ticketKey.Verify(sealed) {
		return nil, errors.New("the ticket's MAC is wrong")
	}
	return token.ParseTicket(sealed)
}

func (r *router) ClusterTime() time.Time {
	if !r.hasBeacon {
		return time.Time{}
	}
	return r.getClusterTime().Add(r.clockSkew)
}

func (r *router) AnnouncePresence(presence *wirev1.Presence) {
	for _, target := range r.controllers {
		r.SendControl(target.id, newPresenceMessage(presence), nil)
	}
}
