// Package node joins the sans-I/O parts of a router. Package router runs it on
// sockets, and the deterministic simulation on a simulated network.
package node

import (
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/router/edge"
	"github.com/wirrin-logistics/holdfast/internal/router/egress"
	"github.com/wirrin-logistics/holdfast/internal/router/ingress"
	"github.com/wirrin-logistics/holdfast/internal/router/link"
	"github.com/wirrin-logistics/holdfast/internal/router/machine"
	"github.com/wirrin-logistics/holdfast/internal/score"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// minHandshakeTurnLength is small, because a handshake and the resumptions that follow it cost as much as many opens.
	minHandshakeTurnLength = 2
	minHandshakeRate       = 10
	// minResumptionTurnLength keeps up with those handshakes. A device's resumptions share a write only if they do not queue, and those that wait are repeated.
	minResumptionTurnLength = 32
	// A pass costs a read and a write for each busy connection, however few opens share them, so shorter rounds would only lower the capacity.
	roundDuration = 12 * time.Millisecond
	// backgroundRoundDuration makes the turns of other work shrink before those of new opens do.
	backgroundRoundDuration = 2500 * time.Microsecond
)

// Options configures a Node.
type Options struct {
	machine.Settings
	AfterInput overload.AfterInput
	State      *controllers.StateStore
	// Observer may be nil.
	Observer ingress.Observer
	// HandleConfig receives each configuration after the Node has applied it, and
	// whether it is the current one. config is nil when the cluster removes the router.
	HandleConfig func(config *wirev1.RouterConfig, isCurrent bool)
	// HandleControllerAddresses is as in link.Handler, and may be nil.
	HandleControllerAddresses func(addresses []string)
}

// HostedTrust is the time and the keys with which a router's own terminators verify callers. *hosting.Host has them.
type HostedTrust interface {
	ExportTrust() *wirev1.TrustCheckpoint
	RestoreTrust(checkpoint *wirev1.TrustCheckpoint)
}

// Usage describes the load of a router between two heartbeats.
type Usage struct {
	// CPUPercent is the share of its processors that the process used.
	CPUPercent uint32
	// QueueDelay is the longest wait of new work.
	QueueDelay time.Duration
	// RelayCount counts the connections to the targets of hosted terminators.
	RelayCount int
}

// Node is one start of a router. It is not safe for concurrent use. Its owner calls
// the methods of Pool, Links and Devices as connections open, deliver and close, and
// calls RecordLateness and fires the timers at Timers.Deadline. After each such step it calls Links.DeliverLocalFrames.
type Node struct {
	machine.Environment
	Pool    *controllers.Pool
	Links   *link.Table
	Ingress *ingress.Ingress
	Egress  *egress.Egress
	Devices *edge.Server
	// Handshakes admits the TLS handshakes of devices, by source address. Its turns alternate with those of Scheduler, so neither starves.
	Handshakes overload.Scheduler
	// Hosted is nil unless the owner has set it before the first timer.
	Hosted HostedTrust
	// Usage is from the last heartbeat.
	Usage Usage

	// stalls scores the lateness of the router's own timers.
	stalls score.Monitor

	exchanges ordered.Map[ids.Router, *neighborExchange]

	handleConfig              func(config *wirev1.RouterConfig, isCurrent bool)
	handleControllerAddresses func(addresses []string)
}

