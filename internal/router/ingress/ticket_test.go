package ingress

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/discovery"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// ticketSource is a controller whose replies about service 1 a test orders.
type ticketSource struct {
	*fixture
	t       *testing.T
	session *controllers.Session
	// requests holds the unanswered dials and ticket requests, oldest first.
	requests []*wirev1.RouterMessage
}

func newTicketSource(t *testing.T) *ticketSource {
	s := &ticketSource{fixture: newFixture(t), t: t}
	var err error
	if s.session, err = s.ingress.pool.Add(s.now, 1, nil, s); err != nil {
		t.Fatal(err)
	}
	status := &wirev1.Status{Ready: true, Index: 1, Beacon: &wirev1.Beacon{TimeMs: 1_800_000_000_000}}
	s.deliver(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Status{Status: status}})
	return s
}

func (s *ticketSource) SendMessage(_ protocol.Flow, _ protocol.Flags, message protocol.Message) {
	if request := message.(*wirev1.RouterMessage); request.GetDial() != nil || request.GetTickets() != nil {
		s.requests = append(s.requests, request)
	} else if request.GetReadIndex() != nil {
		read := &wirev1.ControllerMessage_ReadIndex{ReadIndex: &wirev1.ReadIndexReply{Index: 1, IsConfirmed: true}}
		reply := &wirev1.ControllerMessage{RequestId: request.RequestId, Body: read}
		s.ingress.Timers.Schedule(&clock.Timer{Fire: func(now clock.Instant) { _ = s.ingress.pool.Receive(now, s.session, reply) }}, s.now)
	}
}

func (s *ticketSource) deliver(message *wirev1.ControllerMessage) {
	if err := s.ingress.pool.Receive(s.now, s.session, message); err != nil {
		s.t.Fatal(err)
	}
	s.runFor(time.Millisecond)
}

// newRecord returns a record of the listener with binding at router 2, from a controller that hears it.
func newRecord(binding, version uint64) *discovery.Record {
	return &discovery.Record{Binding: binding, EgressId: 2, Incarnation: 1, Version: version, HostId: uint32(binding), Liveness: discovery.Live}
}

func newWithdrawal(binding, version uint64) *discovery.Record {
	return &discovery.Record{Binding: binding, EgressId: 2, Incarnation: 1, Version: version, IsWithdrawn: true}
}

func (s *ticketSource) announceRecords(records ...*discovery.Record) {
	s.ingress.HandleChanges(s.now, &wirev1.Changes{Presence: []*wirev1.ServiceChange{{ServiceId: 1, Records: records}}})
	s.runFor(time.Millisecond)
}

func (s *ticketSource) resolveService() {
	s.client.Resolve(s.now, &wirev1.Resolve{Service: "alpha", SkipCache: true}, func(*wirev1.Offer, *apiv1.Error) {})
	s.runFor(time.Millisecond)
}

// answerRequest answers requests[index] with a ticket that lists records.
func (s *ticketSource) answerRequest(index int, records ...*discovery.Record) {
	request := s.requests[index]
	s.requests = append(s.requests[:index], s.requests[index+1:]...)
	ticket := &wirev1.Ticket{ServiceId: 1, ServiceName: "alpha", ExpiryMs: 1_800_001_000_000}
	for _, record := range records {
		egress := &wirev1.TicketEgress{RouterId: record.EgressId, Record: record}
		ticket.Listeners = append(ticket.Listeners, &wirev1.TicketListener{HostId: record.HostId, Binding: record.Binding, Egresses: []*wirev1.TicketEgress{egress}})
	}
	reply := &wirev1.ControllerMessage{RequestId: request.RequestId}
	reply.Body = &wirev1.ControllerMessage_Tickets{Tickets: &wirev1.TicketReply{Index: 1, Tickets: []*wirev1.Ticket{ticket}}}
	if request.GetDial() != nil {
		reply.Body = &wirev1.ControllerMessage_Dial{Dial: &wirev1.DialReply{Index: 1, Ticket: ticket}}
	}
	s.deliver(reply)
}

// listOnline returns the bindings of the ticket's listeners that are not offline.
func (s *ticketSource) listOnline() (bindings []ids.Binding) {
	for _, listed := range s.ingress.tickets.byID.Get(ticketKey{id: 1}).listeners {
		if !listed.isOffline() {
			bindings = append(bindings, listed.binding)
		}
	}
	return bindings
}

