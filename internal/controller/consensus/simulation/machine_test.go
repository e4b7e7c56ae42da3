package simulation

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/storage"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// disk holds only what is durable. log is nil on an empty one.
type disk struct {
	log       *peerv1.LogBatch
	snapshots map[uint64][]byte
}

func newDisk() disk { return disk{snapshots: make(map[uint64][]byte)} }

func (d disk) clone() disk {
	copied := disk{snapshots: maps.Clone(d.snapshots)}
	if log := d.log; log != nil {
		copied.log = &peerv1.LogBatch{
			Base: log.Base, Metadata: log.Metadata, HardState: log.HardState,
			Entries: slices.Clone(log.Entries), Overlay: slices.Clone(log.Overlay),
		}
	}
	return copied
}

func (d *disk) writeBatch(batch *peerv1.LogBatch) {
	if d.log == nil {
		d.log = new(peerv1.LogBatch)
	}
	requireNoError(storage.MergeBatch(d.log, batch))
}

func (d disk) writeSnapshot(snapshot replica.Snapshot) int {
	var content bytes.Buffer
	requireNoError(snapshot.Encode(&content))
	d.snapshots[snapshot.Header.Index] = content.Bytes()
	return content.Len()
}

func (d disk) readCounter() *wirev1.DiskCounter {
	metadata := d.log.GetMetadata()
	return &wirev1.DiskCounter{ClusterEpoch: metadata.GetEpoch().GetNumber(), RaftId: metadata.GetRaftId(), Counter: d.log.GetHardState().GetDiskCounter()}
}

// machine is a controller's host. It implements clock.Clock.
type machine struct {
	world   *world
	id      ids.Controller
	region  string
	process *process

	bootCount int
	bootedAt  time.Duration
	// driftPPM is the error of the monotonic clock's rate, and wallOffset that of the wall clock.
	driftPPM   int64
	wallOffset time.Duration

	disk, oldDisk           disk
	stalledUntil, fullUntil time.Duration
	// savedMembership is in the credentials file, which a restore of disk leaves unchanged.
	savedMembership        core.MembershipRecord
	hasFullCredentialsDisk bool
	// degraded means that the cluster cannot count on this member's vote until it has rejoined.
	degraded bool
	// joinedAt is when degraded was last cleared.
	joinedAt time.Duration
	// held keeps the machine off, as the operator of a forced recovery attests.
	held bool
	// servedIndex is the greatest index that the machine has served while ready, and appliedIndex at all.
	servedIndex, appliedIndex uint64
	// undetectable is set while an old disk runs that no router can expose. It may then serve an older index.
	undetectable bool
	// hasMissedTime is set once the monotonic clock has skipped counting some time.
	hasMissedTime bool
}

func (m *machine) Now() clock.Instant {
	uptime := m.world.now - m.bootedAt
	return clock.Instant(uptime + uptime*time.Duration(m.driftPPM)/1e6)
}

func (m *machine) Wall() time.Time { return m.world.getTrueTime().Add(m.wallOffset) }

func (m *machine) BootID() string { return strconv.Itoa(m.bootCount) }

func (m *machine) boot() {
	m.bootCount++
	m.bootedAt, m.driftPPM = m.world.now-m.world.drawDuration(30*time.Second), m.world.random.Int64N(201)-100
}

func (m *machine) bootstrap() {
	m.disk, m.oldDisk = newDisk(), newDisk()
	command := commandAddLast
	if m.world.profile.growsFromOne {
		if command = commandKeepFirst; m.id != 1 {
			return
		}
	}
	state := newStateMachine(m.world)
	genesis := replica.New(clusterID, m.id, state)
	requireNoError(genesis.ApplyGenesis(startTime, encodeCommand(command, 0)))
	snapshot := genesis.Capture()
	batch, err := core.BuildFirstBatch(snapshot.Header, m.id, state.Controllers(), nil)
	requireNoError(err)
	m.disk.writeSnapshot(snapshot)
	m.disk.writeBatch(batch)
	m.oldDisk = m.disk.clone()
}

func (m *machine) isFenced() bool { return m.disk.log.GetMetadata().GetFenceReason() != "" }

func (m *machine) start() {
	w := m.world
	if m.process != nil || m.held || m.isFenced() {
		return
	}
	p := &process{machine: m, world: w, state: newStateMachine(w), startedAt: w.now, pausedUntil: w.suspendedUntil}
	p.replica = replica.New(clusterID, m.id, p.state)
	var err error
	p.core, err = core.New(core.Config{
		ClusterID: clusterID, Self: m.id, Clock: m, Logger: w.newLogger(m.id),
		Random:            rand.New(rand.NewPCG(w.random.Uint64(), 0)),
		MinCheckpointSize: w.profile.checkpointSize,
		SavedMembership:   m.savedMembership,
		DeletesController: func(command []byte, name string) bool {
			return commandKind(command[0]) == commandRemoveLast && name == strconv.Itoa(len(w.machines))
		},
		SignEpoch: func(*wirev1.ClusterEpoch) { w.degradeOthers(m) },
	}, m.disk.clone().log)
	requireNoError(err)
	w.writeTrace("start %d", m.id)
	m.process = p
	p.performTask(p.core.Flush().Tasks[0])
	if !m.degraded {
		w.checkMonotonicIndex(p)
	}
	p.joining = p.state.servedIndex == 0
	p.flush()
	p.tick()
	w.router.connect(p)
	w.updateQuorumState()
}

// crash ends the process. Its batch in flight is durable or lost.
func (m *machine) crash() {
	w, p := m.world, m.process
	if p == nil {
		return
	}
	w.writeTrace("crash %d", m.id)
	m.process = nil
	if p.batch != nil && w.drawChance(0.5) {
		m.disk.writeBatch(p.batch)
	}
	if w.recovery == m {
		w.endRecovery()
	}
	w.updateQuorumState()
}
