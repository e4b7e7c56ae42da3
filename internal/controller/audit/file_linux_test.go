package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/controller/accesslog"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// fileFixture runs a controller's audit file with no access log, in a synctest bubble.
type fileFixture struct {
	t    *testing.T
	path string
	disk *vfs.MemFS
	log  *Log
	stop func()
}

func (f *fileFixture) startRun() {
	f.log = newLog()
	subscription := subscribe(f.t, f.log)
	file, err := OpenFile(f.path, accesslog.RunMarkers{FS: f.disk}, discardLogger)
	if err != nil {
		f.t.Fatal(err)
	}
	f.stop = runUntilStopped(func(ctx context.Context) { file.Run(ctx, subscription) })
	synctest.Wait()
}

func (f *fileFixture) recordEvents(count int) {
	for range count {
		f.log.Record(&apiv1.AuditEvent{Type: TypeDenial}, nil)
		synctest.Wait()
	}
}

// recordWithSizeLimit records count events while no file of the process can exceed 10 bytes.
func (f *fileFixture) recordWithSizeLimit(count int, beforeRelease func()) {
	var original unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_FSIZE, &original); err != nil {
		f.t.Fatal(err)
	}
	if err := unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 10, Max: original.Max}); err != nil {
		f.t.Fatal(err)
	}
	defer func() { _ = unix.Setrlimit(unix.RLIMIT_FSIZE, &original) }()
	f.recordEvents(count)
	beforeRelease()
}

func (f *fileFixture) describeLines() (lines []string) {
	content, _ := os.ReadFile(f.path)
	for line := range bytes.Lines(content) {
		var event apiv1.AuditEvent
		if json.Unmarshal(line, &event) != nil {
			event.Type = "invalid"
		}
		lines = append(lines, fmt.Sprintf("%s %d", event.Type, event.Count))
	}
	return lines
}

func TestAuditFileRecordsEveryGapAcrossRestarts(t *testing.T) {
	for name, testCase := range map[string]struct {
		run      func(*fileFixture)
		expected []string
	}{
		"no fault": {func(f *fileFixture) { f.recordEvents(1) }, []string{"denial 0", "denial 0"}},
		"stop after failed writes": {
			func(f *fileFixture) { f.recordWithSizeLimit(3, func() {}) }, []string{"denial 0", "dropped 2", "denial 0"},
		},
		"stop during failed writes": {
			func(f *fileFixture) { f.recordWithSizeLimit(3, f.stop) }, []string{"invalid 0", "dropped 0", "denial 0"},
		},
		"stop during failed writes, then rotation": {func(f *fileFixture) {
			f.recordWithSizeLimit(3, f.stop)
			_ = os.Truncate(f.path, 0)
		}, []string{"dropped 0", "denial 0"}},
		"rotation after a cut line": {func(f *fileFixture) {
			f.recordWithSizeLimit(3, func() { _ = os.Truncate(f.path, 0) })
			f.recordEvents(1)
		}, []string{"denial 0", "dropped 2", "denial 0", "denial 0"}},
		"crash": {func(f *fileFixture) { f.disk = f.disk.CrashClone(vfs.CrashCloneCfg{}) }, []string{"dropped 0", "denial 0"}},
	} {
		run := func(t *testing.T) {
			f := &fileFixture{t: t, path: filepath.Join(t.TempDir(), "audit.jsonl"), disk: vfs.NewCrashableMem()}
			f.startRun()
			testCase.run(f)
			f.stop()
			f.startRun()
			f.recordEvents(1)
			f.stop()
			if lines := f.describeLines(); !slices.Equal(lines, testCase.expected) {
				t.Errorf("lines = %q, expected %q", lines, testCase.expected)
			}
		}
		t.Run(name, func(t *testing.T) { synctest.Test(t, run) })
	}
}
