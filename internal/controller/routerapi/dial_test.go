package routerapi

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func (r *testRouter) fetchTickets(serviceIDs ...uint32) *wirev1.TicketReply {
	return must(r.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Tickets{Tickets: &wirev1.TicketRequest{ServiceIds: serviceIDs}}})).GetTickets()
}

func (r *testRouter) confirm(check *wirev1.SessionCheck) (*wirev1.Confirmation, error) {
	request := &wirev1.ConfirmRequest{Sessions: []*wirev1.SessionCheck{check}}
	verdict := must(r.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Confirm{Confirm: request}})).GetConfirm().Sessions[0]
	return verdict.Confirmation, apierror.FromProto(verdict.Error)
}

func TestDialAndPrefetchGiveTheSameTicket(t *testing.T) {
	f := newFixture(t)
	ingress, _ := f.connectNetwork()
	f.setLease(4*time.Minute, 0)
	reply := must(ingress.sendDial(ingress.newDialRequest(deviceID, "wms")))
	ticket, presence := reply.Ticket, f.newPresence("a")
	prefetched := ingress.fetchTickets(serviceID, 99, hostedServiceID)
	if len(prefetched.Tickets) != 2 || !prefetched.Tickets[0].EqualVT(ticket) || len(prefetched.Routes) != 1 || !prefetched.Routes[0].EqualVT(reply.Routes[0]) {
		t.Fatalf("prefetched = %v, dialed = %v", prefetched, reply)
	}
	if routes := reply.Routes[0].Routes; len(routes) != 2 || routes[0].Routers[1] == routes[1].Routers[1] || reply.Grant != nil {
		t.Errorf("reply = %v, expected two disjoint routes and no grant", reply)
	}
	listener := ticket.Listeners[0]
	statement := must(token.VerifyListenerStatement(must(token.ParseSigned(listener.Statement)), f.controller.ClusterID, f.resolveKey))
	if statement.HostId != hostID || statement.Binding != presence.Binding || string(statement.HandshakeKey) != string(presence.HandshakeKey) {
		t.Errorf("statement = %v, expected the listener %v", statement, presence)
	}
	key, pass := must(token.DerivePassKey(f.routerKeys[egressID].ExchangeKey(), f.controller.ExchangeKey().PublicKey().Bytes(), f.controller.ClusterID)), listener.Egresses[0].Pass
	if !key.Verify(pass, ingressID, serviceID, ids.Binding(presence.Binding)) {
		t.Error("the egress refuses the pass")
	}
	_, passExpiry, _ := token.ParsePass(pass)
	for _, expiryMs := range []int64{ticket.ExpiryMs, statement.ExpiryMs, passExpiry.UnixMilli(), reply.Confirmation.ExpiryMs} {
		if life := time.UnixMilli(expiryMs).Sub(testTime); life > 16*time.Minute || life < 15*time.Minute {
			t.Errorf("life = %s at a lease age of 4m, expected just under 16m", life)
		}
	}
	if hosted := prefetched.Tickets[1]; !hosted.CloseOnSessionExpiry || hosted.Listeners[0].TerminatorId != 1 || hosted.Listeners[0].HostId != 0 {
		t.Errorf("ticket = %v, expected the router's terminator", hosted)
	}
}

func TestDialRefusals(t *testing.T) {
	f := newFixture(t)
	ingress, _ := f.connectNetwork()
	other := ingress.newDialRequest(otherID, "wms")
	reissue := func(dial *wirev1.DialRequest, keyID uint32, lifetime time.Duration) {
		session := must(token.ParseSession(dial.Token))
		session.ExpiresAt = testTime.Add(lifetime)
		dial.Token = must(token.IssueSession(token.SigningKey{ID: session.KeyID, Private: f.controller.SigningKey(keyID)}, session))
	}
	for name, testCase := range map[string]struct {
		alter    func(*wirev1.DialRequest)
		expected error
	}{
		"uncached token":   {func(d *wirev1.DialRequest) { reissue(d, 1, time.Minute) }, nil},
		"forged token":     {func(d *wirev1.DialRequest) { reissue(d, 2, time.Minute) }, apierror.Unauthenticated},
		"expired token":    {func(d *wirev1.DialRequest) { reissue(d, 1, 0) }, apierror.Unauthenticated},
		"distant expiry":   {func(d *wirev1.DialRequest) { reissue(d, 1, 601*time.Second) }, apierror.Unauthenticated},
		"token of another": {func(d *wirev1.DialRequest) { d.Token = other.Token }, apierror.Unauthenticated},
		"no device":        {func(d *wirev1.DialRequest) { d.Device = nil }, apierror.Unauthenticated},
		"no dial policy":   {func(d *wirev1.DialRequest) { d.Device, d.Token = other.Device, other.Token }, apierror.PermissionDenied},
		"unknown service":  {func(d *wirev1.DialRequest) { d.Service = "absent" }, apierror.PermissionDenied},
		"no service":       {func(d *wirev1.DialRequest) { d.Service = "" }, apierror.PermissionDenied},
		"service by ID":    {func(d *wirev1.DialRequest) { d.Service, d.ServiceId = "", serviceID }, nil},
	} {
		dial := ingress.newDialRequest(deviceID, "wms")
		testCase.alter(dial)
		_, err := ingress.sendDial(dial)
		f.expectError(name, err, testCase.expected)
	}
	cached := ingress.newDialRequest(deviceID, "wms")
	f.setLease(0, token.MaxSessionLifetime)
	_, err := ingress.sendDial(cached)
	f.expectError("cached token after its expiry", err, apierror.Unauthenticated)
}

