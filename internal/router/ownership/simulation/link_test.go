package simulation

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	routerlink "github.com/wirrin-logistics/holdfast/internal/router/link"
	"github.com/wirrin-logistics/holdfast/internal/router/ownership"
	"github.com/wirrin-logistics/holdfast/internal/router/route"
)

const (
	linkSilenceTimeout = 700 * time.Millisecond
	linkCloseTimeout   = 4 * time.Second
	maxLinkDelay       = 20 * time.Millisecond
	// maxViewDelay bounds how late a controller learns of a link's state.
	maxViewDelay = 400 * time.Millisecond
)

// link is one direction between two routers. Transit routers hold no other state.
type link struct {
	route.Link
	pipe
	reverse               *link
	stallCount, dropCount int
	// downCount is nonzero while both ends consider the link down.
	downCount int
	changedAt clock.Instant
	watchers  []route.Path
}

// packet is a routed frame, or a notice that the link lost is down.
type packet struct {
	path    route.Path
	encoded []byte
	kind    ownership.Kind
	lost    *link
}

func (w *world) addLink(from, to ids.Router) {
	delay := time.Millisecond + w.drawDuration(maxLinkDelay-time.Millisecond)
	forward, backward := &link{Link: route.Link{From: from, To: to}}, &link{Link: route.Link{From: to, To: from}}
	forward.reverse, backward.reverse = backward, forward
	for _, added := range []*link{forward, backward} {
		added.pipe = pipe{scheduler: w.scheduler, delay: delay, isStalled: func() bool { return added.stallCount > 0 }}
		w.links[added.From][added.To] = added
	}
	w.linkList = append(w.linkList, forward)
}

// sendPacket moves a packet on from the router at index, and reports whether that router's link is up.
func (w *world) sendPacket(moving packet, index int) bool {
	if index == moving.path.Len()-1 {
		w.schedule(0, func() { w.routers[moving.path.Destination()].receivePacket(moving) })
		return true
	}
	next := w.links[moving.path.At(index)][moving.path.At(index+1)]
	if prefix := moving.path.Prefix(index + 1); index > 0 && moving.lost == nil && !moving.kind.IsReturn() {
		if moving.kind.WatchesPath() && !slices.Contains(next.watchers, prefix) {
			next.watchers = append(next.watchers, prefix)
		}
		if next.downCount > 0 {
			w.sendPacket(packet{path: prefix.Reverse(), lost: next}, 0)
		}
	}
	if next.dropCount == 0 && (w.now >= w.faultEnd || !w.drawChance(w.dropRate)) {
		transmit := func() {
			next.send(func() {
				if next.dropCount == 0 {
					w.sendPacket(moving, index+1)
				}
			})
		}
		if moving.kind.IsBackground() {
			w.schedule(w.drawDuration(routerlink.MaxBackgroundDelay), transmit)
		} else {
			transmit()
		}
	}
	return next.downCount == 0
}

// stallLink holds the frames of one direction and delivers them late.
func (w *world) stallLink(stalled *link, duration time.Duration) {
	w.raiseFor(&stalled.stallCount, duration)
	w.schedule(duration, stalled.flush)
}

// dropFrames loses the frames of one direction, including those that are held.
func (w *world) dropFrames(lossy *link, duration time.Duration) {
	w.raiseFor(&lossy.dropCount, duration)
	lossy.held = nil
}

// detectFailure takes a link down after detectionDelay, and up again some time after duration.
func (w *world) detectFailure(failed *link, detectionDelay, duration time.Duration) {
	if duration <= detectionDelay {
		return
	}
	reconnectDelay := w.drawDuration(time.Second)
	for _, direction := range []*link{failed, failed.reverse} {
		w.schedule(detectionDelay, func() {
			if direction.downCount++; direction.downCount == 1 {
				direction.changedAt = w.now
				w.announceDown(direction)
			}
		})
		w.schedule(duration+reconnectDelay, func() {
			if direction.downCount--; direction.downCount == 0 {
				direction.changedAt = w.now
				w.schedule(maxViewDelay, func() { w.topologyVersion++ })
			}
		})
	}
}

func (w *world) announceDown(failed *link) {
	for _, prefix := range failed.watchers {
		w.sendPacket(packet{path: prefix.Reverse(), lost: failed}, 0)
	}
	failed.watchers = nil
	if source := w.routers[failed.From]; source != nil {
		source.receivePacket(packet{lost: failed})
	}
}

// failLink is the death of a link's connection, which loses its frames and its watchers.
func (w *world) failLink(failed *link, detectionDelay, duration time.Duration) {
	w.dropFrames(failed, duration)
	w.dropFrames(failed.reverse, duration)
	w.detectFailure(failed, min(detectionDelay, duration-1), duration)
}

func (w *world) listLinks(from ids.Router) []*link {
	return slices.DeleteFunc(slices.Clone(w.links[from][:]), func(candidate *link) bool { return candidate == nil })
}
