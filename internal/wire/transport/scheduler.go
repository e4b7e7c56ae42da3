package transport

import (
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	// frameOverhead is added to a queued frame's cost for its share of the bookkeeping.
	frameOverhead = 256
	// minMarkDelay is the least wait after which a frame gets FlagMarked.
	minMarkDelay = 25 * time.Millisecond
	// A circuit's frames are marked once they have waited too long for standingDuration,
	// so that a stall of the line marks nothing, or at once after more than any stall.
	standingDuration = 100 * time.Millisecond
	maxStallDuration = 400 * time.Millisecond
	// staleFactor times the wait that marks a frame is the wait that drops a datagram or a repair.
	// So an overloaded hop spends nothing on copies of what it already holds.
	staleFactor = 4
	// maxRemainderSize is the most that a fragment grows to complete its frame.
	maxRemainderSize = 64
)

var (
	schedulers   = sync.Pool{New: func() any { return &scheduler{nodes: map[nodeKey]*node{}} }}
	nodes        = sync.Pool{New: func() any { return new(node) }}
	queuedFrames = sync.Pool{New: func() any { return new(queuedFrame) }}
)

type queuedFrame struct {
	next      *queuedFrame
	payload   *buffer
	frameType protocol.FrameType
	flags     protocol.Flags
	// isReliable says that the frame is never dropped or marked.
	isReliable bool
	queuedAt   clock.Instant
	// lane is 0 until a fragment has been sent, and sentSize is the sum of the fragments.
	lane, sentSize int
}

func (f *queuedFrame) unsentSize() int { return f.payload.size() - f.sentSize }

func (f *queuedFrame) isOversized() bool { return f.payload.size() > protocol.MaxDataFrameSize }

// scheduler holds the frames that a connection cannot write yet, in a tree of
// class, ingress, identity and circuit. It does no I/O and is not safe for concurrent use.
type scheduler struct {
	root  node
	nodes map[nodeKey]*node
	// lanes[i] is the circuit whose first frame is being fragmented on lane i+1.
	lanes [laneCount]*node
	// express lists the sparse circuits of the data class that go ahead of their turn. Some may be gone.
	express []nodeKey
}

// sendBudget is what the hop accepts next.
type sendBudget struct {
	// quantum is the size of a turn, and fragmentSize bounds the next chunk's payload.
	quantum, fragmentSize int
	// isExpeditedOnly admits only signaling and sparse circuits.
	isExpeditedOnly bool
	// markDelay is the wait after which a frame gets FlagMarked.
	markDelay time.Duration
}

func newCircuitKey(flow protocol.Flow, flags protocol.Flags) nodeKey {
	key := nodeKey{flow: flow, class: classData, level: levelCircuit}
	switch {
	case flags&protocol.FlagUrgent != 0:
		key.class = classSignaling
	case flags&protocol.FlagBackground != 0:
		key.class = classBackground
	}
	return key
}

func (s *scheduler) isEmpty() bool { return s.root.cost == 0 }

func (s *scheduler) getCost(key nodeKey) int {
	if found := s.nodes[key]; found != nil {
		return found.cost
	}
	return 0
}

// hasQuota reports whether a frame of size bytes may join the circuit's queue.
// An identity may hold as much as remains free of its class's limit, and a circuit
// as much as remains of its identity's quota. So the longest queues are refused
// first, and space remains for a newcomer.
func (s *scheduler) hasQuota(circuit nodeKey, size, limit int) bool {
	classCost := s.getCost(nodeKey{class: circuit.class, level: levelClass})
	freeSize := limit - classCost
	identityCost := s.getCost(circuit.parent())
	leaf := s.nodes[circuit]
	if leaf == nil && size <= maxSparseSize {
		return identityCost < 2*freeSize
	}
	if leaf == nil {
		return classCost == 0 || size <= freeSize-identityCost
	}
	if size <= protocol.MaxUrgentSegmentSize {
		// This may be the sender's probe for what was dropped.
		return identityCost+leaf.cost < 2*freeSize
	}
	// A receiver has no use for what follows a gap, so the drops continue until the queue is empty.
	leaf.isOverQuota = leaf.isOverQuota || leaf.cost+size > freeSize-identityCost
	return !leaf.isOverQuota
}

// enqueue appends frame to the circuit's queue, and returns the space for its payload.
func (s *scheduler) enqueue(circuit nodeKey, frame queuedFrame, size, quantum int) []byte {
	queued := queuedFrames.Get().(*queuedFrame)
	*queued = frame
	leaf := s.ensureNode(circuit, size, quantum)
	if leaf.head == nil {
		leaf.head = queued
		if circuit.class == classData && leaf.tier == tierSparse && leaf.acquireExpress(headerSize+size) {
			s.express = append(s.express, circuit)
		}
	} else {
		leaf.tail.next = queued
	}
	leaf.tail = queued
	for ancestor := leaf; ancestor != nil; ancestor = ancestor.parent {
		ancestor.cost += size + frameOverhead
	}
	return extendBuffer(&queued.payload, size)
}

// ensureNode returns the node with key, which it creates for a frame of size bytes if it is missing.
func (s *scheduler) ensureNode(key nodeKey, size, quantum int) *node {
	if key.level == levelRoot {
		return &s.root
	}
	if found := s.nodes[key]; found != nil {
		return found
	}
	created := nodes.Get().(*node)
	created.key = key
	created.parent = s.ensureNode(key.parent(), size, quantum)
	s.nodes[key] = created
	switch {
	case key.level == levelClass:
		created.link(int(key.class))
	case size <= maxSparseSize:
		created.deficit = maxSparseSize
		created.link(tierSparse)
	default:
		created.deficit = quantum
		created.link(tierNew)
	}
	return created
}

