package audit

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// reserveSpace allocates size bytes at offset without extending file, so that a full disk refuses
// a write whole. It returns nil on a file system that cannot preallocate.
func reserveSpace(file *os.File, offset, size int64) error {
	err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, size)
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		return &os.PathError{Op: "fallocate", Path: file.Name(), Err: err}
	}
	return nil
}
