package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// process takes the place of the goroutine driver.
type process struct {
	world   *world
	machine *machine
	core    *core.Core
	replica *replica.Replica
	state   *stateMachine

	startedAt, pausedUntil time.Duration
	// deferred holds the inputs that arrived during a pause, in order.
	deferred     []func()
	flushPending bool
	batch        *peerv1.LogBatch
	// tasksDoneAt keeps the replica's tasks in order. A test raises it to delay them.
	tasksDoneAt time.Duration
	peers       []*wirev1.ControllerInfo
	joining     bool
	// heardByRouter is set once the router has sent its Hello.
	heardByRouter bool
	// keyRevocation is the open core.Effects.RevokeKeys, or 0.
	keyRevocation uint64
}

func (p *process) isRunning() bool {
	return p != nil && p.machine.process == p && p.world.now >= p.pausedUntil && len(p.deferred) == 0
}

// schedule runs input after delay, or later if the process is paused, or never if it has ended.
func (p *process) schedule(delay time.Duration, input func()) {
	p.world.schedule(delay, func() { p.deliver(input) })
}

func (p *process) deliver(input func()) {
	switch {
	case p.machine.process != p:
	case !p.isRunning():
		if p.deferred = append(p.deferred, input); len(p.deferred) == 1 {
			p.world.schedule(p.pausedUntil-p.world.now, p.resume)
		}
	default:
		input()
		// The driver sometimes handles several inputs before one Flush.
		if !p.flushPending && p.world.random.Uint32()%16 == 0 {
			p.flushPending = true
			p.schedule(p.world.drawDuration(5*time.Millisecond), func() { p.flushPending = false })
		}
		if !p.flushPending {
			p.flush()
		}
	}
}

func (p *process) resume() {
	inputs := p.deferred
	p.deferred = nil
	for _, input := range inputs {
		p.deliver(input)
	}
}

func (p *process) tick() {
	p.schedule(core.TickInterval, func() {
		p.core.Tick()
		p.tick()
	})
}

func (p *process) accepts(peer ids.Controller) bool {
	return p.joining || slices.ContainsFunc(p.peers, func(known *wirev1.ControllerInfo) bool { return ids.Controller(known.Id) == peer })
}

func (p *process) flush() {
	w, effects := p.world, p.core.Flush()
	if effects.Peers != nil {
		p.peers = effects.Peers
	}
	for _, message := range effects.Messages {
		w.sendMessage(p, message)
	}
	if effects.Batch != nil {
		p.batch = effects.Batch
		p.accessDisk(p.finishBatch)
	}
	for _, task := range effects.Tasks {
		p.tasksDoneAt = max(p.tasksDoneAt, w.now+w.drawDuration(w.profile.diskLatency/4))
		p.schedule(p.tasksDoneAt-w.now, func() { p.performTask(task) })
	}
	if effects.FetchFrom != 0 {
		p.fetchSnapshot(w.machines[effects.FetchFrom-1])
	}
	if effects.SaveMembership != nil {
		p.saveMembership(*effects.SaveMembership)
	}
	if effects.RevokeKeys != 0 {
		w.counts["key revocation"]++
		p.keyRevocation = effects.RevokeKeys
		p.schedule(0, func() { p.revokeKeys(effects.RevokeKeys) })
	}
	if effects.QueryRouters {
		w.router.answerQuery(p)
	}
	if record := p.core.LeaseRecord(); record.Ready {
		p.joining = false
		w.checkMonotonicIndex(p)
	}
	if p.core.IsDurable() && p.machine.isFenced() {
		w.counts["fenced"]++
		p.machine.crash()
	}
}

// accessDisk calls complete after the disk's latency and any stall.
func (p *process) accessDisk(complete func(err error)) {
	w, m := p.world, p.machine
	p.schedule(max(m.stalledUntil-w.now, 0)+w.drawDuration(w.profile.diskLatency), func() {
		if w.now < m.fullUntil {
			complete(syscall.ENOSPC)
		} else {
			complete(nil)
		}
	})
}

func (p *process) saveMembership(record core.MembershipRecord) {
	p.accessDisk(func(err error) {
		if p.machine.hasFullCredentialsDisk {
			err = syscall.ENOSPC
		}
		if err != nil {
			p.core.HandleMembershipError(err)
			return
		}
		p.machine.savedMembership = record
		p.core.HandleMembershipSaved(record)
	})
}

// revokeKeys repeats the write until it is acknowledged, or a later request has replaced request.
func (p *process) revokeKeys(request uint64) {
	if p.keyRevocation != request {
		return
	}
	w := p.world
	w.submitAndNotify(p, core.KindWrite, fmt.Sprint("revocation ", len(w.history.attempts)), commandRevokeKeys, func(response core.Response) {
		if response.Err != nil {
			p.schedule(100*time.Millisecond, func() { p.revokeKeys(request) })
			return
		}
		p.schedule(0, func() {
			if p.core.HandleKeysRevoked(request); p.keyRevocation == request {
				p.keyRevocation = 0
			}
		})
	})
}

func (p *process) finishBatch(err error) {
	// A write that reports an error may have reached the disk all the same.
	if err == nil || p.world.drawChance(0.2) {
		p.machine.disk.writeBatch(p.batch)
	}
	p.batch = nil
	p.core.HandleWritten(err)
}

func (p *process) performTask(task core.Task) {
	m := p.machine
	if task.RestoreIndex != 0 {
		_, err := p.replica.Restore(bytes.NewReader(m.disk.snapshots[task.RestoreIndex]))
		requireNoError(err)
	}
	report, err := p.replica.Apply(task.Entries)
	requireNoError(err)
	m.appliedIndex = max(m.appliedIndex, report.Index)
	p.world.checkCommittedPrefix(p)
	if task.Checkpoint {
		snapshot := p.replica.Capture()
		p.accessDisk(func(err error) {
			size := 0
			if err == nil {
				size = m.disk.writeSnapshot(snapshot)
			}
			p.core.HandleCheckpoint(snapshot.Header, size, err)
		})
	}
	if task.PruneIndex != 0 {
		maps.DeleteFunc(m.disk.snapshots, func(index uint64, _ []byte) bool { return index < task.PruneIndex })
	}
	p.core.HandleApplied(report)
}

func (p *process) fetchSnapshot(source *machine) {
	w := p.world
	var content []byte
	if source.process.isRunning() && source.process.core.EpochTag() == p.core.EpochTag() && !w.network.cuts[source.id][p.machine.id].active {
		content = source.disk.snapshots[source.process.core.SnapshotIndex()]
	}
	p.schedule(w.drawDuration(2*time.Second), func() {
		p.accessDisk(func(diskError error) {
			header, err := replica.VerifySnapshot(bytes.NewReader(content))
			if err = errors.Join(err, diskError); err == nil {
				w.counts["snapshot copied"]++
				p.machine.disk.snapshots[header.Index] = content
			}
			p.core.HandleFetched(header, len(content), err)
		})
	})
}
