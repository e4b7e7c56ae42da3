// Package names gives each covered name an address in a range.
//
// Invariant: an address never comes to mean another name, because programs keep it long after its TTL.
// So each address has one allocator, and the table only grows. An entry is written to two files before anybody
// learns it. The gateways of one LAN allocate from disjoint blocks and copy each other's entries, so an entry
// that a gateway has missed causes a refusal. See journal/gateway-names.md.
package names

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
)

const (
	// refusedPrefix starts the name of an address that means no name. No service can cover such a name.
	refusedPrefix = "?"
	// conflictName marks an address that two tables gave to different names before they were joined.
	conflictName = refusedPrefix + "?"
	// maxStartDelay bounds how long a new name waits for the first attempt to reach the other gateways.
	maxStartDelay = 3 * time.Second
)

// ErrNoAddress means that a name has no address, and cannot get one now.
var ErrNoAddress = errors.New("the name gets no address")

// Options configures a Table.
type Options struct {
	// Range is an IPv4 subnet of at least 256 addresses.
	Range netip.Prefix
	// Path is the first of the table's two files. If it is empty, nothing is saved.
	Path string
	// Group is the zero value for a tunnel that shares its range with no other.
	Group Group
	// HasRunBefore is set if other files show an earlier run, so that a missing table was lost.
	HasRunBefore bool
	Logger       *slog.Logger
}

type entry struct {
	ip   netip.Addr
	name string
	// client is charged for the entry. It is invalid for a listed name, and for another gateway's entry.
	client netip.Addr
}

func (e entry) isRefused() bool { return strings.HasPrefix(e.name, refusedPrefix) }

// Table is safe for concurrent use.
type Table struct {
	options Options
	// block holds the addresses that this table allocates. It is its part of blockGroup, which is options.Group, or without one the last that it has joined.
	block      block
	blockGroup Group
	// started is closed once each other gateway has been tried.
	started        chan struct{}
	refusalWarning rate.Sometimes
	peerMonitor    pki.PeerMonitor

	// fileMutex guards files. It precedes mutex.
	fileMutex sync.Mutex
	files     []*tableFile

	// mutex guards the fields below. It is a leaf, and is never held during I/O, because the reader of packets takes it.
	mutex sync.Mutex
	// entries only grows. Save has handled the first savedCount, and closes and replaces saved when that rises.
	entries    []entry
	savedCount int
	saved      chan struct{}
	byAddress  map[netip.Addr]string
	// byName holds the index in entries of the address with which a name is answered.
	byName map[string]int
	// usedCount counts the addresses of block in byAddress.
	usedCount     int
	countByClient map[netip.Addr]int
	// listed holds the names of the last Reserve, which is listedOrder.
	listed      map[string]bool
	listedOrder []string
	membership  membership
}

// Open reads the saved entries. It needs only one of the two files.
func Open(options Options) *Table {
	t := &Table{
		options: options, block: options.Group.selectBlock(options.Range), blockGroup: options.Group,
		started: make(chan struct{}), saved: make(chan struct{}), refusalWarning: rate.Sometimes{Interval: time.Minute},
		byAddress: map[netip.Addr]string{}, byName: map[string]int{}, countByClient: map[netip.Addr]int{},
	}
	hasJoined := t.loadFiles()
	t.savedCount = len(t.entries)
	t.membership = newMembership(options.Group, hasJoined, len(t.entries) == 0 && !options.HasRunBefore)
	if t.membership.hasTriedAll() {
		close(t.started)
	}
	return t
}

// FindName returns "" if ip is unknown or refused.
func (t *Table) FindName(ip netip.Addr) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found := (entry{name: t.byAddress[ip]}); !found.isRefused() {
		return found.name
	}
	return ""
}

// HasName reports whether a folded name has an address.
func (t *Table) HasName(name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, found := t.byName[name]
	return found
}

// AssignAddress returns the address of a folded name that client has asked for, or ErrNoAddress.
// It waits for the disk only if the entry is new.
func (t *Table) AssignAddress(client netip.Addr, name string) (netip.Addr, error) {
	if !t.HasName(name) {
		select {
		case <-t.started:
		case <-time.After(maxStartDelay):
		}
	}
	ip, isSaved, err := t.findOrAllocate(client, name)
	if err != nil {
		t.refusalWarning.Do(func() { t.options.Logger.Warn("refusing a lookup", "name", name, "client", client, "error", err) })
	} else if !isSaved {
		t.Save()
	}
	return ip, err
}