// New returns a Node with no connections, configured from options.State.
func New(now clock.Instant, options Options) *Node {
	n := &Node{Environment: machine.Environment{Settings: options.Settings, AfterInput: options.AfterInput}, handleConfig: options.HandleConfig, handleControllerAddresses: options.HandleControllerAddresses}
	newScheduler := func(minTurnLength int, minRate float64, round time.Duration, countsStalls bool) overload.Scheduler {
		return overload.NewScheduler(overload.Config{
			Node: fmt.Sprintf("router %q", options.Name), MinTurnLength: minTurnLength, RoundDuration: round, MaxRoundDuration: 3 * round,
			MinRate: minRate, AfterInput: options.AfterInput, CountsStalls: countsStalls,
		})
	}
	n.Scheduler = newScheduler(overload.MinOpenTurnLength, overload.MinOpenRate, roundDuration, false)
	n.IdleResumptions = newScheduler(minResumptionTurnLength, 0, backgroundRoundDuration, true)
	n.Handshakes = newScheduler(minHandshakeTurnLength, minHandshakeRate, backgroundRoundDuration, true)
	environment := &n.Environment
	n.Pool = controllers.NewPool(now, environment, options.State, handler{n})
	n.Links = link.NewTable(environment, handler{n})
	n.Ingress = ingress.New(now, environment, n.Pool, n.Links, options.Observer)
	n.Egress = egress.New(now, environment, n.Pool, n.Links)
	n.Devices = edge.NewServer(environment, n.Pool, n.Links, n.Ingress, n.Egress)
	n.Links.Configure(now, options.State.Config())
	n.watchStalls(now)
	n.Pool.RunAtHeartbeat(n.superviseNeighbors)
	return n
}

// RecordLateness precedes the timers that are due. They can overtake the input of the present round.
func (n *Node) RecordLateness(now clock.Instant) {
	n.Timers.Lateness.Record(now, n.measureRound(now))
	n.IsLate = n.Timers.Lateness.Explains(now, score.LateDelay)
}

func (n *Node) measureRound(now clock.Instant) time.Duration {
	return max(n.Scheduler.MeasureRound(now), n.Handshakes.MeasureRound(now))
}

// handler passes the events of links and controllers to the other parts.
type handler struct{ *Node }

func (h handler) HandleFrame(now clock.Instant, flags protocol.Flags, header *protocol.Header, body []byte) {
	switch {
	case h.takeNeighborFrame(now, header, body):
	case header.IsReturn:
		h.Ingress.HandleFrame(now, flags, header, body)
	default:
		h.Egress.HandleFrame(now, flags, header, body)
	}
}

func (h handler) HandleLinkState(now clock.Instant, state *wirev1.LinkState) {
	if !state.Up || h.Links.IsNeighbor(ids.Router(state.PeerId)) {
		h.Pool.Broadcast(protocol.FlagUrgent, newLinkMessage(&wirev1.LinkReport{Links: []*wirev1.LinkState{state}}))
	}
	h.trackNeighbor(now, state)
	h.Ingress.HandleLinkState(now, state)
	h.updateDelay(now)
	h.Devices.Announce()
}

func (h handler) HandleLinkDelay(now clock.Instant, state *wirev1.LinkState) {
	if h.Links.IsNeighbor(ids.Router(state.PeerId)) {
		h.Pool.Broadcast(protocol.FlagUrgent, newLinkMessage(&wirev1.LinkReport{Links: []*wirev1.LinkState{state}}))
	}
	h.Ingress.UpdateSlowLinks(now)
	h.updateDelay(now)
}

func (h handler) AllowsDirectLink(peer ids.Router, publicKey []byte) bool {
	return h.Pool.Feed.AllowsDirectLink(peer, publicKey)
}

func (h handler) HandleControllerAddresses(addresses []string) {
	if h.handleControllerAddresses != nil {
		h.handleControllerAddresses(addresses)
	}
}

func newLinkMessage(report *wirev1.LinkReport) *wirev1.RouterMessage {
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Links{Links: report}}
}

func (h handler) ReportPresence(now clock.Instant, session *controllers.Session) {
	session.Send(protocol.FlagUrgent, newLinkMessage(&wirev1.LinkReport{Full: true, Links: h.Links.ListUp()}))
	h.Egress.ReportPresence(session)
	h.Devices.ReportDevices(now, session)
}

