package pki

import (
	"testing"
	"time"
)

// rootRotation has a device that was enrolled at index 20, after the retirement of the previous root.
type rootRotation struct {
	device *Credentials
	// retired, current and next are DER roots.
	retired, current, next []byte
}

func newRootRotation() rootRotation {
	now := time.Now()
	retired := must(NewRoot(now))
	current := must(retired.NewSuccessor(now))
	issuer := must(current.IssueController(1, "c1", nil, now))
	device := must(issuer.IssueCredentials(RoleRouter, 7, "edge", GenerateKey(), now))
	device.RootsIndex = 20
	return rootRotation{device, retired.Certificate, current.Certificate, must(current.NewSuccessor(now)).Certificate}
}

func TestOlderListRestoresNoRetiredRoot(t *testing.T) {
	r := newRootRotation()
	for name, adopt := range map[string]func(held *Credentials, index uint64, roots [][]byte) *Credentials{
		"replace": func(held *Credentials, index uint64, roots [][]byte) *Credentials {
			held.ReplaceRoots(index, roots)
			return held
		},
		"add": func(held *Credentials, index uint64, roots [][]byte) *Credentials {
			held.AddRoots(index, roots)
			return held
		},
		"renew": func(held *Credentials, index uint64, roots [][]byte) *Credentials {
			return must(held.WithIndexedRenewal(held.Chain, roots, index))
		},
		"shared file": func(held *Credentials, index uint64, roots [][]byte) *Credentials {
			stored := *held
			stored.Roots, stored.RootsIndex = roots, index
			return mergeCredentials(held, held, &stored)
		},
	} {
		for _, older := range [][][]byte{{r.retired}, {r.current, r.retired}} {
			if adopted := adopt(new(*r.device), 19, older); !equalDER(adopted.Roots, [][]byte{r.current}) || adopted.RootsIndex != 20 {
				t.Errorf("%s: root_count=%d roots_index=%d after an older list, expected 1 and 20", name, len(adopted.Roots), adopted.RootsIndex)
			}
		}
		adopted := must(ParseCredentials(adopt(new(*r.device), 21, [][]byte{r.next, r.current}).Encode()))
		if len(adopted.Roots) != 2 || !containsDER(adopted.Roots, r.next) || adopted.RootsIndex != 21 {
			t.Errorf("%s: root_count=%d roots_index=%d after a later list, expected 2 and 21", name, len(adopted.Roots), adopted.RootsIndex)
		}
	}
}

// A relayed renewal retires a root without raising RootsIndex.
func TestOnlyANewEpochAddsAPredecessor(t *testing.T) {
	r := newRootRotation()
	for index, isTrusted := range map[uint64]bool{21: false, 1<<40 + 1: true} {
		held := *r.device
		if held.AddRoots(index, [][]byte{r.current, r.retired}); containsDER(held.Roots, r.retired) != isTrusted {
			t.Errorf("index=%d: is_trusted=%t, expected %t", index, !isTrusted, isTrusted)
		}
	}
}

// The SDK updates a copy of its credentials from a directory, and then its own from that copy.
func TestSuccessorPassesFromCredentialsToCredentials(t *testing.T) {
	r := newRootRotation()
	held, fetched := *r.device, *r.device
	fetched.AddRoots(21, [][]byte{r.next, r.current})
	held.AddRoots(fetched.RootsIndex, fetched.Roots)
	if !equalDER(held.Roots, [][]byte{r.next, r.current}) {
		t.Errorf("root_count=%d, expected the successor and then the held root", len(held.Roots))
	}
}

// One process has fetched a directory before a rotation, and the other has renewed through a router since.
func TestSharedFileKeepsRootOfItsCertificate(t *testing.T) {
	now := time.Now()
	previous := must(NewRoot(now))
	current, key := must(previous.NewSuccessor(now)), GenerateKey()
	issue := func(root *Root) *Credentials {
		return must(must(root.IssueController(1, "c1", nil, now)).IssueCredentials(RoleIdentity, 7, "scanner", key, now))
	}
	base := issue(previous)
	base.RootsIndex = 20
	latest := *base
	latest.AddRoots(30, [][]byte{previous.Certificate})
	stored := must(base.WithRelayedChain(issue(current).Chain, [][]byte{current.Certificate, previous.Certificate}))
	if merged := mergeCredentials(base, &latest, stored); !equalDER(merged.Chain, stored.Chain) || !containsDER(merged.Roots, current.Certificate) {
		t.Errorf("root_count=%d, expected the renewed certificate and its root", len(merged.Roots))
	}
}
