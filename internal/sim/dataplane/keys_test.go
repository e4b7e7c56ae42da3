package dataplane

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/client/session"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// commitSigningKeys gives every controller exactly the signing keys with keyIDs.
func (w *world) commitSigningKeys(keyIDs ...uint32) {
	for _, c := range w.controllers {
		updated := proto.CloneOf(w.findLeader().store.Current().Controller(ids.Controller(c.credentials.ID)))
		updated.SigningKeys = nil
		for _, id := range keyIDs {
			updated.SigningKeys = append(updated.SigningKeys, &apiv1.SigningKey{Id: id, PublicKey: c.credentials.SigningKey(id).Public().(ed25519.PublicKey)})
		}
		w.commit(store.Put(updated))
	}
}

func TestHostLearnsOfRotatedKeysBeforeOutage(t *testing.T) {
	s := newScript(t)
	s.commitSigningKeys(1, 2)
	s.runFor(5 * time.Second)
	s.client.runStep(func(now clock.Instant) { s.client.machine.Connect(now, check) })
	s.runFor(2 * time.Second)
	s.crashControllers()
	s.expectRequest(time.Second)
}

func TestHostLearnsOfRotatedKeysThroughAnyRouter(t *testing.T) {
	s := newScript(t)
	s.controllers[2].isolate()
	s.cut(s.listRouters(3), s.listProcesses(isController)[:2], false)
	s.runFor(10 * time.Second)
	s.commitSigningKeys(1, 2)
	s.runFor(time.Second)
	s.expectRequest(4 * time.Second)
}

// loseWrites runs write while only the leader applies the log, and then recovers without the leader.
func (s *script) loseWrites(write func()) {
	s.controllers[1].isLagging, s.controllers[2].isLagging = true, true
	write()
	s.forceRecovery(s.controllers[1], s.controllers[2])
}

func TestRecoveryUndoesKeyRotationAtHost(t *testing.T) {
	s := newScript(t)
	s.loseWrites(func() {
		s.commitSigningKeys(2)
		s.runFor(protocol.KeySetRefreshInterval)
	})
	s.runFor(5 * time.Second)
	s.expectRequest(2 * time.Second)
}

func TestRecoveryUndoesChangeOfWatchedView(t *testing.T) {
	s := newScript(t)
	var listed string
	s.client.runStep(func(now clock.Instant) {
		s.client.machine.Watch(now, func(list *session.ServiceList) { listed = fmt.Sprint(list.Services) })
	})
	s.runFor(time.Second)
	expected := listed
	s.loseWrites(func() {
		s.commit(store.Put(&apiv1.Service{Name: "alpha", Addresses: []string{"alpha.example"}, Ports: []string{"tcp/80"}}))
		s.waitUntil("the view has the address", 5*time.Second, func() bool { return listed != expected })
	})
	s.waitUntil("the view lacks the address", 2*time.Second, func() bool { return listed == expected })
}
