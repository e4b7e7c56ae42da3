package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestStalledOutputBlocksNoLoggerAndCountsDroppedLines(t *testing.T) {
	reader, writer := io.Pipe()
	a := &application{}
	a.log = logQueue{output: writer, newLogger: a.newLoggerFor}
	logger := a.newQueuedLogger()
	const lineCount = 5000
	for index := range lineCount {
		logger.Info(strings.Repeat("x", 1000), "index", index)
	}
	go func() {
		a.log.flush()
		_ = writer.Close()
	}()
	output, _ := io.ReadAll(reader)
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	writtenCount, droppedCount := 0, 0
	for _, line := range lines {
		var count int
		if _, rest, isNotice := strings.Cut(line, "dropped_count="); isNotice {
			_, _ = fmt.Sscan(rest, &count)
			droppedCount += count
		} else if strings.HasSuffix(line, fmt.Sprint("index=", writtenCount+droppedCount)) {
			writtenCount++
		}
	}
	if droppedCount == 0 || writtenCount+droppedCount != lineCount {
		t.Errorf("written_count=%d dropped_count=%d, expected both to be positive, in order, with sum=%d", writtenCount, droppedCount, lineCount)
	}
}
