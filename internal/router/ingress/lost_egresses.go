package ingress

import (
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/discovery"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// egressProcess is one incarnation of an egress.
type egressProcess struct {
	id          uint32
	incarnation uint64
}

// egressLosses holds when each of the recent Changes.lost_egresses arrived, for the records that no ticket held then.
type egressLosses map[egressProcess]clock.Instant

// isLostSince reports whether the loss of record's egress was announced at since or later.
func (l egressLosses) isLostSince(record *discovery.Record, since clock.Instant) bool {
	lostAt, isLost := l[egressProcess{record.EgressId, record.Incarnation}]
	return isLost && lostAt >= since
}

// mayBeLostSince is isLostSince, and also true if such a loss would have expired.
func (l egressLosses) mayBeLostSince(now clock.Instant, record *discovery.Record, since clock.Instant) bool {
	return isLossExpired(now, since) || l.isLostSince(record, since)
}

func isLossExpired(now, lostAt clock.Instant) bool { return now.Sub(lostAt) >= protocol.AuditInterval }

func (l egressLosses) removeExpired(now clock.Instant) {
	maps.DeleteFunc(l, func(_ egressProcess, lostAt clock.Instant) bool { return isLossExpired(now, lostAt) })
}

// applyLostEgresses has the effect of a lost record for each terminator of lost. It visits only their listeners.
func (c *ticketCache) applyLostEgresses(now clock.Instant, lost []*wirev1.RouterIncarnation) (unusable []*service) {
	var affected ordered.Map[*service, *service]
	for _, each := range lost {
		process := egressProcess{each.RouterId, each.Incarnation}
		c.losses[process] = now
		for _, entry := range slices.Clone(c.routes.byRouter[ids.Router(each.RouterId)]) {
			for _, user := range entry.users.Values() {
				if user.isListed && user.service.isAnnounced() && user.applyLostEgress(now, process) {
					affected.Set(user.service, user.service)
				}
			}
		}
	}
	for _, cached := range affected.Values() {
		if cached.reviewTicket(now, false, false) {
			unusable = append(unusable, cached)
		}
	}
	return unusable
}

// applyLostEgress reports whether that has changed a record.
func (l *listener) applyLostEgress(now clock.Instant, process egressProcess) (hasChanged bool) {
	for index, held := range l.terminators {
		if held.record.EgressId != process.id || held.record.Incarnation != process.incarnation {
			continue
		}
		l.service.announcedAt = now
		hasChanged = l.setLiveness(now, index, discovery.Lost) || hasChanged
	}
	return hasChanged
}

// setLiveness changes the record of the terminator with index, unless it has liveness.
func (l *listener) setLiveness(now clock.Instant, index int, liveness wirev1.EgressLiveness) (hasChanged bool) {
	if l.terminators[index].record.Liveness == liveness {
		return false
	}
	record := l.terminators[index].record.CloneVT()
	record.Liveness, l.service.isRankOutdated = liveness, true
	l.setRecord(now, index, record)
	return true
}
