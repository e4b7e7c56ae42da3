package routerapi

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/ids"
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
	// mutex also guards every changeCursor. Lock order: mutex, that of the routing.Network.
	mutex   sync.Mutex
	entries []logged[addressedChanges]
	// presence holds the changes of each service in entries.
	presence map[uint32]*serviceLog
	// sequence is that of the last entry.
	sequence int
}

// addressedChanges is the result of one collection. Changes is for every router.
type addressedChanges struct {
	*wirev1.Changes
	// ownLostLinks holds the lost links that concern only their two ends, under each end.
	ownLostLinks map[ids.Router][]*wirev1.Link
}

// summarizer converts a change for a router of v0.4.1.
type summarizer func(*wirev1.ServiceChange) *wirev1.ServiceChange

// serviceLog holds the recent changes of one service.
type serviceLog struct {
	// changes is oldest first, and not empty.
	changes []logged[*wirev1.ServiceChange]
	// lastSequence is that of the last of changes.
	lastSequence int
	// merged is the last result of mergeChanges, which covers the changes after mergedAfter, or nil. Most connections need the same.
	// summary is nil, or its form for a router of v0.4.1.
	merged, summary *wirev1.ServiceChange
	mergedAfter     int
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

// update drops the expired entries, and adds changes unless its Changes is nil.
func (l *changeLog) update(changes addressedChanges, now clock.Instant) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.entries) > 0 && now.Sub(l.entries[0].addedAt) > changeRetention {
		for _, change := range l.entries[0].change.Presence {
			service := l.presence[change.ServiceId]
			if service.changes = service.changes[1:]; len(service.changes) == 0 {
				delete(l.presence, change.ServiceId)
			}
		}
		l.entries = l.entries[1:]
	}
	if changes.Changes == nil {
		return
	}
	l.sequence++
	l.entries = append(l.entries, logged[addressedChanges]{changes, l.sequence, now})
	for _, change := range changes.Presence {
		service := cmp.Or(l.presence[change.ServiceId], new(serviceLog))
		*service = serviceLog{changes: append(service.changes, logged[*wirev1.ServiceChange]{change, l.sequence, now}), lastSequence: l.sequence}
		l.presence[change.ServiceId] = service
	}
}

// advance merges what the entries after cursor hold for router, and moves it past them. isComplete is false if one has expired.
// summarize is nil unless the router is of v0.4.1.
func (l *changeLog) advance(router ids.Router, cursor *changeCursor, summarize summarizer) (merged *wirev1.Changes, isComplete bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	merged = &wirev1.Changes{}
	newCount := l.sequence - cursor.sequence
	for _, entry := range l.entries[max(0, len(l.entries)-newCount):] {
		merged.LostRouters = append(merged.LostRouters, entry.change.LostRouters...)
		merged.AvoidedRouters = append(merged.AvoidedRouters, entry.change.AvoidedRouters...)
		for _, links := range [][]*wirev1.Link{entry.change.ownLostLinks[router], entry.change.LostLinks} {
			merged.LostLinks = append(merged.LostLinks, links[:min(len(links), maxLostLinks-len(merged.LostLinks))]...)
		}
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
			if service := l.presence[id]; service != nil && service.lastSequence > afterSequence {
				merged.Presence = append(merged.Presence, service.mergeChanges(afterSequence, summarize))
			}
		}
	}
	cursor.sequence, cursor.toldCount = l.sequence, len(cursor.services)
	return merged, newCount <= len(l.entries)
}

// mergeChanges returns the changes after afterSequence as one. That has no records if they do not fit.
func (s *serviceLog) mergeChanges(afterSequence int, summarize summarizer) *wirev1.ServiceChange {
	if s.merged == nil || s.mergedAfter != afterSequence {
		s.merged, s.summary, s.mergedAfter = &wirev1.ServiceChange{ServiceId: s.changes[0].change.ServiceId}, nil, afterSequence
		for _, each := range s.changes {
			if each.sequence <= afterSequence {
				continue
			}
			if len(s.merged.Records)+len(each.change.Records) > routing.MaxAnnouncedRecords {
				s.merged.Records = nil
				break
			}
			s.merged.Records = append(s.merged.Records, each.change.Records...)
		}
	}
	if summarize == nil {
		return s.merged
	}
	if s.summary == nil {
		s.summary = summarize(s.merged)
	}
	return s.summary
}
