package transport

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const testQuantum = 1400

// testScheduler drives a scheduler, and reassembles what it sends.
type testScheduler struct {
	*scheduler
	now   clock.Instant
	flows []protocol.Flow
	// sentSizes holds the payload bytes sent of each flow.
	sentSizes map[protocol.Flow]int
	// completed holds the frames whose last chunk was sent.
	completed []completedFrame
}

type completedFrame struct {
	flow  protocol.Flow
	flags protocol.Flags
}

func newTestScheduler() *testScheduler {
	return &testScheduler{scheduler: &scheduler{}, sentSizes: map[protocol.Flow]int{}}
}

// add queues count frames, whose bytes name the flow.
func (s *testScheduler) add(flow protocol.Flow, flags protocol.Flags, size, count int) {
	if !slices.Contains(s.flows, flow) {
		s.flows = append(s.flows, flow)
	}
	for range count {
		payload := s.enqueue(newCircuitPath(flow, flags), queuedFrame{frameType: protocol.FrameRouted, flags: flags, queuedAt: s.now}, size, testQuantum)
		copy(payload, bytes.Repeat([]byte{byte(slices.Index(s.flows, flow))}, size))
	}
}

// fill queues frames until the quota refuses one, and returns their count.
func (s *testScheduler) fill(flow protocol.Flow, size, limit int) (count int) {
	for ; s.hasQuota(newCircuitPath(flow, 0), false, size, limit); count++ {
		s.add(flow, 0, size, 1)
	}
	return count
}

// run sends chunks until they add up to size bytes, or none is left.
func (s *testScheduler) run(size int) {
	budget := sendBudget{quantum: testQuantum, fragmentSize: testQuantum, markDelay: minMarkDelay}
	for size > 0 {
		var output buffer
		chunkSize := s.dequeue(&output, budget, s.now)
		if chunkSize == 0 {
			return
		}
		size -= chunkSize
		header := parseChunkHeader(output.bytes)
		flow := s.flows[output.bytes[headerSize]]
		s.sentSizes[flow] += header.size
		if header.lane == 0 || header.isLast {
			s.completed = append(s.completed, completedFrame{flow, header.flags})
		}
	}
}

func checkShare(t *testing.T, name string, size, totalSize int, expected float64) {
	t.Helper()
	if share := float64(size) / float64(totalSize); share < 0.85*expected || share > 1.15*expected {
		t.Errorf("%s got a share of %.3f, expected %.3f", name, share, expected)
	}
}

func TestSharesFollowIngressThenIdentityThenCircuit(t *testing.T) {
	const totalSize = 4 << 20
	s := newTestScheduler()
	loneIngress := protocol.Flow{Ingress: 1, Identity: 1, Circuit: 1}
	loneIdentity := protocol.Flow{Ingress: 2, Identity: 2, Circuit: 1}
	s.add(loneIngress, 0, 32<<10, 100)
	s.add(loneIdentity, 0, 300, 5000)
	for circuit := range 20 {
		s.add(protocol.Flow{Ingress: 2, Identity: 3, Circuit: uint64(circuit)}, 0, 3000+100*circuit, 30)
	}
	s.run(totalSize)
	checkShare(t, "the only flow of an ingress", s.sentSizes[loneIngress], totalSize, 0.5)
	checkShare(t, "the only flow of an identity", s.sentSizes[loneIdentity], totalSize, 0.25)
	for _, flow := range s.flows[2:] {
		checkShare(t, "one of 20 circuits", s.sentSizes[flow], totalSize, 0.25/20)
	}
}

func TestNoClassStarves(t *testing.T) {
	const totalSize = 4 << 20
	s := newTestScheduler()
	for index, flags := range []protocol.Flags{protocol.FlagUrgent, 0, protocol.FlagBackground} {
		s.add(protocol.Flow{Circuit: uint64(index)}, flags, 1000, 4000)
	}
	s.run(totalSize)
	for index, expected := range []float64{3.0 / 4, 15.0 / 64, 1.0 / 64} {
		checkShare(t, []string{"signaling", "data", "background"}[index], s.sentSizes[s.flows[index]], totalSize, expected)
	}
}

