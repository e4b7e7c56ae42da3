package intercept

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"math"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/container/fairtable"
	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
)

const (
	namesFileHeader = "holdfast names 1\n"
	// maxNames bounds the table, because a wildcard matches any number of names.
	maxNames = 65536
	// reservedAddressCount covers the start of the range, which holds the device and the DNS server.
	reservedAddressCount = 4
	// choiceCount is how many addresses a name's hash yields.
	choiceCount = sha256.Size / 4
	// ambiguousName starts the name of an address that two gateways have given different names. No service can cover it.
	// The rest is the unlisted name that has lost the address, if any.
	ambiguousName = "?"
	// learnedPrefix starts a copy of an assignment's line that puts it in nameTable.learned.
	learnedPrefix = "learned "
	// maxSkippedClaims bounds the claimed addresses that a new name passes before it takes one.
	maxSkippedClaims = 256
)

// nameTable gives each name an address in a range. It is safe for concurrent use.
//
// Programs keep an address long after its TTL, so it must not come to mean another name:
// a name's first choice is its hash, assignments are saved, and one is dropped only when
// the table is full and no service lists it: the idlest of the client that has caused the most.
// Listed names with the same choice both take their next one, so that every gateway agrees. An address that a name leaves still means it.
//
// Only an address that this table has chosen is certain. Any other is refused once an announcement contradicts it.
type nameTable struct {
	addressRange netip.Prefix
	logger       *slog.Logger
	// path is "" if assignments are not saved.
	path string

	// fileMutex guards the file, lineCount and hasFailed. It precedes mutex.
	fileMutex sync.Mutex
	// lineCount counts the file's assignments, including those that were dropped. 0 means that it must be rewritten.
	lineCount int
	// hasFailed is set while the last write has failed.
	hasFailed bool

	// mutex guards the fields below. It is a leaf and is never held during a write, because the reader of packets takes it.
	mutex sync.Mutex
	// listed holds the names of the last Reserve, and unlisted the others. Saved names are charged to the zero address.
	listed    map[string]netip.Addr
	unlisted  *fairtable.Table[netip.Addr, string, assignment]
	byAddress map[netip.Addr]string
	// former holds the addresses of byAddress that their name has left.
	former map[netip.Addr]bool
	// unused holds the listed names whose address is new in this run, and which no client has asked for or connected to.
	unused map[string]bool
	// unsaved holds the assignments that Save has not taken yet.
	unsaved []assignment
	// claims holds the announcements. byAddress takes precedence.
	claims claimTable
	// learned holds the assignments of unlisted that were copied from claims, each with the client that it is charged to.
	learned map[assignment]netip.Addr
	// answered holds the listed names that a client has asked for in this run.
	answered map[string]bool
}

type assignment struct {
	ip   netip.Addr
	name string
}

func (a assignment) String() string { return a.ip.String() + " " + a.name + "\n" }

// parseAssignments yields the complete lines whose address is in addressRange.
func parseAssignments(lines string, addressRange netip.Prefix) iter.Seq[assignment] {
	return func(yield func(assignment) bool) {
		for line := range strings.Lines(lines) {
			line, isComplete := strings.CutSuffix(line, "\n")
			addressText, name, _ := strings.Cut(line, " ")
			if ip, err := netip.ParseAddr(addressText); err == nil && isComplete && name != "" && addressRange.Contains(ip) && !yield(assignment{ip, name}) {
				return
			}
		}
	}
}

// loadNameTable starts empty if the file is missing or unreadable.
func loadNameTable(addressRange netip.Prefix, path string, logger *slog.Logger) *nameTable {
	table := &nameTable{addressRange: addressRange, logger: logger, path: path, byAddress: map[netip.Addr]string{}, former: map[netip.Addr]bool{}, unused: map[string]bool{}}
	// A sender never announces an eviction, so its outdated claims need room beside its current ones.
	table.claims, table.learned, table.answered = newClaimTable(2*table.getLimit()), map[assignment]netip.Addr{}, map[string]bool{}
	// Nothing is dropped before Reserve has said which names are listed.
	table.unlisted = fairtable.New[netip.Addr, string, assignment](math.MaxInt)
	content, err := atomicfile.Read(path)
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
	for saved := range parseAssignments(lines, addressRange) {
		table.insert(netip.Addr{}, saved)
	}
	for line := range strings.Lines(lines) {
		if line, isLearned := strings.CutPrefix(line, learnedPrefix); isLearned {
			for saved := range parseAssignments(line, addressRange) {
				if current, _ := table.unlisted.Get(saved.name); current == saved {
					table.learned[saved] = netip.Addr{}
				}
			}
		}
	}
	return table
}

