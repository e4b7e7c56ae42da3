package dataplane

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/client/session"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestMinorityEndsNoResumableStream(t *testing.T) {
	s := newScript(t)
	opened := s.openResumableStream(protocol.MaxResumeTimeout)
	opened.client.write(100)
	s.runFor(time.Second)
	minority := append(s.listRouters(1, 2, 5), s.controllers[1].process, s.client.process)
	majority := s.listProcesses(func(p *process) bool { return !slices.Contains(minority, p) })
	rejoin, heal := s.controllers[1].isolate(), s.cut(minority, majority, false)
	opened.client.write(100)
	if s.runFor(3 * time.Minute); opened.client.err != nil {
		t.Fatalf("the client has reset the stream: %v", opened.client.err)
	}
	rejoin()
	heal()
	s.expectDelivery(opened.client, time.Minute)
}

func TestOpenStreamTakesRaisedResumeTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		newScript  func(*testing.T, ...func(*script)) *script
		isHostAway bool
	}{"client": {newScript, false}, "addressable host": {newAddressableScript, true}} {
		t.Run(name, func(t *testing.T) {
			s := test.newScript(t)
			opened, absent := s.openResumableStream(0), s.client
			if s.setResumeTimeout(protocol.MaxResumeTimeout); test.isHostAway {
				absent = s.host
			}
			wake := sleepModes["no network"](absent)
			s.runFor(3 * time.Minute)
			wake()
			s.expectDelivery(opened.client, time.Minute)
		})
	}
}

func TestDialSucceedsAtOnceAfterRouterIsPermittedAgain(t *testing.T) {
	for _, permittedID := range []int{1, 2} {
		t.Run(fmt.Sprint("router_id=", permittedID), func(t *testing.T) {
			s := newScript(t)
			s.expectRequest(time.Second)
			s.revoke(s.getRouterPermission(1))
			s.revoke(s.getRouterPermission(2))
			s.runFor(2500 * time.Millisecond)
			s.expectRefusal(apierror.PermissionDenied)
			// The refusals now have different indexes, so the next dial asks both routers again.
			s.revoke(permission{apiv1.Action_ACTION_DIAL, s.client, "beta"})
			s.runFor(50 * time.Millisecond)
			s.expectRefusal(apierror.PermissionDenied)
			s.grant(s.getRouterPermission(permittedID))
			s.runFor(50 * time.Millisecond)
			s.openStream(requestPattern)
		})
	}
}

func TestNamedDialSucceedsAtOnceAfterBindIsPermittedAgain(t *testing.T) {
	s := newAddressableScript(t)
	bind := permission{apiv1.Action_ACTION_BIND, s.host, "alpha"}
	// The host hears of the write with the next status.
	for round := range time.Duration(10) {
		s.openStream(nameHost(s.host, requestPattern))
		s.revoke(bind)
		s.runFor(1500*time.Millisecond + round*70*time.Millisecond)
		s.grant(bind)
	}
}

func TestFirstDialWaitsForPermittedRouterThatIsDown(t *testing.T) {
	s := newScript(t)
	s.client.crash(stateExited)
	s.revoke(s.getRouterPermission(1))
	s.findRouter(2).crash(stateExited)
	s.runFor(time.Second)
	s.client.restart()
	s.schedule(4*time.Second, s.findRouter(2).restart)
	s.openStream(requestPattern)
}

// watchServices returns the client's last list.
func (s *script) watchServices() (getList func() *session.ServiceList) {
	var last *session.ServiceList
	s.client.runStep(func(now clock.Instant) { s.client.machine.Watch(now, func(list *session.ServiceList) { last = list }) })
	s.waitUntil("the first list arrives", recoveryBound, func() bool { return last != nil })
	return func() *session.ServiceList { return last }
}

func TestWatcherSeesServiceBecomeAddressable(t *testing.T) {
	s := newScript(t)
	getList := s.watchServices()
	s.commit(store.Put(&apiv1.Service{Name: "beta", Addressable: true}))
	s.waitUntil("beta is addressable", 3*time.Second, func() bool { return getList().Services[1].Addressable })
}

func TestWatcherSeesChangeAtOnceAfterUnblock(t *testing.T) {
	s := newScript(t)
	getList := s.watchServices()
	for round := range 3 {
		s.block(s.client, s.controllers[0])
		s.runFor(45 * time.Second)
		s.grant(permission{holder: s.client})
		attributes := []string{fmt.Sprint("round-", round)}
		s.commit(store.Put(&apiv1.Service{Name: "beta", Attributes: attributes}))
		s.waitUntil("the list has the edit", 3*time.Second, func() bool { return slices.Equal(getList().Services[1].Attributes, attributes) })
	}
}

// Only router 3 knows of the revocation, and it fails while the ingress restarts.
func TestRestartedIngressKeepsEgressRefusal(t *testing.T) {
	s := newScript(t, func(s *script) { s.client = s.addDevice("", 1) })
	opened := s.openStream(idlePattern)
	s.runFor(2 * protocol.AuditInterval)
	s.controllers[2].isolate()
	s.cut(s.listRouters(1, 2, 4, 5, 6, 7), s.listProcesses(isController)[:2], false)
	s.runFor(5 * time.Second)
	s.revoke(s.getDialPermission())
	s.expectReset(healthyRevocationBound, opened.client)
	s.runFor(2 * time.Second)
	s.findRouter(3).crash(stateExited)
	s.findRouter(1).crash(stateExited)
	s.findRouter(1).restart()
	s.runFor(recoveryBound)
	s.expectRefusal(nil)
}
