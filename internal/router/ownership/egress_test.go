package ownership

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/router/route"
	"github.com/wirrin-logistics/holdfast/internal/token"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	ingressID          = 1
	egressID           = 9
	ingressIncarnation = 11
	egressIncarnation  = 99
	openWindow         = 10 * time.Second
)

var (
	startTime   = time.UnixMilli(1_000_000_000)
	primaryPath = must(route.NewPath[uint32](ingressID, 2, egressID))
	otherPath   = must(route.NewPath[uint32](ingressID, 3, egressID))
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func generateTicketKey() *token.TicketKey {
	own, peer := pki.DeriveExchangeKey(pki.GenerateKey()), pki.DeriveExchangeKey(pki.GenerateKey())
	return must(token.DeriveTicketKey(own, peer.PublicKey().Bytes(), "cluster"))
}

func buildTicket(epoch uint64, path route.Path) *wirev1.Ticket {
	return &wirev1.Ticket{
		IngressId: ingressID, IngressIncarnation: ingressIncarnation, Sequence: 1, Epoch: epoch, EgressId: egressID, EgressIncarnation: egressIncarnation,
		OpenDeadlineMs: startTime.Add(openWindow).UnixMilli(), Paths: []*wirev1.Path{{Routers: path.IDs()}},
		IdentityId: 4, ServiceId: 5, HostId: 6, Binding: 7,
	}
}

// recordingEndpoint counts what reaches a device.
type recordingEndpoint struct {
	segmentCount, incomingCount int
	closes                      []*wirev1.CloseChannel
}

func (e *recordingEndpoint) SendSegment(uint64, []byte) { e.segmentCount++ }

func (e *recordingEndpoint) SendMessage(message *wirev1.EdgeMessage) {
	if message.GetIncoming() != nil {
		e.incomingCount++
	}
	if message.GetClose() != nil {
		e.closes = append(e.closes, message.GetClose())
	}
}

// egressFixture is an Egress with one terminator, and its EgressOutput.
type egressFixture struct {
	table   *Egress
	key     *token.TicketKey
	host    recordingEndpoint
	elapsed time.Duration
	reply   Frame
}

func newEgressFixture(t *testing.T) *egressFixture {
	f := &egressFixture{key: generateTicketKey()}
	f.table = NewEgress(egressID, egressIncarnation, f)
	if err := f.table.Bind(&Device{Endpoint: &f.host}, &wirev1.Presence{ServiceId: 5, HostId: 6, Binding: 7}, 1); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *egressFixture) ClusterTime() time.Time            { return startTime.Add(f.elapsed) }
func (f *egressFixture) AnnouncePresence(*wirev1.Presence) {}

func (f *egressFixture) SendFrame(_ route.Path, frame Frame) bool {
	f.reply = frame
	return true
}

func (f *egressFixture) VerifyTicket(sealed []byte) (*wirev1.Ticket, error) {
	if !f.key.Verify(sealed) {
		return nil, errors.New("the ticket's MAC is wrong")
	}
	return token.ParseTicket(sealed)
}

func (f *egressFixture) deliverFrame(path route.Path, kind Kind, epoch ids.Epoch, version uint32, sealed []byte) {
	frame := Frame{Kind: kind, Incarnation: ingressIncarnation, Sequence: 1, Epoch: epoch, Version: version, Ticket: sealed}
	f.table.HandleFrame(clock.Instant(f.elapsed), path, frame)
}

func (f *egressFixture) advanceTime(elapsed time.Duration) {
	f.elapsed = elapsed
	f.table.Tick(clock.Instant(elapsed))
}

func (f *egressFixture) expectRefusal(t *testing.T, expectedIncomingCount int, expected apierror.Code) {
	t.Helper()
	if f.table.Len() != 0 || f.host.incomingCount != expectedIncomingCount {
		t.Fatalf("circuit_count=%d incoming_count=%d, expected 0 and %d", f.table.Len(), f.host.incomingCount, expectedIncomingCount)
	}
	if reason := decodeReason(f.reply.Payload); f.reply.Kind != KindReturnClose || apierror.Code(reason.GetCode()) != expected {
		t.Fatalf("reply kind=%d reason=%v, expected a close with %v", f.reply.Kind, reason, expected)
	}
}

func TestEgressRefusesInvalidTicketWithoutState(t *testing.T) {
	for name, change := range map[string]func(*wirev1.Ticket){
		"another ingress":             func(ticket *wirev1.Ticket) { ticket.IngressId++ },
		"another ingress incarnation": func(ticket *wirev1.Ticket) { ticket.IngressIncarnation++ },
		"another sequence":            func(ticket *wirev1.Ticket) { ticket.Sequence++ },
		"another epoch":               func(ticket *wirev1.Ticket) { ticket.Epoch++ },
		"another egress":              func(ticket *wirev1.Ticket) { ticket.EgressId++ },
		"another egress incarnation":  func(ticket *wirev1.Ticket) { ticket.EgressIncarnation++ },
		"another path":                func(ticket *wirev1.Ticket) { ticket.Paths[0].Routers = otherPath.IDs() },
		"expired":                     func(ticket *wirev1.Ticket) { ticket.OpenDeadlineMs = startTime.UnixMilli() },
		"deadline too late":           func(ticket *wirev1.Ticket) { ticket.OpenDeadlineMs = startTime.Add(maxOpenWindow).UnixMilli() + 1 },
		"reroute ticket":              func(ticket *wirev1.Ticket) { ticket.OpenDeadlineMs = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			f, ticket := newEgressFixture(t), buildTicket(1, primaryPath)
			change(ticket)
			f.deliverFrame(primaryPath, KindOpen, 1, 1, f.key.Seal(ticket))
			f.expectRefusal(t, 0, apierror.CircuitLost)
			if count := len(f.table.tombstones) + len(f.table.ingresses); count != 0 {
				t.Errorf("the refusal left entry_count=%d, expected 0", count)
			}
		})
	}
}

