package endpoint

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// The backoff between an association's requests for a path.
const (
	minPathRequestDelay = 200 * time.Millisecond
	maxPathRequestDelay = 4 * time.Second
)

type associationKey struct {
	ingress     ids.Router
	incarnation ids.Incarnation
}

func getAssociationKey(header *protocol.Header) associationKey {
	return associationKey{header.Ingress(), header.Incarnation}
}

// association holds what a listener's circuits from one ingress share.
type association struct {
	associationKey
	listener *Listener
	// streams is keyed by circuit sequence. It includes ended streams.
	streams ordered.Map[uint64, *hostEnd]
	// paths leads from the listener's routers to the ingress, and is indexed like routes.
	paths  [stream.MaxRouteCount]protocol.Path
	routes stream.Routes
	// isUpdateQueued says that updateBusyStreams has a visit that has not begun.
	isUpdateQueued bool

	// pathRequestAt is the earliest time of the next request for a path, of which pathRequestCount were sent.
	pathRequestAt    clock.Instant
	pathRequestCount int
	pathBackoff      liveness.Backoff

	// expiresAt is when the streams are reset, unless the ingress is heard before.
	expiresAt clock.Instant
	// lastSilence is the last long silence of the ingress, until an audit is answered after it. Otherwise it is zero.
	lastSilence silence
	// isLost says that a controller has reported the end of the ingress since it was last heard.
	isLost bool
	audit  auditState
	// timer fires by expiresAt and by audit.dueAt.
	timer clock.Timer
}

// silence is a period in which a listener heard nothing from an ingress.
type silence struct {
	endedAt clock.Instant
	// expiresAt is when the streams would have been reset if it had lasted. It is 0 only in the zero value.
	expiresAt clock.Instant
}

// covers reports whether the silence may have hidden an event.
func (s silence) covers(eventAt clock.Instant) bool { return s.expiresAt != 0 && eventAt < s.endedAt }

// getOrCreateAssociation returns the association of header.
func (l *Listener) getOrCreateAssociation(now clock.Instant, header *protocol.Header) *association {
	key := getAssociationKey(header)
	found := l.associations.Get(key)
	if found == nil {
		found = &association{associationKey: key, listener: l, expiresAt: clock.Never}
		found.timer.Fire = found.handleTimer
		found.recordContact(now)
		found.scheduleAudit(now)
		l.associations.Set(key, found)
	}
	return found
}

// recordContact records that the ingress is alive, and reaches the listener.
func (a *association) recordContact(now clock.Instant) {
	// The audit that finds the closed circuits may follow one retry later.
	if a.expiresAt < now.Add(auditRetryInterval+protocol.ResumeTimeout) {
		a.lastSilence = silence{endedAt: now, expiresAt: a.expiresAt}
	}
	a.isLost, a.audit.unansweredAt = false, clock.Never
	a.expiresAt = now.Add(protocol.AuditTimeout)
	a.pathBackoff = liveness.Backoff{Min: minPathRequestDelay, Max: maxPathRequestDelay}
}

// learnRoutes records the paths of an authentic frame, and returns the route on which it arrived.
func (a *association) learnRoutes(now clock.Instant, header *protocol.Header, isNewest bool) stream.Route {
	if isNewest {
		a.recordContact(now)
	}
	if header.Alternate.Len() > 0 {
		a.learnPath(now, header.Alternate.Reverse())
	}
	return a.learnPath(now, header.Path.Reverse())
}

// learnPath returns the route of a return path. A new path replaces the least promising one.
func (a *association) learnPath(now clock.Instant, path protocol.Path) stream.Route {
	index := slices.Index(a.paths[:], path)
	if index < 0 {
		index = slices.Index(a.paths[:], protocol.Path{})
	}
	if index < 0 {
		index = int(a.routes.Rank()[stream.MaxRouteCount-1])
	}
	route := stream.Route(index)
	if a.paths[route] != path {
		a.paths[route] = path
		a.routes.Forget(route)
		a.audit.isTried[route] = false
	}
	if slices.Contains(a.listener.routers, path.Source()) {
		a.routes.Announce(now, route)
	}
	return route
}

