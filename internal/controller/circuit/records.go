package circuit

import (
	"cmp"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

const (
	// chunkLength makes a chunk just fit 4 KiB, which is a size class of the allocator.
	chunkLength = 56
	// inlineHopCount covers ingress, three transit routers and egress.
	inlineHopCount = 4
)

// record is 72 bytes and holds no pointer, so the garbage collector does not scan it.
type record struct {
	sequence        uint64
	index           uint64
	clientKeyPrefix uint64
	hostKeyPrefix   uint64
	openedAtMs      int64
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

func (r *record) setAccess(access decision.Access) {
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

// sequenceKey is aligned to 4 bytes, so that an entry of recordSet.indexes takes 12 and not 16.
type sequenceKey [2]uint32

func newSequenceKey(sequence uint64) sequenceKey {
	return sequenceKey{uint32(sequence), uint32(sequence >> 32)}
}

// recordSet is a dense array of records, so that a scan reads only live ones.
type recordSet struct {
	chunks []*[chunkLength]record
	// indexes maps each sequence to its index in the array.
	indexes map[sequenceKey]uint32
}

func (s *recordSet) count() int { return len(s.indexes) }

func (s *recordSet) at(index int) *record { return &s.chunks[index/chunkLength][index%chunkLength] }

// find returns nil if sequence is absent. The result is valid until the next remove.
func (s *recordSet) find(sequence uint64) *record {
	if index, isFound := s.indexes[newSequenceKey(sequence)]; isFound {
		return s.at(int(index))
	}
	return nil
}

// add returns a zeroed record for sequence, which must be absent.
func (s *recordSet) add(sequence uint64) *record {
	index := s.count()
	if index == len(s.chunks)*chunkLength {
		s.chunks = append(s.chunks, new([chunkLength]record))
	}
	s.indexes[newSequenceKey(sequence)] = uint32(index)
	*s.at(index) = record{sequence: sequence}
	return s.at(index)
}

// remove deletes sequence, which must be present, and moves the last record to its index.
func (s *recordSet) remove(sequence uint64) {
	index, last := s.indexes[newSequenceKey(sequence)], s.at(s.count()-1)
	*s.at(int(index)) = *last
	s.indexes[newSequenceKey(last.sequence)] = index
	delete(s.indexes, newSequenceKey(sequence))
	// Half a chunk of slack keeps a steady count from allocating at a chunk boundary.
	if lastChunk := len(s.chunks) - 1; s.count()+chunkLength/2 <= lastChunk*chunkLength {
		s.chunks[lastChunk] = nil
		s.chunks = s.chunks[:lastChunk]
	}
}
