package directory

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// maxListedCount bounds the routers that a device is told of unasked, and maxUnknownCount those without an address.
	maxListedCount  = 16
	maxUnknownCount = 64
	// maxSiteSize is the number of routers up to which a shared attribute or network indicates a site.
	maxSiteSize = 12
	// maxRegionalCount leaves room for routers of other regions, which the device needs after the loss of its own.
	maxRegionalCount = 12
	// sampleSize is the number of routers that a selection takes from a long list.
	sampleSize = 64
)

// Query describes one device.
type Query struct {
	Identity   ids.Identity
	Attributes []string
	// Source is the device's address, or zero. Ingress is the router through which it asks, or 0.
	Source  netip.Addr
	Ingress ids.Router
	// Permitted covers the routers that Allows accepts. Named holds those that its selectors name.
	Permitted []*apiv1.Selector
	Named     []ids.Router
	Allows    func(ids.Router) bool
	// Requested holds routers to list beside the best ones.
	Requested []ids.Router
}

// proximity is the evidence that a router is near a device. Less is nearer.
type proximity int

const (
	// sameSite means a rare attribute of the identity, or the same source address.
	sameSite proximity = iota
	// nearSite means the same network, or the site of the ingress.
	nearSite
	// narrowPolicy means that a policy permits the router and few others.
	narrowPolicy
	sameRegion
	distant
)

type candidate struct {
	*Router
	class     class
	proximity proximity
	// hash spreads identities evenly, and is stable.
	hash uint64
	// regionalRank is the number of better candidates in the same region.
	regionalRank int
	isRequested  bool
}

func compareCandidates(a, b *candidate) int {
	return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.proximity, b.proximity), cmp.Compare(a.hash, b.hash))
}

// selection requires the read lock of index.
type selection struct {
	*Query
	index      *Index
	candidates []*candidate
	// visited holds nil for a router that is not permitted.
	visited map[ids.Router]*candidate
}

// Select returns the permitted routers that a device should know, the best first, and the names of some whose address is unknown.
func (x *Index) Select(query *Query) (routers []*apiv1.RouterAddress, unknownNames []string) {
	s := selection{Query: query, index: x, visited: make(map[ids.Router]*candidate, 2*sampleSize)}
	s.collectCandidates()
	slices.SortFunc(s.candidates, compareCandidates)
	for _, each := range s.candidates {
		if each.class == unknownAddress && (len(unknownNames) < maxUnknownCount || each.isRequested) {
			unknownNames = append(unknownNames, each.Committed.Name)
		}
	}
	known := slices.DeleteFunc(s.candidates, func(each *candidate) bool { return each.class == unknownAddress })
	for _, each := range limitCandidates(known) {
		routers = append(routers, &apiv1.RouterAddress{Name: each.Committed.Name, Address: each.Address})
	}
	return routers, unknownNames
}

// limitCandidates takes and returns the order of compareCandidates. It keeps the routers of the device's site even while they are
// offline. Distant ones come from as many regions as possible, since only the device can measure which is nearest.
func limitCandidates(candidates []*candidate) []*candidate {
	if len(candidates) <= maxListedCount {
		return candidates
	}
	regionalCounts := map[string]int{}
	for _, each := range candidates {
		each.regionalRank = regionalCounts[each.Committed.Region]
		regionalCounts[each.Committed.Region]++
	}
	computePriority := func(each *candidate) [3]int {
		switch {
		case each.regionalRank >= maxRegionalCount || each.proximity == distant:
			return [3]int{int(each.class), int(distant), each.regionalRank}
		case each.proximity == sameSite:
			return [3]int{}
		}
		return [3]int{int(each.class), int(each.proximity)}
	}
	slices.SortStableFunc(candidates, func(a, b *candidate) int {
		first, second := computePriority(a), computePriority(b)
		return slices.Compare(first[:], second[:])
	})
	requested := slices.DeleteFunc(candidates[maxListedCount:], func(each *candidate) bool { return !each.isRequested })
	candidates = candidates[:maxListedCount+len(requested)]
	slices.SortFunc(candidates, compareCandidates)
	return candidates
}

