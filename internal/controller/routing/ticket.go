package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	maxTicketListeners = 16
	// maxExaminedListeners bounds the search of a full ticket for one listener that has a route.
	maxExaminedListeners = 256
	// hostRetryDelay is the retry delay of NO_TERMINATOR while a listener may return.
	hostRetryDelay = 100 * time.Millisecond
)

// ListenerSigner vouches for listeners. *decision.Authority is one.
type ListenerSigner interface {
	SignListener(state *decision.State, listener *decision.Listener) (*decision.Statement, error)
	SignService(state *decision.State, service *apiv1.Service) (*decision.Statement, error)
}

// TicketBatch builds the tickets of one reply, which share their route entries. It is not safe for concurrent use.
type TicketBatch struct {
	*routeFinder
	state  *decision.State
	signer ListenerSigner
	now    clock.Instant
	// Routes holds the entries that the tickets use.
	Routes []*wirev1.RouteEntry
	byKey  map[routeKey]*wirev1.RouteEntry
}

// NewTicketBatch returns an empty batch for ingress.
func (n *Network) NewTicketBatch(state *decision.State, signer ListenerSigner, ingress ids.Router) *TicketBatch {
	return &TicketBatch{routeFinder: n.newRouteFinder(ingress), state: state, signer: signer, now: n.readClock(), byKey: map[routeKey]*wirev1.RouteEntry{}}
}

// Offer is a ticket, and what it can open.
type Offer struct {
	Ticket *wirev1.Ticket
	// Route is the best route to the first usable listener, or nil.
	Route *wirev1.Route
	// hasListener means that a listener takes the dial and has an egress that is present, whether or not it has a route.
	hasListener bool
}

// BuildOffer lists the listeners of a service that exists, by precedence and nearness. The ticket
// also lists binding if that is online. The only error is that of a controller that cannot sign.
func (b *TicketBatch) BuildOffer(id ids.Service, binding ids.Binding) (Offer, error) {
	service := b.state.Snapshot.Service(id)
	statement, err := b.signer.SignService(b.state, service)
	if err != nil {
		return Offer{}, err
	}
	listeners := b.network.readSelection(b.state, id)
	offer := Offer{Ticket: &wirev1.Ticket{
		ServiceId:            service.Id,
		ServiceName:          service.Name,
		ExpiryMs:             statement.ExpiryMs,
		ServiceStatement:     statement.Encoded,
		PresenceDigest:       listeners.change.PresenceDigest,
		IsPartial:            len(listeners.candidates) > maxTicketListeners,
		CloseOnSessionExpiry: service.CloseOnSessionExpiry,
	}}
	if b.ingress == nil {
		return offer, nil
	}
	ranked, rank := b.sortCandidates(listeners.candidates), uint32(0)
	for index, member := range ranked {
		if index > 0 && member.priority != ranked[index-1].priority {
			rank++
		}
		isNamed := member.listener.Binding == binding
		if isNamed || len(offer.Ticket.Listeners) < maxTicketListeners || offer.Route == nil && index < maxExaminedListeners {
			err = cmp.Or(err, b.addListener(&offer, member, rank, isNamed))
		}
	}
	return offer, err
}

// rankedCandidate has a priority that includes the distance from one ingress.
type rankedCandidate struct {
	*candidate
	priority priority
	// order differs for each ingress, so that the listeners of one priority share the load even if they do not all fit.
	order uint64
}

func (b *TicketBatch) sortCandidates(candidates []*candidate) []rankedCandidate {
	ranked := make([]rankedCandidate, len(candidates))
	for index, member := range candidates {
		distance := int64(maxRoundTripUs)
		for _, through := range member.egresses {
			switch {
			case through.rank > member.egresses[0].rank:
			case through.id == b.ingress.id:
				// At an equal priority, the ingress's own listeners come first.
				distance = -1
			default:
				distance = min(distance, b.graph.findDistance(b.ingress.region, through.region))
			}
		}
		order := protocol.HashCircuit(uint64(member.listener.Binding) ^ protocol.HashCircuit(uint64(b.ingress.id)))
		ranked[index] = rankedCandidate{member, priority{member.priority.rank, member.priority.cost + distance}, order}
	}
	slices.SortFunc(ranked, func(a, b rankedCandidate) int {
		return cmp.Or(cmp.Compare(a.priority.rank, b.priority.rank), cmp.Compare(a.priority.cost, b.priority.cost), cmp.Compare(a.order, b.order))
	})
	return ranked
}

