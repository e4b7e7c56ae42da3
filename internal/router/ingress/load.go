package ingress

import (
	"maps"
	"math"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// listenerLoad holds the level of a listener's host, and what each device was told of the listener.
type listenerLoad struct {
	host overload.Report
	sent map[*Client]overload.Report
}

// handleLoad records a Load from the last router of path, or from the host behind it. A router's Load is kept under
// path, so it limits the opens to every listener on the routes that begin so, and on no others.
func (t *Ingress) handleLoad(now clock.Instant, target *listener, path protocol.Path, load *wirev1.Load) {
	if target.credit != nil {
		target.credit.RecordReport(now, overload.NewReport(now, load))
	}
	if load.GetBinding() != 0 && target.hasEgress(path) {
		target.getOrCreateLoad().host = overload.NewReport(now, load)
		t.outdateUninformedOffers(now, target)
		return
	}
	for _, current := range target.routes.routes {
		if current.path.Len() >= path.Len() && current.path.Prefix(path.Len()) == path {
			t.routerLoads[path] = overload.NewReport(now, load)
		}
	}
	for _, user := range target.routes.users.Values() {
		t.outdateUninformedOffers(now, user)
	}
}

func (l *listener) getOrCreateLoad() *listenerLoad {
	if l.load == nil {
		l.load = &listenerLoad{sent: map[*Client]overload.Report{}}
		l.admittingListeners.Set(l, l)
	}
	return l.load
}

// findRouteLoad returns the strictest level of the routers on a route, and its router. Both are zero if there is none.
func (t *Ingress) findRouteLoad(now clock.Instant, path protocol.Path) (strictest overload.Report, router ids.Router) {
	for length := 2; length <= path.Len() && len(t.routerLoads) > 0; length++ {
		if report := t.routerLoads[path.Prefix(length)]; report.Interval(now) > strictest.Interval(now) {
			strictest, router = report, path.At(length-1)
		}
	}
	return strictest, router
}

// combineRouteLoads returns what the usable routes admit together, and the share of the opens for the first. The share is
// negative unless there are two, and one has a level. A second copy would cost its router as much as another connect.
func (t *Ingress) combineRouteLoads(now clock.Instant, entry *routeEntry) (combined overload.Report, firstShare float64) {
	first, firstRouter := t.findRouteLoad(now, entry.routes[entry.selectRoute(now, 0)].path)
	second, secondRouter := t.findRouteLoad(now, entry.routes[entry.selectRoute(now, 1)].path)
	firstShare = -1
	if sum := first.Interval(now) + second.Interval(now); sum > 0 && entry.routes[0].isUsable(now) && entry.routes[1].isUsable(now) {
		firstShare = float64(second.Interval(now)) / float64(sum)
	}
	if combined = first; firstRouter != secondRouter {
		combined = first.Scale(max(firstShare, 0))
	}
	if firstShare >= 0 && first.Delay(now)+second.Delay(now) == 0 {
		// These levels are ending. A router that gets no open sends no news, so its last level would keep all opens on the other.
		firstShare = 0.5
	}
	// The listeners behind the same routers share a level at a device, as do those of one host's process.
	combined.Process = uint64(min(firstRouter, secondRouter))<<32 | uint64(max(firstRouter, secondRouter))
	return combined, firstShare
}

// drawOpenRoute returns the index of the route for a new open. Overloaded routes get the shares that they admit.
func (t *Ingress) drawOpenRoute(now clock.Instant, entry *routeEntry) int {
	if _, firstShare := t.combineRouteLoads(now, entry); firstShare >= 0 && t.Random.Float64() >= firstShare {
		return 1
	}
	return entry.selectRoute(now, 0)
}

// findLoadedRoute returns the one route for the open of source while a router on either is overloaded, or else -1.
func (t *Ingress) findLoadedRoute(now clock.Instant, source *circuit) int {
	if _, firstShare := t.combineRouteLoads(now, source.listener.routes); firstShare < 0 {
		return -1
	}
	return source.listener.routes.findPath(source.path)
}

// mayBeQueued reports whether the open of source may still wait in a queue on the way, to which a copy would only add.
func (t *Ingress) mayBeQueued(now clock.Instant, source *circuit) bool {
	if source.isRouted || now.Sub(source.openedAt) >= overload.LateOpenTimeout {
		return false
	}
	level, _ := t.findRouteLoad(now, source.path)
	index := source.listener.routes.findPath(source.path)
	isQueued := level.IsActive(now) || t.hasStandingQueue(now, source.listener)
	return isQueued && index >= 0 && source.listener.routes.routes[index].isUsable(now)
}

// findLevel returns the strictest of the levels of target's host, of its routes and of its credit. hostID is 0 unless that is the host's.
func (t *Ingress) findLevel(now clock.Instant, target *listener) (level overload.Report, hostID ids.Identity) {
	level, _ = t.combineRouteLoads(now, target.routes)
	if target.load != nil && target.load.host.Interval(now) > level.Interval(now) {
		if level, hostID = target.load.host, target.host; hostID == 0 {
			level.Process = 0
		}
	}
	if target.credit != nil {
		level = level.Tighten(now, target.credit.TakeLoad(now))
	}
	if t.transitCredit.limits(now, target) {
		if shared := overload.NewReport(now, t.transitCredit.TakeLoad(now)); shared.Interval(now) > level.Interval(now) {
			// No pair of routers has this value, and all of these listeners share one level at a device.
			shared.Process = math.MaxUint64
			return shared, 0
		}
	}
	return level, hostID
}

// findSentInterval returns the interval that client was last told for the listener, or 0.
func (l *listener) findSentInterval(now clock.Instant, client *Client) time.Duration {
	if l.load == nil {
		return 0
	}
	return l.load.sent[client].Interval(now)
}

// isUninformed reports whether a device that obeys sentInterval is refused under level.
func isUninformed(now clock.Instant, level overload.Report, sentInterval time.Duration) bool {
	return level.Interval(now) > max(2*sentInterval, overload.QuietInterval)
}

// outdateUninformedOffers makes the devices whose opens to target would be refused ask first, and so learn its level.
func (t *Ingress) outdateUninformedOffers(now clock.Instant, target *listener) {
	if level, _ := t.findLevel(now, target); isUninformed(now, level, 0) {
		target.service.outdateOffersOf(target.service.offerHolders.Select(func(holder *Client) bool {
			return isUninformed(now, level, target.findSentInterval(now, holder))
		}))
	}
}

// sendLoad tells client of a change in the level of target. A frame with flow and
// flags follows, so it costs no write. It returns the level, and the interval that client obeyed before.
func (t *Ingress) sendLoad(now clock.Instant, client *Client, target *listener, flow protocol.Flow, flags protocol.Flags) (level overload.Report, previous time.Duration) {
	hasCreditLevel := target.credit != nil && target.credit.HasLevel() || t.transitCredit.limits(now, target)
	if target.load == nil && len(t.routerLoads) == 0 && !hasCreditLevel {
		return level, 0
	}
	level, hostID := t.findLevel(now, target)
	previous = target.findSentInterval(now, client)
	if level.Interval(now) != previous {
		load := level.Encode(now)
		load.Binding, load.HostId = uint64(target.binding), uint32(hostID)
		target.getOrCreateLoad().sent[client] = overload.NewReport(now, load)
		client.conn.SendMessage(flow, flags&(protocol.FlagUrgent|protocol.FlagBackground), &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Load{Load: load}})
	}
	return level, previous
}

