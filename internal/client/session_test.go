package client

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func (n *testNetwork) publishDirectory(controllers []string, root []byte) {
	n.directory = &apiv1.Directory{Controllers: controllers, Roots: [][]byte{root}}
	for _, r := range n.routers {
		n.directory.Routers = append(n.directory.Routers, &apiv1.RouterAddress{Name: r.Name, Address: r.Address})
	}
	n.directoryDigest++
}

func TestViewIndexNeverFalls(t *testing.T) {
	n := newTestNetwork(t, lan)
	device := n.newDevice(nil)
	device.logIn()
	for index, reply := range []*wirev1.EdgeMessage{newViewMessage(20, "new"), newErrorMessage(apierror.StaleReplica), newViewMessage(10, "old")} {
		var request *wirev1.LookupRequest
		n.intercept = func(message *wirev1.DeviceMessage) *wirev1.EdgeMessage {
			request = message.GetLookup()
			return reply
		}
		var view *ServiceList
		_, err := device.await(time.Minute, func(done func(error)) Cancel {
			return device.Lookup(n.now, func(received *ServiceList, err error) {
				view = received
				done(err)
			})
		})
		if err != nil || view.Index != 20 || len(view.Services) != 1 || view.Services[0].Name != "new" {
			t.Fatalf("after reply %v: view=%+v error=%v, expected the view at index 20", reply, view, err)
		}
		if index > 0 && (request.MinIndex != 20 || !bytes.Equal(request.Digest, newViewMessage(20, "new").GetLookup().Digest)) {
			t.Errorf("request=%v, expected min_index=20 and the cached digest", request)
		}
	}
}

func TestAlteredViewLosesItsStatement(t *testing.T) {
	for name, alter := range map[string]func(*wirev1.LookupReply, *wirev1.ViewStatement, *token.SigningKey){
		"nothing": func(*wirev1.LookupReply, *wirev1.ViewStatement, *token.SigningKey) {},
		"content": func(reply *wirev1.LookupReply, _ *wirev1.ViewStatement, _ *token.SigningKey) { reply.View = nil },
		"index":   func(reply *wirev1.LookupReply, _ *wirev1.ViewStatement, _ *token.SigningKey) { reply.Index++ },
		"identity": func(_ *wirev1.LookupReply, statement *wirev1.ViewStatement, _ *token.SigningKey) {
			statement.IdentityId++
		},
		"key": func(_ *wirev1.LookupReply, _ *wirev1.ViewStatement, key *token.SigningKey) {
			key.Private = testIssuer.SigningKey(2)
		},
	} {
		n := newTestNetwork(t, lan)
		device := n.newDevice(nil)
		device.logIn()
		message, key := newViewMessage(20, "new"), testKey
		reply := message.GetLookup()
		statement := &wirev1.ViewStatement{IdentityId: device.Credentials().ID, Index: reply.Index, Digest: reply.Digest}
		alter(reply, statement, &key)
		reply.Statement = token.Encode(token.SignViewStatement(key, device.Credentials().ClusterID, statement))
		n.intercept = func(*wirev1.DeviceMessage) *wirev1.EdgeMessage { return message }
		var isSigned bool
		_, err := device.await(time.Minute, func(done func(error)) Cancel {
			return device.Lookup(n.now, func(received *ServiceList, err error) {
				isSigned = received != nil && received.Statement != nil
				done(err)
			})
		})
		if err != nil || isSigned != (name == "nothing") {
			t.Errorf("after a router has altered %s: is_signed=%t error=%v", name, isSigned, err)
		}
	}
}

func TestWatcherLearnsThatViewGainedStatement(t *testing.T) {
	n := newTestNetwork(t, lan)
	device := n.newDevice(nil)
	device.logIn()
	unsigned, signed := newViewMessage(20, "new").GetLookup(), newViewMessage(20, "new").GetLookup()
	signed.Statement = token.Encode(token.SignViewStatement(testKey, device.Credentials().ClusterID,
		&wirev1.ViewStatement{IdentityId: device.Credentials().ID, Index: signed.Index, Digest: signed.Digest}))
	var last *ServiceList
	device.Watch(n.now, func(view *ServiceList) { last = view })
	for _, reply := range []*wirev1.LookupReply{unsigned, signed} {
		n.intercept = func(message *wirev1.DeviceMessage) *wirev1.EdgeMessage {
			if message.GetLookup() == nil {
				return nil
			}
			return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Lookup{Lookup: reply}}
		}
		device.Lookup(n.now, func(_ *ServiceList, err error) { n.requireNoError(err) })
		n.runFor(time.Second)
		if last == nil {
			t.Fatal("the watcher has no view")
		}
	}
	if last.Statement == nil {
		t.Errorf("view = %v, expected a statement", last)
	}
}

func TestIdleClientSendsOnlyKeepalives(t *testing.T) {
	n := newTestNetwork(t, lan)
	n.startHost()
	device := n.newDevice(nil)
	device.dial()
	n.runFor(time.Second)
	initialCount := device.frameCount
	n.runFor(3 * time.Minute)
	if count := device.frameCount - initialCount; count < 18 || count > 20 {
		t.Errorf("frame_count=%d in 3 minutes, expected one every 9 to 10s", count)
	}
}

