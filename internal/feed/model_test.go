package feed_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// nameCount is the number of names of each kind.
	nameCount = 4
	stepCount = 120
)

// peer is a controller and its connection to the replica.
type peer struct {
	*controller
	heardIndex uint64
	// head is nil until the connection has had a notice.
	head *wirev1.FeedHead
}

// model drives a replica with random edits, lags, losses of messages and restarts, and compares it with every committed state.
type model struct {
	random *rand.Rand
	now    clock.Instant
	log    []logEntry
	// leader applies each entry at once. states holds its snapshots by index, also those that a new epoch has undone.
	leader  *controller
	states  map[uint64]*store.Snapshot
	peers   []*peer
	replica *feed.Replica
	// allows holds the accesses that a controller has allowed, and whose records the replica has got.
	allows []policy.Access
	// announcedIndex is the greatest that a notice has covered without a gap.
	announcedIndex uint64
	// answeredIndex is that of the last allow.
	answeredIndex uint64
	// hasGap says that the history of identities may be incomplete, so that the replica need not be exact.
	hasGap  bool
	counts  map[string]int
	failure error
}

func (m *model) fail(format string, arguments ...any) {
	if m.failure == nil {
		m.failure = fmt.Errorf(format, arguments...)
	}
}

func (m *model) drawName() string { return fmt.Sprint("n", m.random.IntN(nameCount)) }

func (m *model) drawAttributes(minCount int) []string {
	return buildList(minCount+m.random.IntN(2), func(int) string { return fmt.Sprint("a", m.random.IntN(3)) })
}

func (m *model) drawSelector() *apiv1.Selector {
	return []*apiv1.Selector{{All: true}, {AnyOf: m.drawAttributes(1)}, {AnyOf: m.drawAttributes(1)}, {AllOf: m.drawAttributes(1)}, {Names: []string{m.drawName()}}}[m.random.IntN(5)]
}

func (m *model) drawObject(kind int, name string) *apiv1.Object {
	switch kind {
	case 0:
		identity := &apiv1.Identity{Name: name, Attributes: m.drawAttributes(1), Blocked: new(m.random.IntN(8) == 0)}
		if m.random.IntN(8) > 0 {
			identity.PublicKey = deriveKey(fmt.Sprint(name, m.random.IntN(8) == 0))
		}
		return store.NewObject(identity)
	case 1:
		return newService(name, m.drawAttributes(1)...)
	case 2:
		return store.NewObject(&apiv1.Router{Name: name, Attributes: m.drawAttributes(1)})
	}
	drawn := &apiv1.Policy{Action: apiv1.Action(1 + m.random.IntN(3)), Identities: m.drawSelector(), Services: m.drawSelector()}
	if drawn.Name = fmt.Sprint(name, "-", int(drawn.Action)); drawn.Action == apiv1.Action_ACTION_USE_ROUTER {
		drawn.Services, drawn.Routers = nil, drawn.Services
	}
	return store.NewObject(drawn)
}

// commit also logs a transaction that the store refuses, as consensus does.
func (m *model) commit(transaction *apiv1.Transaction) {
	if command, err := store.EncodeCommand(transaction); err == nil {
		m.appendEntry(logEntry{m.leader.Current().Index() + 1, time.Unix(1_800_000_000, int64(m.now)), command})
	}
}

func (m *model) appendEntry(entry logEntry) {
	m.log = append(m.log, entry)
	_ = m.leader.applyEntry(entry)
	m.states[entry.index] = m.leader.Current()
}

func (m *model) editObjects() {
	transaction := new(apiv1.Transaction)
	for range 1 + m.random.IntN(3) {
		object := m.drawObject(m.random.IntN(5), m.drawName())
		if m.random.IntN(6) == 0 {
			transaction.Deletes = append(transaction.Deletes, &apiv1.Reference{Kind: store.ObjectKind(object), Name: store.ObjectName(object)})
		} else {
			transaction.Puts = append(transaction.Puts, object)
		}
	}
	m.commit(transaction)
}

