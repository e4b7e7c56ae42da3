package simulation

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/router/ownership"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	controlSilenceTimeout = 1500 * time.Millisecond
	controlCloseTimeout   = 5 * time.Second
)

// session is one control connection.
type session struct {
	router     *router
	controller *controller
	// startCount is the controller's when it accepted the connection.
	startCount             int
	toController, toRouter pipe
	state                  ownership.ControllerState
	heardAt                clock.Instant
	pending                []*ownership.ReplyHandler
	closed                 bool
}

func (r *router) isBlocked(target *controller) bool {
	return target.stopCount > 0 || r.partitionCounts[r.id][target.id] > 0
}

func (r *router) openSession(target *controller) *session {
	r.sessionCount++
	opened := &session{router: r, controller: target, startCount: target.startCount, state: ownership.ControllerState{ID: target.id, Connection: r.sessionCount}}
	direction := pipe{scheduler: r.scheduler, delay: time.Millisecond + r.drawDuration(40*time.Millisecond), isStalled: func() bool { return r.isBlocked(target) }}
	opened.toController, opened.toRouter = direction, direction
	opened.toController.send(func() {
		if opened.startCount == target.startCount && !opened.closed {
			target.acceptSession(opened)
		}
	})
	opened.send(newPresenceMessage(r.egress.ListPresence()...), nil)
	return opened
}

func newPresenceMessage(terminators ...*wirev1.Presence) *wirev1.RouterMessage {
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Presence{Presence: &wirev1.PresenceReport{Terminators: terminators}}}
}

// refresh stands for the status messages and timeouts of one tick. What a
// closed session had sent can still reach its controller.
func (s *session) refresh() {
	r, target := s.router, s.controller
	switch {
	case r.isBlocked(target):
		if r.now.Sub(s.heardAt) >= controlCloseTimeout {
			s.close()
		}
	case s.startCount != target.startCount:
		s.close()
	default:
		s.toController.flush()
		s.toRouter.flush()
		s.heardAt = r.now
		s.state.Index, s.state.TopologyVersion = target.getIndex(), r.topologyVersion
		s.state.Fresh, s.state.CanLogin = target.staleCount == 0, true
	}
}

func (s *session) close() {
	pending := s.pending
	s.closed, s.pending = true, nil
	for _, handle := range pending {
		(*handle)(s.router.getLocalTime(), nil)
	}
}

func (s *session) send(message *wirev1.RouterMessage, handle ownership.ReplyHandler) {
	r := s.router
	if handle != nil {
		s.pending = append(s.pending, &handle)
	}
	message = message.CloneVT()
	s.toController.send(func() {
		reply := s.controller.handleMessage(s, message)
		if reply == nil {
			return
		}
		// Replies may overtake each other.
		r.schedule(r.drawDuration(drawItem(r.scheduler, time.Millisecond, 300*time.Millisecond)), func() {
			s.toRouter.send(func() {
				if index := slices.Index(s.pending, &handle); index >= 0 && !r.dead {
					s.pending = slices.Delete(s.pending, index, index+1)
					handle(r.getLocalTime(), reply)
				}
			})
		})
	})
}

func (s *session) sendRevoke(command *wirev1.Revoke) {
	s.toRouter.send(func() {
		if r := s.router; !s.closed && !r.dead {
			r.ingress.HandleRevoke(r.getLocalTime(), s.controller.id, command)
		}
	})
}