func (t *nameTable) countAddresses() uint32 { return 1 << (32 - t.addressRange.Bits()) }

// getLimit keeps the range about half full, so that probing is short.
func (t *nameTable) getLimit() int { return min(maxNames, int(t.countAddresses()/2)) }

// AssignAddress returns the address of a folded name that client has asked for. It waits for Save only if the name is new.
func (t *nameTable) AssignAddress(client netip.Addr, name string) netip.Addr {
	t.mutex.Lock()
	ip, found := t.findAddress(name)
	if !found {
		t.makeRoom()
		ip = t.chooseAddress(name).ip
		t.addAssignment(client, assignment{ip, name})
	}
	if t.listed[name].IsValid() {
		t.answered[name] = true
	}
	t.recordUse(name)
	t.mutex.Unlock()
	if !found {
		t.Save()
	}
	return ip
}

// Reserve gives the folded names that services list an address before any query, and drops none of them until the next call.
// A standby gateway then knows the addresses that the active one has given out. It ignores the new names beyond the limit, and does not call Save.
func (t *nameTable) Reserve(names []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for name, ip := range t.listed {
		t.unlisted.Add(netip.Addr{}, name, assignment{ip, name})
	}
	t.listed = map[string]netip.Addr{}
	// Existing assignments are protected first.
	for _, name := range names {
		if ip, found := t.findAddress(name); found && len(t.listed) < t.getLimit() {
			t.unlisted.Remove(name)
			delete(t.learned, assignment{ip, name})
			t.listed[name] = ip
		}
	}
	isUnlisted := func(name string, _ bool) bool { return !t.listed[name].IsValid() }
	maps.DeleteFunc(t.unused, isUnlisted)
	maps.DeleteFunc(t.answered, isUnlisted)
	t.trimFormer()
	planned := t.planAddresses(names)
	// A name whose planned address is taken chooses last, so that it takes no other's.
	for _, isLastPass := range []bool{false, true} {
		for _, name := range names {
			held, isListed := t.listed[name]
			ip, isPlanned := planned[name]
			isAvailable := isPlanned && (t.byAddress[ip] == name || t.isFree(ip) && (!t.claims.isClaimed(ip) || t.claims.findAgreedClaim(ip).name == name))
			switch {
			case isListed && (!isAvailable || ip == held || len(t.former) >= t.getFormerLimit()):
			case isListed:
				t.former[held] = true
				t.listAssignment(assignment{ip, name})
			case len(t.listed) < t.getLimit() && (isAvailable || isLastPass):
				if t.makeRoom(); !isAvailable {
					ip = t.chooseAddress(name).ip
				}
				t.listAssignment(assignment{ip, name})
			}
		}
	}
}

func (t *nameTable) listAssignment(added assignment) {
	delete(t.former, added.ip)
	t.listed[added.name], t.byAddress[added.ip], t.unused[added.name] = added.ip, added.name, true
	t.unsaved = append(t.unsaved, added)
}

func (t *nameTable) getFormerLimit() int { return t.getLimit() / 8 }

// trimFormer frees former addresses beyond their limit, those of listed names last.
func (t *nameTable) trimFormer() {
	for _, includesListed := range []bool{false, true} {
		for ip := range t.former {
			if _, isListed := t.listed[t.byAddress[ip]]; len(t.former) > t.getFormerLimit() && (includesListed || !isListed) {
				delete(t.former, ip)
				delete(t.byAddress, ip)
			}
		}
	}
}

// planAddresses depends only on the set of names. An address that two of them choose in one round goes to neither.
// A name that is left after choiceCount rounds is missing.
func (t *nameTable) planAddresses(names []string) map[string]netip.Addr {
	planned, isChosen := map[string]netip.Addr{}, map[netip.Addr]bool{}
	for round := range choiceCount {
		choosers := map[netip.Addr][]string{}
		for _, name := range names {
			if _, isPlanned := planned[name]; !isPlanned {
				ip := t.probeAddress(name, round, t.isUsable)
				choosers[ip] = append(choosers[ip], name)
			}
		}
		for ip, rivals := range choosers {
			if len(rivals) == 1 && !isChosen[ip] {
				planned[rivals[0]] = ip
			}
			isChosen[ip] = true
		}
	}
	return planned
}

