// Package consensus replicates a controller's configuration with Raft.
package consensus

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

type StateMachine interface {
	Apply(index uint64, clusterTime time.Time, command []byte) (result []byte, err error)
	Publish(index uint64)
	Capture() func(io.Writer) error
	Restore(reader io.Reader) error
	Controllers() []*wirev1.ControllerInfo
}

// Options configures Start. Network, Clock, FS and Logger default to the real ones.
type Options struct {
	DataDirectory    string
	Credentials      *pki.Credentials
	AdvertiseAddress string
	StateMachine     StateMachine
	// QueryRouterTime asks routers for cluster time, round trip included. It may be nil.
	QueryRouterTime func(context.Context) (time.Time, bool)
	Network         wire.Network
	Clock           clock.Clock
	FS              vfs.FS
	Logger          *slog.Logger
}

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

type RestoreOptions struct {
	DataDirectory string
	Credentials   *pki.Credentials
	StateMachine  StateMachine
	Backup        io.Reader
	// LastEpoch is the greatest cluster epoch in use, if it exceeds the backup's.
	LastEpoch uint64
	FS        vfs.FS
}

type WriteResult struct {
	Index         uint64
	Result        []byte
	RegionDurable bool
}

type BackupInfo struct {
	ClusterID string
	Index     uint64
	Time      time.Time
}

type RecoveryReport struct {
	Epoch, Index                 uint64
	Source                       string
	CommittedIndex, AdoptedIndex uint64
	UncommittedWriteCount        int
	LastWrite                    AdoptedWrite
	Excluded, ReachableExcluded  []string
}

type AdoptedWrite struct {
	RequestID string
	Index     uint64
	Time      time.Time
}

// Role is "voter", "learner" or "joining".
type Role string

type MemberStatus struct {
	ID                    ids.Controller
	Name, Region, Address string
	Role                  Role
	Reachable, Ready      bool
	Index                 uint64
}

type Status struct {
	Leader             ids.Controller
	Term, Index, Epoch uint64
	DiskStalled        bool
	// FailureTolerance is negative without quorum.
	FailureTolerance int
	Members          []MemberStatus
}

type Node struct{ lease *lease.Lease }

var errPending = apierror.New(apierror.NotReady, "consensus is not implemented yet")

func Bootstrap(BootstrapOptions) error                         { return errPending }
func Restore(RestoreOptions) (BackupInfo, error)               { return BackupInfo{}, errPending }
func VerifyBackup(io.Reader, StateMachine) (BackupInfo, error) { return BackupInfo{}, errPending }
func Start(Options) (*Node, error)                             { return nil, errPending }

func (n *Node) HandleConn(*tls.Conn) {}
func (n *Node) Lease() *lease.Lease  { return n.lease }
func (n *Node) Write(ctx context.Context, requestID string, command []byte) (WriteResult, error) {
	return WriteResult{}, errPending
}
func (n *Node) LookupWrite(ctx context.Context, requestID string) (result WriteResult, applied bool, err error) {
	return WriteResult{}, false, errPending
}
func (n *Node) ReadIndex(context.Context) (uint64, error)                { return 0, errPending }
func (n *Node) WaitForIndex(ctx context.Context, minIndex uint64) error  { return errPending }
func (n *Node) Status() Status                                           { return Status{} }
func (n *Node) TransferLeader(ctx context.Context, name string) error    { return errPending }
func (n *Node) ObserveWitness(*wirev1.DiskCounter, *wirev1.ClusterEpoch) {}
func (n *Node) DiskCounter() *wirev1.DiskCounter                         { return nil }
func (n *Node) ClusterEpoch() *wirev1.ClusterEpoch                       { return nil }
func (n *Node) Backup(context.Context, io.Writer) (BackupInfo, error) {
	return BackupInfo{}, errPending
}
func (n *Node) Recover(ctx context.Context, survivors []string, dryRun bool) (RecoveryReport, error) {
	return RecoveryReport{}, errPending
}
func (n *Node) Done() <-chan struct{} { return nil }
func (n *Node) Err() error            { return nil }
func (n *Node) Close()                {}
