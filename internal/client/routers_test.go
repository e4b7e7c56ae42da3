package client

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
)

func TestSilentIngressIsReplaced(t *testing.T) {
	const limit = 600 * time.Millisecond
	for _, sender := range []string{"client", "host"} {
		for _, period := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond, time.Second, 5 * time.Second} {
			t.Run(fmt.Sprint(sender, " sends every ", period), func(t *testing.T) {
				n := newTestNetwork(t, 20*time.Millisecond, 20*time.Millisecond, 50*time.Millisecond)
				host := n.startHost("edge-3")
				from := n.newDevice(nil, "edge-1", "edge-2").dial().Stream()
				to := host.accepted[0]
				if sender == "host" {
					from, to = to, from
				}
				for index := range 12 {
					if index == 10 {
						n.setState(n.routers[0], routerUnreachable)
					}
					elapsed := n.transfer(from, to)
					if elapsed > limit {
						t.Fatalf("message=%d took %s, expected at most %s", index, elapsed, limit)
					}
					n.runFor(max(period-elapsed, 0))
				}
			})
		}
	}
}

// The client's writes answer the host's messages, so no timeout of a request covers the next one.
func TestSilentIngressIsReplacedBetweenAcknowledgedMessages(t *testing.T) {
	const limit, period = 600 * time.Millisecond, 500 * time.Millisecond
	n := newTestNetwork(t, lan, lan, lan)
	host := n.startHost("edge-3")
	subscriber := n.newDevice(nil, "edge-1", "edge-2").dial().Stream()
	publisher := host.accepted[0]
	for index := range 12 {
		if index == 10 {
			n.setState(n.routers[0], routerUnreachable)
		}
		elapsed := n.transfer(publisher, subscriber)
		if elapsed > limit {
			t.Fatalf("message=%d took %s, expected at most %s", index, elapsed, limit)
		}
		n.runFor(max(period-elapsed-n.transfer(subscriber, publisher), 0))
	}
}

func TestLateAnswerDoesNotDelayLeavingSilentIngress(t *testing.T) {
	const limit = 600 * time.Millisecond
	n := newTestNetwork(t, lan, lan, lan)
	host := n.startHost("edge-3")
	stream := n.newDevice(nil, "edge-1", "edge-2").dial().Stream()
	n.transfer(stream, host.accepted[0])
	n.runFor(time.Second)
	n.setState(n.routers[2], routerFrozen)
	n.schedule(1500*time.Millisecond, func() { n.setState(n.routers[2], routerUp) })
	n.transfer(stream, host.accepted[0])
	n.runFor(100 * time.Millisecond)
	n.setState(n.routers[0], routerUnreachable)
	if elapsed := n.transfer(stream, host.accepted[0]); elapsed > limit {
		t.Errorf("the message took %s, expected at most %s", elapsed, limit)
	}
}

func TestRefusingRouterIsNotRetriedDuringHandshakeWithAnother(t *testing.T) {
	n := newTestNetwork(t, lan, 80*time.Millisecond, lan)
	host := n.startHost("edge-3")
	device := n.newDevice(nil, "edge-1", "edge-2")
	stream := device.dial().Stream()
	n.runFor(2 * routerselect.LingerTime)
	previousCount := device.Stats().ConnectionAttempts
	n.setState(n.routers[0], routerRefusing)
	n.transfer(stream, host.accepted[0])
	if attemptCount := device.Stats().ConnectionAttempts - previousCount; attemptCount != 2 {
		t.Errorf("attempt_count=%d, expected one at each of 2 routers", attemptCount)
	}
}

func TestPauseCausesNoReconnectStorm(t *testing.T) {
	for name, state := range map[string]routerState{"frozen": routerFrozen, "unreachable": routerUnreachable} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, lan, lan, lan, lan, lan, lan)
			host := n.startHost("edge-6")
			busy, idle := n.newDevice(nil), n.newDevice(nil)
			stream := busy.dial().Stream()
			idle.logIn()
			// The idle device's keepalive falls into the pause.
			n.runFor(8 * time.Second)
			busyCount, idleCount := busy.Stats().ConnectionAttempts, idle.Stats().ConnectionAttempts
			for _, r := range n.routers {
				n.setState(r, state)
				n.schedule(4*time.Second, func() { n.setState(r, routerUp) })
			}
			n.transfer(stream, host.accepted[0])
			n.runFor(time.Minute)
			if stats := busy.Stats(); stats.ConnectionAttempts > busyCount+3 || stats.IngressChanges != 0 {
				t.Errorf("the busy device has stats=%+v, expected at most 3 more attempts and its old connection", stats)
			}
			if stats := idle.Stats(); stats.ConnectionAttempts != idleCount {
				t.Errorf("the idle device has stats=%+v, expected no attempt", stats)
			}
		})
	}
}