// releaseFrame frees a frame that has left the queue of leaf, and the nodes that it leaves empty.
func (s *scheduler) releaseFrame(leaf *node, frame *queuedFrame) {
	cost := frame.payload.size() + frameOverhead
	frame.payload.release()
	*frame = queuedFrame{}
	queuedFrames.Put(frame)
	for current := leaf; current != nil; {
		parent := current.parent
		current.cost -= cost
		if current.cost == 0 && parent != nil {
			current.unlink()
			delete(s.nodes, current.key)
			*current = node{}
			nodes.Put(current)
		}
		current = parent
	}
}

func (s *scheduler) removeHead(leaf *node) {
	frame := leaf.head
	leaf.head = frame.next
	if frame.lane != 0 {
		s.lanes[frame.lane-1] = nil
	}
	s.releaseFrame(leaf, frame)
}

// dropCircuit discards the circuit's frames, except the reliable ones and one that is partly sent.
func (s *scheduler) dropCircuit(circuit nodeKey) {
	leaf := s.nodes[circuit]
	if leaf == nil {
		return
	}
	link := &leaf.head
	for frame := leaf.head; frame != nil; {
		next := frame.next
		if frame.isReliable || frame.lane != 0 {
			leaf.tail = frame
			link = &frame.next
		} else {
			*link = next
			s.releaseFrame(leaf, frame)
		}
		frame = next
	}
}

// dequeue appends the next chunk to *output, and returns its size with the header.
// It returns 0 if no frame is queued, or if budget does not admit the next one.
func (s *scheduler) dequeue(output **buffer, budget sendBudget, now clock.Instant) int {
	for !s.isEmpty() {
		leaf := s.selectCircuit(budget.quantum)
		frame := leaf.head
		isSparse := leaf.isSparse()
		isExpedited := leaf.key.class == classSignaling || leaf.key.class == classData && isSparse
		if budget.isExpeditedOnly && !isExpedited {
			return 0
		}
		if frame.lane != 0 {
			return s.appendFragment(output, leaf, budget.fragmentSize)
		}

		wait := now.Sub(frame.queuedAt)
		if !frame.isReliable && frame.flags&(protocol.FlagDatagram|protocol.FlagRepair) != 0 && wait > staleFactor*budget.markDelay {
			s.removeHead(leaf)
			continue
		}
		isStanding := leaf.recordWait(wait, budget.markDelay, now)
		if isStanding && !frame.isReliable && leaf.key.class == classData {
			frame.flags |= protocol.FlagMarked
		}
		if isSparse {
			return s.appendFragment(output, leaf, maxSparseSize)
		}
		if frame.unsentSize() > budget.fragmentSize+maxRemainderSize {
			leaf = s.acquireLane(leaf)
		}
		return s.appendFragment(output, leaf, budget.fragmentSize)
	}
	return 0
}

// selectCircuit returns the circuit that sends next. The scheduler is not empty.
func (s *scheduler) selectCircuit(quantum int) *node {
	selected := s.root.selectChild(quantum)
	for selected.key.class == classData && len(s.express) > 0 {
		leaf := s.nodes[s.express[0]]
		s.express = s.express[1:]
		if leaf != nil && leaf.isSparse() {
			return leaf
		}
	}
	for selected.key.level != levelCircuit {
		selected = selected.selectChild(quantum)
	}
	return selected
}

func (n *node) isSparse() bool { return n.tier == tierSparse && n.head.payload.size() <= maxSparseSize }

// recordWait reports whether the queue of the circuit n is a standing one, given the wait of its next frame.
func (n *node) recordWait(wait, markDelay time.Duration, now clock.Instant) (isStanding bool) {
	if wait <= markDelay {
		n.isAboveMarkDelay = false
		return false
	}
	if !n.isAboveMarkDelay {
		n.isAboveMarkDelay = true
		n.aboveSince = now
	}
	return now.Sub(n.aboveSince) >= max(standingDuration, markDelay) || wait > markDelay+maxStallDuration
}

// acquireLane gives the first frame of leaf a lane and returns leaf, or else
// returns the circuit whose frame must be completed first.
func (s *scheduler) acquireLane(leaf *node) *node {
	var shortest *node
	freeLane := 0
	for index, holder := range s.lanes {
		switch {
		case holder == nil:
			freeLane = index + 1
		case holder.head.isOversized() && leaf.head.isOversized():
			return holder
		case shortest == nil || holder.head.unsentSize() < shortest.head.unsentSize():
			shortest = holder
		}
	}
	if freeLane == 0 {
		return shortest
	}
	leaf.head.lane = freeLane
	s.lanes[freeLane-1] = leaf
	return leaf
}

func (s *scheduler) appendFragment(output **buffer, leaf *node, fragmentSize int) int {
	frame := leaf.head
	size := frame.unsentSize()
	isLast := size <= fragmentSize+maxRemainderSize
	if !isLast {
		size = fragmentSize
	}
	header := chunkHeader{frameType: frame.frameType, flags: frame.flags, lane: frame.lane, isLast: isLast && frame.lane != 0, size: size}
	frame.sentSize += copy(appendChunk(output, header), frame.payload.bytes[frame.sentSize:])
	leaf.charge(headerSize + size)
	if isLast {
		s.removeHead(leaf)
	}
	return headerSize + size
}
