package conversion

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/storage"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const dataDirectory = "/data"

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireConflict(t *testing.T, err error, text string) {
	t.Helper()
	if !errors.Is(err, apierror.Conflict) || !strings.Contains(err.Error(), text) {
		t.Fatalf("error = %v, expected CONFLICT with %q", err, text)
	}
}

// encodeOldCommand encodes transaction as v0.4.0 does.
func encodeOldCommand(transaction *apiv1.Transaction) []byte {
	return append(store.EncodeValidCommand(transaction), must((&apiv1.Transaction{Revision: 1}).MarshalVT())...)
}

// putIf returns a write that expects expectedIndex. It is droppable if the entry at that index is no write.
func putIf(expectedIndex uint64, bodies ...proto.Message) *apiv1.Transaction {
	transaction := store.Put(bodies...)
	transaction.ExpectedIndex = expectedIndex
	return transaction
}

func newService(name string, attributes ...string) *apiv1.Service {
	return &apiv1.Service{Name: name, Attributes: attributes}
}

var credentials = must(must(pki.NewRoot(time.Now())).IssueController(1, "c1", []string{"127.0.0.1"}, time.Now()))

// member is a stopped controller of v0.4.0.
type member struct {
	t    *testing.T
	disk *vfs.MemFS
}

// newMember returns a member whose snapshot at index 1 holds service "base".
// Its log has transactions from index 2, where nil is an empty entry.
func newMember(t *testing.T, controllerCount int, transactions ...*apiv1.Transaction) member {
	m, genesis := member{t, vfs.NewCrashableMem()}, store.Put(newService("base"))
	for number := 1; number <= controllerCount; number++ {
		genesis.Puts = append(genesis.Puts,
			store.NewObject(&apiv1.Controller{Name: fmt.Sprint("c", number), Address: fmt.Sprint("127.0.0.1:", number)}))
	}
	requireNoError(t, consensus.Bootstrap(consensus.BootstrapOptions{
		DataDirectory: dataDirectory, ClusterID: credentials.ClusterID, ControllerID: 1, StateMachine: store.New(),
		Command: encodeOldCommand(genesis), FS: m.disk,
	}))
	m.editLog(func(state *peerv1.LogBatch) {
		for _, transaction := range transactions {
			state.HardState.Commit++
			entry := &peerv1.Entry{Index: state.HardState.Commit, Term: 1}
			if transaction != nil {
				entry.Data = must((&peerv1.Proposal{RequestId: fmt.Sprint(entry.Index), Command: encodeOldCommand(transaction)}).MarshalVT())
			}
			state.Entries = append(state.Entries, entry)
		}
	})
	return m
}

func (m member) editLog(edit func(*peerv1.LogBatch)) {
	directory := must(storage.Open(m.disk, dataDirectory))
	defer directory.Close()
	state := must(directory.ReadLog())
	edit(state)
	requireNoError(m.t, directory.WriteBatch(state))
}

func (m member) useHistory(use func(*consensus.History) error) error {
	history, err := consensus.OpenHistory(m.disk, dataDirectory, credentials)
	if err != nil {
		return err
	}
	return errors.Join(use(history), history.Close())
}

func (m member) convert(options Options) (report *Report, err error) {
	err = m.useHistory(func(history *consensus.History) (err error) {
		report, err = Convert(history, options)
		return err
	})
	return report, err
}

func (m member) join(options JoinOptions) error {
	return m.useHistory(func(history *consensus.History) error { return Join(history, options) })
}

func (m member) loadState() (state *store.Snapshot) {
	requireNoError(m.t, m.useHistory(func(history *consensus.History) error {
		state = must(replayHistory(history, dropNone, 0)).Current()
		return nil
	}))
	return state
}

func (m member) checkStart() error {
	state := m.loadState()
	return m.useHistory(func(history *consensus.History) error { return CheckHistory(history, state) })
}

