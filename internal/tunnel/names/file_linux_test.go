package names

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"
)

func TestStalledWriteBlocksNoLookup(t *testing.T) {
	path := filepath.Join(t.TempDir(), "names")
	table := openLone(path)
	assign(table, "first.example")
	// Opening a FIFO blocks until it has a reader.
	if err := errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600)); err != nil {
		t.Fatal(err)
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { assign(table, "second.example") })
	found := make(chan struct{})
	tasks.Go(func() {
		for !table.HasName("second.example") {
			time.Sleep(time.Millisecond)
		}
		close(found)
	})
	select {
	case <-found:
	case <-time.After(testTimeout):
		t.Error("a lookup waits for the write")
	}
	defer mustSucceed(os.OpenFile(path, os.O_RDWR, 0)).Close()
	tasks.Wait()
}
