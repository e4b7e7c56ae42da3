package dataplane

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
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

// See journal/bugs/denials-are-truncated.md.
func TestKnownIssueUnsentDenialsAreLostWithControllers(t *testing.T) {
	var s *script
	// The controllers that know of the deletions fail at faultDelay after the first page has reached the ingress.
	dialAfterFault := func(faultDelay time.Duration) *transfer {
		s = newScript(t)
		stale := s.getNearestController()
		stale.crash(stateExited)
		s.client.crash(stateExited)
		creation, deletion := new(apiv1.Transaction), new(apiv1.Transaction)
		for index := range 20_000 {
			name := fmt.Sprint("bulk-", index)
			creation.Puts = append(creation.Puts, store.NewObject(&apiv1.Identity{Name: name}))
			deletion.Deletes = append(deletion.Deletes, &apiv1.Reference{Kind: apiv1.Kind_KIND_IDENTITY, Name: name})
		}
		s.commit(creation)
		s.runFor(3 * time.Second)
		first, _ := s.findLeader().store.Current().IdentityByName("bulk-0")
		isDenied := func(identity ids.Identity) bool {
			_, isFound := s.findRouter(1).node.Pool.Denials.Find(controllers.Access{Party: controllers.Party{Identity: identity}}, 0)
			return isFound
		}
		s.deleteWithPolicies(apiv1.Kind_KIND_IDENTITY, s.client.name)
		s.commit(deletion)
		s.waitUntil("the ingress has the first page", time.Second, func() bool { return isDenied(first.ID) })
		s.runFor(faultDelay)
		s.leaveOnly(stale)
		s.client.restart()
		s.runFor(5 * time.Second)
		return s.dialAndWait(s.client, requestPattern)
	}
	if dialAfterFault(3*time.Second).dialError == nil {
		t.Fatal("the deleted client connected after every page was sent")
	}
	err := dialAfterFault(0).dialError
	s.expectFailure(err == nil, "a deleted client whose denial was unsent dials through a stale controller: error=%v", err)
}
