package auth

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/policy"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// rebuildPauseFactor bounds the share of a processor that a stream of service or policy changes spends on rebuilds.
const rebuildPauseFactor = 8

// dialTarget is what a dial needs to know about a service.
type dialTarget struct {
	id                   ids.Service
	closeOnSessionExpiry bool
	audience             policy.Audience
}

// serviceIndex finds a service by hash. The store's ordered index costs a dial
// a cache miss for each comparison.
type serviceIndex struct {
	current atomic.Pointer[dialTargets]
	// building is held by the one goroutine that replaces current.
	building sync.Mutex
	// idleUntil is guarded by building.
	idleUntil time.Time
}

type dialTargets struct {
	version uint64
	byName  map[string]*dialTarget
}

// computeTargetVersion identifies the inputs of the audiences of the objects of kind.
func computeTargetVersion(snapshot *store.Snapshot, kind apiv1.Kind) uint64 {
	return max(snapshot.Version(kind), snapshot.Version(apiv1.Kind_KIND_POLICY))
}

// find returns nil if name is absent. Until a rebuild has caught up with
// snapshot, it uses the store's index and returns an empty audience.
func (x *serviceIndex) find(snapshot *store.Snapshot, name string) *dialTarget {
	version := computeTargetVersion(snapshot, apiv1.Kind_KIND_SERVICE)
	if current := x.current.Load(); current != nil && current.version == version {
		return current.byName[name]
	}
	if x.building.TryLock() {
		if time.Now().Before(x.idleUntil) {
			x.building.Unlock()
		} else {
			go x.rebuild(snapshot, version)
		}
	}
	if service := snapshot.ServiceByName(name); service != nil {
		return &dialTarget{id: ids.Service(service.Id), closeOnSessionExpiry: service.CloseOnSessionExpiry}
	}
	return nil
}

// rebuild releases building.
func (x *serviceIndex) rebuild(snapshot *store.Snapshot, version uint64) {
	defer x.building.Unlock()
	startedAt := time.Now()
	rebuilt := &dialTargets{version, make(map[string]*dialTarget, snapshot.Count(apiv1.Kind_KIND_SERVICE))}
	for service := range snapshot.Services() {
		rebuilt.byName[service.Name] = &dialTarget{ids.Service(service.Id), service.CloseOnSessionExpiry, snapshot.FindAudience(apiv1.Action_ACTION_DIAL, service.Id)}
	}
	x.current.Store(rebuilt)
	x.idleUntil = time.Now().Add(rebuildPauseFactor * time.Since(startedAt))
}
