package ingress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// listener is one host's listener, as seen from this ingress.
type listener struct {
	*environment
	binding                    ids.Binding
	service                    *service
	host                       ids.Identity
	hostKeyPrefix              uint64
	terminatorID, hostNameHash uint32

	listenerPermission
	listenerPresence
	listenerAdmission
	monitor   listenerMonitor
	avoidance listenerAvoidance

	// routes is from the last answer that listed the listener.
	routes   *routeEntry
	circuits []*circuit
	// announcedPaths holds the routes that the listener was last told, by an announcement, an audit's reply or its first open.
	announcedPaths [2]protocol.Path
	// deliveredAt is when a segment last arrived that was not in the background class.
	deliveredAt clock.Instant
	// learnedPath is protocol.RouteLearned. It is offered to devices until learnedUntil.
	learnedPath  protocol.Path
	learnedUntil clock.Instant
	// closes is nil unless the listener has a Closed to acknowledge.
	closes *closeQueue
	// announcements holds the unacknowledged ones by their request ID.
	announcements map[uint64]*announcement
}

func (l *listener) hasCircuits() bool   { return len(l.circuits) > 0 }
func (l *listener) isUnreachable() bool { return l.monitor.state != listenerReachable }

// listPaths returns both routes, and the path that the listener last chose for itself. Any of them may be empty.
func (l *listener) listPaths() [3]protocol.Path {
	return [...]protocol.Path{l.routes.routes[0].path, l.routes.routes[1].path, l.learnedPath}
}

func (l *listener) abortCircuits(now clock.Instant, reason *apiv1.Error) {
	for _, each := range slices.Clone(l.circuits) {
		each.abort(now, reason)
	}
}

func (l *listener) deleteIfUnused(now clock.Instant) {
	if !l.isListed && !l.hasCircuits() && l.closes == nil && !l.isDeleted() {
		cache := l.service.cache
		delete(cache.listeners, l.binding)
		if cache.listenerCounts[l.host]--; cache.listenerCounts[l.host] == 0 {
			delete(cache.listenerCounts, l.host)
		}
		l.routes.release(l)
		l.Timers.Cancel(&l.monitor.timer)
		if l.isUnreachable() {
			l.service.setUnreachable(now, l, false, true)
		}
		// The ticket that removes the listener may still be being stored.
		l.runAt(now, l.releaseOpens)
	}
}

func (l *listener) isDeleted() bool { return !l.isListed && l.service.cache.listeners[l.binding] != l }
