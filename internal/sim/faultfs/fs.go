// Package faultfs is a vfs.FS over the real disk that can be slow, stall, fill
// up and lose power.
package faultfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Condition is the state of the disk. The zero value is a healthy disk.
type Condition struct {
	// Delay is added to each sync.
	Delay time.Duration
	// Stalled blocks every write, sync and directory change.
	Stalled bool
	// Full fails writes and file creation with ENOSPC.
	Full bool
}

// FS applies each change to the real disk at once, and remembers how to undo
// it until it is synced. MkdirAll and RemoveAll count as durable at once.
type FS struct {
	vfs.FS
	scratchDirectory string
	changeCount      atomic.Uint64

	// mutex is held during each change, but not during a sync.
	mutex      sync.Mutex
	changed    *sync.Cond
	condition  Condition
	poweredOff bool
	// sequence orders undo records against the start of a sync.
	sequence uint64
	inodes   []*inode
	entries  []entryChange
}

// entryChange is an unsynced change to what a path names.
type entryChange struct {
	sequence uint64
	path     string
	// backup is a hard link to the file that path named before, or empty.
	backup string
}

// New returns a healthy disk. scratchDirectory is private to it, and is on the
// same file system as the files that it will hold.
func New(scratchDirectory string) (*FS, error) {
	if err := errors.Join(os.RemoveAll(scratchDirectory), os.MkdirAll(scratchDirectory, 0o700)); err != nil {
		return nil, err
	}
	result := &FS{FS: vfs.Default, scratchDirectory: scratchDirectory}
	result.changed = sync.NewCond(&result.mutex)
	return result, nil
}

// SetCondition replaces the disk's condition.
func (f *FS) SetCondition(condition Condition) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.condition = condition
	f.changed.Broadcast()
}

// ChangeCount returns the number of writes, syncs and directory changes that were attempted.
func (f *FS) ChangeCount() uint64 { return f.changeCount.Load() }

// PowerOff undoes every unsynced change, except for a torn half of each file's
// first unsynced append, and blocks every later change forever. The caller
// then kills the process.
func (f *FS) PowerOff() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.poweredOff = true
	var err error
	for _, inode := range f.inodes {
		err = errors.Join(err, inode.rollBack())
	}
	for _, change := range slices.Backward(f.entries) {
		undoError := os.Remove(change.path)
		if change.backup != "" {
			undoError = os.Rename(change.backup, change.path)
		}
		if !errors.Is(undoError, fs.ErrNotExist) {
			err = errors.Join(err, undoError)
		}
	}
	f.inodes, f.entries = nil, nil
	return err
}

// applyChange runs change under mutex once the disk accepts it.
func (f *FS) applyChange(needsSpace bool, change func() error) error {
	f.changeCount.Add(1)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for f.poweredOff || f.condition.Stalled {
		f.changed.Wait()
	}
	if needsSpace && f.condition.Full {
		return syscall.ENOSPC
	}
	f.sequence++
	return change()
}

// changeEntries runs change after recording what each of paths names.
func (f *FS) changeEntries(needsSpace bool, change func() error, paths ...string) error {
	return f.applyChange(needsSpace, func() error {
		for index, path := range paths {
			backup := filepath.Join(f.scratchDirectory, strconv.FormatUint(f.sequence, 10)+"-"+strconv.Itoa(index))
			if info, err := os.Lstat(path); err != nil {
				backup = ""
			} else if info.IsDir() {
				return change()
			} else if err := os.Link(path, backup); err != nil {
				return err
			}
			f.entries = append(f.entries, entryChange{f.sequence, filepath.Clean(path), backup})
		}
		return change()
	})
}

// commitEntries forgets the changes in directory up to sequence.
func (f *FS) commitEntries(directory string, sequence uint64) {
	f.entries = slices.DeleteFunc(f.entries, func(change entryChange) bool {
		committed := change.sequence <= sequence && filepath.Dir(change.path) == directory
		if committed && change.backup != "" {
			_ = os.Remove(change.backup)
		}
		return committed
	})
}

func (f *FS) openForWrite(name string, open func() (vfs.File, error), changedPaths ...string) (vfs.File, error) {
	var result vfs.File
	err := f.changeEntries(len(changedPaths) > 0, func() error {
		opened, err := open()
		if err != nil {
			return err
		}
		inode, err := f.trackInode(name)
		if err != nil {
			return errors.Join(err, opened.Close())
		}
		result = &file{File: opened, fs: f, inode: inode}
		return nil
	}, changedPaths...)
	return result, err
}

// Create implements vfs.FS.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForWrite(name, func() (vfs.File, error) { return f.FS.Create(name, category) }, name)
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	open := func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) }
	if _, err := os.Lstat(name); err == nil {
		return f.openForWrite(name, open)
	}
	return f.openForWrite(name, open, name)
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForWrite(newName, func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) }, oldName, newName)
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) {
	opened, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &file{File: opened, fs: f, directory: filepath.Clean(name)}, nil
}

// Link implements vfs.FS.
func (f *FS) Link(oldName, newName string) error {
	return f.changeEntries(true, func() error { return f.FS.Link(oldName, newName) }, newName)
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldName, newName string) error {
	return f.changeEntries(false, func() error { return f.FS.Rename(oldName, newName) }, oldName, newName)
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error {
	return f.changeEntries(false, func() error { return f.FS.Remove(name) }, name)
}

// RemoveAll implements vfs.FS.
func (f *FS) RemoveAll(name string) error {
	return f.applyChange(false, func() error { return f.FS.RemoveAll(name) })
}

// MkdirAll implements vfs.FS.
func (f *FS) MkdirAll(directory string, permissions os.FileMode) error {
	return f.applyChange(false, func() error { return f.FS.MkdirAll(directory, permissions) })
}

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }
