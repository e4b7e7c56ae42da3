package relay

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"time"
)

// machinePortsReopenInterval bounds how long a process uses a table that a cleaner of temporary files has removed.
const machinePortsReopenInterval = time.Second

// machinePorts is a table that all hosts of a machine share. It gives each local UDP port to one PortFile at a time, which in turn gives
// it to one caller. Its records are those of a PortFile, with an owner for the caller. It is safe for concurrent use.
type machinePorts struct {
	path string
	// mutex guards the fields below, and is a leaf. file is nil before the first claim and after a failure to open it.
	mutex    sync.Mutex
	file     *os.File
	openedAt time.Time
}

// locateMachinePorts returns a path that every user can create. The 1 is the format's version.
func locateMachinePorts() (path string) {
	const name = "holdfast-ports-1"
	switch runtime.GOOS {
	case "linux":
		// Each network namespace has its own ports. systemd's PrivateTmp leaves this directory shared.
		namespace, _ := os.Readlink("/proc/self/ns/net")
		return "/dev/shm/" + name + "-" + strings.Trim(namespace, "net:[]")
	case "windows":
		return filepath.Join(os.Getenv("ProgramData"), name)
	}
	return "/tmp/" + name
}

// claimPort records or extends a lease of owner, unless another owner has the port. The caller has bound the port, so no other process writes its record.
func (m *machinePorts) claimPort(owner uint64, port uint16, server netip.AddrPort) (isClaimed bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.file == nil || time.Since(m.openedAt) >= machinePortsReopenInterval {
		// A nil file returns an error.
		_ = m.file.Close()
		if m.file, err = m.openFile(); err != nil {
			return false, err
		}
		m.openedAt = time.Now()
	}
	offset, now := locatePortRecord(port, server), time.Now()
	held, err := readPortRecord(m.file, offset)
	if err != nil || held.isLive(now) && held.CallerHash != owner {
		return false, err
	}
	return true, writePortRecord(m.file, offset, newPortRecord(owner, 0, now))
}

// openFile refuses a link, which another user may have put in the directory.
func (m *machinePorts) openFile() (*os.File, error) {
	const everyUser = 0o666
	path := m.path
	listed, err := os.Lstat(path)
	if errors.Is(err, os.ErrNotExist) {
		if created, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, everyUser); err == nil {
			// The umask has removed permissions. After a failure, the other users' hosts warn.
			_ = created.Chmod(everyUser)
			return created, nil
		}
		listed, err = os.Lstat(path)
	}
	if err != nil {
		return nil, err
	}
	if !listed.Mode().IsRegular() || hasOtherLinks(listed) {
		return nil, fmt.Errorf("path=%s has mode=%s, expected a regular file with no other hard link", path, listed.Mode())
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	if opened, err := file.Stat(); err != nil || !os.SameFile(listed, opened) {
		return nil, errors.Join(fmt.Errorf("path=%s was replaced while it was opened", path), err, file.Close())
	}
	return file, nil
}
