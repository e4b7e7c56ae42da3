package transport

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// tierCount is the number of priorities among the children of one node.
const tierCount = 3

// The root's tiers are the classes.
const (
	classSignaling = iota
	classData
	classBackground
)

// Below a class, a node enters one of the first two tiers when it gets a frame,
// and moves to tierBacklogged once it has used one turn, unless it is a circuit of small frames.
const (
	// tierSparse holds the nodes whose first frame has at most maxSparseSize bytes.
	tierSparse = iota
	tierNew
	tierBacklogged
)

// maxSparseSize has room for an open that takes both routes.
const maxSparseSize = protocol.MaxDuplicatedOpenSize + protocol.MaxHeaderSize

// maxExpressSize bounds what an identity sends out of turn. An ingress may send 16 times as much.
const maxExpressSize = 8 << 10

// A tier may send this many bytes for each byte of the tiers below it, so none starves.
var (
	classRatios = [tierCount - 1]int{3, 15}
	tierRatios  = [tierCount - 1]int{3, 1}
)

// minBurstSize is the least that a tier may send ahead of its ratio.
const minBurstSize = 4 << 10

type level uint8

const (
	levelRoot level = iota
	levelClass
	levelIngress
	levelIdentity
	levelCircuit
)

// nodeKey names a node. The fields of flow that lie below level are 0.
type nodeKey struct {
	flow  protocol.Flow
	class uint8
	level level
}

func (k nodeKey) parent() nodeKey {
	switch k.level {
	case levelCircuit:
		k.flow.Circuit = 0
	case levelIdentity:
		k.flow.Identity = 0
	default:
		k.flow.Ingress = 0
	}
	k.level--
	return k
}

// node is a vertex of the scheduler's tree, which shares its turns among its
// children by deficit round robin. A node exists only while a frame is queued below it.
type node struct {
	key    nodeKey
	parent *node
	// previous and next link the circular list parent.tiers[tier].
	previous, next *node
	tier           int
	// deficit is what remains of the node's turn, in bytes.
	deficit int
	// expressSize is what the node has sent out of turn, less a quantum for each turn since.
	expressSize int
	// cost is the sum of the costs of the frames below the node.
	cost int

	// tiers holds the first child of each tier.
	tiers [tierCount]*node
	// debts holds the bytes that each tier has sent ahead of its ratio. Only the last
	// chunk of a lower tier can make it negative.
	debts [tierCount - 1]int

	// head and tail are the queue of a node at levelCircuit.
	head, tail *queuedFrame
	// isAboveMarkDelay says that every frame since aboveSince has waited longer than sendBudget.markDelay.
	isAboveMarkDelay bool
	aboveSince       clock.Instant
	// isOverQuota says that a frame of this circuit was dropped.
	isOverQuota bool
}

// link makes n the last node of the given tier of its parent.
func (n *node) link(tier int) {
	n.tier = tier
	first := n.parent.tiers[tier]
	if first == nil {
		n.previous = n
		n.next = n
		n.parent.tiers[tier] = n
		return
	}
	n.previous = first.previous
	n.next = first
	first.previous.next = n
	first.previous = n
}

func (n *node) unlink() {
	n.previous.next = n.next
	n.next.previous = n.previous
	switch first := &n.parent.tiers[n.tier]; {
	case n.next == n:
		*first = nil
	case *first == n:
		*first = n.next
	}
}

func (n *node) hasChildBelow(tier int) bool {
	for _, first := range n.tiers[tier+1:] {
		if first != nil {
			return true
		}
	}
	return false
}

// selectChild returns the child whose turn it is. n has at least one child.
func (n *node) selectChild(quantum int) *node {
	for {
		child := n.tiers[n.selectTier(quantum)]
		// A circuit finishes its frame, which is of no use to the receiver until then.
		isInFrame := child.head != nil && child.head.lane != 0
		if child.deficit > 0 || isInFrame || n.key.level == levelRoot {
			return child
		}
		// A circuit of small frames that once fell behind would never catch up in a round of large ones.
		tier := tierBacklogged
		if child.key.level == levelCircuit && child.isSparse() {
			tier = tierSparse
		}
		child.unlink()
		child.link(tier)
		child.deficit += quantum
		child.expressSize = max(0, child.expressSize-quantum)
		if child.next == child {
			child.deficit = quantum
		}
	}
}

// acquireExpress reports whether the new circuit n must and may send size bytes
// ahead of the turns of its identity and its ingress, and records that it will.
func (n *node) acquireExpress(size int) bool {
	identity := n.parent
	ingress := identity.parent
	isWaiting := identity.tier != tierSparse || ingress.tier != tierSparse
	if !isWaiting || identity.expressSize >= maxExpressSize || ingress.expressSize >= 16*maxExpressSize {
		return false
	}
	identity.expressSize += size
	ingress.expressSize += size
	return true
}

func (n *node) selectTier(quantum int) int {
	for tier, debt := range n.debts {
		mustYield := debt > max(minBurstSize, 2*quantum) && n.hasChildBelow(tier)
		if n.tiers[tier] != nil && !mustYield {
			return tier
		}
	}
	return tierCount - 1
}

// charge records that size bytes from the circuit n were sent.
func (n *node) charge(size int) {
	for ; n.parent != nil; n = n.parent {
		n.deficit -= size
		ratios := &tierRatios
		if n.key.level == levelClass {
			ratios = &classRatios
		}
		debts := &n.parent.debts
		for tier := range debts {
			switch {
			case tier < n.tier:
				debts[tier] = max(0, debts[tier]) - size*ratios[tier]
			case tier == n.tier && n.parent.hasChildBelow(tier):
				debts[tier] += size
			}
		}
	}
}