// Listener 2 replaces listener 1, and each reply of the test lists only one of them.
func TestLateReplyLeavesNoOutdatedTicket(t *testing.T) {
	replaced, successor := newRecord(1, 1), newRecord(2, 3)
	prefetch := func(s *ticketSource) {
		s.ingress.tickets.retain(s.now, []uint32{1}, true)
		s.runFor(time.Millisecond)
	}
	for name, arrange := range map[string]func(*ticketSource){
		"the subscription repeats an announcement that has passed the first dial's reply": func(s *ticketSource) {
			s.resolveService()
			s.announceRecords(newWithdrawal(1, 2), successor)
			s.answerRequest(0, replaced)
			s.announceRecords(newWithdrawal(1, 2), successor)
		},
		"an announcement passes the prefetch's reply": func(s *ticketSource) {
			prefetch(s)
			s.announceRecords(newWithdrawal(1, 2), successor)
			s.answerRequest(0, replaced)
		},
		"an announcement and a dial's reply pass the prefetch's reply": func(s *ticketSource) {
			prefetch(s)
			s.announceRecords(newWithdrawal(1, 2), successor)
			s.resolveService()
			s.answerRequest(1, successor)
			s.answerRequest(0, replaced)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTicketSource(t)
			arrange(s)
			if online := s.listOnline(); slices.Contains(online, 1) {
				t.Errorf("online=%v after an outdated ticket, expected that binding 1 stays withdrawn", online)
			}
			// One more request is needed unless a reply has listed the successor.
			if !slices.Contains(s.listOnline(), 2) {
				if len(s.requests) != 1 {
					t.Fatalf("request_count=%d after an outdated ticket, expected 1", len(s.requests))
				}
				s.answerRequest(0, successor)
			}
			if online := s.listOnline(); !slices.Equal(online, []ids.Binding{2}) || len(s.requests) != 0 {
				t.Errorf("online=%v request_count=%d, expected binding 2 and no request", online, len(s.requests))
			}
		})
	}
}

// Each controller answers a new subscription with its recent changes, and a status passes the reply.
func TestAnnouncementDuringPrefetchCausesNoSecondRequest(t *testing.T) {
	s := newTicketSource(t)
	s.ingress.tickets.retain(s.now, []uint32{1}, true)
	s.runFor(time.Millisecond)
	s.announceRecords(newRecord(1, 1))
	s.answerRequest(0, newRecord(1, 1))
	s.ingress.tickets.sweep(s.now)
	if s.runFor(protocol.HeartbeatInterval); len(s.requests) != 0 || len(s.listOnline()) != 1 {
		t.Errorf("request_count=%d online=%v, expected no request and binding 1", len(s.requests), s.listOnline())
	}
}

func TestLateReplyDoesNotUndoAnnouncedLossOfEgress(t *testing.T) {
	s := newTicketSource(t)
	s.resolveService()
	s.answerRequest(0, newRecord(1, 1))
	s.resolveService()
	lost := newRecord(1, 1)
	lost.IsUnheard, lost.Liveness = true, discovery.Lost
	s.announceRecords(lost)
	if s.answerRequest(0, newRecord(1, 1)); len(s.listOnline()) != 0 || len(s.requests) != 0 {
		t.Errorf("online=%v request_count=%d, expected neither", s.listOnline(), len(s.requests))
	}
}

func TestPrefetchIsRepeatedAfterControllerLackedTheService(t *testing.T) {
	s := newTicketSource(t)
	s.ingress.tickets.retain(s.now, []uint32{1}, true)
	s.runFor(time.Millisecond)
	s.deliver(&wirev1.ControllerMessage{RequestId: s.requests[0].RequestId, Body: &wirev1.ControllerMessage_Tickets{Tickets: &wirev1.TicketReply{Index: 1}}})
	s.ingress.tickets.sweep(s.now)
	if s.runFor(time.Millisecond); len(s.requests) != 2 {
		t.Errorf("request_count=%d, expected 2", len(s.requests))
	}
}