func TestServiceOutsideTheTokenGetsAGrant(t *testing.T) {
	f := newFixture(t)
	ingress, _ := f.connectNetwork()
	dial := ingress.newDialRequest(otherID, "wms")
	f.apply(store.Put(&apiv1.Identity{Name: "other", Attributes: []string{"device"}}))
	reply := must(ingress.sendDial(dial))
	grant := must(token.VerifyGrantStatement(must(token.ParseSigned(reply.Grant)), f.controller.ClusterID, f.resolveKey))
	if grant.IdentityId != otherID || grant.ServiceId != serviceID || grant.ExpiryMs != reply.Confirmation.SessionExpiryMs || len(reply.Confirmation.ServiceIds) != 2 {
		t.Errorf("grant = %v, confirmation = %v", grant, reply.Confirmation)
	}
}

func TestForgedListenerIsNeitherBoundNorOffered(t *testing.T) {
	f := newFixture(t)
	ingress, egress := f.connectNetwork()
	for name, alter := range map[string]func(*wirev1.Presence){
		"another handshake key": func(p *wirev1.Presence) { p.HandshakeKey = []byte("the router's own") },
		"another binding":       func(p *wirev1.Presence) { p.Binding++ },
		"another proof":         func(p *wirev1.Presence) { p.Proof = f.newPresence("a").Proof },
	} {
		forged := f.newPresence(name)
		alter(forged)
		_, err := egress.sendBind(&wirev1.BindRequest{Device: f.describeDevice(hostID), Service: "wms", Binding: forged.Binding, HandshakeKey: forged.HandshakeKey, Proof: forged.Proof})
		f.expectError(name, err, apierror.InvalidArgument)
		egress.announce(forged)
	}
	ingress.announce(f.newHostedPresence())
	for _, ticket := range ingress.fetchTickets(serviceID, hostedServiceID).Tickets {
		if len(ticket.Listeners) != 1 || len(ticket.Listeners[0].Egresses) != 1 {
			t.Errorf("ticket = %v, expected only the genuine listener", ticket)
		}
	}
}

func TestMissingPresenceAfterAStartIsRetryable(t *testing.T) {
	f := newFixture(t)
	ingress := f.connectRouter(ingressID)
	_, err := ingress.sendDial(ingress.newDialRequest(deviceID, "wms"))
	// On a busy machine the warm-up may end first.
	if f.gateway.network.IsWarmingUp() {
		f.expectError("dial before the egress has connected", err, apierror.NotReady)
	}
	ingress.receive(func(message *wirev1.ControllerMessage) bool {
		return message.GetStatus() != nil && !message.GetStatus().IsWarmingUp
	})
	_, err = ingress.sendDial(ingress.newDialRequest(deviceID, "wms"))
	f.expectError("dial after the warm-up", err, apierror.NoTerminator)
}

func TestControllerThatIsBehindAllowsButNeverDenies(t *testing.T) {
	for name, raiseFloor := range map[string]func(*fixture, *wirev1.DialRequest){
		"min_index":    func(_ *fixture, dial *wirev1.DialRequest) { dial.MinIndex = 2 },
		"commit index": func(f *fixture, _ *wirev1.DialRequest) { f.commitIndex.Store(2) },
		"index of the token": func(f *fixture, dial *wirev1.DialRequest) {
			session := must(token.ParseSession(dial.Token))
			session.Index = 2
			dial.Token = must(token.IssueSession(token.SigningKey{ID: session.KeyID, Private: f.controller.SigningKey(1)}, session))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			ingress, egress := f.connectNetwork()
			allowed, denied := ingress.newDialRequest(deviceID, "wms"), ingress.newDialRequest(otherID, "wms")
			raiseFloor(f, allowed)
			raiseFloor(f, denied)
			must(ingress.sendDial(allowed))
			_, err := ingress.sendDial(denied)
			f.expectError("dial", err, apierror.StaleReplica)
			check := &wirev1.SessionCheck{Device: denied.Device, Token: denied.Token, MinIndex: denied.MinIndex}
			_, err = egress.confirm(check)
			f.expectError("confirmation", err, apierror.StaleReplica)
			f.apply(store.Put(&apiv1.Identity{Name: "other", Attributes: []string{"device"}}))
			must(ingress.sendDial(denied))
			_, err = egress.confirm(check)
			f.expectError("confirmation after catching up", err, apierror.PermissionDenied)
		})
	}
}

