package transport

import (
	"slices"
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
	// maxSparseSize has room for an open that takes both routes.
	maxSparseSize = protocol.MaxDuplicatedOpenSize + protocol.MaxHeaderSize
	// maxExpressSize bounds what an identity sends out of turn. An ingress may send 16 times as much.
	maxExpressSize = 8 << 10
)

// circuitPath holds the key at each level of the tree.
type circuitPath [levelCount]uint64

func newCircuitPath(flow protocol.Flow, flags protocol.Flags) circuitPath {
	path := circuitPath{classData, uint64(flow.Ingress), uint64(flow.Identity), flow.Circuit}
	switch {
	case flags&protocol.FlagUrgent != 0:
		path[levelClass] = classSignaling
	case flags&protocol.FlagBackground != 0:
		path[levelClass] = classBackground
	}
	return path
}

type queuedFrame struct {
	payload   buffer
	frameType protocol.FrameType
	flags     protocol.Flags
	// isReliable says that the frame is never dropped or marked.
	isReliable bool
	// isFirst says that the frame counts in scheduler.backlog.
	isFirst  bool
	queuedAt clock.Instant
}

// circuitQueue holds the frames of one circuit and class.
type circuitQueue struct {
	frames []queuedFrame
	// lane is 0 unless the first frame is being fragmented, and sentSize is the sum of its fragments.
	lane, sentSize int
	// markFrom is standingDuration after the first of a run of frames that all waited too long, or 0.
	markFrom clock.Instant
	// isOverQuota says that a frame was dropped.
	isOverQuota bool
}

func (q *circuitQueue) unsentSize() int { return len(q.frames[0].payload.bytes) - q.sentSize }

func (q *circuitQueue) isOversized() bool {
	return len(q.frames[0].payload.bytes) > protocol.MaxDataFrameSize
}

// recordWait reports whether the queue is a standing one, given the wait of its next frame.
func (q *circuitQueue) recordWait(wait, markDelay time.Duration, now clock.Instant) (isStanding bool) {
	if wait <= markDelay {
		q.markFrom = 0
		return false
	}
	if q.markFrom == 0 {
		q.markFrom = now.Add(max(standingDuration, markDelay))
	}
	return now >= q.markFrom || wait > markDelay+maxStallDuration
}

// scheduler holds the frames that a connection cannot write yet, in a tree of
// class, ingress, identity and circuit. It does no I/O and is not safe for concurrent use.
type scheduler struct {
	root node
	// lanes[i] is the circuit whose first frame is being fragmented on lane i+1.
	lanes [laneCount]*node
	// express lists the sparse circuits of the data class that go ahead of their turn. Some may be gone.
	express []circuitPath
	backlog backlog
}

// findCircuit returns nil unless the circuit has a frame, and in either case the cost at each level of its path.
func (s *scheduler) findCircuit(path circuitPath) (circuit *node, costs [levelCount]int) {
	circuit = &s.root
	for level, key := range path {
		if circuit = circuit.children[key]; circuit == nil {
			break
		}
		costs[level] = circuit.cost
	}
	return circuit, costs
}

// hasQuota reports whether a frame of size bytes may join the circuit's queue.
// An identity may hold as much as remains free of its class's limit, and a circuit
// as much as remains of its identity's quota. So the longest queues are refused
// first, and space remains for a newcomer.
func (s *scheduler) hasQuota(path circuitPath, isReliable bool, size, limit int) bool {
	circuit, costs := s.findCircuit(path)
	freeSize := limit - costs[levelClass]
	switch {
	case isReliable:
		return costs[levelClass] < 2*limit
	case size <= protocol.MaxUrgentSegmentSize || circuit == nil && size <= maxSparseSize:
		// This is a sparse circuit, or may be the sender's probe for what was dropped.
		return costs[levelIdentity]+costs[levelCircuit] < 2*freeSize
	case circuit == nil:
		return costs[levelClass] == 0 || size <= freeSize-costs[levelIdentity]
	}
	// A receiver has no use for what follows a gap, so the drops continue until the queue is empty.
	circuit.isOverQuota = circuit.isOverQuota || circuit.cost+size > freeSize-costs[levelIdentity]
	return !circuit.isOverQuota
}

// enqueue appends frame to the circuit's queue, and returns the space for its payload.
func (s *scheduler) enqueue(path circuitPath, frame queuedFrame, size, quantum int) []byte {
	tier, deficit := tierNew, quantum
	if size <= maxSparseSize {
		tier, deficit = tierSparse, maxSparseSize
	}
	circuit := &s.root
	for level, key := range path {
		switch child := circuit.children[key]; {
		case child != nil:
			circuit = child
		case level == levelClass:
			circuit = circuit.addChild(key, int(key), 0)
		default:
			circuit = circuit.addChild(key, tier, deficit)
		}
	}
	// A new sparse circuit passes the turns of its identity and its ingress, if it would have to wait for them.
	identity, ingress := circuit.parent, circuit.parent.parent
	if circuit.cost == 0 && tier == tierSparse && path[levelClass] == classData && max(identity.tier, ingress.tier) > tierSparse &&
		identity.expressSize < maxExpressSize && ingress.expressSize < 16*maxExpressSize {
		identity.expressSize += headerSize + size
		ingress.expressSize += headerSize + size
		s.express = append(s.express, path)
	}
	if frame.isFirst = identity.cost == 0 && tier == tierSparse && path[levelClass] == classData; frame.isFirst {
		s.backlog.addFrame(frame.queuedAt)
	}
	payload := frame.payload.extend(size)
	circuit.frames = append(circuit.frames, frame)
	circuit.addCost(size + frameOverhead)
	return payload
}

