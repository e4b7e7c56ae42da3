package transport

import "sync"

// The levels of the tree below its root.
const (
	levelClass = iota
	levelIngress
	levelIdentity
	levelCircuit
	levelCount
)

// A node's children are in three tiers of priority. The root's tiers are the classes.
const (
	classSignaling = iota
	classData
	classBackground
	tierCount
)

// Below a class, a node enters one of the first two tiers when it gets a frame,
// and moves to tierBacklogged once it has used one turn, unless it is a circuit of small frames.
const (
	// tierSparse holds the nodes whose first frame has at most maxSparseSize bytes.
	tierSparse = iota
	tierNew
	tierBacklogged
)

// tierRatios holds, for each level, the bytes that a tier may send for each byte of the tiers below it. So none starves.
var tierRatios = [levelCount][tierCount - 1]int{{3, 15}, {3, 1}, {3, 1}, {3, 1}}

// minBurstSize is the least that a tier may send ahead of its ratio.
const minBurstSize = 4 << 10

var nodes = sync.Pool{New: func() any { return new(node) }}

// node is a vertex of the scheduler's tree, which shares its turns among its
// children by deficit round robin. A node exists only while a frame is queued below it.
type node struct {
	// The node is parent.children[key]. previous and next link the circular list parent.tiers[tier].
	parent, previous, next *node
	key                    uint64
	tier                   int
	// deficit is what remains of the node's turn, in bytes.
	deficit int
	// expressSize is what the node has sent out of turn, less a quantum for each turn since.
	expressSize int
	// cost is the sum of the costs of the frames below the node.
	cost int

	children map[uint64]*node
	// tiers holds the first child of each tier.
	tiers [tierCount]*node
	// debts holds the bytes that each tier has sent ahead of its ratio. Only the last
	// chunk of a lower tier can make it negative.
	debts [tierCount - 1]int

	// circuitQueue is empty above levelCircuit.
	circuitQueue
}

func (n *node) addChild(key uint64, tier, deficit int) *node {
	if n.children == nil {
		n.children = map[uint64]*node{}
	}
	child := nodes.Get().(*node)
	*child = node{parent: n, key: key, deficit: deficit, children: child.children}
	n.children[key] = child
	child.link(tier)
	return child
}

// addCost changes the cost of n and its ancestors, and removes those that become empty.
func (n *node) addCost(cost int) {
	n.cost += cost
	if n.parent == nil {
		return
	}
	parent := n.parent
	if n.cost == 0 {
		n.unlink()
		delete(parent.children, n.key)
		nodes.Put(n)
	}
	parent.addCost(cost)
}

// link makes n the last node of the given tier of its parent.
func (n *node) link(tier int) {
	first := &n.parent.tiers[tier]
	if *first == nil {
		*first, n.previous = n, n
	}
	n.tier = tier
	n.previous, n.next = (*first).previous, *first
	n.previous.next, n.next.previous = n, n
}

func (n *node) unlink() {
	n.previous.next, n.next.previous = n.next, n.previous
	switch first := &n.parent.tiers[n.tier]; {
	case n.next == n:
		*first = nil
	case *first == n:
		*first = n.next
	}
}

// hasChildBelow takes one of the first two tiers.
func (n *node) hasChildBelow(tier int) bool {
	return n.tiers[tier+1] != nil || n.tiers[tierCount-1] != nil
}

// selectFirst returns the first child of the first tier that is within its ratio. n has at least one child.
func (n *node) selectFirst(quantum int) *node {
	for tier, debt := range n.debts {
		mustYield := debt > max(minBurstSize, 2*quantum) && n.hasChildBelow(tier)
		if n.tiers[tier] != nil && !mustYield {
			return n.tiers[tier]
		}
	}
	return n.tiers[tierCount-1]
}

// selectCircuit returns the circuit whose turn it is below n, which is not the root.
func (n *node) selectCircuit(quantum int) *node {
	for len(n.frames) == 0 {
		child := n.selectFirst(quantum)
		// A circuit finishes its frame, which is of no use to the receiver until then.
		if child.deficit > 0 || child.lane != 0 {
			n = child
			continue
		}
		child.unlink()
		if child.isSparse() {
			// A circuit of small frames that once fell behind would never catch up in a round of large ones.
			child.link(tierSparse)
		} else {
			child.link(tierBacklogged)
		}
		child.deficit += quantum
		child.expressSize = max(0, child.expressSize-quantum)
		if child.next == child {
			child.deficit = quantum
		}
	}
	return n
}

func (n *node) isSparse() bool {
	return n.tier == tierSparse && len(n.frames) > 0 && len(n.frames[0].payload.bytes) <= maxSparseSize
}

// charge records that size bytes from the circuit n were sent.
func (n *node) charge(size int) {
	for level := levelCircuit; level >= 0; level, n = level-1, n.parent {
		n.deficit -= size
		debts := &n.parent.debts
		for tier, ratio := range tierRatios[level] {
			switch {
			case tier < n.tier:
				debts[tier] = max(0, debts[tier]) - size*ratio
			case tier == n.tier && n.parent.hasChildBelow(tier):
				debts[tier] += size
			}
		}
	}
}
