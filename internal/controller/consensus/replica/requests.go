package replica

import (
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

// requestTable holds the first result of each recent request ID.
type requestTable struct {
	// records is in log order. No element is ever overwritten, so a copy of
	// the slice header is an immutable view.
	records []requestRecord
	// ordinals maps a key to expiredCount plus its record's index in records.
	ordinals     map[requestKey]int
	expiredCount int
}

func (t *requestTable) findRecord(key requestKey) (requestRecord, bool) {
	ordinal, found := t.ordinals[key]
	if !found {
		return requestRecord{}, false
	}
	return t.records[ordinal-t.expiredCount], true
}

func (t *requestTable) addRecord(record requestRecord) {
	if t.ordinals == nil {
		t.ordinals = make(map[requestKey]int)
	}
	t.ordinals[record.key] = t.expiredCount + len(t.records)
	t.records = append(t.records, record)
}

func (t *requestTable) expireRecords(beforeMs int64) {
	for len(t.records) > 0 && t.records[0].timeMs < beforeMs {
		delete(t.ordinals, t.records[0].key)
		t.records = t.records[1:]
		t.expiredCount++
	}
}
