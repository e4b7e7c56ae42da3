package routerapi

import (
	"maps"
	"slices"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// changeRetention is how long a collected change is kept for the connections that have not had it.
	changeRetention = 20 * protocol.StatusInterval
	// maxLostLinks bounds Changes.lost_links. An ingress that is not told of one finds out by itself.
	maxLostLinks = 1024
	// maxSubscribedCount bounds a subscription. A router that exceeds it is told of every service.
	maxSubscribedCount = 1 << 16
)

// changeLog holds the recent changes of presence. It is safe for concurrent use.
type changeLog struct {
	// mutex is a leaf. It also guards every changeCursor.
	mutex   sync.Mutex
	entries []logged[*wirev1.Changes]
	// presence holds the changes of each service in entries, oldest first.
	presence map[uint32][]logged[*wirev1.ServiceChange]
	// sequence is that of the last entry.
	sequence int
}

type logged[Change any] struct {
	change   Change
	sequence int
	addedAt  clock.Instant
}

// changeCursor says which part of a changeLog one connection needs, and which it has had.
type changeCursor struct {
	sequence int
	// isSubscribed limits the changes of presence to services. Those after the first toldCount are new since sequence.
	isSubscribed bool
	services     []uint32
	toldCount    int
}

func (l *changeLog) newCursor() changeCursor {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return changeCursor{sequence: l.sequence}
}

func (l *changeLog) subscribe(cursor *changeCursor, subscription *wirev1.Subscription) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if subscription.Full {
		*cursor = changeCursor{sequence: cursor.sequence, isSubscribed: true}
	}
	if cursor.services = append(cursor.services, subscription.ServiceIds...); len(cursor.services) > maxSubscribedCount {
		*cursor = changeCursor{sequence: cursor.sequence}
	}
}

// update drops the expired entries, and adds changes unless it is nil.
func (l *changeLog) update(changes *wirev1.Changes, now clock.Instant) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.entries) > 0 && now.Sub(l.entries[0].addedAt) > changeRetention {
		for _, change := range l.entries[0].change.Presence {
			if l.presence[change.ServiceId] = l.presence[change.ServiceId][1:]; len(l.presence[change.ServiceId]) == 0 {
				delete(l.presence, change.ServiceId)
			}
		}
		l.entries = l.entries[1:]
	}
	if changes == nil {
		return
	}
	l.sequence++
	l.entries = append(l.entries, logged[*wirev1.Changes]{changes, l.sequence, now})
	for _, change := range changes.Presence {
		l.presence[change.ServiceId] = append(l.presence[change.ServiceId], logged[*wirev1.ServiceChange]{change, l.sequence, now})
	}
}

// advance merges the entries after cursor, and moves it past them. isComplete is false if one has expired.
func (l *changeLog) advance(cursor *changeCursor) (merged *wirev1.Changes, isComplete bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	merged = &wirev1.Changes{}
	newCount := l.sequence - cursor.sequence
	for _, entry := range l.entries[max(0, len(l.entries)-newCount):] {
		merged.LostRouters = append(merged.LostRouters, entry.change.LostRouters...)
		merged.AvoidedRouters = append(merged.AvoidedRouters, entry.change.AvoidedRouters...)
		merged.LostLinks = append(merged.LostLinks, entry.change.LostLinks[:min(len(entry.change.LostLinks), maxLostLinks-len(merged.LostLinks))]...)
		merged.HasNewLinks = merged.HasNewLinks || entry.change.HasNewLinks
	}
	services := cursor.services
	if !cursor.isSubscribed && newCount > 0 {
		services, cursor.toldCount = slices.Sorted(maps.Keys(l.presence)), len(l.presence)
	}
	if newCount > 0 || cursor.toldCount < len(services) {
		for index, id := range services {
			afterSequence := cursor.sequence
			if index >= cursor.toldCount {
				afterSequence = 0
			}
			if change := mergeServiceChanges(l.presence[id], afterSequence); change != nil {
				merged.Presence = append(merged.Presence, change)
			}
		}
	}
	cursor.sequence, cursor.toldCount = l.sequence, len(cursor.services)
	return merged, newCount <= len(l.entries)
}

// mergeServiceChanges returns the changes after afterSequence as one, or nil. That has no records if they do not fit.
func mergeServiceChanges(changes []logged[*wirev1.ServiceChange], afterSequence int) *wirev1.ServiceChange {
	first, recordCount := len(changes), 0
	for ; first > 0 && changes[first-1].sequence > afterSequence; first-- {
		recordCount += len(changes[first-1].change.Records)
	}
	switch changes = changes[first:]; {
	case len(changes) == 0:
		return nil
	case recordCount > routing.MaxAnnouncedRecords:
		return &wirev1.ServiceChange{ServiceId: changes[0].change.ServiceId}
	case len(changes) == 1:
		return changes[0].change
	}
	merged := &wirev1.ServiceChange{ServiceId: changes[0].change.ServiceId}
	for _, each := range changes {
		merged.Records = append(merged.Records, each.change.Records...)
	}
	return merged
}
