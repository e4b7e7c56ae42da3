package sdk

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestCheckpointDirectoryKeepsLastWriteOfEachInstance(t *testing.T) {
	directory := &checkpointDirectory{path: filepath.Join(t.TempDir(), "host.identity.listeners"), logger: slog.New(slog.DiscardHandler)}
	kept, removed := directory.formatPath("wms", "../a"), directory.formatPath("wms", "")
	for binding := range uint64(100) {
		directory.queueWrite(kept, &wirev1.ListenerCheckpoint{Binding: binding})
		directory.queueWrite(removed, &wirev1.ListenerCheckpoint{Binding: binding})
	}
	directory.queueWrite(removed, nil)
	directory.close()
	entries, err := os.ReadDir(directory.path)
	if binding := readCheckpoint(kept).GetBinding(); err != nil || len(entries) != 1 || binding != 99 {
		t.Errorf("entries=%v binding=%d error=%v, expected one file with binding=99", entries, binding, err)
	}
}
