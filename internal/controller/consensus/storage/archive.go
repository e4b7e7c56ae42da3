package storage

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ArchiveName is the subdirectory in which Archive keeps its copies.
const ArchiveName = "unconverted"

// Archive durably copies the log and the snapshot of snapshotIndex to ArchiveName.
func (d *Directory) Archive(snapshotIndex uint64) error {
	archivePath := d.joinPath(ArchiveName)
	if err := createDirectory(d.fs, archivePath); err != nil {
		return err
	}
	for _, name := range []string{formatSnapshotName(snapshotIndex), logName} {
		if err := vfs.Copy(d.fs, d.joinPath(name), d.fs.PathJoin(archivePath, name)); err != nil {
			return err
		}
	}
	return syncDirectory(d.fs, archivePath)
}

// RemoveHistory durably deletes the log, after which the directory counts as empty, and then the snapshots.
func (d *Directory) RemoveHistory() error {
	if err := errors.Join(d.fs.Remove(d.joinPath(logName)), syncDirectory(d.fs, d.path)); err != nil {
		return err
	}
	return d.RemoveSnapshotsBelow(math.MaxUint64)
}
