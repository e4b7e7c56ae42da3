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
	// limits holds the strictest level on each route.
	limits [2]overload.Limit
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
	isFromHost := load.GetBinding() != 0 && target.hasEgress(path)
	for index := range target.load.limits {
		if route := target.routes.routes[index].path; isFromHost || route.Len() >= path.Len() && route.Prefix(path.Len()) == path {
			target.load.limits[index].Tighten(now, load, t.Random)
		}
	}
}

// selectLimit returns the level of the route that admits most, since an open takes both. It requires load.
func (l *listener) selectLimit(now clock.Instant) *overload.Limit {
	index := l.routes.selectRoute(now, 0)
	if limits := &l.load.limits; l.routes.routes[1-index].isUsable(now) && limits[1-index].Interval(now) < limits[index].Interval(now) {
		index = 1 - index
	}
	return &l.load.limits[index]
}

// sendLoad tells client of a change in the listener's level. A frame with flow and flags follows, so it costs no write.
func (t *Ingress) sendLoad(now clock.Instant, client *Client, target *listener, flow protocol.Flow, flags protocol.Flags) {
	if target.load == nil || now.Sub(target.load.updatedAt) >= overload.Lifetime || target.load.sentAt[client] > target.load.updatedAt {
		return
	}
	target.load.sentAt[client] = now + 1
	load := target.selectLimit(now).Load(now)
	load.Binding = uint64(target.binding)
	client.conn.SendMessage(flow, flags&(protocol.FlagUrgent|protocol.FlagBackground), &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Load{Load: load}})
}

// refuseUninformedOpen tells a device of a level that it does not know, and returns the refusal of its open, or nil.
// A device that seldom dials would otherwise never wait, and such devices can be all of a host's load.
func (t *Ingress) refuseUninformedOpen(now clock.Instant, client *Client, target *listener, channel uint64) *apiv1.Error {
	if target.load == nil {
		return nil
	}
	limit := target.selectLimit(now)
	if sentAt := target.load.sentAt[client]; limit.Interval(now) <= overload.BurstDuration || sentAt != 0 && now.Sub(sentAt) < overload.Lifetime {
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
