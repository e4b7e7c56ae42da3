package faultfs

import (
	"errors"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// inode holds the unsynced writes of one file under all of its names. It is
// guarded by FS.mutex, and is tracked while it is open or has such writes.
type inode struct {
	handle    *os.File
	info      os.FileInfo
	size      int64
	openCount int
	writes    []unsyncedWrite
}

type unsyncedWrite struct {
	sequence                     uint64
	offset, length, previousSize int64
	overwritten                  []byte
}

func (f *FS) trackInode(name string) (*inode, error) {
	info, err := os.Stat(name)
	if err != nil {
		return nil, err
	}
	for _, tracked := range f.inodes {
		if os.SameFile(tracked.info, info) {
			tracked.openCount++
			return tracked, nil
		}
	}
	handle, err := os.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	result := &inode{handle: handle, info: info, size: info.Size(), openCount: 1}
	f.inodes = append(f.inodes, result)
	return result, nil
}

func (i *inode) recordWrite(sequence uint64, offset, length int64) error {
	overwritten := make([]byte, max(0, min(length, i.size-offset)))
	if _, err := i.handle.ReadAt(overwritten, offset); err != nil {
		return err
	}
	i.writes = append(i.writes, unsyncedWrite{sequence, offset, length, i.size, overwritten})
	i.size = max(i.size, offset+length)
	return nil
}

func (i *inode) rollBack() error {
	if len(i.writes) == 0 {
		return nil
	}
	for _, write := range slices.Backward(i.writes) {
		if _, err := i.handle.WriteAt(write.overwritten, write.offset); err != nil {
			return err
		}
	}
	first := i.writes[0]
	if first.offset == first.previousSize {
		return i.handle.Truncate(first.previousSize + first.length/2)
	}
	return i.handle.Truncate(first.previousSize)
}

// file is a writable file or a directory.
type file struct {
	vfs.File
	fs *FS
	// Exactly one of inode and directory is set.
	inode     *inode
	directory string
	offset    int64
}

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.File.Read(buffer)
	f.offset += int64(count)
	return count, err
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.applyWrite(data, f.offset, f.File.Write)
	f.offset += int64(count)
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	return f.applyWrite(data, offset, func(data []byte) (int, error) { return f.File.WriteAt(data, offset) })
}

func (f *file) applyWrite(data []byte, offset int64, write func([]byte) (int, error)) (count int, err error) {
	err = f.fs.applyChange(true, func() error {
		if err := f.inode.recordWrite(f.fs.sequence, offset, int64(len(data))); err != nil {
			return err
		}
		count, err = write(data)
		return err
	})
	return count, err
}

func (f *file) Sync() error     { return f.applySync(f.File.Sync) }
func (f *file) SyncData() error { return f.applySync(f.File.SyncData) }

// SyncTo promises nothing when it returns false, so it makes nothing durable.
func (f *file) SyncTo(int64) (bool, error) { return false, nil }

// applySync commits the changes that preceded it. If the power fails
// meanwhile it never returns, so nothing that was undone is acknowledged.
func (f *file) applySync(sync func() error) error {
	var sequence uint64
	var delay time.Duration
	_ = f.fs.applyChange(false, func() error {
		sequence, delay = f.fs.sequence, f.fs.condition.Delay
		return nil
	})
	time.Sleep(delay)
	if err := sync(); err != nil {
		return err
	}
	return f.fs.applyChange(false, func() error {
		if f.inode == nil {
			f.fs.commitEntries(f.directory, sequence)
		} else {
			f.inode.writes = slices.DeleteFunc(f.inode.writes, func(write unsyncedWrite) bool { return write.sequence <= sequence })
		}
		return nil
	})
}

func (f *file) Close() error {
	err := f.File.Close()
	if err != nil || f.inode == nil {
		return err
	}
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if f.inode.openCount--; f.inode.openCount == 0 && len(f.inode.writes) == 0 {
		f.fs.inodes = slices.DeleteFunc(f.fs.inodes, func(tracked *inode) bool { return tracked == f.inode })
		err = errors.Join(err, f.inode.handle.Close())
	}
	return err
}
