package routing

import (
	"iter"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// listenerIndex holds the listeners of one service by their host, so that the ticket for one host of an addressable
// service costs nothing for the others. It does not depend on that setting, which may change. No value is empty.
type listenerIndex map[listenerOwner][]*listener

// listenerOwner is the identity of a listener, or the Terminator that a router hosts.
type listenerOwner struct {
	host       ids.Identity
	terminator uint32
}

func getOwner(claim *decision.ListenerClaim) listenerOwner {
	return listenerOwner{claim.Host, claim.Terminator}
}

// find returns nil unless a listener makes claim.
func (index listenerIndex) find(claim *decision.ListenerClaim) *listener {
	for _, each := range index[getOwner(claim)] {
		if each.ListenerClaim == *claim {
			return each
		}
	}
	return nil
}

func (index listenerIndex) add(added *listener) {
	owner := getOwner(&added.ListenerClaim)
	index[owner] = append(index[owner], added)
}

func (index listenerIndex) remove(removed *listener) {
	owner := getOwner(&removed.ListenerClaim)
	if index[owner] = slices.DeleteFunc(index[owner], func(other *listener) bool { return other == removed }); len(index[owner]) == 0 {
		delete(index, owner)
	}
}

// all yields the listeners in no particular order.
func (index listenerIndex) all() iter.Seq[*listener] {
	return func(yield func(*listener) bool) {
		for _, owned := range index {
			for _, each := range owned {
				if !yield(each) {
					return
				}
			}
		}
	}
}

func (l *listener) removeEgress(router *routerState) {
	l.terminators = slices.DeleteFunc(l.terminators, func(each *terminator) bool { return each.router == router })
}
