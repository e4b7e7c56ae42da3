package decision

import (
	"sync"
	"weak"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
)

// canResume reports whether the stream of a denied access may continue through other routers.
// It cannot if its host may use none. A client knows its own alternatives.
func (s *State) canResume(access *Access, denial policy.Denial) bool {
	if denial != policy.EgressUnknown && denial != policy.EgressForbidden || access.Client.ID == 0 || access.Host.ID == 0 {
		return denial.IsRouterDenial()
	}
	cache := s.routerUsers
	if cache == nil {
		cache = new(routerUserCache)
	}
	return cache.canUseAnyRouter(s.Snapshot, access.Host.ID)
}

// routerUserCache spares each circuit of a host a scan of all routers.
type routerUserCache struct {
	mutex    sync.Mutex
	snapshot weak.Pointer[store.Snapshot]
	results  map[ids.Identity]bool
}

func (c *routerUserCache) canUseAnyRouter(snapshot *store.Snapshot, identity ids.Identity) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.snapshot.Value() != snapshot {
		c.snapshot, c.results = weak.Make(snapshot), map[ids.Identity]bool{}
	}
	isAllowed, isKnown := c.results[identity]
	if !isKnown {
		for router := range snapshot.Routers() {
			if isAllowed = snapshot.CanUseRouter(identity, ids.Router(router.Id)); isAllowed {
				break
			}
		}
		c.results[identity] = isAllowed
	}
	return isAllowed
}
