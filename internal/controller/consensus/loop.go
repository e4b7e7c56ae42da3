package consensus

import (
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/storage"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// fenceSyncTimeout is how long a fenced node waits for its disk to record that.
const fenceSyncTimeout = time.Second

// loopState belongs to runLoop.
type loopState struct {
	// tasks wait for the replica. Raft bounds the unapplied entries.
	tasks   []core.Task
	record  lease.Record
	peers   []*wirev1.ControllerInfo
	joining bool

	membership membershipState
}

// view is the part of the core's state that other goroutines read without waiting for the loop.
type view struct {
	counter       *wirev1.DiskCounter
	epoch         *wirev1.ClusterEpoch
	epochTag      uint64
	snapshotIndex uint64
}

// enqueue runs input on the loop, unless the node stops first.
func (n *Node) enqueue(input func()) {
	select {
	case n.inputs <- input:
	case <-n.ctx.Done():
	}
}

// runLoop never waits for a disk, a socket or the state machine.
func (n *Node) runLoop() {
	defer n.lease.Store(lease.Record{})
	defer func() {
		// Raft panics when it finds a broken invariant.
		if cause := recover(); cause != nil {
			n.stop(fmt.Errorf("consensus invariant violated: %v\n%s", cause, debug.Stack()))
		}
	}()
	ticker := time.NewTicker(core.TickInterval)
	defer ticker.Stop()
	var fenceDeadline <-chan time.Time
	for {
		var jobs chan<- func()
		var job func()
		if len(n.loop.tasks) > 0 {
			task := n.loop.tasks[0]
			jobs, job = n.replicaJobs, func() { n.completeTask(task) }
		}
		select {
		case <-n.ctx.Done():
			return
		case <-fenceDeadline:
			n.stop(n.core.Err())
			return
		case jobs <- job:
			n.loop.tasks[0] = core.Task{}
			n.loop.tasks = n.loop.tasks[1:]
			continue
		case <-ticker.C:
			// Replies that are already here must be seen before a timeout is.
			n.drainInputs()
			n.performEffects(n.core.Flush())
			n.core.Tick()
		case input := <-n.inputs:
			input()
			n.drainInputs()
		}
		n.performEffects(n.core.Flush())
		if err := n.core.Err(); err != nil && n.core.IsDurable() {
			n.stop(err)
		} else if err != nil && fenceDeadline == nil {
			fenceDeadline = time.After(fenceSyncTimeout)
		}
	}
}

// drainInputs lets the queued inputs share one ReadIndex round, one message for each peer and one fsync.
func (n *Node) drainInputs() {
	for range len(n.inputs) {
		(<-n.inputs)()
	}
}

func (n *Node) performEffects(effects core.Effects) {
	isLeader, commitIndex := n.core.Progress()
	progress := commitIndex << 1
	if isLeader {
		progress++
	}
	n.progress.Store(progress)
	n.quorumAge.Store(int64(n.core.MeasureQuorumAge()))
	record := n.core.LeaseRecord()
	if record.Ready && !n.loop.record.Ready && n.options.CheckReady != nil {
		if err := n.options.CheckReady(); err != nil {
			n.stop(err)
			return
		}
	}
	if record != n.loop.record {
		n.loop.record = record
		n.lease.Store(record)
	}
	current := view{n.core.DiskCounter(), n.core.Epoch(), n.core.EpochTag(), n.core.SnapshotIndex()}
	if current != *n.view.Load() {
		n.view.Store(new(current))
	}
	if effects.Peers != nil {
		n.loop.peers = effects.Peers
		n.transport.SetPeers(n.loop.peers)
	}
	if n.loop.joining && record.Ready {
		n.loop.joining = false
		n.updateMemberships(nil)
		n.transport.FinishJoining()
		n.transport.SetPeers(n.loop.peers)
	}
	for _, message := range effects.Messages {
		n.transport.Send(message)
	}
	if effects.Batch != nil {
		n.batches <- effects.Batch
	}
	n.loop.tasks = append(n.loop.tasks, effects.Tasks...)
	if effects.FetchFrom != 0 {
		n.workers.Go(func() { n.fetchSnapshot(effects.FetchFrom, current.epochTag) })
	}
	if effects.SaveMembership != nil {
		n.workers.Go(func() { n.saveMembershipRecord(*effects.SaveMembership) })
	}
	if effects.RevokeKeys != 0 {
		n.requestKeyRevocation(effects.RevokeKeys)
	}
	if effects.QueryRouters {
		go n.queryRouters()
	}
}

func (n *Node) runLogWriter() {
	for {
		select {
		case <-n.ctx.Done():
			return
		case batch := <-n.batches:
			if batch.Base != nil {
				batch.Base.HasDeterministicOutcomes = true
			}
			err := n.directory.WriteBatch(batch)
			n.enqueue(func() { n.core.HandleWritten(err) })
		}
	}
}

func (n *Node) runReplica() {
	for n.ctx.Err() == nil {
		select {
		case <-n.ctx.Done():
		case job := <-n.replicaJobs:
			job()
		}
	}
}

func (n *Node) completeTask(task core.Task) {
	if report, err := n.performTask(task); err != nil {
		n.stop(err)
	} else {
		n.enqueue(func() { n.handleApplied(report) })
	}
}

// applyTask performs the part of task that changes the replica.
func (n *Node) applyTask(task core.Task) (replica.Report, error) {
	if task.RestoreIndex != 0 {
		if err := loadSnapshot(n.directory, n.replica, n.options.Credentials.ClusterID, task.RestoreIndex); err != nil {
			return replica.Report{}, err
		}
	}
	startedAt := time.Now()
	report, err := n.replica.Apply(task.Entries)
	if len(task.Entries) > 0 {
		report.ApplyDuration = time.Since(startedAt)
	}
	return report, err
}

func (n *Node) performTask(task core.Task) (replica.Report, error) {
	report, err := n.applyTask(task)
	if err != nil {
		return replica.Report{}, err
	}
	close(n.served.Swap(&servedIndex{report.Index, report.Controllers, make(chan struct{})}).superseded)
	if task.Checkpoint {
		snapshot := n.replica.Capture()
		n.workers.Go(func() {
			size, err := writeSnapshot(n.directory, snapshot)
			n.enqueue(func() { n.core.HandleCheckpoint(snapshot.Header, size, err) })
		})
	}
	if task.PruneIndex != 0 {
		n.workers.Go(func() {
			if err := n.directory.RemoveSnapshotsBelow(task.PruneIndex); err != nil {
				n.options.Logger.Warn("delete old snapshots", "error", err)
			}
		})
	}
	return report, nil
}

func loadSnapshot(directory *storage.Directory, target *replica.Replica, clusterID string, index uint64) error {
	file, err := directory.OpenSnapshot(index)
	if err != nil {
		return fmt.Errorf("load the snapshot: %w", err)
	}
	defer file.Close()
	header, err := target.Restore(file)
	if err == nil && (header.Index != index || header.ClusterId != clusterID) {
		err = fmt.Errorf("%w: it holds cluster_id=%s index=%d", replica.ErrCorruptSnapshot, header.ClusterId, header.Index)
	}
	if err != nil {
		return fmt.Errorf("load %s: %w", directory.GetSnapshotPath(index), err)
	}
	return nil
}

func (n *Node) fetchSnapshot(source ids.Controller, epochTag uint64) {
	var header *peerv1.SnapshotHeader
	var size int
	err := n.transport.FetchSnapshot(source, epochTag, func(stream io.Reader) (err error) {
		size, err = n.directory.WriteSnapshot(func(file io.Writer) (index uint64, err error) {
			header, err = replica.VerifySnapshot(io.TeeReader(stream, file))
			return header.GetIndex(), err
		})
		return err
	})
	n.enqueue(func() { n.core.HandleFetched(header, size, err) })
}
