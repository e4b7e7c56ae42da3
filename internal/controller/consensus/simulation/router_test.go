package simulation

import (
	"cmp"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// routerCount is the number of routers that report the same evidence.
const routerCount = 2

// router stands for all routers: it reaches every controller within a second of its start.
type router struct {
	// counters are the greatest heard, and savedCounters what a restart leaves of them.
	counters, savedCounters [idLimit]*wirev1.DiskCounter
	votingCounters          [idLimit]*wirev1.DiskCounter
	epoch                   *wirev1.ClusterEpoch
	// renewedAt is the latest renewal that a controller has reported, or 0.
	renewedAt time.Duration
	// majorityUntil is when the router stops reporting that a controller has a majority.
	majorityUntil [idLimit]time.Duration
	// answerDelay is added to each query. One that exceeds protocol.WitnessQueryTimeout returns no report.
	answerDelay time.Duration
	// timeOffset is the last beacon minus the true time.
	timeOffset    time.Duration
	knowsTime     bool
	learnedTimeAt time.Duration
}

func compareCounters(a, b *wirev1.DiskCounter) int {
	return cmp.Or(cmp.Compare(a.GetClusterEpoch(), b.GetClusterEpoch()), cmp.Compare(a.GetRaftId(), b.GetRaftId()), cmp.Compare(a.GetCounter(), b.GetCounter()))
}

// restart loses the counters that were not saved.
func (r *router) restart() {
	r.counters = r.savedCounters
	r.votingCounters = [idLimit]*wirev1.DiskCounter{}
	r.renewedAt = 0
	r.majorityUntil = [idLimit]time.Duration{}
}

func (r *router) buildReports(p *process) []core.RouterReport {
	w, id := p.world, p.machine.id
	report := &wirev1.WitnessReport{ClusterEpoch: r.epoch, GreatestCounter: r.counters[id], VotingCounter: r.votingCounters[id]}
	if r.knowsTime {
		report.TimeMs = w.getTrueTime().Add(r.timeOffset).UnixMilli()
	}
	if r.renewedAt != 0 {
		report.LeaseAgeMs = new((w.now - r.renewedAt).Milliseconds())
	}
	for controller, until := range r.majorityUntil {
		if w.now < until {
			report.MajorityControllerIds = append(report.MajorityControllerIds, uint32(controller))
		}
	}
	var reports []core.RouterReport
	for router := range ids.Router(routerCount) {
		reports = append(reports, core.RouterReport{Router: router + 1, WitnessReport: report})
	}
	return reports
}

func (r *router) connect(p *process) {
	p.schedule(p.world.drawDuration(time.Second), func() {
		for _, report := range r.buildReports(p) {
			p.core.ObserveRouter(report)
		}
		p.heardByRouter = true
	})
}

func (r *router) receiveStatus(p *process) {
	w, id := p.world, p.machine.id
	if !p.heardByRouter || p.core.Epoch().GetNumber() < r.epoch.GetNumber() {
		return
	}
	if counter := p.core.DiskCounter(); w.profile.routerKeepsCounter {
		if compareCounters(counter, r.counters[id]) > 0 {
			r.counters[id] = counter
		}
		if counter.Voting {
			r.votingCounters[id] = counter
		}
	}
	r.epoch = p.core.Epoch()
	status := p.readLease()
	if status.HasMajority {
		r.majorityUntil[id] = w.now + protocol.MajorityReportWindow
	}
	if !status.Quorum || p.machine.hasMissedTime {
		return
	}
	r.renewedAt = max(r.renewedAt, w.now-status.Age)
	if w.profile.routerKeepsTime {
		if !r.knowsTime {
			r.learnedTimeAt = w.now
		}
		r.timeOffset = status.ClusterTime.Sub(w.getTrueTime())
		r.knowsTime = true
	}
}

func (r *router) answerQuery(p *process) {
	delay := r.answerDelay + p.world.drawDuration(70*time.Millisecond)
	p.schedule(min(delay, protocol.WitnessQueryTimeout), func() {
		var reports []core.RouterReport
		if p.heardByRouter && delay < protocol.WitnessQueryTimeout {
			reports = r.buildReports(p)
		}
		p.core.HandleRouterReports(reports)
	})
}
