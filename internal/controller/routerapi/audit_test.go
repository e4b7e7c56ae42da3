package routerapi

import (
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestUnreportableCircuitsAreAudited(t *testing.T) {
	hasLoss := func(f *fixture) bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return slices.ContainsFunc(f.events, func(event AuditEvent) bool { return event.Kind == AuditLostCircuits })
	}
	t.Run("the owner stops after the router", func(t *testing.T) {
		f := newFixture(t)
		ingress, _ := f.connectNetwork()
		ingress.openCircuit(1, "wms")
		ingress.conn.Close()
		f.waitUntil("the ingress is disconnected", func() bool {
			return slices.ContainsFunc(f.gateway.listIngresses(), isDisconnected)
		})
		if f.gateway.Close(); !hasLoss(f) {
			t.Error("Close recorded no loss")
		}
	})
	t.Run("a disconnected router is deleted", func(t *testing.T) {
		f := newFixture(t)
		f.apply(store.Put(&apiv1.Router{Name: "remote", PublicKey: getPublicKey(pki.GenerateKey()), ExchangeKey: getPublicKey(pki.GenerateKey())}))
		// Each tick follows a new beacon, so the third beacon follows a tick that has seen the router.
		for range 3 {
			beacon := f.gateway.beacon.Load()
			f.waitUntil("the next tick starts", func() bool { return f.gateway.beacon.Load() != beacon })
		}
		f.apply(newDeletion(apiv1.Kind_KIND_ROUTER, "remote"))
		f.waitUntil("the loss is recorded", func() bool { return hasLoss(f) })
	})
}

func isDisconnected(router *ingress) bool { return router.conn.Load() == nil }
