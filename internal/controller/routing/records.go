package routing

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/discovery"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// MaxAnnouncedRecords bounds ServiceChange.records.
const MaxAnnouncedRecords = 4 * discovery.TicketSize

// recordKey names the record of one listener at one egress.
type recordKey struct {
	terminatorKey
	egress ids.Router
}

func compareRecordKeys(a, b recordKey) int {
	return cmp.Or(cmp.Compare(a.service, b.service), cmp.Compare(a.binding, b.binding), cmp.Compare(a.egress, b.egress), cmp.Compare(a.host, b.host))
}

// egressState is the part of a record that changes without a report of the egress.
type egressState struct {
	liveness   wirev1.EgressLiveness
	isDraining bool
	regionHash uint32
	// isListed is false once tickets omit the egress. An ingress may then replace it.
	isListed bool
}

// readEgressState requires Network.mutex, as do the other functions that describe a record.
func (r *routerState) readEgressState() egressState {
	state := egressState{isDraining: r.isDraining, regionHash: r.regionHash, isListed: r.view.Load().isAlive || r.failure.retainedUntil != 0}
	if r.isLost() {
		state.liveness = discovery.Lost
	} else if r.view.Load().isAlive {
		state.liveness = discovery.Live
	}
	return state
}

func (t *terminator) readEgressState() egressState {
	state := t.router.readEgressState()
	if t.isOrphaned {
		state.liveness = discovery.Lost
	}
	return state
}

func (t *terminator) getRecordKey() recordKey { return recordKey{t.key, t.router.id} }

// isHeard reports whether the controller would know of a later record.
func (t *terminator) isHeard(now clock.Instant) bool {
	return !t.isOrphaned && t.router.view.Load().isHeard(now)
}

// describeRecord leaves is_unheard to the caller, because that changes with time.
func (t *terminator) describeRecord() *discovery.Record {
	state := t.readEgressState()
	return &discovery.Record{
		Binding: uint64(t.key.binding), EgressId: uint32(t.router.id), Incarnation: uint64(t.incarnation), Version: t.version,
		IsDraining: t.isDraining, IsUnhealthy: t.isUnhealthy, IsSlow: t.isSlow, HostRoundTripMs: t.hostRoundTripMs,
		HostId: uint32(t.key.host), TerminatorId: t.listener.Terminator,
		Liveness: state.liveness, IsEgressDraining: state.isDraining, RegionHash: state.regionHash,
	}
}

// findTerminator returns nil unless the egress offers the listener.
func (n *Network) findTerminator(key recordKey) *terminator {
	if router := n.findRouter(key.egress); router != nil {
		return router.terminators[key.terminatorKey]
	}
	return nil
}

// readRecord needs no tombstone: what the egress's reports lack is withdrawn at their version.
func (n *Network) readRecord(now clock.Instant, key recordKey) *discovery.Record {
	if found := n.findTerminator(key); found != nil {
		record := found.describeRecord()
		record.IsUnheard = !found.isHeard(now)
		return record
	}
	record := &discovery.Record{Binding: uint64(key.binding), EgressId: uint32(key.egress), IsWithdrawn: true, IsUnheard: true}
	if router := n.findRouter(key.egress); router != nil {
		record.Incarnation, record.Version = uint64(router.incarnation), router.reportedVersion
		record.IsUnheard = !router.hasReported || !router.view.Load().isHeard(now)
		record.Liveness = router.readEgressState().liveness
	}
	return record
}

// readRecords returns the record of each of held, whatever policy says.
func (b *TicketBatch) readRecords(held []*wirev1.HeldTerminator) []*discovery.Record {
	records := make([]*discovery.Record, 0, len(held))
	// The mutex is released now and then, so that reports do not wait for a whole batch.
	for chunk := range slices.Chunk(held, MaxAnnouncedRecords) {
		b.network.mutex.Lock()
		for _, each := range chunk {
			key := terminatorKey{ids.Service(each.GetAccess().GetServiceId()), ids.Identity(each.GetAccess().GetHostId()), ids.Binding(each.Binding)}
			records = append(records, b.network.readRecord(b.now, recordKey{key, ids.Router(each.EgressId)}))
		}
		b.network.mutex.Unlock()
	}
	return records
}

// ReadUnlistedRecords returns the record of each of held that tickets does not list.
func (b *TicketBatch) ReadUnlistedRecords(held []*wirev1.HeldTerminator, tickets ...*wirev1.Ticket) []*discovery.Record {
	if len(held) == 0 {
		return nil
	}
	isListed := make(map[uint64]bool, len(held))
	for _, ticket := range tickets {
		for _, listed := range ticket.Listeners {
			for _, through := range listed.Egresses {
				isListed[protocol.HashTerminator(ids.Binding(listed.Binding), ids.Router(through.RouterId))] = true
			}
		}
	}
	return b.readRecords(slices.DeleteFunc(slices.Clone(held), func(each *wirev1.HeldTerminator) bool {
		return isListed[protocol.HashTerminator(ids.Binding(each.Binding), ids.Router(each.EgressId))]
	}))
}

