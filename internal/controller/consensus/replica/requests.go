package replica

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// requestRetention is the promised hour plus slack for errors in cluster time.
const requestRetention = 65 * time.Minute

type requestKey [16]byte

func hashRequestID(requestID string) requestKey {
	digest := sha256.Sum256([]byte(requestID))
	return requestKey(digest[:])
}

// outcomeKind values are stored in snapshots.
type outcomeKind uint8

const (
	kindApplied  outcomeKind = 1
	kindRejected outcomeKind = 2
	kindAborted  outcomeKind = 3
)

type requestRecord struct {
	key    requestKey
	index  uint64
	timeMs int64
	kind   outcomeKind
	// payload is the result, or an encoded apiv1.Error for kindRejected.
	payload []byte
}

func (r requestRecord) decodeOutcome(requestID string) (Outcome, error) {
	outcome := Outcome{RequestID: requestID, Index: r.index, Aborted: r.kind == kindAborted}
	if r.kind != kindRejected {
		outcome.Result = r.payload
		return outcome, nil
	}
	rejection := new(apiv1.Error)
	if err := rejection.UnmarshalVT(r.payload); err != nil {
		return Outcome{}, fmt.Errorf("decode the rejection at index=%d: %w", r.index, err)
	}
	rejection.Index = r.index
	outcome.Err = apierror.FromProto(rejection)
	return outcome, nil
}

// chunkLength is the number of records in one allocation. One growing slice
// would stall every member at the same index while it is copied.
const chunkLength = 1024

// recordQueue holds records in log order. No record is ever overwritten, so a
// copy of the struct is an immutable view.
type recordQueue struct {
	chunks []*[chunkLength]requestRecord
	// An ordinal counts the records that were added earlier. chunks[0] holds firstOrdinal.
	firstOrdinal, nextOrdinal int
}

func (q *recordQueue) countRecords() int { return q.nextOrdinal - q.firstOrdinal }

func (q *recordQueue) getRecord(ordinal int) *requestRecord {
	return &q.chunks[ordinal/chunkLength-q.firstOrdinal/chunkLength][ordinal%chunkLength]
}

// requestTable holds the first result of each recent request ID.
type requestTable struct {
	recordQueue
	ordinals map[requestKey]int
}

func (t *requestTable) findRecord(key requestKey) (requestRecord, bool) {
	ordinal, found := t.ordinals[key]
	if !found {
		return requestRecord{}, false
	}
	return *t.getRecord(ordinal), true
}

func (t *requestTable) addRecord(record requestRecord) {
	if t.ordinals == nil {
		t.ordinals = make(map[requestKey]int)
	}
	if t.countRecords() > 0 {
		// Consecutive results are often equal, and one copy is less for the garbage collector to mark.
		if previous := t.getRecord(t.nextOrdinal - 1).payload; bytes.Equal(previous, record.payload) {
			record.payload = previous
		}
	}
	if t.nextOrdinal%chunkLength == 0 {
		t.chunks = append(t.chunks, new([chunkLength]requestRecord))
	}
	t.ordinals[record.key], *t.getRecord(t.nextOrdinal) = t.nextOrdinal, record
	t.nextOrdinal++
}

func (t *requestTable) expireRecords(beforeMs int64) {
	firstChunk, ordinal := t.firstOrdinal/chunkLength, t.firstOrdinal
	for ; ordinal < t.nextOrdinal && t.getRecord(ordinal).timeMs < beforeMs; ordinal++ {
		delete(t.ordinals, t.getRecord(ordinal).key)
	}
	if expiredCount := ordinal/chunkLength - firstChunk; expiredCount > 0 {
		// A view may still read the expired chunks, and a reslice would keep them reachable.
		t.chunks = slices.Clone(t.chunks[expiredCount:])
	}
	t.firstOrdinal = ordinal
}
