package link

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/router/route"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

type testRouter struct {
	*Manager
	peer      *wirev1.LinkPeer
	bodies    chan string
	downLinks chan route.Link
}

func (r *testRouter) HandleFrame(_ route.Path, body []byte) { r.bodies <- string(body) }
func (r *testRouter) HandleLinkDown(link route.Link)        { r.downLinks <- link }
func (r *testRouter) ReportLinks(*wirev1.LinkReport)        {}

func require[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// startChain links routers 1 and 3 to router 2. No router ticks, so none sends
// a periodic heartbeat or detects silence unless the test calls Tick.
func startChain(t *testing.T, transit bool) (first, middle, last *testRouter) {
	now := time.Now()
	issuer := require(require(pki.NewRoot(now)).IssueController(1, "c1", nil, now))
	start := func(id uint32) *testRouter {
		credentials := require(issuer.IssueCredentials(pki.RoleRouter, id, "router", pki.GenerateKey(), now))
		listener := require(wire.TCP{}.Listen("127.0.0.1:0"))
		context.AfterFunc(t.Context(), func() { listener.Close() })
		router := &testRouter{
			peer:   &wirev1.LinkPeer{Id: id, PublicKey: credentials.PublicKey(), Dial: id == 2, Address: listener.Addr().String()},
			bodies: make(chan string, 16), downLinks: make(chan route.Link, 16),
		}
		router.Manager = NewManager(t.Context(), Options{
			Self: ids.Router(id), Incarnation: ids.Incarnation(id), Network: wire.TCP{},
			Credentials: func() *pki.Credentials { return credentials }, Handler: router, Logger: slog.New(slog.DiscardHandler),
		})
		go wire.ServeTLS(listener, credentials.ServerTLS(wire.ProtocolLink), router.Serve)
		return router
	}
	first, middle, last = start(1), start(2), start(3)
	middle.Configure(&wirev1.RouterConfig{Transit: transit, Peers: []*wirev1.LinkPeer{first.peer, last.peer}})
	for _, edge := range []*testRouter{first, last} {
		edge.Configure(&wirev1.RouterConfig{Peers: []*wirev1.LinkPeer{middle.peer}})
	}
	for deadline := time.Now().Add(20 * time.Second); first.CountUp()+middle.CountUp()+last.CountUp() < 4; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("links did not come up")
		}
	}
	return first, middle, last
}

func expectValue[Value comparable](t *testing.T, values chan Value, expected Value) {
	t.Helper()
	select {
	case actual := <-values:
		if actual != expected {
			t.Fatalf("received %v, expected %v", actual, expected)
		}
	case <-time.After(20 * time.Second):
		t.Fatalf("did not receive %v", expected)
	}
}

func TestWatcherLearnsOfAFailureWithoutSending(t *testing.T) {
	first, middle, last := startChain(t, true)
	first.Send(require(route.NewPath[uint32](1, 2, 3)), FlagWatch, []byte("open"), []byte("ing"))
	expectValue(t, last.bodies, "opening")
	middle.Configure(&wirev1.RouterConfig{Transit: true, Peers: []*wirev1.LinkPeer{first.peer}})
	expectValue(t, first.downLinks, route.Link{From: 2, To: 3})
}

func TestFrameForAMissingLinkIsReported(t *testing.T) {
	first, _, _ := startChain(t, true)
	first.Send(require(route.NewPath[uint32](1, 2, 9)), FlagReport, nil, nil)
	expectValue(t, first.downLinks, route.Link{From: 2, To: 9})
}

func TestSilentPeerIsMarkedDown(t *testing.T) {
	first, _, _ := startChain(t, true)
	start := clock.ReadProcessClock()
	for elapsed := time.Duration(0); elapsed <= silenceTimeout+time.Second; elapsed += 100 * time.Millisecond {
		first.Tick(start.Add(elapsed))
	}
	expectValue(t, first.downLinks, route.Link{From: 1, To: 2})
}

func TestOnlyTransitRoutersForward(t *testing.T) {
	first, middle, _ := startChain(t, false)
	first.Send(require(route.NewPath[uint32](1, 2, 3)), 0, []byte("transit"), nil)
	first.Send(require(route.NewPath[uint32](1, 2)), 0, []byte("direct"), nil)
	expectValue(t, middle.bodies, "direct")
	if count := middle.ForwardedCount(); count != 0 {
		t.Errorf("forwarded %d frames, expected 0", count)
	}
}

func TestWrongPreviousHopClosesTheLink(t *testing.T) {
	first, middle, _ := startChain(t, true)
	first.Send(require(route.NewPath[uint32](7, 2, 3)), 0, []byte("wrong source"), nil)
	expectValue(t, middle.downLinks, route.Link{From: 2, To: 1})
	if count := middle.ForwardedCount(); count != 0 {
		t.Errorf("forwarded %d frames, expected 0", count)
	}
}

func TestDrainingRouterWarnsWatchersAndKeepsForwarding(t *testing.T) {
	first, middle, last := startChain(t, true)
	path := require(route.NewPath[uint32](1, 2, 3))
	first.Send(path, FlagWatch, []byte("before"), nil)
	expectValue(t, last.bodies, "before")
	middle.Configure(&wirev1.RouterConfig{Transit: true, Draining: true, Peers: []*wirev1.LinkPeer{first.peer, last.peer}})
	middle.Tick(clock.ReadProcessClock().Add(evictionDelay))
	expectValue(t, first.downLinks, route.Link{From: 2, To: 3})
	first.Send(path, 0, []byte("after"), nil)
	expectValue(t, last.bodies, "after")
}
