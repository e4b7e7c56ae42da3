package ingress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/discovery"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// terminator is what controllers have said about one egress of a listener.
type terminator struct {
	egress ids.Router
	// pass is nil if the host may not use the egress.
	pass []byte
	// nameHash is as in TicketEgress.
	nameHash uint32
	// record is never nil.
	record *discovery.Record
	// changedAt is when an announcement last made record offline or online, or 0.
	changedAt clock.Instant
}

// listenerPermission is the controllers' proof that a listener may be dialed. Nothing that the ingress observes changes it.
type listenerPermission struct {
	// index and expiryMs are those of the answer that issued statement.
	index     uint64
	expiryMs  int64
	statement []byte
	// successor is nil unless statement names another binding.
	successor *wirev1.Successor
	// terminators is in the order of routes.key.
	terminators []terminator
	// acknowledgedStatement is the requestID of the last serviceStatement that the listener has got.
	acknowledgedStatement uint64
}

// hasEgress reports whether a ticket has named the last router of path. Any edge
// router can send a frame in the listener's name, so only these may end its circuits.
func (p *listenerPermission) hasEgress(path protocol.Path) bool { return p.findTerminator(path) >= 0 }

// findTerminator returns the index of the terminator at the last router of path, or -1.
func (p *listenerPermission) findTerminator(path protocol.Path) int {
	return slices.IndexFunc(p.terminators, func(each terminator) bool { return each.egress == path.Destination() })
}

func (l *listener) newAccess(index uint64) *wirev1.Access {
	return &wirev1.Access{ServiceId: uint32(l.service.id), HostId: uint32(l.host), HostKeyPrefix: l.hostKeyPrefix, TerminatorId: l.terminatorID, Index: index}
}

// evaluate asks the feed whether it knows of a change since l.index that concerns the listener at egress.
func (l *listener) evaluate(egress ids.Router) feed.Verdict {
	if l.index >= l.pool.Feed.LossIndex() {
		return feed.Allowed
	}
	return l.pool.Feed.Evaluate(&policy.Access{
		Index: l.index, Host: policy.Party{ID: l.host, KeyPrefix: l.hostKeyPrefix}, Terminator: l.terminatorID, Egress: egress,
		Service: l.service.id, ServiceNameHash: protocol.HashName(l.service.name),
	}, nil).Verdict
}

func (l *listener) isDenied(egress ids.Router) bool {
	verdict := l.evaluate(egress)
	return verdict == feed.Denied || verdict == feed.Suspected
}

// isUnverifiable reports whether the feed cannot judge the listener across a loss, although
// a controller that has applied that loss answers. Only that controller's listing then counts.
func (l *listener) isUnverifiable() bool {
	lossIndex := l.pool.Feed.AppliedLossIndex()
	return l.index < lossIndex && l.pool.HasIndex(lossIndex) && l.evaluate(l.terminators[0].egress) == feed.Unknown
}

// applyDenials removes each pass that the feed denies, and reports whether none is left.
func (l *listener) applyDenials() bool {
	deniedCount := 0
	for index, held := range l.terminators {
		if l.isDenied(held.egress) {
			l.terminators[index].pass = nil
			deniedCount++
		}
	}
	return deniedCount == len(l.terminators)
}

// hasDeniedPass reports whether the feed denies a pass that the listener still has. l may be nil.
func (l *listener) hasDeniedPass() bool {
	return l != nil && slices.ContainsFunc(l.terminators, func(held terminator) bool { return held.pass != nil && l.isDenied(held.egress) })
}