func TestEgressRefusesForgedTicket(t *testing.T) {
	f := newEgressFixture(t)
	sealed := f.key.Seal(buildTicket(1, primaryPath))
	forgeries := [][]byte{nil, generateTicketKey().Seal(buildTicket(1, primaryPath))}
	for index := range sealed {
		flipped := append([]byte(nil), sealed...)
		flipped[index] ^= 1
		forgeries = append(forgeries, flipped, sealed[:index])
	}
	for _, forged := range forgeries {
		// A close with a valid ticket would leave a tombstone that blocks the last open.
		f.deliverFrame(primaryPath, KindClose, 1, 1, forged)
		f.deliverFrame(primaryPath, KindOpen, 1, 1, forged)
		f.expectRefusal(t, 0, apierror.CircuitLost)
	}
	if f.deliverFrame(primaryPath, KindOpen, 1, 1, sealed); f.host.incomingCount != 1 || f.reply.Kind != KindAck {
		t.Errorf("valid ticket: incoming_count=%d reply kind=%d, expected 1 and an acknowledgment", f.host.incomingCount, f.reply.Kind)
	}
}

func TestEgressRefusesTicketForAnotherService(t *testing.T) {
	f, ticket := newEgressFixture(t), buildTicket(1, primaryPath)
	ticket.ServiceId++
	f.deliverFrame(primaryPath, KindOpen, 1, 1, f.key.Seal(ticket))
	f.expectRefusal(t, 0, apierror.Rejected)
}

func TestReplayedTicketOpensOneCircuit(t *testing.T) {
	f := newEgressFixture(t)
	sealed := f.key.Seal(buildTicket(1, primaryPath))
	f.deliverFrame(primaryPath, KindOpen, 1, 1, sealed)
	f.deliverFrame(primaryPath, KindOpen, 1, 1, sealed)
	f.deliverFrame(primaryPath, KindClose, 1, 1, nil)
	// The last value is an estimate of cluster time that steps back after the tombstone's removal.
	for _, elapsed := range []time.Duration{0, openWindow - time.Millisecond, openWindow + sweepInterval, time.Second} {
		f.advanceTime(elapsed)
		f.deliverFrame(primaryPath, KindOpen, 1, 1, sealed)
		f.expectRefusal(t, 1, apierror.CircuitLost)
	}
	if count := len(f.table.tombstones); count != 0 {
		t.Errorf("tombstone_count=%d after the deadline, expected 0", count)
	}
}

func TestEgressIgnoresFramesOffTheCurrentPath(t *testing.T) {
	f := newEgressFixture(t)
	first := f.key.Seal(buildTicket(1, primaryPath))
	f.deliverFrame(primaryPath, KindOpen, 1, 1, first)
	f.deliverFrame(otherPath, KindSwitch, 2, 2, f.key.Seal(buildTicket(2, otherPath)))
	for _, kind := range []Kind{KindData, KindClose} {
		f.deliverFrame(primaryPath, kind, 1, 9, first)
		f.deliverFrame(primaryPath, kind, 2, 2, nil)
		f.deliverFrame(otherPath, kind, 2, 3, nil)
	}
	if f.host.segmentCount != 0 || f.table.Len() != 1 {
		t.Fatalf("segment_count=%d circuit_count=%d, expected 0 and 1", f.host.segmentCount, f.table.Len())
	}
	if f.deliverFrame(otherPath, KindData, 2, 2, nil); f.host.segmentCount != 1 {
		t.Errorf("segment_count=%d on the current path, expected 1", f.host.segmentCount)
	}
}
