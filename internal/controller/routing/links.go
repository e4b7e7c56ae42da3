package routing

import (
	"cmp"
	"hash/fnv"
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxLinkCount bounds the links that one router can report.
	maxLinkCount = 1 << 15
	// maxUplinkCount bounds the uplinks that path selection considers. It keeps the fastest.
	maxUplinkCount = 8
	// maxRoundTripUs keeps sums of round trips far from overflow.
	maxRoundTripUs = 10_000_000
)

// linkReport is one end's statement that a link is up.
type linkReport struct {
	roundTripUs     uint32
	peerIncarnation ids.Incarnation
}

type uplink struct {
	transit     ids.Router
	roundTripUs uint32
}

// linkKey has the lesser ID first.
type linkKey struct{ first, second ids.Router }

func newLinkKey(a, b ids.Router) linkKey { return linkKey{min(a, b), max(a, b)} }

// hashAddress is 0 for a transit router and for an unknown address.
func hashAddress(router *routerState) uint64 {
	if router.transit || router.address == "" {
		return 0
	}
	hash := fnv.New64a()
	hash.Write([]byte(router.address))
	return protocol.HashCircuit(hash.Sum64() + uint64(router.id))
}

// ReportLinks applies report.
func (r *Reporter) ReportLinks(report *wirev1.LinkReport) (err error) {
	r.update(func() {
		network, router := r.network, r.router
		replace, links := report.Full || router.links == nil, router.links
		if replace {
			links = make(map[ids.Router]linkReport, min(len(report.Links), maxLinkCount))
		}
		for _, link := range report.Links {
			peerID := ids.Router(link.PeerId)
			if len(links) >= maxLinkCount {
				err = apierror.New(apierror.InvalidArgument, "the router reports too many links: limit=%d", maxLinkCount)
				break
			}
			if link.Up && peerID != router.id {
				if _, wasUp := router.links[peerID]; !wasUp {
					network.noteNewLink(peerID)
				}
				links[peerID] = linkReport{min(link.RoundTripUs, maxRoundTripUs), ids.Incarnation(link.PeerIncarnation)}
			} else if _, wasUp := links[peerID]; wasUp {
				delete(links, peerID)
				network.noteLinkLoss(router, peerID)
			}
			if !replace {
				network.refreshLink(router, peerID)
			}
		}
		if !replace {
			network.refreshRouter(router)
			return
		}
		for peerID := range router.links {
			if _, isUp := links[peerID]; !isUp {
				network.noteLinkLoss(router, peerID)
			}
		}
		network.replaceLinks(router, links)
		network.dropLastLinks(router)
	})
	return err
}

// reindexLinks recomputes everything that is derived from link reports.
func (n *Network) reindexLinks() {
	for key := range n.coreLinks {
		first, second := n.routers[key.first], n.routers[key.second]
		if first == nil || second == nil || !first.transit || !second.transit {
			delete(n.coreLinks, key)
		}
	}
	for _, router := range n.routers {
		clear(router.reportedBy)
	}
	for _, router := range n.routers {
		for _, links := range [...]map[ids.Router]linkReport{router.links, router.lastLinks} {
			for peerID := range links {
				if peer := n.routers[peerID]; peer != nil {
					peer.reportedBy[router.id] = struct{}{}
					n.refreshCoreLink(router, peer)
				}
			}
		}
	}
	for _, router := range n.routers {
		n.refreshRouter(router)
	}
}

// sortRouterIDs orders updates that depend on each other, so that the same reports cause the same notices.
func sortRouterIDs[Value any](routers map[ids.Router]Value) []ids.Router {
	return slices.Sorted(maps.Keys(routers))
}

func (n *Network) replaceLinks(router *routerState, links map[ids.Router]linkReport) {
	previous := router.links
	router.links = links
	for _, peerID := range sortRouterIDs(previous) {
		n.refreshLink(router, peerID)
	}
	for _, peerID := range sortRouterIDs(links) {
		n.refreshLink(router, peerID)
	}
	for _, peerID := range sortRouterIDs(router.reportedBy) {
		n.refreshLink(router, peerID)
	}
	n.refreshRouter(router)
}

func (n *Network) dropLastLinks(router *routerState) {
	previous := router.lastLinks
	router.lastLinks = nil
	for _, peerID := range sortRouterIDs(previous) {
		n.refreshLink(router, peerID)
	}
}

// refreshLink propagates router's report about peerID to the peer and to the core.
func (n *Network) refreshLink(router *routerState, peerID ids.Router) {
	peer := n.routers[peerID]
	if peer == nil {
		return
	}
	_, isReported := router.links[peerID]
	_, wasReported := router.lastLinks[peerID]
	if isReported || wasReported {
		peer.reportedBy[router.id] = struct{}{}
	} else {
		delete(peer.reportedBy, router.id)
	}
	n.refreshRouter(peer)
	n.refreshCoreLink(router, peer)
}

