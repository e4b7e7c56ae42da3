package accesslog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxSortedCount bounds the records that Search holds to put late arrivals in order.
const maxSortedCount = 1 << 17

// candidate is a segment whose summary does not exclude a match.
type candidate struct {
	store *Store
	sealedSegment
	// records is set for the open segment.
	records []byte
}

type match struct {
	timeMs int64
	record Record
}

func compareMatches(a, b match) int {
	return cmp.Or(cmp.Compare(a.timeMs, b.timeMs), cmp.Compare(a.record.Sequence(), b.record.Sequence()))
}

func listCandidates(stores []*Store, filter *Filter) (candidates []candidate) {
	for _, store := range stores {
		store.mutex.Lock()
		sealed := store.sealed
		open := candidate{store: store, sealedSegment: sealedSegment{summary: store.open.summary}, records: store.open.records}
		store.mutex.Unlock()
		for _, segment := range sealed {
			candidates = append(candidates, candidate{store: store, sealedSegment: segment})
		}
		if len(open.records) > 0 {
			candidates = append(candidates, open)
		}
	}
	return slices.DeleteFunc(candidates, func(segment candidate) bool {
		return segment.summary.MaxTimeMs < filter.MinTimeMs || segment.summary.MaxSequence <= filter.AfterSequence ||
			filter.BeforeTimeMs != 0 && segment.summary.MinTimeMs > filter.BeforeTimeMs
	})
}

// appendMatches represents a segment that cannot be read by an event of type dropped.
func (r *segmentReader) appendMatches(matches []match, segment candidate, filter *Filter) []match {
	records := segment.records
	if records == nil {
		err := segment.store.readFile(segment.store.joinPath(segment.number, sealedSuffix), func(file vfs.File) (err error) {
			records, err = r.readRecords(file, filter)
			return err
		})
		if errors.Is(err, fs.ErrNotExist) {
			err = errors.New("a segment was deleted during the search")
		}
		if err != nil {
			lost := &apiv1.AuditEvent{Type: TypeDropped, TimeMs: segment.summary.MaxTimeMs, Count: segment.summary.RecordCount, Detail: err.Error()}
			return append(matches, match{lost.TimeMs, AppendRecord(nil, lost)})
		}
	}
	subject, dropped := []byte(filter.Subject), []byte(TypeDropped)
	subjectHash := []byte(filter.formatSubjectHash())
	hasDropped, hasUnresolved := bytes.Contains(records, dropped), bytes.Contains(records, subjectHash)
	for record := range SplitRecords(records) {
		mayMatch := bytes.Contains(record, subject) || hasDropped && bytes.Contains(record, dropped) || hasUnresolved && bytes.Contains(record, subjectHash)
		if !mayMatch {
			continue
		}
		if timeMs, isMatch := filter.Match(record); isMatch {
			matches = append(matches, match{timeMs, slices.Clone(record)})
		}
	}
	return matches
}

// Search passes the records that filter selects to handle, oldest first. Only a record that
// arrived after more than maxSortedCount newer matches may be out of order.
func Search(ctx context.Context, stores []*Store, filter *Filter, handle func([]Record) error) error {
	candidates := listCandidates(stores, filter)
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.summary.MinTimeMs, b.summary.MinTimeMs) })
	var (
		reader  segmentReader
		pending []match
	)
	for index, segment := range candidates {
		if err := ctx.Err(); err != nil {
			return err
		}
		pending = reader.appendMatches(pending, segment, filter)
		slices.SortFunc(pending, compareMatches)
		readyCount := len(pending)
		if index+1 < len(candidates) {
			readyCount, _ = slices.BinarySearchFunc(pending, candidates[index+1].summary.MinTimeMs, func(found match, timeMs int64) int {
				return cmp.Compare(found.timeMs, timeMs)
			})
			readyCount = max(readyCount, len(pending)-maxSortedCount)
		}
		if err := handle(listRecords(pending[:readyCount])); err != nil {
			return err
		}
		pending = slices.Delete(pending, 0, readyCount)
	}
	return nil
}

// FindNewest returns the newest limit records that filter selects, oldest first.
func FindNewest(ctx context.Context, stores []*Store, filter *Filter, limit int) ([]Record, error) {
	candidates := listCandidates(stores, filter)
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.summary.MaxTimeMs, a.summary.MaxTimeMs) })
	var (
		reader segmentReader
		newest []match
	)
	for _, segment := range candidates {
		if len(newest) == limit && segment.summary.MaxTimeMs < newest[0].timeMs {
			break
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		newest = reader.appendMatches(newest, segment, filter)
		slices.SortFunc(newest, compareMatches)
		newest = slices.Delete(newest, 0, max(len(newest)-limit, 0))
	}
	return listRecords(newest), nil
}

func listRecords(matches []match) []Record {
	records := make([]Record, len(matches))
	for index, found := range matches {
		records[index] = found.record
	}
	return records
}
