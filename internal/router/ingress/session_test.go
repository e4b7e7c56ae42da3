package ingress

import (
	"bytes"
	"crypto/ed25519"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/router/link"
	"github.com/wirrin-logistics/holdfast/internal/router/machine"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// fixture is an Ingress with one client and one controller, both of which ignore what it sends.
type fixture struct {
	protocol.Conn
	controllers.Handler
	clock.System
	ingress *Ingress
	client  *Client
	now     clock.Instant
	// closeCode is from the last CloseChannel that the client was sent.
	closeCode         apierror.Code
	reachabilityCount int
	// log is the feed of the controller, at index.
	log        feed.Log
	index      uint64
	controller *controllers.Session
}

func (f *fixture) Now() clock.Instant                               { return f.now }
func (f *fixture) LastReceived() clock.Instant                      { return f.now }
func (*fixture) DropFlow(protocol.Flow)                             {}
func (*fixture) ReportPresence(clock.Instant, *controllers.Session) {}
func (*fixture) HandleAvailability(clock.Instant)                   {}
func (*fixture) NewHeartbeat(clock.Instant) *wirev1.Heartbeat       { return &wirev1.Heartbeat{} }

func (f *fixture) SendMessage(_ protocol.Flow, _ protocol.Flags, message protocol.Message) {
	if toClient, _ := message.(*wirev1.EdgeMessage); toClient.GetClose() != nil {
		f.closeCode = apierror.Code(toClient.GetClose().Error.GetCode())
	} else if toClient.GetReachability() != nil {
		f.reachabilityCount++
	}
}

func newFixture(t *testing.T) *fixture {
	state, err := controllers.LoadStateStore("", &pki.Credentials{})
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{now: 1}
	environment := &machine.Environment{Settings: machine.Settings{Self: 1, Random: rand.New(rand.NewPCG(1, 2)), Logger: slog.New(slog.DiscardHandler), Clock: f}}
	pool := controllers.NewPool(f.now, environment, state, f)
	f.ingress = New(f.now, environment, pool, link.NewTable(environment, nil), nil)
	f.client = f.ingress.Attach(f, &wirev1.Device{IdentityId: 1, PublicKey: deviceKey, CertificateExpiryMs: math.MaxInt64}, "", func(clock.Instant) *apiv1.Error { return nil })
	return f
}

func (f *fixture) runFor(duration time.Duration) {
	timers, end := &f.ingress.Timers, f.now.Add(duration)
	for ; timers.Deadline() <= end; timers.Advance(f.now) {
		f.now = max(f.now, timers.Deadline())
	}
	f.now = end
}

const startMs = 1_800_000_000_000

var (
	deviceKey  = ed25519.PublicKey(bytes.Repeat([]byte{1}, ed25519.PublicKeySize))
	signingKey = token.SigningKey{ID: token.KeyID{Controller: 1, Key: 1}, Private: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
)

func newClusterRecord(sessionTTL time.Duration, keys ...token.SigningKey) *wirev1.FeedRecord {
	cluster := &wirev1.FeedCluster{SessionTtlMs: uint32(sessionTTL.Milliseconds())}
	for _, key := range keys {
		cluster.SigningKeys = append(cluster.SigningKeys, &wirev1.FeedSigningKey{
			ControllerId: uint32(key.ID.Controller), KeyId: key.ID.Key, PublicKey: key.Private.Public().(ed25519.PublicKey),
		})
	}
	return feed.NewClusterRecord(cluster)
}

// announceEdit commits records, and sends a status that has them. The first also tells cluster time.
func (f *fixture) announceEdit(t *testing.T, records ...*wirev1.FeedRecord) {
	f.index++
	edit := f.log.StartEdit(persistent.NewOwner(), f.index, startMs)
	for _, record := range records {
		edit.PutRecord(record)
	}
	pool := f.ingress.pool
	notice := feed.Source{Log: &f.log, Index: f.index}.NewNotice(f.index-1, 1<<10)
	status := &wirev1.Status{Ready: true, CanDial: true, Index: f.index, Feed: notice, TicketExpiryMs: startMs + protocol.KeySetLifetime.Milliseconds()}
	var err error
	if f.controller == nil {
		status.Beacon = &wirev1.Beacon{TimeMs: startMs}
		f.controller, err = pool.Add(f.now, 1, nil, f)
	}
	if err == nil {
		err = pool.Receive(f.now, f.controller, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Status{Status: status}})
	}
	if err != nil {
		t.Fatal(err)
	}
}

// announceCluster sends a feed in which signingKey is committed, and every identity may use the router and dial service 1.
func (f *fixture) announceCluster(t *testing.T) {
	all := policy.Selector{All: true}
	f.announceEdit(t, newClusterRecord(token.MaxSessionLifetime, signingKey),
		&wirev1.FeedRecord{Kind: wirev1.FeedKind_FEED_KIND_ROUTER, Id: 1}, &wirev1.FeedRecord{Kind: wirev1.FeedKind_FEED_KIND_ROUTER, Id: 2},
		&wirev1.FeedRecord{Kind: wirev1.FeedKind_FEED_KIND_SERVICE, Id: 1, CloseOnSessionExpiry: true},
		feed.EncodeRule(&policy.Rule{ID: 1, Action: apiv1.Action_ACTION_USE_ROUTER, Identities: all, Targets: all}),
		feed.EncodeRule(&policy.Rule{ID: 2, Action: apiv1.Action_ACTION_DIAL, Identities: all, Targets: all}))
}

// newClaims returns those of a token of the client that expires lifetime after startMs.
func newClaims(lifetime time.Duration) token.Session {
	issuedAt := time.UnixMilli(startMs)
	return token.Session{IdentityID: 1, PublicKey: deviceKey, Index: 1, IssuedAt: issuedAt, ExpiresAt: issuedAt.Add(lifetime)}
}

func issueToken(t *testing.T, key token.SigningKey, claims token.Session) string {
	encoded, err := token.IssueSession(key, claims)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func (f *fixture) presentToken(t *testing.T, lifetime time.Duration) {
	f.client.Present(f.now, issueToken(t, signingKey, newClaims(lifetime)))
}

// openFlaggedCircuit opens a circuit of a service with close_on_session_expiry.
func (f *fixture) openFlaggedCircuit() { f.openFlaggedCircuitAt(1) }

// openFlaggedCircuitAt takes the setting from a ticket that was issued at index.
func (f *fixture) openFlaggedCircuitAt(index uint64) {
	listed := &wirev1.TicketListener{Binding: 1, Weight: 1, Egresses: []*wirev1.TicketEgress{{RouterId: 2}}}
	ticket := &wirev1.Ticket{ServiceId: 1, CloseOnSessionExpiry: true, Listeners: []*wirev1.TicketListener{listed}}
	f.ingress.tickets.getOrCreate(f.now, ticketKey{id: 1}).store(f.now, &ticketAnswer{Ticket: ticket, index: index})
	f.client.addCircuit(f.now, f.ingress.tickets.listeners[1], 1, index)
}

func TestSessionExpiryClosesEveryFlaggedCircuit(t *testing.T) {
	for name, arrange := range map[string]func(*testing.T, *fixture){
		"the dial is answered after the expiry": func(t *testing.T, f *fixture) {
			f.announceCluster(t)
			f.presentToken(t, time.Second)
			f.runFor(1100 * time.Millisecond)
			f.openFlaggedCircuit()
		},
		"only a ticket from ahead of the replica has the setting": func(t *testing.T, f *fixture) {
			f.announceCluster(t)
			f.announceEdit(t, &wirev1.FeedRecord{Kind: wirev1.FeedKind_FEED_KIND_SERVICE, Id: 1})
			f.presentToken(t, time.Second)
			f.openFlaggedCircuitAt(f.index + 1)
		},
		"the dial is answered before the first beacon": func(t *testing.T, f *fixture) {
			f.client.HandleLogin(f.now, &wirev1.LoginReply{Index: 1, Token: issueToken(t, signingKey, newClaims(time.Second))})
			f.openFlaggedCircuit()
			f.announceCluster(t)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			arrange(t, f)
			f.runFor(2 * time.Second)
			if count := f.ingress.Stats().CircuitCount; count != 0 {
				t.Errorf("circuit_count=%d after the session expired, expected 0", count)
			}
		})
	}
}

func TestSessionExpiresBetweenHeartbeats(t *testing.T) {
	const lifetime = 2 * time.Second
	for _, heartbeatOffset := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, 900 * time.Millisecond} {
		f := newFixture(t)
		f.runFor(heartbeatOffset)
		f.announceCluster(t)
		f.presentToken(t, lifetime)
		f.openFlaggedCircuit()
		f.runFor(lifetime - 20*time.Millisecond)
		countBefore := f.ingress.Stats().CircuitCount
		if f.runFor(40 * time.Millisecond); countBefore != 1 || f.ingress.Stats().CircuitCount != 0 {
			t.Errorf("offset=%s: circuit_count=%d before the expiry and %d after it, expected 1 and 0", heartbeatOffset, countBefore, f.ingress.Stats().CircuitCount)
		}
	}
}

