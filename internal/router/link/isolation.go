package link

import (
	"bytes"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// IsNeighbor reports whether the configuration lists peer. A link to any other router is a direct link.
func (t *Table) IsNeighbor(peer ids.Router) bool { return t.peers[peer] != nil }

// HasNeighborKey reports whether the configuration lists peer with publicKey.
func (t *Table) HasNeighborKey(peer ids.Router, publicKey []byte) bool {
	return t.IsNeighbor(peer) && bytes.Equal(t.peers[peer].PublicKey, publicKey)
}

// Dials reports whether this router opens the link to peer.
func (t *Table) Dials(peer ids.Router) bool { return t.peers[peer].GetDial() }

// IsIsolated reports whether the router has neighbors, and no link to any of them is up.
func (t *Table) IsIsolated() bool {
	return len(t.peers) > 0 && !slices.ContainsFunc(t.links.Values(), func(link *Link) bool { return link.isUp && t.IsNeighbor(link.peer) })
}

// HasLostMostLinks reports whether fewer than half of the links to neighbors are up.
func (t *Table) HasLostMostLinks() bool {
	upCount := 0
	for _, link := range t.links.Values() {
		if link.isUp && t.IsNeighbor(link.peer) {
			upCount++
		}
	}
	return 2*upCount < len(t.peers)
}

// ListNeighbors returns the ascending IDs of an edge router's neighbors whose links are up, or those whose links are not.
// A transit router may have thousands, and lists none.
func (t *Table) ListNeighbors(isUp bool) (neighborIDs []uint32) {
	if t.isTransit {
		return nil
	}
	for peer := range t.peers {
		if _, isLinkUp := t.FindRoundTrip(peer); isLinkUp == isUp {
			neighborIDs = append(neighborIDs, uint32(peer))
		}
	}
	slices.Sort(neighborIDs)
	return neighborIDs
}

// IsCutOff reports whether this is an edge router that reaches no neighbor. Only then
// does it accept a direct link, and only one that Handler.AllowsDirectLink permits.
func (t *Table) IsCutOff() bool { return !t.isTransit && t.IsIsolated() }

// SetControllerAvailability is called at each heartbeat, and when hasController changes. It closes
// the direct links protocol.CloseTimeout after the router's return, when their routes have been replaced, and one that is no longer allowed at once.
func (t *Table) SetControllerAvailability(now clock.Instant, hasController bool) {
	if t.hasController && !hasController {
		t.ProbeLinks(now)
	}
	t.hasController = hasController
	if t.IsCutOff() {
		t.cutOffAt = now
	}
	for _, direct := range t.links.Select(func(link *Link) bool { return !t.IsNeighbor(link.peer) }) {
		if now.Sub(t.cutOffAt) >= protocol.CloseTimeout || !t.handler.AllowsDirectLink(direct.peer, direct.publicKey) {
			t.Remove(now, direct)
		}
	}
}

// ProbeLinks tests the links of an edge router, after a sign that its line may have failed.
func (t *Table) ProbeLinks(now clock.Instant) {
	if t.isTransit {
		return
	}
	for _, link := range t.links.Values() {
		link.probeIfSilent(now)
		// The line may have failed in one direction only.
		if link.answerDueAt == 0 && now.Sub(link.probedAt) >= edgeTimers.MinMargin && link.detector.Deadline() > now {
			link.sendProbe(now)
		}
	}
}

func (l *Link) probeIfSilent(now clock.Instant) {
	l.detector.Receive(l.conn.LastReceived())
	l.detector.Expect(max(now, l.detector.ReceivedAt().Add(edgeTimers.MinMargin)))
	l.table.Timers.ScheduleBy(&l.timer, l.detector.Deadline())
}

// FindRoundTrip returns the round trip of the link to peer, if that is up.
func (t *Table) FindRoundTrip(peer ids.Router) (roundTrip time.Duration, isUp bool) {
	if link := t.links.Get(peer); link != nil && link.isUp {
		return link.roundTrip, true
	}
	return 0, false
}
