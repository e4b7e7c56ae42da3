package client

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Controllers refuse an unexpired token once session_ttl is lowered.
func TestStaffHostLogsInAfterRefusalOfItsToken(t *testing.T) {
	n := newTestNetwork(t, lan, lan)
	host := n.newDevice(func(config *Config) { config.NeedsIDToken = true })
	listener := host.listen()
	n.runFor(time.Minute)
	refusedToken := host.getLastToken()
	refusal := apierror.New(apierror.Unauthenticated, "no valid session").WithIndex(n.index)
	n.answerWith(func(message *wirev1.DeviceMessage) bool { return message.GetBind().GetToken() == refusedToken }, func() error { return refusal })
	host.selector.Ingress().Disconnect(n.now, apierror.Unavailable)
	n.runFor(3 * time.Second)
	if routers := listener.Routers(); len(routers) != 2 || len(host.logins) != 2 {
		t.Fatalf("routers=%v login_count=%d, expected 2 of each", routers, len(host.logins))
	}

	// A refusal that no token cures keeps its backoff.
	n.answerWith(func(message *wirev1.DeviceMessage) bool { return message.GetBind() != nil }, func() error { return refusal })
	host.selector.Ingress().Disconnect(n.now, apierror.Unavailable)
	if n.runFor(2 * time.Minute); len(host.logins) > 20 {
		t.Errorf("login_count=%d in 2 minutes, expected at most 20", len(host.logins))
	}
}