func (t *nameTable) findAddress(name string) (netip.Addr, bool) {
	if existing, found := t.unlisted.Get(name); found {
		return existing.ip, true
	}
	ip, found := t.listed[name]
	return ip, found
}

// makeRoom precedes a new name. Unlisted names keep a quarter of the limit, however many are listed.
func (t *nameTable) makeRoom() {
	for t.unlisted.Len() >= max(t.getLimit()-len(t.listed), t.getLimit()/4) {
		evicted, _ := t.unlisted.Evict()
		delete(t.byAddress, evicted.ip)
		delete(t.learned, evicted)
	}
}

// addAssignment takes an unlisted name without an address.
func (t *nameTable) addAssignment(client netip.Addr, added assignment) {
	t.insert(client, added)
	t.unsaved = append(t.unsaved, added)
	if t.claims.findAgreedClaim(added.ip).name == added.name {
		t.learned[added] = client
	}
}

// hasLostAddress reports whether an announcement has contradicted a learned address of name. It then learns no other, so no sender can repeat that.
func (t *nameTable) hasLostAddress(name string) bool {
	_, found := t.unlisted.Get(ambiguousName + name)
	return found
}

func (t *nameTable) chooseAddress(name string) assignment {
	if agreed := t.claims.findAgreedClaim(t.claims.lastAddresses[name]); agreed.name == name && t.isFree(agreed.ip) && !t.hasLostAddress(name) {
		return agreed.assignment
	}
	skippedCount := 0
	// The range has at least 1.96 limits of usable addresses, so the probe finds a free one.
	ip := t.probeAddress(name, 0, func(ip netip.Addr) bool {
		if !t.isFree(ip) {
			return false
		}
		skippedCount++
		return !t.claims.isClaimed(ip) || skippedCount > maxSkippedClaims
	})
	for !t.isFree(ip) || t.claims.isClaimed(ip) {
		ip = t.claims.evictClaim()
	}
	return assignment{ip, name}
}

// probeAddress returns the first acceptable address from one of a name's choices on.
func (t *nameTable) probeAddress(name string, choice int, isAcceptable func(netip.Addr) bool) netip.Addr {
	digest := sha256.Sum256([]byte(name))
	base := binary.BigEndian.Uint32(t.addressRange.Addr().AsSlice())
	for offset := binary.BigEndian.Uint32(digest[4*choice:]); ; offset++ {
		var octets [4]byte
		binary.BigEndian.PutUint32(octets[:], base+offset%t.countAddresses())
		if ip := netip.AddrFrom4(octets); isAcceptable(ip) {
			return ip
		}
	}
}

// isUsable takes an address of the range.
func (t *nameTable) isUsable(ip netip.Addr) bool {
	octets := ip.As4()
	// Some old devices take x.x.x.0 and x.x.x.255 for broadcast addresses.
	return binary.BigEndian.Uint32(octets[:])%t.countAddresses() >= reservedAddressCount && octets[3] != 0 && octets[3] != 255
}

func (t *nameTable) isFree(ip netip.Addr) bool { return t.isUsable(ip) && t.byAddress[ip] == "" }

// RecordAnnounced takes another gateway's assignment, unless this table has chosen the address for another name.
// If a learned or an unused listed name has the address, it loses it, and the address means neither. It returns whether that needs a Save.
func (t *nameTable) RecordAnnounced(sender announcementSender, entry assignment) (isChanged bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	held := assignment{entry.ip, t.byAddress[entry.ip]}
	client, isLearned := t.learned[held]
	switch {
	case held.name == entry.name || t.isFree(entry.ip):
		t.claims.addClaim(claim{entry, sender})
	case isLearned:
		delete(t.learned, held)
		t.addAssignment(client, assignment{entry.ip, ambiguousName + held.name})
		return true
	case t.unused[held.name] && t.listed[held.name] == entry.ip && len(t.former) < t.getFormerLimit():
		// The other gateway had the address in use before the name was listed, and chose as below.
		t.former[entry.ip], t.byAddress[entry.ip] = true, ambiguousName
		t.unsaved = append(t.unsaved, assignment{entry.ip, ambiguousName})
		t.listAssignment(t.chooseAddress(held.name))
		return true
	}
	return false
}

