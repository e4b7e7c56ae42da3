package simulation

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// fault acts now, and is fully undone within duration plus a reconnection.
type fault struct {
	name   string
	inject func(w *world, duration time.Duration)
}

// controlFaults leave every path intact.
var controlFaults = []fault{
	{"controller pause", func(w *world, duration time.Duration) { w.raiseFor(&w.drawController().stopCount, duration) }},
	{"controller crash", func(w *world, duration time.Duration) { w.drawController().crash(duration) }},
	{"loss of all controllers but one", func(w *world, duration time.Duration) {
		survivor := w.drawController()
		survivor.loseQuorum(duration)
		for _, other := range w.controllers {
			if other != survivor {
				other.crash(duration)
			}
		}
	}},
	{"loss of quorum", func(w *world, duration time.Duration) { w.drawController().loseQuorum(duration) }},
	{"control partition", func(w *world, duration time.Duration) {
		w.raiseFor(&w.partitionCounts[drawItem(w.scheduler, edgeIDs...)][w.drawController().id], duration)
	}},
	{"loss of records", func(w *world, _ time.Duration) {
		if view := w.drawController().peers[drawItem(w.scheduler, edgeIDs...)]; view != nil {
			view.table.Release(&wirev1.Release{BelowEpoch: w.random.Uint64N(30)})
		}
	}},
	{"revocation", func(w *world, _ time.Duration) {
		if target := drawItem(w.scheduler, w.transfers...); target.revokedIndex == 0 {
			w.index++
			target.revokedIndex = w.index
		}
	}},
}

var dataFaults = []fault{
	{"link failure", func(w *world, duration time.Duration) { w.failLink(w.drawLink(), w.drawDetectionDelay(), duration) }},
	{"one-way stall", func(w *world, duration time.Duration) {
		stalled := w.drawLink()
		duration = min(duration, linkCloseTimeout)
		w.stallLink(stalled, duration)
		w.detectFailure(stalled, linkSilenceTimeout, duration)
	}},
	{"loss that no link reports", func(w *world, duration time.Duration) { w.dropFrames(w.drawLink(), duration) }},
	{"transit crash", func(w *world, duration time.Duration) { w.failLinks(drawItem(w.scheduler, transitIDs...), duration) }},
	{"crash of two transits", func(w *world, duration time.Duration) {
		first := w.random.IntN(len(transitIDs))
		w.failLinks(transitIDs[first], duration)
		w.failLinks(transitIDs[(first+1)%len(transitIDs)], duration)
	}},
	{"transit pause", func(w *world, duration time.Duration) {
		for _, outbound := range w.listLinks(drawItem(w.scheduler, transitIDs...)) {
			w.stallLink(outbound, duration)
			w.detectFailure(outbound, linkSilenceTimeout, duration)
		}
	}},
	{"edge isolation", func(w *world, duration time.Duration) { w.failLinks(drawItem(w.scheduler, edgeIDs...), duration) }},
	{"edge restart", func(w *world, duration time.Duration) { w.routers[drawItem(w.scheduler, edgeIDs...)].crash(duration) }},
	{"device disconnect", func(w *world, duration time.Duration) {
		if target := w.drawConnection(); target != nil {
			target.breakConnection(w.drawDuration(duration), w.drawDuration(duration))
		}
	}},
	{"unbind", func(w *world, duration time.Duration) {
		if target := w.drawConnection(); target != nil && target.host != nil {
			target.router.egress.Unbind(target.device, ids.Binding(target.host.binding))
			w.schedule(duration, func() { target.host.announce(target) })
		}
	}},
}

func (w *world) drawController() *controller { return drawItem(w.scheduler, w.controllers...) }

func (w *world) drawLink() *link {
	forward := drawItem(w.scheduler, w.linkList...)
	return drawItem(w.scheduler, forward, forward.reverse)
}

// drawDetectionDelay chooses between a reset and silence.
func (w *world) drawDetectionDelay() time.Duration {
	return drawItem(w.scheduler, maxLinkDelay, linkSilenceTimeout)
}

func (w *world) drawConnection() *connection {
	target := w.routers[drawItem(w.scheduler, edgeIDs...)]
	target.connections = slices.DeleteFunc(target.connections, func(candidate *connection) bool { return candidate.broken })
	if len(target.connections) == 0 {
		return nil
	}
	return drawItem(w.scheduler, target.connections...)
}

func (w *world) failLinks(id ids.Router, duration time.Duration) {
	detectionDelay := w.drawDetectionDelay()
	for _, outbound := range w.listLinks(id) {
		outbound.watchers = nil
		w.failLink(outbound, detectionDelay, duration)
	}
}

func (c *controller) crash(duration time.Duration) {
	c.startCount++
	clear(c.peers)
	c.raiseFor(&c.stopCount, duration)
}

func (c *controller) loseQuorum(duration time.Duration) {
	c.staleIndex = c.getIndex()
	c.raiseFor(&c.staleCount, duration)
}

func (r *router) crash(duration time.Duration) {
	if r.dead {
		return
	}
	r.dead = true
	r.coverage[coveredRestart]++
	r.failLinks(r.id, duration)
	for _, current := range r.sessions {
		if current != nil {
			current.closed = true
		}
	}
	for _, lost := range r.connections {
		lost.breakConnection(r.drawDuration(2*time.Second), 0)
	}
	r.schedule(duration, func() { r.startRouter(r.id) })
}

// scheduleFaults draws a subset of the fault kinds for the run, so that some
// runs hit one mechanism hard. Faults tend to follow each other or a dial closely.
func (w *world) scheduleFaults(dialTimes []time.Duration) {
	kinds := slices.Clone(controlFaults)
	if !w.pathsStayIntact {
		kinds = append(kinds, dataFaults...)
		w.dropRate, w.replayRate = drawItem(w.scheduler, 0, 0, 0.02, 0.2), drawItem(w.scheduler, 0, 0.8)
	}
	w.shedRate = drawItem(w.scheduler, 0, 0, 0.2)
	w.random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	kinds = kinds[:2+w.random.IntN(len(kinds)-1)]
	var at time.Duration
	for range 5 + w.random.IntN(40) {
		at = drawItem(w.scheduler,
			w.drawDuration(faultDuration), at+w.drawDuration(2*time.Second), drawItem(w.scheduler, dialTimes...)+w.drawDuration(300*time.Millisecond))
		at = min(at, faultDuration-2*time.Second)
		duration := 50*time.Millisecond + w.drawDuration(drawItem(w.scheduler, time.Second, 5*time.Second, 5*time.Second, 40*time.Second))
		// One second remains for links to reconnect.
		duration = min(duration, faultDuration-time.Second-at)
		kind := drawItem(w.scheduler, kinds...)
		w.schedule(at, func() {
			w.trace("fault: %s for %s", kind.name, duration)
			kind.inject(w, duration)
		})
	}
}
