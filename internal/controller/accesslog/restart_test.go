package accesslog

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestRestartsDeleteNoRecord(t *testing.T) {
	const restartCount = 50
	options := Options{FS: vfs.NewMem(), Directory: "log", MaxSize: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
	for count := 1; count <= restartCount; count++ {
		store, err := Open(options)
		if err != nil {
			t.Fatal(err)
		}
		record := Record(AppendRecord(nil, &apiv1.AuditEvent{Type: TypeWrite, TimeMs: int64(count)}))
		record.SetSequence(uint64(count))
		store.Append([][]byte{record})
		if found, err := FindNewest(t.Context(), []*Store{store}, &Filter{}, restartCount); err != nil || len(found) != count {
			t.Fatalf("record_count=%d error=%v, expected %d", len(found), err, count)
		}
		store.Close(false)
	}
}
