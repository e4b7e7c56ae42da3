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
	network *Network
	state   *decision.State
	signer  ListenerSigner
	finder  routeFinder
	now     clock.Instant
	// Routes holds the entries that the tickets use.
	Routes  []*wirev1.RouteEntry
	entries map[routeKey]*wirev1.RouteEntry
}

// NewTicketBatch returns an empty batch for ingress.
func (n *Network) NewTicketBatch(state *decision.State, signer ListenerSigner, ingress ids.Router) *TicketBatch {
	return &TicketBatch{
		network: n, state: state, signer: signer, finder: n.newRouteFinder(ingress), now: n.options.ReadClock(), entries: map[routeKey]*wirev1.RouteEntry{},
	}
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
	b.network.notePartialTicket(id)
	listeners := b.network.readSelection(b.finder.graph, b.state, id)
	offer := Offer{Ticket: &wirev1.Ticket{
		ServiceId:            service.Id,
		ServiceName:          service.Name,
		ExpiryMs:             statement.ExpiryMs,
		ServiceStatement:     statement.Encoded,
		PresenceDigest:       listeners.digest,
		CloseOnSessionExpiry: service.CloseOnSessionExpiry,
	}}
	if b.finder.ingress.node == nil {
		return offer, nil
	}
	rank, err := b.addPreferred(&offer, listeners, binding)
	if named := listeners.findCandidate(binding); err == nil && named != nil && !listsBinding(offer.Ticket, binding) {
		err = b.addListener(&offer, named, rank, true)
	}
	offer.Ticket.IsPartial = len(listeners.candidates) > maxTicketListeners
	return offer, err
}

// addPreferred fills the ticket, and returns a rank after those that it used.
func (b *TicketBatch) addPreferred(offer *Offer, listeners *selection, binding ids.Binding) (rank uint32, err error) {
	ingress := b.finder.ingress.node
	tiers := listeners.listTiers(ingress.region)
	// At an equal priority, the ingress's own listeners come first.
	if local, found := listeners.byRouter[ingress.id]; found && len(listeners.candidates) > 1 {
		position, _ := slices.BinarySearchFunc(tiers, local, func(a, b tier) int { return comparePriorities(a.priority, b.priority) })
		tiers = slices.Insert(slices.Clone(tiers), position, local)
	}
	examinedCount := 0
	for _, members := range tiers {
		// Each ingress starts elsewhere, so that the listeners of a tier share the load even if they do not all fit.
		start := int(protocol.HashCircuit(uint64(ingress.id)) % uint64(len(members.candidates)))
		for offset := range members.candidates {
			isFull := len(offer.Ticket.Listeners) >= maxTicketListeners
			if examinedCount++; isFull && (offer.Route != nil || examinedCount > maxExaminedListeners) {
				return rank + 1, nil
			}
			member := members.candidates[(start+offset)%len(members.candidates)]
			if listsBinding(offer.Ticket, member.listener.Binding) {
				continue
			}
			if err := b.addListener(offer, member, rank, member.listener.Binding == binding); err != nil {
				return rank, err
			}
		}
		rank++
	}
	return rank, nil
}

func listsBinding(ticket *wirev1.Ticket, binding ids.Binding) bool {
	return slices.ContainsFunc(ticket.Listeners, func(listed *wirev1.TicketListener) bool { return listed.Binding == uint64(binding) })
}

// addListener skips a forged listener. In a full ticket, a usable one replaces the last, and the named one is added.
func (b *TicketBatch) addListener(offer *Offer, member *candidate, rank uint32, isNamed bool) error {
	statement, err := b.signer.SignListener(b.state, member.listener)
	if apierror.CodeOf(err) == apierror.InvalidArgument {
		return nil
	} else if err != nil {
		return err
	}
	ticket := offer.Ticket
	egresses := b.selectEgresses(member)
	key := routeKey{first: egresses[0].node.id}
	if len(egresses) > 1 {
		key.second = egresses[1].node.id
	}
	entry, isKnown := b.entries[key]
	if !isKnown {
		entry = b.finder.findEntry(key, constraints{})
	}
	isPresent := slices.ContainsFunc(egresses, func(through egress) bool { return through.isPresent })
	takesDial := isPresent && (isNamed || !member.isDisabled() && !member.isUnhealthy)
	routes := entry.Routes
	if len(routes) == 0 {
		routes = entry.DirectRoutes
	}
	isUsable := takesDial && len(routes) > 0
	offer.hasListener = offer.hasListener || takesDial
	if len(ticket.Listeners) >= maxTicketListeners && !isNamed {
		if !isUsable {
			return nil
		}
		ticket.Listeners = ticket.Listeners[:maxTicketListeners-1]
	}
	if !isKnown {
		b.entries[key] = entry
		b.Routes = append(b.Routes, entry)
	}
	if isUsable && offer.Route == nil {
		offer.Route = routes[0]
	}
	// A statement that is reused expires a little before the deadline.
	ticket.ExpiryMs = min(ticket.ExpiryMs, statement.ExpiryMs)
	listed := b.describeListener(member, egresses, statement, rank)
	listed.IsRetained = !slices.ContainsFunc(egresses, func(through egress) bool { return through.isLive })
	ticket.Listeners = append(ticket.Listeners, listed)
	return nil
}

