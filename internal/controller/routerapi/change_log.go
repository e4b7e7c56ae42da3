package routerapi

import (
	"cmp"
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
	// searchCost is the time of a binary search in a subscription, in lookups of a serviceLog.
	searchCost = 4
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
	// presence and lostEgresses stand for Changes.presence. liveEgresses holds those of which presence has a live record.
	presence     []*wirev1.ServiceChange
	lostEgresses []*wirev1.RouterIncarnation
	liveEgresses map[egressProcess]bool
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
	// merged is the last result of mergeChanges, or nil. It holds for each sequence from mergedAfter and before mergedFrom, so most connections share it.
	// summary is nil, or its form for a router of v0.4.1.
	merged, summary         *wirev1.ServiceChange
	mergedAfter, mergedFrom int
}

type logged[Change any] struct {
	change   Change
	sequence int
	addedAt  clock.Instant
}

// changeCursor says which part of a changeLog one connection needs, and which it has had.
type changeCursor struct {
	sequence int
	// isSubscribed limits the changes of presence to services, which is ascending, and to addedServices, which are new since sequence.
	isSubscribed            bool
	services, addedServices []uint32
}

func newChangeLog() *changeLog { return &changeLog{presence: map[uint32]*serviceLog{}} }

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
	if cursor.addedServices = append(cursor.addedServices, subscription.ServiceIds...); len(cursor.services)+len(cursor.addedServices) > maxSubscribedCount {
		*cursor = changeCursor{sequence: cursor.sequence}
	}
}

// update drops the expired entries, and adds changes unless its Changes is nil.
func (l *changeLog) update(changes addressedChanges, now clock.Instant) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.entries) > 0 && now.Sub(l.entries[0].addedAt) > changeRetention {
		for _, change := range l.entries[0].change.presence {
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
	for _, change := range changes.presence {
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
	newEntries := l.entries[max(0, len(l.entries)-newCount):]
	for _, entry := range newEntries {
		merged.LostRouters = append(merged.LostRouters, entry.change.LostRouters...)
		merged.AvoidedRouters = append(merged.AvoidedRouters, entry.change.AvoidedRouters...)
		for _, links := range [][]*wirev1.Link{entry.change.ownLostLinks[router], entry.change.LostLinks} {
			merged.LostLinks = append(merged.LostLinks, links[:min(len(links), maxLostLinks-len(merged.LostLinks))]...)
		}
		merged.HasNewLinks = merged.HasNewLinks || entry.change.HasNewLinks
		merged.LostEgresses = entry.change.mergeLostEgresses(merged.LostEgresses)
	}
	for _, id := range cursor.listCandidates(newEntries) {
		if service := l.presence[id]; service != nil && service.lastSequence > cursor.sequence {
			merged.Presence = append(merged.Presence, service.mergeChanges(cursor.sequence, summarize))
		}
	}
	if len(cursor.addedServices) > 0 {
		l.replayChanges(merged, cursor.addedServices, summarize)
		cursor.services, cursor.addedServices = append(cursor.services, cursor.addedServices...), nil
		slices.Sort(cursor.services)
	}
	cursor.sequence = l.sequence
	return merged, newCount <= len(l.entries)
}

// replayChanges adds to merged what the log holds of services. A reply that was built before the subscription may lack that.
func (l *changeLog) replayChanges(merged *wirev1.Changes, services []uint32, summarize summarizer) {
	for _, id := range services {
		if service := l.presence[id]; service != nil {
			merged.Presence = append(merged.Presence, service.mergeChanges(0, summarize))
		}
	}
	// An old record must not undo a later loss, and a loss of which the router has been told may concern its new ticket.
	merged.LostEgresses = nil
	for _, entry := range l.entries {
		merged.LostEgresses = entry.change.mergeLostEgresses(merged.LostEgresses)
	}
}

// listCandidates returns a list that has each service which entries change, and of which the connection has been told before.
// So a status costs the lesser of the changes and the subscription.
func (c *changeCursor) listCandidates(entries []logged[addressedChanges]) (serviceIDs []uint32) {
	changeCount := 0
	for _, entry := range entries {
		changeCount += len(entry.change.presence)
	}
	if c.isSubscribed && changeCount*searchCost > len(c.services) {
		return c.services
	}
	for _, entry := range entries {
		for _, change := range entry.change.presence {
			if _, isFound := slices.BinarySearch(c.services, change.ServiceId); isFound || !c.isSubscribed {
				serviceIDs = append(serviceIDs, change.ServiceId)
			}
		}
	}
	slices.Sort(serviceIDs)
	return slices.Compact(serviceIDs)
}

// mergeChanges returns the changes after afterSequence as one. That has no records if they do not fit.
func (s *serviceLog) mergeChanges(afterSequence int, summarize summarizer) *wirev1.ServiceChange {
	if s.merged == nil || afterSequence < s.mergedAfter || afterSequence >= s.mergedFrom {
		first := slices.IndexFunc(s.changes, func(each logged[*wirev1.ServiceChange]) bool { return each.sequence > afterSequence })
		s.merged, s.summary = &wirev1.ServiceChange{ServiceId: s.changes[0].change.ServiceId}, nil
		if s.mergedAfter, s.mergedFrom = 0, s.changes[first].sequence; first > 0 {
			s.mergedAfter = s.changes[first-1].sequence
		}
		for _, each := range s.changes[first:] {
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