// readLink returns what r says about its link to peer, or last said while it can still vouch for that.
func (r *routerState) readLink(peer *routerState) (report linkReport, isUp bool) {
	if r.links != nil {
		report, isUp = r.links[peer.id]
	} else if !peer.transit && r.reachability.Load().alive {
		report, isUp = r.lastLinks[peer.id]
	}
	return report, isUp
}

// evaluateLink reports a link as up if at least one end does, and neither
// contradicts it by its own report or by a different incarnation.
func evaluateLink(a, b *routerState) (roundTripUs uint32, up bool) {
	for _, ends := range [2][2]*routerState{{a, b}, {b, a}} {
		near, far := ends[0], ends[1]
		report, isReported := near.readLink(far)
		isValid := isReported && (far.reporter == nil || report.peerIncarnation == far.incarnation)
		if isValid {
			roundTripUs = max(roundTripUs, report.roundTripUs)
			up = true
		} else if near.links != nil {
			return 0, false
		}
	}
	return roundTripUs, up
}

// refreshCoreLink ignores small changes of a round trip, which would otherwise rebuild the core all the time.
func (n *Network) refreshCoreLink(a, b *routerState) {
	if !a.transit || !b.transit {
		return
	}
	key := newLinkKey(a.id, b.id)
	previous, wasUp := n.coreLinks[key]
	roundTripUs, up := evaluateLink(a, b)
	hasNewRoundTrip := max(previous, roundTripUs)-min(previous, roundTripUs) > max(jitterUs/2, previous/4)
	switch {
	case !up && wasUp:
		delete(n.coreLinks, key)
	case up && (!wasUp || hasNewRoundTrip):
		n.coreLinks[key] = roundTripUs
		n.notices.hasNewLinks = n.notices.hasNewLinks || !wasUp
	default:
		return
	}
	n.coreStale.Store(true)
}

// refreshRouter publishes router's reachability.
func (n *Network) refreshRouter(router *routerState) {
	next := &reachability{alive: router.reporter != nil || n.inferIncarnation(router), isSuspect: router.failure.isSuspect}
	next.incarnation = router.incarnation
	next.address = router.address
	previous := router.reachability.Load()
	if previous.alive && !next.alive {
		n.retainTerminators(router)
	}
	if !router.transit {
		next.uplinks = n.listUplinks(router)
	}
	if len(next.uplinks) > 0 {
		router.lastUplinks = next.uplinks
	} else if router.failure.retainedUntil != 0 {
		next.retainedUplinks = router.lastUplinks
	}
	router.reachability.Store(next)
	for _, added := range next.uplinks {
		if !slices.ContainsFunc(previous.uplinks, func(existing uplink) bool { return existing.transit == added.transit }) {
			n.notices.hasNewLinks = true
		}
	}
	if next.alive != previous.alive || next.isSuspect != previous.isSuspect {
		n.propagateLiveness(router, previous, next)
	}
}

// inferIncarnation learns a disconnected router's incarnation from its
// neighbors, and reports whether it has any.
func (n *Network) inferIncarnation(router *routerState) bool {
	reported := router.incarnation
	for neighborID := range router.reportedBy {
		neighbor := n.routers[neighborID]
		report, isUp := neighbor.readLink(router)
		if isUp && report.peerIncarnation == router.incarnation {
			return true
		}
		// A neighbor's last links may be older than the known incarnation. Among rivals any fixed choice will do.
		if isUp && neighbor.links != nil && (reported == router.incarnation || report.peerIncarnation > reported) {
			reported = report.peerIncarnation
		}
	}
	if reported == router.incarnation {
		return false
	}
	n.replaceIncarnation(router, reported)
	return true
}

func (n *Network) listUplinks(router *routerState) []uplink {
	var uplinks []uplink
	addUplink := func(peerID ids.Router) {
		if peer := n.routers[peerID]; peer != nil && peer.transit {
			if roundTripUs, up := evaluateLink(router, peer); up {
				uplinks = append(uplinks, uplink{peerID, roundTripUs})
			}
		}
	}
	for peerID := range router.links {
		addUplink(peerID)
	}
	if router.links == nil {
		for peerID := range router.reportedBy {
			addUplink(peerID)
		}
	}
	slices.SortFunc(uplinks, func(a, b uplink) int {
		return cmp.Or(cmp.Compare(a.roundTripUs, b.roundTripUs), cmp.Compare(a.transit, b.transit))
	})
	return uplinks[:min(len(uplinks), maxUplinkCount)]
}
