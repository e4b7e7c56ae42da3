package gateway

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// collectInterval is the least time between two collections of changes.
	collectInterval = 25 * time.Millisecond
	// changeRetention is how long a collected change is kept for the connections that have not had it.
	changeRetention = 20 * protocol.StatusInterval
	// maxPresenceChanges bounds Changes.presence. Beyond it, routers ask again for everything.
	maxPresenceChanges = 8192
	// maxLostLinks bounds Changes.lost_links. An ingress that is not told of one finds out by itself.
	maxLostLinks = 1024
	// maxEagerConnections is the number of routers up to which a revocation or a new listener is worth an early round of statuses.
	maxEagerConnections = 64
)

// changeCursor says what one connection has been told.
type changeCursor struct {
	// index is a log index, and sequence is the number of entries of a changeLog.
	index, sequence uint64
}

// changeLog holds the recent changes of presence. It is safe for concurrent use.
type changeLog struct {
	// mutex is a leaf.
	mutex   sync.Mutex
	entries []loggedChanges
	// droppedCount is the number of entries before entries[0].
	droppedCount uint64
}

type loggedChanges struct {
	changes *wirev1.Changes
	addedAt clock.Instant
}

func (l *changeLog) add(changes *wirev1.Changes, now clock.Instant) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.entries) > 0 && now.Sub(l.entries[0].addedAt) > changeRetention {
		l.entries = l.entries[1:]
		l.droppedCount++
	}
	l.entries = append(l.entries, loggedChanges{changes, now})
}

// listSince returns the entries after sequence, whether none of them is missing, and the sequence after them.
func (l *changeLog) listSince(sequence uint64) (entries []loggedChanges, isComplete bool, next uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.entries[max(sequence, l.droppedCount)-l.droppedCount:], sequence >= l.droppedCount, l.droppedCount + uint64(len(l.entries))
}

// CollectChanges records the changes of presence for the next statuses. It reports whether those name a router
// that routes must leave, and whether they may outdate a ticket. Calls must not overlap.
func (g *Gateway) CollectChanges() (outdatesRoutes, outdatesTickets bool) {
	state := g.authority.ReadState()
	changes := g.network.CollectChanges(&state)
	if changes != nil {
		g.changes.add(changes, g.readClock())
	}
	outdatesTickets = len(changes.GetPresence()) > 0 || state.Snapshot.AccessVersion() != g.collectedAccessVersion
	g.collectedAccessVersion = state.Snapshot.AccessVersion()
	return len(changes.GetAvoidedRouters()) > 0, outdatesTickets
}

// runChangeLoop collects changes, and starts an early round of the statuses that carry them.
func (g *Gateway) runChangeLoop() {
	for g.ctx.Err() == nil {
		committed := g.store.Changed()
		if outdatesRoutes, outdatesTickets := g.CollectChanges(); outdatesRoutes || outdatesTickets && g.plan.Load().RouterCount() <= maxEagerConnections {
			g.statusTrigger.signal()
		}
		time.Sleep(collectInterval)
		if g.network.HasDeadlines() {
			continue
		}
		select {
		case <-committed:
		case <-g.network.Reported():
		case <-time.After(protocol.StatusInterval):
		case <-g.ctx.Done():
		}
	}
}

// buildChanges returns what happened after cursor, or nil, and the cursor after that.
func (g *Gateway) buildChanges(snapshot *store.Snapshot, cursor changeCursor) (*wirev1.Changes, changeCursor) {
	entries, isComplete, sequence := g.changes.listSince(cursor.sequence)
	next := changeCursor{max(cursor.index, snapshot.Index()), sequence}
	revocations := snapshot.RevocationsSince(cursor.index)
	if len(entries) == 0 && isComplete && revocations.IsEmpty() {
		return nil, next
	}
	changes := mergeChanges(entries)
	if !isComplete || len(changes.Presence) > maxPresenceChanges {
		// A router ignores a revocation index that it has heard, so the revocations wait for the next status.
		changes.Everything = true
		changes.Presence = nil
		return changes, changeCursor{cursor.index, sequence}
	}
	if !revocations.IsEmpty() {
		changes.RevocationIndex = snapshot.RevocationIndex()
	}
	changes.Everything = revocations.All
	changes.Lost = revocations.Lost
	changes.Identities = convertIDs(revocations.Identities)
	changes.Services = convertIDs(revocations.Services)
	changes.Routers = convertIDs(revocations.Routers)
	changes.Denials = decision.ListDenials(snapshot, revocations)
	return changes, next
}

func mergeChanges(entries []loggedChanges) *wirev1.Changes {
	merged, presence := &wirev1.Changes{}, map[uint32]*wirev1.ServiceChange{}
	for _, entry := range entries {
		for _, change := range entry.changes.Presence {
			if earlier := presence[change.ServiceId].GetLostTerminators(); len(earlier) > 0 {
				// The entries are shared by all connections.
				change = change.CloneVT()
				change.LostTerminators = slices.Compact(slices.Sorted(slices.Values(append(change.LostTerminators, earlier...))))
			}
			presence[change.ServiceId] = change
		}
		merged.LostRouters = append(merged.LostRouters, entry.changes.LostRouters...)
		merged.AvoidedRouters = append(merged.AvoidedRouters, entry.changes.AvoidedRouters...)
		merged.LostLinks = append(merged.LostLinks, entry.changes.LostLinks...)
		merged.HasNewLinks = merged.HasNewLinks || entry.changes.HasNewLinks
	}
	slices.Sort(merged.AvoidedRouters)
	merged.AvoidedRouters = slices.Compact(merged.AvoidedRouters)
	slices.SortFunc(merged.LostRouters, func(a, b *wirev1.RouterIncarnation) int { return cmp.Compare(a.RouterId, b.RouterId) })
	slices.SortFunc(merged.LostLinks, func(a, b *wirev1.Link) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To)) })
	merged.LostLinks = merged.LostLinks[:min(len(merged.LostLinks), maxLostLinks)]
	merged.Presence = slices.SortedFunc(maps.Values(presence), func(a, b *wirev1.ServiceChange) int { return cmp.Compare(a.ServiceId, b.ServiceId) })
	return merged
}

func convertIDs[ID ~uint32](typed []ID) []uint32 {
	converted := make([]uint32, len(typed))
	for i, id := range typed {
		converted[i] = uint32(id)
	}
	return converted
}
