package dataplane

import (
	"math"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/presence"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi/schedule"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// beaconInterval is longer than a started gateway's, because signatures dominate the cost of a seed.
	beaconInterval = 30 * time.Second
	// collectInterval is a started gateway's time between early statuses.
	collectInterval = 100 * time.Millisecond
	// lostLinkCountPrefix and a router's name are the key in world.counts of the statuses with lost links that it was sent.
	lostLinkCountPrefix = "statuses with lost links to "
)

// startGateway runs the steps of a gateway on the process's timers, as Gateway.Start does on goroutines.
func (c *controller) startGateway(now clock.Instant) {
	if c.startCount == 1 {
		c.applyEntry()
		c.renewLease()
	}
	c.presence = presence.NewTable(func() int64 { return c.readClusterTime().UnixMilli() })
	c.gateway = routerapi.New(routerapi.Options{
		Credentials: c.credentials, Store: c.store, Lease: c.lease, Witness: c, Blocks: c, Logger: c.newLogger(),
		Incarnation: ids.Incarnation(c.random.Uint64() | 1), ReadClock: c.readProcessClock,
		Audit: c.recordFailedDial, Observer: presenceObserver{c.presence, c.store},
	})
	c.accepted = nil
	c.accept = c.acceptRouter
	c.applyState()
	c.followLeader(now)
	c.gateway.RefreshBeacon()
	c.runPeriodically(beaconInterval, func(clock.Instant) { c.gateway.RefreshBeacon() })
	c.runPeriodically(protocol.StatusInterval, func(now clock.Instant) {
		c.followLeader(now)
		c.gateway.SweepCircuits()
		c.gateway.RunTick(now)
		c.gateway.SendStatuses(c.accepted)
	})
	c.runPeriodically(collectInterval, func(clock.Instant) {
		if outdatesRoutes, outdatesTickets := c.gateway.CollectChanges(); outdatesRoutes || outdatesTickets && !c.isLargeCluster {
			c.gateway.SendStatuses(c.accepted)
		}
	})
}

// controlWire is a controller's end of one control connection. It implements routerapi.Wire and routerapi.Executor.
type controlWire struct {
	*connection
	// reportEpochs holds the epoch of each unanswered CircuitReport by request ID, and latestEpoch the greatest in any message.
	reportEpochs map[uint64]uint64
	latestEpoch  uint64
}

func (c *controller) acceptRouter(_ clock.Instant, conn *connection) {
	wire := &controlWire{connection: conn, reportEpochs: map[uint64]uint64{}}
	var accepted *routerapi.Connection
	conn.handleFrame = func(_ clock.Instant, received frame) {
		message := new(wirev1.RouterMessage)
		check(message.UnmarshalVT(received.payload))
		if accepted != nil {
			wire.observeRequest(message)
			check(accepted.Receive(received.payload, nil))
		} else if hello := message.GetHello(); hello != nil {
			accepted = c.acceptHello(wire, hello)
		}
	}
	conn.handleClose = func(clock.Instant, error) {
		if accepted != nil {
			c.accepted = slices.DeleteFunc(c.accepted, func(other *routerapi.Connection) bool { return other == accepted })
			accepted.Release()
		}
	}
}

// acceptHello returns nil if the gateway refuses the router.
func (c *controller) acceptHello(wire *controlWire, hello *wirev1.Hello) *routerapi.Connection {
	if c.lacksFeed {
		hello.Feed = nil
	}
	r := wire.peer.owner.router
	peer := pki.Peer{Role: pki.RoleRouter, ID: uint32(r.id), Name: r.name, PublicKey: r.credentials.PublicKey(), NotAfter: clusterStart.Add(pki.LeafLifetime)}
	accepted, err := c.gateway.Accept(peer, hello, wire, wire)
	if err != nil {
		wire.connection.SendMessage(protocol.Flow{}, protocol.FlagUrgent, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Error{Error: apierror.ToProto(err)}})
		wire.Close()
		return nil
	}
	c.accepted = append(c.accepted, accepted)
	c.gateway.PushConfigs()
	return accepted
}

