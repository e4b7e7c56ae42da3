package controllers

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// The state file holds the controllers' cached answers only while no controller is responsive, and so none can
// announce a revocation that the file lacks. A start that restores them equals a router that has been cut off meanwhile.

// cacheRestoreDelay lets a starting router reach a controller, which may know of later revocations, before it uses a saved cache.
const cacheRestoreDelay = protocol.CloseTimeout

// loadCache ignores a cache whose answers have all expired. Only the neighbors can tell the age of one from another boot.
func (p *Pool) loadCache(now clock.Instant) {
	saved := p.exportCache()
	p.exportCache = p.buildCache
	if saved == nil {
		return
	}
	if age := p.Clock.Now().Sub(clock.Instant(saved.BootTimeNs)); saved.BootId != p.Clock.BootID() || age >= 0 && age < protocol.KeySetLifetime {
		p.unrestoredCache, p.isCacheSaved = saved, true
		p.maxBorrowedMs = saved.TimeMs + protocol.KeySetLifetime.Milliseconds()
		p.Timers.Schedule(&clock.Timer{Fire: p.restoreCache}, now.Add(cacheRestoreDelay))
	}
}

// NeedsTime reports whether the router holds a cache from before a reboot.
func (p *Pool) NeedsTime() bool {
	return p.unrestoredCache != nil && p.unrestoredCache.BootId != p.Clock.BootID()
}

func (p *Pool) shouldSaveCache() bool {
	return !p.IsAvailable() && !p.IsRemoved() && (p.unrestoredCache != nil || p.ClusterTimeMs() != 0)
}

// superviseSavedCache adds the cache to the state file at the start of an outage, and removes it at the end.
func (p *Pool) superviseSavedCache() {
	if shouldSave := p.shouldSaveCache(); shouldSave != p.isCacheSaved {
		p.unrestoredCache, p.isCacheSaved = nil, shouldSave
		p.requestSave()
		p.feedFile.flush()
	}
}

func (p *Pool) buildCache() *wirev1.SavedCache {
	if !p.shouldSaveCache() {
		return nil
	}
	if p.unrestoredCache != nil {
		return p.unrestoredCache
	}
	bootTime := p.Clock.Now()
	saved := &wirev1.SavedCache{
		BootId: p.Clock.BootID(), BootTimeNs: int64(bootTime), TimeMs: p.readClusterTimeMs(bootTime), IsTimeBorrowed: p.witness.ReadTimeMs(bootTime) == 0,
		ChangesIndex: p.changesIndex, RevocationIndex: p.revocationIndex, Identities: p.Feed.ListIdentities(), FeedLease: p.Feed.ExportLease(),
	}
	for _, pending := range p.blocks.Values() {
		saved.Blocks = append(saved.Blocks, &wirev1.SavedBlock{Block: pending.relayed, PendingIndex: pending.pendingIndex, IdentityIds: protocol.ConvertIDs[uint32](pending.identities)})
	}
	p.handler.ExportCache(saved)
	return saved
}

func (p *Pool) restoreCache(now clock.Instant) {
	p.superviseSavedCache()
	saved := p.unrestoredCache
	if saved == nil {
		return
	}
	switch savedAt := clock.Instant(saved.BootTimeNs); {
	case p.NeedsTime() && !p.hasBorrowedTime():
		p.Timers.Schedule(&clock.Timer{Fire: p.restoreCache}, now.Add(protocol.HeartbeatInterval))
		return
	case p.NeedsTime():
	case saved.IsTimeBorrowed:
		p.borrowTime(saved.TimeMs, savedAt)
	default:
		p.witness.restoreTime(time.UnixMilli(saved.TimeMs), savedAt)
	}
	p.unrestoredCache = nil
	p.changesIndex, p.revocationIndex = saved.ChangesIndex, saved.RevocationIndex
	p.Feed.RestoreLease(saved.FeedLease)
	for _, answered := range saved.Identities {
		p.Feed.LearnIdentities(answered)
	}
	for _, pending := range saved.Blocks {
		p.restoreBlock(now, pending)
	}
	p.handler.RestoreCache(now, saved)
}

func (p *Pool) restoreBlock(now clock.Instant, saved *wirev1.SavedBlock) {
	key := string(saved.Block.GetSignedBlock())
	restored := p.blocks.Get(key)
	if restored == nil {
		restored = &block{relayed: saved.Block, pendingIndex: saved.PendingIndex}
		p.findCoveredIdentities(restored)
		p.blocks.Set(key, restored)
	}
	p.enforceBlock(now, restored)
	for _, identity := range protocol.ConvertIDs[ids.Identity](saved.IdentityIds) {
		if !slices.Contains(restored.identities, identity) {
			restored.identities = append(restored.identities, identity)
			p.denyIdentity(now, identity)
		}
	}
}
