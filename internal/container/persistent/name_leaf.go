package persistent

import (
	"encoding/binary"
	"slices"
	"sort"
	"strings"
)

// nameLeaf holds IDs in name order. Resolving a name costs several cache misses,
// so each entry carries enough of its name to decide most comparisons.
type nameLeaf struct {
	// Every name in the leaf starts with prefix.
	prefix  string
	entries []leafEntry
}

type leafEntry struct {
	// abbreviation is the 4 bytes of the name after prefix, big endian and padded with zeros.
	abbreviation uint32
	id           uint32
}

func computeAbbreviatedKey(suffix string) uint32 {
	var padded [4]byte
	copy(padded[:], suffix)
	return binary.BigEndian.Uint32(padded[:])
}

func findCommonPrefix(a, b string) string {
	length := 0
	for length < len(a) && length < len(b) && a[length] == b[length] {
		length++
	}
	return a[:length]
}

// newLeaf copies entries, which must not be empty, and chooses the longest prefix.
func newLeaf(entries []leafEntry, lookup NameLookup) nameLeaf {
	prefix := findCommonPrefix(lookup(entries[0].id), lookup(entries[len(entries)-1].id))
	leaf := nameLeaf{strings.Clone(prefix), slices.Clone(entries)}
	for index, entry := range entries {
		leaf.entries[index].abbreviation = computeAbbreviatedKey(lookup(entry.id)[len(prefix):])
	}
	return leaf
}

// search returns the offset of the first entry whose name is at least name, and whether they are equal.
func (l *nameLeaf) search(name string, lookup NameLookup) (offset int, found bool) {
	suffix, hasPrefix := strings.CutPrefix(name, l.prefix)
	if !hasPrefix {
		if name < l.prefix {
			return 0, false
		}
		return len(l.entries), false
	}
	abbreviation := computeAbbreviatedKey(suffix)
	offset = sort.Search(len(l.entries), func(index int) bool {
		entry := l.entries[index]
		if entry.abbreviation != abbreviation {
			return entry.abbreviation > abbreviation
		}
		order := strings.Compare(lookup(entry.id), name)
		found = found || order == 0
		return order >= 0
	})
	return offset, found
}

func (l *nameLeaf) insert(name string, id uint32, lookup NameLookup) {
	offset, _ := l.search(name, lookup)
	if !strings.HasPrefix(name, l.prefix) {
		*l = newLeaf(slices.Insert(l.entries, offset, leafEntry{id: id}), lookup)
		return
	}
	l.entries = slices.Insert(l.entries, offset, leafEntry{computeAbbreviatedKey(name[len(l.prefix):]), id})
}
