package intercept

import (
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
)

const (
	// searchDuration is how long a resolver may take to ask for a name in its next search domain.
	searchDuration = 5 * time.Second
	// minLeaseGap is below the time after which the tunnel's lease expires. A process that was idle for longer may have missed queries.
	minLeaseGap = 3 * time.Second
	// maxUnansweredLookups bounds one generation of unansweredLookups.
	maxUnansweredLookups = 1 << 14
)

type lookupKey struct {
	client     netip.Addr
	name       string
	recordType uint16
}

type lookupResult struct {
	rcode     int
	expiresAt time.Time
}

// unansweredLookups holds the recent lookups to which a responder has denied an address. Their resolvers go on to
// their search domains, which are unknown for another machine, and so is an alias of a covered name. It is safe for concurrent use.
type unansweredLookups struct {
	// isStandby is set while queries arrive only because the tunnel's lease has ended, of which nothing notifies this process.
	isStandby atomic.Bool

	// mutex guards the fields below, and is a leaf.
	mutex             sync.Mutex
	current, previous map[lookupKey]lookupResult
	// takeoverTime is when this process last began to get the queries. The other process may have denied any lookup before it.
	takeoverTime, lastQueryTime time.Time
}

func (u *unansweredLookups) recordTakeover() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.takeoverTime = time.Now()
}

// recordQuery precedes each use of followsTakeover. A standby gets no query while a lease lasts, so each takeover follows such a gap.
func (u *unansweredLookups) recordQuery() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	now := time.Now()
	if u.isStandby.Load() && now.Sub(u.lastQueryTime) > minLeaseGap {
		u.takeoverTime = now
	}
	u.lastQueryTime = now
}

// followsTakeover reports whether a search that began at the other process may still go on.
func (u *unansweredLookups) followsTakeover() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return time.Since(u.takeoverTime) < searchDuration
}

func (u *unansweredLookups) add(key lookupKey, rcode int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.current == nil || len(u.current) >= maxUnansweredLookups {
		u.current, u.previous = map[lookupKey]lookupResult{}, u.current
	}
	u.current[key] = lookupResult{rcode, time.Now().Add(searchDuration)}
}

func (u *unansweredLookups) find(key lookupKey) (rcode int, isFound bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	result, isFound := u.current[key]
	if !isFound {
		result = u.previous[key]
	}
	return result.rcode, time.Now().Before(result.expiresAt)
}

// recordUnanswered takes a reply that the responder has made or changed.
func (r *responder) recordUnanswered(client netip.Addr, reply *dns.Msg) {
	if question := reply.Question[0]; slices.Contains(addressTypes, question.Qtype) && len(listAddresses(reply.Answer)) == 0 {
		r.unanswered.add(lookupKey{client, foldName(question.Name), question.Qtype}, reply.Rcode)
	}
}

// findUnanswered returns the result of the lookup that key may continue with a search domain.
func (r *responder) findUnanswered(key lookupKey) (rcode int, isFound bool) {
	isLocal := r.nameServers.Load().linkIndexes[key.client] != 0
	mayContinueSearch := !isLocal && slices.Contains(addressTypes, key.recordType) && r.unanswered.followsTakeover()
	for name := key.name; !isFound && strings.Contains(name, "."); {
		name = name[:strings.LastIndexByte(name, '.')]
		if !isLocal || slices.Contains(r.searchList.Load().domains, key.name[len(name)+1:]) {
			rcode, isFound = r.unanswered.find(lookupKey{key.client, name, key.recordType})
		}
		if !isFound && mayContinueSearch && r.source.isListedName(name) && r.source.findExcludedName(name) == "" {
			rcode, isFound = dns.RcodeServerFailure, true
		}
	}
	return rcode, isFound && r.source.findExcludedName(key.name) == ""
}
