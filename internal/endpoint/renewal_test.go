package endpoint

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// dialAfterLogin logs the host and the first client in, dials with early data, and reports whether the open was a renewal.
func (n *network) dialAfterLogin() (client *dial, isRenewal bool) {
	n.logIn(n.host)
	n.logIn(n.clients[0], testServiceID)
	return n.dialWithEarlyData(nil)
}

func (n *network) dialWithEarlyData(grant []byte) (client *dial, isRenewal bool) {
	client = n.dial(DialOptions{EarlyData: []byte("print"), Grant: grant})
	_, isRenewal = secure.ParseRenewal(client.Side.(*clientEnd).session.Hello())
	n.runUntil(time.Second, func() bool { return client.IsAccepted() || client.HasEnded() })
	return client, isRenewal
}

func TestOneHandshakeServesItsRenewalLifetime(t *testing.T) {
	const loginInterval = 7*time.Minute + 30*time.Second
	n := newNetwork(t, 1, Config{})
	var handshakeTimes []time.Duration
	for start := n.now; n.now.Sub(start) < 2*secure.RenewalLifetime-time.Hour; n.run(loginInterval) {
		dialedAt := n.now
		client, isRenewal := n.dialAfterLogin()
		if n.now.Sub(dialedAt) >= 2*testRoundTrip || n.readAll(n.accepted[len(n.accepted)-1]) != "print" {
			t.Fatalf("elapsed=%s: the dial took a second round trip, or lost its early data: error = %v", n.now.Sub(start), client.Err())
		}
		if client.Abort(n.now); !isRenewal {
			handshakeTimes = append(handshakeTimes, n.now.Sub(start))
		}
	}
	if len(handshakeTimes) != 2 || handshakeTimes[1] > secure.RenewalLifetime || handshakeTimes[1] < secure.RenewalLifetime-token.MaxSessionLifetime {
		t.Errorf("handshake_times=%v, expected the start and just under %s", handshakeTimes, secure.RenewalLifetime)
	}
	if n.host.usage.renewalCount != 1 || len(n.clients[0].renewals) != 1 {
		t.Errorf("host_secret_count=%d client_secret_count=%d, expected 1 each", n.host.usage.renewalCount, len(n.clients[0].renewals))
	}
}

func TestRenewalVerifiesItsToken(t *testing.T) {
	for name, testCase := range map[string]struct {
		change   func(n *network)
		expected apierror.Code
	}{
		"service is withdrawn":    {func(n *network) { n.logIn(n.clients[0], testServiceID+1) }, apierror.PermissionDenied},
		"token of another device": {func(n *network) { n.clients[0].SetToken(n.clients[1].token) }, apierror.Unauthenticated},
		"expired token": {func(n *network) {
			n.run(token.MaxSessionLifetime)
			n.clients[0].SetToken(n.clients[0].token)
		}, apierror.Unauthenticated},
		"forged signature": {func(n *network) {
			const signatureSize = 86
			own, other := n.clients[0].token, n.clients[1].token
			n.clients[0].SetToken(own[:len(own)-signatureSize] + other[len(other)-signatureSize:])
		}, apierror.Unauthenticated},
		"removed signing key": {func(n *network) {
			n.logIn(n.clients[0], testServiceID)
			n.key = testKeys[1]
			n.logIn(n.host)
		}, apierror.UnknownKey},
	} {
		n := newNetwork(t, 1, Config{})
		n.connect(DialOptions{})
		testCase.change(n)
		frames := n.capture()
		client, isRenewal := n.dialWithEarlyData(nil)
		if !isRenewal || !client.IsRefused() || !errors.Is(client.endError, testCase.expected) {
			t.Errorf("%s: is_renewal=%t is_refused=%t error = %v, expected %v", name, isRenewal, client.IsRefused(), client.endError, testCase.expected)
		}
		n.key = testKeys[0]
		next, _ := n.dialAfterLogin()
		for _, frame := range *frames {
			n.deliver(frame)
		}
		if !next.IsAccepted() || len(n.accepted) != 2 {
			t.Errorf("%s: accepted_count=%d, expected only the dials with a valid token: error = %v", name, len(n.accepted), next.Err())
		}
	}
}

func TestRenewalCarriesGrant(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	n.connect(DialOptions{})
	n.logIn(n.clients[0])
	grant := &wirev1.Grant{IdentityId: 2, PublicKey: clientCredentials[0].PublicKey(), ServiceId: testServiceID, ExpiryMs: n.getTime().UnixMilli() + 5000}
	if client, isRenewal := n.dialWithEarlyData(token.Encode(token.SignGrantStatement(n.key.SigningKey, testController.ClusterID, grant))); !isRenewal || !client.IsAccepted() {
		t.Errorf("is_renewal=%t error = %v", isRenewal, client.Err())
	}
}

func TestUnansweredRenewalIsFollowedByHandshake(t *testing.T) {
	for _, lost := range []direction{toHost, toClient} {
		n := newNetwork(t, 1, Config{})
		n.connect(DialOptions{})
		n.intercept = func(frame *testFrame) bool { return frame.direction != lost }
		abandoned, _ := n.dialAfterLogin()
		abandoned.vanish()
		n.intercept = nil
		if client, isRenewal := n.dialAfterLogin(); isRenewal || !client.IsAccepted() {
			t.Errorf("lost_direction=%d: is_renewal=%t error = %v", lost, isRenewal, client.Err())
		}
	}
}