// LeavesHeldListener reports whether the ingress may reach a listener of held, although offer has no route.
func (b *TicketBatch) LeavesHeldListener(offer *Offer, held []*wirev1.HeldTerminator) bool {
	for index, record := range b.readRecords(held) {
		isListed := slices.ContainsFunc(offer.Ticket.Listeners, func(listed *wirev1.TicketListener) bool { return listed.Binding == record.Binding })
		if isListed && offer.hasListener {
			return true
		}
		access := decision.DecodeAccess(held[index].Access, 0, ids.Router(record.EgressId))
		isUnknown := record.IsUnheard && record.Liveness != discovery.Lost
		if isAllowed := b.state.Allows(&access); isAllowed && isUnknown || !isAllowed && !b.state.Recheck(&access).IsDenial() {
			return true
		}
	}
	return false
}

// announcer holds the records that the next changes announce. It is guarded by Network.mutex.
type announcer struct {
	changed map[recordKey]struct{}
	pacer
	// denied holds the terminators that policy denies in the state with checkedIndex and checkedBlocks. Each is news once a state allows it.
	denied        map[recordKey]struct{}
	checkedIndex  uint64
	checkedBlocks *decision.Blocks
	// earlyServices holds the services of the tickets that were issued during the warm-up, and so may lack any listener.
	earlyServices map[ids.Service]struct{}
}

func newAnnouncer() announcer {
	return announcer{changed: map[recordKey]struct{}{}, denied: map[recordKey]struct{}{}, earlyServices: map[ids.Service]struct{}{}}
}

// markChanged skips what a router reports at first contact during the warm-up, which is news only to this controller.
func (n *Network) markChanged(changed *terminator) {
	changed.announcedState = changed.readEgressState()
	if !n.isQuiet || !n.IsWarmingUp() {
		n.announcer.changed[changed.getRecordKey()] = struct{}{}
	}
}

func (t *terminator) isAllowed(state *decision.State) bool {
	access := t.listener.NewAccess(t.router.id)
	return state.Allows(&access)
}

// recheckDenied marks the denied terminators that state allows.
func (n *Network) recheckDenied(state *decision.State) {
	a := &n.announcer
	if a.checkedIndex == state.Snapshot.Index() && a.checkedBlocks == state.Blocks {
		return
	}
	a.checkedIndex, a.checkedBlocks = state.Snapshot.Index(), state.Blocks
	for key := range a.denied {
		if found := n.findTerminator(key); found == nil || found.isAllowed(state) {
			delete(a.denied, key)
			a.changed[key] = struct{}{}
		}
	}
}

// markDenied takes a terminator that state denies. state may be older than that of the last check.
func (a *announcer) markDenied(state *decision.State, key recordKey) {
	a.denied[key] = struct{}{}
	if a.checkedIndex != state.Snapshot.Index() || a.checkedBlocks != state.Blocks {
		a.checkedBlocks = nil
	}
}

// markEarlyServices marks every terminator of earlyServices.
func (n *Network) markEarlyServices() {
	for id := range n.announcer.earlyServices {
		for shared := range n.getOrCreateService(id).listeners.all() {
			for _, announced := range shared.terminators {
				n.markChanged(announced)
			}
		}
	}
	clear(n.announcer.earlyServices)
}

// collectRecords returns the records that have changed since the last call, at a cost in proportion to those.
func (n *Network) collectRecords(now clock.Instant, state *decision.State) (changes []*wirev1.ServiceChange) {
	a := &n.announcer
	for router := range n.changedEgresses {
		for _, announced := range router.terminators {
			if announced.announcedState != announced.readEgressState() {
				n.markChanged(announced)
			}
		}
	}
	clear(n.changedEgresses)
	n.markEarlyServices()
	n.recheckDenied(state)
	maps.DeleteFunc(a.changed, func(key recordKey, _ struct{}) bool { return isAddressable(state, key.service) })
	for _, key := range slices.SortedFunc(maps.Keys(a.changed), compareRecordKeys) {
		if n.findTerminator(key).takesDials() {
			a.arrivals.add(key)
			delete(a.changed, key)
		}
	}
	a.releaseRecords(now, a.changed)
	for _, key := range slices.SortedFunc(maps.Keys(a.changed), compareRecordKeys) {
		record := n.readRecord(now, key)
		if !discovery.IsOffline(record) && !n.findTerminator(key).isAllowed(state) {
			a.markDenied(state, key)
			continue
		}
		if len(changes) == 0 || changes[len(changes)-1].ServiceId != uint32(key.service) {
			changes = append(changes, &wirev1.ServiceChange{ServiceId: uint32(key.service)})
		}
		last := changes[len(changes)-1]
		last.Records = append(last.Records, record)
	}
	clear(a.changed)
	return changes
}
