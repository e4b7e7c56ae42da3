package persistent

import (
	"slices"
	"sort"
	"strings"
)

const (
	maxLeafIDs  = 128
	maxChildren = 32
)

// NameLookup returns the name of an ID that the index holds.
type NameLookup func(id uint32) string

// NameIndex is a B+ tree of IDs in name order. Entries hold no pointer, so an entry
// costs the garbage collector nothing. Deletion drops empty nodes and never merges.
type NameIndex struct {
	root *nameNode
}

// nameNode is a leaf if children is nil. Otherwise every name under children[i]
// is at least separators[i-1] and less than separators[i].
type nameNode struct {
	owner      Owner
	leaf       nameLeaf
	separators []string
	children   []*nameNode
}

func (n *nameNode) findChild(name string) int {
	return sort.Search(len(n.separators), func(i int) bool { return n.separators[i] > name })
}

func (n *nameNode) edit(owner Owner) *nameNode {
	if n.owner == owner {
		return n
	}
	return &nameNode{owner, nameLeaf{n.leaf.prefix, slices.Clone(n.leaf.entries)}, slices.Clone(n.separators), slices.Clone(n.children)}
}

// Find returns the ID of name, or 0.
func (x *NameIndex) Find(name string, lookup NameLookup) uint32 {
	node := x.root
	if node == nil {
		return 0
	}
	for node.children != nil {
		node = node.children[node.findChild(name)]
	}
	if offset, found := node.leaf.search(name, lookup); found {
		return node.leaf.entries[offset].id
	}
	return 0
}

// Insert adds a name that is absent. lookup must already resolve id.
func (x *NameIndex) Insert(owner Owner, name string, id uint32, lookup NameLookup) {
	if x.root == nil {
		x.root = &nameNode{owner: owner}
	}
	x.root = x.root.edit(owner)
	if separator, sibling := x.root.insert(name, id, lookup); sibling != nil {
		x.root = &nameNode{owner: owner, separators: []string{separator}, children: []*nameNode{x.root, sibling}}
	}
}

// insert returns a new right sibling if n overflows.
func (n *nameNode) insert(name string, id uint32, lookup NameLookup) (separator string, sibling *nameNode) {
	if n.children == nil {
		n.leaf.insert(name, id, lookup)
		entries := n.leaf.entries
		if len(entries) < maxLeafIDs {
			return "", nil
		}
		middle := len(entries) / 2
		n.leaf = newLeaf(entries[:middle], lookup)
		return strings.Clone(lookup(entries[middle].id)), &nameNode{owner: n.owner, leaf: newLeaf(entries[middle:], lookup)}
	}
	index := n.findChild(name)
	n.children[index] = n.children[index].edit(n.owner)
	if separator, sibling = n.children[index].insert(name, id, lookup); sibling == nil {
		return "", nil
	}
	n.separators = slices.Insert(n.separators, index, separator)
	n.children = slices.Insert(n.children, index+1, sibling)
	if len(n.children) <= maxChildren {
		return "", nil
	}
	middle := len(n.children) / 2
	separator = n.separators[middle-1]
	sibling = &nameNode{owner: n.owner, separators: slices.Clone(n.separators[middle:]), children: slices.Clone(n.children[middle:])}
	n.separators, n.children = slices.Clone(n.separators[:middle-1]), slices.Clone(n.children[:middle])
	return separator, sibling
}

// Delete removes a name that is present. lookup must still resolve its ID.
func (x *NameIndex) Delete(owner Owner, name string, lookup NameLookup) {
	x.root = x.root.edit(owner)
	if x.root.remove(name, lookup) {
		x.root = nil
	}
}

func (n *nameNode) remove(name string, lookup NameLookup) (isEmpty bool) {
	if n.children == nil {
		offset, _ := n.leaf.search(name, lookup)
		n.leaf.entries = slices.Delete(n.leaf.entries, offset, offset+1)
		return len(n.leaf.entries) == 0
	}
	index := n.findChild(name)
	n.children[index] = n.children[index].edit(n.owner)
	if !n.children[index].remove(name, lookup) {
		return false
	}
	if len(n.children) == 1 {
		return true
	}
	n.children = slices.Delete(n.children, index, index+1)
	index = max(index-1, 0)
	n.separators = slices.Delete(n.separators, index, index+1)
	return false
}

// Ascend visits the IDs whose name is at least start, in name order, until visit returns false.
func (x *NameIndex) Ascend(start string, lookup NameLookup, visit func(id uint32) bool) {
	if x.root != nil {
		x.root.ascend(start, lookup, visit)
	}
}

func (n *nameNode) ascend(start string, lookup NameLookup, visit func(id uint32) bool) bool {
	if n.children == nil {
		offset, _ := n.leaf.search(start, lookup)
		for _, entry := range n.leaf.entries[offset:] {
			if !visit(entry.id) {
				return false
			}
		}
		return true
	}
	for _, child := range n.children[n.findChild(start):] {
		if !child.ascend(start, lookup, visit) {
			return false
		}
	}
	return true
}
