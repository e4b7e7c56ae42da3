package endpoint

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	testIngress   = 1
	testRoundTrip = 76 * time.Millisecond
	// frameOverhead is what routers and TLS add to a segment.
	frameOverhead = 80
	// markThreshold is the wait in a queue beyond which a frame is marked.
	markThreshold = 25 * time.Millisecond
)

type direction int

const (
	toHost direction = iota
	toClient
)

// testRoute is a FIFO in each direction, whose data class has a rate.
type testRoute struct {
	path   protocol.Path
	oneWay time.Duration
	// bytesPerSecond is 0 for no limit.
	bytesPerSecond int
	lossRatio      float64
	isDown         [2]bool
	ignoresQueue   bool
	// busyUntil is when the queue is empty, and arrivesAt when the last frame of the data class arrives.
	busyUntil, arrivesAt [2]clock.Instant
}

// testFrame is a segment between the ingress and the listener.
type testFrame struct {
	direction direction
	route     protocol.Route
	flags     protocol.Flags
	header    protocol.Header
	body      []byte
}

// network connects clients to one listener through a model of the routers, in simulated time.
type network struct {
	testing.TB
	testCluster
	timers clock.Queue
	random *rand.Rand

	clients  []*Endpoint
	host     *Endpoint
	listener *Listener
	// routes holds the ingress's two routes, and the one that a PathRequest gets.
	routes [3]testRoute
	// table holds the routes that an AuditReply lists.
	table        []protocol.Route
	circuits     map[uint64]*dial
	lastSequence uint64

	// accept gets each new stream. By default it confirms the stream and adds it to accepted.
	accept   func(now clock.Instant, incoming *Stream)
	accepted []*Stream
	// intercept, if set, sees each frame as it is sent, and returns false to drop it.
	intercept       func(frame *testFrame) bool
	keyRefreshCount int
	isDrained       bool
}

func newNetwork(tb testing.TB, seed uint64, hostConfig Config) *network {
	n := &network{TB: tb, random: rand.New(rand.NewPCG(seed, 0)), circuits: map[uint64]*dial{}}
	n.testCluster = testCluster{now: clock.Instant(time.Hour), key: testKeys[0]}
	n.table = []protocol.Route{protocol.RouteFirst, protocol.RouteSecond}
	for index := range n.routes {
		n.routes[index] = testRoute{path: must(protocol.NewPath(testIngress, uint32(10+index), uint32(20+index%2))), oneWay: testRoundTrip / 2}
	}
	for _, credentials := range clientCredentials {
		client := n.newEndpoint(credentials, Config{Timers: &n.timers, Random: n.random, MemoryLimit: hostConfig.MemoryLimit})
		n.logIn(client, testServiceID)
		n.clients = append(n.clients, client)
	}
	hostConfig.Timers = &n.timers
	hostConfig.Random = n.random
	hostConfig.RefreshKeys = func(clock.Instant) { n.keyRefreshCount++ }
	n.accept = func(now clock.Instant, incoming *Stream) {
		_ = incoming.Confirm(now)
		n.accepted = append(n.accepted, incoming)
	}
	n.startHost(hostConfig)
	return n
}

func (n *network) startHost(config Config) {
	n.host = n.newEndpoint(hostCredentials, config)
	n.logIn(n.host)
	accept := func(now clock.Instant, incoming *Stream) { n.accept(now, incoming) }
	n.listener = n.host.Listen(ListenerConfig{Service: testService, Output: n, Accept: accept})
	n.listener.SetServiceID(testServiceID)
	n.listener.SetRouters(n.now, []ids.Router{20, 21})
}

func (n *network) schedule(delay time.Duration, action func()) {
	n.timers.Schedule(&clock.Timer{Fire: func(clock.Instant) { action() }}, n.now.Add(delay))
}

// runUntil advances time until isDone or for limit, and returns the time that has passed.
func (n *network) runUntil(limit time.Duration, isDone func() bool) time.Duration {
	start := n.now
	for !isDone() {
		if n.timers.Deadline() > start.Add(limit) {
			n.now = start.Add(limit)
			break
		}
		n.now = max(n.now, n.timers.Deadline())
		n.timers.Advance(n.now)
	}
	return n.now.Sub(start)
}

func (n *network) run(duration time.Duration) { n.runUntil(duration, func() bool { return false }) }

func (n *network) setRouteDown(route protocol.Route, isDown bool) {
	n.routes[route].isDown = [2]bool{isDown, isDown}
}

