package ingress

import (
	"math"
)

const (
	// successorRank is added for a listener that devices of v0.4.1 cannot use, so that it makes none of theirs a worse choice.
	successorRank = 1 << 22
	// retainedRank and unreachableRank are added to the rank of a listener that a controller, or this ingress, does not hear.
	retainedRank    = 1 << 23
	unreachableRank = 1 << 24
	// unusableRank is the rank of a listener that takes no new stream.
	unusableRank = math.MaxUint32
)

// computeRank changes a listener's rank by what the ingress observes, and never its permission.
func (l *listener) computeRank() uint32 {
	switch {
	case l.weight == 0 || !l.isOffered() || l.isUnreachable() && l.isRetained:
		return unusableRank
	case l.isUnreachable():
		return l.rank + unreachableRank
	case l.isRetained:
		return l.rank + retainedRank
	case l.successor != nil:
		return l.rank + successorRank
	}
	return l.rank
}
