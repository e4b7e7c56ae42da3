package block

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// A controller without cluster time makes an undated block, and records its monotonic clock. The date
// that the block gets later is that of the decision, so that it does not apply to an identity that took the name in between.

func (m *Manager) readLocalTime() *apiv1.LocalTime {
	return &apiv1.LocalTime{BootId: m.options.Clock.BootID(), TimeMs: time.Duration(m.options.Clock.Now()).Milliseconds()}
}

// measureAge returns the milliseconds since the decision of an undated block, or 0 after a reboot, which errs toward denial.
func (m *Manager) measureAge(block *apiv1.PendingBlock) int64 {
	switch now := m.readLocalTime(); block.DecidedAt.GetBootId() {
	case "":
		// The time is relative to its arrival from a peer.
		return max(-block.DecidedAt.GetTimeMs(), 0)
	case now.BootId:
		return now.TimeMs - block.DecidedAt.TimeMs
	}
	return 0
}

// dateBlock returns block with a cluster time or, failing that, with a time on this controller's clock.
func (m *Manager) dateBlock(block *apiv1.PendingBlock) *apiv1.PendingBlock {
	if block.DecidedMs != 0 {
		return block
	}
	dated, now := block.CloneVT(), m.readLocalTime()
	if status := m.options.ReadStatus(); !status.ClusterTime.IsZero() {
		ageMs := m.measureAge(block)
		dated.DecidedMs, dated.DecidedAt = status.ClusterTime.UnixMilli()-ageMs, nil
		if isByName(block) && block.BlockId != 0 {
			dated.DecidedMs += boundClockLag(m.options.Store.Current(), status.Age+time.Duration(ageMs)*time.Millisecond)
		}
		return signBlock(m.options.Credentials, dated)
	}
	if block.DecidedAt.GetBootId() == now.BootId {
		return block
	}
	now.TimeMs -= m.measureAge(block)
	dated.DecidedAt = now
	return dated
}

// recordDecisions keeps decidedAt for correctDate. The blocks are pending.
func (m *Manager) recordDecisions(blocks []*apiv1.PendingBlock, decidedAt clock.Instant) {
	for _, block := range blocks {
		if isByName(block) && block.BlockId != 0 && block.DecidedMs != 0 {
			m.decisionInstants.Store(newBlockKey(block), decidedAt)
		}
	}
}

// correctDate returns block with a later date if cluster time has since shown that this controller's was behind at the decision,
// as after a pause of its virtual machine. A deletion that preceded the decision would otherwise void the block.
func (m *Manager) correctDate(block *apiv1.PendingBlock) *apiv1.PendingBlock {
	decidedAt, isRecorded := m.decisionInstants.Load(newBlockKey(block))
	now := m.options.ReadStatus().ClusterTime
	if !isRecorded || now.IsZero() {
		return block
	}
	age := m.options.Clock.Now().Sub(decidedAt.(clock.Instant))
	decidedMs := now.Add(-age).UnixMilli() - m.options.Store.Current().SumTimeStepsAfter(block.Index)
	if decidedMs <= block.DecidedMs {
		return block
	}
	corrected := block.CloneVT()
	corrected.DecidedMs = decidedMs + boundClockLag(m.options.Store.Current(), age)
	return signBlock(m.options.Credentials, corrected)
}

// exportBlocks returns blocks in the form that a peer receives.
func (m *Manager) exportBlocks(blocks []*apiv1.PendingBlock) []*apiv1.PendingBlock {
	exported := make([]*apiv1.PendingBlock, len(blocks))
	for i, block := range blocks {
		if exported[i] = block; block.DecidedMs == 0 {
			exported[i] = block.CloneVT()
			exported[i].DecidedAt = &apiv1.LocalTime{TimeMs: -m.measureAge(block)}
		}
	}
	return exported
}

// isEcho reports whether an undated block from a peer is one that this controller holds. The time in transit makes it look newer.
func (m *Manager) isEcho(block *apiv1.PendingBlock) bool {
	held := m.pending.findBlock(newBlockKey(block))
	return block.DecidedMs == 0 && held != nil && m.measureAge(held)-m.measureAge(block) <= 2*shareTimeout.Milliseconds()
}
