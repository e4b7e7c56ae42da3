package hosting

import (
	"bytes"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A cached ticket lists a listener by its binding and its handshake key, and only a controller issues a new ticket.
// See journal/bugs/reconnect-without-controller-loses-access.md.
func TestKnownIssueRestartedRouterLosesOwnTerminatorWithNoController(t *testing.T) {
	f := newFixture(t)
	target := startEchoServer(t, "127.0.0.1:0").Addr().String()
	f.configureTarget(target)
	listed := <-f.presences
	expectEcho(t, f.dial(listed, "early"), "early")

	restarted := &fixture{presences: make(chan *wirev1.Presence, 16), unbinds: make(chan *wirev1.Unbind, 16)}
	options := f.host.options
	options.Egress = restarted
	options.CallController = func(now clock.Instant, call controllers.Call) {
		call.Finish(now, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Error{Error: apierror.ToProto(apierror.Unavailable)}})
	}
	restarted.host = New(t.Context(), options)
	go restarted.host.Run()
	restarted.configureTarget(target)
	announced := <-restarted.presences
	if announced.TerminatorId != listed.TerminatorId {
		t.Fatalf("terminator_id = %d after the restart, expected %d", announced.TerminatorId, listed.TerminatorId)
	}
	if announced.Binding == listed.Binding && bytes.Equal(announced.HandshakeKey, listed.HandshakeKey) {
		t.Fatal("the known issue no longer shows")
	}
	t.Skip("expected failure: after a restart, a router's own terminator has a binding and a handshake key that no cached ticket lists")
}
