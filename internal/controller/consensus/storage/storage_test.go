package storage

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

const testPath = "/parent/data"

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openDirectory(t testing.TB, fs vfs.FS) *Directory {
	t.Helper()
	directory, err := Open(fs, testPath)
	requireNoError(t, err)
	return directory
}

// buildBatch returns the batch of one entry, which starts the log if index is 1.
func buildBatch(index uint64, size int) *peerv1.LogBatch {
	batch := &peerv1.LogBatch{
		HardState: &peerv1.HardState{DiskCounter: index},
		Entries:   []*peerv1.Entry{{Index: index, Term: 1, Data: bytes.Repeat([]byte{byte(index)}, size)}},
	}
	if index == 1 {
		batch.Base, batch.Metadata = &peerv1.LogBase{}, &peerv1.Metadata{ClusterId: "test"}
	}
	return batch
}

// encodeLog returns a log file with one entry of each size, and the end offset of each record.
func encodeLog(t testing.TB, sizes ...int) (content []byte, ends []int) {
	fs := vfs.NewMem()
	directory := openDirectory(t, fs)
	for i, size := range sizes {
		requireNoError(t, directory.WriteBatch(buildBatch(uint64(i+1), size)))
		var err error
		content, err = fs.UnsafeGetFileDataBuffer(testPath + "/" + logName)
		requireNoError(t, err)
		ends = append(ends, len(content))
	}
	return content, ends
}

func TestWrittenDataSurvivesPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	directory := openDirectory(t, fs)
	random := rand.New(rand.NewPCG(1, 0))
	for index := uint64(1); index <= 20; index++ {
		batch := buildBatch(index, random.IntN(50_000))
		requireNoError(t, directory.WriteBatch(batch))
		state, err := openDirectory(t, fs.CrashClone(vfs.CrashCloneCfg{})).ReadLog()
		requireNoError(t, err)
		if entries := state.GetEntries(); len(entries) != int(index) || !entries[index-1].EqualVT(batch.Entries[0]) {
			t.Fatalf("entryCount = %d after a power loss, expected %d intact entries", len(entries), index)
		}
	}
	for index := range uint64(2) {
		_, err := directory.WriteSnapshot(func(writer io.Writer) (uint64, error) {
			_, err := writer.Write([]byte("state"))
			return index, err
		})
		requireNoError(t, err)
	}
	restarted := openDirectory(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	requireNoError(t, restarted.RemoveSnapshotsBelow(1))
	file, err := restarted.OpenSnapshot(1)
	requireNoError(t, err)
	if content, err := io.ReadAll(file); err != nil || string(content) != "state" {
		t.Errorf("snapshot = %q, %v, expected \"state\"", content, err)
	}
	if _, err := restarted.OpenSnapshot(0); err == nil {
		t.Error("the snapshot of index 0 was not removed")
	}
}

func TestTornLastRecordIsDropped(t *testing.T) {
	content, ends := encodeLog(t, 16_000, 16_000, 2000)
	for size := ends[1]; size < len(content); size += 1 + (size-ends[1])/20 {
		for _, torn := range [][]byte{content[:size], slices.Concat(content[:size], make([]byte, len(content)-size))} {
			if state, err := decodeLog(torn); err != nil || len(state.Entries) != 2 {
				t.Fatalf("size=%d: entryCount = %d, error = %v, expected 2 entries", size, len(state.GetEntries()), err)
			}
		}
	}
}

func TestDamageBeforeLastRecordIsRefused(t *testing.T) {
	content, ends := encodeLog(t, 100, 100, 100, 100)
	for offset := range ends[2] {
		damaged := bytes.Clone(content)
		damaged[offset] ^= 0x55
		if _, err := decodeLog(damaged); !errors.Is(err, ErrCorruptLog) {
			t.Fatalf("offset=%d: error = %v, expected %v", offset, err, ErrCorruptLog)
		}
	}
	for name, damaged := range map[string][]byte{
		"empty file":     nil,
		"missing record": slices.Concat(content[:ends[0]], content[ends[1]:]),
		"zeroed record":  slices.Concat(content[:ends[0]], make([]byte, ends[1]-ends[0]), content[ends[1]:]),
	} {
		if _, err := decodeLog(damaged); !errors.Is(err, ErrCorruptLog) {
			t.Errorf("%s: error = %v, expected %v", name, err, ErrCorruptLog)
		}
	}
}

func TestFailedSyncRequiresNewFile(t *testing.T) {
	full := false
	directory := openDirectory(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if full && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
			return syscall.ENOSPC
		}
		return nil
	})))
	requireNoError(t, directory.WriteBatch(buildBatch(1, 10)))
	full = true
	if err := directory.WriteBatch(buildBatch(2, 10)); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("error = %v, expected ENOSPC", err)
	}
	full = false
	if directory.WriteBatch(buildBatch(3, 10)) == nil {
		t.Error("a batch was appended after a failed sync")
	}
	requireNoError(t, directory.WriteBatch(buildBatch(1, 10)))
	requireNoError(t, directory.WriteBatch(buildBatch(2, 10)))
}

func TestDirectoryHasOneOwner(t *testing.T) {
	fs := vfs.NewMem()
	directory := openDirectory(t, fs)
	if _, err := Open(fs, testPath); err == nil {
		t.Error("a locked directory was opened again")
	}
	requireNoError(t, directory.Close())
	openDirectory(t, fs)
}

func FuzzDecodeLog(f *testing.F) {
	content, _ := encodeLog(f, 10, 20, 30)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		if state, err := decodeLog(content); err == nil && (state.Base == nil || state.Metadata == nil || state.HardState == nil) {
			t.Errorf("accepted an incomplete state: %v", state)
		}
	})
}

func TestLossOfSeveralLastRecordsIsRefused(t *testing.T) {
	_, ends := encodeLog(t, 100, 100, 100, 100, 100)
	for keptSize := ends[0]; keptSize < ends[4]; keptSize++ {
		for _, fileSize := range []int{keptSize, ends[4]} {
			fs := vfs.NewMem()
			directory := openDirectory(t, fs)
			for index := range uint64(5) {
				requireNoError(t, directory.WriteBatch(buildBatch(index+1, 100)))
			}
			content, err := directory.readFile(logName)
			requireNoError(t, err)
			clear(content[keptSize:])
			file, err := fs.Create(directory.joinPath(logName), vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			_, err = file.Write(content[:fileSize])
			requireNoError(t, err)
			var expected error
			if keptSize < ends[3] {
				expected = ErrCorruptLog
			}
			if _, err := directory.ReadLog(); !errors.Is(err, expected) {
				t.Fatalf("keptSize=%d fileSize=%d: error = %v, expected %v", keptSize, fileSize, err, expected)
			}
		}
	}
}

func TestLossOfSeveralLastRecordsIsRefusedAfterPowerLoss(t *testing.T) {
	_, ends := encodeLog(t, 100, 100, 100, 100, 100)
	fs := vfs.NewCrashableMem()
	directory := openDirectory(t, fs)
	for index := range uint64(5) {
		requireNoError(t, directory.WriteBatch(buildBatch(index+1, 100)))
	}
	crashed := fs.CrashClone(vfs.CrashCloneCfg{})
	content, err := crashed.UnsafeGetFileDataBuffer(testPath + "/" + logName)
	requireNoError(t, err)
	clear(content[ends[2]:])
	if _, err := openDirectory(t, crashed).ReadLog(); !errors.Is(err, ErrCorruptLog) {
		t.Errorf("error = %v, expected %v", err, ErrCorruptLog)
	}
}