// listServices returns NAME=ID and the attributes of each service, with "new" for an ID of the new epoch.
func (m member) listServices() string {
	var services []string
	for service := range m.loadState().Services() {
		id := fmt.Sprint(service.Id)
		if service.Id > 1<<20 {
			id = "new"
		}
		services = append(services, strings.Join(append([]string{service.Name + "=" + id}, service.Attributes...), "+"))
	}
	return strings.Join(services, " ")
}

// buildBackup returns the state after transactions, which were all applied, as a backup at index.
func buildBackup(t *testing.T, index uint64, transactions ...*apiv1.Transaction) (backup *Backup) {
	requireNoError(t, newMember(t, 2, transactions...).useHistory(func(history *consensus.History) error {
		backup = &Backup{Index: index, StateHash: must(replayHistory(history, dropNone, 0)).StateHash()}
		return nil
	}))
	return backup
}

func TestConvert(t *testing.T) {
	type log = []*apiv1.Transaction
	putA, putB, putC := store.Put(newService("a")), store.Put(newService("b")), store.Put(newService("c"))
	dropped := log{nil, putIf(2, newService("a")), putB}
	twoDropped := log{nil, putIf(2, newService("a")), nil, putIf(4, newService("b")), putC}
	overwritten := log{nil, putIf(2, newService("base", "old")), store.Put(newService("base"))}
	dependent := log{nil, putIf(2, newService("a")), {Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_SERVICE, Name: "a"}}}}
	pruning := log{nil, putIf(2, newService("a")), putB}
	pruning[1].Prune = true
	all := &Dropped{All: true}
	for _, testCase := range []struct {
		name    string
		log     log
		options Options
		// Either the services or a part of the CONFLICT is expected.
		expectedServices, expectedError string
	}{
		{"no condition", log{nil, putA, putB}, Options{}, "a=2 b=3 base=1", ""},
		{"condition on a write", log{putA, putIf(2, newService("b"))}, Options{}, "a=2 b=3 base=1", ""},
		{"equal replays", log{nil, putIf(2, newService("a")), putA}, Options{}, "a=2 base=1", ""},
		{"no evidence", dropped, Options{}, "", "index=3 time=1970-01-01T00:00:00Z: create service a"},
		{"stated as applied", dropped, Options{Dropped: &Dropped{}}, "a=2 b=3 base=1", ""},
		{"stated as dropped", dropped, Options{Dropped: all}, "a=new b=2 base=1", ""},
		{"dropped and skipped", dropped, Options{Dropped: all, Skip: []uint64{3}}, "b=2 base=1", ""},
		{"backup with the write", dropped, Options{Backup: buildBackup(t, 4, putA, putB)}, "a=2 b=3 base=1", ""},
		{"backup without the write", dropped, Options{Backup: buildBackup(t, 4, putB)}, "a=new b=2 base=1", ""},
		{"backup before the write", dropped, Options{Backup: buildBackup(t, 2)}, "", "no write has followed"},
		{"backup before a possible restart", dropped, Options{Backup: buildBackup(t, 3, putA)}, "", "no write has followed"},
		{"backup of another state", dropped, Options{Backup: buildBackup(t, 4, putC)}, "", "another state"},
		{"backup ahead of the log", dropped, Options{Backup: buildBackup(t, 5)}, "", "convert another controller"},
		{"backup against the statement", dropped, Options{Backup: buildBackup(t, 4, putB), Dropped: &Dropped{}}, "",
			"another state"},
		{"restart between two writes", twoDropped, Options{Backup: buildBackup(t, 6, putB, putC)}, "a=new b=2 base=1 c=3", ""},
		{"catch-up over the second write", twoDropped, Options{Backup: buildBackup(t, 6, putA, putC)}, "a=2 b=new base=1 c=3",
			""},
		{"repeated by its client", log{nil, putIf(2, newService("a")), putB, putA}, Options{Dropped: all}, "a=3 b=2 base=1", ""},
		{"later write of the object", overwritten, Options{Dropped: all}, "", "index=4 touched the same objects"},
		{"later write, and a repeat", overwritten, Options{Dropped: all, Repeat: []uint64{3}}, "base=1+old", ""},
		{"later write, and a skip", overwritten, Options{Dropped: all, Skip: []uint64{3}}, "base=1", ""},
		{
			"later write of an unchanged object", log{nil, putIf(2, newService("base"), newService("a")),
				store.Put(newService("base", "later"))},
			Options{Dropped: all}, "a=new base=1+later", "",
		},
		{"dependent write", dependent, Options{Dropped: all}, "", "delete service a (it depends on a dropped write"},
		{"dependent write, and a repeat", dependent, Options{Dropped: all, Repeat: []uint64{4}}, "base=1", ""},
		{"pruning of a later object", pruning, Options{Dropped: all}, "", "delete service b"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			m := newMember(t, 2, testCase.log...)
			_, err := m.convert(testCase.options)
			if testCase.expectedError != "" {
				requireConflict(t, err, testCase.expectedError)
				if err := m.checkStart(); !errors.Is(err, ErrRequired) {
					t.Errorf("error of a start = %v, expected ErrRequired", err)
				}
				return
			}
			requireNoError(t, errors.Join(err, m.checkStart()))
			if actual := m.listServices(); actual != testCase.expectedServices {
				t.Errorf("services = %q, expected %q", actual, testCase.expectedServices)
			}
			if state := m.loadState(); state.ActiveRevision() != store.MaxRevision || consensus.GetEpochNumber(state.Index()) != 1 {
				t.Errorf("revision=%d index=%d, expected the latest revision in epoch 1", state.ActiveRevision(), state.Index())
			}
			_, err = m.convert(testCase.options)
			requireConflict(t, err, "needs no conversion")
		})
	}
}