// applyRouters follows a change of the listener's routers.
func (a *association) applyRouters(now clock.Instant) {
	for index, path := range a.paths {
		a.routes.SetUsable(stream.Route(index), path.Len() > 0 && slices.Contains(a.listener.routers, path.Source()))
	}
	a.pathRequestAt = 0
	a.updateBusyStreams(now)
}

// updateBusyStreams lets the streams that await an answer react to a change of the routes.
func (a *association) updateBusyStreams(now clock.Instant) {
	if a.isUpdateQueued {
		return
	}
	a.isUpdateQueued = true
	a.listener.endpoint.runLater(now, func(now clock.Instant) {
		a.isUpdateQueued = false
		a.visitStreams(now, func(now clock.Instant, host *hostEnd) { host.ApplyRoutes(now) })
	})
}

// visitStreams calls visit, in steps, at least once for each stream that stays on its circuit.
func (a *association) visitStreams(now clock.Instant, visit func(now clock.Instant, host *hostEnd)) {
	visitInSteps(a.listener.endpoint, now, &a.streams, stepSize, func(now clock.Instant, hosts []*hostEnd) {
		for _, host := range hosts {
			if host.association == a {
				visit(now, host)
			}
		}
	})
}

// send completes header and sends a frame on route. It asks for a path if route has failed.
func (a *association) send(now clock.Instant, route stream.Route, flags protocol.Flags, header protocol.Header, body []byte) {
	if a.routes.HasFailed(now, route) && a.routes.HasFailed(now, a.routes.Select(route, 0)) {
		a.requestPath(now)
	}
	if a.paths[route].Len() == 0 {
		return
	}
	header.Path = a.paths[route]
	header.IsReturn = true
	header.Incarnation = a.incarnation
	header.Binding = a.listener.binding
	a.listener.send(flags, &header, body)
}

// requestPath asks the listener's routers in turn for a path to the ingress.
func (a *association) requestPath(now clock.Instant) {
	l := a.listener
	if now < a.pathRequestAt || len(l.routers) == 0 {
		return
	}
	a.pathRequestAt = now.Add(a.pathBackoff.Next(l.endpoint.config.Random))
	request := &wirev1.PathRequest{IngressId: uint32(a.ingress)}
	for _, path := range a.paths {
		for index := 1; index < path.Len()-1; index++ {
			request.AvoidRouters = append(request.AvoidRouters, uint32(path.At(index)))
		}
	}
	l.config.Output.RequestPath(l.routers[a.pathRequestCount%len(l.routers)], request)
	a.pathRequestCount++
}

// HandlePathReply applies the answer to ListenerOutput.RequestPath. reply is nil if the request failed.
func (l *Listener) HandlePathReply(now clock.Instant, reply *wirev1.PathReply) {
	// An invalid path is empty, and so names no ingress.
	path, _ := protocol.NewPath(reply.GetRoute().GetRouters()...)
	found := l.associations.Get(associationKey{path.Source(), ids.Incarnation(reply.GetIncarnation())})
	if found == nil {
		return
	}
	known := found.paths
	route := found.learnPath(now, path.Reverse())
	if known == found.paths {
		return
	}
	for other := range stream.Route(stream.MaxRouteCount) {
		if other != route && !found.routes.IsHeardSince(other, now.Add(-minPathRequestDelay)) {
			found.routes.RecordFailure(now, other)
		}
	}
	found.handleRouteChange(now)
}

// handleUnreachable applies a router's report that a return frame met a dead link.
func (l *Listener) handleUnreachable(now clock.Instant, header *protocol.Header, body []byte) {
	path, _, err := protocol.ParsePath(body)
	if err != nil {
		return
	}
	found := l.associations.Get(associationKey{path.Destination(), header.Incarnation})
	if found == nil {
		return
	}
	index := slices.Index(found.paths[:], path)
	if index < 0 || found.routes.HasFailed(now, stream.Route(index)) {
		return
	}
	found.routes.RecordFailure(now, stream.Route(index))
	if found.routes.HasFailed(now, found.routes.Rank()[0]) {
		found.requestPath(now)
	}
	found.handleRouteChange(now)
}