func (n *network) transmit(frame testFrame) {
	frame.body = bytes.Clone(frame.body)
	if n.intercept != nil && !n.intercept(&frame) {
		return
	}
	route := &n.routes[frame.route]
	if route.isDown[frame.direction] || n.random.Float64() < route.lossRatio {
		return
	}
	arrivesAt := n.now.Add(route.oneWay)
	if frame.flags&protocol.FlagUrgent == 0 {
		start := max(n.now, route.busyUntil[frame.direction])
		if start.Sub(n.now) > markThreshold && !route.ignoresQueue {
			frame.flags |= protocol.FlagMarked
		}
		if route.bytesPerSecond > 0 {
			route.busyUntil[frame.direction] = start.Add(time.Duration(len(frame.body)+frameOverhead) * time.Second / time.Duration(route.bytesPerSecond))
			arrivesAt = route.busyUntil[frame.direction].Add(route.oneWay)
		}
		arrivesAt = max(arrivesAt, route.arrivesAt[frame.direction]+1)
		route.arrivesAt[frame.direction] = arrivesAt
	}
	n.schedule(arrivesAt.Sub(n.now), func() {
		if !route.isDown[frame.direction] {
			n.deliver(frame)
		}
	})
}

func (n *network) deliver(frame testFrame) {
	if frame.direction == toHost {
		frame.header.Path = n.routes[frame.route].path
		if frame.header.Alternate == frame.header.Path {
			frame.header.Alternate = protocol.Path{}
		}
		if err := n.host.HandleRouted(n.now, frame.flags, append(frame.header.Append(nil), frame.body...)); err != nil {
			n.Fatal(err)
		}
		return
	}
	if frame.header.Kind == protocol.KindMessage {
		n.handleMessage(frame)
	} else if owner := n.circuits[frame.header.Sequence]; owner != nil {
		owner.HandleSegment(n.now, frame.route, frame.flags, frame.body)
	} else {
		n.sendClosed(frame.route, frame.header.Sequence, apierror.New(apierror.CircuitLost, "unknown circuit"))
	}
}

func (n *network) handleMessage(frame testFrame) {
	message := &wirev1.CircuitMessage{}
	if err := message.UnmarshalVT(frame.body); err != nil {
		n.Fatal(err)
	}
	for _, sequence := range message.GetClosed().GetSequences() {
		if owner := n.circuits[sequence]; owner != nil {
			owner.handleClose(apierror.FromProto(message.GetClosed().Error))
		}
	}
	if audit := message.GetAudit(); audit != nil {
		reply := &wirev1.AuditReply{}
		for _, route := range n.table {
			reply.Routes = append(reply.Routes, &wirev1.Route{Routers: n.routes[route].path.IDs()})
		}
		for _, circuit := range audit.Circuits {
			if n.circuits[circuit.Sequence] == nil {
				reply.UnknownSequences = append(reply.UnknownSequences, circuit.Sequence)
			}
		}
		n.sendMessage(frame.route, &wirev1.CircuitMessage{RequestId: message.RequestId, Body: &wirev1.CircuitMessage_AuditReply{AuditReply: reply}})
	}
}

func (n *network) sendMessage(route protocol.Route, message *wirev1.CircuitMessage) {
	header := protocol.Header{Kind: protocol.KindMessage, Binding: n.listener.Binding()}
	n.transmit(testFrame{direction: toHost, route: route, flags: protocol.FlagUrgent, header: header, body: encodeMessage(message)})
}

func (n *network) sendClosed(route protocol.Route, sequence uint64, cause error) {
	closed := &wirev1.Closed{Sequences: []uint64{sequence}, Error: apierror.ToProto(cause)}
	n.sendMessage(route, &wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_Closed{Closed: closed}})
}

func (n *network) SendRouted(_ ids.Router, _ protocol.Flow, flags protocol.Flags, encoded, body []byte) {
	frame := testFrame{direction: toClient, flags: flags, body: body}
	must(frame.header.Parse(encoded))
	if index := slices.IndexFunc(n.routes[:], func(route testRoute) bool { return route.path == frame.header.Path.Reverse() }); index >= 0 {
		frame.route = protocol.Route(index)
		n.transmit(frame)
	}
}

