package ingress

import (
	"maps"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// listenerLoad is what a listener's host, and the routers on the way to it, admit. The ingress passes it on to the devices, which obey it.
type listenerLoad struct {
	// host is the listener's own level, and routes holds that of the strictest router on each route.
	host   overload.Limit
	routes [2]overload.Limit
	// process is from the host's Load.
	process uint64
	// updatedAt is when the last Load arrived, and sentAt when each connection was last told.
	updatedAt clock.Instant
	sentAt    map[*Client]clock.Instant
}

// handleLoad records a Load from the last router of path, or from the host behind it. A router's Load limits only the routes through it.
func (t *Ingress) handleLoad(now clock.Instant, target *listener, path protocol.Path, load *wirev1.Load) {
	if target.load == nil {
		target.load = &listenerLoad{sentAt: map[*Client]clock.Instant{}}
	}
	target.load.updatedAt = now
	if load.GetBinding() != 0 && target.hasEgress(path) {
		target.load.host.Update(now, load, t.Random)
		target.load.process = load.Process
		return
	}
	for index := range target.load.routes {
		if route := target.routes.routes[index].path; route.Len() >= path.Len() && route.Prefix(path.Len()) == path {
			target.load.routes[index].Tighten(now, load, t.Random)
		}
	}
}

// drawLoadedRoute returns the one route for an open while a router on either is overloaded, or else -1. It shares
// the opens in proportion to what the routes admit. A second copy would cost such a router as much as another connect.
func (t *Ingress) drawLoadedRoute(now clock.Instant, target *listener) int {
	if target.load == nil || !target.hasTwoUsableRoutes(now) {
		return -1
	}
	first, second := target.load.routes[0].Interval(now), target.load.routes[1].Interval(now)
	switch {
	case first+second == 0:
		return -1
	case t.DrawDuration(0, first+second) < second:
		return 0
	}
	return 1
}

// hasLevel reports whether the host, or a router on the way, says itself what it admits.
func (l *listener) hasLevel(now clock.Instant) bool {
	return l.load != nil && (l.load.host.IsActive(now) || l.load.routes[0].IsActive(now) || l.load.routes[1].IsActive(now))
}

func (l *listener) hasTwoUsableRoutes(now clock.Instant) bool {
	return l.routes.routes[0].isUsable(now) && l.routes.routes[1].isUsable(now)
}

// computeLoad returns the stricter of the host's level and that of the routes together. It requires load.
func (l *listener) computeLoad(now clock.Instant) *wirev1.Load {
	index := l.routes.selectRoute(now, 0)
	combined := l.load.routes[index].Load(now)
	if other := l.load.routes[1-index].Load(now); l.hasTwoUsableRoutes(now) && combined.IntervalUs > 0 {
		combined.IntervalUs = uint32(uint64(combined.IntervalUs) * uint64(other.IntervalUs) / uint64(combined.IntervalUs+other.IntervalUs))
		combined.DelayUs = min(combined.DelayUs, other.DelayUs)
	}
	if host := l.load.host.Load(now); host.IntervalUs >= combined.IntervalUs {
		host.DelayUs += combined.DelayUs
		combined = host
		if l.host != 0 {
			combined.HostId, combined.Process = uint32(l.host), l.load.process
		}
	}
	combined.Binding = uint64(l.binding)
	return combined
}

// sendLoad tells client of a change in the listener's level. A frame with flow and flags follows, so it costs no write.
func (t *Ingress) sendLoad(now clock.Instant, client *Client, target *listener, flow protocol.Flow, flags protocol.Flags) {
	if target.load == nil || now.Sub(target.load.updatedAt) >= overload.Lifetime || target.load.sentAt[client] > target.load.updatedAt {
		return
	}
	target.load.sentAt[client] = now + 1
	load := target.computeLoad(now)
	client.conn.SendMessage(flow, flags&(protocol.FlagUrgent|protocol.FlagBackground), &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Load{Load: load}})
}

// refuseUninformedOpen tells a device of a level that it does not know, and returns the refusal of its open, or nil.
// A device that seldom dials would otherwise never wait, and such devices can be all of a host's load.
func (t *Ingress) refuseUninformedOpen(now clock.Instant, client *Client, target *listener, channel uint64) *apiv1.Error {
	if target.load == nil {
		return nil
	}
	if sentAt := target.load.sentAt[client]; sentAt != 0 && now.Sub(sentAt) < overload.Lifetime {
		return nil
	}
	var limit overload.Limit
	if limit.Update(now, target.computeLoad(now), t.Random); limit.Interval(now) <= overload.BurstDuration {
		return nil
	}
	delete(target.load.sentAt, client)
	t.sendLoad(now, client, target, protocol.Flow{Circuit: channel}, 0)
	return apierror.ToProto(limit.NewRefusal())
}

func (l *listener) removeExpiredLoad(now clock.Instant) {
	if l.load != nil && now.Sub(l.load.updatedAt) >= overload.Lifetime {
		l.load = nil
	} else if l.load != nil {
		maps.DeleteFunc(l.load.sentAt, func(_ *Client, sentAt clock.Instant) bool { return now.Sub(sentAt) >= overload.Lifetime })
	}
}