func (f *fixture) HandleChanges(now clock.Instant, changes *wirev1.Changes) {
	f.ingress.HandleChanges(now, changes)
}

func (*fixture) Close() {}

func TestSessionEndsWithItsCurrentToken(t *testing.T) {
	// A client cannot foresee the removal of a key, and so may resume after a new login.
	expectedCodes := map[string]apierror.Code{"a shorter token follows": apierror.Unauthenticated, "its signing key is removed": apierror.CircuitLost}
	for name, endSession := range map[string]func(*testing.T, *fixture){
		"a shorter token follows": func(t *testing.T, f *fixture) { f.presentToken(t, 10*time.Second) },
		"its signing key is removed": func(t *testing.T, f *fixture) {
			if f.announceEdit(t, newClusterRecord(token.MaxSessionLifetime)); f.client.mayUseRouter() {
				t.Error("may_use_router=true just after the removal")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.announceCluster(t)
			f.presentToken(t, token.MaxSessionLifetime)
			f.openFlaggedCircuit()
			endSession(t, f)
			if f.runFor(12 * time.Second); f.client.mayUseRouter() || f.ingress.Stats().CircuitCount != 0 {
				t.Errorf("may_use_router=%t circuit_count=%d, expected neither", f.client.mayUseRouter(), f.ingress.Stats().CircuitCount)
			}
			if f.closeCode != expectedCodes[name] {
				t.Errorf("the circuit closed with code=%v, expected %v", f.closeCode, expectedCodes[name])
			}
		})
	}
}

