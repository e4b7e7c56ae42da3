package feed

import (
	"cmp"
	"maps"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxGenerationSize bounds each generation of knownIdentities.
const maxGenerationSize = 1 << 17

// answeredRecord is the record of an identity from one answer. It is immutable.
type answeredRecord struct {
	record *wirev1.IdentityRecord
	// The record is valid from head.ChangeIndex to head.Index.
	head *wirev1.FeedHead
}

func (a answeredRecord) encode() *wirev1.IdentityRecords {
	return &wirev1.IdentityRecords{Head: a.head, Records: []*wirev1.IdentityRecord{a.record}}
}

// knownIdentity holds what answers have said about one identity.
type knownIdentity struct {
	// reached is the latest record that is valid from an index that the replica has reached,
	// and ahead a later one. Either may be empty.
	reached, ahead answeredRecord
	// state is reached with the changes up to stateIndex. stateIndex is 0 until it is first needed.
	state      identityState
	stateIndex uint64
	// attributeLossIndex is FindAttributeLoss for the changes up to scannedIndex.
	attributeLossIndex, scannedIndex uint64
}

func (k *knownIdentity) addRecord(added answeredRecord, replicaIndex uint64) {
	k.promoteRecord(replicaIndex)
	switch {
	case added.head.ChangeIndex > replicaIndex:
		if k.ahead.head == nil || isReachedFirst(added.head, k.ahead.head) {
			k.ahead = added
		}
	case added.head.Index > k.reached.head.GetIndex():
		k.reached, k.stateIndex = added, 0
	}
}

// isReachedFirst reports whether a replica can use a record from a before one from b. The feed
// has the changes between the two. A new cluster epoch may have undone a record from an earlier one.
func isReachedFirst(a, b *wirev1.FeedHead) bool {
	if protocol.IsInEarlierEpoch(a.Index, b.Index) {
		return false
	}
	return protocol.IsInEarlierEpoch(b.Index, a.Index) || a.ChangeIndex < b.ChangeIndex
}

func (k *knownIdentity) promoteRecord(replicaIndex uint64) {
	if ahead := k.ahead; ahead.head != nil && ahead.head.ChangeIndex <= replicaIndex {
		k.ahead = answeredRecord{}
		k.addRecord(ahead, replicaIndex)
	}
}

// knownIdentities holds the records of the identities that have lately used a router, in two generations.
// A record stays for at least changeRetention, unless maxGenerationSize other identities follow it.
type knownIdentities struct {
	current, previous map[uint32]*knownIdentity
	// rotatesAt is 0 until the first removeExpired of a generation.
	rotatesAt clock.Instant
}

func (k *knownIdentities) findIdentity(id uint32) *knownIdentity {
	if found := k.current[id]; found != nil {
		return found
	}
	return k.previous[id]
}

// renewIdentity returns the entry of id in the current generation, and creates it if necessary.
func (k *knownIdentities) renewIdentity(id uint32) *knownIdentity {
	if found := k.current[id]; found != nil {
		return found
	}
	renewed := cmp.Or(k.previous[id], new(knownIdentity))
	delete(k.previous, id)
	if k.current == nil || len(k.current) >= maxGenerationSize {
		k.rotate()
	}
	k.current[id] = renewed
	return renewed
}

func (k *knownIdentities) rotate() {
	*k = knownIdentities{current: map[uint32]*knownIdentity{}, previous: k.current}
}

func (k *knownIdentities) removeExpired(now clock.Instant) {
	if k.rotatesAt = cmp.Or(k.rotatesAt, now.Add(changeRetention)); now >= k.rotatesAt {
		k.rotate()
	}
}

// forgetUndone drops the records from after commonIndex that precede the cluster epoch of index.
func (k *knownIdentities) forgetUndone(commonIndex, index uint64) {
	for _, generation := range [...]map[uint32]*knownIdentity{k.current, k.previous} {
		maps.DeleteFunc(generation, func(_ uint32, known *knownIdentity) bool {
			for _, held := range [...]*answeredRecord{&known.reached, &known.ahead} {
				if heldIndex := held.head.GetIndex(); heldIndex > commonIndex && protocol.IsInEarlierEpoch(heldIndex, index) {
					*held = answeredRecord{}
				}
			}
			known.stateIndex, known.attributeLossIndex, known.scannedIndex = 0, 0, 0
			return known.reached.head == nil && known.ahead.head == nil
		})
	}
}

// LearnIdentities takes ownership of the records of an answer, which may be nil. It ignores those of another history.
func (r *Replica) LearnIdentities(answered *wirev1.IdentityRecords) {
	head := r.acceptHead(answered.GetHead())
	if head == nil {
		return
	}
	for _, record := range answered.Records {
		r.known.renewIdentity(record.Id).addRecord(answeredRecord{record, head}, r.Index())
	}
}

// acceptHead returns when the records of an answer at head are valid, or nil if they may be of another history.
func (r *Replica) acceptHead(head *wirev1.FeedHead) *wirev1.FeedHead {
	switch {
	case head == nil || r.contradicts(head):
		return nil
	case r.head != nil && findCommonIndex(r.head, head.Index) < head.Index:
		// The replica's cluster epoch may have undone the records.
		return nil
	case protocol.IsInEarlierEpoch(r.Index(), head.Index):
		// The last change may be from before the epoch, and yet missing from the replica's history.
		return &wirev1.FeedHead{Index: head.Index, ChangeIndex: max(head.ChangeIndex, head.LossIndex)}
	}
	return head
}

// contradicts reports whether head has other records than r at some index. A head without a digest contradicts nothing.
func (r *Replica) contradicts(head *wirev1.FeedHead) bool {
	hasCommonIndex := r.head != nil && max(head.ChangeIndex, r.head.ChangeIndex) <= min(head.Index, r.head.Index)
	return hasCommonIndex && head.Digest != 0 && head.Digest != r.head.Digest
}

// ListIdentities returns the input of LearnIdentities that restores the known records. It shares memory with r.
func (r *Replica) ListIdentities() (listed []*wirev1.IdentityRecords) {
	for _, generation := range [...]map[uint32]*knownIdentity{r.known.previous, r.known.current} {
		for _, known := range generation {
			for _, held := range [...]answeredRecord{known.reached, known.ahead} {
				if held.head != nil {
					listed = append(listed, held.encode())
				}
			}
		}
	}
	return listed
}

// RetainIdentity keeps the record of id, if there is one, valid and in memory for another changeRetention.
func (r *Replica) RetainIdentity(id ids.Identity) {
	if r.known.findIdentity(uint32(id)) != nil {
		r.findState(uint32(id), r.known.renewIdentity(uint32(id)), 0)
	}
}

// FindIdentity returns a record of id from an answer, or nil. It shares memory with r.
func (r *Replica) FindIdentity(id ids.Identity) *wirev1.IdentityRecords {
	known := r.known.findIdentity(uint32(id))
	if known == nil {
		return nil
	}
	return cmp.Or(known.reached, known.ahead).encode()
}

// findState returns the best knowledge of id at the replica's index. known may be nil.
// id was allowed at allowedIndex, unless that is 0.
func (r *Replica) findState(id uint32, known *knownIdentity, allowedIndex uint64) identityState {
	if known != nil {
		known.promoteRecord(r.Index())
	}
	if known == nil || known.reached.head == nil {
		state := newUnknownState(id)
		r.changes.advanceState(&state, allowedIndex)
		if known != nil {
			state.laterRecord = known.ahead.record
		}
		return state
	}
	if known.stateIndex == 0 {
		known.state = newKnownState(known.reached.record)
		known.stateIndex = known.reached.head.Index
	}
	if known.stateIndex < r.Index() {
		r.changes.advanceState(&known.state, known.stateIndex)
		known.stateIndex = r.Index()
	}
	return known.state
}