func (t *Table) findOrAllocate(client netip.Addr, name string) (ip netip.Addr, isSaved bool, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index, found := t.byName[name]; found {
		return t.entries[index].ip, index < t.savedCount, nil
	}
	if err := t.checkAllocation(client, name); err != nil {
		return netip.Addr{}, false, fmt.Errorf("%w: %w", ErrNoAddress, err)
	}
	added := entry{ip: t.block.probe(name, 0, t.isFree), name: name}
	if !t.listed[name] {
		added.client = client
	}
	t.add(added)
	return added.ip, false, nil
}

// checkAllocation keeps the last eighth of the block for listed names. Of the rest, a client gets two thirds
// of what the other clients have left.
func (t *Table) checkAllocation(client netip.Addr, name string) error {
	if err := t.membership.checkJoined(); err != nil {
		return err
	}
	if (entry{name: name}).isRefused() {
		return fmt.Errorf("it starts with %q", refusedPrefix)
	}
	freeCount, clientCount := t.block.capacity-t.usedCount, 0
	if !t.listed[name] {
		freeCount, clientCount = freeCount-t.block.capacity/8, t.countByClient[client]
	}
	switch {
	case freeCount <= 0:
		return fmt.Errorf("range=%s is full with name_count=%d: choose another --range", t.options.Range, t.usedCount)
	case clientCount >= 2*freeCount:
		return fmt.Errorf("the client has used its share of range=%s with name_count=%d: choose another --range",
			t.options.Range, clientCount)
	}
	return nil
}

// Reserve gives an address before any query to the folded names that services list, until the block is half full.
// It does not call Save.
func (t *Table) Reserve(names []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.listed, t.listedOrder = map[string]bool{}, names
	for _, name := range names {
		t.listed[name] = true
	}
	t.reserveListed()
}

func (t *Table) reserveListed() {
	canReserve := func() bool { return t.membership.checkJoined() == nil && t.usedCount < t.block.capacity/2 }
	if !canReserve() {
		return
	}
	// Lone tunnels with the same services agree on these addresses, whatever the order in which the names were listed.
	if t.options.Group.IsEmpty() {
		planned := t.block.planAddresses(t.listedOrder)
		for _, name := range t.listedOrder {
			if ip, isPlanned := planned[name]; isPlanned && t.isFree(ip) && canReserve() {
				t.add(entry{ip: ip, name: name})
			}
		}
	}
	for _, name := range t.listedOrder {
		if _, found := t.byName[name]; !found && canReserve() {
			t.add(entry{ip: t.block.probe(name, 0, t.isFree), name: name})
		}
	}
}

func (t *Table) isFree(ip netip.Addr) bool { return t.byAddress[ip] == "" }

// add takes an entry for a free address, or one that refuses a used address. An entry outside the range
// is only kept, for a later run with its range.
func (t *Table) add(added entry) {
	previous := t.byAddress[added.ip]
	if index, found := t.byName[previous]; found && t.entries[index].ip == added.ip {
		delete(t.byName, previous)
	}
	if previous == "" && t.block.contains(added.ip) {
		t.usedCount++
		if added.client.IsValid() {
			t.countByClient[added.client]++
		}
	}
	if !added.isRefused() && isUsable(t.options.Range, added.ip) {
		t.byName[added.name] = len(t.entries)
	}
	t.byAddress[added.ip] = added.name
	t.entries = append(t.entries, added)
}

// merge adds an entry of another table. If the two give its address different names, clients may hold it for either,
// so it is refused from then on.
func (t *Table) merge(other entry) {
	held := entry{ip: other.ip, name: t.byAddress[other.ip]}
	isUninformative := other.isRefused() && other.name != conflictName
	switch {
	case held.name == "":
		t.add(other)
	case held.name == other.name || held.isRefused() || isUninformative:
	default:
		t.options.Logger.Warn("refusing an address that two tables gave to different names", "address", held.ip, "name", held.name)
		t.add(entry{ip: held.ip, name: conflictName})
	}
}
