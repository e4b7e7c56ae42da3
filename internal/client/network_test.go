package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// testNetwork runs Machines in simulated time against scripted routers. It is also their clock.
type testNetwork struct {
	// watchesOffers makes routers promise to announce the changes of an offer, for a test in which it has none.
	watchesOffers bool
	clock.System
	*testing.T
	now     clock.Instant
	timers  clock.Queue
	routers []*testRouter
	testController
	deviceCount int
	// revokedKey, if set, signs tokens, and is in no key set but that of their logins.
	revokedKey *token.SigningKey
}

// These are the limits of the parts that the tests expect.
const (
	absenceTimeout    = 15 * time.Second
	holdDownInterval  = 2 * time.Second
	maxFallbackDetour = 100 * time.Millisecond
	checkInterval     = 2 * time.Second
	checkBurst        = 3
	maxDirectoryAge   = 24 * time.Hour
	minDialTurnLength = 32
)

type routerState uint8

const (
	routerUp routerState = iota
	// routerFrozen accepts TCP connections, and holds every frame until it is up again.
	routerFrozen
	// routerUnreachable is routerFrozen that does not answer TCP either.
	routerUnreachable
	routerRefusing
)

type testRouter struct {
	// nextConnectDelay is added once to a measured round trip.
	nextConnectDelay time.Duration
	pki.RouterAddress
	id        ids.Router
	roundTrip time.Duration
	state     routerState
	conns     []*testConn
	// held holds what the router does once it is up.
	held []func()
	// lacksController also follows testController.isDown.
	lacksController, lacksLinks, isForbidden bool
}

func newTestNetwork(t *testing.T, roundTrips ...time.Duration) *testNetwork {
	n := &testNetwork{T: t, now: clock.Instant(time.Hour), testController: testController{index: 10, listsService: true}}
	for index, roundTrip := range roundTrips {
		name := fmt.Sprintf("edge-%d", index+1)
		n.routers = append(n.routers, &testRouter{RouterAddress: pki.RouterAddress{Name: name, Address: name + ":1"}, id: ids.Router(index + 1), roundTrip: roundTrip})
	}
	return n
}

func (n *testNetwork) Now() clock.Instant { return n.now }

func (n *testNetwork) schedule(delay time.Duration, run func()) {
	n.timers.Schedule(&clock.Timer{Fire: func(clock.Instant) { run() }}, n.now.Add(delay))
}

// runUntil returns the time until condition holds, or limit.
func (n *testNetwork) runUntil(limit time.Duration, condition func() bool) time.Duration {
	start := n.now
	for !condition() {
		if n.timers.Deadline() > start.Add(limit) {
			n.now = start.Add(limit)
			break
		}
		n.now = max(n.now, n.timers.Deadline())
		n.timers.Advance(n.now)
	}
	return n.now.Sub(start)
}

func (n *testNetwork) runFor(duration time.Duration) {
	n.runUntil(duration, func() bool { return false })
}

func (n *testNetwork) expectWithin(limit time.Duration, description string, condition func() bool) {
	n.Helper()
	if n.runUntil(limit, condition); !condition() {
		n.Fatalf("expected within %s: %s", limit, description)
	}
}

func (n *testNetwork) setState(r *testRouter, state routerState) {
	r.state = state
	if state == routerRefusing || state == routerUnreachable {
		n.reportLostEgress(r)
	}
	if state == routerRefusing {
		r.held = nil
		for _, conn := range r.conns {
			n.closeConn(conn)
			n.schedule(r.roundTrip/2, func() { conn.device.HandleDisconnect(n.now, conn.attachment, errors.New("connection reset")) })
		}
	}
	for ; state == routerUp && len(r.held) > 0; r.held = r.held[1:] {
		r.held[0]()
	}
}

func (r *testRouter) runWhenUp(run func()) {
	if r.state == routerUp {
		run()
	} else if r.state != routerRefusing {
		r.held = append(r.held, run)
	}
}

// testDevice implements Output.
type testDevice struct {
	*Machine
	network *testNetwork
	saved   *pki.Credentials
	logins  []*wirev1.LoginReply
	// frameCount counts the frames sent, and fetchCount the calls of FetchDirectory.
	frameCount, handshakeCount, fetchCount int
	// sentLoginCount counts the logins that have left the device.
	sentLoginCount int
	// directoryDelay, unless it is 0, is the time after which a controller lists every router.
	directoryDelay time.Duration
	// accepted holds the streams of the device's listeners.
	accepted []*endpoint.Stream
}

