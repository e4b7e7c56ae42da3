package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
)

// maxBatchSize bounds the bytes of one write.
const maxBatchSize = 64 << 10

// WriteLines copies events to output as JSON lines, until ctx ends. Events of a
// failed write count as dropped.
func (s *Subscription) WriteLines(ctx context.Context, output io.Writer, logger *slog.Logger) {
	var (
		batch      bytes.Buffer
		eventCount uint64
		failing    bool
	)
	encoder := json.NewEncoder(&batch)
	for event := s.Receive(ctx); event != nil; event = s.Receive(ctx) {
		_ = encoder.Encode(event) // A message of strings and integers always encodes.
		eventCount++
		if len(s.queue) > 0 && batch.Len() < maxBatchSize {
			continue
		}
		_, err := output.Write(batch.Bytes())
		if err != nil {
			s.log.dropCount.Add(eventCount)
			if !failing {
				logger.Error("cannot write the audit file", "error", err)
			}
		}
		failing, eventCount = err != nil, 0
		batch.Reset()
	}
}
