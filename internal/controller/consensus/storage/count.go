package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The count file is the log's marker, countVersion and the number of records before the last one. Damage
// at the log's end can erase every trace of several records, and only this file then tells it from one torn
// record. Its sync needs no order: any value that reaches the disk counts only records that were synced before.
const (
	countName     = "raft.count"
	countVersion  = 1
	countFileSize = markerSize + 1 + 8
)

// writeCount records that every record so far is durable.
func (d *Directory) writeCount() error {
	w := d.log
	if w.countFile == nil {
		file, err := d.fs.OpenReadWrite(d.joinPath(countName), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		w.countFile = file
		if err := syncDirectory(d.fs, d.path); err != nil {
			return err
		}
	}
	content := append(append(make([]byte, 0, countFileSize), w.marker[:]...), countVersion)
	_, err := w.countFile.WriteAt(binary.BigEndian.AppendUint64(content, w.sequence), 0)
	return err
}

// checkRecordCount returns ErrCorruptLog if the log has lost more than its last record.
func (d *Directory) checkRecordCount(log *decodedLog) error {
	content, err := d.readFile(countName)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case len(content) < countFileSize || !bytes.HasPrefix(content, log.marker):
		// It has not reached the disk, or describes a replaced log.
		return nil
	case content[markerSize] != countVersion:
		return fmt.Errorf("unsupported format of %s: version=%d supported=%d", countName, content[markerSize], countVersion)
	}
	if durableCount := binary.BigEndian.Uint64(content[markerSize+1:]); log.recordCount < durableCount {
		return fmt.Errorf("%w: record_count=%d, but %s shows that %d were durable", ErrCorruptLog, log.recordCount, countName, durableCount)
	}
	return nil
}
