package routerselect

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/client/identity"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestStaleControllerErasesNoRelayedAddress(t *testing.T) {
	environment := reconcile.Environment{Logger: slog.New(slog.DiscardHandler), Clock: clock.System{}, Timers: new(clock.Queue), Random: rand.New(rand.NewPCG(1, 1))}
	device := identity.New(&pki.Credentials{Controllers: []string{"old:1"}}, 0, func(*pki.Credentials) {})
	s := New(reconcile.NewLoop(environment, func(clock.Instant) {}), device, Config{HandleEvent: func(clock.Instant, Event) {}})
	s.Start()
	s.directory.applyRelayed(s, &apiv1.Directory{Index: 10, Controllers: []string{"new:1"}}, false)
	for _, step := range []struct {
		index            uint64
		listed, expected []string
	}{
		{5, []string{"old:1"}, []string{"old:1", "new:1"}},
		{10, []string{"new:1"}, []string{"new:1"}},
	} {
		fetched := *device.Credentials()
		fetched.Controllers, fetched.ControllersIndex = step.listed, step.index
		s.HandleDirectory(0, &fetched, nil)
		if actual := device.Credentials().Controllers; !slices.Equal(actual, step.expected) {
			t.Errorf("after a directory at index=%d: controllers=%v, expected %v", step.index, actual, step.expected)
		}
	}
}
