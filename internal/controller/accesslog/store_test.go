package accesslog

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func openStore(t *testing.T, fs vfs.FS, directory string, maxSize int64) *Store {
	t.Helper()
	store, err := Open(Options{FS: fs, Directory: directory, MaxSize: maxSize, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(store.closeFile)
	return store
}

// generator appends seeded events, a tenth of them late, and remembers them.
type generator struct {
	random *rand.Rand
	events []*apiv1.AuditEvent
}

func newGenerator() *generator { return &generator{random: rand.New(rand.NewPCG(1, 2))} }

func (g *generator) appendEvents(store *Store, count int) (lostCount uint64) {
	for range count {
		sequence := uint64(len(g.events) + 1)
		event := &apiv1.AuditEvent{
			TimeMs: 1_000_000 + int64(sequence), Type: []string{"circuit", "denial"}[g.random.IntN(2)],
			Identity: fmt.Sprintf("device-%d", g.random.IntN(5000)), Service: fmt.Sprintf("service-%d", g.random.IntN(10)), Detail: "device-1",
		}
		if g.random.IntN(10) == 0 {
			event.TimeMs -= g.random.Int64N(5000)
		}
		record := Record(AppendRecord(nil, event))
		record.SetSequence(sequence)
		event.Sequence = sequence
		g.events = append(g.events, event)
		lostCount += uint64(len(store.Append([][]byte{record})))
	}
	return lostCount
}

// selectSequences is the model of Search.
func (g *generator) selectSequences(filter Filter) (sequences []uint64) {
	events := slices.Clone(g.events)
	slices.SortStableFunc(events, func(a, b *apiv1.AuditEvent) int { return int(a.TimeMs - b.TimeMs) })
	for _, event := range events {
		hasSubject := slices.Contains([]string{"", event.Identity, event.Service}, filter.Subject)
		hasType := filter.Types == nil || slices.Contains(filter.Types, event.Type)
		isInRange := event.TimeMs >= filter.MinTimeMs && event.Sequence > filter.AfterSequence && (filter.MaxSequence == 0 || event.Sequence <= filter.MaxSequence)
		if hasSubject && hasType && isInRange {
			sequences = append(sequences, event.Sequence)
		}
	}
	return sequences
}

func search(t *testing.T, store *Store, filter Filter) (found []Record) {
	t.Helper()
	err := Search(t.Context(), []*Store{store}, &filter, func(records []Record) error {
		found = append(found, records...)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return found
}

func listSequences(records []Record) (sequences []uint64) {
	for _, record := range records {
		sequences = append(sequences, record.Sequence())
	}
	return sequences
}

func TestSearchEqualsItsModelAcrossSegmentsAndRestarts(t *testing.T) {
	const maxSize, limit = 2 << 20, 7
	fs, g := vfs.NewMem(), newGenerator()
	var store *Store
	for range 3 {
		store = openStore(t, fs, "log", maxSize)
		g.appendEvents(store, 9000)
		store.Close(false)
	}
	if stats := store.Stats(); len(store.sealed) < 6 || stats.DeletedUntilMs != 0 || stats.MaxSequence != uint64(len(g.events)) {
		t.Fatalf("%d segments, stats = %+v, expected several and no deletion", len(store.sealed), stats)
	}
	for _, filter := range []Filter{
		{}, {Subject: "device-1"}, {Subject: "device-"}, {Subject: "denial"}, {Subject: "service-3", Types: []string{"denial"}},
		{MinTimeMs: 1_020_000}, {AfterSequence: 100, MaxSequence: 15_000, Subject: "service-1"}, {Types: []string{"write"}},
	} {
		expected := g.selectSequences(filter)
		if actual := listSequences(search(t, store, filter)); !slices.Equal(actual, expected) {
			t.Errorf("filter %+v: %d records differ from the %d expected", filter, len(actual), len(expected))
		}
		newest, err := FindNewest(t.Context(), []*Store{store}, &filter, limit)
		if expected = expected[max(len(expected)-limit, 0):]; err != nil || !slices.Equal(listSequences(newest), expected) {
			t.Errorf("filter %+v: newest = %v, error = %v, expected %v", filter, listSequences(newest), err, expected)
		}
	}
}

func TestSizeIsBoundedAndDeletionIsReported(t *testing.T) {
	const maxSize = 1 << 20
	directory, g := t.TempDir(), newGenerator()
	store := openStore(t, vfs.Default, directory, maxSize)
	for range 60 {
		g.appendEvents(store, 1000)
		var size int64
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			info, _ := entry.Info()
			size += info.Size()
		}
		if size > maxSize {
			t.Fatalf("size = %d, expected at most %d", size, maxSize)
		}
	}
	store.Close(false)
	store = openStore(t, vfs.Default, directory, maxSize)
	untilMs := store.Stats().DeletedUntilMs
	filter := Filter{MinTimeMs: untilMs + 1}
	if expected := g.selectSequences(filter); untilMs == 0 || len(expected) < 5000 || !slices.Equal(listSequences(search(t, store, filter)), expected) {
		t.Errorf("the log is not complete after DeletedUntilMs=%d, which %d events follow", untilMs, len(expected))
	}
}

func TestPowerLossKeepsWhatWasSynced(t *testing.T) {
	for seed := range uint64(20) {
		fs, g := vfs.NewCrashableMem(), newGenerator()
		random := rand.New(rand.NewPCG(seed, 0))
		store := openStore(t, fs, "", 1<<20)
		g.appendEvents(store, 1+random.IntN(3000))
		store.Sync()
		syncedCount := len(g.events)
		g.appendEvents(store, random.IntN(2000))
		recovered := openStore(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(100), RNG: random}), "", 1<<20)
		maxSequence := recovered.Stats().MaxSequence
		if maxSequence < uint64(syncedCount) || !slices.Equal(listSequences(search(t, recovered, Filter{})), g.selectSequences(Filter{MaxSequence: maxSequence})) {
			t.Errorf("seed=%d: the log ends at %d, expected an intact prefix of at least %d", seed, maxSequence, syncedCount)
		}
	}
}

func TestFullDiskLosesOnlyWhatItCounts(t *testing.T) {
	isFull, g := false, newGenerator()
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) {
			return errors.New("disk is full")
		}
		return nil
	}))
	store := openStore(t, fs, "log", 1<<20)
	lostCount := g.appendEvents(store, 3000)
	isFull = true
	lostCount += g.appendEvents(store, 3000)
	isFull = false
	lostCount += g.appendEvents(store, 100)
	store.Close(false)
	if found := search(t, openStore(t, fs, "log", 1<<20), Filter{}); lostCount == 0 || len(found)+int(lostCount) != len(g.events) {
		t.Errorf("%d records are stored and %d lost, expected %d in all", len(found), lostCount, len(g.events))
	}
}

