package routing

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxLinkCount bounds the links that one router can report.
	maxLinkCount = 1 << 15
	// maxUplinkCount bounds the uplinks of an edge router that path selection considers. It keeps the fastest.
	maxUplinkCount = 8
	// maxRoundTripUs keeps sums of round trips far from overflow.
	maxRoundTripUs = 10_000_000
)

// linkReport is one end's statement that a link is up.
type linkReport struct {
	roundTripUs     uint32
	peerIncarnation ids.Incarnation
	isSlow          bool
}

type uplink struct {
	transit     ids.Router
	roundTripUs uint32
	// isSlow says that either end has reported a delay.
	isSlow bool
}

// linkKey has the lesser ID first.
type linkKey struct{ first, second ids.Router }

func newLinkKey(a, b ids.Router) linkKey { return linkKey{min(a, b), max(a, b)} }

func compareLinkKeys(a, b linkKey) int {
	return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.second, b.second))
}

// ReportLinks applies report.
func (r *Reporter) ReportLinks(report *wirev1.LinkReport) (err error) {
	r.update(func() {
		network, router := r.network, r.router
		isFull, links := report.Full || !router.isReporting, router.links
		if isFull {
			links = map[ids.Router]linkReport{}
		}
		for _, link := range report.Links {
			if len(links) >= maxLinkCount {
				err = apierror.New(apierror.InvalidArgument, "the router reports too many links: limit=%d", maxLinkCount)
				break
			}
			peerID := ids.Router(link.PeerId)
			if link.Up != (router.isReporting && hasKey(router.links, peerID)) {
				network.noteLinkChange(router, peerID, link.Up)
			}
			if delete(links, peerID); link.Up && peerID != router.id {
				links[peerID] = linkReport{min(link.RoundTripUs, maxRoundTripUs), ids.Incarnation(link.PeerIncarnation), link.DelayMs != 0}
			}
			if isFull {
				continue
			}
			if network.linkReporters.remove(peerID, router.id); hasKey(links, peerID) {
				network.linkReporters.add(peerID, router.id)
			}
			if peer := network.findRouter(peerID); peer != nil {
				network.refreshPeer(peer, router)
			}
		}
		if !isFull {
			network.refreshRouter(router)
			return
		}
		for peerID := range router.links {
			if router.isReporting && !hasKey(links, peerID) {
				network.noteLinkChange(router, peerID, false)
			}
		}
		network.replaceLinks(router, links, true)
	})
	return err
}

func hasKey(links map[ids.Router]linkReport, id ids.Router) bool {
	_, isFound := links[id]
	return isFound
}

// linkReporters holds, for each router, those whose links name it. The former may not be committed yet.
type linkReporters map[ids.Router][]ids.Router

func (l linkReporters) add(peerID, reporterID ids.Router) {
	if index, isFound := slices.BinarySearch(l[peerID], reporterID); !isFound {
		l[peerID] = slices.Insert(l[peerID], index, reporterID)
	}
}

func (l linkReporters) remove(peerID, reporterID ids.Router) {
	if index, isFound := slices.BinarySearch(l[peerID], reporterID); isFound {
		if l[peerID] = slices.Delete(l[peerID], index, index+1); len(l[peerID]) == 0 {
			delete(l, peerID)
		}
	}
}

// listNeighbors returns the routers that have a link with router by either's report, and those of otherIDs, by ID.
func (n *Network) listNeighbors(router *routerState, otherIDs ...ids.Router) []*routerState {
	peerIDs := slices.AppendSeq(slices.Concat(n.linkReporters[router.id], otherIDs), maps.Keys(router.links))
	slices.Sort(peerIDs)
	peers := make([]*routerState, 0, len(peerIDs))
	for _, id := range slices.Compact(peerIDs) {
		if peer := n.findRouter(id); peer != nil {
			peers = append(peers, peer)
		}
	}
	return peers
}

// mayLink reports whether a link between a and b counts, which takes a transit router at one end.
func mayLink(a, b *routerState) bool { return a.isTransit || b.isTransit }

// replaceLinks refreshes router, and each router that has or had a link with it by either's report.
func (n *Network) replaceLinks(router *routerState, links map[ids.Router]linkReport, isReporting bool) {
	var lostIDs []ids.Router
	for peerID := range router.links {
		if !hasKey(links, peerID) {
			lostIDs = append(lostIDs, peerID)
			n.linkReporters.remove(peerID, router.id)
		}
	}
	for peerID := range links {
		n.linkReporters.add(peerID, router.id)
	}
	router.links, router.isReporting = links, isReporting
	for _, peer := range n.listNeighbors(router, lostIDs...) {
		if mayLink(router, peer) {
			n.refreshPeer(peer, router)
		}
	}
	n.refreshRouter(router)
}

