package device

import (
	"errors"
	"slices"
	"time"
	"unique"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/ordered"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// An offer that has served maxOfferUseCount dials and is older than minOfferAge is
	// refreshed beside the next dial, so that a busy client finds new hosts.
	maxOfferUseCount = 8
	minOfferAge      = time.Second
	// failureReportInterval bounds the requests that the failed dials of one service cause.
	failureReportInterval = time.Minute
)

// target is a service that the device dials. All its dials share one offer and one retry budget.
type target struct {
	machine *Machine
	name    string
	// serviceID and offered are from the last offer, which arrived at offeredAt.
	serviceID ids.Service
	offered   []offeredListener
	offeredAt clock.Instant
	// reachability is the last that the present ingress has sent, or nil.
	reachability *wirev1.Reachability
	// useCount counts the dials since then. It is negative if there has been none since the last login.
	useCount int
	// resolvedAt is when the last resolve was sent.
	resolvedAt clock.Instant
	// nextReportAt is the earliest time of the next reportUnreachable.
	nextReportAt clock.Instant
	// grant is valid with the token that grantSerial numbers.
	grant       []byte
	grantSerial uint32
	// remotes holds the listeners that have streams.
	remotes ordered.Map[ids.Binding, *remote]

	// waiting holds the dials that have no channel, oldest first.
	waiting  []*dial
	deferred deferredDials
	// retry spaces the resolves. Only an accepted stream resets it.
	retry retry
	// skipsCache says that the next resolve should reach a controller.
	skipsCache bool
	tokenRetry tokenRetry
	// refusedSerial numbers the last token that a host of the service has refused.
	refusedSerial uint32
}

type offeredListener struct {
	binding      ids.Binding
	rank, weight uint32
	// roundTrip is from the ingress to the egress.
	roundTrip time.Duration
	// encoded is the signed statement, and statement is nil until it has been verified.
	encoded   unique.Handle[string]
	statement *wirev1.ListenerStatement
	// isRetained says that the listener has no live egress.
	isRetained bool
}

func (m *Machine) getOrCreateTarget(name string) *target {
	found := m.targets.Get(name)
	if found == nil {
		found = &target{machine: m, name: name}
		m.targets.Set(name, found)
	}
	return found
}

// removeExpiredTargets forgets the services that have not been dialed since the previous login.
func (m *Machine) removeExpiredTargets() {
	for _, each := range m.targets.CloneValues() {
		if each.useCount < 0 {
			each.removeIfUnused()
		}
		each.useCount = -1
	}
}

func (t *target) removeIfUnused() {
	if len(t.waiting)+len(t.deferred.dials) == 0 && t.remotes.Len() == 0 && !t.retry.isPending {
		t.machine.targets.Delete(t.name)
	}
}

func (t *target) findOffered(binding ids.Binding) *offeredListener {
	for index := range t.offered {
		if t.offered[index].binding == binding {
			return &t.offered[index]
		}
	}
	return nil
}

func (t *target) addWaiting(d *dial) {
	t.waiting = append(t.waiting, d)
	t.machine.activeTargets.Set(t.name, t)
}

// removeWaiting removes the dials for which isRemoved is true.
func (t *target) removeWaiting(isRemoved func(*dial) bool) {
	t.waiting = slices.DeleteFunc(t.waiting, isRemoved)
	if len(t.waiting) == 0 {
		t.waiting = nil
		t.machine.activeTargets.Delete(t.name)
	}
}

// failDials ends the waiting dials for which err is final.
func (t *target) failDials(now clock.Instant, err error) {
	t.removeWaiting(func(d *dial) bool {
		if !isFinal(err, now.Sub(d.startedAt)) {
			return false
		}
		d.finish(nil, err)
		return true
	})
}

// canOpen reports whether the device has what every open needs.
func (m *Machine) canOpen() bool {
	return m.selection.ingress != nil && m.hasToken() && m.endpoint.Trust().IsValid()
}

// isAuthorized reports whether a host can verify that the device may dial t.
func (t *target) isAuthorized() bool {
	current := &t.machine.session
	return current.listsService(t.serviceID) || (t.grant != nil && t.grantSerial == current.serial)
}

func (m *Machine) reconcileTarget(now clock.Instant, t *target) {
	if !m.canOpen() || t.awaitsLogin() {
		return
	}
	if t.isAuthorized() {
		t.removeWaiting(func(d *dial) bool { return d.tryOpen(now) })
	}
	if len(t.waiting) > 0 && !t.awaitsReturn() && t.retry.isDue(m, now, true) {
		t.resolve(now, t.skipsCache || (t.serviceID != 0 && !t.isAuthorized()))
	}
}

// recordUse refreshes an offer that many dials have used.
func (t *target) recordUse(now clock.Instant) {
	t.useCount = max(t.useCount, 0) + 1
	if t.useCount > maxOfferUseCount && now.Sub(t.resolvedAt) >= minOfferAge && !t.retry.isPending {
		t.resolve(now, false)
	}
}

// requestOffer makes the dials that can use none of the offered listeners wait for the next offer.
func (t *target) requestOffer(now clock.Instant, cause error) {
	if !t.retry.isPending && now >= t.retry.foregroundAt && t.retry.foregroundAt <= t.offeredAt {
		t.retry.postpone(t.machine, now, cause)
	}
}

func (m *Machine) sendResolve(now clock.Instant, a *Attachment, resolve *wirev1.Resolve, handle func(now clock.Instant, offer *wirev1.Offer, err error)) {
	m.stats.Resolves++
	resolve.MinIndex = m.knownIndex
	message := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Resolve{Resolve: resolve}}
	a.sendRequest(now, message, true, func(now clock.Instant, reply *wirev1.EdgeMessage, err error) {
		m.knownIndex = max(m.knownIndex, reply.GetOffer().GetIndex())
		handle(now, reply.GetOffer(), err)
	})
}