func TestLoweredSessionTTLEndsLongerStaffSessionAtOnce(t *testing.T) {
	for lifetime, expected := range map[time.Duration]bool{token.MaxSessionLifetime: false, time.Minute: true} {
		f, claims := newFixture(t), newClaims(lifetime)
		f.announceCluster(t)
		claims.IsStaff = true
		f.client.Present(f.now, issueToken(t, signingKey, claims))
		f.announceEdit(t, newClusterRecord(time.Minute, signingKey))
		if f.runFor(2 * reviewDelay); f.client.mayUseRouter() != expected {
			t.Errorf("lifetime=%s: may_use_router=%t, expected %t", lifetime, !expected, expected)
		}
	}
}

func TestLoweredSessionTTLCountsFromTheLogin(t *testing.T) {
	for name, test := range map[string]struct {
		age                          time.Duration
		isPresentedEarlier, expected bool
	}{
		"young token": {30 * time.Second, true, true},
		"old token":   {2 * time.Minute, true, false},
		"new connection in the token's last minute": {token.MaxSessionLifetime - 30*time.Second, false, false},
	} {
		f := newFixture(t)
		if f.announceCluster(t); test.isPresentedEarlier {
			f.presentToken(t, token.MaxSessionLifetime)
		}
		f.now = f.now.Add(test.age)
		f.announceEdit(t, newClusterRecord(time.Minute, signingKey))
		if !test.isPresentedEarlier {
			f.presentToken(t, token.MaxSessionLifetime)
		}
		if f.runFor(2 * reviewDelay); f.client.mayUseRouter() != test.expected {
			t.Errorf("%s: may_use_router=%t, expected %t", name, !test.expected, test.expected)
		}
	}
}

func TestOnlyValidTokenOfTheConnectionGivesSession(t *testing.T) {
	otherKey := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, ed25519.SeedSize))
	for name, testCase := range map[string]struct {
		modify   func(key *token.SigningKey, claims *token.Session)
		expected bool
	}{
		"valid":               {func(*token.SigningKey, *token.Session) {}, true},
		"forged signature":    {func(key *token.SigningKey, _ *token.Session) { key.Private = otherKey }, false},
		"unknown signing key": {func(key *token.SigningKey, _ *token.Session) { key.ID.Key++ }, false},
		"other cluster":       {func(_ *token.SigningKey, claims *token.Session) { claims.ClusterID = "other" }, false},
		"other identity":      {func(_ *token.SigningKey, claims *token.Session) { claims.IdentityID++ }, false},
		"other device key": {func(_ *token.SigningKey, claims *token.Session) {
			claims.PublicKey = otherKey.Public().(ed25519.PublicKey)
		}, false},
		"expired":                 {func(_ *token.SigningKey, claims *token.Session) { claims.ExpiresAt = claims.IssuedAt }, false},
		"longer than session_ttl": {func(_ *token.SigningKey, claims *token.Session) { claims.ExpiresAt = claims.ExpiresAt.Add(time.Minute) }, false},
		"record from ahead":       {func(_ *token.SigningKey, claims *token.Session) { claims.Index, claims.RecordIndex = 9, 3 }, false},
		"only index from ahead":   {func(_ *token.SigningKey, claims *token.Session) { claims.Index, claims.RecordIndex = 9, 2 }, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.announceCluster(t)
			f.announceEdit(t, newClusterRecord(time.Minute, signingKey))
			key, claims := signingKey, newClaims(time.Minute)
			testCase.modify(&key, &claims)
			f.client.Present(f.now, issueToken(t, key, claims))
			if f.client.mayUseRouter() != testCase.expected {
				t.Errorf("may_use_router=%t, expected %t", f.client.mayUseRouter(), testCase.expected)
			}
		})
	}
}