// collectCandidates goes from near to far, because a router keeps the proximity with which it was first added.
func (s *selection) collectCandidates() {
	s.index.mutex.RLock()
	defer s.index.mutex.RUnlock()
	s.addSite(s.Attributes, s.Source, sameSite)
	ingress := s.index.routers[s.Ingress]
	if ingress != nil {
		s.addSite(ingress.Committed.Attributes, ingress.Source, nearSite)
	}
	// A policy permits the routers of a site, or fallbacks anywhere, so its routers indicate no region.
	region := s.findRegion(ingress)
	lists := s.listPermitted()
	for _, routers := range lists {
		s.addShortList(routers, narrowPolicy)
	}
	if region != "" {
		s.addWindow(s.index.lists[listKey{region: region}], onlineEdge, sameRegion, maxRegionalCount, sampleSize)
	}
	for rank := onlineEdge; rank <= unknownAddress; rank++ {
		// Later classes are not needed once there are enough routers, except for the names of unknown ones.
		if len(s.candidates) < sampleSize || rank == unknownAddress {
			for _, routers := range lists {
				s.addWindow(routers, rank, distant, sampleSize, routers.length)
			}
		}
	}
	for _, id := range s.Requested {
		if added := s.addRouter(id, distant); added != nil {
			added.isRequested = true
		}
	}
	for _, each := range s.candidates {
		if region != "" && each.Committed.Region == region {
			each.proximity = min(each.proximity, sameRegion)
		}
	}
}

func (s *selection) findRegion(ingress *Router) string {
	if len(s.candidates) > 0 {
		return slices.MinFunc(s.candidates, compareCandidates).Committed.Region
	}
	if ingress != nil {
		return ingress.Committed.Region
	}
	return ""
}

// listPermitted returns lists that together hold every permitted router.
func (s *selection) listPermitted() (lists []list) {
	var named list
	for _, id := range s.Named {
		if router := s.index.routers[id]; router != nil {
			named.add(router.computePosition())
		}
	}
	lists = append(lists, named)
	findList := func(attribute string) list { return s.index.lists[listKey{attribute: attribute}] }
	for _, selector := range s.Permitted {
		for _, attribute := range selector.AnyOf {
			lists = append(lists, findList(attribute))
		}
		if len(selector.AllOf) > 0 {
			lists = append(lists, findList(slices.MinFunc(selector.AllOf, func(a, b string) int { return findList(a).length - findList(b).length })))
		}
		if selector.All {
			lists = append(lists, s.index.lists[listKey{}])
		}
	}
	return lists
}

// addSite adds the routers that share one of attributes, or a network of source. A wider network is at most nearSite.
func (s *selection) addSite(attributes []string, source netip.Addr, closest proximity) {
	for _, attribute := range attributes {
		s.addShortList(s.index.lists[listKey{attribute: attribute}], closest)
	}
	for _, key := range listNetworks(source) {
		s.addShortList(s.index.lists[key], closest)
		closest = nearSite
	}
}

func (s *selection) addShortList(routers list, evidence proximity) {
	if routers.length <= maxSiteSize {
		for listed := range routers.ascend([2]position{0, math.MaxUint64}) {
			s.addRouter(listed.getRouterID(), evidence)
		}
	}
}

// addWindow visits up to maxVisitCount of routers in one class, from an offset that depends on the identity, until count are permitted.
func (s *selection) addWindow(routers list, rank class, evidence proximity, count, maxVisitCount int) {
	start, offset, end := position(rank<<classShift), newPosition(rank, ^uint32(s.Identity)), position((rank+1)<<classShift)
	for listed := range routers.ascend([2]position{offset, end}, [2]position{start, offset}) {
		if s.addRouter(listed.getRouterID(), evidence) != nil {
			count--
		}
		if maxVisitCount--; count == 0 || maxVisitCount == 0 {
			return
		}
	}
}

// addRouter returns nil unless the router is enrolled and permitted.
func (s *selection) addRouter(id ids.Router, evidence proximity) *candidate {
	added, isVisited := s.visited[id]
	if isVisited {
		return added
	}
	if router := s.index.routers[id]; router != nil && s.Allows(id) {
		added = &candidate{Router: router, class: router.classify(), proximity: evidence, hash: protocol.HashCircuit(uint64(s.Identity)<<32 | uint64(id))}
		s.candidates = append(s.candidates, added)
	}
	s.visited[id] = added
	return added
}
