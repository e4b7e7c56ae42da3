// Package persistent provides copy-on-write containers. Copying a container's
// struct makes an independent version in O(1). A version that no Owner is still
// editing is safe for concurrent reads.
package persistent

import (
	"iter"
	"slices"
	"sync/atomic"
)

// Owner identifies one edit. The edit mutates the nodes that it created and
// copies all others, so an Owner must not be used after its version is shared.
type Owner uint64

var lastOwner atomic.Uint64

// NewOwner returns an Owner that owns no node yet.
func NewOwner() Owner { return Owner(lastOwner.Add(1)) }

const (
	// PageSize is the number of consecutive IDs that share a page.
	PageSize = 64

	fanout    = 128
	lowerSpan = PageSize * fanout
	upperSpan = lowerSpan * fanout
)

type node[T any] struct {
	value T
	owner Owner
}

// editNode makes *slot a node of owner and returns its value.
func editNode[T any](owner Owner, slot **node[T]) *T {
	if current := *slot; current == nil || current.owner != owner {
		edited := &node[T]{owner: owner}
		if current != nil {
			edited.value = current.value
		}
		*slot = edited
	}
	return &(*slot).value
}

// Pages is a radix tree of fixed depth from an ID to the page that holds it.
type Pages[P any] struct {
	root  []*node[[fanout]*node[[fanout]*node[P]]]
	owner Owner
}

// Get returns the page of id, or nil. The caller must not modify it.
func (p *Pages[P]) Get(id uint32) *P {
	lower := p.findLower(id)
	if lower == nil {
		return nil
	}
	page := lower.value[id/PageSize%fanout]
	if page == nil {
		return nil
	}
	return &page.value
}

func (p *Pages[P]) findLower(id uint32) *node[[fanout]*node[P]] {
	index := int(id / upperSpan)
	if index >= len(p.root) || p.root[index] == nil {
		return nil
	}
	return p.root[index].value[id/lowerSpan%fanout]
}

// Edit returns the page of id for modification, and creates it if necessary.
func (p *Pages[P]) Edit(owner Owner, id uint32) *P {
	return editNode(owner, p.editSlot(owner, id))
}

// Delete removes the page of id.
func (p *Pages[P]) Delete(owner Owner, id uint32) { *p.editSlot(owner, id) = nil }

func (p *Pages[P]) editSlot(owner Owner, id uint32) **node[P] {
	if p.owner != owner {
		p.root, p.owner = slices.Clone(p.root), owner
	}
	for int(id/upperSpan) >= len(p.root) {
		p.root = append(p.root, nil)
	}
	upper := editNode(owner, &p.root[id/upperSpan])
	lower := editNode(owner, &upper[id/lowerSpan%fanout])
	return &lower[id/PageSize%fanout]
}

// All yields each page with its first ID, in ascending order.
func (p *Pages[P]) All() iter.Seq2[uint32, *P] { return p.NotSharedWith(&Pages[P]{}) }

// NotSharedWith is like All, but skips the subtrees that p shares with other.
func (p *Pages[P]) NotSharedWith(other *Pages[P]) iter.Seq2[uint32, *P] {
	return func(yield func(uint32, *P) bool) {
		for upperIndex, upper := range p.root {
			if upper == nil || upperIndex < len(other.root) && upper == other.root[upperIndex] {
				continue
			}
			for lowerIndex, lower := range &upper.value {
				if lower == nil {
					continue
				}
				firstID := uint32(upperIndex)*upperSpan + uint32(lowerIndex)*lowerSpan
				otherLower := other.findLower(firstID)
				if lower == otherLower {
					continue
				}
				for pageIndex, page := range &lower.value {
					if page == nil || otherLower != nil && page == otherLower.value[pageIndex] {
						continue
					}
					if !yield(firstID+uint32(pageIndex)*PageSize, &page.value) {
						return
					}
				}
			}
		}
	}
}
