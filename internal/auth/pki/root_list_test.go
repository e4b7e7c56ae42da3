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