// refuseUninformedOpen returns the refusal of an open whose device obeyed under half of the level, or nil. Devices
// that seldom dial can be all of a node's load, and the others would learn of a rise only from answers that wait in its queue.
func (t *Ingress) refuseUninformedOpen(now clock.Instant, client *Client, target *listener, channel uint64) *apiv1.Error {
	level, previous := t.sendLoad(now, client, target, protocol.Flow{Circuit: channel}, 0)
	// A device whose offer is still watched had no reason to ask before it sent early data.
	if isUninformed(now, level, previous) && !target.service.offerHolders.Has(client) {
		return apierror.ToProto(level.NewRefusal())
	}
	return nil
}

// removeExpiredLoads frees the memory of the levels that have ended.
func (t *Ingress) removeExpiredLoads(now clock.Instant) {
	maps.DeleteFunc(t.routerLoads, func(_ protocol.Path, report overload.Report) bool { return !report.IsActive(now) })
	for _, known := range t.admittingListeners.CloneValues() {
		if known.credit != nil && known.credit.IsIdle(now) {
			known.credit = nil
		}
		if known.load != nil {
			maps.DeleteFunc(known.load.sent, func(_ *Client, report overload.Report) bool { return !report.IsActive(now) })
			if len(known.load.sent) == 0 && !known.load.host.IsActive(now) {
				known.load = nil
			}
		}
		if known.listenerAdmission == (listenerAdmission{}) || known.isDeleted() {
			t.admittingListeners.Delete(known)
		}
	}
}
