package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/accesslog"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxWriteLength bounds the events of one write.
const maxWriteLength = 256

// WriteLines copies events to output as JSON lines, until ctx ends. After a failed write, the
// next one completes the line that was cut, and counts the lost events in one of type dropped.
// It tries that once more when ctx ends. isComplete says that output holds or counts every event.
func (s *Subscription) WriteLines(ctx context.Context, output io.Writer, logger *slog.Logger) (isComplete bool) {
	var (
		// lines holds the rest of a cut line between writes.
		lines     bytes.Buffer
		lostCount uint64
		isFailing bool
	)
	encoder := json.NewEncoder(&lines)
	writeBatch := func(batch []*apiv1.AuditEvent) {
		restSize := lines.Len()
		if lostCount > 0 {
			notice := s.log.decodeRecords([]accesslog.Record{s.log.encodeDropped(lostCount, "the audit file could not be written")})
			_ = encoder.Encode(notice[0])
		}
		noticeEnd := lines.Len()
		for _, event := range batch {
			_ = encoder.Encode(event) // A message of strings and integers always encodes.
		}
		content := lines.Bytes()
		writtenSize, err := output.Write(content)
		keptEnd := max(restSize, writtenSize)
		if keptEnd > 0 {
			keptEnd += bytes.IndexByte(content[keptEnd-1:], '\n')
		}
		if keptEnd >= noticeEnd {
			lostCount = 0
		}
		newCount := uint64(bytes.Count(content[max(keptEnd, noticeEnd):], []byte("\n")))
		lostCount += newCount
		s.log.dropCount.Add(newCount)
		lines.Truncate(keptEnd)
		lines.Next(writtenSize)
		if err != nil && !isFailing {
			logger.Error("cannot write the audit file", "error", err)
		}
		isFailing = err != nil
	}
	for events := s.Receive(ctx); events != nil; events = s.Receive(ctx) {
		for batch := range slices.Chunk(events, maxWriteLength) {
			writeBatch(batch)
		}
	}
	if isFailing {
		writeBatch(nil)
	}
	return !isFailing
}
