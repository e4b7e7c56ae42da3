// Package link keeps a router's links to its neighbors, detects their failure
// and forwards source-routed frames. It is sans-I/O, and keeps nothing for a circuit.
package link

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/machine"
	"github.com/wirrin-logistics/holdfast/internal/score"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Handler is the rest of the router.
type Handler interface {
	// HandleFrame receives a frame whose path ends at this router. It must not retain its arguments.
	HandleFrame(now clock.Instant, flags protocol.Flags, header *protocol.Header, body []byte)
	// HandleLinkState is called when a link goes up or down, or its round trip changes.
	HandleLinkState(now clock.Instant, state *wirev1.LinkState)
	// HandleLinkDelay is called when a link that is up becomes slow, or recovers.
	HandleLinkDelay(now clock.Instant, state *wirev1.LinkState)
	// AllowsDirectLink reports whether peer, which is no neighbor and has proved publicKey, may have a link.
	AllowsDirectLink(peer ids.Router, publicKey []byte) bool
	// HandleControllerAddresses receives the members' addresses in a neighbor's configuration. Nothing authenticates them.
	HandleControllerAddresses(addresses []string)
}

// localFrame is a frame whose path is this router alone.
type localFrame struct {
	flags   protocol.Flags
	encoded []byte
}

// Table owns a router's links.
type Table struct {
	*machine.Environment
	handler Handler
	// isTransit and peers are from the router's configuration.
	isTransit bool
	peers     map[ids.Router]*wirev1.LinkPeer
	links     ordered.Map[ids.Router, *Link]
	// monitors outlast the connections, which a lossy line breaks.
	monitors map[ids.Router]*score.Monitor
	// slowNotices holds those that were sent since noticesClearedAt.
	slowNotices      map[slowNotice]struct{}
	noticesClearedAt clock.Instant
	// controllerAddresses is from the configuration too, separated by spaces.
	controllerAddresses string
	// hops maps an ids.Router to its hop. It is empty unless isTransit.
	hops sync.Map
	// hasController is from the last SetControllerAvailability. cutOffAt is when IsCutOff was last found true.
	hasController bool
	cutOffAt      clock.Instant
	// localFrames waits for DeliverLocalFrames, so that Send never calls the handler.
	// Entries beyond its length keep their buffers for reuse.
	localFrames []localFrame
	// received and scratch are reused so that a frame costs no allocation.
	received protocol.Header
	scratch  [protocol.MaxHeaderSize]byte
	// forwardedCount is not in the cache line of hops, which every core reads.
	forwardedCount atomic.Uint64
}

// NewTable returns a Table with no peers.
func NewTable(environment *machine.Environment, handler Handler) *Table {
	return &Table{Environment: environment, handler: handler, monitors: map[ids.Router]*score.Monitor{}, slowNotices: map[slowNotice]struct{}{}}
}

// Configure replaces the set of peers, and closes the links that it no longer allows.
func (t *Table) Configure(now clock.Instant, config *wirev1.RouterConfig) {
	previous := t.peers
	t.isTransit = config.GetTransit()
	t.controllerAddresses = ""
	for _, member := range config.GetControllers() {
		t.controllerAddresses += member.Address + " "
	}
	t.peers = map[ids.Router]*wirev1.LinkPeer{}
	for _, peer := range config.GetPeers() {
		t.peers[ids.Router(peer.Id)] = peer
	}
	maps.DeleteFunc(t.monitors, func(peer ids.Router, _ *score.Monitor) bool { return !t.IsNeighbor(peer) })
	for _, link := range t.links.CloneValues() {
		if config == nil || !bytes.Equal(t.peers[link.peer].GetPublicKey(), previous[link.peer].GetPublicKey()) {
			t.Remove(now, link)
		}
		link.publishHop()
	}
}

// Add starts a link over conn, whose other end has proved publicKey. It replaces an earlier link to peer.
func (t *Table) Add(now clock.Instant, peer ids.Router, publicKey []byte, conn protocol.Conn) (*Link, error) {
	configured := t.peers[peer]
	if isDirect := configured == nil && t.IsCutOff() && t.handler.AllowsDirectLink(peer, publicKey); isDirect {
		t.cutOffAt = now
	} else if !t.HasNeighborKey(peer, publicKey) {
		// A router of the same site may have found their line cut first.
		t.ProbeLinks(now)
		return nil, fmt.Errorf("router_id=%d with this key is not a configured neighbor", peer)
	}
	if previous := t.links.Get(peer); previous != nil && previous.isUp && bytes.Equal(previous.publicKey, publicKey) {
		return previous.moveTo(now, conn), nil
	} else if previous != nil {
		t.Remove(now, previous)
	}
	timers := &edgeTimers
	if t.isTransit && configured.Transit {
		timers = &meshTimers
	}
	if t.monitors[peer] == nil {
		t.monitors[peer] = new(score.Monitor)
	}
	added := &Link{table: t, peer: peer, publicKey: publicKey, conn: conn, monitor: t.monitors[peer], detector: liveness.NewDetector(timers, now)}
	added.timer.Fire = added.checkLiveness
	t.links.Set(peer, added)
	added.sendProbe(now)
	added.updateState(now)
	return added, nil
}

