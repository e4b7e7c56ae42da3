package ownership

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/route"
	"github.com/wirrin-logistics/holdfast/internal/token"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// failureMemory is how long this router trusts its own news of a failure
	// over a controller's view of the topology.
	failureMemory = 2 * time.Second
	maxDownLinks  = 32
	// maxHintCount bounds the failed links that one request names.
	maxHintCount = 8
	// probeInterval is the least time between two probes of one path.
	probeInterval = 200 * time.Millisecond
	// minProbeTimeout is long, because links report real failures sooner. A late
	// probe nearly always means congestion, which a path switch would worsen.
	minProbeTimeout = 3 * time.Second
	// probeRetryInterval applies to a probe that nothing waits for.
	probeRetryInterval = time.Second
	maxTicketPaths     = 3
	// watchDelay spares short circuits the frame that registers their backup.
	watchDelay = time.Second
	// watchLifetime renews a registration with every second check.
	watchLifetime = 3 * checkInterval / 2
)

// pathState is shared by all circuits whose tickets list the path.
type pathState struct {
	route          route.Path
	referenceCount int
	roundTrip      time.Duration

	// watched says that the egress answered a frame that registered the path, so
	// its transit routers would report a failure.
	watched bool
	// watchAt is 0 unless the path is in Ingress.unwatched.
	watchAt clock.Instant

	broken   bool
	brokenAt clock.Instant
	// brokenNonce is the last nonce issued before the path broke. Only the
	// answer to a later probe repairs it.
	brokenNonce       uint64
	acknowledgedNonce uint64
	probedAt          clock.Instant
	// probeDeadline is 0 unless a probe is unanswered.
	probeDeadline clock.Instant
	inProbing     bool
}

type downLink struct {
	link   route.Link
	expiry clock.Instant
}

// ticket is a sealed ticket and references to its paths.
type ticket struct {
	sealed []byte
	epoch  ids.Epoch
	paths  []*pathState
}

func (t ticket) containsPath(path *pathState) bool { return slices.Contains(t.paths, path) }

// findBackup returns the first working path other than current, or nil.
func (t ticket) findBackup(current *pathState) *pathState {
	for _, path := range t.paths {
		if path != current && !path.broken {
			return path
		}
	}
	return nil
}

// acquireTicket parses a ticket for the circuit named sequence. The ingress
// cannot verify the MAC, and relies on the control connection.
func (t *Ingress) acquireTicket(now clock.Instant, sequence uint64, sealed []byte) (ticket, *wirev1.Ticket, error) {
	content, err := token.ParseTicket(sealed)
	if err != nil {
		return ticket{}, nil, err
	}
	if content.Sequence != sequence || len(content.Paths) == 0 || len(content.Paths) > maxTicketPaths {
		return ticket{}, nil, apierror.New(apierror.Internal, "ticket has sequence=%d (expected %d) and %d paths", content.Sequence, sequence, len(content.Paths))
	}
	result := ticket{sealed: sealed, epoch: ids.Epoch(content.Epoch), paths: make([]*pathState, 0, len(content.Paths))}
	for _, listed := range content.Paths {
		path, err := route.NewPath(listed.Routers...)
		if err != nil || path.Source() != t.self || path.Destination() != ids.Router(content.EgressId) {
			t.releaseTicket(result)
			return ticket{}, nil, apierror.New(apierror.Internal, "ticket has invalid path %v", listed.Routers)
		}
		result.paths = append(result.paths, t.acquirePath(now, path, time.Duration(content.RoundTripUs)*time.Microsecond))
	}
	return result, content, nil
}

func (t *Ingress) acquirePath(now clock.Instant, path route.Path, roundTrip time.Duration) *pathState {
	state := t.paths[path]
	if state == nil {
		state = &pathState{route: path}
		t.paths[path] = state
	}
	state.referenceCount++
	t.queueWatch(now, state)
	if roundTrip > 0 {
		state.roundTrip = roundTrip
	}
	for _, down := range t.downLinks {
		if now < down.expiry && path.Contains(down.link) {
			t.markBroken(now, state)
		}
	}
	return state
}

func (t *Ingress) watchBackups(now clock.Instant) {
	for len(t.unwatched) > 0 && now >= t.unwatched[0].watchAt {
		path := t.unwatched[0]
		t.unwatched[0], t.unwatched, path.watchAt = nil, t.unwatched[1:], 0
		if path.referenceCount > 0 && !path.watched {
			t.sendProbe(now, path, KindWatch)
		}
	}
}

// renewWatches registers the circuit's paths again, because a transit
// router forgets a registration with its one notice, which can be lost.
func (t *Ingress) renewWatches(now clock.Instant, circuit *ingressCircuit) {
	for _, path := range circuit.ticket.paths {
		if path.watched && now.Sub(path.probedAt) >= watchLifetime {
			path.watched = false
			t.queueWatch(now, path)
		}
	}
}