func TestRequestIDOfRepeatedWriteResolvesAsApplied(t *testing.T) {
	const droppedIndex = 3
	for _, skipped := range [][]uint64{nil, {droppedIndex}} {
		m := newMember(t, 2, nil, putIf(2, newService("a")))
		must(m.convert(Options{Dropped: &Dropped{All: true}, Skip: skipped}))
		directory := must(storage.Open(m.disk, dataDirectory))
		snapshotIndex := must(directory.ReadLog()).Metadata.SnapshotIndex
		file, state := must(directory.OpenSnapshot(snapshotIndex)), replica.New(credentials.ClusterID, 1, store.New())
		must(state.Restore(file))
		requireNoError(t, errors.Join(file.Close(), directory.Close()))
		abort := must((&peerv1.Proposal{RequestId: fmt.Sprint(droppedIndex), OriginId: 1, Abort: true}).MarshalVT())
		outcome := must(state.Apply([]*peerv1.Entry{{Index: snapshotIndex + 1, Term: 9, Data: abort}})).Outcomes[0]
		if isApplied := outcome.Err == nil && !outcome.Aborted; isApplied != (skipped == nil) {
			t.Errorf("skipped=%v: outcome = %+v", skipped, outcome)
		}
	}
}

func TestConvertRefusesIndexOfAnotherWrite(t *testing.T) {
	m, all := newMember(t, 2, nil, putIf(2, newService("a")), store.Put(newService("b"))), &Dropped{All: true}
	for _, options := range []Options{
		{Dropped: &Dropped{Indexes: []uint64{4}}}, {Dropped: all, Skip: []uint64{4}}, {Dropped: all, Skip: []uint64{3},
			Repeat: []uint64{3}},
	} {
		if _, err := m.convert(options); !errors.Is(err, apierror.InvalidArgument) {
			t.Errorf("options=%+v: error = %v, expected INVALID_ARGUMENT", options, err)
		}
	}
}

func TestConvertKeepsWriteThatIsNotKnownToBeCommitted(t *testing.T) {
	m := newMember(t, 2, store.Put(newService("a")), store.Put(newService("b")))
	m.editLog(func(state *peerv1.LogBatch) { state.HardState.Commit-- })
	must(m.convert(Options{}))
	if actual := m.listServices(); actual != "a=2 b=3 base=1" {
		t.Errorf("services = %q, expected a and b", actual)
	}
}

