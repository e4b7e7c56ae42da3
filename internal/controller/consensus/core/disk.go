package core

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// diskStallTimeout is how long a batch may be unwritten before the member
	// refuses work that needs its disk.
	diskStallTimeout = 2 * time.Second
	// diskFailureTimeout is how long after diskState.dueAt a batch may be unwritten before the writes in flight stop waiting for it.
	// It exceeds diskStallTimeout, so that disks that stopped at the same time no longer count as working by then.
	diskFailureTimeout = diskStallTimeout + renewalInterval
	// minDiskRate is the rate, in bytes a second, that a working disk is assumed to reach.
	minDiskRate    = 256 << 10
	diskRetryDelay = 500 * time.Millisecond
	// maxMetadataRecords bounds the log of an idle cluster, which grows by
	// renewals alone and so never reaches a checkpoint. It is about three hours of them.
	maxMetadataRecords = 20_000
)

// diskState groups changes into batches, with one in flight at a time. The
// state in memory is ahead of the disk, and whatever depends on durability
// waits in runAfterSync.
type diskState struct {
	metadata  *peerv1.Metadata
	hardState *peerv1.HardState

	// The content of the next batch.
	dirty, metadataDirty, needsRewrite bool
	entries, overlay                   []*peerv1.Entry
	afterNext                          []func()

	// metadataRecordCount counts the batches with metadata since the last rewrite.
	metadataRecordCount int

	// inFlight is the counter that the batch in flight makes durable, or nil.
	inFlight      *wirev1.DiskCounter
	afterInFlight []func()
	// attemptedAt is when the oldest batch that is not durable was first attempted.
	attemptedAt clock.Instant
	// dueAt is until when its size, a recent slow batch or a stall of every disk explains that the batch in flight is unwritten.
	dueAt   clock.Instant
	failed  bool
	retryAt clock.Instant
	// peerWrittenAt is when another voter was last heard to have completed a batch.
	peerWrittenAt clock.Instant
	// counter is the last one known to be durable. No other is announced.
	counter *wirev1.DiskCounter
}

func (c *Core) markMetadataDirty() { c.disk.dirty, c.disk.metadataDirty = true, true }

// markRewrite makes the next batch replace the log file.
func (c *Core) markRewrite() { c.disk.dirty, c.disk.needsRewrite = true, true }

// runAfterSync runs continuation once every change so far is durable.
// Continuations run in the order of their registration.
func (c *Core) runAfterSync(continuation func()) {
	switch disk := &c.disk; {
	case disk.dirty:
		disk.afterNext = append(disk.afterNext, continuation)
	case disk.inFlight != nil:
		disk.afterInFlight = append(disk.afterInFlight, continuation)
	default:
		continuation()
	}
}

func (c *Core) isDiskStalled() bool {
	return c.disk.failed || c.disk.inFlight != nil && c.now.Sub(c.disk.attemptedAt) >= diskStallTimeout
}

// hasDiskFailed reports whether the last batch returned an error, or the one in flight is overdue while another voter's disk works.
// If every disk is stalled, the cause is the load or shared storage, and the writes in flight may yet succeed.
func (c *Core) hasDiskFailed() bool {
	return c.disk.failed || c.disk.inFlight != nil && c.now.Sub(c.disk.dueAt) >= diskFailureTimeout && c.hasPeerWrittenRecently()
}

func (c *Core) hasPeerWrittenRecently() bool {
	return c.now.Sub(c.disk.peerWrittenAt) < diskStallTimeout
}

// recordPeerWrite follows a rise of another voter's counter. Disks that stalled together
// resume one after another, so the first gives this one a new diskFailureTimeout.
func (c *Core) recordPeerWrite() {
	if !c.hasPeerWrittenRecently() {
		c.extendDueTime(0)
	}
	c.disk.peerWrittenAt = c.now
}

// extendDueTime moves diskState.dueAt to at least duration from now, but no further than a write can wait.
func (c *Core) extendDueTime(duration time.Duration) {
	c.disk.dueAt = max(c.disk.dueAt, c.now.Add(min(duration, MaxWriteDuration)))
}

