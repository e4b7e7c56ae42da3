package policy

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxCheckedChanges bounds the changed services that a page checks one by one. After a larger edit it compares
	// the two views, so that an import costs an identity which it does not concern only the size of its own view.
	maxCheckedChanges = 512
	// pageItemOverhead bounds the encoding of a removed ID, and the framing of an entry.
	pageItemOverhead = 5
)

// ReadViewPage returns what brings a device from held towards the present view of identity: first the changes among the
// services that it has, and then those that it lacks, in order of ID. Only its last item may exceed maxSize bytes.
//
// Invariant: a device that applies the page holds exactly the present view's services below the new position's end_id.
// So a view that changes between pages, or whose pages come from different controllers, still ends as one state.
// The page starts from nothing if c does not remember the version of held, or the identity's attributes have changed.
func (c *Catalog) ReadViewPage(identity Entity, held *wirev1.ViewPosition, maxSize int) *wirev1.ViewPage {
	identityHash, _ := hashMessage(&wirev1.FeedRecord{Id: identity.ID, Attributes: identity.Attributes})
	builder := pageBuilder{
		page:          &wirev1.ViewPage{Position: &wirev1.ViewPosition{Version: c.digest ^ identityHash, EndId: protocol.EndOfView}},
		remainingSize: maxSize,
	}
	if base := c.findVersion(held.GetVersion() ^ identityHash); base != nil && held.GetEndId() > 0 {
		builder.page.Base = &wirev1.ViewPosition{Version: held.Version, EndId: held.EndId}
		for _, id := range c.listCandidates(base, identity) {
			if id >= held.EndId {
				break
			}
			if after := c.findDialable(identity, id); after != base.findDialable(identity, id) && !builder.addItem(id, after) {
				return builder.page
			}
		}
	}
	if firstID := builder.page.Base.GetEndId(); firstID != protocol.EndOfView {
		view := c.View(identity)
		offset, _ := slices.BinarySearch(view.ServiceIDs, firstID)
		for _, service := range view.services[offset:] {
			if !builder.addItem(service.Id, service) {
				break
			}
		}
	}
	return builder.page
}

type pageBuilder struct {
	page          *wirev1.ViewPage
	remainingSize int
}

// addItem takes ascending IDs, and nil for a removal. If the page is full, it ends the page before id and returns false.
func (b *pageBuilder) addItem(id uint32, service *apiv1.Service) bool {
	if b.remainingSize <= 0 {
		b.page.Position.EndId = id
		return false
	}
	b.remainingSize -= pageItemOverhead
	if service == nil {
		b.page.RemovedIds = append(b.page.RemovedIds, id)
		return true
	}
	entry := newPageEntry(service)
	b.page.Services = append(b.page.Services, entry)
	b.remainingSize -= entry.SizeVT()
	return true
}

func newPageEntry(service *apiv1.Service) *wirev1.ServiceEntry {
	entry := newServiceEntry(service)
	entry.Id = service.Id
	return entry
}

// findDialable returns nil unless the service with id is in the view of identity.
func (c *catalogVersion) findDialable(identity Entity, id uint32) *apiv1.Service {
	if service := c.services.Get(id); service != nil && c.rules.Allows(apiv1.Action_ACTION_DIAL, identity, Entity{id, service.Attributes}) {
		return service
	}
	return nil
}

// listCandidates returns ascending IDs that include every service in which the views of identity in c and in base differ.
func (c *catalogVersion) listCandidates(base *catalogVersion, identity Entity) []uint32 {
	if base == c {
		return nil
	}
	words, isComplete := c.appendUnshared(nil, base)
	if isComplete {
		words, isComplete = base.appendUnshared(words, c)
	}
	baseRules, currentRules := &base.rules, &c.rules
	if !isComplete {
		words, baseRules, currentRules = nil, &Index{}, &Index{}
	}
	words = c.appendGranted(words, baseRules, identity)
	return mergeWords(base.appendGranted(words, currentRules, identity)).list()
}

// appendUnshared appends the IDs of the services that other lacks, unless there are over maxCheckedChanges.
func (c *catalogVersion) appendUnshared(words []word, other *catalogVersion) (_ []word, isComplete bool) {
	count := 0
	for service := range c.services.NotSharedWith(&other.services) {
		if count++; count > maxCheckedChanges {
			return words, false
		}
		words = appendID(words, service.Id)
	}
	return words, true
}

// appendGranted appends the IDs of the services that the dial rules of identity select. It skips the parts of a rule that others has too.
func (c *catalogVersion) appendGranted(words []word, others *Index, identity Entity) []word {
	for _, id := range c.rules.FindRules(apiv1.Action_ACTION_DIAL, IdentitySide, identity) {
		rule, other := c.rules.Rule(id), others.Rule(id)
		switch {
		case other == rule:
		case other != nil && other.Action == rule.Action && other.Identities.Matches(identity):
			words = c.appendSelected(words, rule.Targets.subtract(&other.Targets))
		default:
			words = c.appendSelected(words, &rule.Targets)
		}
	}
	return words
}
