package discovery

import (
	"cmp"
	"math"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// TicketSize is the number of listeners that a ticket lists by priority.
	TicketSize = 16
	// costUnitUs makes an operator's cost of 1 equal to a millisecond of distance.
	costUnitUs = 1000
)

// Class is the part of a Priority that no cost outweighs. Each of its constants outweighs everything before it.
type Class uint8

// The precedences, and what may be added to one.
const (
	preferredClass Class = iota
	defaultClass
	standbyClass

	EgressDraining Class = 1 << (iota - 1)
	Offline
	Unhealthy
	// Disabled listeners only resume their streams.
	Disabled
)

// Has reports whether c has any of flags.
func (c Class) Has(flags Class) bool { return c&flags != 0 }

// Priority orders the listeners of a service for one ingress. The least comes first.
type Priority struct {
	Class Class
	// IsSlow says that the listener's best egress finds it slow. It outweighs any cost, and no precedence: a standby may be a passive replica.
	IsSlow bool
	// CostUs is the operator's cost plus the distance.
	CostUs int64
	// order differs for each ingress, so that the listeners of one rank share the load even if no ticket has room for all.
	order uint64
}

// CompareRank returns 0 for listeners among which a device may choose freely.
func (p Priority) CompareRank(other Priority) int {
	return cmp.Or(cmp.Compare(p.Class, other.Class), ordered.CompareBools(p.IsSlow, other.IsSlow), cmp.Compare(p.CostUs, other.CostUs))
}

// Compare is a total order.
func (p Priority) Compare(other Priority) int {
	return cmp.Or(p.CompareRank(other), cmp.Compare(p.order, other.order))
}

// ComputeSettingsPriority returns what precedence and cost add to a priority. settings may be nil.
func ComputeSettingsPriority(settings *wirev1.ListenerSettings) Priority {
	priority := Priority{Class: defaultClass, CostUs: int64(settings.GetCost()) * costUnitUs}
	switch settings.GetPrecedence() {
	case apiv1.Precedence_PRECEDENCE_PREFERRED:
		priority.Class = preferredClass
	case apiv1.Precedence_PRECEDENCE_STANDBY:
		priority.Class = standbyClass
	}
	return priority
}

// ClassifyEgress returns Offline and EgressDraining, as they apply to record.
func ClassifyEgress(record *Record) (class Class) {
	if IsOffline(record) {
		class |= Offline
	}
	if record.IsEgressDraining {
		class |= EgressDraining
	}
	return class
}

// Ranker computes the priorities for one ingress.
type Ranker struct {
	Ingress ids.Router
	// FindDistanceUs returns the round trip from the region of Ingress to that with regionHash.
	FindDistanceUs func(regionHash uint32) int64
}

// ComputePriority takes the settings of one listener, which may be nil, and at least one of its records.
func (r Ranker) ComputePriority(settings *wirev1.ListenerSettings, records ...*Record) Priority {
	priority := ComputeSettingsPriority(settings)
	isOffered := slices.ContainsFunc(records, func(record *Record) bool { return !record.IsWithdrawn })
	best := Priority{Class: math.MaxUint8}
	for _, record := range records {
		if record.IsWithdrawn && isOffered {
			continue
		}
		if record.IsDraining || settings.GetIsDisabled() {
			priority.Class |= Disabled
		}
		if record.IsUnhealthy {
			priority.Class |= Unhealthy
		}
		if through := (Priority{Class: ClassifyEgress(record), IsSlow: record.IsSlow, CostUs: r.measureDistanceUs(record)}); through.CompareRank(best) < 0 {
			best = through
		}
	}
	order := protocol.HashCircuit(records[0].Binding ^ protocol.HashCircuit(uint64(r.Ingress)))
	return Priority{priority.Class | best.Class, best.IsSlow, priority.CostUs + best.CostUs, order}
}

// measureDistanceUs puts the ingress's own listeners first among those of its region.
func (r Ranker) measureDistanceUs(record *Record) int64 {
	if ids.Router(record.EgressId) == r.Ingress {
		return -1
	}
	return r.FindDistanceUs(record.RegionHash)
}

// ComputeWeight returns the share of new streams among the listeners of one rank, or 0 for a listener that takes none.
func ComputeWeight(class Class, settings *wirev1.ListenerSettings) uint32 {
	if class.Has(Disabled) {
		return 0
	}
	return max(settings.GetWeight(), 1)
}