// release frees the payload, and returns the frame's cost.
func (s *scheduler) release(frame *queuedFrame) (cost int) {
	if frame.isFirst {
		s.backlog.removeFrame()
	}
	cost = len(frame.payload.bytes) + frameOverhead
	frame.payload.release()
	return cost
}

func (s *scheduler) removeFirst(circuit *node) {
	if circuit.lane != 0 {
		s.lanes[circuit.lane-1] = nil
	}
	cost := s.release(&circuit.frames[0])
	circuit.frames, circuit.lane, circuit.sentSize = circuit.frames[1:], 0, 0
	circuit.addCost(-cost)
}

// dropCircuit discards the circuit's frames, except the reliable ones and one that is partly sent.
func (s *scheduler) dropCircuit(path circuitPath) {
	circuit, _ := s.findCircuit(path)
	if circuit == nil {
		return
	}
	partialCount, cost := min(circuit.lane, 1), 0
	kept := slices.DeleteFunc(circuit.frames[partialCount:], func(frame queuedFrame) bool {
		if !frame.isReliable {
			cost += s.release(&frame)
		}
		return !frame.isReliable
	})
	circuit.frames = circuit.frames[:partialCount+len(kept)]
	circuit.addCost(-cost)
}

// dequeue appends the next chunk to output, and returns its size with the header.
// It returns 0 if no frame is queued, or if budget does not admit the next one.
func (s *scheduler) dequeue(output *buffer, budget sendBudget, now clock.Instant) int {
	for s.root.cost > 0 && budget.admission != admitNone {
		class := s.root.selectFirst(budget.quantum)
		circuit := s.selectCircuit(class, budget.quantum)
		isExpedited := class.key == classSignaling || class.key == classData && circuit.isSparse()
		if budget.admission == admitExpedited && !isExpedited {
			break
		}
		if circuit.lane != 0 {
			return s.appendFragment(output, circuit, budget.fragmentSize)
		}

		frame := &circuit.frames[0]
		wait := now.Sub(frame.queuedAt)
		if !frame.isReliable && frame.flags&(protocol.FlagDatagram|protocol.FlagRepair) != 0 && wait > staleFactor*budget.markDelay {
			s.removeFirst(circuit)
			continue
		}
		if circuit.recordWait(wait, budget.markDelay, now) && !frame.isReliable && class.key == classData {
			frame.flags |= protocol.FlagMarked
		}
		if circuit.isSparse() {
			return s.appendFragment(output, circuit, maxSparseSize)
		}
		if circuit.unsentSize() > budget.fragmentSize+maxRemainderSize {
			circuit = s.acquireLane(circuit)
		}
		return s.appendFragment(output, circuit, budget.fragmentSize)
	}
	return 0
}

func (s *scheduler) selectCircuit(class *node, quantum int) *node {
	for class.key == classData && len(s.express) > 0 {
		circuit, _ := s.findCircuit(s.express[0])
		s.express = s.express[1:]
		if circuit != nil && circuit.isSparse() {
			return circuit
		}
	}
	return class.selectCircuit(quantum)
}

// acquireLane gives the first frame of circuit a lane and returns circuit, or else
// returns the circuit whose frame must be completed first.
func (s *scheduler) acquireLane(circuit *node) *node {
	for _, holder := range s.lanes {
		if holder != nil && holder.isOversized() && circuit.isOversized() {
			return holder
		}
	}
	index := slices.Index(s.lanes[:], nil)
	if index < 0 {
		return slices.MinFunc(s.lanes[:], func(first, second *node) int { return first.unsentSize() - second.unsentSize() })
	}
	s.lanes[index], circuit.lane = circuit, index+1
	return circuit
}

func (s *scheduler) appendFragment(output *buffer, circuit *node, fragmentSize int) int {
	frame, size := &circuit.frames[0], circuit.unsentSize()
	isLast := size <= fragmentSize+maxRemainderSize
	if !isLast {
		size = fragmentSize
	}
	header := chunkHeader{frameType: frame.frameType, flags: frame.flags, lane: circuit.lane, isLast: isLast && circuit.lane != 0, size: size}
	circuit.sentSize += copy(appendChunk(output, header), frame.payload.bytes[circuit.sentSize:])
	circuit.charge(headerSize + size)
	if isLast {
		s.removeFirst(circuit)
	}
	return headerSize + size
}
