// Package storage keeps a controller's log and snapshots in one directory.
package storage

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	lockName        = "LOCK"
	logName         = "raft.log"
	snapshotPrefix  = "snapshot-"
	temporarySuffix = ".tmp"
	writeBufferSize = 256 << 10
	// snapshotSyncSize bounds the dirty pages that an fsync of the log may have to wait for.
	snapshotSyncSize = 8 << 20
)

// Directory is an exclusively locked directory. Snapshot methods are safe for
// concurrent use. One goroutine at a time may use the log.
type Directory struct {
	fs             vfs.FS
	path           string
	lock           io.Closer
	temporaryCount atomic.Uint64
	log            *logWriter
}

// Open creates path if it is missing, locks it and deletes unfinished files.
func Open(fs vfs.FS, path string) (*Directory, error) {
	if err := createDirectory(fs, path); err != nil {
		return nil, fmt.Errorf("create directory %s: %w", path, err)
	}
	lock, err := fs.Lock(fs.PathJoin(path, lockName))
	if err != nil {
		return nil, fmt.Errorf("lock directory %s, which another controller may be using: %w", path, err)
	}
	directory := &Directory{fs: fs, path: path, lock: lock}
	if err := directory.removeFiles(func(name string) bool { return strings.HasSuffix(name, temporarySuffix) }); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return directory, nil
}

// createDirectory is MkdirAll that also syncs each new directory's parent.
func createDirectory(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(path); err == nil || parent == path {
		return nil //nolint:nilerr // A root has no parent to create; a later operation reports its error.
	}
	if err := createDirectory(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(fs, parent)
}

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// Close releases the log file and the lock.
func (d *Directory) Close() error {
	d.closeLog()
	return d.lock.Close()
}

func (d *Directory) joinPath(name string) string { return d.fs.PathJoin(d.path, name) }

func (d *Directory) removeFiles(shouldRemove func(name string) bool) error {
	names, err := d.fs.List(d.path)
	for _, name := range names {
		if shouldRemove(name) {
			err = errors.Join(err, d.fs.Remove(d.joinPath(name)))
		}
	}
	return err
}

// createFile durably creates or replaces the file whose name fill returns,
// and returns it still open. A crash leaves the old or the new content.
func (d *Directory) createFile(fill func(vfs.File) (name string, err error)) (vfs.File, error) {
	temporaryPath := d.joinPath(strconv.FormatUint(d.temporaryCount.Add(1), 10) + temporarySuffix)
	file, err := d.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	name, err := fill(file)
	if err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = d.fs.Rename(temporaryPath, d.joinPath(name))
	}
	if err == nil {
		err = syncDirectory(d.fs, d.path)
	}
	if err != nil {
		_ = file.Close()
		_ = d.fs.Remove(temporaryPath)
		return nil, err
	}
	return file, nil
}

func formatSnapshotName(index uint64) string { return fmt.Sprintf("%s%020d", snapshotPrefix, index) }

// WriteSnapshot stores what encode writes under the index that it returns, and returns the size in bytes.
func (d *Directory) WriteSnapshot(encode func(io.Writer) (index uint64, err error)) (int, error) {
	var output syncingWriter
	file, err := d.createFile(func(file vfs.File) (string, error) {
		output.file = file
		writer := bufio.NewWriterSize(&output, writeBufferSize)
		index, err := encode(writer)
		if err == nil {
			err = writer.Flush()
		}
		return formatSnapshotName(index), err
	})
	if err != nil {
		return 0, err
	}
	return output.size, file.Close()
}

// OpenSnapshot opens the snapshot of index.
func (d *Directory) OpenSnapshot(index uint64) (vfs.File, error) {
	return d.fs.Open(d.GetSnapshotPath(index))
}

// GetSnapshotPath returns the path of the snapshot of index.
func (d *Directory) GetSnapshotPath(index uint64) string {
	return d.joinPath(formatSnapshotName(index))
}

func (d *Directory) readFile(name string) ([]byte, error) {
	file, err := d.fs.Open(d.joinPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// RemoveSnapshotsBelow deletes the snapshots whose index is less than index.
func (d *Directory) RemoveSnapshotsBelow(index uint64) error {
	limit := formatSnapshotName(index)
	return d.removeFiles(func(name string) bool { return strings.HasPrefix(name, snapshotPrefix) && name < limit })
}

// syncingWriter syncs file after every snapshotSyncSize bytes.
type syncingWriter struct {
	file             vfs.File
	buffer           []byte
	size, syncedSize int
}

func (w *syncingWriter) Write(content []byte) (int, error) {
	// vfs.File.Write may modify its argument, and a bufio.Writer passes large ones through.
	w.buffer = append(w.buffer[:0], content...)
	count, err := w.file.Write(w.buffer)
	w.size += count
	if err == nil && w.size-w.syncedSize >= snapshotSyncSize {
		w.syncedSize = w.size
		err = w.file.SyncData()
	}
	return count, err
}
