//go:build !unix

package atomicfile

import (
	"io/fs"
	"os"
)

// On Windows a new file inherits its directory's access control list, and a directory cannot be synced.

func copyAccess(*os.File, string, fs.FileMode) error { return nil }

func checkLinkOwners([]fs.FileInfo, string) error { return nil }

func syncDirectory(string) error { return nil }
