package dataplane

import (
	"bytes"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// See journal/bugs/deleted-router-opens-direct-link.md.
func TestKnownIssueCutOffRouterAcceptsReplacedKey(t *testing.T) {
	s := newScript(t, addSiteDevices)
	replaced := s.findRouter(4)
	replaced.crash(stateExited)
	rekeyed := replaced.newObject(false)
	rekeyed.PublicKey = s.credentials.issued["device-9"].PublicKey()
	s.commit(store.Put(rekeyed))
	s.stopAndDeleteRouter(s.findRouter(3))
	s.runFor(2 * time.Second)
	if key := s.findLeader().store.Current().Router(replaced.id).PublicKey; !bytes.Equal(key, rekeyed.PublicKey) {
		t.Fatalf("public_key=%x, expected %x", key, rekeyed.PublicKey)
	}
	s.cutSite()
	s.runFor(10 * time.Second)
	if _, err := s.findRouter(1).acceptStubLink(s.findRouter(3)); err == nil {
		t.Fatal("the router has missed a deletion that followed the key's replacement")
	}
	_, err := s.findRouter(1).acceptStubLink(replaced)
	s.expectFailure(err == nil, "a cut-off router accepts a direct link from a replaced key: error=%v", err)
}

// See journal/bugs/deleted-router-opens-direct-link.md.
func TestKnownIssueRestoreMakesRouterForgetDeletedRouter(t *testing.T) {
	var s *script
	acceptAfterNewEpoch := func(isRestore bool) error {
		s = newScript(t, addSiteDevices)
		s.stopAndDeleteRouter(s.findRouter(4))
		s.runFor(2 * time.Second)
		survivor := s.controllers[2]
		s.forceRecovery(survivor)
		if isRestore {
			// A store that has loaded a backup has no history of changes.
			var backup bytes.Buffer
			check(survivor.store.Capture()(&backup))
			check(survivor.store.Restore(&backup))
			survivor.store.Publish(firstRecoveredIndex)
		}
		s.runFor(protocol.KeySetLifetime + 2*time.Minute)
		s.cutSite()
		s.runFor(10 * time.Second)
		_, err := s.findRouter(1).acceptStubLink(s.findRouter(4))
		return err
	}
	if acceptAfterNewEpoch(false) == nil {
		t.Fatal("the deleted router's direct link was accepted after a recovery")
	}
	err := acceptAfterNewEpoch(true)
	s.expectFailure(err == nil, "after a restore, a cut-off router accepts a direct link from a router that the backup lacks: error=%v", err)
}