func TestStaffHostRepeatsBindsAfterLogin(t *testing.T) {
	n := newTestNetwork(t, lan, lan)
	host := n.newDevice(func(config *Config) { config.NeedsIDToken = true })
	host.listen()
	n.runUntil(time.Hour, func() bool { return len(host.logins) == 3 })
	n.runFor(time.Second)
	for index, login := range host.logins {
		if count := n.countReceived(func(message *wirev1.DeviceMessage) bool { return message.GetBind().GetToken() == login.Token }); count < 2 {
			t.Errorf("login=%d has bind_count=%d, expected one for each router", index, count)
		}
	}
	if count := n.countReceived(func(message *wirev1.DeviceMessage) bool {
		return message.GetBind() != nil && message.GetBind().Token == ""
	}); count != 0 {
		t.Errorf("%d binds have no token", count)
	}
}

func TestRevokedBindResetsStreamsAndReturns(t *testing.T) {
	t.Run("short", func(t *testing.T) { checkRevokedBindReturns(t, time.Second, 5*time.Second) })
	t.Run("long", func(t *testing.T) {
		checkRevokedBindReturns(t, 10*time.Minute, reconcile.MaxRetryDelay+controllerRoundTrip+lan)
	})
}

func checkRevokedBindReturns(t *testing.T, revokedDuration, returnTimeout time.Duration) {
	n := newTestNetwork(t, lan)
	host := n.startHost()
	device := n.newDevice(nil)
	device.dial()
	denial := apierror.New(apierror.PermissionDenied, "scripted").WithIndex(n.index)
	n.answerWith(func(message *wirev1.DeviceMessage) bool { return message.GetBind() != nil }, func() error { return denial })
	bound := n.terminators[0]
	bound.conn.reply(0, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Unbound{Unbound: &wirev1.Unbind{Binding: uint64(bound.binding), Error: apierror.ToProto(denial)}}})
	n.runFor(revokedDuration)
	if err := host.accepted[0].Err(); !errors.Is(err, apierror.PermissionDenied) || len(n.terminators) != 0 {
		t.Fatalf("error=%v terminator_count=%d, expected PERMISSION_DENIED and none", err, len(n.terminators))
	}
	n.intercept = nil
	n.expectWithin(returnTimeout, "the service is bound again", func() bool { return len(n.terminators) == 1 })
	device.dial()
}

func TestRouterCannotReplayTime(t *testing.T) {
	n := newTestNetwork(t, lan)
	host := n.startHost()
	var replayed *wirev1.EdgeMessage
	n.intercept = func(message *wirev1.DeviceMessage) *wirev1.EdgeMessage {
		if message.GetKeys() != nil && replayed == nil {
			replayed = n.answerKeys(message.GetKeys())
		}
		if message.GetKeys() != nil {
			return replayed
		}
		return newErrorMessage(apierror.Unavailable)
	}
	n.runFor(protocol.KeySetLifetime + protocol.KeySetRefreshInterval)
	if replayed == nil || host.endpoint.Trust().IsValid() {
		t.Error("the host trusts keys that only a replay has confirmed")
	}
	n.intercept = nil
	n.expectWithin(2*time.Second, "the host has keys again", host.endpoint.Trust().IsValid)
}

func TestRouterCannotReplaceRoots(t *testing.T) {
	n := newTestNetwork(t, lan)
	root := must(pki.NewRoot(testEpoch))
	root.ClusterID = testIssuer.ClusterID
	device := n.newDevice(nil)
	held := device.Credentials()
	renewalCount := 0
	issuer := must(root.IssueController(1, "foreign", nil, testEpoch))
	n.intercept = func(message *wirev1.DeviceMessage) *wirev1.EdgeMessage {
		if message.GetRenew() == nil {
			return nil
		}
		renewalCount++
		renewed := must(issuer.IssueCredentials(pki.RoleIdentity, held.ID, held.Name, held.Key, n.getTime()))
		return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Renew{Renew: &wirev1.RenewReply{Chain: renewed.Chain, Roots: renewed.Roots}}}
	}
	n.now = n.now.Add(pki.LeafLifetime / 2)
	device.logIn()
	if n.runFor(time.Minute); renewalCount == 0 || device.saved != nil {
		t.Fatalf("renewal_count=%d saved=%v, expected refused renewals", renewalCount, device.saved)
	}
	issuer = testIssuer
	n.expectWithin(time.Minute, "the cluster's own renewal is saved", func() bool { return device.saved != nil })
	if !reflect.DeepEqual(device.saved.Roots, held.Roots) {
		t.Error("the roots have changed")
	}
}

func TestDirectoryIsFetchedDaily(t *testing.T) {
	n := newTestNetwork(t, lan)
	device := n.newDevice(nil)
	device.logIn()
	if n.runFor(59 * time.Minute); device.fetchCount != 0 {
		t.Fatal("a controller was asked in the first hour")
	}
	n.expectWithin(maxDirectoryAge, "a controller is asked", func() bool { return device.fetchCount == 1 })
}

// Routers end the circuits of staff who have no session protocol.DeviceKeepalive after logins are possible again.
func TestStaffLogInSoonAfterLongOutage(t *testing.T) {
	for outage := 15 * time.Minute; outage < 16*time.Minute; outage += 7 * time.Second {
		n := newTestNetwork(t, lan)
		n.startHost()
		device := n.newDevice(func(config *Config) { config.NeedsIDToken = true })
		device.dial()
		n.intercept = func(message *wirev1.DeviceMessage) *wirev1.EdgeMessage {
			if message.GetLogin() == nil {
				return nil
			}
			return newErrorMessage(apierror.LeaseExpired)
		}
		n.runFor(outage)
		n.intercept = nil
		n.expectWithin(protocol.DeviceKeepalive*3/4, "the device has a session", device.session.HasToken)
	}
}