func (n *testNetwork) newDevice(configure func(*Config), routers ...string) *testDevice {
	return n.startDevice(n.issueCredentials(), configure, routers...)
}

func (n *testNetwork) issueCredentials() *pki.Credentials {
	n.deviceCount++
	credentials := must(testIssuer.IssueCredentials(pki.RoleIdentity, uint32(n.deviceCount), fmt.Sprint("device-", n.deviceCount), pki.GenerateKey(), testEpoch))
	for _, r := range n.routers {
		credentials.Routers = append(credentials.Routers, r.RouterAddress)
	}
	return credentials
}

func (n *testNetwork) startDevice(credentials *pki.Credentials, configure func(*Config), routers ...string) *testDevice {
	config := Config{
		Routers: routers, Logger: slog.New(slog.DiscardHandler),
		Config: endpoint.Config{Clock: n, Timers: &n.timers, Random: rand.New(rand.NewPCG(1, uint64(n.deviceCount)))},
	}
	if configure != nil {
		configure(&config)
	}
	d := &testDevice{network: n}
	d.Machine = NewMachine(credentials, config, d)
	return d
}

func (d *testDevice) Connect(attachment *Attachment, timeout time.Duration) {
	n := d.network
	r := &testRouter{state: routerUnreachable}
	for _, candidate := range n.routers {
		if candidate.Address == attachment.Router().Address {
			r = candidate
		}
	}
	switch {
	case r.state == routerUnreachable || r.roundTrip > timeout:
		n.schedule(timeout, func() { d.HandleDisconnect(n.now, attachment, context.DeadlineExceeded) })
	case r.state == routerRefusing:
		n.schedule(r.roundTrip, func() { d.HandleDisconnect(n.now, attachment, errors.New("connection refused")) })
	default:
		n.schedule(r.roundTrip, func() {
			sample := r.roundTrip + r.nextConnectDelay
			r.nextConnectDelay = 0
			if handshakeTimeout := d.HandleReachable(n.now, attachment, sample); handshakeTimeout != 0 {
				d.handshakeCount++
				d.runHandshake(r, attachment, handshakeTimeout)
			} else {
				d.HandleCloseRoundTrip(attachment, r.roundTrip)
			}
		})
	}
}

func (d *testDevice) runHandshake(r *testRouter, attachment *Attachment, timeout time.Duration) {
	n := d.network
	conn := &testConn{device: d, router: r, attachment: attachment}
	r.conns = append(r.conns, conn)
	n.schedule(timeout, func() {
		if attachment.Conn() == nil {
			d.HandleDisconnect(n.now, attachment, context.DeadlineExceeded)
		}
	})
	r.runWhenUp(func() {
		n.schedule(r.roundTrip, func() { d.HandleConnected(n.now, attachment, r.id, conn) })
	})
}

func (d *testDevice) getIngressConn() *testConn { return d.selector.Ingress().Conn().(*testConn) }

func (d *testDevice) getLastToken() string { return d.logins[len(d.logins)-1].Token }

func (d *testDevice) FetchIDToken() {
	d.network.schedule(time.Millisecond, func() { d.HandleIDToken(d.network.now, "staff", nil) })
}

func (d *testDevice) FetchDirectory([]string) {
	d.fetchCount++
	if n := d.network; d.directoryDelay != 0 {
		n.schedule(d.directoryDelay, func() { d.HandleDirectory(n.now, n.issueCredentials(), nil) })
		return
	}
	d.network.schedule(time.Millisecond, func() { d.HandleDirectory(d.network.now, nil, errors.New("no controller is reachable")) })
}

func (d *testDevice) SaveCredentials(credentials *pki.Credentials) { d.saved = credentials }

func (d *testDevice) ReportLogin(_ time.Duration, reply *wirev1.LoginReply, _ error) {
	d.logins = append(d.logins, reply)
}

// testConn implements protocol.Conn. Each direction keeps its order.
type testConn struct {
	device     *testDevice
	router     *testRouter
	attachment *Attachment
	// upAt and downAt are when the last frame of each direction arrives.
	upAt, downAt, receivedAt clock.Instant
	isClosed                 bool
	// heldResolves wait for a login.
	heldResolves []func()
	isLoggingIn  bool
	// lastChannel is that of the newest open, and token the last that the device has presented.
	lastChannel uint64
	token       string
}

func (c *testConn) deliver(arrival *clock.Instant, run func()) {
	n := c.device.network
	*arrival = max(*arrival+1, n.now.Add(c.router.roundTrip/2))
	n.schedule(arrival.Sub(n.now), run)
}

