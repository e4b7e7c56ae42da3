package store

import (
	"iter"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxListedRevocations bounds the IDs of one Revocations. Beyond it, All is set.
	maxListedRevocations = 1024
	// historyLength is the number of revoking transactions that a snapshot remembers.
	historyLength = 4096
)

// Revocations bounds the decisions that later transactions have outdated. A session, ticket or
// circuit needs no new check unless All is set, Lost has its index, or one of its identities, services or routers is listed.
type Revocations struct {
	All bool
	// The lists are in ascending order. They are empty if All is set.
	Identities []ids.Identity
	// Services also lists a service whose configuration, terminators or host settings changed.
	Services []ids.Service
	Routers  []ids.Router
	// Lost is nil unless a forced recovery may have undone the writes at these indexes, and so outdated every decision at them.
	Lost *wirev1.IndexRange
}

// IsEmpty reports whether no decision is outdated.
func (r Revocations) IsEmpty() bool { return !r.All && r.Lost == nil && r.countIDs() == 0 }

func (r Revocations) countIDs() int { return len(r.Identities) + len(r.Services) + len(r.Routers) }

// normalize establishes the invariants of the fields.
func (r *Revocations) normalize() {
	r.Identities = sortUnique(r.Identities)
	r.Services = sortUnique(r.Services)
	r.Routers = sortUnique(r.Routers)
	if r.All || r.countIDs() > maxListedRevocations {
		*r = Revocations{All: true}
	}
}

// revocationHistory is a ring of the latest revoking transactions. A comparison of two snapshots
// would miss access that was granted and lost again between them. It is not part of the stream.
type revocationHistory struct {
	entries persistent.Vector[*historyEntry]
	// count is the number of entries ever added.
	count uint64
	// loadedIndex is the last index that revoked anything in the state that the store was loaded from, or 0.
	loadedIndex uint64
	// completeAfter is an index after which no entry is missing.
	completeAfter uint64
	// commonIndex is the last index that this store published before the current cluster epoch, or 0. It was
	// committed, so every controller of the earlier epoch had the same entries up to it.
	commonIndex uint64
	// attributeLosses holds each AttributeLossIndex.
	attributeLosses persistent.Vector[uint64]
	// feed has the changes themselves, for routers.
	feed feed.Log
}

type historyEntry struct {
	index       uint64
	revocations Revocations
	removals    []Removal
	// timeMs is the transaction's cluster time, and readdressed lists the services whose addresses or ports it has changed.
	timeMs      int64
	readdressed []ids.Service
}

func (h *revocationHistory) add(owner persistent.Owner, entry *historyEntry) {
	slot := uint32(h.count % historyLength)
	if evicted := h.entries.Get(slot); evicted != nil {
		h.completeAfter = evicted.index
	}
	h.entries.Set(owner, slot, entry)
	h.count++
}

// listSince yields the entries after index, newest first.
func (h *revocationHistory) listSince(index uint64) iter.Seq[*historyEntry] {
	return func(yield func(*historyEntry) bool) {
		for age := uint64(1); age <= min(h.count, historyLength); age++ {
			if entry := h.entries.Get(uint32((h.count - age) % historyLength)); entry.index <= index || !yield(entry) {
				return
			}
		}
	}
}

// RevocationIndex returns the least index at which a state holds every revocation that s does.
func (s *Snapshot) RevocationIndex() uint64 {
	return max(s.accessVersion, s.EpochStartIndex())
}

// RevocationsSince covers every transaction after index, and what a new cluster epoch has undone since.
func (s *Snapshot) RevocationsSince(index uint64) (revocations Revocations) {
	history := &s.history
	isHistoryKnown := true
	if epochStart := s.EpochStartIndex(); index < epochStart {
		isHistoryKnown = history.commonIndex != 0 && index>>epochShift == history.commonIndex>>epochShift
		revocations.Lost = &wirev1.IndexRange{After: history.commonIndex, Before: epochStart}
		index = min(index, history.commonIndex)
	}
	if !isHistoryKnown || index < history.completeAfter {
		return Revocations{All: true}
	}
	for entry := range history.listSince(index) {
		if revocations.All {
			break
		}
		revocations.All = entry.revocations.All
		revocations.Identities = append(revocations.Identities, entry.revocations.Identities...)
		revocations.Services = append(revocations.Services, entry.revocations.Services...)
		revocations.Routers = append(revocations.Routers, entry.revocations.Routers...)
		if revocations.countIDs() > 4*maxListedRevocations {
			revocations.normalize()
		}
	}
	revocations.normalize()
	return revocations
}

// ListReaddressedServices returns those whose addresses or ports have changed after index, and within
// maxAge of the last revocation, as far as s remembers. It may repeat one.
func (s *Snapshot) ListReaddressedServices(index uint64, maxAge time.Duration) (services []ids.Service) {
	var lastTimeMs int64
	for entry := range s.history.listSince(index) {
		if lastTimeMs = max(lastTimeMs, entry.timeMs); lastTimeMs-entry.timeMs > maxAge.Milliseconds() {
			break
		}
		services = append(services, entry.readdressed...)
	}
	return services
}

