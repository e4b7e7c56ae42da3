// Package discovery merges and ranks the records of listeners, for controllers and ingresses alike.
//
// Only an egress changes the record of one of its listeners, and each change has a greater version. Controllers
// relay records, so an ingress may get them in any order, and from controllers that have stopped hearing the egress.
// Of two records from one incarnation of the egress, the greater version wins. Incarnations are random, so of any
// other two, the one wins that a controller has on a live connection.
package discovery

import (
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// The values of ListenerRecord.liveness.
const (
	LivenessUnknown = wirev1.EgressLiveness_EGRESS_LIVENESS_UNSPECIFIED
	Live            = wirev1.EgressLiveness_EGRESS_LIVENESS_LIVE
	Lost            = wirev1.EgressLiveness_EGRESS_LIVENESS_LOST
)

// Record is immutable once it is shared.
type Record = wirev1.ListenerRecord

// IsOffline reports whether the egress has withdrawn the listener, or is lost.
func IsOffline(record *Record) bool { return record.IsWithdrawn || record.Liveness == Lost }

// supersedes reports whether relayed has the egress's later word than held.
func supersedes(relayed, held *Record) bool {
	if relayed.Incarnation == held.Incarnation && relayed.Version != held.Version {
		return relayed.Version > held.Version
	}
	return !relayed.IsUnheard
}

// mayShareIncarnation allows for a controller that knows no incarnation.
func mayShareIncarnation(a, b *Record) bool {
	return a.Incarnation == b.Incarnation || a.Incarnation == 0 || b.Incarnation == 0
}

// Merge returns what follows from held, which may be nil, and a record that a controller has since relayed. It modifies neither.
func Merge(held, relayed *Record) *Record {
	if held == nil {
		return relayed
	}
	// Every controller relays each change.
	if held.EqualVT(relayed) {
		return held
	}
	var merged *Record
	switch isLater := supersedes(relayed, held); {
	case isLater && !relayed.IsWithdrawn && relayed.Liveness != LivenessUnknown:
		return relayed
	case isLater && !relayed.IsWithdrawn:
		merged = relayed.CloneVT()
	case isLater:
		// The last state stays, so that a listener which has drained does not rank higher once it is gone.
		merged = held.CloneVT()
		merged.Incarnation, merged.Version, merged.IsWithdrawn = relayed.Incarnation, relayed.Version, true
	case mayShareIncarnation(held, relayed):
		merged = held.CloneVT()
	default:
		return held
	}
	if merged.Liveness = held.Liveness; relayed.Liveness != LivenessUnknown {
		merged.Liveness, merged.IsEgressDraining = relayed.Liveness, relayed.IsEgressDraining
	}
	return merged
}
