package hugepage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	checkInterval = time.Second
	// hugePageSize is that of x86-64, and of ARM64 with 4 KiB pages.
	hugePageSize = 2 << 20
	modeFile     = "/sys/kernel/mm/transparent_hugepage/enabled"
)

// heapAnchor is an object on the Go heap. The call keeps the linker from placing it in the data segment.
var heapAnchor = errors.Join(errors.ErrUnsupported)

// AdviseHeap keeps the Go heap on transparent huge pages as it grows, until ctx
// ends. It returns at once unless the kernel's mode is madvise: with always
// there is nothing to do, and with never the operator has declined.
func AdviseHeap(ctx context.Context) error {
	if mode, _ := os.ReadFile(modeFile); !strings.Contains(string(mode), "[madvise]") {
		return nil
	}
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	var advised addressRange
	for {
		heap, err := findHeap()
		if err != nil {
			return err
		}
		if advised.end == 0 {
			advised = addressRange{heap.start, heap.start}
		}
		if heap.end > advised.end {
			if err := adviseRange(addressRange{advised.end, heap.end}); err != nil {
				return err
			}
			advised.end = heap.end
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
	}
}

type addressRange struct{ start, end uintptr }

// findHeap returns the writable anonymous memory around heapAnchor. The runtime grows its heap upward from there.
func findHeap() (addressRange, error) {
	self, err := procfs.Self()
	if err != nil {
		return addressRange{}, err
	}
	mappings, err := self.ProcMaps()
	if err != nil {
		return addressRange{}, err
	}
	anchor := reflect.ValueOf(heapAnchor).Pointer()
	var run, heap addressRange
	for _, mapping := range mappings {
		if !mapping.Perms.Write || mapping.Inode != 0 {
			continue
		}
		if mapping.StartAddr != run.end {
			run.start = mapping.StartAddr
		}
		if run.end = mapping.EndAddr; run.start <= anchor && anchor < run.end {
			heap = run
		}
	}
	if heap.end == 0 {
		return heap, errors.New("no mapping holds the Go heap")
	}
	return heap, nil
}

// adviseRange also converts the pages that are already in use, which khugepaged would take minutes for.
func adviseRange(memory addressRange) error {
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, memory.start, memory.end-memory.start, unix.MADV_HUGEPAGE); errno != 0 {
		return fmt.Errorf("madvise(MADV_HUGEPAGE): %w", errno)
	}
	for address := memory.start &^ (hugePageSize - 1); address < memory.end; address += hugePageSize {
		// This fails before Linux 6.1, for an untouched page and when no huge page is free. None of those matters.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePageSize, unix.MADV_COLLAPSE)
	}
	return nil
}
