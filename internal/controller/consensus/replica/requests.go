package replica

import (
	"bytes"
	"crypto/sha256"
	"fmt"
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

type recordHeader struct {
	key    requestKey
	index  uint64
	timeMs int64
	kind   outcomeKind
}

type requestRecord struct {
	recordHeader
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

// storedRecord holds no pointer, so the garbage collector never scans the millions of them.
type storedRecord struct {
	recordHeader
	payloadOrdinal int
}

// recordLog holds records in log order. A copy of the struct is an immutable view.
type recordLog struct {
	records queue[storedRecord]
	// payloads has one element for each run of equal payloads.
	payloads queue[[]byte]
}

func (l *recordLog) getRecord(ordinal int) requestRecord {
	stored := l.records.getElement(ordinal)
	return requestRecord{stored.recordHeader, *l.payloads.getElement(stored.payloadOrdinal)}
}

// requestTable holds the first result of each recent request ID.
type requestTable struct {
	recordLog
	ordinals map[requestKey]int
}

func (t *requestTable) findRecord(key requestKey) (requestRecord, bool) {
	ordinal, found := t.ordinals[key]
	if !found {
		return requestRecord{}, false
	}
	return t.getRecord(ordinal), true
}

func (t *requestTable) addRecord(record requestRecord) {
	if t.ordinals == nil {
		t.ordinals = make(map[requestKey]int)
	}
	if t.payloads.countElements() == 0 || !bytes.Equal(*t.payloads.getElement(t.payloads.nextOrdinal - 1), record.payload) {
		t.payloads.pushElement(record.payload)
	}
	t.ordinals[record.key] = t.records.nextOrdinal
	t.records.pushElement(storedRecord{record.recordHeader, t.payloads.nextOrdinal - 1})
}

func (t *requestTable) expireRecords(beforeMs int64) {
	for t.records.countElements() > 0 {
		oldest := t.records.getElement(t.records.firstOrdinal)
		t.payloads.dropElementsBelow(oldest.payloadOrdinal)
		if oldest.timeMs >= beforeMs {
			return
		}
		delete(t.ordinals, oldest.key)
		t.records.dropElementsBelow(t.records.firstOrdinal + 1)
	}
}