func TestTokenIsVerifiedOnceItsSigningKeyArrives(t *testing.T) {
	f, newKey := newFixture(t), signingKey
	newKey.ID.Key++
	f.announceCluster(t)
	f.client.Present(f.now, issueToken(t, newKey, newClaims(time.Minute)))
	f.announceEdit(t, newClusterRecord(token.MaxSessionLifetime, signingKey, newKey))
	if f.runFor(reviewDelay); !f.client.mayUseRouter() {
		t.Error("may_use_router=false after the key was committed")
	}
}

func TestFloodOfTokensIsVerifiedAtLimitedRate(t *testing.T) {
	f := newFixture(t)
	f.announceCluster(t)
	for index := range 100 {
		f.presentToken(t, time.Duration(100+index)*time.Second)
	}
	verifiedCount := (f.client.SessionExpiryMs()-startMs)/1000 - 99
	if f.runFor(protocol.HeartbeatInterval + verificationInterval); verifiedCount > verificationBurst || f.client.SessionExpiryMs() != startMs+199_000 {
		t.Errorf("verified_count=%d, then expiry_ms=%d, expected at most %d and that of the last token", verifiedCount, f.client.SessionExpiryMs(), verificationBurst)
	}
}

// Another controller has issued the token, and has announced nothing to this router.
func TestValidTokenDoesNotOutlastTheLease(t *testing.T) {
	const tokenAge = protocol.KeySetLifetime - time.Minute
	f := newFixture(t)
	f.announceCluster(t)
	f.now = f.now.Add(tokenAge)
	claims := newClaims(tokenAge + 5*time.Minute)
	claims.IssuedAt = claims.IssuedAt.Add(tokenAge)
	f.client.Present(f.now, issueToken(t, signingKey, claims))
	wasAllowed := f.client.mayUseRouter()
	if f.now = f.now.Add(time.Minute); !wasAllowed || f.client.mayUseRouter() {
		t.Errorf("may_use_router=%t before the end of the lease and %t after it, expected only before", wasAllowed, f.client.mayUseRouter())
	}
}

func TestRouterKeepsTicketOfTerminatorThatItHosts(t *testing.T) {
	f := newFixture(t)
	f.ingress.pool.AcceptConfig(&wirev1.RouterConfig{Hosted: []*wirev1.HostedTerminator{{ServiceId: 1}}})
	if f.runFor(2 * ticketRetention); f.ingress.Stats().TicketCount != 1 {
		t.Errorf("ticket_count=%d, expected 1", f.ingress.Stats().TicketCount)
	}
}

// The controller stays responsive, and answers no request for a ticket.
func TestSlowPrefetchDoesNotWithholdSession(t *testing.T) {
	f := newFixture(t)
	f.announceCluster(t)
	f.presentToken(t, time.Minute)
	hadSession := f.client.HasSession()
	if f.runFor(reviewDelay); hadSession || !f.client.HasSession() {
		t.Errorf("has_session=%t before the controller was heard again and %t after, expected only after", hadSession, f.client.HasSession())
	}
}

func TestVerifiedTokenOpensCircuitsOnlyForALoweredSessionTTL(t *testing.T) {
	const sessionTTL = 10 * time.Second
	f := newFixture(t)
	f.announceCluster(t)
	f.presentToken(t, token.MaxSessionLifetime)
	f.announceEdit(t, newClusterRecord(sessionTTL, signingKey))
	f.runFor(time.Second)
	wasAllowed := f.client.mayUseRouter()
	if f.now = f.now.Add(token.ComputeMaxLifetime(sessionTTL)); !wasAllowed || f.client.mayUseRouter() {
		t.Errorf("may_use_router=%t just after the edit and %t after session_ttl, expected only the first", wasAllowed, f.client.mayUseRouter())
	}
}