// readLink returns what r says about its link to peer, or last said while it can still vouch for that.
func (r *routerState) readLink(peer *routerState) (report linkReport, isUp bool) {
	report, isUp = r.links[peer.id]
	return report, isUp && (r.isReporting || !peer.isTransit && r.view.Load().isAlive)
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
		} else if near.isReporting {
			return 0, false
		}
	}
	return roundTripUs, up
}

func (r *routerState) newView() *routerView {
	return &routerView{
		routerConfig: r.routerConfig, isSuspect: r.failure.isSuspect, isSlow: r.reporter != nil && r.load.Load().GetDelayMs() != 0,
		incarnation: r.incarnation, address: r.address, presenceReporter: &r.presenceReporter,
	}
}

// refreshRouter publishes router's view, and propagates what has changed in it.
func (n *Network) refreshRouter(router *routerState) {
	isAlive := router.reporter != nil || n.inferIncarnation(router)
	n.publishView(router, isAlive, n.listUplinks(router))
}

// refreshPeer is refreshRouter after a change of only the link between peer and changed. A transit router has hundreds of others.
func (n *Network) refreshPeer(peer, changed *routerState) {
	view := peer.view.Load()
	if !peer.isTransit || !view.isTransit || peer.reporter == nil {
		n.refreshRouter(peer)
		return
	}
	var replacement []uplink
	if link, isUp := describeUplink(peer, changed); isUp && changed.isTransit && n.findRouter(changed.id) == changed {
		replacement = append(replacement, link)
	}
	uplinks := view.uplinks
	start, isFound := searchUplink(uplinks, changed.id)
	end := start
	if isFound {
		end++
	}
	if !slices.Equal(uplinks[start:end], replacement) {
		n.publishView(peer, true, slices.Concat(uplinks[:start], replacement, uplinks[end:]))
	} else if !view.isAlive || view.isSuspect != peer.failure.isSuspect {
		n.publishView(peer, true, uplinks)
	}
}

// searchUplink requires the uplinks of a transit router, which are sorted by ID.
func searchUplink(uplinks []uplink, id ids.Router) (index int, isFound bool) {
	return slices.BinarySearchFunc(uplinks, id, func(link uplink, id ids.Router) int { return cmp.Compare(link.transit, id) })
}

func (n *Network) publishView(router *routerState, isAlive bool, uplinks []uplink) {
	previous, next := router.view.Load(), router.newView()
	next.isAlive, next.uplinks = isAlive, uplinks
	if previous.isAlive && !isAlive {
		router.failure.aliveUntil = n.readClock()
		n.retainTerminators(router)
	}
	hasOtherUplinks := previous.usesLastUplinks || !slices.Equal(previous.uplinks, next.uplinks)
	if hasOtherUplinks && slices.ContainsFunc(next.uplinks, previous.lacksUplink) {
		n.noteNewLink(router)
	}
	if len(next.uplinks) > 0 {
		router.lastUplinks = next.uplinks
	} else if router.failure.retainedUntil != 0 && !router.isTransit {
		next.uplinks, next.usesLastUplinks = router.lastUplinks, true
	}
	router.view.Store(next)
	n.trackSlowness(router, next)
	hasOtherLiveness := isAlive != previous.isAlive || next.isSuspect != previous.isSuspect
	if router.isTransit && (hasOtherUplinks || hasOtherLiveness || next.isSlow != previous.isSlow) {
		n.graph.Store(nil)
	}
	if isAlive != previous.isAlive || next.address != previous.address {
		n.indexRouter(router)
	}
	if hasOtherLiveness {
		n.propagateLiveness(router, previous, next)
	}
}

func (r *routerView) lacksUplink(link uplink) bool {
	if r.isTransit {
		_, isFound := searchUplink(r.uplinks, link.transit)
		return !isFound
	}
	return r.usesLastUplinks || !slices.ContainsFunc(r.uplinks, func(existing uplink) bool { return existing.transit == link.transit })
}

