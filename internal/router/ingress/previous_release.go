package ingress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/discovery"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A controller of v0.4.1 relays no records. This file derives them from its answers, with no incarnation and no version.

// deriveListedRecords completes each listener of ticket that has no records. Its rank becomes its cost.
func deriveListedRecords(ticket *wirev1.Ticket) {
	for _, listed := range ticket.GetListeners() {
		for _, egress := range listed.Egresses {
			if egress.Record != nil {
				continue
			}
			listed.Settings = &wirev1.ListenerSettings{Cost: listed.Rank, IsDisabled: listed.Weight == 0}
			egress.Record = &discovery.Record{Binding: listed.Binding, EgressId: egress.RouterId, IsUnheard: egress.IsUnheard, Liveness: discovery.Live}
			if listed.IsRetained {
				egress.Record.Liveness = discovery.Lost
			}
		}
	}
}

// isRankedByController reports whether the listener's settings are from deriveListedRecords.
func (l *listener) isRankedByController() bool { return l.terminators[0].record.Incarnation == 0 }

// deriveHeldRecords returns a record for each of held that verdicts reaches, whether or not a ticket lists it.
func deriveHeldRecords(held []*wirev1.HeldTerminator, verdicts []wirev1.Verdict) (records []*discovery.Record) {
	for index, verdict := range verdicts[:min(len(verdicts), len(held))] {
		record := &discovery.Record{Binding: held[index].Binding, EgressId: held[index].EgressId}
		switch verdict {
		case wirev1.Verdict_VERDICT_LOST:
			record.IsUnheard, record.Liveness = true, discovery.Lost
		case wirev1.Verdict_VERDICT_UNKNOWN:
			record.IsUnheard = true
		case wirev1.Verdict_VERDICT_DENIED, wirev1.Verdict_VERDICT_ROUTER_DENIED, wirev1.Verdict_VERDICT_UNSPECIFIED:
			record.IsWithdrawn = true
		}
		records = append(records, record)
	}
	return records
}

// applyLostTerminators takes ServiceChange.lost_terminators.
func (s *service) applyLostTerminators(now clock.Instant, lost []uint64) {
	for _, listed := range s.listeners {
		for index, held := range listed.terminators {
			if slices.Contains(lost, hashRecord(held.record)) {
				listed.setRecord(now, index, discovery.Merge(held.record, &discovery.Record{IsUnheard: true, Liveness: discovery.Lost}))
			}
		}
	}
}
