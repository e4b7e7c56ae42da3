package dataplane

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

var clusterStart = time.Unix(1_800_000_000, 0)

// credentialCache issues each certificate once for all seeds.
type credentialCache struct {
	root   *pki.Root
	issued map[string]*pki.Credentials
}

const (
	controllerCount = 3
	transitCount    = 3
	edgeCount       = 4
	// A script may add the transit router lastTransitID, and edge routers up to maxRouterCount.
	lastTransitID  = edgeCount + transitCount + 1
	maxRouterCount = 10
	maxDeviceCount = 24
)

func newCredentialCache() *credentialCache {
	c := &credentialCache{root: must(pki.NewRoot(clusterStart)), issued: map[string]*pki.Credentials{}}
	for id := uint32(1); id <= controllerCount; id++ {
		name := fmt.Sprint("controller-", id)
		c.issued[name] = must(c.root.IssueController(id, name, []string{"127.0.0.1"}, clusterStart))
	}
	issue := func(role pki.Role, id uint32, name string) {
		c.issued[name] = must(c.issued["controller-1"].IssueCredentials(role, id, name, pki.GenerateKey(), clusterStart))
	}
	for id := uint32(1); id <= edgeCount+transitCount; id++ {
		issue(pki.RoleRouter, id, fmt.Sprint("router-", id))
	}
	for id := uint32(1); id <= maxDeviceCount; id++ {
		issue(pki.RoleIdentity, id, fmt.Sprint("device-", id))
	}
	for id := uint32(lastTransitID); id <= maxRouterCount; id++ {
		issue(pki.RoleRouter, id, fmt.Sprint("router-", id))
	}
	return c
}

// findDevice issues the credentials of a device beyond maxDeviceCount anew.
func (c *credentialCache) findDevice(d *device) *pki.Credentials {
	if cached := c.issued[d.name]; cached != nil {
		return cached
	}
	return must(c.issued["controller-1"].IssueCredentials(pki.RoleIdentity, uint32(d.id), d.name, pki.GenerateKey(), clusterStart))
}

func (w *world) readClusterTime() time.Time { return clusterStart.Add(time.Duration(w.now)) }

// permission is one fact of policy. The checkers judge by these, and not by a controller's state.
type permission struct {
	// action is unspecified for the absence of a block, which has no target.
	action apiv1.Action
	holder *device
	// target is the name of a service or of a router.
	target string
}

func (p permission) String() string {
	return fmt.Sprintf("%s-%d-%s", p.holder.name, p.action, p.target)
}

// revocation is the loss of a permission.
type revocation struct {
	revokedAt clock.Instant
	// index is 0 for a block that is still pending.
	index uint64
	// knownAt holds when each controller learned of it.
	knownAt map[*controller]clock.Instant
}

func (p permission) newPolicy() *apiv1.Policy {
	policy := &apiv1.Policy{Name: p.String(), Action: p.action, Identities: &apiv1.Selector{Names: []string{p.holder.name}}}
	if targets := (&apiv1.Selector{Names: []string{p.target}}); p.action == apiv1.Action_ACTION_USE_ROUTER {
		policy.Routers = targets
	} else {
		policy.Services = targets
	}
	return policy
}

// logEntry has no command if it starts a cluster epoch.
type logEntry struct {
	index   uint64
	command []byte
}

func (w *world) commitInitialState() {
	limitMs := uint32(w.limit.Milliseconds())
	objects := []proto.Message{&apiv1.ClusterSettings{Name: "cluster", SessionTtlMs: limitMs, MaxIsolationMs: limitMs}}
	for _, c := range w.controllers {
		objects = append(objects, &apiv1.Controller{
			Id: c.credentials.ID, Name: c.name, Region: regionNames[c.region], Address: c.name + ":1", NodeKey: c.credentials.PublicKey(),
			ExchangeKey: c.credentials.ExchangeKey().PublicKey().Bytes(), IssuerKey: c.credentials.Issuer.PublicKey(),
			SigningKeys: []*apiv1.SigningKey{{Id: 1, PublicKey: c.credentials.SigningKey(1).Public().(ed25519.PublicKey)}},
		})
	}
	for _, r := range w.routers {
		objects = append(objects, r.newObject(false))
	}
	for index, name := range serviceNames {
		objects = append(objects, &apiv1.Service{Id: uint32(index + 1), Name: name, Addressable: name == w.addressableService})
	}
	for _, d := range w.devices {
		objects = append(objects, d.newIdentity(false))
	}
	for _, held := range w.permissions {
		if w.revocations[held] == nil {
			objects = append(objects, held.newPolicy())
		}
	}
	w.log = []logEntry{{1, must(store.EncodeCommand(store.Put(objects...)))}}
}