// reportUnreachable runs when a dial fails without having sent anything. If no listener
// was reachable it resolves past the ingress's cache, so that a controller logs the failure.
func (t *target) reportUnreachable(now clock.Instant) {
	m := t.machine
	if m.isClosed || now < t.nextReportAt || !m.canOpen() || !t.hasOnlyUnreachable() {
		return
	}
	t.nextReportAt = now.Add(failureReportInterval)
	m.sendResolve(now, m.selection.ingress, &wirev1.Resolve{Service: t.name, SkipCache: true, HasFailed: true}, func(clock.Instant, *wirev1.Offer, error) {})
}

func (t *target) resolve(now clock.Instant, skipsCache bool) {
	m := t.machine
	ingress := m.selection.ingress
	// A resolve that follows a login uses the token that the login will return.
	followsLogin := !m.hasToken()
	serial := m.session.serial
	if followsLogin {
		serial++
	}
	t.retry.isPending = true
	t.resolvedAt = now
	t.skipsCache = false
	m.sendResolve(now, ingress, &wirev1.Resolve{Service: t.name, SkipCache: skipsCache}, func(now clock.Instant, offer *wirev1.Offer, err error) {
		t.retry.isPending = false
		if errors.Is(err, apierror.NoTerminator) {
			t.offered = nil
		}
		switch {
		case err == nil:
			t.acceptOffer(now, offer, serial, skipsCache)
		case errors.Is(err, errMoved) || (followsLogin && (!m.hasToken() || isProofRefusal(err))):
		case len(t.waiting) == 0:
			// The refresh of an offer failed, and the ingress judges the next open itself.
		default:
			ingress.requireController(now, err)
			t.handleResolveError(now, serial, err)
		}
	})
}

func (t *target) handleResolveError(now clock.Instant, serial uint32, err error) {
	t.retry.postpone(t.machine, now, err)
	if t.tokenRetry.start(t.machine, now, serial, err) {
		return
	}
	t.failDials(now, err)
	if t.serviceID == 0 {
		t.removeIfUnused()
	}
}

// acceptOffer keeps what is known about the listeners that offer repeats.
func (t *target) acceptOffer(now clock.Instant, offer *wirev1.Offer, serial uint32, skippedCache bool) {
	offered := make([]offeredListener, len(offer.GetListeners()))
	for index, entry := range offer.GetListeners() {
		listener := offeredListener{
			binding: ids.Binding(entry.Binding), rank: entry.Rank, weight: entry.Weight, isRetained: entry.IsRetained,
			roundTrip: time.Duration(entry.RoundTripUs) * time.Microsecond, encoded: unique.Make(string(entry.Statement)),
		}
		if known := t.findOffered(listener.binding); known != nil && known.encoded == listener.encoded {
			listener.statement = known.statement
		}
		offered[index] = listener
	}
	if serviceID := ids.Service(offer.GetServiceId()); serviceID != t.serviceID || len(offer.GetGrant()) > 0 {
		t.serviceID = serviceID
		t.grant = offer.GetGrant()
		t.grantSerial = serial
	}
	t.offered = offered
	t.offeredAt = now
	t.useCount = 0
	t.tokenRetry = false
	t.setReachability(now, t.machine.selection.ingress, offer.GetReachability())
	for _, d := range t.waiting {
		d.handleOffer()
	}
	if skippedCache && !t.isAuthorized() {
		// No controller has answered.
		t.grant, t.grantSerial = t.machine.session.findGrant(t.serviceID), t.machine.session.serial
	}
	if (skippedCache || t.serviceID == 0) && !t.isAuthorized() {
		err := apierror.New(apierror.Unavailable, "the offer for service %q has no grant", t.name)
		t.retry.postpone(t.machine, now, err)
		if ingress := t.machine.selection.ingress; ingress != nil {
			ingress.requireController(now, err)
		}
	}
}

// selectListener draws by weight among the best listeners that excluded does not hold, or returns nil.
func (t *target) selectListener(excluded []ids.Binding) (selected *offeredListener) {
	var totalWeight uint64
	for index := range t.offered {
		candidate := &t.offered[index]
		if candidate.weight == 0 || t.isUnreachable(candidate.binding) || slices.Contains(excluded, candidate.binding) {
			continue
		}
		if selected == nil || candidate.rank < selected.rank {
			totalWeight = 0
		} else if candidate.rank > selected.rank {
			continue
		}
		totalWeight += uint64(candidate.weight)
		if t.machine.config.Random.Uint64N(totalWeight) < uint64(candidate.weight) {
			selected = candidate
		}
	}
	return selected
}

// isOutranked reports whether the ingress would refuse listener as not the best.
func (t *target) isOutranked(listener *offeredListener) bool {
	return slices.ContainsFunc(t.offered, func(other offeredListener) bool {
		return other.weight > 0 && other.rank < listener.rank && !t.isUnreachable(other.binding)
	})
}

// verifyListener sets listener.statement.
func (t *target) verifyListener(listener *offeredListener) error {
	if listener.statement != nil {
		return nil
	}
	statement, err := t.machine.endpoint.Trust().VerifyListener(t.name, []byte(listener.encoded.Value()))
	if err != nil {
		return err
	}
	if ids.Binding(statement.Binding) != listener.binding || ids.Service(statement.ServiceId) != t.serviceID {
		return apierror.New(apierror.Unauthenticated, "the statement names service_id=%d binding=%x, expected %d and %x",
			statement.ServiceId, statement.Binding, t.serviceID, listener.binding)
	}
	listener.statement = statement
	return nil
}