// recordRevocations adds the finished transaction to the history. It skips the structure that the
// states before and after it share.
func (e *edit) recordRevocations() {
	e.recordFeed()
	entry := &historyEntry{index: e.index, timeMs: e.transaction.TimeMs}
	revocations := &entry.revocations
	old, current := e.base, e.Snapshot
	revocations.All = areSessionsOutdated(old, current)
	for before := range old.routers.rows.NotSharedWith(&current.routers.rows) {
		after := current.routers.rows.Get(before.Id)
		switch {
		case after == nil:
			entry.removals = append(entry.removals, Removal{Router: ids.Router(before.Id)})
		case policy.ContainsAll(after.Attributes, before.Attributes) && !isKeyReplaced(before.PublicKey, after.PublicKey):
			continue
		}
		revocations.Routers = append(revocations.Routers, ids.Router(before.Id))
	}
	for before := range old.services.rows.NotSharedWith(&current.services.rows) {
		if after := current.services.rows.Get(before.Id); after == nil {
			entry.removals = append(entry.removals, Removal{Service: ids.Service(before.Id)})
		} else if !slices.Equal(before.Addresses, after.Addresses) || !slices.Equal(before.Ports, after.Ports) {
			entry.readdressed = append(entry.readdressed, ids.Service(before.Id))
		}
	}
	for before := range old.policies.rows.NotSharedWith(&current.policies.rows) {
		if !revocations.All {
			revocations.addRule(old, old.rules.Rule(before.Id), current.rules.Rule(before.Id))
			revocations.normalize()
		}
	}
	revocations.addServices(old, current)
	e.recordIdentityLosses(entry)
	if revocations.normalize(); !revocations.IsEmpty() {
		e.accessVersion = e.index
		e.history.add(e.owner, entry)
	}
}

// areSessionsOutdated reports whether a token, a ticket or a statement may have become invalid.
func areSessionsOutdated(old, current *Snapshot) bool {
	for before := range old.controllers.rows.NotSharedWith(&current.controllers.rows) {
		for _, key := range before.SigningKeys {
			if isKeyReplaced(key.PublicKey, current.SigningKey(ids.Controller(before.Id), key.Id)) {
				return true
			}
		}
	}
	hasNewSettings := current.Version(apiv1.Kind_KIND_CLUSTER_SETTINGS) == current.index
	return hasNewSettings && (current.SessionTTL() < old.SessionTTL() || current.MaxIsolation() < old.MaxIsolation())
}

func isKeyReplaced(before, after []byte) bool {
	return len(before) > 0 && string(before) != string(after)
}

func (r *Revocations) addRule(old *Snapshot, before, after *policy.Rule) {
	keepsTargets := after != nil && after.Action == before.Action && after.Targets.Covers(&before.Targets)
	switch {
	case keepsTargets && after.Identities.Covers(&before.Identities):
	case len(before.Identities.IDs) > 0:
		for _, id := range before.Identities.IDs {
			if !keepsTargets || !after.Identities.Matches(policy.Entity{ID: id}) {
				r.Identities = append(r.Identities, ids.Identity(id))
			}
		}
	case before.Targets.All:
		r.All = true
	case before.Action == apiv1.Action_ACTION_USE_ROUTER:
		for _, id := range old.selectIDs(apiv1.Kind_KIND_ROUTER, &before.Targets) {
			r.Routers = append(r.Routers, ids.Router(id))
		}
	default:
		for _, id := range old.catalog.ListSelected(&before.Targets) {
			r.Services = append(r.Services, ids.Service(id))
		}
	}
}

func (r *Revocations) addServices(old, current *Snapshot) {
	for before := range old.services.rows.NotSharedWith(&current.services.rows) {
		r.Services = append(r.Services, ids.Service(before.Id))
	}
	for before := range old.terminators.rows.NotSharedWith(&current.terminators.rows) {
		r.Services = append(r.Services, ids.Service(before.ServiceId))
	}
	for _, pair := range [2][2]*Snapshot{{old, current}, {current, old}} {
		for settings := range pair[0].hostSettings.rows.NotSharedWith(&pair[1].hostSettings.rows) {
			r.Services = append(r.Services, ids.Service(settings.ServiceId))
		}
	}
}

// AttributeLossIndex returns the last index at which the identity lost an attribute. It is 0 if
// there is none since the state that this store was loaded from.
func (s *Snapshot) AttributeLossIndex(id ids.Identity) uint64 {
	return s.history.attributeLosses.Get(uint32(id))
}

// UnlistedLossIndex returns the last index of a loss that AttributeLossIndex may lack, or 0.
func (s *Snapshot) UnlistedLossIndex() uint64 { return s.history.loadedIndex }

// recordIdentityLosses updates attributeLosses, and adds the identities that may have lost a permission to entry.
func (e *edit) recordIdentityLosses(entry *historyEntry) {
	old, current := &e.base.identities, &e.identities
	for firstID, page := range old.pages.NotSharedWith(&current.pages) {
		for offset := range page.rows {
			before := &page.rows[offset]
			if before.nameLength == 0 {
				continue
			}
			id := firstID + uint32(offset)
			_, after := current.findRow(id)
			hasLostAttribute := after != nil &&
				!policy.ContainsAll(current.attributes.findAttributes(after.attributeSet), old.attributes.findAttributes(before.attributeSet))
			if hasLostAttribute {
				e.history.attributeLosses.Set(e.owner, id, e.index)
			} else if after == nil {
				e.history.attributeLosses.Set(e.owner, id, 0)
			}
			isDisabled := after == nil || after.has(flagBlocked) && !before.has(flagBlocked) || before.has(flagEnrolled) && after.keyIndex != before.keyIndex
			if isDisabled {
				entry.removals = append(entry.removals, Removal{Identity: ids.Identity(id)})
			}
			if isDisabled || hasLostAttribute || current.staff.Get(id) != nil && old.staff.Get(id) == nil {
				entry.revocations.Identities = append(entry.revocations.Identities, ids.Identity(id))
			}
		}
	}
}