// addListener skips a forged listener. To a full ticket it adds only the named one, or a usable one.
func (b *TicketBatch) addListener(offer *Offer, member rankedCandidate, rank uint32, isNamed bool) error {
	statement, err := b.signer.SignListener(b.state, member.listener)
	if apierror.CodeOf(err) == apierror.InvalidArgument {
		return nil
	} else if err != nil {
		return err
	}
	ticket := offer.Ticket
	egresses := b.selectEgresses(member.candidate)
	var key routeKey
	for index, through := range egresses {
		key[index] = through.id
	}
	entry, isKnown := b.byKey[key]
	if !isKnown {
		entry = b.findEntry(key, nil)
	}
	isPresent := slices.ContainsFunc(egresses, func(through egress) bool { return through.isPresent })
	takesDial := isPresent && (isNamed || !member.isDisabled() && !member.isUnhealthy)
	routes := entry.Routes
	if len(routes) == 0 {
		routes = entry.DirectRoutes
	}
	isUsable := takesDial && len(routes) > 0
	offer.hasListener = offer.hasListener || takesDial
	if len(ticket.Listeners) >= maxTicketListeners && !isNamed && !isUsable {
		return nil
	}
	if !isKnown {
		b.byKey[key] = entry
		b.Routes = append(b.Routes, entry)
	}
	if isUsable && offer.Route == nil {
		offer.Route = routes[0]
	}
	// A statement that is reused expires a little before the deadline.
	ticket.ExpiryMs = min(ticket.ExpiryMs, statement.ExpiryMs)
	ticket.Listeners = append(ticket.Listeners, b.describeListener(member, egresses, statement, rank))
	return nil
}

func (b *TicketBatch) describeListener(member rankedCandidate, egresses []egress, statement *decision.Statement, rank uint32) *wirev1.TicketListener {
	claim := &member.listener.ListenerClaim
	listed := &wirev1.TicketListener{
		HostId:        uint32(claim.Host),
		Binding:       uint64(claim.Binding),
		Statement:     statement.Encoded,
		Rank:          rank,
		BasePriority:  new(member.priority.encode() - member.settingsPriority.encode()),
		Egresses:      make([]*wirev1.TicketEgress, len(egresses)),
		IsRetained:    !slices.ContainsFunc(egresses, egress.isLive),
		HostNameHash:  protocol.HashName(b.state.Snapshot.FormatIdentityName(claim.Host)),
		TerminatorId:  claim.Terminator,
		HostKeyPrefix: token.KeyPrefix([]byte(claim.HostKey)),
	}
	if claim.Host == 0 {
		listed.HostNameHash = protocol.HashName(b.state.Snapshot.FormatRouterName(claim.Router))
	}
	if !member.isDisabled() {
		listed.Weight = 1
	}
	pass := token.Pass{
		Controller: ids.Controller(b.network.credentials.ID),
		Ingress:    b.ingress.id,
		Service:    claim.Service,
		Binding:    claim.Binding,
		ExpiresAt:  time.UnixMilli(statement.ExpiryMs),
	}
	for i, through := range egresses {
		listed.Egresses[i] = &wirev1.TicketEgress{RouterId: uint32(through.id), Tag: member.computeTag(through), IsUnheard: !through.isHeard(b.now), NameHash: through.nameHash}
		if key, err := through.readPassKey(); err == nil {
			listed.Egresses[i].Pass = key.AppendSealed(make([]byte, 0, token.PassSize), pass)
		}
	}
	return listed
}

// selectEgresses returns the listener's two best egresses for this ingress, by ascending ID.
func (b *TicketBatch) selectEgresses(member *candidate) []egress {
	egresses := slices.Clone(member.egresses)
	if len(egresses) > 2 {
		costs := make(map[ids.Router]int64, len(egresses))
		for _, through := range egresses {
			costs[through.id] = infiniteCost
			if found := b.findPath(b.network.readRouter(through.id), allowAll); found != nil {
				costs[through.id] = found.cost + int64(through.rank)*drainingCostUs
			}
		}
		slices.SortStableFunc(egresses, func(a, b egress) int { return cmp.Compare(costs[a.id], costs[b.id]) })
		egresses = egresses[:2]
	}
	slices.SortFunc(egresses, func(a, b egress) int { return cmp.Compare(a.id, b.id) })
	return egresses
}

// CheckOffer returns NO_PATH or NO_TERMINATOR unless offer has a route. The retry delay of
// NO_TERMINATOR is 0 unless a listener has left, or its host was permitted again, so recently that waiting may help.
func (b *TicketBatch) CheckOffer(offer *Offer) error {
	if offer.Route != nil {
		return nil
	}
	name := offer.Ticket.ServiceName
	if offer.hasListener {
		return b.state.NewError(apierror.NoPath, "router %q has no path to a terminator of service %q", b.state.Snapshot.Router(b.ingress.id).GetName(), name)
	}
	err := apierror.New(apierror.NoTerminator, "service %q has no online terminator", name).WithIndex(b.state.Snapshot.Index())
	b.network.mutex.Lock()
	b.network.recheckRevokedHosts(b.state)
	lostAt := b.network.getOrCreateService(ids.Service(offer.Ticket.ServiceId)).lostAt
	b.network.mutex.Unlock()
	hasLostListener := lostAt != 0 && b.now.Sub(lostAt) <= hostReturnTimeout
	if hasLostListener || slices.ContainsFunc(offer.Ticket.Listeners, func(listed *wirev1.TicketListener) bool { return listed.Weight > 0 && listed.IsRetained }) {
		err.RetryAfter = hostRetryDelay
	}
	return err
}