func (m *model) drawPeer() *peer { return m.peers[m.random.IntN(len(m.peers))] }

func (m *model) catchUp(p *peer, count int) {
	for p.appliedCount < count {
		_ = p.applyEntry(m.log[p.appliedCount])
	}
}

func (m *model) advancePeer() {
	p := m.drawPeer()
	m.catchUp(p, min(len(m.log), p.appliedCount+1+m.random.IntN(6)))
}

func (m *model) drawSize() int { return []int{1, 60, pageSize}[m.random.IntN(3)] }

func (m *model) sendNotice(p *peer) {
	source := p.getSource()
	notice := copyMessage(source.NewNotice(min(p.heardIndex, source.Index), m.drawSize()))
	if notice.AfterIndex != 0 && notice.AfterIndex <= max(m.announcedIndex, m.replica.Index()) {
		m.announcedIndex = max(m.announcedIndex, source.Index)
	}
	p.heardIndex, p.head = max(p.heardIndex, source.Index), notice.Page.Head
	if err := m.replica.ReceiveNotice(m.now, notice); err != nil {
		m.fail("notice: %v", err)
	}
}

// fetchPage may lose the answer. A page fails only if a new epoch has begun since the controller's notice.
func (m *model) fetchPage(p *peer) {
	if p.head.GetIndex() <= m.replica.Index() {
		return
	}
	page := copyMessage(p.getSource().ReadPage(copyMessage(m.replica.NewRequest(p.head)), m.drawSize()))
	if m.random.IntN(8) == 0 {
		return
	}
	if m.random.IntN(8) == 0 {
		m.sendNotice(m.drawPeer())
	}
	m.counts["pages"]++
	if err := m.replica.ReceivePage(m.now, page); err != nil && page.Head.Index < epochLength {
		m.fail("page: %v", err)
	}
	p.head = page.Head
}

func (m *model) drawAccess(snapshot *store.Snapshot) policy.Access {
	identity, _ := snapshot.IdentityByName(m.drawName())
	party := policy.Party{ID: max(identity.ID, 1), KeyPrefix: identity.KeyPrefix()}
	access := policy.Access{Service: ids.Service(snapshot.ServiceByName(m.drawName()).GetId())}
	router := ids.Router(snapshot.RouterByName(m.drawName()).GetId() * uint32(m.random.IntN(2)))
	if m.random.IntN(3) == 0 {
		access.Host, access.Egress = party, router
	} else {
		access.Client, access.Ingress = party, router
	}
	return access
}

// askPeer takes no answer from before the latest epoch that it has heard of, as a router takes none from a controller that a recovery has excluded.
func (m *model) askPeer() {
	p := m.drawPeer()
	snapshot := p.Current()
	if access := m.drawAccess(snapshot); allows(snapshot, access) && snapshot.Index()/epochLength >= max(m.answeredIndex, m.replica.Index())/epochLength {
		access.Index, m.answeredIndex = snapshot.Index(), snapshot.Index()
		m.allows = append(m.allows, access)
		m.replica.LearnIdentities(p.answer(&access))
	}
}

func (m *model) restartRouter() {
	records := m.replica.ListIdentities()
	m.replica = must(feed.RestoreReplica(m.now, copyMessage(m.replica.Capture()())))
	for _, record := range records {
		m.replica.LearnIdentities(copyMessage(record))
	}
	for _, p := range m.peers {
		p.heardIndex, p.head = m.replica.Index(), nil
	}
}

func (m *model) restartPeer() {
	p := m.drawPeer()
	*p = peer{controller: p.reload(p.Current().Index()), heardIndex: m.replica.Index()}
	m.hasGap = true
}

func (m *model) passTime() {
	m.now = m.now.Add(12 * time.Minute)
	m.replica.RemoveExpired(m.now)
	m.hasGap = true
}

