package replica

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// MinRequestRetention is how long a request ID is promised to keep its outcome.
	MinRequestRetention = time.Hour
	// RetentionMargin allows for errors in cluster time, and for the time from a proposal to its commit.
	RetentionMargin  = 5 * time.Minute
	requestRetention = MinRequestRetention + RetentionMargin
)

type requestKey [16]byte

func hashRequestID(requestID string) requestKey {
	digest := sha256.Sum256([]byte(requestID))
	return requestKey(digest[:])
}

// hashUnscopedID hashes what follows the scope in a request ID of the form SCOPE/ID.
func hashUnscopedID(requestID string) uint32 {
	_, unscopedID, _ := strings.Cut(requestID, "/")
	return crc32.ChecksumIEEE([]byte(unscopedID))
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
	// Both hashes are 0 in a record from a version 1 snapshot.
	contentHash  uint64
	unscopedHash uint32
	kind         outcomeKind
}

type requestRecord struct {
	recordHeader
	// payload is the result, or an encoded apiv1.Error for kindRejected.
	payload []byte
}

func (r requestRecord) decodeOutcome(requestID string) (Outcome, error) {
	outcome := Outcome{RequestID: requestID, Index: r.index, Aborted: r.kind == kindAborted, ContentHash: r.contentHash}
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
	// hasExpired means that the table may not describe every write since genesis.
	hasExpired bool
}

// findInOtherScope returns the index of the last applied write whose ID may differ from
// requestID only in its scope, or 0. It scans the table, because only a lookup needs it.
func (t *requestTable) findInOtherScope(requestID string) uint64 {
	unscopedHash := hashUnscopedID(requestID)
	for ordinal := t.records.nextOrdinal - 1; ordinal >= t.records.firstOrdinal; ordinal-- {
		if record := t.records.getElement(ordinal); record.unscopedHash == unscopedHash && record.kind == kindApplied {
			return record.index
		}
	}
	return 0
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
		t.hasExpired = true
		delete(t.ordinals, oldest.key)
		t.records.dropElementsBelow(t.records.firstOrdinal + 1)
	}
}