func (n *network) RequestPath(ids.Router, *wirev1.PathRequest) {
	reply := &wirev1.PathReply{Route: &wirev1.Route{Routers: n.routes[protocol.RouteLearned].path.IDs()}}
	n.schedule(30*time.Millisecond, func() { n.listener.HandlePathReply(n.now, reply) })
}

func (n *network) LacksLeasedController() bool { return false }

func (n *network) HandleDrained(clock.Instant) { n.isDrained = true }

// dial is a client's stream with the part of its device and its ingress.
type dial struct {
	*Stream
	network *network
	// label is the header of the circuit's frames.
	label    protocol.Header
	endCount int
	endError error
}

func (n *network) dial(options DialOptions) *dial { return n.dialFrom(n.clients[0], options) }

func (n *network) dialFrom(client *Endpoint, options DialOptions) *dial {
	if options.Listener == nil {
		options.Listener = n.describeListener(n.listener)
	}
	credentials := client.config.Credentials()
	d := &dial{network: n, label: protocol.Header{
		Binding: ids.Binding(options.Listener.Binding), Identity: ids.Identity(credentials.ID), KeyPrefix: token.KeyPrefix(credentials.PublicKey()), Index: 7,
	}}
	d.Stream = must(client.Dial(options, d))
	d.openCircuit()
	return d
}

// connect returns both ends of a stream that has gone idle.
func (n *network) connect(options DialOptions) (client *dial, host *Stream) {
	client = n.dial(options)
	n.run(time.Second)
	if !client.IsAccepted() {
		n.Fatalf("the dial was not accepted: error = %v", client.Err())
	}
	return client, n.accepted[len(n.accepted)-1]
}

// openCircuit moves the stream to a new circuit, and tells the listener nothing about the old one.
func (d *dial) openCircuit() {
	n := d.network
	if d.HasEnded() {
		return
	}
	delete(n.circuits, d.label.Sequence)
	n.lastSequence++
	d.label.Sequence = n.lastSequence
	n.circuits[d.label.Sequence] = d
	d.Attach(n.now, testRoundTrip)
}

// vanish ends the client, and tells the listener nothing.
func (d *dial) vanish() {
	d.Detach(d.network.now)
	delete(d.network.circuits, d.label.Sequence)
}

func (d *dial) handleClose(cause error) {
	d.vanish()
	if errors.Is(cause, apierror.CircuitLost) {
		d.openCircuit()
	} else {
		d.Fail(d.network.now, cause)
	}
}

func (d *dial) SendSegment(route protocol.Route, isOpen bool, flags protocol.Flags, segment []byte) {
	n := d.network
	frame := testFrame{direction: toHost, route: route, flags: flags, header: d.label, body: segment}
	frame.header.Kind = protocol.KindSegment
	if !isOpen {
		n.transmit(frame)
		return
	}
	if len(segment) > protocol.MaxOpenSize {
		n.Fatalf("open has size=%d", len(segment))
	}
	frame.header.Kind = protocol.KindOpen
	frame.header.RoundTrip = testRoundTrip
	for _, frame.route = range []protocol.Route{protocol.RouteFirst, protocol.RouteSecond} {
		frame.header.Alternate = n.routes[1-frame.route].path
		if frame.route == protocol.RouteFirst || len(segment) <= protocol.MaxDuplicatedOpenSize {
			n.transmit(frame)
		}
	}
}

func (d *dial) HandleAccept(clock.Instant) {}

func (d *dial) HandleWrite(clock.Instant) {}

func (d *dial) ComputeRepairDelay(clock.Instant) time.Duration { return 0 }

func (d *dial) HandleOverdue(clock.Instant) {}

func (d *dial) HandleEnd(_ clock.Instant, err error) {
	d.endCount++
	d.endError = err
	if d.network.circuits[d.label.Sequence] == d && err != nil {
		d.network.sendClosed(protocol.RouteFirst, d.label.Sequence, apierror.New(apierror.Conflict, "closed"))
	}
	delete(d.network.circuits, d.label.Sequence)
}

// readAll returns what source has received so far.
func (n *network) readAll(source *Stream) string {
	var received []byte
	buffer := make([]byte, 64<<10)
	for {
		count, _ := source.Read(n.now, buffer)
		if count == 0 {
			return string(received)
		}
		received = append(received, buffer[:count]...)
	}
}

// capture records every frame from now on, and drops none.
func (n *network) capture() *[]testFrame {
	var frames []testFrame
	n.intercept = func(frame *testFrame) bool {
		frames = append(frames, *frame)
		return true
	}
	return &frames
}