// startEpoch continues the log of the second peer. After a restore no controller has its history.
func (m *model) startEpoch(isRestore bool) {
	survivor := m.peers[1]
	if survivor.appliedCount == 0 || survivor.Current().Index()/epochLength < m.leader.Current().Index()/epochLength {
		return
	}
	index := (m.leader.Current().Index()/epochLength + 1) * epochLength
	m.log, m.leader = m.log[:survivor.appliedCount], survivor.reload(survivor.Current().Index())
	m.appendEntry(logEntry{index: index})
	for _, p := range m.peers {
		if isRestore || p.appliedCount >= len(m.log) {
			*p = peer{controller: m.leader.reload(index), heardIndex: m.replica.Index()}
			m.hasGap = true
		}
	}
	// A router asks again about everything that a new epoch may have undone.
	m.allows = nil
	m.counts["epochs"]++
}

func allows(snapshot *store.Snapshot, access policy.Access) bool {
	return policy.Check(snapshot.Records(), &access) == policy.NotDenied
}

// checkSafety requires that each definite verdict is that of a committed state.
func (m *model) checkSafety(access policy.Access) feed.Decision {
	decision, current := m.replica.Evaluate(&access, nil), m.states[m.replica.Index()]
	switch decision.Verdict {
	case feed.Allowed:
		// The creation of an identity is no change of the feed, so its record may be valid from before then.
		identity, _ := current.Identity(max(access.Client.ID, access.Host.ID))
		isAllowedLater := func(state *store.Snapshot) bool { return state.Index() > current.Index() && allows(state, access) }
		if !allows(current, access) && (identity.Enrolled || !slices.ContainsFunc(slices.Collect(maps.Values(m.states)), isAllowedLater)) {
			m.fail("access=%+v is allowed at index=%d, where the state denies it", access, current.Index())
		}
	case feed.Denied:
		if allows(current, access) || decision.Index > current.Index() {
			m.fail("access=%+v has decision=%+v, and the state at index=%d allows it", access, decision, current.Index())
		}
	default:
	}
	m.counts[fmt.Sprint("verdicts ", decision.Verdict)]++
	return decision
}

// checkAllow requires that the replica overrides an earlier allow exactly if what it has heard of denies it.
func (m *model) checkAllow(access policy.Access) {
	decision, index := m.checkSafety(access), m.replica.Index()
	isOverridden := decision.Verdict == feed.Denied || decision.Verdict == feed.Suspected
	if isOverridden && decision.Index <= access.Index {
		m.fail("decision=%+v overrides an allow from index=%d", decision, access.Index)
	}
	if decision.Verdict == feed.Denied && allows(m.states[access.Index], access) && !m.replica.MayHaveLost(&access) {
		m.fail("access=%+v has decision=%+v, and yet has lost nothing", access, decision)
	}
	mayHaveLost := m.replica.NewLossFilter(access.Index)
	if isFiltered := !mayHaveLost(access.Client.ID) && !mayHaveLost(access.Host.ID); isFiltered && m.replica.MayHaveLost(&access) {
		m.fail("access=%+v may have lost, and yet the filter passes over its identities", access)
	}
	m.checkLossIndex(access)
	if m.hasGap || index == 0 || min(index, access.Index)/epochLength < max(index, m.answeredIndex)/epochLength {
		return
	}
	for _, heardIndex := range []uint64{index, m.announcedIndex} {
		isLater := heardIndex > access.Index && heardIndex >= index && heardIndex/epochLength == index/epochLength
		if isLater && !allows(m.states[heardIndex], access) && !isOverridden {
			m.fail("access=%+v stands at index=%d, although the state at index=%d denies it", access, index, heardIndex)
		}
	}
	if isComplete := m.replica.LossIndex() <= index; isComplete && index >= access.Index && allows(m.states[index], access) {
		access.Index = 0
		if decision := m.replica.Evaluate(&access, nil); decision.Verdict != feed.Allowed {
			m.fail("access=%+v has decision=%+v, although the state at index=%d allows it", access, decision, index)
		}
		m.counts["exact allows"]++
	}
}

