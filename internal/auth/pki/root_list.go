package pki

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// Every list of roots is from a log index, and is ordered newest first. Credentials ignore a list from before
// RootsIndex, so neither a saved state nor a controller that is behind restores a retired root.

// ReplaceRoots adopts the roots that were committed at index, and reports whether c has changed. c must not be shared yet.
func (c *Credentials) ReplaceRoots(index uint64, roots [][]byte) (isChanged bool) {
	isKnown := c.RootsIndex != 0 && equalDER(c.Roots, roots)
	if len(roots) == 0 || index < c.RootsIndex || isKnown {
		return false
	}
	c.Roots, c.RootsIndex = roots, index
	return true
}

// AddRoots is ReplaceRoots, but removes no root, so that the certificate stays valid. Within one cluster epoch it
// adds no predecessor of a held root either, because a renewal that has no index may have retired that.
func (c *Credentials) AddRoots(index uint64, roots [][]byte) {
	if index < c.RootsIndex {
		return
	}
	heldPosition := slices.IndexFunc(roots, func(root []byte) bool { return containsDER(c.Roots, root) })
	if heldPosition >= 0 && ids.GetClusterEpoch(index) == ids.GetClusterEpoch(c.RootsIndex) {
		roots = roots[:heldPosition]
	}
	// The additions come first, because c.Roots may be the list of another call.
	c.Roots, c.RootsIndex = MergeDER(roots, c.Roots), index
}

// WithIndexedRenewal is WithRenewal for roots from index, which is 0 if it is unknown.
// If they may be older than those of c, it keeps those of c, and adds only their successors.
func (c *Credentials) WithIndexedRenewal(chain, roots [][]byte, index uint64) (*Credentials, error) {
	if index == 0 || index < c.RootsIndex {
		return c.WithRelayedChain(chain, MergeDER(c.Roots, roots))
	}
	renewed, err := c.WithRenewal(chain, roots)
	if err == nil {
		renewed.RootsIndex = index
	}
	return renewed, err
}

// mergeRoots returns the roots of two processes that share a file. chain is the certificate that the file will hold.
func mergeRoots(latest, stored *Credentials, chain [][]byte) (roots [][]byte, index uint64) {
	newer, older := latest, stored
	if stored.RootsIndex > latest.RootsIndex {
		newer, older = stored, latest
	}
	// A relayed renewal adds a root and raises no index, so the list with the greater index may lack that root.
	ownRootID := IdentifyIssuerRoot(chain[min(1, len(chain)):])
	hasOwnRoot := slices.ContainsFunc(newer.Roots, func(root []byte) bool { return IdentifyRoot(root) == ownRootID })
	if hasOwnRoot && newer.RootsIndex > older.RootsIndex && older.RootsIndex != 0 {
		return newer.Roots, newer.RootsIndex
	}
	return MergeDER(newer.Roots, older.Roots), newer.RootsIndex
}
