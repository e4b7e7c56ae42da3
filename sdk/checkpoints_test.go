package sdk

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func newCheckpointDirectory(path, key string) *checkpointDirectory {
	return &checkpointDirectory{path: path, deriveKey: func() []byte { return []byte(key) }, logger: slog.New(slog.DiscardHandler)}
}

func TestCheckpointDirectoryKeepsLastWriteOfEachInstance(t *testing.T) {
	directory := newCheckpointDirectory(filepath.Join(t.TempDir(), "host.identity.listeners"), "key")
	kept, removed := directory.formatPath("wms", "../a"), directory.formatPath("wms", "")
	for binding := range uint64(100) {
		directory.queueWrite(kept, &wirev1.ListenerCheckpoint{Binding: binding})
		directory.queueWrite(removed, &wirev1.ListenerCheckpoint{Binding: binding})
	}
	directory.queueWrite(removed, nil)
	directory.close()
	entries, err := os.ReadDir(directory.path)
	if binding := directory.readCheckpoint(kept).GetBinding(); err != nil || len(entries) != 1 || binding != 99 {
		t.Errorf("entries=%v binding=%d error=%v, expected one file with binding=99", entries, binding, err)
	}
}

func TestCheckpointIsIgnoredUnlessItsIdentityWroteIt(t *testing.T) {
	directory := newCheckpointDirectory(t.TempDir(), "key")
	path := directory.formatPath("wms", "")
	directory.queueWrite(path, &wirev1.ListenerCheckpoint{Binding: 1, Ranges: &wirev1.ServiceStatement{Addresses: []string{"10.0.0.0/24"}}})
	directory.close()
	content, err := os.ReadFile(path)
	if err != nil || directory.readCheckpoint(path) == nil {
		t.Fatalf("no checkpoint was saved: error=%v", err)
	}
	if newCheckpointDirectory(directory.path, "other key").readCheckpoint(path) != nil {
		t.Error("another key has accepted the file")
	}
	expectIgnored := func(description, path string, content []byte) {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		if checkpoint := directory.readCheckpoint(path); checkpoint != nil {
			t.Errorf("%s: checkpoint=%v, expected none", description, checkpoint)
		}
	}
	expectIgnored("a copy for another service", directory.formatPath("printer", ""), content)
	for index := range content {
		altered := slices.Clone(content)
		altered[index] ^= 1
		expectIgnored("one flipped bit", path, altered)
		expectIgnored("a truncated file", path, content[:index])
	}
}

func TestCheckpointDirectoryRemovesOnlyItsOwnOldFiles(t *testing.T) {
	directory := newCheckpointDirectory(t.TempDir(), "key")
	own, foreign := directory.formatPath("wms", ""), filepath.Join(directory.path, "notes.txt")
	writtenAt := time.Now().Add(-2 * checkpointRetention)
	for _, path := range []string{own, own + "." + rand.Text(), foreign} {
		if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Chtimes(path, writtenAt, writtenAt)); err != nil {
			t.Fatal(err)
		}
	}
	directory.removeOldFiles()
	if entries, err := os.ReadDir(directory.path); err != nil || len(entries) != 1 || entries[0].Name() != "notes.txt" {
		t.Errorf("entries=%v error=%v, expected only notes.txt", entries, err)
	}
}