func (c *testConn) Send(_ protocol.Flow, frameType protocol.FrameType, flags protocol.Flags, header, body []byte) {
	c.device.frameCount++
	payload := append(append([]byte(nil), header...), body...)
	c.deliver(&c.upAt, func() {
		c.router.runWhenUp(func() {
			if !c.isClosed {
				c.device.network.handleFrame(c, frameType, flags, payload)
			}
		})
	})
}

func (c *testConn) SendMessage(flow protocol.Flow, flags protocol.Flags, message protocol.Message) {
	if message.(*wirev1.DeviceMessage).GetLogin() != nil {
		c.device.sentLoginCount++
	}
	c.Send(flow, protocol.FrameMessage, flags, nil, encodeMessage(message))
}

func encodeMessage(message protocol.Message) []byte {
	encoded := make([]byte, message.SizeVT())
	must(message.MarshalToSizedBufferVT(encoded))
	return encoded
}

func (c *testConn) sendDown(frameType protocol.FrameType, flags protocol.Flags, payload []byte) {
	c.router.runWhenUp(func() {
		c.deliver(&c.downAt, func() {
			c.receivedAt = c.device.network.now
			c.device.HandleFrame(c.receivedAt, c.attachment, frameType, flags, payload)
		})
	})
}

func (c *testConn) DropFlow(protocol.Flow) {}

func (c *testConn) LastReceived() clock.Instant { return c.receivedAt }

func (c *testConn) Close() { c.deliver(&c.upAt, func() { c.device.network.closeConn(c) }) }

// await runs an operation to its end, and returns its error and its duration.
func (d *testDevice) await(timeout time.Duration, start func(done func(error)) Cancel) (time.Duration, error) {
	n := d.network
	var outcome error
	isDone := false
	cancel := start(func(err error) {
		outcome = err
		isDone = true
	})
	elapsed := n.runUntil(timeout, func() bool { return isDone })
	cancel(n.now, context.DeadlineExceeded)
	if !isDone {
		n.Fatal("the operation outlived its cancellation")
	}
	return elapsed, outcome
}

func (d *testDevice) tryDial(earlyData string) (channel *Channel, elapsed time.Duration, err error) {
	elapsed, err = d.await(30*time.Second, func(done func(error)) Cancel {
		return d.Dial(d.network.now, DialRequest{Service: testService, Network: "tcp", EarlyData: []byte(earlyData)}, func(opened *Channel, err error) {
			channel = opened
			done(err)
		})
	})
	return channel, elapsed, err
}

func (d *testDevice) dial() *Channel {
	d.network.Helper()
	channel, _, err := d.tryDial("")
	d.network.requireNoError(err)
	return channel
}

func (d *testDevice) logIn() time.Duration {
	d.network.Helper()
	elapsed, err := d.await(30*time.Second, func(done func(error)) Cancel { return d.Machine.Connect(d.network.now, done) })
	d.network.requireNoError(err)
	return elapsed
}

func (d *testDevice) listen() (listener *Listener) {
	d.network.Helper()
	options := ListenOptions{Service: testService, RouterCount: 2, Accept: func(now clock.Instant, incoming *endpoint.Stream) {
		d.network.requireNoError(incoming.Confirm(now))
		d.accepted = append(d.accepted, incoming)
	}}
	_, err := d.await(30*time.Second, func(done func(error)) Cancel {
		return d.Listen(d.network.now, options, func(started *Listener, err error) {
			listener = started
			done(err)
		})
	})
	d.network.requireNoError(err)
	return listener
}

func (n *testNetwork) startHost(routers ...string) *testDevice {
	n.Helper()
	host := n.newDevice(nil, routers...)
	host.listen()
	return host
}

// transfer sends one message, and returns how long it took.
func (n *testNetwork) transfer(from, to *endpoint.Stream) time.Duration {
	n.Helper()
	must(from.Write(n.now, []byte("message")))
	elapsed := n.runUntil(time.Minute, to.IsReadable)
	n.expectData(to, "message")
	return elapsed
}

func (n *testNetwork) expectData(stream *endpoint.Stream, expected string) {
	n.Helper()
	buffer := make([]byte, 100)
	if size, err := stream.Read(n.now, buffer); err != nil || string(buffer[:size]) != expected {
		n.Fatalf("received %q with error %v, expected %q", buffer[:size], err, expected)
	}
}

func (n *testNetwork) requireNoError(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
