package node

import (
	"cmp"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// queryTimeout is when an unanswered query for a controller is repeated. The peer forgets it if only that end finds the link down.
const queryTimeout = time.Minute

// neighborExchange is the state of the queries on one link that is up.
type neighborExchange struct {
	peer ids.Router
	// nextQueryAt is when the peer may next be asked for a controller.
	nextQueryAt clock.Instant
	// timeQueriedAt is when the oldest unanswered query for the time left, on the boot clock, or 0. nextTimeQueryAt spaces those queries.
	timeQueriedAt, nextTimeQueryAt clock.Instant
	// hasToldTime says that the peer has answered such a query with a time.
	hasToldTime bool
	// sentQuery and receivedQuery are the unanswered queries for a controller, or nil.
	sentQuery, receivedQuery *wirev1.NeighborQuery
}

// trackNeighbor follows each change of a link's state.
func (n *Node) trackNeighbor(now clock.Instant, state *wirev1.LinkState) {
	switch peer := ids.Router(state.PeerId); {
	case !state.Up:
		n.exchanges.Delete(peer)
	case !n.exchanges.Has(peer) && n.Links.IsNeighbor(peer):
		// A link that flaps is no path to a controller.
		n.exchanges.Set(peer, &neighborExchange{peer: peer, nextQueryAt: now.Add(controllers.NeighborInterval)})
	}
}

// superviseNeighbors acts on the answers since the last heartbeat, and sends the queries and answers that are due.
func (n *Node) superviseNeighbors(now clock.Instant) {
	if proxy, isFound := n.Pool.TakeProxy(now); isFound && n.DialProxy != nil {
		n.DialProxy(proxy.Neighbor, proxy.Controller)
	}
	needsController := n.Pool.NeedsProxy(now)
	for _, exchange := range n.exchanges.Values() {
		if offer := n.Pool.OfferProxies(exchange.receivedQuery); offer != nil {
			exchange.receivedQuery = nil
			n.sendToNeighbor(now, exchange.peer, &wirev1.CircuitMessage{NeighborStatus: offer})
		}
		// The first to answer may have lied, so a neighbor whose link comes up later is asked too.
		needsTime := n.Pool.NeedsTime() || !exchange.hasToldTime && n.Pool.IsTimeBorrowed()
		if needsTime && now >= exchange.nextTimeQueryAt {
			exchange.timeQueriedAt = cmp.Or(exchange.timeQueriedAt, max(1, n.Clock.Now()))
			exchange.nextTimeQueryAt = now.Add(controllers.NeighborInterval)
			n.sendToNeighbor(now, exchange.peer, &wirev1.CircuitMessage{NeighborQuery: &wirev1.NeighborQuery{NeedsTime: true}})
		}
		if n.Pool.IsQueryOutdated(exchange.sentQuery) {
			exchange.sentQuery, exchange.nextQueryAt = nil, exchange.nextQueryAt.Add(controllers.NeighborInterval-queryTimeout)
		}
		// Only the end that dials a link knows the other's address.
		if needsController && now >= exchange.nextQueryAt && n.Links.Dials(exchange.peer) {
			exchange.sentQuery, exchange.nextQueryAt = n.Pool.NewProxyQuery(), now.Add(queryTimeout)
			n.sendToNeighbor(now, exchange.peer, &wirev1.CircuitMessage{NeighborQuery: exchange.sentQuery})
		}
	}
}

// sendToNeighbor sends a frame with no incarnation. A router of v0.4.1 answers NoListener, which takeNeighborFrame drops.
func (n *Node) sendToNeighbor(now clock.Instant, peer ids.Router, message *wirev1.CircuitMessage) {
	if path, err := protocol.NewPath(uint32(n.Self), uint32(peer)); err == nil {
		n.Links.SendMessage(now, protocol.FlagUrgent, &protocol.Header{Path: path, Kind: protocol.KindMessage}, message)
	}
}

// takeNeighborFrame reports whether the frame is from a neighbor's sendToNeighbor, or answers this router's.
func (n *Node) takeNeighborFrame(now clock.Instant, header *protocol.Header, body []byte) bool {
	isForRouter := header.Kind == protocol.KindMessage && header.Binding == 0 && header.Incarnation == 0
	if !isForRouter || header.Path.Len() != 2 {
		return false
	}
	exchange, message := n.exchanges.Get(header.Path.Source()), new(wirev1.CircuitMessage)
	if message.UnmarshalVT(body) != nil {
		return true
	}
	// The link may be up at its other end first.
	if peer := header.Path.Source(); message.NeighborQuery.GetNeedsTime() && n.Links.IsNeighbor(peer) {
		n.sendToNeighbor(now, peer, &wirev1.CircuitMessage{NeighborStatus: n.Pool.DescribeForNeighbor()})
		return true
	}
	switch query, status := message.NeighborQuery, message.NeighborStatus; {
	case exchange == nil:
	case query != nil:
		exchange.receivedQuery = query
	case len(status.GetCurrentControllerIds())+len(status.GetStaleControllerIds()) > 0:
		exchange.sentQuery, exchange.nextQueryAt = nil, now.Add(controllers.NeighborInterval)
		n.Pool.RecordProxies(exchange.peer, status)
	case status != nil && exchange.timeQueriedAt != 0:
		n.Pool.HandleNeighborStatus(exchange.timeQueriedAt, status)
		exchange.timeQueriedAt, exchange.hasToldTime = 0, status.TimeMs != 0
	}
	return true
}

// FindProxyTarget returns the address of controller, if the peer that has proved publicKey may reach it through this router.
func (n *Node) FindProxyTarget(peer ids.Router, publicKey []byte, controller ids.Controller) (address string, isAllowed bool) {
	member := n.Pool.FindController(controller)
	return member.GetAddress(), member != nil && n.Links.HasNeighborKey(peer, publicKey)
}
