package consensus

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/test/poll"
)

const testDirectory = "/data/controller"

// testMember is one controller with the real store and transport, on a disk that loses unsynced writes.
type testMember struct {
	t           testing.TB
	credentials *pki.Credentials
	object      *apiv1.Controller
	// The listener outlives restarts, so that no other test can take the port.
	listener  net.Listener
	disk      vfs.FS
	directory string
	diskFull  atomic.Bool
	// diskGate is write-locked while the disk is stalled.
	diskGate                     sync.RWMutex
	checkpointSize               int
	maxRevision, minPeerRevision uint32
	store                        *store.Store
	checkReady                   func() error
	// applyDelay is added to each command.
	applyDelay time.Duration
	running    atomic.Pointer[Node]
}

type delayedMachine struct {
	StateMachine
	delay time.Duration
}

func (m delayedMachine) Apply(index uint64, clusterTime time.Time, command []byte) ([]byte, error) {
	time.Sleep(m.delay)
	return m.StateMachine.Apply(index, clusterTime, command)
}

type testCluster struct {
	t       testing.TB
	root    *pki.Root
	members []*testMember
	// acknowledged holds the identities whose writes succeeded.
	acknowledged []string
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error = %v, expected %v", err, expected)
	}
}

var waitUntil = poll.Schedule{Timeout: 30 * time.Second, Interval: 10 * time.Millisecond}.RequireCondition

func encodeCommand(t testing.TB, transaction *apiv1.Transaction) []byte {
	t.Helper()
	command, err := store.EncodeCommand(transaction)
	requireNoError(t, err)
	return command
}

func encodeIdentity(t testing.TB, name string) []byte {
	return encodeCommand(t, store.Put(&apiv1.Identity{Name: name}))
}

// newCluster starts one member for each region, and waits for quorum. configure may be nil.
func newCluster(t testing.TB, configure func(*testMember), regions ...string) *testCluster {
	root, err := pki.NewRoot(time.Now())
	requireNoError(t, err)
	cluster := &testCluster{t: t, root: root}
	genesis := new(apiv1.Transaction)
	for _, region := range regions {
		genesis.Puts = append(genesis.Puts, store.NewObject(cluster.addMember(region).object))
	}
	command, now := encodeCommand(t, genesis), time.Now()
	for _, member := range cluster.members {
		if configure != nil {
			configure(member)
		}
		requireNoError(t, Bootstrap(BootstrapOptions{
			DataDirectory: member.directory, ClusterID: root.ClusterID, ControllerID: ids.Controller(member.object.Id),
			StateMachine: store.New(), Command: command, Time: now, FS: member.disk,
		}))
		member.start()
	}
	cluster.waitForVoters(cluster.members...)
	return cluster
}

// addMember creates a stopped member with an empty disk.
func (c *testCluster) addMember(region string) *testMember {
	id := uint32(len(c.members) + 1)
	credentials, err := c.root.IssueController(id, fmt.Sprintf("c%d", id), []string{"127.0.0.1"}, time.Now())
	requireNoError(c.t, err)
	member := &testMember{t: c.t, credentials: credentials, directory: testDirectory, disk: vfs.NewCrashableMem(), checkpointSize: 8 << 10}
	member.listen()
	member.object = &apiv1.Controller{
		Id: id, Name: credentials.Name, Region: region, Address: member.listener.Addr().String(),
		NodeKey: credentials.PublicKey(), ExchangeKey: credentials.ExchangeKey().PublicKey().Bytes(), IssuerKey: credentials.Issuer.PublicKey(),
	}
	c.members = append(c.members, member)
	for _, known := range c.members {
		credentials.Controllers = append(credentials.Controllers, known.object.Address)
	}
	c.t.Cleanup(func() {
		_ = member.listener.Close()
		member.crash()
	})
	return member
}

// listen moves the member to a new address.
func (m *testMember) listen() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(m.t, err)
	if m.listener != nil {
		_ = m.listener.Close()
	}
	m.listener = listener
	go transport.ServeTLS(listener, m.credentials.ServerTLS(protocol.Peer), func(conn *tls.Conn) {
		if node := m.node(); node != nil {
			node.HandleConn(conn)
		}
		_ = conn.NetConn().Close()
	})
}

func (m *testMember) node() *Node { return m.running.Load() }

