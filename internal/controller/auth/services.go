package auth

import (
	"sync"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// serviceIndex finds a service by hash. The store's ordered index costs a dial
// a cache miss for each comparison.
type serviceIndex struct {
	current atomic.Pointer[serviceNames]
	// building is held by the one goroutine that replaces current.
	building sync.Mutex
}

type serviceNames struct {
	version uint64
	byName  map[string]*apiv1.Service
}

// find uses the store's index until a rebuild has caught up with snapshot.
func (x *serviceIndex) find(snapshot *store.Snapshot, name string) *apiv1.Service {
	version := snapshot.Version(apiv1.Kind_KIND_SERVICE)
	if current := x.current.Load(); current != nil && current.version == version {
		return current.byName[name]
	}
	if x.building.TryLock() {
		go func() {
			defer x.building.Unlock()
			rebuilt := &serviceNames{version, make(map[string]*apiv1.Service, snapshot.Count(apiv1.Kind_KIND_SERVICE))}
			for service := range snapshot.Services() {
				rebuilt.byName[service.Name] = service
			}
			x.current.Store(rebuilt)
		}()
	}
	return snapshot.ServiceByName(name)
}