func (b *TicketBatch) describeListener(member *candidate, egresses []egress, statement *decision.Statement, rank uint32) *wirev1.TicketListener {
	claim := &member.listener.ListenerClaim
	listed := &wirev1.TicketListener{
		HostId:        uint32(claim.Host),
		Binding:       uint64(claim.Binding),
		Statement:     statement.Encoded,
		Rank:          rank,
		Egresses:      make([]*wirev1.TicketEgress, len(egresses)),
		TerminatorId:  claim.Terminator,
		HostKeyPrefix: token.KeyPrefix([]byte(claim.HostKey)),
	}
	if !member.isDisabled() {
		listed.Weight = 1
	}
	pass := token.Pass{
		Controller: b.network.options.Controller,
		Ingress:    b.finder.ingress.id,
		Service:    claim.Service,
		Binding:    claim.Binding,
		ExpiresAt:  time.UnixMilli(statement.ExpiryMs),
	}
	for i, through := range egresses {
		listed.Egresses[i] = &wirev1.TicketEgress{RouterId: uint32(through.node.id), Tag: member.computeTag(through), IsUnheard: !through.node.state.isHeard(b.now)}
		if key := b.network.readPassKey(through.node); key != nil {
			listed.Egresses[i].Pass = key.AppendSealed(make([]byte, 0, token.PassSize), pass)
		}
	}
	return listed
}

// selectEgresses returns the listener's two best egresses for this ingress, by ascending ID.
func (b *TicketBatch) selectEgresses(member *candidate) []egress {
	egresses := slices.Clone(member.egresses)
	if len(egresses) > 2 {
		costs := make(map[*node]int64, len(egresses))
		for _, through := range egresses {
			costs[through.node] = infiniteCost
			if found := b.finder.findPath(through.node.id, constraints{}); !found.isEmpty() {
				costs[through.node] = found.cost + int64(through.computeRank())*drainingCostUs
			}
		}
		slices.SortStableFunc(egresses, func(a, b egress) int { return cmp.Compare(costs[a.node], costs[b.node]) })
		egresses = egresses[:2]
	}
	slices.SortFunc(egresses, func(a, b egress) int { return cmp.Compare(a.node.id, b.node.id) })
	return egresses
}

// CheckOffer returns NO_PATH or NO_TERMINATOR unless offer has a route. The retry delay of
// NO_TERMINATOR is 0 unless a listener has left so recently that waiting may help.
func (b *TicketBatch) CheckOffer(offer *Offer) error {
	if offer.Route != nil {
		return nil
	}
	name := offer.Ticket.ServiceName
	if offer.hasListener {
		return b.state.NewError(apierror.NoPath, "router %q has no path to a terminator of service %q", b.state.Snapshot.Router(b.finder.ingress.node.id).GetName(), name)
	}
	err := apierror.New(apierror.NoTerminator, "service %q has no online terminator", name).WithIndex(b.state.Snapshot.Index())
	b.network.mutex.Lock()
	_, hasLostListener := b.network.listenerLostAt[ids.Service(offer.Ticket.ServiceId)]
	b.network.mutex.Unlock()
	if hasLostListener || slices.ContainsFunc(offer.Ticket.Listeners, func(listed *wirev1.TicketListener) bool { return listed.Weight > 0 && listed.IsRetained }) {
		err.RetryAfter = hostRetryDelay
	}
	return err
}

// readPassKey returns nil if the router has no usable exchange key. It then refuses every pass anyway.
func (n *Network) readPassKey(router *node) *token.PassKey {
	key := router.passKey.Load()
	if key == nil {
		key, _ = token.DerivePassKey(n.options.ExchangeKey, router.exchangeKey, n.options.ClusterID)
		router.passKey.Store(key)
	}
	return key
}
