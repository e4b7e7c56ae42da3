package presence

import (
	"runtime"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// isDeleted is false for an ID that snapshot has not assigned yet, which a controller that is behind may hear of.
func (h Holder) isDeleted(snapshot *store.Snapshot) bool {
	switch h.Role {
	case pki.RoleIdentity:
		_, exists := snapshot.Identity(ids.Identity(h.ID))
		return !exists && h.ID <= snapshot.LastID(apiv1.Kind_KIND_IDENTITY)
	case pki.RoleRouter:
		return snapshot.Router(ids.Router(h.ID)) == nil && h.ID <= snapshot.LastID(apiv1.Kind_KIND_ROUTER)
	default:
		return false
	}
}

// pruneDeleted removes the records of the identities, routers and services that snapshot has deleted.
func (t *Table) pruneDeleted(snapshot *store.Snapshot) {
	isIdentityDeleted := func(id ids.Identity) bool { return Holder{pki.RoleIdentity, uint32(id)}.isDeleted(snapshot) }
	isHolderDeleted := func(holder Holder) bool { return holder.isDeleted(snapshot) }
	// EndFeed must still find a feed that lasts, or its attachments would never end.
	isFeedObsolete := func(router ids.Router) bool {
		return t.feeds[router].endedAtMs != 0 && Holder{pki.RoleRouter, uint32(router)}.isDeleted(snapshot)
	}
	isServiceDeleted := func(id ids.Service) bool {
		return snapshot.Service(id) == nil && uint32(id) <= snapshot.LastID(apiv1.Kind_KIND_SERVICE)
	}
	deletedCount := deleteKeys(&t.mutex, t.firstAttachments, isIdentityDeleted) +
		deleteKeys(&t.mutex, t.otherAttachments, isIdentityDeleted) +
		deleteKeys(&t.mutex, t.feeds, isFeedObsolete) +
		deleteKeys(&t.mutex, t.lastHosts, isServiceDeleted) +
		deleteKeys(&t.certificateMutex, t.certificateExpiriesMs, isHolderDeleted) +
		deleteKeys(&t.certificateMutex, t.presentedRoots, isHolderDeleted)
	if deletedCount > 0 {
		t.isChanged.Store(true)
	}
}

// deleteKeys deletes the keys for which isObsolete holds. It releases mutex, which guards entries, after every pageLength keys.
func deleteKeys[K comparable, V any](mutex sync.Locker, entries map[K]V, isObsolete func(K) bool) (deletedCount int) {
	mutex.Lock()
	defer mutex.Unlock()
	visitedCount := 0
	for key := range entries {
		if isObsolete(key) {
			delete(entries, key)
			deletedCount++
		}
		if visitedCount++; visitedCount%pageLength == 0 {
			mutex.Unlock()
			runtime.Gosched()
			mutex.Lock()
		}
	}
	return deletedCount
}