// checkLossIndex requires that the loss index and the change index cover each revocation up to the replica's index, also after a gap.
func (m *model) checkLossIndex(access policy.Access) {
	index := m.replica.Index()
	isLaterInEpoch := index > access.Index && index/epochLength == access.Index/epochLength
	if !isLaterInEpoch || !allows(m.states[access.Index], access) || allows(m.states[index], access) {
		return
	}
	if min(m.replica.AppliedLossIndex(), m.replica.ChangeIndex()) <= access.Index || !m.replica.MayHaveLost(&access) {
		m.fail("access=%+v is revoked at index=%d, and yet loss_index=%d change_index=%d may_have_lost=%t",
			access, index, m.replica.AppliedLossIndex(), m.replica.ChangeIndex(), m.replica.MayHaveLost(&access))
	}
	if m.hasGap {
		m.counts["revocations after a gap"]++
	}
}

func (m *model) runStep(step func()) {
	previousIndex := m.replica.Index()
	step()
	if m.replica.Index() < previousIndex {
		m.fail("the index has fallen from %d to %d", previousIndex, m.replica.Index())
	}
	m.checkSafety(m.drawAccess(m.leader.Current()))
	for _, access := range m.allows[max(0, len(m.allows)-8):] {
		m.checkAllow(access)
		access.Index = 0
		m.checkSafety(access)
	}
}

func runModel(seed uint64, counts map[string]int) error {
	m := &model{
		random: rand.New(rand.NewPCG(seed, 1)), now: 1, leader: newController(), replica: new(feed.Replica),
		states: map[uint64]*store.Snapshot{0: store.Empty()}, counts: counts,
		peers: buildList(3, func(int) *peer { return &peer{controller: newController()} }),
	}
	for kind := range 5 {
		m.commit(&apiv1.Transaction{Puts: buildList(nameCount, func(index int) *apiv1.Object { return m.drawObject(kind, fmt.Sprint("n", index)) })})
	}
	sendNotice, fetchPage := func() { m.sendNotice(m.drawPeer()) }, func() { m.fetchPage(m.drawPeer()) }
	steps := slices.Repeat([]func(){m.editObjects, m.advancePeer, m.advancePeer, m.askPeer, m.askPeer, sendNotice, fetchPage, fetchPage, fetchPage}, 4)
	steps = append(steps, m.restartRouter)
	steps = append(steps, [][]func(){
		nil, {func() { m.startEpoch(false) }}, {m.restartPeer, m.passTime}, {m.restartPeer, func() { m.startEpoch(m.random.IntN(2) == 0) }},
	}[seed%4]...)
	for range stepCount {
		m.runStep(steps[m.random.IntN(len(steps))])
	}
	last := m.drawPeer()
	m.catchUp(last, len(m.log))
	m.sendNotice(last)
	for attempt := 0; m.replica.Index() < m.leader.Current().Index(); attempt++ {
		if m.runStep(func() { m.fetchPage(last) }); attempt > 1000 {
			return fmt.Errorf("the replica stays at index=%d, expected %d", m.replica.Index(), m.leader.Current().Index())
		}
	}
	return m.failure
}

func TestReplicaAgreesWithCommittedStates(t *testing.T) {
	seedCount := uint64(2000)
	if testing.Short() {
		seedCount = 500
	}
	if text, isSet := os.LookupEnv("HOLDFAST_SEEDS"); isSet {
		seedCount = must(strconv.ParseUint(text, 10, 64))
	}
	counts := map[string]int{}
	for seed := uint64(0); seed < seedCount && counts["failed seeds"] < 10; seed++ {
		if err := runModel(seed, counts); err != nil {
			counts["failed seeds"]++
			t.Errorf("seed=%d: %v", seed, err)
		}
	}
	t.Log(counts)
	for _, name := range []string{"verdicts 1", "verdicts 2", "verdicts 3", "exact allows", "pages", "epochs", "revocations after a gap"} {
		if counts[name] == 0 {
			t.Errorf("%d seeds had no %s", seedCount, name)
		}
	}
}
