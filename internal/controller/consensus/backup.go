package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/storage"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// BootstrapOptions configures Bootstrap. FS defaults to the real one.
type BootstrapOptions struct {
	DataDirectory string
	ClusterID     string
	ControllerID  ids.Controller
	// StateMachine is empty. Command and Time are equal for all members.
	StateMachine StateMachine
	Command      []byte
	Time         time.Time
	FS           vfs.FS
}

// RestoreOptions configures Restore. FS defaults to the real one.
type RestoreOptions struct {
	DataDirectory string
	// Credentials are those of a controller in the backup.
	Credentials *pki.Credentials
	// StateMachine is empty.
	StateMachine StateMachine
	Backup       io.Reader
	// LastEpoch is the greatest cluster epoch in use, if it exceeds the backup's.
	LastEpoch uint64
	// Prepare, if set, runs with the empty directory locked, before anything is written. StateMachine
	// has then published the backup. An error ends the restore.
	Prepare func(*EpochDraft) error
	FS      vfs.FS
}

// BackupInfo describes a backup.
type BackupInfo struct {
	ClusterID string
	Index     uint64
	// Time is the cluster time of the last write, or the zero Time if there was none since genesis.
	Time time.Time
}

func describeBackup(header *peerv1.SnapshotHeader) BackupInfo {
	info := BackupInfo{ClusterID: header.ClusterId, Index: header.Index}
	if header.TimeMs != 0 {
		info.Time = time.UnixMilli(header.TimeMs)
	}
	return info
}

// Bootstrap writes one member's data directory for a new cluster, whose voters
// are the controllers that Command creates.
func Bootstrap(options BootstrapOptions) error {
	state := replica.New(options.ClusterID, options.ControllerID, options.StateMachine)
	if err := state.ApplyGenesis(options.Time, options.Command); err != nil {
		return fmt.Errorf("apply the genesis configuration: %w", err)
	}
	batch, err := core.BuildFirstBatch(state.Capture().Header, options.ControllerID, options.StateMachine.Controllers(), nil)
	if err != nil {
		return err
	}
	return initializeDirectory(options.FS, options.DataDirectory, state, nil, batch, nil)
}

// Backup writes the served state to destination. It needs neither quorum nor the disk.
func (n *Node) Backup(ctx context.Context, destination io.Writer) (BackupInfo, error) {
	snapshots := make(chan replica.Snapshot, 1)
	for jobs := n.replicaJobs; ; {
		select {
		case jobs <- func() { snapshots <- n.replica.Capture() }:
			jobs = nil
		case snapshot := <-snapshots:
			if snapshot.Header.Index == 0 {
				return BackupInfo{}, apierror.New(apierror.NotReady, "the controller holds no configuration yet")
			}
			snapshot.Header.MembershipStatements = n.membership.Load().statements
			return describeBackup(snapshot.Header), snapshot.Encode(destination)
		case <-ctx.Done():
			return BackupInfo{}, context.Cause(ctx)
		case <-n.ctx.Done():
			return BackupInfo{}, context.Cause(n.ctx)
		}
	}
}

// VerifyBackup checks the digest of backup and loads it into machine, which is empty.
func VerifyBackup(backup io.Reader, machine StateMachine) (BackupInfo, error) {
	header, err := replica.New("", 0, machine).Restore(backup)
	if err != nil {
		return BackupInfo{}, err
	}
	machine.Publish(header.Index)
	return describeBackup(header), nil
}

// Restore writes a data directory that starts a new cluster epoch from a
// backup, with this controller as its sole voter. Others join with empty directories.
func Restore(options RestoreOptions) (BackupInfo, error) {
	credentials := options.Credentials
	state := replica.New(credentials.ClusterID, ids.Controller(credentials.ID), options.StateMachine)
	header, err := state.Restore(options.Backup)
	if err != nil {
		return BackupInfo{}, err
	}
	if header.ClusterId != credentials.ClusterID {
		return BackupInfo{}, apierror.New(apierror.InvalidArgument, "the backup is of cluster_id=%s, but the credentials of cluster_id=%s", header.ClusterId, credentials.ClusterID)
	}
	lastEpoch := max(core.GetEpochNumber(header.Index), core.GetEpochNumber(credentials.RaftMembership.Index), options.LastEpoch)
	draft, err := newEpochDraft(state, options.StateMachine, credentials, lastEpoch)
	if err != nil {
		return BackupInfo{}, err
	}
	var prepare func() error
	if options.Prepare != nil {
		prepare = func() error {
			options.StateMachine.Publish(header.Index)
			return options.Prepare(draft)
		}
	}
	return describeBackup(header), initializeDirectory(options.FS, options.DataDirectory, state, header.MembershipStatements, draft.batch, prepare)
}

func signEpoch(credentials *pki.Credentials, epoch *wirev1.ClusterEpoch) {
	token.SignClusterEpoch(credentials.Key, credentials.ClusterID, epoch)
}

// initializeDirectory writes the log last, so a crash leaves a directory that still counts as empty.
func initializeDirectory(fs vfs.FS, path string, state *replica.Replica, memberships []*wirev1.MembershipStatement, batch *peerv1.LogBatch, prepare func() error) (err error) {
	directory, err := storage.Open(selectFS(fs), path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	existing, err := directory.ReadLog()
	if err != nil {
		return err
	}
	if existing.GetMetadata().GetSnapshotIndex() != 0 {
		return apierror.New(apierror.Conflict, "data directory %s already holds a controller's state; move it away first", path)
	}
	if prepare != nil {
		if err := prepare(); err != nil {
			return err
		}
	}
	if _, err := writeSnapshot(directory, state.Capture()); err != nil {
		return err
	}
	if err := directory.WriteMemberships(memberships); err != nil {
		return err
	}
	return directory.WriteBatch(batch)
}

func writeSnapshot(directory *storage.Directory, snapshot replica.Snapshot) (size int, err error) {
	return directory.WriteSnapshot(func(file io.Writer) (uint64, error) { return snapshot.Header.Index, snapshot.Encode(file) })
}