// inferIncarnation learns a disconnected router's incarnation from its
// neighbors, and reports whether it has any.
func (n *Network) inferIncarnation(router *routerState) bool {
	var reported ids.Incarnation
	for _, id := range n.linkReporters[router.id] {
		neighbor := n.findRouter(id)
		if !mayLink(router, neighbor) {
			continue
		}
		report, isUp := neighbor.readLink(router)
		if isUp && report.peerIncarnation == router.incarnation {
			return true
		}
		// A neighbor's last links may be older than the known incarnation. Among rivals any fixed choice will do.
		if isUp && neighbor.isReporting {
			reported = max(reported, report.peerIncarnation)
		}
	}
	if reported != 0 {
		n.setIncarnation(router, reported)
	}
	return reported != 0
}

func describeUplink(router, transit *routerState) (link uplink, isUp bool) {
	roundTripUs, isUp := evaluateLink(router, transit)
	return uplink{transit.id, roundTripUs, router.links[transit.id].isSlow || transit.links[router.id].isSlow}, isUp
}

// listTransitPeers returns, by ID, at least the transit routers that have a link with router by either's report.
func (n *Network) listTransitPeers(router *routerState) []*routerState {
	if len(router.links)+len(n.linkReporters[router.id]) > len(n.transitRouters) {
		return n.transitRouters
	}
	return slices.DeleteFunc(n.listNeighbors(router), func(peer *routerState) bool { return !peer.isTransit })
}

func (n *Network) listAllUplinks(router *routerState) (uplinks []uplink) {
	for _, peer := range n.listTransitPeers(router) {
		if link, isUp := describeUplink(router, peer); isUp {
			uplinks = append(uplinks, link)
		}
	}
	return uplinks
}

// listUplinks returns routerView.uplinks.
func (n *Network) listUplinks(router *routerState) []uplink {
	uplinks := n.listAllUplinks(router)
	if router.isTransit || len(uplinks) <= maxUplinkCount {
		return uplinks
	}
	slices.SortStableFunc(uplinks, func(a, b uplink) int { return cmp.Compare(a.roundTripUs, b.roundTripUs) })
	return uplinks[:maxUplinkCount]
}

// endsNoRoute reports whether the router is known to be on no route but its own: it is no transit router, and its process has had no terminator.
// Addressable ones do not count: every site has some, and the few ingresses that use them hear of a lost link from its other end.
func (r *routerState) endsNoRoute() bool {
	isReportCurrent := r.reporter != nil && r.hasReported
	return !r.isTransit && isReportCurrent && !r.isAnnouncedEgress
}

// noteNewLink tells only router of its new uplink, if that is on no other router's routes.
func (n *Network) noteNewLink(router *routerState) {
	if router.endsNoRoute() {
		router.hasOwnNewLinks.Store(true)
	} else {
		n.notices.HasNewLinks = true
	}
}

// updateEgressRole follows each PresenceReport. A restarted egress has links before it has terminators, so those are news only now.
func (n *Network) updateEgressRole(router *routerState, report *wirev1.PresenceReport) {
	isEgress := router.reportedVersion != 0 || len(router.terminators) > 0
	router.isEgress.Store(isEgress)
	isAnnounced := isEgress && !report.HasOnlyAddressable
	n.notices.HasNewLinks = n.notices.HasNewLinks || isAnnounced && !router.isAnnouncedEgress
	router.isAnnouncedEgress = isAnnounced
}

// TakeOwnNewLinks reports whether the router has got an uplink since the last call, of which no other router is told.
func (r *Reporter) TakeOwnNewLinks() bool { return r.router.hasOwnNewLinks.Swap(false) }

// TakeOwnLostLinks removes from changes, which may be nil, the lost links of the routers that end no route, and returns each under both of its ends.
// An ingress that is late loses links, and each announcement is work for every ingress that receives it.
func (n *Network) TakeOwnLostLinks(changes *wirev1.Changes) map[ids.Router][]*wirev1.Link {
	if len(changes.GetLostLinks()) == 0 {
		return nil
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	endsNoRoute := func(id ids.Router) bool {
		router := n.findRouter(id)
		return router != nil && router.endsNoRoute()
	}
	ownLinks := map[ids.Router][]*wirev1.Link{}
	changes.LostLinks = slices.DeleteFunc(changes.LostLinks, func(link *wirev1.Link) bool {
		from, to := ids.Router(link.From), ids.Router(link.To)
		isOwn := endsNoRoute(from) || endsNoRoute(to)
		if isOwn {
			ownLinks[from], ownLinks[to] = append(ownLinks[from], link), append(ownLinks[to], link)
		}
		return isOwn
	})
	return ownLinks
}