func (h handler) HandleConfig(now clock.Instant, config *wirev1.RouterConfig, isCurrent bool) {
	if isCurrent {
		h.Links.Configure(now, config)
		h.Ingress.HandleConfig(now)
		h.Egress.HandleConfig()
		h.Devices.Announce()
	}
	h.handleConfig(config, isCurrent)
}

func (h handler) HandleChanges(now clock.Instant, changes *wirev1.Changes) {
	h.Ingress.HandleChanges(now, changes)
	h.Egress.HandleChanges(now, changes)
	h.Devices.HandleChanges(changes)
}

func (h handler) HandleAvailability(now clock.Instant) {
	h.Links.SetControllerAvailability(now, h.Pool.IsAvailable())
	h.Ingress.HandleAvailability(now)
	h.updateDelay(now)
	h.Devices.Announce()
}

func (h handler) HandleRevoke(now clock.Instant, sender ids.Controller, command *wirev1.Revoke) {
	h.Ingress.Circuits.HandleRevoke(now, sender, command)
}

func (h handler) HandleBlock(now clock.Instant, identity ids.Identity) {
	h.Ingress.HandleBlock(now, identity)
	h.Egress.HandleBlock(now, identity)
}

func (h handler) HandleBlockEnd(now clock.Instant, identity ids.Identity) {
	h.Ingress.HandleBlockEnd(now, identity)
	h.Egress.HandleBlockEnd(now, identity)
}

func (h handler) HandleRemoval(now clock.Instant) {
	h.Egress.HandleRemoval(now)
	h.Ingress.AnnounceRemoval()
	// A close drops the frames that have not left.
	const flushDelay = 100 * time.Millisecond
	h.Timers.Schedule(&clock.Timer{Fire: h.Devices.RemoveAll}, now.Add(flushDelay))
	h.Links.Configure(now, nil)
	h.handleConfig(nil, true)
}

func (h handler) ExportCache(saved *wirev1.SavedCache) {
	h.Ingress.ExportCache(saved)
	saved.Grants = h.Devices.ExportGrants()
	if bindings := h.Egress.ListHostedBindings(); len(bindings) > 0 && h.Hosted != nil {
		saved.Hosting = &wirev1.HostingCheckpoint{Trust: h.Hosted.ExportTrust(), Bindings: bindings}
	}
}

func (h handler) RestoreCache(now clock.Instant, saved *wirev1.SavedCache) {
	h.Ingress.RestoreCache(now, saved)
	h.Devices.RestoreGrants(saved.Grants)
	if saved.Hosting != nil && h.Hosted != nil {
		h.Hosted.RestoreTrust(saved.Hosting.Trust)
		h.Egress.RestoreHostedBindings(now, saved.Hosting.Bindings)
	}
}

func (h handler) NewHeartbeat(now clock.Instant) *wirev1.Heartbeat {
	circuitCount := h.Ingress.Stats().CircuitCount
	// Accesses outlast their terminators, and then carry nothing.
	if h.Egress.TerminatorCount() > 0 {
		circuitCount += h.Egress.AccessCount()
	}
	// A relay outlasts its circuit and its access while a slow target reads an upload.
	circuitCount = max(circuitCount, h.Usage.RelayCount)
	avoidances := h.listAvoidances(now)
	return &wirev1.Heartbeat{
		Avoidances:   avoidances[:min(len(avoidances), score.MaxAvoidanceCount)],
		CircuitCount: uint32(circuitCount), DeviceCount: uint32(h.Devices.Len()), Epoch: uint64(h.Ingress.Stats().Epoch),
		IngressCircuitCount: uint32(h.Ingress.Stats().CircuitCount),
		CpuPercent:          h.Usage.CPUPercent, QueueDelayMs: uint32(h.Usage.QueueDelay.Milliseconds()), TransitUsages: h.Ingress.ListTransitUsages(),
		ConfigIndex: h.Pool.Config().GetIndex(), DelayMs: h.DelayMs,
	}
}
