// Package consensus replicates a controller's configuration with Raft, and
// supplies its lease and cluster time. The logic is in package core. This
// package drives it with goroutines, sockets and files.
package consensus

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/storage"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/transport"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	nodetransport "github.com/wirrin-logistics/holdfast/internal/wire/transport"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// The types are documented where they are defined.
type (
	StateMachine    = replica.StateMachine
	Status          = core.Status
	MemberStatus    = core.MemberStatus
	Role            = core.Role
	RecoveryReport  = core.RecoveryReport
	RecoveryOptions = core.RecoveryOptions
	AdoptedWrite    = core.AdoptedWrite
)

// GetEpochNumber returns the cluster epoch in which index was assigned.
func GetEpochNumber(index uint64) uint64 { return core.GetEpochNumber(index) }

// ErrFenced is in the error of a controller that a forced recovery excluded.
var ErrFenced = core.ErrFenced

const (
	defaultCheckpointSize = 16 << 20
	// inputQueueSize bounds the inputs that wait for the loop. Their senders then block.
	inputQueueSize = 4096
	// closeTimeout keeps Close from hanging on a stalled disk.
	closeTimeout = 2 * time.Second
)

var errClosed = errors.New("consensus is closed")

// Options configures Start. Network, Clock, FS and Logger default to the real ones.
type Options struct {
	// DataDirectory may be missing or empty. The controller then joins the existing cluster.
	DataDirectory    string
	Credentials      *pki.Credentials
	AdvertiseAddress string
	// StateMachine is empty.
	StateMachine StateMachine
	// DeletesController is as in core.Config.
	DeletesController func(command []byte, name string) bool
	// CheckHistory, if set, may refuse the stored state. It runs once StateMachine has published it, and before any write.
	CheckHistory func(*History) error
	// CheckReady, if set, may stop the member when it is about to serve. It must not block.
	CheckReady func() error
	// MinPeerRevision is the least MaxRevision with which a peer is accepted.
	MinPeerRevision uint32
	// MaxRevision is the greatest revision of commands that StateMachine can apply. Peers report it in their Status.
	MaxRevision uint32
	// QueryRouters asks routers for a report. It may be nil.
	QueryRouters func(context.Context) map[ids.Router]*wirev1.WitnessReport
	// SaveMembership returns nil once record is durable in the file of Credentials. It is repeated after an error. It may be nil.
	SaveMembership func(record pki.RaftMembership) error
	// MinCheckpointSize is the least log growth between two snapshots. It defaults to 16 MiB.
	MinCheckpointSize int
	Network           nodetransport.Network
	Clock             clock.Clock
	FS                vfs.FS
	Logger            *slog.Logger
}

// Node is a running member. Its methods are safe for concurrent use.
type Node struct {
	options   Options
	directory *storage.Directory
	transport *transport.Transport
	lease     *lease.Lease

	// core belongs to runLoop, and replica to runReplica. Others send them functions.
	core        *core.Core
	replica     *replica.Replica
	inputs      chan func()
	replicaJobs chan func()
	batches     chan *peerv1.LogBatch
	loop        loopState

	view atomic.Pointer[view]
	// quorumAge is the time.Duration that the core last measured.
	quorumAge atomic.Int64
	// progress is the commit index shifted left by one, plus 1 if the member leads.
	progress      atomic.Uint64
	signedCounter atomic.Pointer[wirev1.DiskCounter]
	served        atomic.Pointer[servedIndex]
	membership    atomic.Pointer[membershipView]
	// membershipChanged wakes runMembershipWriter.
	membershipChanged chan struct{}
	// keyRevocations holds the latest core.Effects.RevokeKeys that has not been received.
	keyRevocations chan uint64

	ctx  context.Context
	stop context.CancelCauseFunc
	// workers counts the goroutines that use directory or the state machine.
	workers sync.WaitGroup
	closed  chan struct{}
}

func selectFS(fs vfs.FS) vfs.FS { return cmp.Or(fs, vfs.Default) }

func newRandom() *rand.Rand {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return rand.New(rand.NewChaCha8(seed))
}