func (r *router) newObject(isDraining bool) *apiv1.Router {
	return &apiv1.Router{
		Id: r.credentials.ID, Name: r.name, Region: regionNames[r.region], Transit: r.isTransit(), Draining: &isDraining,
		PublicKey: r.credentials.PublicKey(), ExchangeKey: r.exchangeKey.PublicKey().Bytes(),
	}
}

func (d *device) newIdentity(isBlocked bool) *apiv1.Identity {
	return &apiv1.Identity{Id: d.credentials.ID, Name: d.name, PublicKey: d.credentials.PublicKey(), Blocked: &isBlocked}
}

// findLeader returns nil without a quorum.
func (w *world) findLeader() *controller {
	var leader *controller
	memberCount, votingCount := 0, 0
	for _, c := range slices.Backward(w.controllers) {
		if !c.isRemoved {
			memberCount++
		}
		if c.canReachPeers() {
			votingCount++
			leader = c
		}
	}
	if 2*votingCount <= memberCount {
		return nil
	}
	return leader
}

// commit returns the index of transaction, or 0 without a quorum.
func (w *world) commit(transaction *apiv1.Transaction) uint64 {
	leader := w.findLeader()
	if leader == nil {
		return 0
	}
	index := w.log[len(w.log)-1].index + 1
	w.log = append(w.log, logEntry{index, must(store.EncodeCommand(transaction))})
	for _, c := range w.controllers {
		var delay time.Duration
		if c != leader {
			delay = w.findLatency(leader.process, c.process) + w.drawDuration(0, 20*time.Millisecond)
		}
		c.runAfter(delay, c.followLeader)
	}
	return index
}

func newDeletion(kind apiv1.Kind, name string) *apiv1.Transaction {
	return &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: kind, Name: name}}}
}

// revoke does nothing without a quorum.
func (w *world) revoke(lost permission) {
	if w.revocations[lost] != nil {
		return
	}
	if index := w.commit(newDeletion(apiv1.Kind_KIND_POLICY, lost.String())); index != 0 {
		w.trace("%v is revoked at index=%d", lost, index)
		w.recordRevocation(lost, index)
	}
}

func (w *world) recordRevocation(lost permission, index uint64) {
	w.revocations[lost] = &revocation{revokedAt: w.now, index: index, knownAt: map[*controller]clock.Instant{}}
	w.counts["revocations"]++
}

// grant also lifts a block that is committed. It does nothing without a quorum.
func (w *world) grant(gained permission) {
	if lost := w.revocations[gained]; lost == nil || lost.index == 0 {
		return
	}
	var object proto.Message = gained.newPolicy()
	if gained.action == apiv1.Action_ACTION_UNSPECIFIED {
		object = gained.holder.newIdentity(false)
	}
	if index := w.commit(store.Put(object)); index != 0 {
		w.trace("%v is granted at index=%d", gained, index)
		delete(w.revocations, gained)
		w.settledAt[gained.holder] = max(w.settledAt[gained.holder], w.now)
		if gained.action != apiv1.Action_ACTION_DIAL {
			w.settledAt[gained.holder] = w.now.Add(rebindBound)
		}
	}
}

// pendingBlock is a block that a controller has accepted. Its number stands for its signature.
type pendingBlock struct {
	*revocation
	number  int
	blocked *device
}

// block denies blocked everything, starting at one controller.
func (w *world) block(blocked *device, origin *controller) {
	key := permission{holder: blocked}
	if w.revocations[key] != nil || origin.state != stateRunning || origin.isRemoved {
		return
	}
	w.trace("%s blocks %s", origin.name, blocked.name)
	w.recordRevocation(key, 0)
	added := &pendingBlock{revocation: w.revocations[key], number: len(w.blocks), blocked: blocked}
	w.blocks = append(w.blocks, added)
	origin.runStep(func(clock.Instant) { origin.acceptBlock(added) })
}

// removeController deletes a member, which keeps running on its old state.
func (w *world) removeController(removed *controller) {
	removed.isolationCount++
	if slices.ContainsFunc(w.controllers, func(c *controller) bool { return c.isRemoved }) || w.commit(newDeletion(apiv1.Kind_KIND_CONTROLLER, removed.name)) == 0 {
		removed.isolationCount--
		return
	}
	w.trace("%s is removed", removed.name)
	removed.isRemoved = true
	w.counts["removed controllers"]++
}