func TestFloodSpendsOnlyItsOwnBudget(t *testing.T) {
	for kind := loginBudget; kind < replyByteBudget; kind++ {
		var source budgets
		limit, now := budgetLimits[kind], clock.Instant(time.Hour)
		admitAll := func() (count int) {
			for ; source.admit(deviceID, kind, now) == nil; count++ {
				// Other identities force purges.
				_ = source.admit(uint32(100+count), kind, now)
			}
			return count
		}
		if count := admitAll(); count != limit.burst || source.admit(otherID, kind, now) != nil {
			t.Errorf("%s: count=%d, expected %d and no effect on another identity", limit.unit, count, limit.burst)
		}
		now = now.Add(time.Second)
		if count := admitAll(); count != limit.perSecond {
			t.Errorf("%s: count=%d after a second, expected %d", limit.unit, count, limit.perSecond)
		}
		for range 5 {
			source.chargeReply(otherID, maxFrameSize, now)
		}
		if err := source.admit(otherID, kind, now); !errors.Is(err, apierror.Overloaded) {
			t.Errorf("%s: after large replies, error = %v", limit.unit, err)
		}
	}
}

func TestLargeLookupsLeaveTheConnectionOpen(t *testing.T) {
	const lookupCount = 300
	f := newFixture(t)
	transaction := store.Put()
	for i := range 5000 {
		transaction.Puts = append(transaction.Puts, store.NewObject(&apiv1.Service{Name: fmt.Sprintf("%060d", i)}))
	}
	f.apply(transaction)
	ingress, _ := f.connectNetwork()
	dial, other := ingress.newDialRequest(deviceID, "wms"), ingress.newDialRequest(otherID, "wms")
	for id := range uint64(lookupCount) {
		ingress.send(&wirev1.RouterMessage{RequestId: 1000 + id, Body: &wirev1.RouterMessage_Lookup{Lookup: &wirev1.LookupRequest{Device: dial.Device, Token: dial.Token}}})
	}
	var codes []apierror.Code
	for range lookupCount {
		reply := ingress.receive(func(message *wirev1.ControllerMessage) bool { return message.RequestId >= 1000 })
		if reply == nil {
			t.Fatal("the connection ended")
		}
		codes = append(codes, apierror.CodeOf(apierror.FromProto(reply.GetError())))
	}
	if !slices.Contains(codes, 0) || slices.ContainsFunc(codes, func(code apierror.Code) bool { return code != 0 && code != apierror.Overloaded }) {
		t.Errorf("codes = %v, expected views and OVERLOADED", codes)
	}
	must(ingress.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Lookup{Lookup: &wirev1.LookupRequest{Device: other.Device, Token: other.Token}}}))
}

func TestConfirmationsWithAttributeStatementsFitOneFrame(t *testing.T) {
	const sessionCount, serviceCount, attributeCount = 256, 2048, 63
	f := newFixture(t)
	var services []*apiv1.Object
	for index := range serviceCount {
		services = append(services, store.Put(&apiv1.Service{Name: fmt.Sprint("service-", index)}).Puts...)
	}
	f.apply(&apiv1.Transaction{Puts: services})
	attributes := []string{"device"}
	for index := range attributeCount {
		attributes = append(attributes, fmt.Sprintf("a%0127d", index))
	}
	for _, held := range [][]string{attributes, attributes[:attributeCount]} {
		f.apply(store.Put(&apiv1.Identity{Name: "device", Attributes: held, PublicKey: getPublicKey(f.keys[deviceID])}))
	}
	request := &wirev1.ConfirmRequest{Sessions: slices.Repeat([]*wirev1.SessionCheck{{Device: f.describeDevice(deviceID)}}, sessionCount)}
	reply, err := f.connectRouter(ingressID).call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Confirm{Confirm: request}})
	if err != nil {
		t.Fatal(err)
	}
	for index, verdict := range reply.GetConfirm().Sessions {
		if confirmation := verdict.Confirmation; confirmation.GetAttributeStatement() == nil || confirmation.IsComplete != (len(confirmation.ServiceIds) == serviceCount+2) {
			t.Fatalf("session=%d error=%v: expected a statement, and is_complete only with every service", index, verdict.Error)
		}
	}
}
