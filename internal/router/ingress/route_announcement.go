package ingress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A host whose streams are idle would learn of new routes only from a controller, or from an audit on an old route.
//
// A router's death changes the routes of most ingresses at once, and each has circuits to hundreds of listeners. So only a listener
// that has lately sent data, or knows no working route, is told at once. The others wait for the next sweep, whose phase differs between ingresses.

// scheduleAnnouncement follows a change of the entry's routes, or of its users.
func (e *routeEntry) scheduleAnnouncement(now clock.Instant) {
	e.table.unannounced.Set(e, e)
	e.table.Timers.ScheduleBy(&e.announcement, max(now, e.nextAnnounceAt))
}

// announceUrgently sends at most once a sweepInterval, because lateness makes links flap, and a message for each listener would add to it.
func (e *routeEntry) announceUrgently(now clock.Instant) {
	for _, user := range e.users.Values() {
		if user.needsRoutes(now) && user.announceRoutes(now) {
			e.nextAnnounceAt = now.Add(sweepInterval)
		}
	}
}

func (t *routeTable) announceChanges(now clock.Instant) {
	for _, entry := range t.unannounced.Values() {
		for _, user := range entry.users.Values() {
			if !user.isUnreachable() {
				user.announceRoutes(now)
			}
		}
	}
	t.unannounced = entrySet{}
}

func (l *listener) needsRoutes(now clock.Instant) bool {
	if !l.hasCircuits() {
		return false
	}
	// With no controller, the host can ask nobody for a path, and nobody reports the loss of an idle route.
	return !l.pool.IsAvailable() || now.Sub(l.deliveredAt) < sweepInterval || !l.knowsWorkingRoute()
}

func (l *listener) knowsWorkingRoute() bool {
	return slices.ContainsFunc(l.routes.routes[:], func(each route) bool {
		return each.isWorking() && slices.Contains(l.announcedPaths[:], each.path)
	})
}

// announceRoutes sends on each route that is new to the listener, which needs that route only if it delivers.
func (l *listener) announceRoutes(now clock.Instant) (hasSent bool) {
	if !l.hasCircuits() || l.isRetained {
		return false
	}
	for _, current := range l.routes.routes {
		if current.isUsable(now) && !slices.Contains(l.announcedPaths[:], current.path) {
			reply := &wirev1.CircuitMessage_AuditReply{AuditReply: &wirev1.AuditReply{Routes: l.routes.encodeRoutes()}}
			l.sendMessage(now, protocol.FlagBackground, protocol.Header{Path: current.path, Binding: l.binding}, &wirev1.CircuitMessage{Body: reply})
			hasSent = true
		}
	}
	if hasSent {
		l.recordAnnouncement()
	}
	return hasSent
}

func (l *listener) recordAnnouncement() {
	l.announcedPaths = l.routes.listPaths()
}