// lacksWritableMajority reports whether the voters that are heard form a majority only together with some whose disk is
// unusable. Those still answer heartbeats, so rounds succeed while nothing can commit. isUnusable judges a voter's Status.
func (c *Core) lacksWritableMajority(isUnusable func(*peerv1.Status) bool) bool {
	own := &peerv1.Status{DiskStalled: c.isDiskStalled(), DiskFailed: c.hasDiskFailed()}
	hasUnusableDisk := func(member *peerv1.Member) bool {
		if member.RaftId == c.disk.metadata.RaftId {
			return isUnusable(own)
		}
		peer := c.findPeer(getController(member.RaftId))
		return c.hasRecentStatus(peer) && isUnusable(peer.status)
	}
	isWritable := func(member *peerv1.Member) bool {
		return !hasUnusableDisk(member) && c.now.Sub(c.getLastHeard(member.RaftId)) < inFlightTimeout
	}
	return c.countVoters(hasUnusableDisk) > 0 && c.countVoters(isWritable) <= c.countVoters(isAnyMember)/2
}

func (c *Core) buildCounter() *wirev1.DiskCounter {
	return &wirev1.DiskCounter{
		ControllerId: uint32(c.config.Self),
		ClusterEpoch: c.disk.metadata.Epoch.GetNumber(),
		RaftId:       c.disk.metadata.RaftId,
		Counter:      c.disk.hardState.DiskCounter,
		Voting:       c.witness.verified || c.witness.isFirstStart(),
	}
}

func (c *Core) startBatch() {
	disk := &c.disk
	if !disk.dirty || disk.inFlight != nil || disk.failed && c.now < disk.retryAt {
		return
	}
	disk.hardState.DiskCounter++
	batch := &peerv1.LogBatch{HardState: disk.hardState.CloneVT(), Entries: disk.entries, Overlay: disk.overlay}
	if disk.needsRewrite || disk.metadataRecordCount >= maxMetadataRecords {
		disk.metadataRecordCount = 0
		scheduled := c.log.scheduled
		batch.Base = &peerv1.LogBase{Index: scheduled.index, Term: scheduled.term, Membership: c.log.membership}
		batch.Entries = c.readLogAfter(scheduled.index)
		batch.Overlay = slices.Clone(c.history.listAfter(disk.metadata.SnapshotIndex))
	}
	if batch.Base != nil || disk.metadataDirty {
		disk.metadataRecordCount++
		batch.Metadata = disk.metadata.CloneVT()
		batch.Metadata.Witnessed = c.listWitnessed()
	}
	disk.dirty, disk.metadataDirty, disk.needsRewrite = false, false, false
	disk.entries, disk.overlay = nil, nil
	disk.inFlight, disk.attemptedAt = c.buildCounter(), c.now
	c.extendDueTime(time.Duration(batch.SizeVT()) * (time.Second / minDiskRate))
	disk.afterInFlight, disk.afterNext = disk.afterNext, nil
	c.effects.Batch = batch
}

// HandleWritten completes Effects.Batch. After an error the Core rewrites its
// whole log, repeatedly, until the disk accepts it.
func (c *Core) HandleWritten(err error) {
	c.readClock()
	disk := &c.disk
	counter, continuations := disk.inFlight, disk.afterInFlight
	disk.inFlight, disk.afterInFlight = nil, nil
	if err != nil {
		if !disk.failed {
			c.config.Logger.Error("log write failed; this member accepts no entries until a retry succeeds", "error", err)
		}
		disk.failed, disk.retryAt = true, c.now.Add(diskRetryDelay)
		disk.afterNext = append(continuations, disk.afterNext...)
		c.markRewrite()
		return
	}
	if disk.failed {
		c.config.Logger.Info("log writes resumed")
	}
	disk.failed, disk.counter = false, counter
	c.extendDueTime(2 * c.now.Sub(disk.attemptedAt))
	for _, continuation := range continuations {
		continuation()
	}
}

// IsDurable reports whether every change so far is on disk.
func (c *Core) IsDurable() bool { return !c.disk.dirty && c.disk.inFlight == nil }
