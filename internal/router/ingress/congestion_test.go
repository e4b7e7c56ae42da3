package ingress

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/machine"
)

func TestLateOpensOfSeveralIdentitiesAndHostsThrottleListenersOnTheirRoutes(t *testing.T) {
	for name, testCase := range map[string]struct {
		identityCount, hostCount int
		isExpected               bool
	}{
		"many of each":     {100, 100, true},
		"three identities": {3, 100, false},
		"two hosts":        {100, 2, false},
	} {
		ingress := &Ingress{environment: &environment{Environment: new(machine.Environment)}}
		now, routes := clock.Instant(time.Hour), new(routeEntry)
		for index := range 50 {
			target := &listener{host: ids.Identity(1 + index%testCase.hostCount), listenerPresence: listenerPresence{isListed: true}, routes: routes}
			ingress.watchOpen(&circuit{client: &Client{identity: ids.Identity(1 + index%testCase.identityCount)}, listener: target, openedAt: now})
			now = now.Add(200 * time.Millisecond)
			ingress.Timers.Advance(now)
		}
		if excess := ingress.computeExcess(now, &listener{routes: new(routeEntry)}); excess > 0 {
			t.Errorf("%s: excess=%.1f for a listener on other routes, expected 0", name, excess)
		}
		other := &listener{routes: routes}
		if excess := ingress.computeExcess(now, other); (excess > 0) != testCase.isExpected {
			t.Errorf("%s: excess=%.1f for another listener, expected is_throttled=%t", name, excess, testCase.isExpected)
		}
		// A timely answer exempts its own listener at once, so only one whose last open was late shows the score of the ingress.
		late := &listener{routes: routes, listenerAdmission: listenerAdmission{lastOpen: routes.lastOpen}}
		if excess := ingress.computeExcess(now, late); (excess > 0) != testCase.isExpected {
			t.Errorf("%s: excess=%.1f for a late listener, expected is_throttled=%t", name, excess, testCase.isExpected)
		}
		for range 6 {
			now = now.Add(scoreStepInterval)
			ingress.recordOpenAnswer(now, &circuit{listener: other, openedAt: now.Add(-time.Millisecond)})
		}
		if excess := max(ingress.computeExcess(now, other), ingress.computeExcess(now, late)); excess > 0 {
			t.Errorf("%s: excess=%.1f after six timely answers, expected 0", name, excess)
		}
	}
}
