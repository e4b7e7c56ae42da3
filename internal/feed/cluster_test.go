package feed_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	epochLength = 1 << 40
	pageSize    = 64 << 10
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// copyMessage passes message through its encoding, as a connection or a file does.
func copyMessage[Message any, Pointer interface {
	*Message
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}](message Pointer) Pointer {
	decoded := Pointer(new(Message))
	must(0, decoded.UnmarshalVT(must(message.MarshalVT())))
	return decoded
}

func deriveKey(seed any) []byte {
	key := sha256.Sum256(fmt.Append(nil, seed))
	return key[:]
}

// logEntry has no command if it starts a cluster epoch.
type logEntry struct {
	index   uint64
	time    time.Time
	command []byte
}

// controller is a store that follows a log.
type controller struct {
	*store.Store
	appliedCount int
}

func newController() *controller { return &controller{Store: store.New()} }

func (c *controller) applyEntry(entry logEntry) (err error) {
	if entry.command != nil {
		_, err = c.Apply(entry.index, entry.time, entry.command)
	}
	c.Publish(entry.index)
	c.appliedCount++
	return err
}

// reload returns a controller with the state of c at index, and none of its history.
func (c *controller) reload(index uint64) *controller {
	var backup bytes.Buffer
	must(0, c.Capture()(&backup))
	loaded := &controller{store.New(), c.appliedCount}
	must(0, loaded.Restore(&backup))
	loaded.Publish(index)
	return loaded
}

func (c *controller) getSource() feed.Source { return c.Current().Feed() }

// answer returns the records that accompany an allow of access.
func (c *controller) answer(access *policy.Access) *wirev1.IdentityRecords {
	records := &wirev1.IdentityRecords{Head: c.getSource().NewHead()}
	for _, party := range []policy.Party{access.Client, access.Host} {
		if party.ID != 0 {
			records.Records = append(records.Records, feed.EncodeIdentity(party.ID, c.Current().Records().FindIdentity(party)))
		}
	}
	return copyMessage(records)
}

// fixture is one controller and one replica, for directed tests.
type fixture struct {
	t testing.TB
	*controller
	replica *feed.Replica
	now     time.Time
	// heardIndex is that of the last notice.
	heardIndex uint64
}

func newFixture(t testing.TB, objects ...*apiv1.Object) *fixture {
	f := &fixture{t: t, controller: newController(), replica: new(feed.Replica), now: time.Unix(1_800_000_000, 0)}
	f.commit(&apiv1.Transaction{Puts: objects})
	f.synchronize()
	return f
}

func (f *fixture) commit(transaction *apiv1.Transaction) {
	f.t.Helper()
	if err := f.applyEntry(logEntry{f.Current().Index() + 1, f.now, must(store.EncodeCommand(transaction))}); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) put(objects ...*apiv1.Object) { f.commit(&apiv1.Transaction{Puts: objects}) }

// sendNotice returns the size of the notice.
func (f *fixture) sendNotice() int {
	f.t.Helper()
	notice := copyMessage(f.getSource().NewNotice(f.heardIndex, 2<<10))
	f.heardIndex = f.Current().Index()
	size := notice.SizeVT()
	if err := f.replica.ReceiveNotice(1, notice); err != nil {
		f.t.Fatal(err)
	}
	return size
}

// sendPage returns the size of the page.
func (f *fixture) sendPage() int {
	f.t.Helper()
	source := f.getSource()
	page := copyMessage(source.ReadPage(copyMessage(f.replica.NewRequest(source.NewHead())), pageSize))
	size := page.SizeVT()
	if err := f.replica.ReceivePage(1, page); err != nil {
		f.t.Fatal(err)
	}
	return size
}

// synchronize returns the bytes that have brought the replica to the controller's index, and the most in one message.
func (f *fixture) synchronize() (totalSize, maxSize int) {
	f.t.Helper()
	sizes := []int{f.sendNotice()}
	for f.replica.Index() < f.Current().Index() {
		if sizes = append(sizes, f.sendPage()); len(sizes) > 10_000 {
			f.t.Fatalf("the replica is at index=%d after %d pages, expected %d", f.replica.Index(), len(sizes), f.Current().Index())
		}
	}
	for _, size := range sizes {
		totalSize += size
	}
	return totalSize, slices.Max(sizes)
}

// allowDial returns a dial that the controller allows now, and gives the replica its client's record.
func (f *fixture) allowDial(identityName, serviceName string) *policy.Access {
	f.t.Helper()
	snapshot := f.Current()
	identity, _ := snapshot.IdentityByName(identityName)
	access := &policy.Access{
		Index: snapshot.Index(), Client: policy.Party{ID: identity.ID, KeyPrefix: identity.KeyPrefix()}, Service: ids.Service(snapshot.ServiceByName(serviceName).Id),
	}
	if denial := policy.Check(snapshot.Records(), access); denial != policy.NotDenied {
		f.t.Fatalf("the dial of %s by %s has denial=%d", serviceName, identityName, denial)
	}
	f.replica.LearnIdentities(f.answer(access))
	return access
}

// expectVerdict asks about access as a new request, unless expected is a denial.
func (f *fixture) expectVerdict(access *policy.Access, expected feed.Verdict) {
	f.t.Helper()
	question := *access
	if expected == feed.Allowed {
		question.Index = 0
	}
	if decision := f.replica.Evaluate(&question, nil); decision.Verdict != expected {
		f.t.Errorf("access=%+v: decision=%+v, expected verdict=%d", question, decision, expected)
	}
}

func newIdentity(name string, attributes ...string) *apiv1.Object {
	return store.NewObject(&apiv1.Identity{Name: name, PublicKey: deriveKey(name), Attributes: attributes})
}

func newService(name string, attributes ...string) *apiv1.Object {
	return store.NewObject(&apiv1.Service{Name: name, Attributes: attributes})
}

func selectAny(attributes ...string) *apiv1.Selector { return &apiv1.Selector{AnyOf: attributes} }

func newDialPolicy(name string, identities, services *apiv1.Selector) *apiv1.Object {
	return store.NewObject(&apiv1.Policy{Name: name, Action: apiv1.Action_ACTION_DIAL, Identities: identities, Services: services})
}

func newDeletion(kind apiv1.Kind, names ...string) *apiv1.Transaction {
	deletion := new(apiv1.Transaction)
	for _, name := range names {
		deletion.Deletes = append(deletion.Deletes, &apiv1.Reference{Kind: kind, Name: name})
	}
	return deletion
}

func buildList[Item any](count int, build func(index int) Item) (items []Item) {
	for index := range count {
		items = append(items, build(index))
	}
	return items
}