func TestSmallFrameOvertakesEveryBacklog(t *testing.T) {
	for name, testCase := range map[string]struct {
		flow  protocol.Flow
		flags protocol.Flags
	}{
		"circuit of the busy identity":    {protocol.Flow{Identity: 1, Circuit: 999}, 0},
		"another identity":                {protocol.Flow{Identity: 2}, 0},
		"signaling of a backlogged flow":  {protocol.Flow{Identity: 1, Circuit: 5}, protocol.FlagUrgent},
		"signaling beside a long message": {protocol.Flow{Identity: 3}, protocol.FlagUrgent},
	} {
		s := newTestScheduler()
		for circuit := range 200 {
			s.add(protocol.Flow{Identity: 1, Circuit: uint64(circuit)}, 0, 16<<10, 2)
		}
		for identity := range 40 {
			s.add(protocol.Flow{Identity: ids.Identity(10 + identity)}, 0, 16<<10, 2)
		}
		s.add(protocol.Flow{}, protocol.FlagUrgent, 1<<20, 1)
		for range 20 {
			s.run(5000)
			s.completed = nil
			s.add(testCase.flow, testCase.flags, 100, 1)
			// The classes take turns while both are backlogged.
			s.run(5 * testQuantum)
			if !slices.Contains(s.completed, completedFrame{testCase.flow, testCase.flags}) {
				t.Fatalf("%s: the frame was not among the next %d bytes", name, 5*testQuantum)
			}
		}
	}
}

func TestCircuitOfSmallFramesCatchesUp(t *testing.T) {
	s := newTestScheduler()
	for circuit := range 200 {
		s.add(protocol.Flow{Circuit: uint64(1 + circuit)}, 0, 8<<10, 1)
	}
	s.add(protocol.Flow{}, 0, 100, 100)
	s.run(32 << 10)
	if size := s.sentSizes[protocol.Flow{}]; size != 100*100 {
		t.Errorf("%d bytes of the small frames were sent, expected all %d", size, 100*100)
	}
}

func TestSparseFramesCountAgainstTheirIdentity(t *testing.T) {
	s := newTestScheduler()
	flooding := protocol.Flow{Identity: 1, Circuit: 1}
	for identity := range 4 {
		s.add(protocol.Flow{Identity: ids.Identity(1 + identity)}, 0, 4<<10, 400)
	}
	for range 2000 {
		if circuit, _ := s.findCircuit(newCircuitPath(flooding, 0)); circuit == nil {
			s.add(flooding, 0, 1000, 1)
		}
		s.run(1)
	}
	totalSize := 0
	for _, size := range s.sentSizes {
		totalSize += size
	}
	checkShare(t, "the flooding identity", s.sentSizes[flooding]+s.sentSizes[protocol.Flow{Identity: 1}], totalSize, 0.25)
}

// Fragments of many frames in turn would deliver nothing until nearly all were sent.
func TestFewFramesAreIncompleteAtOnce(t *testing.T) {
	const frameSize = 16 << 10
	s := newTestScheduler()
	for identity := range 100 {
		s.add(protocol.Flow{Identity: ids.Identity(identity)}, 0, frameSize, 2)
	}
	s.run(100 * frameSize)
	if len(s.completed) < 100-laneCount {
		t.Errorf("%d frames are complete, expected at least %d", len(s.completed), 100-laneCount)
	}
	s.run(200 * frameSize)
	if len(s.completed) != 200 || len(s.root.children) != 0 || s.lanes != [laneCount]*node{} {
		t.Errorf("frame_count=%d node_count=%d lanes=%v, expected 200 frames and an empty scheduler", len(s.completed), len(s.root.children), s.lanes)
	}
}

