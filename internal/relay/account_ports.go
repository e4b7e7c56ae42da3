package relay

import (
	"crypto/rand"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"time"
)

const (
	// These bound the descriptors that other users can make a host keep. The second spares the tables of this account and of root.
	maxTablesPerAccount = 4
	maxAccountTables    = 64
	accountTableMode    = 0o644
)

// accountPorts holds a copy of the machine's leases that no user can clear, as any can the shared table. Each account
// writes its own file, and reads those of the others. A random suffix keeps another user from taking a file's name first.
type accountPorts struct {
	// own is nil if it cannot be created. tables includes it.
	own    *os.File
	tables []*os.File
}

// openAccountPorts returns the tables beside sharedPath, also after an error. It returns none on a system without user IDs.
func openAccountPorts(sharedPath string) (ports accountPorts, err error) {
	ownID := os.Geteuid()
	if ownID < 0 {
		return ports, nil
	}
	paths, _ := filepath.Glob(sharedPath + ".*")
	tableCounts := map[int]int{}
	for _, path := range paths {
		listed, err := os.Lstat(path)
		if err != nil || listed.Mode() != accountTableMode {
			continue
		}
		accountID, flags := getOwnerID(listed), os.O_RDONLY
		isTrusted := accountID == ownID || accountID == 0
		if tableCounts[accountID] == maxTablesPerAccount || !isTrusted && len(ports.tables) >= maxAccountTables {
			continue
		}
		if ports.own == nil && accountID == ownID && !hasOtherLinks(listed) {
			flags = os.O_RDWR
		}
		if table, err := openListedFile(path, listed, flags); err == nil {
			tableCounts[accountID]++
			if ports.tables = append(ports.tables, table); flags == os.O_RDWR {
				ports.own = table
			}
		}
	}
	if ports.own != nil {
		return ports, nil
	}
	if ports.own, err = os.OpenFile(sharedPath+"."+rand.Text(), os.O_RDWR|os.O_CREATE|os.O_EXCL, accountTableMode); err != nil {
		return ports, err
	}
	ports.tables = append(ports.tables, ports.own)
	// The umask may have removed permissions.
	return ports, ports.own.Chmod(accountTableMode)
}

func (a *accountPorts) hasOtherOwner(owner uint64, port uint16, server netip.AddrPort) bool {
	offset, now := locatePortRecord(port, server), time.Now()
	for _, table := range a.tables {
		if held, err := readPortRecord(table, offset); err == nil && held.isLive(now) && held.CallerHash != owner {
			return true
		}
	}
	return false
}

func (a *accountPorts) recordLease(owner uint64, port uint16, server netip.AddrPort) error {
	if a.own == nil {
		return nil
	}
	return writePortRecord(a.own, locatePortRecord(port, server), newPortRecord(owner, 0, time.Now()))
}

func (a *accountPorts) close() (err error) {
	for _, table := range a.tables {
		err = errors.Join(err, table.Close())
	}
	return err
}
