package intercept

import (
	"container/list"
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
// a name's first choice is its hash, assignments are saved, and the least recently used
// one is dropped only when the table is full.
type nameTable struct {
	addressRange netip.Prefix
	logger       *slog.Logger

	// mutex guards the fields below. No other lock is taken under it.
	mutex sync.Mutex
	// path is "" if assignments are not saved.
	path string
	// lineCount counts the file's assignments, including those that were dropped. 0 means that it must be rewritten.
	lineCount int
	byName    map[string]*list.Element
	byAddress map[netip.Addr]*list.Element
	// byUse holds each assignment, the least recently used first.
	byUse list.List
}

type assignment struct {
	ip   netip.Addr
	name string
}

func (a assignment) String() string { return a.ip.String() + " " + a.name + "\n" }

// loadNameTable starts empty if the file is missing or unreadable.
func loadNameTable(addressRange netip.Prefix, path string, logger *slog.Logger) *nameTable {
	table := &nameTable{
		addressRange: addressRange, logger: logger, path: path,
		byName: map[string]*list.Element{}, byAddress: map[netip.Addr]*list.Element{},
	}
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
			table.insert(assignment{ip, name})
		}
	}
	return table
}

func (t *nameTable) countAddresses() uint32 { return 1 << (32 - t.addressRange.Bits()) }

// AssignAddress returns the address of a folded name.
func (t *nameTable) AssignAddress(name string) netip.Addr {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if element := t.byName[name]; element != nil {
		return t.markUsed(element).ip
	}
	digest := sha256.Sum256([]byte(name))
	base := binary.BigEndian.Uint32(t.addressRange.Addr().AsSlice())
	for offset := binary.BigEndian.Uint32(digest[:]); ; offset++ {
		offset %= t.countAddresses()
		var octets [4]byte
		binary.BigEndian.PutUint32(octets[:], base+offset)
		// Some old devices take x.x.x.0 and x.x.x.255 for broadcast addresses.
		isUsable := offset >= reservedAddressCount && octets[3] != 0 && octets[3] != 255
		if added := (assignment{netip.AddrFrom4(octets), name}); isUsable && t.byAddress[added.ip] == nil {
			t.insert(added)
			t.save(added)
			return added.ip
		}
	}
}

// FindName returns "" if ip is not assigned.
func (t *nameTable) FindName(ip netip.Addr) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if element := t.byAddress[ip]; element != nil {
		return t.markUsed(element).name
	}
	return ""
}

func (t *nameTable) markUsed(element *list.Element) assignment {
	t.byUse.MoveToBack(element)
	return element.Value.(assignment)
}

// insert keeps the range at most half full, so that probing is short.
func (t *nameTable) insert(added assignment) {
	t.remove(t.byName[added.name])
	t.remove(t.byAddress[added.ip])
	if t.byUse.Len() >= min(maxNames, int(t.countAddresses()/2)) {
		t.remove(t.byUse.Front())
	}
	element := t.byUse.PushBack(added)
	t.byName[added.name] = element
	t.byAddress[added.ip] = element
}

func (t *nameTable) remove(element *list.Element) {
	if element != nil {
		removed := t.byUse.Remove(element).(assignment)
		delete(t.byName, removed.name)
		delete(t.byAddress, removed.ip)
	}
}

// save appends added, or rewrites the file if that is due. After a failure the table is no longer saved.
func (t *nameTable) save(added assignment) {
	if t.path == "" {
		return
	}
	var err error
	if t.lineCount == 0 || t.lineCount >= 2*maxNames {
		err = t.rewriteFile()
	} else {
		err = t.appendToFile(added)
	}
	if err != nil {
		t.logger.Warn("the addresses of names are not saved, so a restart may change them", "path", t.path, "error", err)
		t.path = ""
	}
}

func (t *nameTable) rewriteFile() error {
	content := []byte(namesFileHeader)
	for element := t.byUse.Front(); element != nil; element = element.Next() {
		content = append(content, element.Value.(assignment).String()...)
	}
	t.lineCount = t.byUse.Len()
	return atomicfile.Write(t.path, content, atomicfile.Private)
}

func (t *nameTable) appendToFile(added assignment) error {
	file, err := os.OpenFile(t.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	t.lineCount++
	_, err = file.WriteString(added.String())
	return errors.Join(err, file.Close())
}