// A device that is restored from a snapshot of its memory has a secret that the listener has replaced.
func TestRenewalSecretServesOnce(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	n.connect(DialOptions{})
	snapshot := maps.Clone(n.clients[0].renewals)
	n.dialAfterLogin()
	n.clients[0].renewals = snapshot
	if client, _ := n.dialAfterLogin(); !client.HasEnded() || client.IsRefused() || len(n.accepted) != 2 {
		t.Errorf("has_ended=%t is_refused=%t accepted_count=%d, expected a notice", client.HasEnded(), client.IsRefused(), len(n.accepted))
	}
	if client, isRenewal := n.dialWithEarlyData(nil); isRenewal || !client.IsAccepted() {
		t.Errorf("the next dial has is_renewal=%t error = %v", isRenewal, client.Err())
	}
}

func TestListenerEnforcesRenewalLifetime(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	n.connect(DialOptions{})
	// The sweep of a host that was suspended is late.
	n.timers.Cancel(&n.listener.sweepTimer)
	n.run(secure.RenewalLifetime + sessionRetention)
	n.logIn(n.host)
	for key, secret := range n.clients[0].renewals {
		secret.ExpiryMs += time.Hour.Milliseconds()
		n.clients[0].renewals[key] = secret
	}
	if client, isRenewal := n.dialAfterLogin(); !isRenewal || client.IsAccepted() {
		t.Errorf("is_renewal=%t is_accepted=%t, expected an expired renewal to fail", isRenewal, client.IsAccepted())
	}
}

func TestNewDeviceKeyNeedsHandshake(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	n.connect(DialOptions{})
	renewals := n.clients[0].renewals
	n.clients[0] = n.newEndpoint(issueCredentials(2, "scanner"), n.clients[0].config)
	n.clients[0].renewals = renewals
	if client, isRenewal := n.dialAfterLogin(); isRenewal || !client.IsAccepted() {
		t.Errorf("is_renewal=%t error = %v", isRenewal, client.Err())
	}
}

func TestFullListenerPromisesNoRenewal(t *testing.T) {
	for name, held := range map[string]struct{ own, other int32 }{"identity": {own: maxRenewalsPerIdentity}, "total": {other: maxRenewalCount}} {
		n := newNetwork(t, 1, Config{})
		n.host.charge(2, usage{renewalCount: held.own})
		n.host.charge(3, usage{renewalCount: held.other})
		n.connect(DialOptions{})
		if client, isRenewal := n.dialAfterLogin(); isRenewal || !client.IsAccepted() || len(n.listener.renewals.byHandshake) > 0 {
			t.Errorf("%s: is_renewal=%t secret_count=%d error = %v", name, isRenewal, len(n.listener.renewals.byHandshake), client.Err())
		}
	}
}

func TestDeviceBoundsItsRenewalSecrets(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	device := n.clients[0]
	for index := range maxDialedRenewalCount + 1 {
		device.saveRenewalSecret(string(rune(index)), &secure.RenewalSecret{ExpiryMs: 1 << 62})
	}
	if len(device.renewals) != maxDialedRenewalCount {
		t.Errorf("secret_count=%d, expected %d", len(device.renewals), maxDialedRenewalCount)
	}
	n.run(secure.RenewalLifetime)
	if n.logIn(device); len(device.renewals) > 0 {
		t.Errorf("secret_count=%d after their lifetime", len(device.renewals))
	}
}

// Each frame of every earlier session is replayed after each dial, also once the listener has forgotten that session.
func TestReplayedRenewalsDeliverNothingAndKeepChain(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	frames := n.capture()
	for index, interval := range []time.Duration{0, time.Second, time.Minute, 12 * time.Minute, 0, time.Hour} {
		n.run(interval)
		client, isRenewal := n.dialAfterLogin()
		if !client.IsAccepted() || isRenewal != (index > 0) {
			t.Fatalf("index=%d: is_renewal=%t error = %v", index, isRenewal, client.Err())
		}
		client.Abort(n.now)
		for _, frame := range slices.Clone(*frames) {
			n.deliver(frame)
		}
		if n.run(time.Second); len(n.accepted) != index+1 {
			t.Fatalf("index=%d: accepted_count=%d, expected one for each dial", index, len(n.accepted))
		}
	}
}

// Sessions overlap, so replies of renewals and of handshakes overtake each other, and some dials are abandoned.
func TestOverlappingSessionsLeaveOnlySharedSecrets(t *testing.T) {
	for seed := range uint64(20) {
		n, random := newNetwork(t, seed, Config{}), rand.New(rand.NewPCG(seed, 0))
		n.intercept = func(frame *testFrame) bool {
			if random.IntN(4) > 0 {
				n.schedule(time.Duration(random.Int64N(int64(10*testRoundTrip))), func() { n.deliver(*frame) })
			}
			return false
		}
		var kept []*dial
		for range 30 {
			n.logIn(n.clients[0], testServiceID)
			client := n.dial(DialOptions{EarlyData: []byte("print")})
			if n.run(time.Duration(random.Int64N(int64(15 * testRoundTrip)))); random.IntN(5) == 0 {
				client.vanish()
			} else {
				kept = append(kept, client)
			}
		}
		n.intercept = nil
		n.run(10 * time.Second)
		for index, client := range kept {
			if !client.IsAccepted() {
				t.Errorf("seed=%d index=%d: error = %v", seed, index, client.Err())
			}
		}
		for _, secret := range n.clients[0].renewals {
			if promised := n.listener.renewals.byHandshake[secret.Handshake]; promised == nil || promised.RenewalSecret != secret {
				t.Errorf("seed=%d: the device holds a secret that the listener lacks", seed)
			}
		}
	}
}
