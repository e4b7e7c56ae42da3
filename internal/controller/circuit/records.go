package circuit

import (
	"cmp"
	"math/rand/v2"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	// chunkLength makes a chunk 4 KiB, which is a size class of the allocator.
	chunkLength = 64
	// inlineHopCount covers ingress, three transit routers and egress.
	inlineHopCount = 4
	minSlotCount   = 16
)

// record is 64 bytes and holds no pointer, so the garbage collector does not scan it.
type record struct {
	sequence        uint64
	index           uint64
	clientKeyPrefix uint64
	hostKeyPrefix   uint64
	client          ids.Identity
	service         ids.Service
	// target is the ID of a terminator if isHosted is true, and otherwise that of the host.
	target uint32
	// hops is the path after the ingress. Table.longPaths holds a longer path.
	hops     [inlineHopCount]ids.Router
	hopCount uint8
	isHosted bool
	verdict  decision.Verdict
}

func (r *record) host() ids.Identity {
	if r.isHosted {
		return 0
	}
	return ids.Identity(r.target)
}

func (r *record) setAccess(access *decision.Access) {
	r.index = access.Index
	r.clientKeyPrefix = access.Client.KeyPrefix
	r.hostKeyPrefix = access.Host.KeyPrefix
	r.client = access.Client.ID
	r.service = access.Service
	r.isHosted = access.Host.ID == 0
	r.target = cmp.Or(uint32(access.Host.ID), access.Terminator)
}

func (r *record) buildAccess(ingress, egress ids.Router) decision.Access {
	access := decision.Access{
		Index:   r.index,
		Client:  decision.Party{ID: r.client, KeyPrefix: r.clientKeyPrefix},
		Host:    decision.Party{ID: r.host(), KeyPrefix: r.hostKeyPrefix},
		Ingress: ingress,
		Egress:  egress,
		Service: r.service,
	}
	if r.isHosted {
		access.Terminator = r.target
	}
	return access
}

// slot is an entry of the hash index.
type slot struct {
	hash uint32
	// position is 1 more than the record's index in the dense array, or 0 if the slot is empty.
	position uint32
}

// recordSet is a dense array of records with a linear-probing index by
// sequence. Unlike a Go map, it shrinks, and a scan reads only live records.
type recordSet struct {
	chunks []*[chunkLength]record
	// slots has a power-of-two length and is at most 3/4 full.
	slots []slot
	count int
	// seed keeps a router from choosing colliding sequences.
	seed uint64
}

func newRecordSet() recordSet {
	return recordSet{slots: make([]slot, minSlotCount), seed: rand.Uint64()}
}

func (s *recordSet) at(index int) *record { return &s.chunks[index/chunkLength][index%chunkLength] }

func (s *recordSet) hashSequence(sequence uint64) uint32 {
	return uint32(protocol.HashCircuit(sequence ^ s.seed))
}

// findSlot returns the slot of sequence, or the empty slot where it belongs.
func (s *recordSet) findSlot(sequence uint64) (slotIndex, hash uint32) {
	hash = s.hashSequence(sequence)
	mask := uint32(len(s.slots) - 1)
	for slotIndex = hash & mask; ; slotIndex = (slotIndex + 1) & mask {
		entry := s.slots[slotIndex]
		if entry.position == 0 || entry.hash == hash && s.at(int(entry.position-1)).sequence == sequence {
			return slotIndex, hash
		}
	}
}

// find returns nil if sequence is absent. The result is valid until the next remove.
func (s *recordSet) find(sequence uint64) *record {
	slotIndex, _ := s.findSlot(sequence)
	if position := s.slots[slotIndex].position; position != 0 {
		return s.at(int(position - 1))
	}
	return nil
}

// add returns a zeroed record for sequence, which must be absent.
func (s *recordSet) add(sequence uint64) *record {
	if s.count >= len(s.slots)/4*3 {
		s.resizeIndex(2 * len(s.slots))
	}
	if s.count == len(s.chunks)*chunkLength {
		s.chunks = append(s.chunks, new([chunkLength]record))
	}
	slotIndex, hash := s.findSlot(sequence)
	added := s.at(s.count)
	*added = record{sequence: sequence}
	s.count++
	s.slots[slotIndex] = slot{hash: hash, position: uint32(s.count)}
	return added
}

// remove deletes sequence, which must be present, and moves the last record to its index.
func (s *recordSet) remove(sequence uint64) {
	slotIndex, _ := s.findSlot(sequence)
	position := s.slots[slotIndex].position
	s.clearSlot(slotIndex)
	if last := s.at(s.count - 1); int(position) != s.count {
		lastSlotIndex, _ := s.findSlot(last.sequence)
		s.slots[lastSlotIndex].position = position
		*s.at(int(position - 1)) = *last
	}
	s.count--
	// Half a chunk of slack keeps a steady count from allocating at a chunk boundary.
	if lastChunk := len(s.chunks) - 1; s.count+chunkLength/2 <= lastChunk*chunkLength {
		s.chunks[lastChunk] = nil
		s.chunks = s.chunks[:lastChunk]
	}
	if len(s.slots) > minSlotCount && s.count < len(s.slots)/8 {
		s.resizeIndex(len(s.slots) / 2)
	}
}

// clearSlot shifts later entries back, so that no probe sequence has a gap.
func (s *recordSet) clearSlot(gap uint32) {
	mask := uint32(len(s.slots) - 1)
	for next := (gap + 1) & mask; s.slots[next].position != 0; next = (next + 1) & mask {
		if (next-s.slots[next].hash)&mask >= (next-gap)&mask {
			s.slots[gap] = s.slots[next]
			gap = next
		}
	}
	s.slots[gap] = slot{}
}

func (s *recordSet) resizeIndex(slotCount int) {
	resized, mask := make([]slot, slotCount), uint32(slotCount-1)
	for _, entry := range s.slots {
		if entry.position == 0 {
			continue
		}
		slotIndex := entry.hash & mask
		for resized[slotIndex].position != 0 {
			slotIndex = (slotIndex + 1) & mask
		}
		resized[slotIndex] = entry
	}
	s.slots = resized
}
