package controllers

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
)

// saveInterval is the time between the writes of changes that are not urgent.
const saveInterval = 30 * time.Second

// readMessageFile decodes the output of writeMessageFile into message.
func readMessageFile(path string, message interface{ UnmarshalVT([]byte) error }) error {
	content, err := atomicfile.Read(path)
	if err != nil {
		return err
	}
	size := len(content) - crc32.Size
	if size <= 0 || crc32.ChecksumIEEE(content[:size]) != binary.BigEndian.Uint32(content[size:]) || message.UnmarshalVT(content[:size]) != nil {
		return fmt.Errorf("%s is corrupt; delete it, and the router fetches its state from the controllers", path)
	}
	return nil
}

// writeMessageFile replaces the file with encoded and its CRC-32.
func writeMessageFile(path string, encoded []byte) error {
	return atomicfile.Write(path, binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)), atomicfile.Private)
}

// signalSave ends the present or the next waitForSave on saveNow, which has a capacity of 1.
func signalSave(saveNow chan<- struct{}) {
	select {
	case saveNow <- struct{}{}:
	default:
	}
}

// waitForSave returns at a signal, after timeout or when ctx ends, and reports whether it has.
func waitForSave(ctx context.Context, saveNow <-chan struct{}, timeout time.Duration) (hasEnded bool) {
	select {
	case <-saveNow:
	case <-time.After(timeout):
	case <-ctx.Done():
		return true
	}
	return false
}