func TestQueueingCausesNoMove(t *testing.T) {
	n := newTestNetwork(t, lan, lan, lan)
	host := n.startHost("edge-3")
	device := n.newDevice(nil, "edge-1", "edge-2")
	// A host keeps a second connection, to which it could move at once.
	device.listen()
	stream := device.dial().Stream()
	for index := range 40 {
		roundTrip := []time.Duration{lan, 800 * time.Millisecond, 50 * time.Millisecond, 2 * time.Second}[index%4]
		n.routers[0].roundTrip = roundTrip
		n.routers[1].roundTrip = roundTrip
		n.transfer(stream, host.accepted[0])
		n.runFor(time.Second)
	}
	if stats := device.Stats(); stats.IngressChanges != 0 || stats.ConnectionAttempts != 2 {
		t.Errorf("stats=%+v, expected no move and no new connection", stats)
	}
}

func TestSlowRoundTrip(t *testing.T) {
	n := newTestNetwork(t, slices.Repeat([]time.Duration{2 * time.Second}, 20)...)
	host := n.startHost("edge-1")
	device := n.newDevice(nil)
	stream := device.dial().Stream()
	for range 20 {
		n.transfer(stream, host.accepted[0])
		n.runFor(3 * time.Second)
	}
	if stats := device.Stats(); stats.IngressChanges != 0 || stats.DialAttempts != 1 || device.handshakeCount != 1 {
		t.Errorf("stats=%+v handshake_count=%d, expected one handshake and one circuit", stats, device.handshakeCount)
	}
}

func TestFindsRouterAmongUnreachableOnes(t *testing.T) {
	n := newTestNetwork(t, slices.Repeat([]time.Duration{lan}, 104)...)
	for _, r := range n.routers[:100] {
		r.state = routerUnreachable
	}
	device := n.newDevice(func(config *Config) { config.IsSaved = true })
	if elapsed := device.logIn(); elapsed > 1500*time.Millisecond || device.handshakeCount != 1 {
		t.Errorf("the login took %s and handshake_count=%d, expected at most 1.5s and 1", elapsed, device.handshakeCount)
	}
	// One more attempt opens the standby.
	attemptCount := device.Stats().ConnectionAttempts + 1
	n.runFor(10 * time.Minute)
	if count := device.Stats().ConnectionAttempts; count != attemptCount {
		t.Errorf("attempt_count=%d while the device was connected, expected %d", count, attemptCount)
	}
	n.deviceCount++
	restarted := n.startDevice(device.saved, nil)
	if restarted.logIn(); restarted.Stats().ConnectionAttempts != 1 {
		t.Errorf("after a restart stats=%+v, expected one attempt", restarted.Stats())
	}
}

func TestPrefersNearestRouterAndReturns(t *testing.T) {
	n := newTestNetwork(t, 2*maxFallbackDetour, 40*time.Millisecond, lan)
	host := n.startHost("edge-1")
	device, named := n.newDevice(nil), n.newDevice(nil, "edge-1", "edge-3")
	stream := device.dial().Stream()
	named.logIn()
	expectIngress := func(name string, limit time.Duration) {
		t.Helper()
		n.expectWithin(limit, "the ingress is "+name, func() bool { return device.Router() == name })
		n.transfer(stream, host.accepted[0])
	}
	expectIngress("edge-3", 10*time.Second)
	n.setState(n.routers[2], routerRefusing)
	expectIngress("edge-2", time.Second)
	n.runFor(10 * time.Minute)
	n.setState(n.routers[2], routerUp)
	expectIngress("edge-3", 40*time.Second)
	n.runFor(time.Minute)
	if len(device.selector.Attachments()) != 1 || named.Router() != "edge-1" {
		t.Errorf("connection_count=%d named_ingress=%q, expected 1 and edge-1", len(device.selector.Attachments()), named.Router())
	}
}

func TestReturnsOnlyToRouterThatCanServe(t *testing.T) {
	n := newTestNetwork(t, lan, lan)
	n.startHost("edge-2")
	n.routers[0].state = routerRefusing
	device := n.newDevice(nil, "edge-1", "edge-2")
	device.dial()
	n.routers[0].lacksLinks = true
	n.setState(n.routers[0], routerUp)
	if n.runFor(10 * time.Second); device.Stats().IngressChanges != 0 {
		t.Fatal("the device moved to a router that has no links")
	}
	n.routers[0].lacksLinks = false
	n.expectWithin(15*time.Second, "the ingress is edge-1", func() bool { return device.Router() == "edge-1" })
}

func TestLeavesRouterThatCannotServe(t *testing.T) {
	for name, impair := range map[string]func(*testRouter){
		"no controller": func(r *testRouter) { r.lacksController = true },
		"forbidden":     func(r *testRouter) { r.isForbidden = true },
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, lan, lan, lan)
			impair(n.routers[0])
			impair(n.routers[1])
			listener := n.newDevice(nil).listen()
			device := n.newDevice(nil)
			for range 100 {
				if _, elapsed, err := device.tryDial(""); err != nil || elapsed > time.Second {
					t.Fatalf("error=%v after %s, expected a stream within 1s", err, elapsed)
				}
				n.runFor(3 * time.Second)
			}
			if stats := device.Stats(); !slices.Equal(listener.Routers(), []string{"edge-3"}) || stats.IngressChanges > 2 {
				t.Errorf("routers=%v stats=%+v, expected both devices to stay at edge-3", listener.Routers(), stats)
			}
		})
	}
}

