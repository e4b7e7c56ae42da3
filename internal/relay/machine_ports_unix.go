//go:build unix

package relay

import (
	"os"
	"syscall"
)

// openWithoutBlocking keeps a FIFO or a lease of another user from blocking an open.
const openWithoutBlocking = syscall.O_NONBLOCK

func getOwnerID(info os.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }

func hasOtherLinks(info os.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink > 1 }

func allowEveryUser(file *os.File) error { return file.Chmod(0o666) }
