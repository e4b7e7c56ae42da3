package controllers

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A controller of v0.4.1 sends no notice of the feed. What it names as revoked is suspected until the replica has reached it.

func (f *Feed) suspectChanges(now clock.Instant, changes *wirev1.Changes) {
	f.update(now, 0, func() error {
		lost := feed.ConvertChanges(changes)
		f.saveLosses(lost)
		f.AddLosses(lost)
		return nil
	})
}

// suspectSubjects takes what has no access at index. It does nothing if a notice has covered that.
func (f *Feed) suspectSubjects(now clock.Instant, index uint64, subjects []*wirev1.Denial) {
	if index <= f.heardIndex || len(subjects) == 0 {
		return
	}
	changes := &wirev1.Changes{RevocationIndex: index}
	for _, subject := range subjects {
		switch {
		case subject.GetIdentityId() != 0:
			changes.Identities = append(changes.Identities, subject.IdentityId)
		case subject.GetServiceId() != 0:
			changes.Services = append(changes.Services, subject.ServiceId)
		case subject.GetRouterId() != 0:
			changes.Routers = append(changes.Routers, subject.RouterId)
		}
	}
	f.suspectChanges(now, changes)
}

// migrateDenials moves the denials that a router of v0.4.1 has saved into the replica.
func (f *Feed) migrateDenials(now clock.Instant) {
	for _, saved := range slices.Concat(f.pool.state.Denials, f.pool.state.Refusals) {
		f.suspectSubjects(now, saved.Index, []*wirev1.Denial{saved.Denial})
	}
	f.pool.state.Denials, f.pool.state.Refusals = nil, nil
}