func (t *Ingress) queueWatch(now clock.Instant, path *pathState) {
	if !path.watched && path.watchAt == 0 && path.route.Len() > 2 {
		path.watchAt = now.Add(watchDelay)
		t.unwatched = append(t.unwatched, path)
	}
}

// trustOffer clears an old failure of a path that a controller has just chosen.
func trustOffer(now clock.Instant, path *pathState) {
	if path.broken && now.Sub(path.brokenAt) > failureMemory {
		path.broken = false
	}
}

func (t *Ingress) releaseTicket(released ticket) {
	for _, path := range released.paths {
		if path.referenceCount--; path.referenceCount == 0 {
			delete(t.paths, path.route)
		}
	}
}

func (t *Ingress) markBroken(now clock.Instant, path *pathState) {
	if !path.broken {
		t.pathsChanged = true
	}
	path.broken, path.brokenAt, path.brokenNonce, path.watched = true, now, t.lastNonce, false
}

// HandleLinkDown marks the paths across link as broken. The link's first
// router is this one, or has sent the news itself.
func (t *Ingress) HandleLinkDown(now clock.Instant, link route.Link) {
	if t.isLinkDown(now, link) {
		return
	}
	t.downLinks = slices.DeleteFunc(t.downLinks, func(down downLink) bool { return now >= down.expiry })
	if len(t.downLinks) == maxDownLinks {
		t.downLinks = slices.Delete(t.downLinks, 0, 1)
	}
	t.downLinks = append(t.downLinks, downLink{link, now.Add(failureMemory)})
	for _, path := range t.paths {
		if path.route.Contains(link) {
			t.markBroken(now, path)
		}
	}
	if t.pathsChanged {
		t.scheduleWake(now)
	}
}

func (t *Ingress) isLinkDown(now clock.Instant, link route.Link) bool {
	return slices.ContainsFunc(t.downLinks, func(down downLink) bool { return down.link == link && now < down.expiry })
}

func (t *Ingress) listDownLinks(now clock.Instant) []*wirev1.Link {
	var links []*wirev1.Link
	for _, down := range t.downLinks[max(len(t.downLinks)-maxHintCount, 0):] {
		if now < down.expiry {
			links = append(links, &wirev1.Link{From: uint32(down.link.From), To: uint32(down.link.To)})
		}
	}
	return links
}

// HandleStall probes the path of a channel whose segments go unacknowledged.
// That finds the failures that no link reports.
func (t *Ingress) HandleStall(now clock.Instant, device *Device, channel uint64) {
	if circuit := device.dialed[channel]; circuit != nil && circuit.state == stateEstablished {
		t.probePath(now, circuit.path)
	}
}

func (t *Ingress) probePath(now clock.Instant, path *pathState) { t.sendProbe(now, path, KindProbe) }

// sendProbe sends a KindProbe or KindWatch, unless one was sent recently. A path
// that answers none of its probes in time is broken.
func (t *Ingress) sendProbe(now clock.Instant, path *pathState, kind Kind) {
	if path.probedAt != 0 && now.Sub(path.probedAt) < probeInterval {
		return
	}
	path.probedAt = now
	if path.probeDeadline == 0 {
		path.probeDeadline = now.Add(max(minProbeTimeout, 4*path.roundTrip))
	}
	if !path.inProbing {
		path.inProbing = true
		t.probing = append(t.probing, path)
	}
	t.lastNonce++
	t.sendFrame(now, path, Frame{Kind: kind, Incarnation: t.incarnation, Sequence: t.lastNonce})
}

// superviseProbes repeats unanswered probes, and gives up at their deadline.
func (t *Ingress) superviseProbes(now clock.Instant) {
	t.probing = slices.DeleteFunc(t.probing, func(path *pathState) bool {
		switch {
		case path.probeDeadline == 0 || path.referenceCount == 0:
		case now >= path.probeDeadline:
			t.markBroken(now, path)
			path.probeDeadline = 0
		default:
			if now.Sub(path.probedAt) >= probeRetryInterval {
				t.probePath(now, path)
			}
			return false
		}
		path.inProbing = false
		return true
	})
	if t.pathsChanged {
		t.scheduleWake(now)
	}
}

func (t *Ingress) handleProbeAck(now clock.Instant, path *pathState, nonce uint64) {
	if nonce > t.lastNonce || nonce <= path.acknowledgedNonce {
		return
	}
	path.acknowledgedNonce, path.probeDeadline = nonce, 0
	if path.broken && nonce > path.brokenNonce {
		path.broken = false
		t.downLinks = slices.DeleteFunc(t.downLinks, func(down downLink) bool { return path.route.Contains(down.link) })
	}
	path.watched = !path.broken
	if len(t.outages) > 0 {
		t.outagesAt = now
		t.scheduleWake(now.Add(2 * wakeGranularity))
	}
}