func TestStandingQueueMarksDataAndDropsDatagrams(t *testing.T) {
	bulk := protocol.Flow{Circuit: 1}
	for _, testCase := range []struct {
		flags    protocol.Flags
		size     int
		wait     time.Duration
		expected []completedFrame
	}{
		{0, 4096, minMarkDelay + maxStallDuration, []completedFrame{{bulk, 0}}},
		{0, 4096, minMarkDelay + maxStallDuration + 1, []completedFrame{{bulk, protocol.FlagMarked}}},
		{0, 100, time.Second, []completedFrame{{bulk, protocol.FlagMarked}}},
		{protocol.FlagUrgent, 4096, time.Second, []completedFrame{{bulk, protocol.FlagUrgent}}},
		{protocol.FlagDatagram, 100, staleFactor * minMarkDelay, []completedFrame{{bulk, protocol.FlagDatagram}}},
		{protocol.FlagDatagram, 100, staleFactor*minMarkDelay + 1, nil},
		{protocol.FlagRepair, 100, staleFactor*minMarkDelay + 1, nil},
	} {
		s := newTestScheduler()
		s.add(bulk, testCase.flags, testCase.size, 1)
		s.now = s.now.Add(testCase.wait)
		s.run(1 << 20)
		if !slices.Equal(s.completed, testCase.expected) {
			t.Errorf("%+v: sent %+v", testCase, s.completed)
		}
	}
}

func TestOnlyAQueueThatPersistsIsMarked(t *testing.T) {
	s := newTestScheduler()
	s.add(protocol.Flow{}, 0, testQuantum, 1)
	s.add(protocol.Flow{}, 0, maxSparseSize+1, 3)
	s.run(1)
	s.completed = nil
	for index, step := range []time.Duration{minMarkDelay + 1, standingDuration - 1, 1} {
		s.now = s.now.Add(step)
		s.run(maxSparseSize)
		if isMarked := s.completed[index].flags == protocol.FlagMarked; isMarked != (index == 2) {
			t.Errorf("frame %d: is_marked=%t at %s", index, isMarked, time.Duration(s.now))
		}
	}
}

func TestQuotaLeavesRoomForOthers(t *testing.T) {
	const limit, frameSize = 4 << 20, 8 << 10
	s := newTestScheduler()
	first := protocol.Flow{Identity: 1}
	checkShare(t, "one circuit", s.fill(first, frameSize, limit)*(frameSize+frameOverhead), limit, 1.0/3)
	s.run(10 * frameSize)
	if s.fill(first, frameSize, limit) != 0 || !s.hasQuota(newCircuitPath(first, 0), false, 50, limit) {
		t.Error("after a drop, expected a circuit to queue only probes")
	}
	for circuit := range 200 {
		s.fill(protocol.Flow{Identity: 1, Circuit: uint64(circuit)}, frameSize, limit)
	}
	checkShare(t, "one identity", s.root.cost, limit, 0.5)
	if !s.hasQuota(newCircuitPath(protocol.Flow{Identity: 1, Circuit: 999}, 0), false, 100, limit) {
		t.Error("a sparse circuit of the busy identity was refused")
	}
	s.fill(protocol.Flow{Identity: 1, Circuit: 999}, 1, limit)
	for identity := range 5 {
		if s.fill(protocol.Flow{Identity: ids.Identity(2 + identity)}, frameSize, limit) == 0 || s.root.cost > limit {
			t.Fatalf("identity %d was refused, or cost=%d exceeds limit=%d", 2+identity, s.root.cost, limit)
		}
	}
}

func TestDropCircuitKeepsMessagesAndTheIncompleteFrame(t *testing.T) {
	s := newTestScheduler()
	flow := protocol.Flow{Circuit: 1}
	key := newCircuitPath(flow, 0)
	s.add(flow, 0, 5000, 3)
	s.add(flow, protocol.FlagRepair, 10, 1)
	circuit, _ := s.findCircuit(key)
	circuit.frames[3].isReliable = true
	s.add(flow, 0, 5000, 1)
	s.add(protocol.Flow{Circuit: 2}, 0, 5000, 2)
	s.run(1)
	s.dropCircuit(key)
	s.dropCircuit(newCircuitPath(protocol.Flow{Circuit: 2}, 0))
	s.add(flow, protocol.FlagMarked, 10, 1)
	s.run(1 << 20)
	expected := []completedFrame{{flow, 0}, {flow, protocol.FlagRepair}, {flow, protocol.FlagMarked}}
	if !slices.Equal(s.completed, expected) || len(s.root.children) != 0 {
		t.Errorf("sent %+v and kept %d nodes, expected %+v and none", s.completed, len(s.root.children), expected)
	}
}
