package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"slices"
)

// maxWriteLength bounds the events of one write.
const maxWriteLength = 256

// WriteLines copies events to output as JSON lines, until ctx ends. Events of a
// failed write count as dropped.
func (s *Subscription) WriteLines(ctx context.Context, output io.Writer, logger *slog.Logger) {
	var (
		lines     bytes.Buffer
		isFailing bool
	)
	encoder := json.NewEncoder(&lines)
	for events := s.Receive(ctx); events != nil; events = s.Receive(ctx) {
		for batch := range slices.Chunk(events, maxWriteLength) {
			lines.Reset()
			for _, event := range batch {
				_ = encoder.Encode(event) // A message of strings and integers always encodes.
			}
			_, err := output.Write(lines.Bytes())
			if err != nil {
				s.log.dropCount.Add(uint64(len(batch)))
				if !isFailing {
					logger.Error("cannot write the audit file", "error", err)
				}
			}
			isFailing = err != nil
		}
	}
}