// Remove closes link. It is idempotent.
func (t *Table) Remove(now clock.Instant, link *Link) {
	if t.links.Get(link.peer) != link {
		return
	}
	t.links.Delete(link.peer)
	t.Timers.Cancel(&link.timer)
	link.conn.Close()
	if link.isUp {
		link.announce(now, false)
	}
}

// RemoveAll closes every link.
func (t *Table) RemoveAll(now clock.Instant) {
	for _, link := range t.links.CloneValues() {
		t.Remove(now, link)
	}
}

// HasLink reports whether there is a connection to peer.
func (t *Table) HasLink(peer ids.Router) bool { return t.links.Has(peer) }

// MarkSilentLinks marks the links whose answer to a probe is late, and reports whether any is new.
func (t *Table) MarkSilentLinks(now clock.Instant) (hasNewSilence bool) {
	for _, link := range t.links.Values() {
		heardAt := link.conn.LastReceived()
		if heardAt < link.probedAt && link.markedSilentAt <= heardAt && now.Sub(link.probedAt) >= link.detector.Latency.Timeout(silenceMargin) {
			link.markedSilentAt = now
			hasNewSilence = true
		}
	}
	return hasNewSilence
}

// FindLeastUplinkRoundTrip covers the links to transit routers that are up, are not marked as silent, and were heard at or after since.
func (t *Table) FindLeastUplinkRoundTrip(since clock.Instant) time.Duration {
	least := time.Duration(math.MaxInt64)
	for _, link := range t.links.Values() {
		if link.isUp && t.peers[link.peer].GetTransit() && link.conn.LastReceived() >= max(since, link.markedSilentAt) {
			least = min(least, link.roundTrip)
		}
	}
	return least
}

// Receive handles a frame from link, and closes the link if the frame is invalid.
func (t *Table) Receive(now clock.Instant, link *Link, frameType protocol.FrameType, flags protocol.Flags, payload []byte) {
	t.ReaderLateness.Record(now, now.Sub(link.conn.LastReceived()))
	if link.successor != nil && frameType == protocol.FrameRouted {
		link = link.successor
	}
	if t.links.Get(link.peer) != link {
		return
	}
	link.detector.Receive(now)
	isHeartbeat := frameType == protocol.FrameHeartbeat && len(payload) >= heartbeatSize
	if isHeartbeat {
		link.handleHeartbeat(now, payload)
	} else {
		link.transferredSize += len(payload)
		link.sampleTraffic(now, flags)
	}
	link.updateState(now)
	if !isHeartbeat && (frameType != protocol.FrameRouted || !t.receiveRouted(now, link, flags, payload)) {
		t.Remove(now, link)
	}
}

// Send sends a frame whose path starts at this router. It returns false if the
// first link is not up, in which case the frame may be lost.
func (t *Table) Send(now clock.Instant, flags protocol.Flags, header *protocol.Header, body []byte) bool {
	if header.Path.Len() == 1 {
		t.queueLocalFrame(flags, header, body)
		return true
	}
	next := t.links.Get(header.Path.At(1))
	if next == nil {
		return false
	}
	next.transferredSize += len(body)
	next.conn.Send(header.Flow(), protocol.FrameRouted, flags, header.Append(t.scratch[:0]), body)
	return next.isUp
}

// SendMessage is Send for a CircuitMessage.
func (t *Table) SendMessage(now clock.Instant, flags protocol.Flags, header *protocol.Header, message *wirev1.CircuitMessage) bool {
	// Marshaling fails only for required fields, and proto3 has none.
	body, _ := message.MarshalVT()
	return t.Send(now, flags, header, body)
}

// DropFlow discards the flow's frames that wait for the first link of path.
func (t *Table) DropFlow(path protocol.Path, flow protocol.Flow) {
	if next := t.links.Get(path.At(1)); next != nil {
		next.conn.DropFlow(flow)
	}
}

func (t *Table) queueLocalFrame(flags protocol.Flags, header *protocol.Header, body []byte) {
	t.localFrames = slices.Grow(t.localFrames, 1)[:len(t.localFrames)+1]
	frame := &t.localFrames[len(t.localFrames)-1]
	frame.flags = flags
	frame.encoded = append(header.Append(frame.encoded[:0]), body...)
}

// DeliverLocalFrames passes the handler the frames that this router sent to itself.
func (t *Table) DeliverLocalFrames(now clock.Instant) {
	const maxRetainedCount = 8
	for index := 0; index < len(t.localFrames); index++ {
		frame := t.localFrames[index]
		if body, err := t.received.Parse(frame.encoded); err == nil {
			t.handler.HandleFrame(now, frame.flags, &t.received, body)
		}
	}
	t.localFrames = t.localFrames[:0]
	if cap(t.localFrames) > maxRetainedCount {
		t.localFrames = nil
	}
}

// ListUp returns the state of every link to a configured neighbor that is up.
func (t *Table) ListUp() []*wirev1.LinkState {
	var states []*wirev1.LinkState
	for _, link := range t.links.Values() {
		if link.isUp && t.IsNeighbor(link.peer) {
			states = append(states, link.describe())
		}
	}
	return states
}

// ForwardedCount returns the number of frames that passed through this router.
func (t *Table) ForwardedCount() uint64 { return t.forwardedCount.Load() }
