package names

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
)

// The format is in docs/formats.md.
const (
	fileHeader = "holdfast names 1\n"
	// copySuffix names the second file, which has the same content as the first.
	copySuffix = ".copy"
	// joinedKeyword precedes the Group that the table has joined, and clientKeyword the client of the next entry.
	joinedKeyword, clientKeyword = "joined", "client"
)

func (e entry) appendLine(lines []byte) []byte { return fmt.Appendf(lines, "%s %s\n", e.ip, e.name) }

// parseEntry takes a line without its end.
func parseEntry(line string) (entry, bool) {
	addressText, name, _ := strings.Cut(line, " ")
	ip, err := netip.ParseAddr(addressText)
	return entry{ip: ip, name: name}, err == nil && ip.Is4() && name != ""
}

func appendFileLines(lines []byte, entries []entry) []byte {
	for _, current := range entries {
		if current.client.IsValid() {
			lines = fmt.Appendf(lines, "%s %s\n", clientKeyword, current.client)
		}
		lines = current.appendLine(lines)
	}
	return lines
}

// readFile returns the last complete entry of each address, in the file's order.
func readFile(path string) (entries []entry, joined string, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, "", err
	}
	lines, hasHeader := strings.CutPrefix(string(content), fileHeader)
	if !hasHeader {
		return nil, "", fmt.Errorf("the first line is not %q", fileHeader)
	}
	var client netip.Addr
	lastIndexes := map[netip.Addr]int{}
	for line := range strings.Lines(lines[:strings.LastIndexByte(lines, '\n')+1]) {
		line = strings.TrimSuffix(line, "\n")
		keyword, value, _ := strings.Cut(line, " ")
		if parsed, isEntry := parseEntry(line); isEntry {
			if index, found := lastIndexes[parsed.ip]; found {
				entries[index] = entry{}
			}
			parsed.client, client = client, netip.Addr{}
			lastIndexes[parsed.ip] = len(entries)
			entries = append(entries, parsed)
		} else if keyword == clientKeyword {
			client, _ = netip.ParseAddr(value)
		} else if keyword == joinedKeyword {
			joined = value
		}
	}
	return slices.DeleteFunc(entries, func(current entry) bool { return !current.ip.IsValid() }), joined, nil
}

// loadFiles merges both files, and reports whether the table has joined options.Group in an earlier run.
func (t *Table) loadFiles() (hasJoined bool) {
	if t.options.Path == "" {
		return false
	}
	var groups []string
	var entries []entry
	for _, path := range []string{t.options.Path, t.options.Path + copySuffix} {
		t.files = append(t.files, &tableFile{path: path})
		fileEntries, joined, err := readFile(path)
		if err == nil {
			groups, entries = append(groups, joined), append(entries, fileEntries...)
		} else if !errors.Is(err, fs.ErrNotExist) {
			t.options.Logger.Warn("ignoring a file with the addresses of names", "path", path, "error", err)
		}
	}
	if len(groups) == 0 && t.options.HasRunBefore {
		t.options.Logger.Warn("both files with the addresses of names are missing: restart the programs that keep such an address",
			"path", t.options.Path)
	}
	// Nothing tells a forgotten flag from the retirement of the other gateways, and the former block is right for both.
	if former := parseMembership(cmp.Or(groups...), t.options.Range); t.options.Group.IsEmpty() && !former.IsEmpty() {
		t.options.Logger.Warn("an earlier run had --gateways, so this one allocates only from that part of the range, and copies no names", "gateways", former.listIdentities())
		t.blockGroup, t.block = former, former.selectBlock(t.options.Range)
	}
	for _, saved := range entries {
		t.merge(saved)
	}
	return slices.Equal(slices.Compact(groups), []string{t.describeMembership()})
}

// parseMembership inverts describeMembership, without the gateways' addresses. It returns the zero value for another range.
func parseMembership(text string, addressRange netip.Prefix) (group Group) {
	rest, hasRange := strings.CutPrefix(text, fmt.Sprintf("range=%s gateways=[", addressRange))
	for quoted, err := strconv.QuotedPrefix(rest); err == nil; quoted, err = strconv.QuotedPrefix(rest) {
		identity, _ := strconv.Unquote(quoted)
		group.Gateways, rest = append(group.Gateways, Gateway{Identity: identity}), strings.TrimPrefix(rest[len(quoted):], " ")
	}
	if group.Self = strings.TrimPrefix(rest, "] self="); !hasRange || len(group.Gateways) > maxGateways || !slices.ContainsFunc(group.Gateways, group.isSelf) {
		return Group{}
	}
	return group
}

// describeMembership names the gateway too, so that a copy of another gateway's file does not count as joined.
func (t *Table) describeMembership() string {
	return t.blockGroup.describeLayout(t.options.Range) + " self=" + t.blockGroup.Self
}

// Save writes the new entries to both files. After a failure, which it logs, the next call writes that file again.
func (t *Table) Save() {
	t.fileMutex.Lock()
	defer t.fileMutex.Unlock()
	t.mutex.Lock()
	entries, header := t.entries, fileHeader
	if t.membership.hasJoined && !t.blockGroup.IsEmpty() {
		header += joinedKeyword + " " + t.describeMembership() + "\n"
	}
	t.mutex.Unlock()
	for _, file := range t.files {
		err := file.write(header, entries)
		if err != nil && !file.hasFailed {
			t.options.Logger.Warn("the addresses of names are not saved, so a restart may change them", "path", file.path, "error", err)
		}
		file.hasFailed = err != nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(entries) > t.savedCount {
		close(t.saved)
		t.savedCount, t.saved = len(entries), make(chan struct{})
	}
}

// tableFile is one copy of a Table.
type tableFile struct {
	path string
	// The file consists of header and entryCount entries. header is "" if the content is unknown.
	header     string
	entryCount int
	hasFailed  bool
}

// write appends if it can, and otherwise replaces the file.
func (f *tableFile) write(header string, entries []entry) error {
	if f.header != header || f.appendEntries(entries[f.entryCount:]) != nil {
		f.header = ""
		if err := atomicfile.Write(f.path, appendFileLines([]byte(header), entries), atomicfile.Private); err != nil {
			return err
		}
	}
	f.header, f.entryCount = header, len(entries)
	return nil
}

// appendEntries fails if the file was deleted, even without entries.
func (f *tableFile) appendEntries(entries []entry) error {
	if len(entries) == 0 {
		_, err := os.Stat(f.path)
		return err
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(appendFileLines(nil, entries))
	return errors.Join(err, file.Sync(), file.Close())
}
