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

var errMachinePortsDenied = errors.New("another account's table of UDP ports denies it access, so any port may still receive another identity's replies")

// machinePorts is a table that all hosts of a machine share. It gives each local UDP port to one PortFile at a time, which in turn gives
// it to one caller. Its records are those of a PortFile, with an owner for the caller. It is safe for concurrent use.
type machinePorts struct {
	path string
	// namespace is nil where the system has none.
	namespace *namespacePorts
	// mutex guards the fields below, and is a leaf. file is nil before the first claim and after a failure to open it.
	mutex    sync.Mutex
	file     *os.File
	openedAt time.Time
	// accounts was opened at openedAt, with accountsError.
	accounts      accountPorts
	accountsError error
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
// A table that is unusable knows of no owner, unless refusesEveryPort accepts its error.
func (m *machinePorts) claimPort(owner uint64, port uint16, server netip.AddrPort) (isClaimed bool, err error) {
	isInFile, fileError := m.claimInFile(owner, port, server)
	if !isInFile && fileError == nil || m.refusesEveryPort(fileError) {
		return false, fileError
	}
	isInNamespace, namespaceError := m.namespace.claimPort(owner, port, server)
	return isInNamespace || namespaceError != nil, errors.Join(fileError, namespaceError)
}

// refusesEveryPort reports whether err hides another host's leases, of which no namespace has a copy.
func (m *machinePorts) refusesEveryPort(err error) bool {
	return m.namespace == nil && errors.Is(err, errMachinePortsDenied)
}

// claimInFile returns false and no error exactly if a table names another owner.
func (m *machinePorts) claimInFile(owner uint64, port uint16, server netip.AddrPort) (isClaimed bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.openedAt) >= machinePortsReopenInterval {
		// A nil file returns an error.
		_, _ = m.file.Close(), m.accounts.close()
		m.accounts, m.accountsError = openAccountPorts(m.path)
		m.file, m.openedAt = nil, time.Now()
	}
	if m.accounts.hasOtherOwner(owner, port, server) {
		return false, nil
	}
	if m.file == nil {
		m.file, err = m.openFile()
	}
	if err == nil {
		if isClaimed, err = claimSharedRecord(m.file, owner, port, server); !isClaimed && err == nil {
			return false, nil
		}
	}
	return isClaimed, errors.Join(err, m.accountsError, m.accounts.recordLease(owner, port, server))
}

func claimSharedRecord(table *os.File, owner uint64, port uint16, server netip.AddrPort) (isClaimed bool, err error) {
	offset, now := locatePortRecord(port, server), time.Now()
	held, err := readPortRecord(table, offset)
	if err != nil || held.isLive(now) && held.CallerHash != owner {
		return false, err
	}
	return true, writePortRecord(table, offset, newPortRecord(owner, 0, now))
}

// openFile refuses a link, which another user may have put in the directory.
func (m *machinePorts) openFile() (*os.File, error) {
	path := m.path
	listed, err := os.Lstat(path)
	if errors.Is(err, os.ErrNotExist) {
		if created, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
			// After a failure, the other users' hosts get errMachinePortsDenied.
			_ = allowEveryUser(created)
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
	file, err := openListedFile(path, listed, os.O_RDWR)
	if errors.Is(err, os.ErrPermission) {
		return nil, fmt.Errorf("%w: %w", errMachinePortsDenied, err)
	}
	return file, err
}

// openListedFile fails unless path is still the file that listed describes.
func openListedFile(path string, listed os.FileInfo, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, flags|openWithoutBlocking, 0)
	if err != nil {
		return nil, err
	}
	if opened, err := file.Stat(); err != nil || !os.SameFile(listed, opened) {
		return nil, errors.Join(fmt.Errorf("path=%s was replaced while it was opened", path), err, file.Close())
	}
	return file, nil
}