// confirmKeyRevocations stands for a controller. These members issue no tokens.
func confirmKeyRevocations(node *Node) {
	for {
		select {
		case request := <-node.KeyRevocations():
			node.ConfirmKeyRevocation(request)
		case <-node.Done():
			return
		}
	}
}

func (m *testMember) tryStart() error {
	logOutput := io.Discard
	if testing.Verbose() {
		logOutput = os.Stderr
	}
	m.store = store.New()
	node, err := Start(Options{
		DataDirectory: m.directory, Credentials: m.credentials, AdvertiseAddress: m.listener.Addr().String(),
		StateMachine: delayedMachine{m.store, m.applyDelay}, MaxRevision: m.maxRevision, MinPeerRevision: m.minPeerRevision,
		CheckReady: m.checkReady, MinCheckpointSize: m.checkpointSize,
		Logger: slog.New(slog.NewTextHandler(logOutput, nil)).With("test", m.t.Name(), "member", m.object.Name),
		FS: errorfs.Wrap(m.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			m.diskGate.RLock()
			defer m.diskGate.RUnlock()
			if m.diskFull.Load() && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpCreate) {
				return syscall.ENOSPC
			}
			return nil
		})),
	})
	if err == nil {
		go confirmKeyRevocations(node)
	}
	m.running.Store(node)
	return err
}

func (m *testMember) start() {
	m.t.Helper()
	requireNoError(m.t, m.tryStart())
}

// copyDisk returns what a power loss would leave.
func (m *testMember) copyDisk() vfs.FS {
	if memory, ok := m.disk.(*vfs.MemFS); ok {
		return memory.CrashClone(vfs.CrashCloneCfg{})
	}
	return m.disk
}

// crash stops the member and drops its unsynced writes.
func (m *testMember) crash() {
	if node := m.running.Swap(nil); node != nil {
		node.Close()
		m.disk = m.copyDisk()
	}
}

func (m *testMember) hasIdentity(name string) bool {
	_, found := m.store.Current().IdentityByName(name)
	return found
}

// waitForVoters waits until voters have quorum, and see exactly each other as reachable voters.
func (c *testCluster) waitForVoters(voters ...*testMember) {
	c.t.Helper()
	for _, voter := range voters {
		waitUntil(c.t, voter.object.Name+" has quorum and all voters", func() bool {
			voterCount := 0
			for _, member := range voter.node().Status().Members {
				if member.Role == "voter" && member.Reachable {
					voterCount++
				}
			}
			return voterCount == len(voters) && voter.node().Lease().Status().Quorum
		})
	}
}

// commit repeats a write through elections, as a client would.
func (m *testMember) commit(requestID string, command []byte) (result WriteResult, err error) {
	m.t.Helper()
	waitUntil(m.t, "request "+requestID+" has an outcome", func() bool {
		result, err = m.node().Write(m.t.Context(), requestID, command, 0)
		return !errors.Is(err, apierror.NoQuorum) && !errors.Is(err, apierror.OutcomeUnknown) && !errors.Is(err, apierror.NotReady)
	})
	return result, err
}

// writeIdentities commits count new identities through member, and returns the last result.
func (c *testCluster) writeIdentities(member *testMember, count int) (result WriteResult) {
	c.t.Helper()
	for range count {
		name := fmt.Sprintf("device-%d", len(c.acknowledged))
		var err error
		result, err = member.commit(name, encodeIdentity(c.t, name))
		requireNoError(c.t, err)
		c.acknowledged = append(c.acknowledged, name)
	}
	return result
}

// checkAcknowledged requires that a linearizable read at each of members sees every acknowledged write.
func (c *testCluster) checkAcknowledged(members ...*testMember) {
	c.t.Helper()
	for _, member := range members {
		waitUntil(c.t, member.object.Name+" completes a linearizable read", func() bool {
			_, err := member.node().ReadIndex(c.t.Context())
			return err == nil
		})
		for _, name := range c.acknowledged {
			if !member.hasIdentity(name) {
				c.t.Fatalf("%s lacks the acknowledged identity %s", member.object.Name, name)
			}
		}
	}
}

func (c *testCluster) transferLeader(target *testMember) {
	c.t.Helper()
	waitUntil(c.t, target.object.Name+" leads", func() bool { return target.node().TransferLeader(c.t.Context(), target.object.Name) == nil })
}
