//go:build !unix

package atomicfile

import (
	"errors"
	"io/fs"
)

// Windows mounts only directories.

func isRenameImpossible(error) bool { return false }

func checkOverwritable(string) error { return errors.ErrUnsupported }

func overwrite(string, []byte, fs.FileMode) error { return errors.ErrUnsupported }
