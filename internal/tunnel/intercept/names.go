package intercept

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"strings"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/atomicfile"
	"github.com/wirrin-logistics/holdfast/internal/fairtable"
)

const (
	namesFileHeader = "holdfast names 1\n"
	// maxNames bounds the table, because a wildcard matches any number of names.
	maxNames = 65536
	// reservedAddressCount covers the start of the range, which holds the device and the DNS server.
	reservedAddressCount = 4
)

// nameTable gives each name an address in a range. It is safe for concurrent use.
//
// Programs keep an address long after its TTL, so it must not come to mean another name:
// a name's first choice is its hash, assignments are saved, and one is dropped only when
// the table is full: the idlest of the client that has caused the most.
type nameTable struct {
	addressRange netip.Prefix
	logger       *slog.Logger

	// mutex guards the fields below. No other lock is taken under it.
	mutex sync.Mutex
	// path is "" if assignments are not saved.
	path string
	// lineCount counts the file's assignments, including those that were dropped. 0 means that it must be rewritten.
	lineCount int
	// isUnsaved is set while the last write has failed.
	isUnsaved bool
	// byName charges saved and reserved names to the zero address.
	byName    *fairtable.Table[netip.Addr, string, assignment]
	byAddress map[netip.Addr]string
}

type assignment struct {
	ip   netip.Addr
	name string
}

func (a assignment) String() string { return a.ip.String() + " " + a.name + "\n" }

// loadNameTable starts empty if the file is missing or unreadable.
func loadNameTable(addressRange netip.Prefix, path string, logger *slog.Logger) *nameTable {
	table := &nameTable{addressRange: addressRange, logger: logger, path: path, byAddress: map[netip.Addr]string{}}
	table.byName = fairtable.New[netip.Addr, string, assignment](table.getLimit())
	content, err := os.ReadFile(path)
	lines, hasHeader := strings.CutPrefix(string(content), namesFileHeader)
	if err == nil && !hasHeader {
		err = fmt.Errorf("the first line is not %q", namesFileHeader)
	}
	if err != nil {
		if !errors.Is(err, os.ErrNotExist) {
			logger.Warn("ignoring the saved addresses of names", "path", path, "error", err)
		}
		return table
	}
	for line := range strings.Lines(lines) {
		line, isComplete := strings.CutSuffix(line, "\n")
		addressText, name, _ := strings.Cut(line, " ")
		if ip, err := netip.ParseAddr(addressText); err == nil && isComplete && name != "" && addressRange.Contains(ip) {
			table.insert(netip.Addr{}, assignment{ip, name})
		}
	}
	return table
}

func (t *nameTable) countAddresses() uint32 { return 1 << (32 - t.addressRange.Bits()) }

// getLimit keeps the range at most half full, so that probing is short.
func (t *nameTable) getLimit() int { return min(maxNames, int(t.countAddresses()/2)) }

// AssignAddress returns the address of a folded name that client has asked for.
func (t *nameTable) AssignAddress(client netip.Addr, name string) netip.Addr {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if existing, found := t.byName.Get(name); found {
		t.byName.Touch(name)
		return existing.ip
	}
	added := t.chooseAddress(name)
	t.insert(client, added)
	t.save([]assignment{added})
	return added.ip
}

// Reserve assigns addresses to folded names before any query, while the table has room.
// A standby gateway then knows the addresses that the active one has given out.
func (t *nameTable) Reserve(names []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var added []assignment
	for _, name := range names {
		if _, found := t.byName.Get(name); !found && t.byName.Len() < t.getLimit() {
			added = append(added, t.chooseAddress(name))
			t.insert(netip.Addr{}, added[len(added)-1])
		}
	}
	t.save(added)
}

func (t *nameTable) chooseAddress(name string) assignment {
	digest := sha256.Sum256([]byte(name))
	base := binary.BigEndian.Uint32(t.addressRange.Addr().AsSlice())
	for offset := binary.BigEndian.Uint32(digest[:]); ; offset++ {
		offset %= t.countAddresses()
		var octets [4]byte
		binary.BigEndian.PutUint32(octets[:], base+offset)
		// Some old devices take x.x.x.0 and x.x.x.255 for broadcast addresses.
		isUsable := offset >= reservedAddressCount && octets[3] != 0 && octets[3] != 255
		if ip := netip.AddrFrom4(octets); isUsable && t.byAddress[ip] == "" {
			return assignment{ip, name}
		}
	}
}

// FindName returns "" if ip is not assigned.
func (t *nameTable) FindName(ip netip.Addr) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	name := t.byAddress[ip]
	t.byName.Touch(name)
	return name
}

// HasName reports whether a folded name has an address.
func (t *nameTable) HasName(name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, found := t.byName.Get(name)
	return found
}

func (t *nameTable) insert(client netip.Addr, added assignment) {
	if replaced, found := t.byName.Get(added.name); found {
		delete(t.byAddress, replaced.ip)
	}
	t.byName.Remove(t.byAddress[added.ip])
	if evicted, didEvict := t.byName.Add(client, added.name, added); didEvict {
		delete(t.byAddress, evicted.ip)
	}
	t.byAddress[added.ip] = added.name
}

// save appends added, or rewrites the file if that is due. After a failure the next call rewrites it.
func (t *nameTable) save(added []assignment) {
	if t.path == "" || len(added) == 0 {
		return
	}
	var err error
	if t.lineCount == 0 || t.lineCount >= 2*maxNames {
		err = t.rewriteFile()
	} else {
		err = t.appendToFile(added)
	}
	if err != nil {
		t.lineCount = 0
		if !t.isUnsaved {
			t.logger.Warn("the addresses of names are not saved, so a restart may change them", "path", t.path, "error", err)
		}
	}
	t.isUnsaved = err != nil
}

func (t *nameTable) rewriteFile() error {
	content := []byte(namesFileHeader)
	for _, entry := range t.byName.All() {
		content = append(content, entry.String()...)
	}
	t.lineCount = t.byName.Len()
	return atomicfile.Write(t.path, content, atomicfile.Private)
}

func (t *nameTable) appendToFile(added []assignment) error {
	file, err := os.OpenFile(t.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	var lines []byte
	for _, entry := range added {
		lines = append(lines, entry.String()...)
	}
	t.lineCount += len(added)
	_, err = file.Write(lines)
	return errors.Join(err, file.Close())
}