// Start returns once the state on disk is published. It never bootstraps a cluster.
func Start(options Options) (*Node, error) {
	options.Network = cmp.Or[nodetransport.Network](options.Network, nodetransport.TCP{IsDirect: true})
	options.Clock = cmp.Or[clock.Clock](options.Clock, clock.System{})
	options.Logger = cmp.Or(options.Logger, slog.Default())
	directory, err := storage.Open(selectFS(options.FS), options.DataDirectory)
	if err != nil {
		return nil, err
	}
	n := &Node{
		options:     options,
		directory:   directory,
		lease:       lease.New(options.Clock),
		replica:     replica.New(options.Credentials.ClusterID, ids.Controller(options.Credentials.ID), options.StateMachine),
		inputs:      make(chan func(), inputQueueSize),
		replicaJobs: make(chan func(), 64),
		batches:     make(chan *peerv1.LogBatch, 1),
		closed:      make(chan struct{}),

		membershipChanged: make(chan struct{}, 1),
		keyRevocations:    make(chan uint64, 1),
	}
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	n.served.Store(&servedIndex{superseded: make(chan struct{})})
	n.view.Store(new(view))
	go func() {
		<-n.ctx.Done()
		n.workers.Wait()
		_ = directory.Close()
		close(n.closed)
	}()
	if err := n.replay(); err != nil {
		n.Close()
		if errors.Is(err, storage.ErrCorruptLog) || errors.Is(err, replica.ErrCorruptSnapshot) {
			err = fmt.Errorf("%w; move the directory away, and the controller rejoins from its peers", err)
		}
		return nil, fmt.Errorf("data directory %s: %w", options.DataDirectory, err)
	}
	n.workers.Go(n.runLoop)
	n.workers.Go(n.runLogWriter)
	n.workers.Go(n.runReplica)
	n.workers.Go(n.runMembershipWriter)
	return n, nil
}

func (n *Node) replay() error {
	state, err := n.directory.ReadLog()
	if err != nil {
		return err
	}
	credentials := n.options.Credentials
	dataDirectory, err := filepath.Abs(n.options.DataDirectory)
	if err != nil {
		return err
	}
	n.core, err = core.New(core.Config{
		ClusterID: credentials.ClusterID, Self: ids.Controller(credentials.ID),
		Clock: n.options.Clock, Random: newRandom(), Logger: n.options.Logger,
		MinCheckpointSize: cmp.Or(n.options.MinCheckpointSize, defaultCheckpointSize),
		SignEpoch:         func(epoch *wirev1.ClusterEpoch) { signEpoch(credentials, epoch) },
		MaxRevision:       n.options.MaxRevision,
		DeletesController: n.options.DeletesController,
		SavedMembership:   core.MembershipRecord(credentials.RaftMembership),
		DataDirectory:     dataDirectory,
	}, state)
	if err != nil {
		return err
	}
	task := n.core.Flush().Tasks[0]
	report, err := n.performTask(task)
	if err == nil && report.Index != 0 && n.options.CheckHistory != nil {
		err = n.options.CheckHistory(newHistory(n.directory, credentials, state, task.Entries))
	}
	if err != nil {
		return err
	}
	n.loop.joining = report.Index == 0
	n.loadMemberships()
	n.handleApplied(report)
	n.transport = transport.New(n.ctx, transport.Options{
		Credentials: credentials, AdvertiseAddress: n.options.AdvertiseAddress,
		Network: n.options.Network, Logger: n.options.Logger, Joining: n.loop.joining, MinRevision: n.options.MinPeerRevision,
		Receive:      func(message core.Message) { n.enqueue(func() { n.core.Receive(message) }) },
		Disconnected: func(peer ids.Controller) { n.enqueue(func() { n.core.HandleDisconnect(peer) }) },
		OpenSnapshot: n.openSnapshot, BuildProof: n.MembershipProof, ObserveProof: n.observeProof,
	})
	n.performEffects(n.core.Flush())
	return nil
}

func (n *Node) openSnapshot(epochTag uint64) (io.ReadCloser, error) {
	current := n.view.Load()
	if epochTag != current.epochTag {
		return nil, fmt.Errorf("the peer is in another cluster epoch: epoch_tag=%x expected=%x", epochTag, current.epochTag)
	}
	return n.directory.OpenSnapshot(current.snapshotIndex)
}

// HandleConn serves a connection that negotiated protocol.Peer until it ends, and closes it.
func (n *Node) HandleConn(conn *tls.Conn) { n.transport.HandleConn(conn) }

// SetCredentials replaces the certificates for later connections. The keys stay the same.
func (n *Node) SetCredentials(credentials *pki.Credentials) {
	n.transport.SetCredentials(credentials)
	n.enqueue(func() {
		n.loop.membership.revokedIssuers = credentials.RevokedIssuers
		n.updateMemberships(nil)
	})
}

// Lease returns the input of lease.Check.
func (n *Node) Lease() *lease.Lease { return n.lease }

// ReadProgress returns whether this member leads, and the greatest index that it knows to be committed.
// A leader publishes that index before it tells any follower. It takes no lock and does not allocate.
func (n *Node) ReadProgress() (isLeader bool, commitIndex uint64) {
	progress := n.progress.Load()
	return progress&1 == 1, progress >> 1
}

// Done is closed once the node has stopped, by Close or by a failure.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Err returns the failure that stopped the node, or nil.
func (n *Node) Err() error {
	if cause := context.Cause(n.ctx); !errors.Is(cause, errClosed) {
		return cause
	}
	return nil
}

// Close stops the node. It writes nothing, because every promise holds after a crash too.
func (n *Node) Close() {
	n.stop(errClosed)
	select {
	case <-n.closed:
	case <-time.After(closeTimeout):
		n.options.Logger.Warn("a disk operation is still pending; the data directory stays locked until it ends")
	}
}
