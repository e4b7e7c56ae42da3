package routerapi

import (
	"slices"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// lostPermissions lists what edits have removed for the routers of v0.4.1, which have no feed, and would
// otherwise obey a controller that has missed an edit. It searches only while there are such routers.
type lostPermissions struct {
	// searchMutex precedes mutex, and guards base and nextSearchAt. base is the last state that advance
	// has covered, or nil. nextSearchAt bounds the time that searches take from statuses.
	searchMutex  sync.Mutex
	base         *store.Snapshot
	nextSearchAt clock.Instant

	// mutex is a leaf, and guards the fields below.
	mutex sync.Mutex
	// batches is newest first.
	batches []permissionBatch
	// neededUntil outlasts the last connection without a feed, because that router may return.
	neededUntil clock.Instant
}

// permissionBatch holds the permissions that were lost up to index, and after that of the previous batch.
type permissionBatch struct {
	index    uint64
	removals []store.Removal
}

func (c *Connection) lacksFeed() bool { return c.hello.GetFeed() == nil }

// advance adds what snapshot has lost since the last call, unless a search is not due yet or is in progress.
func (l *lostPermissions) advance(now clock.Instant, snapshot *store.Snapshot) {
	if !l.searchMutex.TryLock() {
		return
	}
	defer l.searchMutex.Unlock()
	// Another shard may have passed a later snapshot.
	if l.base != nil && snapshot.Index() < l.base.Index() {
		return
	}
	if l.dropIfUnneeded(now) || l.base == nil || snapshot.RevocationIndex() <= l.base.Index() {
		l.base = snapshot
	} else if now >= l.nextSearchAt {
		l.addBatch(permissionBatch{snapshot.Index(), snapshot.ListLostPermissions(l.base)})
		l.base, l.nextSearchAt = snapshot, now.Add(protocol.StatusInterval)
	}
}

func (l *lostPermissions) dropIfUnneeded(now clock.Instant) (isUnneeded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isUnneeded = now >= l.neededUntil; isUnneeded {
		l.batches = nil
	}
	return isUnneeded
}

// addBatch drops the batches that follow the first store.MaxLostPermissionCount removals.
func (l *lostPermissions) addBatch(added permissionBatch) {
	if len(added.removals) == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.batches = slices.Insert(l.batches, 0, added)
	removalCount := 0
	for index, batch := range l.batches {
		if removalCount += len(batch.removals); removalCount >= store.MaxLostPermissionCount {
			l.batches = slices.Delete(l.batches, index+1, len(l.batches))
			return
		}
	}
}

// queueRemovals gives conn the batches up to snapshot that it has not had. They follow the subjects, which matter more.
func (l *lostPermissions) queueRemovals(now clock.Instant, conn *Connection, snapshot *store.Snapshot) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.neededUntil = now.Add(protocol.KeySetLifetime)
	heardIndex := conn.permissionsIndex
	for _, batch := range l.batches {
		if batch.index <= heardIndex {
			return
		}
		if batch.index <= snapshot.Index() {
			conn.unsentRemovals = append(conn.unsentRemovals, batch.removals)
			conn.permissionsIndex = max(conn.permissionsIndex, batch.index)
		}
	}
}
