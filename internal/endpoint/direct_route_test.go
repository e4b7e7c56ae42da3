package endpoint

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

func TestRouteOfOneRouterWinsOnlyTieOfOpens(t *testing.T) {
	const tie = time.Millisecond
	for _, testCase := range []struct {
		lag, acceptDelay time.Duration
		expected         protocol.Route
	}{{tie, 0, protocol.RouteFirst}, {tie, 5 * tie, protocol.RouteFirst}, {4 * tie, 0, protocol.RouteSecond}, {4 * tie, 5 * tie, protocol.RouteSecond}} {
		n := newNetwork(t, 1, Config{})
		n.routes[protocol.RouteFirst].path = must(protocol.NewPath[uint32](testIngress))
		n.routes[protocol.RouteFirst].oneWay += testCase.lag
		n.listener.SetRouters(n.now, append(n.listener.routers, testIngress))
		n.accept = func(_ clock.Instant, incoming *Stream) {
			n.accepted = append(n.accepted, incoming)
			n.schedule(testCase.acceptDelay, func() { _ = incoming.Confirm(n.now) })
		}
		client, host := n.connect(DialOptions{})
		frames := n.capture()
		must(client.Write(n.now, []byte("request")))
		n.run(time.Second)
		if request := n.readAll(host); request != "request" || (*frames)[0].route != testCase.expected {
			t.Errorf("%+v: route=%d request=%q", testCase, (*frames)[0].route, request)
		}
	}
}