func (w *controlWire) observeRequest(request *wirev1.RouterMessage) {
	w.latestEpoch = max(w.latestEpoch, request.GetHeartbeat().GetEpoch(), request.GetCircuits().GetEpoch())
	if report := request.GetCircuits(); report != nil {
		w.reportEpochs[request.RequestId] = report.Epoch
	}
}

// checkReportReply requires that the controller agrees with each report. A heartbeat can announce a new epoch ahead of an old one's report.
func (w *controlWire) checkReportReply(reply *wirev1.ControllerMessage) {
	epoch, isReport := w.reportEpochs[reply.RequestId]
	delete(w.reportEpochs, reply.RequestId)
	if isReport && (reply.GetError() != nil || reply.GetCircuits().GetIsDigestWrong() && epoch == w.latestEpoch) {
		w.owner.fail(invariantOwnership, "%s disagrees with a report of %s: epoch=%d reply=%v", w.owner.name, w.peer.owner.name, epoch, reply)
	}
}

func (w *controlWire) SendMessage(_ *transport.Batch, flow protocol.Flow, flags protocol.Flags, message protocol.Message) error {
	if !w.isClosed {
		sent := message.(*wirev1.ControllerMessage)
		w.checkReportReply(sent)
		if len(sent.GetStatus().GetChanges().GetLostLinks()) > 0 {
			w.owner.counts[lostLinkCountPrefix+w.peer.owner.name]++
		}
		w.connection.SendMessage(flow, flags, message)
	}
	return nil
}

func (w *controlWire) QueueSize() int                { return 0 }
func (w *controlWire) CloseAfterFlush(time.Duration) { w.Close() }

func (w *controlWire) Submit(request *routerapi.Request) {
	if delay := w.owner.controller.backgroundDelay; delay > 0 && request.Class() == schedule.Background {
		w.owner.runAfter(delay, func(clock.Instant) { request.Run(nil, nil) })
	} else {
		request.Run(nil, nil)
	}
}

func (w *controlWire) RunAtIndex(index uint64, run func()) {
	c := w.owner.controller
	deadline := c.readProcessClock().Add(decision.IndexWaitTimeout)
	var poll func(now clock.Instant)
	poll = func(now clock.Instant) {
		if c.store.Current().Index() >= index || now >= deadline {
			run()
		} else {
			c.runAfter(decision.IndexWaitTimeout/8, poll)
		}
	}
	poll(c.readProcessClock())
}

// RunAfterReadIndex models a round trip to the leader and one from there to a majority. A round fails if the quorum ends meanwhile.
func (w *controlWire) RunAfterReadIndex(run func(isConfirmed bool)) {
	c := w.owner.controller
	leader, requiredCount := c.findLeader(), len(c.log)
	if leader == nil || !c.canReachPeers() || c.isLagging {
		run(false)
		return
	}
	majorityLatency := time.Duration(math.MaxInt64)
	for _, other := range c.controllers {
		if other != leader && other.canReachPeers() {
			majorityLatency = min(majorityLatency, c.findLatency(leader.process, other.process))
		}
	}
	if majorityLatency == math.MaxInt64 {
		majorityLatency = 0
	}
	c.runAfter(2*(c.findLatency(c.process, leader.process)+majorityLatency), func(now clock.Instant) {
		c.followLeader(now)
		run(c.findLeader() != nil && c.canReachPeers() && c.appliedCount >= requiredCount)
	})
}

// presenceObserver is an Observer that records devices and hosts, and no circuit.
type presenceObserver struct {
	table *presence.Table
	store *store.Store
}

func (presenceObserver) ObserveCircuits(ids.Router, ids.Incarnation, *wirev1.CircuitReport) {}

func (o presenceObserver) ObserveDevices(router ids.Router, report *wirev1.DeviceReport) {
	o.table.ApplyReport(o.store.Current(), router, report)
}

func (o presenceObserver) ObserveTerminators(router ids.Router, report *wirev1.PresenceReport) {
	o.table.RecordHosts(o.store.Current(), router, report)
}

func (o presenceObserver) ObserveDisconnect(router ids.Router, silence time.Duration) {
	o.table.EndFeed(router, silence.Milliseconds())
}