func TestDamagedSegmentIsReportedAndHidesNoOther(t *testing.T) {
	for name, testCase := range map[string]struct {
		offset   int
		expected string
	}{"version": {4, "format version"}, "summary": {10, "checksum"}, "records": {bloomSize + 1000, "corrupt"}} {
		directory, g := t.TempDir(), newGenerator()
		store := openStore(t, vfs.Default, directory, 1<<20)
		g.appendEvents(store, 5000)
		store.Close(false)
		path := filepath.Join(directory, formatName(2, sealedSuffix))
		content, _ := os.ReadFile(path)
		content[testCase.offset] ^= 0xff
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		found := search(t, openStore(t, vfs.Default, directory, 1<<20), Filter{})
		hasNotice := slices.ContainsFunc(found, func(record Record) bool {
			event, _ := record.Decode()
			return event.Type == TypeDropped && strings.Contains(event.Detail, testCase.expected)
		})
		if expected := len(g.events) - int(store.sealed[1].summary.RecordCount) + 1; !hasNotice || len(found) != expected {
			t.Errorf("%s: found %d records, hasNotice=%t, expected %d with a notice", name, len(found), hasNotice, expected)
		}
	}
}

// smallDisk reports that it is nearly full.
type smallDisk struct{ vfs.FS }

