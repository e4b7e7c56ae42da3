package audit

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/wirrin-logistics/holdfast/internal/controller/accesslog"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

var discardLogger = slog.New(slog.DiscardHandler)

// runUntilStopped returns a function that ends run and waits for it.
func runUntilStopped(run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		run(ctx)
	}()
	return func() {
		cancel()
		<-ended
	}
}

// Each run fails one kind of operation for a while, across restarts. Whatever was synced before must remain,
// and a later event may be missing only if the log says so.
func TestFailingDiskDeletesNothingAndRecordsEveryGap(t *testing.T) {
	kinds := [][]errorfs.OpKind{
		{errorfs.OpFileWrite, errorfs.OpFileWriteAt}, {errorfs.OpFileWrite}, {errorfs.OpFileSync}, {errorfs.OpRename}, {errorfs.OpCreate},
	}
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			var isFailing atomic.Bool
			disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFailing.Load() && slices.Contains(kinds[seed%5], operation.Kind) {
					return syscall.ENOSPC
				}
				return nil
			}))
			var log *Log
			stop := func() {}
			restart := func() {
				stop()
				log = newLog()
				if err := log.OpenStores(accesslog.Options{FS: disk, Directory: "log", MaxSize: 1 << 20, Logger: discardLogger}); err != nil {
					t.Fatal(err)
				}
				stop = runUntilStopped(log.RunWriters)
			}
			recordedCount := 0
			record := func(count int) {
				for range count {
					log.Record(&apiv1.AuditEvent{Type: TypeDenial, Count: uint64(recordedCount), Detail: fmt.Sprintf("%0300d", 0)}, nil)
					recordedCount++
				}
				time.Sleep(3 * time.Second)
			}
			restart()
			record(random.IntN(700))
			syncedCount := recordedCount
			isFailing.Store(true)
			restartCount := int(seed / 5 % 3)
			for range restartCount {
				record(random.IntN(700))
				restart()
			}
			record(random.IntN(700))
			isFailing.Store(false)
			record(1)
			restart()
			defer stop()

			var found []uint64
			hasNotice := false
			for _, event := range runQuery(t, log.NewQuery(nil, 0, nil)) {
				if hasNotice = hasNotice || event.Type == TypeDropped; event.Type == TypeDenial {
					found = append(found, event.Count)
				}
			}
			hasSynced := len(found) > syncedCount && (syncedCount == 0 || found[syncedCount-1] == uint64(syncedCount-1))
			isComplete := len(found) == recordedCount
			if !hasSynced || len(slices.Compact(slices.Clone(found))) != len(found) || !isComplete && !hasNotice || restartCount == 0 && (hasNotice || !isComplete) {
				t.Errorf("seed=%d: found %d of %d events, all %d synced=%t, notice=%t", seed, len(found), recordedCount, syncedCount, hasSynced, hasNotice)
			}
		})
	}
}

// fillingWriter accepts freeSizes[n] bytes of its write number n, and all of any later one.
type fillingWriter struct {
	bytes.Buffer
	freeSizes []int
}

func (w *fillingWriter) Write(data []byte) (int, error) {
	if len(w.freeSizes) == 0 {
		return w.Buffer.Write(data)
	}
	byteCount, _ := w.Buffer.Write(data[:min(len(data)-1, w.freeSizes[0])])
	w.freeSizes = w.freeSizes[1:]
	return byteCount, syscall.ENOSPC
}

func TestAuditFileStaysValidAndCountsWhatAFullDiskLost(t *testing.T) {
	const eventCount = 5 * maxWriteLength
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		log := newLog()
		subscription := subscribe(t, log)
		for range eventCount {
			log.Record(&apiv1.AuditEvent{Type: TypeDenial}, nil)
		}
		file := &fillingWriter{freeSizes: []int{random.IntN(1000), random.IntN(300), 0, random.IntN(300)}}
		subscription.WriteLines(newEndedContext(), file, discardLogger)
		var total uint64
		for lines := bufio.NewScanner(file); lines.Scan(); {
			var event apiv1.AuditEvent
			if err := json.Unmarshal(lines.Bytes(), &event); err != nil {
				t.Fatalf("seed=%d: line %q: %v", seed, lines.Text(), err)
			}
			total += max(event.Count, 1)
		}
		if total != eventCount {
			t.Errorf("seed=%d: the file holds or counts %d events, expected %d", seed, total, eventCount)
		}
	}
}

func TestDeletedObjectsKeepTheirNamesAcrossRestart(t *testing.T) {
	kinds := []apiv1.Kind{apiv1.Kind_KIND_IDENTITY, apiv1.Kind_KIND_SERVICE, apiv1.Kind_KIND_ROUTER}
	names := []string{"scanner", "wms", "edge"}
	before, _, err := store.Empty().Apply(1, store.Put(&apiv1.Identity{Name: names[0]}, &apiv1.Service{Name: names[1]}, &apiv1.Router{Name: names[2]}))
	if err != nil {
		t.Fatal(err)
	}
	deletion := &apiv1.Transaction{}
	for index, kind := range kinds {
		deletion.Deletes = append(deletion.Deletes, &apiv1.Reference{Kind: kind, Name: names[index]})
	}
	after, _, err := before.Apply(2, deletion)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "deleted-names")
	for _, startState := range []*store.Snapshot{before, after} {
		log := newLog()
		if err := log.LoadNames(path, startState); err != nil {
			t.Fatal(err)
		}
		for index, kind := range kinds {
			if name := log.FindName(after, kind, 1); name != names[index] {
				t.Errorf("name = %q after a start at index=%d, expected %q", name, startState.Index(), names[index])
			}
		}
		log.FollowDeletions(newEndedContext(), store.New(), path, discardLogger)
	}
	saved, _ := os.ReadFile(path)
	if fixture, _ := os.ReadFile("testdata/deleted-names-v1"); !bytes.Equal(saved, fixture) {
		t.Errorf("file = %s, expected the fixture %s", saved, fixture)
	}
}