func TestInterruptedConversionCanBeRepeated(t *testing.T) {
	options := Options{Dropped: &Dropped{All: true}}
	for operationCount, isFinished := 0, false; !isFinished; operationCount++ {
		m, remainingCount := newMember(t, 2, nil, putIf(2, newService("a")), store.Put(newService("b"))), operationCount
		failing := errorfs.Wrap(m.disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if remainingCount--; remainingCount < 0 {
				return errorfs.ErrInjected
			}
			return nil
		}))
		if history, err := consensus.OpenHistory(failing, dataDirectory, credentials); err == nil {
			_, err = Convert(history, options)
			isFinished = err == nil
			_ = history.Close()
		}
		m.disk = m.disk.CrashClone(vfs.CrashCloneCfg{})
		if !isFinished {
			must(m.convert(options))
		}
		if actual := m.listServices(); actual != "a=new b=2 base=1" {
			t.Fatalf("services = %q after a crash at operation %d", actual, operationCount)
		}
	}
}

func TestStartNeedsConversionUnlessItIsSafe(t *testing.T) {
	droppable := []*apiv1.Transaction{nil, putIf(2, newService("a"))}
	for _, testCase := range []struct {
		name                                    string
		controllerCount                         int
		log                                     []*apiv1.Transaction
		isDeterministic, isAdmitted, isRequired bool
	}{
		{"sole controller", 1, nil, false, true, false},
		{"sole controller with a droppable write", 1, droppable, false, true, true},
		{"sole controller of v0.4.1 with that write", 1, droppable, true, true, false},
		{"member", 2, nil, false, true, true},
		{"member that has never started", 2, nil, false, false, true},
		{"member of v0.4.1 before the activation", 2, nil, true, true, true},
		{"member that was stopped while it joined", 2, nil, true, false, false},
	} {
		m := newMember(t, testCase.controllerCount, testCase.log...)
		m.editLog(func(state *peerv1.LogBatch) {
			state.Base.HasDeterministicOutcomes, state.Metadata.Admitted = testCase.isDeterministic, testCase.isAdmitted
		})
		if err := m.checkStart(); errors.Is(err, ErrRequired) != testCase.isRequired || err != nil && !testCase.isRequired {
			t.Errorf("%s: error = %v, expected ErrRequired: %t", testCase.name, err, testCase.isRequired)
		}
	}
}

func TestJoinDiscardsNoWriteThatTheConvertedControllerLacks(t *testing.T) {
	log := []*apiv1.Transaction{nil, putIf(2, newService("a")), store.Put(newService("b"))}
	options := JoinOptions{Fingerprint: must(newMember(t, 2, log...).convert(Options{Dropped: &Dropped{All: true}})).Fingerprint}
	for name, own := range map[string][]*apiv1.Transaction{"equal": log, "behind": log[:2], "ahead by an empty entry": append(log[:3:3], nil)} {
		m := newMember(t, 2, own...)
		if err := m.join(options); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if names := must(m.disk.List(dataDirectory)); slices.Contains(names, "raft.log") || len(must(m.disk.List(dataDirectory+"/unconverted"))) != 2 {
			t.Errorf("%s: files = %q, expected the log and the snapshot only in the archive", name, names)
		}
	}
	for _, own := range [][]*apiv1.Transaction{append(log[:3:3], store.Put(newService("c"))), append(log[:2:2], store.Put(newService("c")))} {
		m := newMember(t, 2, own...)
		requireConflict(t, m.join(options), "differs from the converted one")
		requireNoError(t, m.join(JoinOptions{Fingerprint: options.Fingerprint, Force: true}))
	}
	if err := newMember(t, 2).join(JoinOptions{Fingerprint: options.Fingerprint[:20]}); !errors.Is(err, apierror.InvalidArgument) {
		t.Errorf("error = %v for a truncated fingerprint, expected INVALID_ARGUMENT", err)
	}
}
