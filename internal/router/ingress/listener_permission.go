package ingress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// terminator is what controllers have said about one egress of a listener.
type terminator struct {
	egress ids.Router
	// pass is nil if the host may not use the egress.
	pass []byte
	// tag and nameHash are as in TicketEgress.
	tag      uint64
	nameHash uint32
	// isLost says that the egress has failed, or has withdrawn the listener.
	isLost bool
}

// listenerPermission is the controllers' proof that a listener may be dialed. Nothing that the ingress observes changes it.
type listenerPermission struct {
	// index and expiryMs are those of the answer that issued statement.
	index     uint64
	expiryMs  int64
	statement []byte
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