func TestEveryRouterIsForbidden(t *testing.T) {
	n := newTestNetwork(t, lan, lan)
	n.routers[0].isForbidden = true
	n.routers[1].isForbidden = true
	device := n.newDevice(nil)
	if _, elapsed, err := device.tryDial(""); !errors.Is(err, apierror.PermissionDenied) || elapsed > time.Second {
		t.Errorf("error=%v after %s, expected PERMISSION_DENIED within 1s", err, elapsed)
	}
	n.routers[0].isForbidden = false
	n.runFor(time.Minute)
	device.logIn()
}

func TestHostWithNoRouterLogsTheCauseOnce(t *testing.T) {
	n := newTestNetwork(t)
	var log strings.Builder
	host := n.newDevice(func(config *Config) { config.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
	host.directoryDelay = lan
	host.Listen(n.now, ListenOptions{Service: "wms", RouterCount: 2}, func(_ *Listener, err error) { t.Errorf("Listen returned error=%v, expected it to wait", err) })
	n.runFor(10 * time.Minute)
	if count := strings.Count(log.String(), "no permitted router"); count != 1 || host.fetchCount < 2 {
		t.Errorf("log=%q after fetch_count=%d, expected one warning for several fetches", log.String(), host.fetchCount)
	}
}

func TestHostRebindsThroughRestartedRouter(t *testing.T) {
	for name, state := range map[string]routerState{"refusing": routerRefusing, "unreachable": routerUnreachable} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, lan, lan, lan)
			host := n.newDevice(nil, "edge-1", "edge-2", "edge-3")
			var listeners []*Listener
			for range 20 {
				listeners = append(listeners, host.listen())
			}
			expectRouters := func(limit time.Duration, names ...string) {
				t.Helper()
				n.expectWithin(limit, fmt.Sprint("every listener is bound through ", names), func() bool {
					return !slices.ContainsFunc(listeners, func(l *Listener) bool { return !slices.Equal(l.Routers(), names) })
				})
			}
			n.setState(n.routers[0], routerRefusing)
			n.setState(n.routers[0], state)
			expectRouters(time.Second, "edge-2", "edge-3")
			n.runFor(time.Minute)
			if count := host.Stats().ConnectionAttempts; count > 1000 {
				t.Errorf("attempt_count=%d in a minute, expected one loop for all listeners", count)
			}
			// Most of the limit is left for the router's start and the first reply.
			for _, outage := range []time.Duration{time.Second, 1100 * time.Millisecond, 7 * time.Second} {
				n.setState(n.routers[0], routerUp)
				expectRouters(450*time.Millisecond, "edge-1", "edge-2")
				n.runFor(10 * time.Second)
				n.setState(n.routers[0], routerRefusing)
				n.runFor(outage)
			}
		})
	}
}

func TestHostOutlastsRestartDuringHandshake(t *testing.T) {
	n := newTestNetwork(t, lan)
	n.routers[0].state = routerFrozen
	n.schedule(10*time.Millisecond, func() {
		n.routers[0].held = nil
		n.setState(n.routers[0], routerUp)
	})
	start := n.now
	if n.startHost(); n.now.Sub(start) > 500*time.Millisecond {
		t.Errorf("the bind took %s, expected at most 500ms", n.now.Sub(start))
	}
}

func TestLearnsAddressesThroughRouter(t *testing.T) {
	n := newTestNetwork(t, lan, lan)
	n.directoryDigest = 1
	credentials := n.issueCredentials()
	credentials.Controllers = []string{"old:1"}
	device := n.startDevice(credentials, nil)
	device.logIn()
	held := device.Credentials()
	n.routers[1].Address = "moved:1"
	n.publishDirectory([]string{"new:1"}, must(pki.NewRoot(testEpoch)).Certificate)
	n.expectWithin(time.Minute, "the credentials are saved", func() bool { return device.saved != nil })
	if saved := device.saved; !slices.Equal(saved.Controllers, []string{"old:1", "new:1"}) || len(saved.Roots) != len(held.Roots) || device.fetchCount != 1 {
		t.Errorf("controllers=%v root_count=%d fetch_count=%d, expected an added address, no new root and a question to a controller",
			saved.Controllers, len(saved.Roots), device.fetchCount)
	}
	n.setState(n.routers[0], routerRefusing)
	n.expectWithin(2*time.Second, "the ingress is edge-2", func() bool { return device.Router() == "edge-2" })
}

func TestRunsAreDeterministic(t *testing.T) {
	run := func() string {
		n := newTestNetwork(t, 30*time.Millisecond, lan, lan)
		host := n.startHost("edge-3")
		device := n.newDevice(nil)
		var trace []time.Duration
		for index := range 20 {
			stream := device.dial().Stream()
			n.setState(n.routers[index%2], routerRefusing)
			n.setState(n.routers[1-index%2], routerUp)
			trace = append(trace, n.transfer(host.accepted[index], stream))
		}
		return fmt.Sprint(trace, device.Stats(), device.frameCount, n.now)
	}
	if first, second := run(), run(); first != second {
		t.Errorf("two runs differ:\n%s\n%s", first, second)
	}
}
