package dataplane

import (
	"bytes"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// editRouter stops the router with id, and commits its object as edit has changed it.
func (s *script) editRouter(id int, edit func(*apiv1.Router)) {
	edited := s.findRouter(id)
	edited.crash(stateExited)
	object := edited.newObject(false)
	edit(object)
	s.commit(store.Put(object))
}

func TestCutOffRouterAcceptsOnlyCommittedKey(t *testing.T) {
	s := newScript(t, addSiteDevices)
	newKey := s.credentials.issued["device-9"].PublicKey()
	s.editRouter(4, func(object *apiv1.Router) { object.PublicKey = newKey })
	s.runFor(2 * time.Second)
	s.cutSite()
	s.runFor(10 * time.Second)
	acceptor, rekeyed := s.findRouter(1), s.findRouter(4)
	if _, err := acceptor.acceptStubLink(rekeyed); err == nil {
		t.Error("the direct link of a replaced key was accepted")
	}
	if _, err := acceptor.node.Links.Add(acceptor.now, rekeyed.id, newKey, &stubLinkConn{acceptor: acceptor}); err != nil {
		t.Errorf("the direct link of the new key was refused: %v", err)
	}
}

func TestKeyReplacementClosesDirectLink(t *testing.T) {
	s := newScript(t, addSiteDevices)
	s.cut(s.listRouters(1, 2), s.listRouters(5, 6, 7), false)
	s.runFor(10 * time.Second)
	replaced, existing := must(s.findRouter(1).acceptStubLink(s.findRouter(4))), must(s.findRouter(1).acceptStubLink(s.findRouter(2)))
	s.editRouter(4, func(object *apiv1.Router) { object.PublicKey = s.credentials.issued["device-9"].PublicKey() })
	s.runFor(2 * time.Second)
	if !replaced.isClosed || existing.isClosed {
		t.Errorf("is_closed=%t for the replaced key and %t for the other, expected true and false", replaced.isClosed, existing.isClosed)
	}
}

func TestRouterRefusesDeletedRouterAfterNewEpoch(t *testing.T) {
	for _, isRestore := range []bool{false, true} {
		s := newScript(t, addSiteDevices)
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
		_, deletedErr := s.findRouter(1).acceptStubLink(s.findRouter(4))
		_, existingErr := s.findRouter(1).acceptStubLink(s.findRouter(2))
		if deletedErr == nil || existingErr != nil {
			t.Errorf("is_restore=%t: error=%v for the deleted router and %v for the other, expected only the first", isRestore, deletedErr, existingErr)
		}
	}
}