func (smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 20}, nil
}

func TestNearlyFullDiskStopsGrowthAndShrinksNothing(t *testing.T) {
	fs, random := vfs.NewMem(), rand.NewChaCha8([32]byte{})
	appendSegments := func(store *Store, count int) {
		for range count {
			noise := make([]byte, maxSegmentSize)
			_, _ = random.Read(noise)
			store.Append([][]byte{AppendRecord(nil, &apiv1.AuditEvent{TimeMs: 1, Detail: string(noise)})})
		}
	}
	store := openStore(t, fs, "log", 1<<30)
	appendSegments(store, 2*minSegmentCount)
	store.Close(false)
	before := store.Stats().Size
	store = openStore(t, smallDisk{fs}, "log", 1<<30)
	if size := store.Stats().Size; size != before {
		t.Errorf("size = %d after a restart, expected %d", size, before)
	}
	appendSegments(store, 3)
	if size := store.Stats().Size; size > before || size < before-2*maxSegmentSize {
		t.Errorf("size = %d, expected about %d", size, before)
	}
}

func TestDamagedOpenSegmentIsKeptAndReported(t *testing.T) {
	directory, g := t.TempDir(), newGenerator()
	store := openStore(t, vfs.Default, directory, 1<<20)
	g.appendEvents(store, 100)
	store.Close(false)
	path := filepath.Join(directory, formatName(1, openSuffix))
	content, _ := os.ReadFile(path)
	content[len(content)/2] ^= 0xff
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	hasGap := openStore(t, vfs.Default, directory, 1<<20).HasGap()
	if kept, _ := os.ReadFile(filepath.Join(directory, formatName(1, damagedSuffix))); !hasGap || !slices.Equal(kept, content) {
		t.Errorf("HasGap = %t and %d of %d bytes are kept, expected true and all", hasGap, len(kept), len(content))
	}
}

func TestSmallLogStopsGrowingOnNearlyFullDisk(t *testing.T) {
	store, random := openStore(t, smallDisk{vfs.NewMem()}, "log", 1<<30), rand.NewChaCha8([32]byte{})
	for range 4 {
		noise := make([]byte, maxSegmentSize)
		_, _ = random.Read(noise)
		store.Append([][]byte{AppendRecord(nil, &apiv1.AuditEvent{TimeMs: 1, Detail: string(noise)})})
	}
	if len(store.sealed) != 1 || store.Stats().DeletedUntilMs == 0 {
		t.Errorf("segment_count=%d stats=%+v, expected 1 segment and a deletion", len(store.sealed), store.Stats())
	}
}

func TestDamagedFilesCountTowardMaxSize(t *testing.T) {
	const maxSize = 1 << 20
	directory, g := t.TempDir(), newGenerator()
	for range 40 {
		store := openStore(t, vfs.Default, directory, maxSize)
		g.appendEvents(store, 1000)
		store.Close(false)
		var size int64
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			info, _ := entry.Info()
			size += info.Size()
		}
		if size > maxSize {
			t.Fatalf("size = %d, expected at most %d", size, maxSize)
		}
		path := store.joinPath(store.openNumber, openSuffix)
		if err := os.Truncate(path, int64(store.written.fileSize-1)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestRecoveryOnNearlyFullDiskDeletesNoRecord(t *testing.T) {
	directory, g := t.TempDir(), newGenerator()
	for range 4 {
		store := openStore(t, smallDisk{vfs.Default}, directory, 1<<30)
		if found := search(t, store, Filter{}); len(found) != len(g.events) {
			t.Fatalf("record_count = %d, expected %d", len(found), len(g.events))
		}
		g.appendEvents(store, 10)
		// A full disk has cut the next chunk.
		if _, err := store.file.WriteAt([]byte{1}, int64(store.written.fileSize)); err != nil {
			t.Fatal(err)
		}
		store.Close(true)
	}
}
