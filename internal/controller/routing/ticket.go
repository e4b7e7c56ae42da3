package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/discovery"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxTicketRegions bounds Ticket.distances.
	maxTicketRegions = 64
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
	// listed holds the member of selection for each listener of Ticket.
	selection *selection
	listed    []rankedCandidate
}

// BuildOffer lists the listeners of a service that exists, by precedence and nearness. The ticket
// also lists binding if that is online. host is as in Ticket. The only error is that of a controller that cannot sign.
func (b *TicketBatch) BuildOffer(id ids.Service, host string, binding ids.Binding) (Offer, error) {
	service := b.state.Snapshot.Service(id)
	statement, err := b.signer.SignService(b.state, service)
	if err != nil {
		return Offer{}, err
	}
	listeners := b.network.readSelection(b.state, id, host)
	offer := Offer{selection: listeners, Ticket: &wirev1.Ticket{
		ServiceId:            service.Id,
		ServiceName:          service.Name,
		Host:                 host,
		IsAddressable:        service.Addressable,
		ExpiryMs:             statement.ExpiryMs,
		ServiceStatement:     statement.Encoded,
		IsPartial:            len(listeners.candidates) > discovery.TicketSize,
		CloseOnSessionExpiry: service.CloseOnSessionExpiry,
	}}
	if b.ingress == nil {
		return offer, nil
	}
	offer.Ticket.Distances = b.listDistances(listeners)
	for index, member := range b.sortCandidates(listeners) {
		isNamed := member.listener.Binding == binding
		if isNamed || len(offer.Ticket.Listeners) < discovery.TicketSize || offer.Route == nil && index < maxExaminedListeners {
			err = cmp.Or(err, b.addListener(&offer, member, isNamed))
		}
	}
	return offer, err
}

// rankedCandidate has the priority for one ingress.
type rankedCandidate struct {
	*candidate
	priority discovery.Priority
}

func (b *TicketBatch) sortCandidates(listeners *selection) []rankedCandidate {
	ranker := discovery.Ranker{Ingress: b.ingress.id, FindDistanceUs: func(regionHash uint32) int64 {
		return b.graph.findDistance(b.ingress.region, listeners.regions[regionHash])
	}}
	ranked := make([]rankedCandidate, len(listeners.candidates))
	for index, member := range listeners.candidates {
		ranked[index] = rankedCandidate{member, ranker.ComputePriority(member.settings, member.records...)}
	}
	slices.SortFunc(ranked, func(a, b rankedCandidate) int { return a.priority.Compare(b.priority) })
	return ranked
}

// listDistances returns the known distances to the nearest regions of listeners.
func (b *TicketBatch) listDistances(listeners *selection) (distances []*wirev1.RegionDistance) {
	for hash, name := range listeners.regions {
		if distance := b.graph.findDistance(b.ingress.region, name); distance < maxRoundTripUs {
			distances = append(distances, &wirev1.RegionDistance{RegionHash: hash, RoundTripUs: uint32(distance)})
		}
	}
	slices.SortFunc(distances, func(a, b *wirev1.RegionDistance) int {
		return cmp.Or(cmp.Compare(a.RoundTripUs, b.RoundTripUs), cmp.Compare(a.RegionHash, b.RegionHash))
	})
	return distances[:min(len(distances), maxTicketRegions)]
}

// addListener skips a forged listener. To a full ticket it adds only the named one, or a usable one.
func (b *TicketBatch) addListener(offer *Offer, member rankedCandidate, isNamed bool) error {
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
	takesDial := isPresent && (isNamed || !member.priority.Class.Has(discovery.Disabled|discovery.Unhealthy))
	routes := entry.Routes
	if len(routes) == 0 {
		routes = entry.DirectRoutes
	}
	isUsable := takesDial && len(routes) > 0
	offer.hasListener = offer.hasListener || takesDial
	if len(ticket.Listeners) >= discovery.TicketSize && !isNamed && !isUsable {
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
	ticket.Listeners = append(ticket.Listeners, b.describeListener(member, egresses, statement))
	offer.listed = append(offer.listed, member)
	return nil
}

func (b *TicketBatch) describeListener(member rankedCandidate, egresses []egress, statement *decision.Statement) *wirev1.TicketListener {
	claim := &member.listener.ListenerClaim
	listed := &wirev1.TicketListener{
		HostId:        uint32(claim.Host),
		Binding:       uint64(claim.Binding),
		Statement:     statement.Encoded,
		Settings:      member.settings,
		Egresses:      make([]*wirev1.TicketEgress, len(egresses)),
		HostNameHash:  protocol.HashName(b.state.Snapshot.FormatIdentityName(claim.Host)),
		TerminatorId:  claim.Terminator,
		HostKeyPrefix: token.KeyPrefix([]byte(claim.HostKey)),
	}
	if claim.Host == 0 {
		listed.HostNameHash = protocol.HashName(b.state.Snapshot.FormatRouterName(claim.Router))
	}
	pass := token.Pass{
		Controller: ids.Controller(b.network.credentials.ID),
		Ingress:    b.ingress.id,
		Service:    claim.Service,
		Binding:    claim.Binding,
		ExpiresAt:  time.UnixMilli(statement.ExpiryMs),
	}
	for i, through := range egresses {
		record := through.record.CloneVT()
		record.IsUnheard = through.isOrphaned || !through.isHeard(b.now)
		listed.Egresses[i] = &wirev1.TicketEgress{RouterId: uint32(through.id), NameHash: through.nameHash, Record: record}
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
				costs[through.id] = found.cost + int64(discovery.ClassifyEgress(through.record))*drainingCostUs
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
	if offer.Ticket.Host != "" {
		return b.newOfflineError(offer)
	}
	err := apierror.New(apierror.NoTerminator, "service %q has no online terminator", name).WithIndex(b.state.Snapshot.Index())
	b.network.mutex.Lock()
	b.network.recheckRevokedHosts(b.state)
	lostAt := b.network.getOrCreateService(ids.Service(offer.Ticket.ServiceId)).lostAt
	b.network.mutex.Unlock()
	hasLostListener := lostAt != 0 && b.now.Sub(lostAt) <= hostReturnTimeout
	if hasLostListener || slices.ContainsFunc(offer.listed, rankedCandidate.mayReturn) {
		err.RetryAfter = hostRetryDelay
	}
	return err
}

// mayReturn reports whether the listener is only retained, and would take dials.
func (c rankedCandidate) mayReturn() bool {
	return c.priority.Class&(discovery.Offline|discovery.Disabled) == discovery.Offline
}
