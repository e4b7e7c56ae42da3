//go:build unix

package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const lockPollInterval = 5 * time.Millisecond

// overwritableFile is the part of os.File that an overwrite uses.
type overwritableFile interface {
	io.WriterAt
	Sync() error
	Truncate(size int64) error
}

// isRenameImpossible reports whether err means that the destination is a mount point, or its directory is not writable.
func isRenameImpossible(err error) bool {
	return errors.Is(err, unix.EBUSY) || errors.Is(err, unix.EXDEV) || errors.Is(err, unix.EROFS) || errors.Is(err, fs.ErrPermission)
}

// checkOverwritable returns nil if overwrite may open the file at path.
func checkOverwritable(path string) error { return unix.Access(path, unix.R_OK|unix.W_OK) }

// overwrite replaces the content of the existing file at path, and keeps its inode.
func overwrite(path string, content []byte, mode fs.FileMode) error {
	destination, err := resolveLinks(path)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(destination, os.O_RDWR|unix.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := lockFile(file); err != nil {
		return err
	}
	if info, err := file.Stat(); err != nil {
		return err
	} else if info.Sys().(*syscall.Stat_t).Nlink == 0 {
		return errors.New("the mounted file was deleted or replaced at its source; mount it again")
	}
	stored, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	// Only the owner can change the mode, and the operator may have chosen another owner.
	_ = copyAccess(file, destination, mode)
	return overwriteContent(file, stored, content)
}

// lockFile excludes other writers until file is closed.
func lockFile(file *os.File) error {
	for deadline := time.Now().Add(inUseTimeout); ; time.Sleep(lockPollInterval) {
		err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if err == nil {
			return nil
		} else if !errors.Is(err, unix.EWOULDBLOCK) || time.Now().After(deadline) {
			return fmt.Errorf("lock: %w", err)
		}
	}
}

// overwriteContent changes file from stored to content. After each step, recoverContent yields the old or the new content.
func overwriteContent(file overwritableFile, stored, content []byte) error {
	old := recoverContent(stored)
	if len(old) != len(stored) {
		if err := applyRecord(file, old); err != nil {
			return err
		}
	}
	markerEnd := len(old) + len(endMarker)
	err := writeAndSync(file, []byte(endMarker), len(old))
	if err == nil {
		err = writeAndSync(file, encodeRecord(markerEnd, content), markerEnd)
	}
	if err != nil {
		return errors.Join(err, file.Truncate(int64(len(old))))
	}
	return applyRecord(file, content)
}

func applyRecord(file overwritableFile, content []byte) error {
	if err := writeAndSync(file, content, 0); err != nil {
		return err
	}
	if err := file.Truncate(int64(len(content))); err != nil {
		return err
	}
	return file.Sync()
}

func writeAndSync(file overwritableFile, content []byte, offset int) error {
	if _, err := file.WriteAt(content, int64(offset)); err != nil {
		return err
	}
	return file.Sync()
}
