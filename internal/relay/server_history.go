package relay

import (
	"hash/maphash"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/container/fairtable"
)

const (
	// verdictLifetime is how long a server that has failed gets no trial, and rankLifetime how long its verdict orders it.
	verdictLifetime = time.Minute
	rankLifetime    = 10 * time.Minute
	// minRepeatDelay is just below the second after which most clients repeat an unanswered request.
	minRepeatDelay = 900 * time.Millisecond
	// A caller's flow counts as a rejected one's repetition from handoffDelay until maxHandoffAge after that rejection.
	maxHandoffAge = 4 * handoffDelay
	// maxHandoffCount bounds the rejections that are kept for one caller and target. With that many, a repetition consumes none.
	maxHandoffCount = 64
)

// verdict is what a UDP server's address has last shown. A greater one is worse.
type verdict uint8

const (
	verdictReplied verdict = iota
	verdictNone
	// verdictSilent means that a client had to repeat a request. A server that never replies also gets it.
	verdictSilent
	// verdictUnreachable means that an ICMP error has answered.
	verdictUnreachable
)

type datedVerdict struct {
	verdict   verdict
	reachedAt time.Time
}

// requestKey names a datagram to one server.
type requestKey struct {
	server      netip.AddrPort
	payloadHash uint64
}

type handoffKey struct{ caller, target string }

// serverHistory holds the evidence of all flows of a Backend about UDP servers. A connect proves nothing
// for UDP: only a reply or an ICMP error does. Each table has maxScopeCount entries. It is safe for concurrent use.
type serverHistory struct {
	seed maphash.Seed
	// mutex is a leaf.
	mutex    sync.Mutex
	verdicts *fairtable.Table[struct{}, netip.AddrPort, datedVerdict]
	// requests holds when each was first sent.
	requests *fairtable.Table[string, requestKey, time.Time]
	// handoffs holds when a caller's flows were rejected, oldest first, until they come back.
	handoffs *fairtable.Table[string, handoffKey, []time.Time]
}

func newServerHistory() *serverHistory {
	return &serverHistory{
		seed:     maphash.MakeSeed(),
		verdicts: fairtable.New[struct{}, netip.AddrPort, datedVerdict](maxScopeCount),
		requests: fairtable.New[string, requestKey, time.Time](maxScopeCount),
		handoffs: fairtable.New[string, handoffKey, []time.Time](maxScopeCount),
	}
}

func (h *serverHistory) recordVerdict(server netip.AddrPort, reached verdict) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.verdicts.Add(struct{}{}, server, datedVerdict{reached, time.Now()})
}

func (h *serverHistory) getVerdict(server netip.AddrPort) verdict {
	return h.getVerdictWithin(server, verdictLifetime)
}

func (h *serverHistory) getVerdictWithin(server netip.AddrPort, lifetime time.Duration) verdict {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if found, exists := h.verdicts.Get(server); exists && time.Since(found.reachedAt) < lifetime {
		return found.verdict
	}
	return verdictNone
}

// rankServers returns servers in the order in which to try them, which is the resolver's unless some have failed.
// A silent server keeps its rank until another has replied, since it may be one that only receives.
func (h *serverHistory) rankServers(servers []netip.AddrPort) []netip.AddrPort {
	if len(servers) < 2 {
		return servers
	}
	verdicts, hasReply := make(map[netip.AddrPort]verdict, len(servers)), false
	for _, server := range servers {
		verdicts[server] = h.getVerdictWithin(server, rankLifetime)
		hasReply = hasReply || verdicts[server] == verdictReplied
	}
	hasFailed := func(server netip.AddrPort) bool {
		return verdicts[server] == verdictUnreachable || verdicts[server] == verdictSilent && hasReply
	}
	if !hasFailed(servers[0]) {
		return servers
	}
	return slices.SortedStableFunc(slices.Values(servers), func(a, b netip.AddrPort) int { return int(verdicts[a]) - int(verdicts[b]) })
}

// recordRequest reports whether some flow has sent payload to server before, and has waited for a reply in vain.
func (h *serverHistory) recordRequest(caller string, server netip.AddrPort, payload []byte) (isRepeat bool) {
	key := requestKey{server, maphash.Bytes(h.seed, payload)}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	sentAt, wasSent := h.requests.Get(key)
	last, hasVerdict := h.verdicts.Get(server)
	if isOutdated := hasVerdict && last.reachedAt.After(sentAt) || time.Since(sentAt) >= verdictLifetime; !wasSent || isOutdated {
		h.requests.Add(caller, key, time.Now())
		return false
	}
	return time.Since(sentAt) >= minRepeatDelay
}

// shouldHandOff decides about a flow to a target whose every address is unreachable. It is rejected once, so that
// its client tries another host. A client that comes back has none, and its flow tests whether the target has returned.
func (h *serverHistory) shouldHandOff(caller, target string) bool {
	key := handoffKey{caller, target}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	rejections, _ := h.handoffs.Get(key)
	rejections = slices.DeleteFunc(rejections, func(rejectedAt time.Time) bool { return time.Since(rejectedAt) >= maxHandoffAge })
	isRepetition := len(rejections) > 0 && time.Since(rejections[0]) >= handoffDelay
	switch {
	case len(rejections) == maxHandoffCount:
	case isRepetition:
		rejections = rejections[1:]
	default:
		rejections = append(rejections, time.Now())
	}
	h.handoffs.Add(caller, key, rejections)
	return !isRepetition
}
