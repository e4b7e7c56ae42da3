// Package directory selects the routers that a device is told of, the nearest first.
//
// Invariant: an Index lists each router under every property by which a device can find it. So a
// selection reads a bounded window of a few lists, however many routers policy permits.
package directory

import (
	"hash/fnv"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Router is an enrolled router.
type Router struct {
	Committed *apiv1.Router
	// Address is empty until the router has reached this controller. Source is the address from which it has, or zero.
	Address string
	Source  netip.Addr
	IsAlive bool
}

// class orders routers by how useful they are to any device.
type class uint64

const (
	onlineEdge class = iota
	onlineTransit
	draining
	offline
	unknownAddress
)

func (r *Router) classify() class {
	switch {
	case r.Address == "":
		return unknownAddress
	case !r.IsAlive:
		return offline
	case r.Committed.GetDraining():
		return draining
	case r.Committed.Transit:
		return onlineTransit
	}
	return onlineEdge
}

// listKey is a property of routers. At most one field is set, and the zero value stands for all routers.
type listKey struct {
	attribute, region string
	// network contains Router.Source.
	network netip.Prefix
}

// listNetworks returns the keys of the networks that a site with source may have, the narrowest first.
func listNetworks(source netip.Addr) (keys []listKey) {
	lengths := [...]int{64, 56, 48}
	if source = source.Unmap(); source.Is4() {
		lengths = [...]int{32, 24, 16}
	}
	for _, length := range lengths {
		if network, _ := source.Prefix(length); network.IsValid() {
			keys = append(keys, listKey{network: network})
		}
	}
	return keys
}

func (r *Router) listKeys() []listKey {
	keys := append(listNetworks(r.Source), listKey{})
	for _, attribute := range r.Committed.Attributes {
		keys = append(keys, listKey{attribute: attribute})
	}
	if r.Committed.Region != "" {
		keys = append(keys, listKey{region: r.Committed.Region})
	}
	return keys
}

// position holds, from the highest bits, a router's class, a hash of its ID, and the ID. The hash makes a window of a list a random sample.
type position uint64

const classShift = 61

func newPosition(rank class, id uint32) position {
	return position(uint64(rank)<<classShift | protocol.HashCircuit(uint64(id))>>(64-classShift+32)<<32 | uint64(id))
}

func (p position) getRouterID() ids.Router { return ids.Router(p) }

func (r *Router) computePosition() position { return newPosition(r.classify(), r.Committed.Id) }

// hashAddress returns the router's term of Index.AddressDigest.
func (r *Router) hashAddress() uint64 {
	if r.Committed.Transit || r.Address == "" {
		return 0
	}
	hash := fnv.New64a()
	hash.Write([]byte(r.Address))
	return protocol.HashCircuit(hash.Sum64() + uint64(r.Committed.Id))
}

// Index is safe for concurrent use. The zero value is empty.
type Index struct {
	// mutex is a leaf.
	mutex   sync.RWMutex
	routers map[ids.Router]*Router
	// None of lists is empty.
	lists         map[listKey]list
	addressDigest atomic.Uint64
}

// AddressDigest covers the addresses of the edge routers. It is equal at controllers that know the same.
func (x *Index) AddressDigest() uint64 { return x.addressDigest.Load() }

// Put adds or replaces a router.
func (x *Index) Put(router Router) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	id := ids.Router(router.Committed.Id)
	if x.routers == nil {
		x.routers, x.lists = map[ids.Router]*Router{}, map[listKey]list{}
	}
	previous := x.routers[id]
	if previous != nil && *previous == router {
		return
	}
	x.addressDigest.Add(router.hashAddress() - x.unlistRouter(previous))
	x.routers[id] = &router
	added := router.computePosition()
	for _, key := range router.listKeys() {
		edited := x.lists[key]
		edited.add(added)
		x.lists[key] = edited
	}
}

// Delete removes a router, if the index has it.
func (x *Index) Delete(id ids.Router) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.addressDigest.Add(-x.unlistRouter(x.routers[id]))
	delete(x.routers, id)
}

// unlistRouter accepts nil, and returns the router's term of AddressDigest.
func (x *Index) unlistRouter(router *Router) (addressHash uint64) {
	if router == nil {
		return 0
	}
	removed := router.computePosition()
	for _, key := range router.listKeys() {
		edited := x.lists[key]
		edited.remove(removed)
		if x.lists[key] = edited; edited.length == 0 {
			delete(x.lists, key)
		}
	}
	return router.hashAddress()
}
