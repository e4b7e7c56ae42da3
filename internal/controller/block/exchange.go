package block

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/netdial"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// shareTimeout covers a handshake across regions and the peer's saveTimeout.
	shareTimeout = 900 * time.Millisecond
	// maxCommittedCount bounds the committed blocks that a starting peer receives.
	maxCommittedCount = 4096
	// maxObservationGap is the longest time between two observations of quorum that counts as continuous.
	maxObservationGap = 4 * reconcileInterval
)

// exchangeBlocks offers blocks to every peer and adopts those that the peers hold.
// It returns the names of the peers that did not refuse them, and whether each has saved blocks.
func (m *Manager) exchangeBlocks(ctx context.Context, blocks []*apiv1.PendingBlock) (savedByPeer map[string]bool) {
	ctx, cancel := context.WithTimeout(ctx, shareTimeout)
	defer cancel()
	return m.exchangeAfterLookup(ctx, blocks)
}

// exchangeAfterLookup is exchangeBlocks, except that each peer's shareTimeout excludes the lookup of its name.
func (m *Manager) exchangeAfterLookup(ctx context.Context, blocks []*apiv1.PendingBlock) (savedByPeer map[string]bool) {
	var (
		calls sync.WaitGroup
		mutex sync.Mutex
	)
	savedByPeer = map[string]bool{}
	for peer := range m.options.Store.Current().Controllers() {
		if peer.Id == m.options.Credentials.ID {
			continue
		}
		calls.Go(func() {
			ctx, cancel := netdial.WithTimeoutAfterLookup(ctx, shareTimeout)
			defer cancel()
			offer := &apiv1.PendingBlocks{Version: formatVersion, Blocks: m.exportBlocks(blocks)}
			if !m.hasAskedPeers.Load() {
				offer.StartingIndex = m.options.Store.Current().Index()
			}
			reply, err := m.options.Share(ctx, peer, offer)
			if err != nil {
				return
			}
			if err := m.adoptBlocks(reply.Blocks); err != nil {
				m.options.Logger.Warn("cannot adopt the emergency blocks of a peer", "peer", peer.Name, "error", err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if !reply.Refused {
				savedByPeer[peer.Name] = reply.Saved
			}
		})
	}
	calls.Wait()
	return savedByPeer
}

// adoptBlocks enforces a peer's blocks, except those that committed state has settled.
func (m *Manager) adoptBlocks(blocks []*apiv1.PendingBlock) error {
	var adopted []*apiv1.PendingBlock
	for _, block := range blocks {
		if block.DecidedAt != nil {
			block = m.dateBlock(block)
		}
		if !m.pending.containsBlock(block) && !m.isEcho(block) && m.settle(block) == Pending {
			adopted = append(adopted, block)
		}
	}
	return m.pending.addBlocks(append(adopted, m.resolveNames(adopted)...)...)
}

// Receive enforces the blocks that a peer shares, and answers with those that the peer lacks.
func (m *Manager) Receive(shared *apiv1.PendingBlocks) (*apiv1.ShareBlocksResponse, error) {
	if err := checkVersion(shared); err != nil {
		return nil, err
	}
	if err := m.adoptBlocks(shared.Blocks); err != nil {
		return nil, err
	}
	offered := make(map[blockKey]*apiv1.PendingBlock, len(shared.Blocks))
	for _, block := range shared.Blocks {
		offered[newBlockKey(block)] = block
	}
	others := slices.DeleteFunc(m.pending.listBlocks(), func(block *apiv1.PendingBlock) bool { return block.EqualVT(offered[newBlockKey(block)]) })
	isEnforced := func(block *apiv1.PendingBlock) bool {
		settlement := m.settle(block)
		return settlement == Pending || settlement == Committed
	}
	return &apiv1.ShareBlocksResponse{
		Saved: len(shared.Blocks) == 0 || m.pending.waitUntilSaved(), Refused: len(shared.Blocks) > 0 && !slices.ContainsFunc(shared.Blocks, isEnforced),
		Blocks: append(m.exportBlocks(others), m.listCommitted(shared.StartingIndex)...),
	}, nil
}

// listCommitted returns the latest committed blocks, as pending ones, if a starting peer at index may lack them.
// That peer may be unable to apply the log, and may have lost its own copy with a full disk.
func (m *Manager) listCommitted(index uint64) (blocks []*apiv1.PendingBlock) {
	snapshot := m.options.Store.Current()
	if index == 0 || index >= snapshot.AccessVersion() {
		return nil
	}
	for identity := range snapshot.Identities() {
		if identity.BlockedMs != 0 {
			blocks = append(blocks, &apiv1.PendingBlock{IdentityId: uint32(identity.ID), Identity: identity.Name, DecidedMs: identity.BlockedMs, Index: snapshot.AccessVersion()})
		}
	}
	slices.SortFunc(blocks, compareDecisions)
	return blocks[max(0, len(blocks)-maxCommittedCount):]
}

// Status is the lease's status, except that a controller which has just started is
// not ready until it has asked its peers for the blocks that it missed.
func (m *Manager) Status() lease.Status {
	status := m.options.ReadStatus()
	if !m.hasAskedPeers.Load() {
		status.Ready = false
		status.Quorum = false
	}
	return status
}

// askPeersAtStart first waits for the peers' addresses, which an empty disk lacks.
func (m *Manager) askPeersAtStart(ctx context.Context) {
	for changed := m.options.Store.Changed(); !hasMembers(m.options.Store.Current()); changed = m.options.Store.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
	m.exchangeAfterLookup(ctx, m.pending.listBlocks())
	m.hasAskedPeers.Store(true)
}

func hasMembers(snapshot *store.Snapshot) bool { return snapshot.Count(apiv1.Kind_KIND_CONTROLLER) > 0 }

// IsSynchronized reports whether this controller has asked its peers for their
// blocks since its last outage. Until then it must propose no actor's write,
// because a peer may have blocked that actor during the outage.
func (m *Manager) IsSynchronized() bool {
	observedAt := clock.Instant(m.synchronizedAt.Load())
	return observedAt != 0 && clock.ReadProcessClock().Sub(observedAt) < maxObservationGap && !isOutage(m.options.ReadStatus())
}

// isOutage reports whether a controller lacks quorum for another reason than an election or a long apply.
// During those, a block reaches it as it does with quorum: from the peer that takes it.
func isOutage(status lease.Status) bool { return !status.FollowsLeader() && !status.IsElecting }

// Synchronize asks the peers for their blocks unless IsSynchronized holds. The
// caller has just seen quorum. It returns within shareTimeout, and concurrent
// calls share one exchange.
func (m *Manager) Synchronize(ctx context.Context) {
	_, _, _ = m.synchronizations.Do("", func() (any, error) {
		if !m.IsSynchronized() {
			m.exchangeBlocks(context.WithoutCancel(ctx), m.pending.listBlocks())
		}
		m.synchronizedAt.Store(int64(clock.ReadProcessClock()))
		return nil, nil
	})
}

// observeQuorum keeps IsSynchronized true until the next outage.
func (m *Manager) observeQuorum(ctx context.Context) {
	if m.options.ReadStatus().FollowsLeader() || m.IsSynchronized() {
		m.Synchronize(ctx)
	} else {
		m.synchronizedAt.Store(0)
	}
}