func TestTicketLastsAsLongAsItsSessions(t *testing.T) {
	f := newFixture(t)
	f.announceCluster(t)
	for range 3 {
		claims := newClaims(time.Minute)
		claims.IssuedAt = time.UnixMilli(f.ingress.pool.ClusterTimeMs())
		claims.ExpiresAt = claims.IssuedAt.Add(time.Minute)
		f.client.Present(f.now, issueToken(t, signingKey, claims))
		if f.runFor(ticketRetention - time.Second); f.ingress.Stats().TicketCount != 1 {
			t.Fatalf("ticket_count=%d within ticketRetention of a token, expected 1", f.ingress.Stats().TicketCount)
		}
	}
	if f.runFor(time.Second + sweepInterval); f.ingress.Stats().TicketCount != 0 {
		t.Errorf("ticket_count=%d after ticketRetention, expected 0", f.ingress.Stats().TicketCount)
	}
}

// A scan of the tickets would panic at the nil entry.
func TestUnrelatedNewsScansNoTicket(t *testing.T) {
	f := newFixture(t)
	for index := range uint64(2) {
		f.ingress.pool.AcceptConfig(&wirev1.RouterConfig{Index: index, Controllers: []*wirev1.ControllerInfo{{Id: 1}}})
		f.ingress.HandleConfig(f.now)
		f.ingress.tickets.byID.Set(ticketKey{id: 1}, nil)
	}
	f.ingress.HandleChanges(f.now, &wirev1.Changes{RevocationIndex: 2, Identities: []uint32{7}})
}

func TestChangeOfHostRechecksItsTicket(t *testing.T) {
	s := newTicketSource(t)
	ticket := &wirev1.Ticket{ServiceId: 1}
	for binding := range uint64(2) {
		ticket.Listeners = append(ticket.Listeners, &wirev1.TicketListener{HostId: 7, Binding: binding + 1, Egresses: []*wirev1.TicketEgress{{RouterId: 2}}})
	}
	cached := s.ingress.tickets.getOrCreate(s.now, ticketKey{id: 1})
	cached.store(s.now, &ticketAnswer{Ticket: ticket, index: 1})
	cached.removeListeners(s.now, func(held *listener) bool { return held.binding == 1 })
	s.ingress.HandleChanges(s.now, &wirev1.Changes{RevocationIndex: 2, Identities: []uint32{7}})
	if s.runFor(time.Millisecond); len(s.requests) != 1 {
		t.Errorf("request_count=%d, expected 1", len(s.requests))
	}
}

func TestListenerFollowsNewestServiceID(t *testing.T) {
	f := newFixture(t)
	tickets := f.ingress.tickets
	storeTicket := func(id ids.Service, index uint64) *service {
		listed := &wirev1.TicketListener{HostId: 7, Binding: 1, Weight: 1, Egresses: []*wirev1.TicketEgress{{RouterId: 2}}}
		cached := tickets.getOrCreate(f.now, ticketKey{id: id})
		cached.store(f.now, &ticketAnswer{Ticket: &wirev1.Ticket{ServiceName: "alpha", ExpiryMs: 1000, Listeners: []*wirev1.TicketListener{listed}}, index: index})
		return cached
	}
	previous := storeTicket(1, 1)
	f.client.addCircuit(f.now, tickets.listeners[1], 1, 0)
	successor := storeTicket(2, 3)
	if f.closeCode != apierror.CircuitLost || previous.circuitCount != 0 || successor.circuitCount != 0 {
		t.Errorf("close_code=%v circuit_counts=%d,%d, expected CIRCUIT_LOST and no circuit", f.closeCode, previous.circuitCount, successor.circuitCount)
	}
	// A controller that is behind still has the previous ID.
	storeTicket(1, 2)
	if len(previous.listeners) != 0 || len(successor.listeners) != 1 || tickets.listeners[1].service != successor {
		t.Errorf("listener_counts=%d,%d, expected 0,1", len(previous.listeners), len(successor.listeners))
	}
	if id := tickets.byName[ticketName{service: "alpha"}].id; id != successor.id {
		t.Errorf("service_id=%d for the name, expected %d", id, successor.id)
	}
}

func TestServiceInheritsNoStatementWithItsID(t *testing.T) {
	f := newFixture(t)
	cached := f.ingress.tickets.getOrCreate(f.now, ticketKey{id: 1})
	cached.store(f.now, &ticketAnswer{Ticket: &wirev1.Ticket{ServiceName: "alpha"}, index: 1})
	cached.statement = serviceStatement{encoded: []byte("alpha"), index: 1, requestID: 1}
	cached.store(f.now, &ticketAnswer{Ticket: &wirev1.Ticket{ServiceName: "beta"}, index: 2})
	if cached.statement.encoded != nil {
		t.Errorf("statement=%q, expected none", cached.statement.encoded)
	}
}
