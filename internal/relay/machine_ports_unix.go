//go:build unix

package relay

import (
	"os"
	"syscall"
)

func hasOtherLinks(info os.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink > 1 }

func allowEveryUser(file *os.File) error { return file.Chmod(0o666) }
