package ingress

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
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
	closeCode apierror.Code
}

func (f *fixture) Now() clock.Instant                               { return f.now }
func (f *fixture) LastReceived() clock.Instant                      { return f.now }
func (*fixture) DropFlow(protocol.Flow)                             {}
func (*fixture) ReportPresence(clock.Instant, *controllers.Session) {}
func (*fixture) HandleAvailability(clock.Instant)                   {}
func (*fixture) NewHeartbeat() *wirev1.Heartbeat                    { return &wirev1.Heartbeat{} }

func (f *fixture) SendMessage(_ protocol.Flow, _ protocol.Flags, message protocol.Message) {
	if toClient, _ := message.(*wirev1.EdgeMessage); toClient.GetClose() != nil {
		f.closeCode = apierror.Code(toClient.GetClose().Error.GetCode())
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
	f.client = f.ingress.Attach(f, &wirev1.Device{IdentityId: 1}, "", func(clock.Instant) *apiv1.Error { return nil })
	return f
}

func (f *fixture) runFor(duration time.Duration) {
	timers, end := &f.ingress.Timers, f.now.Add(duration)
	for ; timers.Deadline() <= end; timers.Advance(f.now) {
		f.now = max(f.now, timers.Deadline())
	}
	f.now = end
}

func (f *fixture) announceTime(t *testing.T, timeMs int64) {
	session, err := f.ingress.pool.Add(f.now, 1, nil, f)
	if err == nil {
		status := &wirev1.Status{Ready: true, Beacon: &wirev1.Beacon{TimeMs: timeMs}}
		err = f.ingress.pool.Receive(f.now, session, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Status{Status: status}})
	}
	if err != nil {
		t.Fatal(err)
	}
}

// openFlaggedCircuit does what a controller's answer to a dial does, for a service with close_on_session_expiry.
func (f *fixture) openFlaggedCircuit(sessionExpiryMs int64) {
	listed := &wirev1.TicketListener{Binding: 1, Weight: 1, Egresses: []*wirev1.TicketEgress{{RouterId: 2}}}
	ticket := &wirev1.Ticket{ServiceId: 1, CloseOnSessionExpiry: true, Listeners: []*wirev1.TicketListener{listed}}
	f.ingress.tickets.getOrCreate(f.now, 1).store(f.now, &ticketAnswer{Ticket: ticket, index: 1})
	f.client.storeConfirmation(f.now, 1, &wirev1.Confirmation{SessionExpiryMs: sessionExpiryMs})
	f.client.addCircuit(f.now, f.ingress.tickets.listeners[1], 1)
}

func TestSessionExpiryClosesEveryFlaggedCircuit(t *testing.T) {
	const startMs, expiryMs = 1_800_000_000_000, 1_800_000_001_000
	for name, arrange := range map[string]func(*testing.T, *fixture){
		"the dial is answered after the expiry": func(t *testing.T, f *fixture) {
			f.announceTime(t, startMs)
			f.client.storeConfirmation(f.now, 1, &wirev1.Confirmation{SessionExpiryMs: expiryMs})
			f.runFor(1100 * time.Millisecond)
			f.openFlaggedCircuit(expiryMs)
		},
		"the dial is answered before the first beacon": func(t *testing.T, f *fixture) {
			f.openFlaggedCircuit(expiryMs)
			f.announceTime(t, startMs)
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
	const startMs = 1_800_000_000_000
	for _, lifetime := range []time.Duration{1100 * time.Millisecond, 1500 * time.Millisecond, 1900 * time.Millisecond} {
		f := newFixture(t)
		f.announceTime(t, startMs)
		f.openFlaggedCircuit(f.ingress.pool.ClusterTimeMs() + lifetime.Milliseconds())
		f.runFor(lifetime - 20*time.Millisecond)
		countBefore := f.ingress.Stats().CircuitCount
		if f.runFor(40 * time.Millisecond); countBefore != 1 || f.ingress.Stats().CircuitCount != 0 {
			t.Errorf("lifetime=%s: circuit_count=%d before the expiry and %d after it, expected 1 and 0", lifetime, countBefore, f.ingress.Stats().CircuitCount)
		}
	}
}

// answerCheck judges the client's session at index, and returns the token that the ingress sent.
func (f *fixture) answerCheck(index uint64, verdict *wirev1.SessionVerdict) string {
	clients := []*Client{f.client}
	request, reply := newConfirmRequest(clients), &wirev1.ConfirmReply{Index: index, Sessions: []*wirev1.SessionVerdict{verdict}}
	handleConfirmReply(f.now, clients, request, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Confirm{Confirm: reply}})
	return request.GetConfirm().Sessions[0].Token
}

func (f *fixture) HandleChanges(now clock.Instant, changes *wirev1.Changes) {
	f.ingress.HandleChanges(now, changes)
}

func (*fixture) Close() {}

func TestSessionEndsWithItsCurrentToken(t *testing.T) {
	const startMs = 1_800_000_000_000
	presentToken := func(f *fixture, sessionToken string, lifetimeMs int64) {
		f.client.Present(f.now, sessionToken)
		f.answerCheck(1, &wirev1.SessionVerdict{Confirmation: &wirev1.Confirmation{SessionExpiryMs: startMs + lifetimeMs, ExpiryMs: startMs + 600_000}})
	}
	// A client cannot foresee the removal of a key, and so may resume after a new login.
	expectedCodes := map[string]apierror.Code{"a shorter token follows": apierror.Unauthenticated, "its signing key is removed": apierror.CircuitLost}
	for name, endSession := range map[string]func(*testing.T, *fixture){
		"a shorter token follows": func(_ *testing.T, f *fixture) { presentToken(f, "second", 10_000) },
		"its signing key is removed": func(t *testing.T, f *fixture) {
			informed, _ := f.ingress.pool.Add(f.now, 2, nil, f)
			status := &wirev1.Status{Ready: true, Index: 2, Changes: &wirev1.Changes{RevocationIndex: 2, Everything: true}}
			err := f.ingress.pool.Receive(f.now, informed, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Status{Status: status}})
			if sent := f.answerCheck(2, &wirev1.SessionVerdict{Error: &apiv1.Error{Code: apiv1.ErrorCode_ERROR_CODE_UNKNOWN_KEY}}); sent != "first" || err != nil {
				t.Errorf("the recheck has token=%q and error = %v, expected the first", sent, err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.announceTime(t, startMs)
			presentToken(f, "first", 600_000)
			f.openFlaggedCircuit(0)
			endSession(t, f)
			if f.runFor(12 * time.Second); f.client.HasSession() || f.ingress.Stats().CircuitCount != 0 {
				t.Errorf("has_session=%t circuit_count=%d, expected neither", f.client.HasSession(), f.ingress.Stats().CircuitCount)
			}
			if f.closeCode != expectedCodes[name] {
				t.Errorf("the circuit closed with code=%v, expected %v", f.closeCode, expectedCodes[name])
			}
		})
	}
}
