//go:build unix

package atomicfile

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
)

// recordingFile is a file in memory that lists what a crash at any moment could leave.
type recordingFile struct {
	content []byte
	// synced is content as of the last Sync. A later step may reach the disk without the steps between.
	synced      []byte
	crashStates [][]byte
}

func (f *recordingFile) WriteAt(data []byte, offset int64) (int, error) {
	const sectorSize = 512
	end := int(offset) + len(data)
	// Sectors reach the disk in any order, and the file's size may precede them.
	backward := append(slices.Clone(f.synced), make([]byte, max(0, end-len(f.synced)))...)
	for start := (end - 1) / sectorSize * sectorSize; start > int(offset); start -= sectorSize {
		copy(backward[start:], data[start-int(offset):])
		f.crashStates = append(f.crashStates, slices.Clone(backward))
	}
	for position := int(offset); position < end; {
		next := min(end, (position/sectorSize+1)*sectorSize)
		f.content = append(f.content, make([]byte, max(0, next-len(f.content)))...)
		copy(f.content[position:next], data[position-int(offset):])
		f.crashStates, position = append(f.crashStates, slices.Clone(f.content)), next
	}
	return len(data), nil
}

func (f *recordingFile) Sync() error {
	f.synced = slices.Clone(f.content)
	return nil
}

func (f *recordingFile) Truncate(size int64) error {
	f.content = f.content[:size]
	f.crashStates = append(f.crashStates, slices.Clone(f.content), slices.Clone(f.synced[:min(int(size), len(f.synced))]))
	return nil
}

// listCrashStates overwrites stored with content, and checks each state that a crash could leave.
func listCrashStates(t *testing.T, stored, content []byte) [][]byte {
	file, old := &recordingFile{content: slices.Clone(stored), synced: slices.Clone(stored)}, recoverContent(stored)
	requireNoError(t, overwriteContent(file, stored, content))
	if !bytes.Equal(file.content, content) {
		t.Fatalf("the file has %d bytes after the overwrite, expected the new %d", len(file.content), len(content))
	}
	for index, state := range file.crashStates {
		hasTornMarker := bytes.HasPrefix(state, old) && len(state) <= len(old)+len(endMarker) && !bytes.HasSuffix(state, []byte(endMarker))
		if recovered := recoverContent(state); !hasTornMarker && !bytes.Equal(recovered, old) && !bytes.Equal(recovered, content) {
			t.Fatalf("crash state %d yields %d bytes, expected the old %d or the new %d", index, len(recovered), len(old), len(content))
		}
	}
	return file.crashStates
}

func TestOverwriteSurvivesTwoCrashes(t *testing.T) {
	sizes := []int{0, 511, 1500, 5000}
	for _, oldSize := range sizes {
		for _, newSize := range sizes {
			for _, state := range listCrashStates(t, bytes.Repeat([]byte("o"), oldSize), bytes.Repeat([]byte("n"), newSize)) {
				listCrashStates(t, state, bytes.Repeat([]byte("third\n"), 300))
			}
		}
	}
}

func TestReadDuringOverwritesReturnsOneContent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "identity")
	contents := [][]byte{bytes.Repeat([]byte("a"), 3000), bytes.Repeat([]byte("b"), 9000)}
	requireNoError(t, os.WriteFile(path, contents[0], Private))
	var writers sync.WaitGroup
	for _, content := range contents {
		writers.Go(func() {
			for range 10 {
				if err := overwrite(path, content, Private); err != nil {
					t.Error(err)
				}
			}
		})
	}
	defer writers.Wait()
	for range 2000 {
		content, err := Read(path)
		if err != nil || !bytes.Equal(content, contents[0]) && !bytes.Equal(content, contents[1]) {
			t.Fatalf("Read returned %d bytes and error=%v, expected one writer's content", len(content), err)
		}
	}
}