// ListAnnounced returns the assignments that a standby gateway cannot derive from the services,
// and the listed ones that were given out, whose address a standby may know by an evicted name.
func (t *nameTable) ListAnnounced() (entries []assignment) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, entry := range t.unlisted.All() {
		entries = append(entries, entry)
	}
	for name := range t.answered {
		entries = append(entries, assignment{t.listed[name], name})
	}
	return append(entries, t.listFormer()...)
}

func (t *nameTable) listFormer() (entries []assignment) {
	for ip := range t.former {
		entries = append(entries, assignment{ip, t.byAddress[ip]})
	}
	return entries
}

// FindName returns "" if ip is unknown or ambiguous. A claimed one becomes its name's address if that has none, and is charged to its sender.
func (t *nameTable) FindName(ip netip.Addr) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if agreed := t.claims.findAgreedClaim(ip); agreed.name != "" && t.isFree(ip) {
		if _, isAssigned := t.findAddress(agreed.name); isAssigned || t.hasLostAddress(agreed.name) {
			return agreed.name
		}
		t.makeRoom()
		t.addAssignment(agreed.sender.source, agreed.assignment)
	}
	name := t.byAddress[ip]
	if strings.HasPrefix(name, ambiguousName) {
		return ""
	}
	t.recordUse(name)
	return name
}

func (t *nameTable) recordUse(name string) {
	t.unlisted.Touch(name)
	delete(t.unused, name)
}

// HasName reports whether a folded name has an address.
func (t *nameTable) HasName(name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, found := t.findAddress(name)
	return found
}

// NeedsAnnouncement reports whether the next AssignAddress of a folded name adds an entry to ListAnnounced.
func (t *nameTable) NeedsAnnouncement(name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isUnlisted := t.unlisted.Get(name)
	return !isUnlisted && !t.answered[name]
}

// HasAssignment reports whether the address of entry means its name. It does not count as a use.
func (t *nameTable) HasAssignment(entry assignment) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byAddress[entry.ip] == entry.name
}

func (t *nameTable) insert(client netip.Addr, added assignment) {
	if replaced, found := t.unlisted.Get(added.name); found {
		t.former[replaced.ip] = true
	}
	if !t.former[added.ip] {
		t.unlisted.Remove(t.byAddress[added.ip])
	}
	delete(t.former, added.ip)
	t.unlisted.Remove(added.name)
	t.unlisted.Add(client, added.name, added)
	t.byAddress[added.ip] = added.name
}

// Save appends the new assignments, or rewrites the file if that is due. After a failure the next call rewrites it.
func (t *nameTable) Save() {
	t.fileMutex.Lock()
	defer t.fileMutex.Unlock()
	t.mutex.Lock()
	entries, mustRewrite := t.unsaved, t.lineCount == 0 || t.lineCount >= 2*maxNames
	t.unsaved = nil
	if t.path == "" || len(entries) == 0 && !t.hasFailed {
		t.mutex.Unlock()
		return
	}
	if mustRewrite {
		// A name's last line has its present address.
		entries, t.lineCount = t.listFormer(), 0
		for ip, name := range t.byAddress {
			if !t.former[ip] {
				entries = append(entries, assignment{ip, name})
			}
		}
	}
	learned := slices.DeleteFunc(slices.Clone(entries), func(entry assignment) bool {
		_, isLearned := t.learned[entry]
		return !isLearned
	})
	t.mutex.Unlock()
	t.lineCount += len(entries)
	err := t.writeFile(entries, learned, mustRewrite)
	if err != nil {
		t.lineCount = 0
		if !t.hasFailed {
			t.logger.Warn("the addresses of names are not saved, so a restart may change them", "path", t.path, "error", err)
		}
	}
	t.hasFailed = err != nil
}

func (t *nameTable) writeFile(entries, learned []assignment, mustRewrite bool) error {
	var lines []byte
	// These lines come first, so that an incomplete write leaves no learned assignment without its own.
	for _, entry := range learned {
		lines = append(lines, learnedPrefix+entry.String()...)
	}
	for _, entry := range entries {
		lines = append(lines, entry.String()...)
	}
	if mustRewrite {
		return atomicfile.Write(t.path, append([]byte(namesFileHeader), lines...), atomicfile.Private)
	}
	file, err := os.OpenFile(t.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	return errors.Join(err, file.Sync(), file.Close())
}
