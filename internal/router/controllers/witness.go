package controllers

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxCurrentLeaseAge is the lease age below which a controller's time counts as the cluster's.
	maxCurrentLeaseAge = 2 * time.Second
	// maxTimeRegression is the greatest backward change of cluster time that is accepted at once.
	maxTimeRegression = time.Second
	// regressionConfirmation is how long controllers must report a lower time before it is accepted.
	// A controller whose clock missed time reports a current lease for at most maxCurrentLeaseAge.
	regressionConfirmation = 5 * time.Second
)

// Witness holds what this router process has heard from controllers, as evidence
// for a controller whose disk, clock or view of the cluster may be wrong. It
// performs no I/O and is not safe for concurrent use. Every Instant is of a clock
// that counts suspend. The zero value is ready to use.
type Witness struct {
	// votingCounters holds each controller's latest counter with Voting set. It must
	// never be saved: a router that was off cannot know what a controller did meanwhile.
	votingCounters map[ids.Controller]*wirev1.DiskCounter

	// renewedAt is the latest lease renewal of any controller, if hasRenewal.
	renewedAt  clock.Instant
	hasRenewal bool
	// majorityAt holds the arrival of each controller's latest Status with HasMajority set.
	majorityAt map[ids.Controller]clock.Instant

	// timeOrigin is cluster time at Instant 0, or the zero Time if unknown.
	timeOrigin time.Time
	// firstLowerAt and lastLowerAt bound the current series of reports of a lower time.
	firstLowerAt, lastLowerAt clock.Instant
}

// ObserveStatus takes a Status of the router's cluster epoch, which arrived from sender at now.
func (w *Witness) ObserveStatus(sender ids.Controller, status *wirev1.Status, now clock.Instant) {
	if counter := status.DiskCounter; counter.GetVoting() && ids.Controller(counter.ControllerId) == sender {
		if w.votingCounters == nil {
			w.votingCounters = make(map[ids.Controller]*wirev1.DiskCounter)
		}
		w.votingCounters[sender] = counter
	}
	if status.HasMajority {
		if w.majorityAt == nil {
			w.majorityAt = make(map[ids.Controller]clock.Instant)
		}
		w.majorityAt[sender] = now
	}
	leaseAge := time.Duration(status.AgeMs) * time.Millisecond
	hasLease := status.Ready && leaseAge >= 0
	if renewedAt := now.Add(-leaseAge); hasLease && (!w.hasRenewal || renewedAt > w.renewedAt) {
		w.renewedAt = renewedAt
		w.hasRenewal = true
	}
	if status.Beacon != nil {
		origin := time.UnixMilli(status.Beacon.TimeMs + status.BeaconAgeMs).Add(-time.Duration(now))
		w.observeTime(origin, hasLease && leaseAge < maxCurrentLeaseAge, now)
	}
}

func (w *Witness) observeTime(origin time.Time, isCurrent bool, now clock.Instant) {
	if !w.timeOrigin.IsZero() && !isCurrent {
		return
	}
	if w.timeOrigin.Sub(origin) > maxTimeRegression {
		if w.lastLowerAt == 0 || now.Sub(w.lastLowerAt) > maxCurrentLeaseAge {
			w.firstLowerAt = now
		}
		w.lastLowerAt = now
		if now.Sub(w.firstLowerAt) < regressionConfirmation {
			return
		}
	}
	w.timeOrigin = origin
	w.lastLowerAt = 0
}

// restoreTime takes the cluster time that an earlier process of this boot read at savedAt, unless a controller has told a later one.
func (w *Witness) restoreTime(clusterTime time.Time, savedAt clock.Instant) {
	if origin := clusterTime.Add(-time.Duration(savedAt)); origin.After(w.timeOrigin) {
		w.timeOrigin = origin
	}
}

// BuildReport returns the evidence for receiver. epoch and greatestCounter are from the router's saved state, and may be nil.
func (w *Witness) BuildReport(receiver ids.Controller, epoch *wirev1.ClusterEpoch, greatestCounter *wirev1.DiskCounter, now clock.Instant) *wirev1.WitnessReport {
	report := &wirev1.WitnessReport{ClusterEpoch: epoch, GreatestCounter: greatestCounter, VotingCounter: w.votingCounters[receiver]}
	if w.hasRenewal {
		report.LeaseAgeMs = new(now.Sub(w.renewedAt).Milliseconds())
	}
	for id, heardAt := range w.majorityAt {
		if now.Sub(heardAt) < protocol.MajorityReportWindow {
			report.MajorityControllerIds = append(report.MajorityControllerIds, uint32(id))
		}
	}
	slices.Sort(report.MajorityControllerIds)
	report.TimeMs = w.ReadTimeMs(now)
	return report
}

// ReadTimeMs returns cluster time, or 0 if it is unknown.
func (w *Witness) ReadTimeMs(now clock.Instant) int64 {
	if w.timeOrigin.IsZero() {
		return 0
	}
	return w.timeOrigin.Add(time.Duration(now)).UnixMilli()
}
