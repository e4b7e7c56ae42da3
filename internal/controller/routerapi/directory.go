package routerapi

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxDirectoryRouters bounds the routers that a Directory lists unasked.
	maxDirectoryRouters = 16
	maxUnknownRouters   = 64
	// maxCachedDirectoryEntries bounds the memory of directoryCache, at about 32 MB.
	maxCachedDirectoryEntries = 1 << 22
)

// directoryEntry is an enrolled router. Its address is empty until it has reached this controller.
type directoryEntry struct {
	id      ids.Router
	address *apiv1.RouterAddress
	// penalty orders routers: online edge routers, then transit, draining and offline ones.
	penalty int
}

// directoryCache holds the routers that each set of use_router policies allows, so that the
// devices which ask after a change of address do not each cost a check of every router.
type directoryCache struct {
	// mutex precedes the locks of routing.Network.
	mutex sync.Mutex
	// versions identifies the routers, the policies and the presence that the other fields describe.
	versions   [3]uint64
	all        []*directoryEntry
	byPolicies map[string][]*directoryEntry
	entryCount int
}

func (g *Gateway) listUsableRouters(state *decision.State, identity *store.Identity) []*directoryEntry {
	cache, snapshot := &g.directory, state.Snapshot
	client := decision.NewParty(identity)
	// Among the identities that pass this check, only their policies decide.
	if !state.Allows(&decision.Access{Client: client}) {
		return nil
	}
	key := snapshot.IdentifyRouterPolicies(identity.ID)
	versions := [3]uint64{snapshot.Version(apiv1.Kind_KIND_ROUTER), snapshot.Version(apiv1.Kind_KIND_POLICY), g.network.PresenceVersion()}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.byPolicies == nil || cache.versions != versions || cache.entryCount > maxCachedDirectoryEntries {
		cache.versions = versions
		cache.all = listDirectoryEntries(snapshot, g.network.ListRouters())
		cache.byPolicies = map[string][]*directoryEntry{}
		cache.entryCount = 0
	}
	usable, found := cache.byPolicies[key]
	if !found {
		for _, entry := range cache.all {
			if state.Allows(&decision.Access{Client: client, Ingress: entry.id}) {
				usable = append(usable, entry)
			}
		}
		cache.byPolicies[key] = usable
		cache.entryCount += len(usable) + len(key)
	}
	return usable
}

func listDirectoryEntries(snapshot *store.Snapshot, routers []routing.RouterStatus) (entries []*directoryEntry) {
	for _, presence := range routers {
		router := snapshot.Router(presence.ID)
		if len(router.GetPublicKey()) == 0 {
			continue
		}
		entry := &directoryEntry{id: presence.ID, address: &apiv1.RouterAddress{Name: router.Name, Address: presence.Address}}
		switch {
		case !presence.Alive:
			entry.penalty = 3
		case router.GetDraining():
			entry.penalty = 2
		case router.Transit:
			entry.penalty = 1
		}
		entries = append(entries, entry)
	}
	return entries
}

// BuildDirectory lists routers only for an identity that exists: the best ones, and those that it
// requests by name. Ties break by a hash of both IDs, which spreads identities evenly and is stable.
func (g *Gateway) BuildDirectory(state *decision.State, id ids.Identity, requested []string) *apiv1.Directory {
	snapshot := state.Snapshot
	directory := &apiv1.Directory{Index: snapshot.Index(), Roots: g.ListRoots(snapshot), RevokedIssuers: snapshot.Settings().GetRevokedIssuers()}
	for controller := range snapshot.Controllers() {
		directory.Controllers = append(directory.Controllers, controller.Address)
	}
	identity, found := snapshot.Identity(id)
	if !found {
		return directory
	}
	hashEntry := func(entry *directoryEntry) uint64 { return protocol.HashCircuit(uint64(id)<<32 | uint64(entry.id)) }
	compareEntries := func(a, b *directoryEntry) int {
		return cmp.Or(a.penalty-b.penalty, cmp.Compare(hashEntry(a), hashEntry(b)))
	}
	isRequested := make(map[string]bool, len(requested))
	for _, name := range requested {
		isRequested[name] = true
	}
	var best, named []*directoryEntry
	for _, entry := range g.listUsableRouters(state, &identity) {
		if entry.address.Address == "" {
			if len(directory.UnknownRouters) < maxUnknownRouters || isRequested[entry.address.Name] {
				directory.UnknownRouters = append(directory.UnknownRouters, entry.address.Name)
			}
			continue
		}
		if isRequested[entry.address.Name] {
			named = append(named, entry)
		}
		if len(best) < maxDirectoryRouters || compareEntries(entry, best[len(best)-1]) < 0 {
			position, _ := slices.BinarySearchFunc(best, entry, compareEntries)
			best = slices.Insert(best, position, entry)
			best = best[:min(len(best), maxDirectoryRouters)]
		}
	}
	best = append(best, named...)
	slices.SortFunc(best, compareEntries)
	for _, entry := range slices.Compact(best) {
		directory.Routers = append(directory.Routers, entry.address)
	}
	return directory
}

// lookUpDirectory answers a device that reaches no controller itself.
func (g *Gateway) lookUpDirectory(state *decision.State, lookup *wirev1.LookupRequest) (*wirev1.LookupReply, error) {
	identity, err := state.AuthenticateForLookup(lookup)
	if err != nil {
		return nil, err
	}
	directory := g.BuildDirectory(state, identity.ID, lookup.Routers)
	encoded, _ := directory.MarshalVT() // The generated encoder has no failure case.
	reply := &wirev1.LookupReply{Index: state.Snapshot.Index(), View: encoded, UnheardRouters: directory.UnknownRouters}
	for _, listed := range directory.Routers {
		if !g.network.IsHeard(ids.Router(state.Snapshot.RouterByName(listed.Name).GetId())) {
			reply.UnheardRouters = append(reply.UnheardRouters, listed.Name)
		}
	}
	return reply, nil
}

// computeDirectoryDigest returns Status.directory_digest. It is 0 during the warm-up, because the
// digest of a partial view would make every device ask for a directory that is worse than its own.
func (g *Gateway) computeDirectoryDigest(snapshot *store.Snapshot) uint64 {
	if g.network.IsWarmingUp() {
		return 0
	}
	hash := sha256.New()
	for controller := range snapshot.Controllers() {
		hash.Write(append([]byte(controller.Address), 0))
	}
	return binary.BigEndian.Uint64(hash.Sum(nil)) + g.digests.Load().Addresses
}
