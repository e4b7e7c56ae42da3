package simulation

import (
	"cmp"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// idLimit exceeds every controller ID.
const idLimit = 6

// cut blocks one direction. Its messages are lost, or arrive after heldUntil as on a TCP connection that survives.
type cut struct {
	active    bool
	heldUntil time.Duration
}

type network struct {
	cuts [idLimit][idLimit]cut
	// arrivals keeps each sender, receiver and lane in order.
	arrivals [idLimit][idLimit][2]time.Duration
	// extraDelay is added to every message.
	extraDelay time.Duration
	// dropsForwards loses every forwarded write.
	dropsForwards bool
}

func getDelay(from, to *machine) time.Duration {
	switch {
	case from.region == to.region:
		return 1500 * time.Microsecond
	case from.region == "central" || to.region == "central":
		return 17 * time.Millisecond
	default:
		return 35 * time.Millisecond
	}
}

func (w *world) sendMessage(sender *process, message core.Message) {
	from, to := sender.machine, w.machines[message.Peer-1]
	receiver, cut := to.process, w.network.cuts[from.id][to.id]
	if receiver == nil || !sender.accepts(to.id) || cut.active && cut.heldUntil <= w.now || w.faulty && w.drawChance(w.profile.lossRate) {
		return
	}
	if w.network.dropsForwards && message.Body.GetForward() != nil {
		return
	}
	arrival := max(w.now, cut.heldUntil) + getDelay(from, to) + w.network.extraDelay + w.drawDuration(time.Millisecond)
	if w.faulty && w.random.Uint32()%1024 == 0 {
		arrival += w.drawDuration(1500 * time.Millisecond)
	}
	last := &w.network.arrivals[from.id][to.id][message.Lane()]
	*last = max(*last, arrival)
	message.Peer = from.id
	receiver.schedule(*last-w.now, func() {
		if receiver.accepts(from.id) {
			receiver.core.Receive(message)
		}
	})
}

// router stands for all routers: it reaches every controller within a second of its start.
type router struct {
	counters [idLimit]*wirev1.DiskCounter
	epoch    *wirev1.ClusterEpoch
	// timeOffset is the last beacon minus the true time.
	timeOffset    time.Duration
	knowsTime     bool
	learnedTimeAt time.Duration
}

func compareCounters(a, b *wirev1.DiskCounter) int {
	return cmp.Or(cmp.Compare(a.GetClusterEpoch(), b.GetClusterEpoch()), cmp.Compare(a.GetRaftId(), b.GetRaftId()), cmp.Compare(a.GetCounter(), b.GetCounter()))
}

func (r *router) connect(p *process) {
	p.schedule(p.world.drawDuration(time.Second), func() {
		p.core.ObserveRouter(r.counters[p.machine.id], r.epoch)
		p.heardByRouter = true
	})
}

func (r *router) receiveStatus(p *process) {
	w := p.world
	if !p.heardByRouter || p.core.Epoch().GetNumber() < r.epoch.GetNumber() {
		return
	}
	if counter := p.core.DiskCounter(); w.profile.routerKeepsCounter && compareCounters(counter, r.counters[p.machine.id]) > 0 {
		r.counters[p.machine.id] = counter
	}
	r.epoch = p.core.Epoch()
	if status := p.readLease(); status.Quorum && w.profile.routerKeepsTime {
		if !r.knowsTime {
			r.learnedTimeAt = w.now
		}
		r.timeOffset, r.knowsTime = status.ClusterTime.Sub(w.getTrueTime()), true
	}
}

func (r *router) answerTimeQuery(p *process) {
	w := p.world
	p.schedule(w.drawDuration(70*time.Millisecond), func() {
		var upperBound time.Time
		if r.knowsTime && p.heardByRouter {
			upperBound = w.getTrueTime().Add(r.timeOffset + w.drawDuration(35*time.Millisecond))
		}
		p.core.HandleRouterTime(upperBound, p.machine.Now())
	})
}
