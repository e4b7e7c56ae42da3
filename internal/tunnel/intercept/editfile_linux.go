package intercept

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// busyFileTimeout bounds the wait for other processes to close a file.
	busyFileTimeout      = time.Second
	busyFilePollInterval = 10 * time.Millisecond
)

var errFileBusy = errors.New("another process has the file open")

// editFile overwrites the file instead of replacing it, because in a container or a network
// namespace it is a mount point. It never leaves the file empty, and keeps its owner and links.
// It returns errFileBusy if another process keeps the file open for writing, because their texts would mix.
func editFile(path string, edit func(string) string) error {
	for deadline := time.Now().Add(busyFileTimeout); ; time.Sleep(busyFilePollInterval) {
		content, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		if edit(string(content)) == string(content) {
			return nil
		}
		// The last attempt tolerates a reader that never closes the file.
		isLastAttempt := time.Now().After(deadline)
		if !hasWriter(path) {
			if err := overwriteFile(path, edit, !isLastAttempt); !errors.Is(err, errFileBusy) {
				return err
			}
		}
		if isLastAttempt {
			return fmt.Errorf("edit path=%s: %w", path, errFileBusy)
		}
	}
}

func hasWriter(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	defer setLease(file, unix.F_UNLCK)
	return setLease(file, unix.F_RDLCK)
}

// setLease reports whether another descriptor prevents the lease. See fcntl(2). A file system without leases reports no conflict.
func setLease(file *os.File, leaseType int) (hasConflict bool) {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, leaseType)
	return errors.Is(err, unix.EAGAIN)
}

// overwriteFile makes other processes wait in open(2) meanwhile. If one has the file open already, mustBeExclusive makes it return errFileBusy.
func overwriteFile(path string, edit func(string) string, mustBeExclusive bool) error {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	// The lock orders a guard, a restarted tunnel and the tunnels of other interfaces.
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	if setLease(file, unix.F_WRLCK) && mustBeExclusive {
		return errFileBusy
	}
	err = replaceContent(file, edit)
	setLease(file, unix.F_UNLCK)
	// A power loss must not leave the old length with the new text.
	return errors.Join(err, file.Sync())
}

func replaceContent(file *os.File, edit func(string) string) error {
	content, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	edited := edit(string(content))
	// The file grows first, so that a full disk fails before any text is overwritten.
	if _, err := file.WriteAt([]byte(strings.Repeat("\n", max(0, len(edited)-len(content)))), int64(len(content))); err != nil {
		return err
	}
	// Until the truncation, readers see empty lines instead of the rest of the old text.
	padding := strings.Repeat("\n", max(0, len(content)-len(edited)))
	if _, err := file.WriteAt([]byte(edited+padding), 0); err != nil {
		return err
	}
	return file.Truncate(int64(len(edited)))
}
