package routerapi

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestLoginRefusals(t *testing.T) {
	f := newFixture(t)
	ingress, egress := f.connectNetwork()
	must(ingress.sendLogin(ingress.newLoginRequest(deviceID)))
	resign := func(request *wirev1.LoginRequest) {
		request.Signature = token.SignLogin(f.keys[deviceID], f.controller.ClusterID, ingressID, request.Beacon)
	}
	for name, testCase := range map[string]struct {
		alter    func(*wirev1.LoginRequest)
		expected apierror.Code
	}{
		"no device":           {func(r *wirev1.LoginRequest) { r.Device = nil }, apierror.Unauthenticated},
		"no beacon":           {func(r *wirev1.LoginRequest) { r.Beacon = nil }, apierror.Unauthenticated},
		"unknown identity":    {func(r *wirev1.LoginRequest) { r.Device.IdentityId = 99 }, apierror.Unauthenticated},
		"key of another":      {func(r *wirev1.LoginRequest) { r.Device.IdentityId = otherID }, apierror.Unauthenticated},
		"proof of another":    {func(r *wirev1.LoginRequest) { r.Device = f.describeDevice(otherID) }, apierror.Unauthenticated},
		"expired certificate": {func(r *wirev1.LoginRequest) { r.Device.CertificateExpiryMs = testTime.UnixMilli() - 1 }, apierror.Unauthenticated},
		"proof for a router":  {func(r *wirev1.LoginRequest) { r.Signature = egress.newLoginRequest(deviceID).Signature }, apierror.Unauthenticated},
		"forged beacon":       {func(r *wirev1.LoginRequest) { r.Beacon.TimeMs++; resign(r) }, apierror.Unauthenticated},
		"unknown beacon key":  {func(r *wirev1.LoginRequest) { r.Beacon.KeyId = 9; resign(r) }, apierror.UnknownKey},
	} {
		request := ingress.newLoginRequest(deviceID)
		testCase.alter(request)
		_, err := ingress.sendLogin(request)
		f.expectError(name, err, testCase.expected)
	}
	_, err := egress.sendLogin(egress.newLoginRequest(deviceID))
	f.expectError("forbidden router", err, apierror.PermissionDenied)

	replayed := ingress.newLoginRequest(deviceID)
	f.setLease(0, 2*time.Minute+time.Second)
	_, err = ingress.sendLogin(replayed)
	f.expectError("replayed proof", err, apierror.Unauthenticated)

	f.waitUntil("the login and the router denial are audited", func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return slices.Contains(f.events, AuditEvent{Kind: AuditLogin, Operation: "login", Identity: "device", IdentityID: deviceID, Router: "ingress", Index: 1}) &&
			slices.ContainsFunc(f.events, func(event AuditEvent) bool { return event.Kind == AuditDenial && event.Router == "egress" })
	})
}

func TestLeaseLimitsEachOperation(t *testing.T) {
	f := newFixture(t)
	ingress, egress := f.connectNetwork()
	dial := ingress.newDialRequest(deviceID, "wms")
	circuit := newRecord(1, dial, must(ingress.sendDial(dial)))
	expired := apierror.LeaseExpired
	for _, row := range []struct {
		age                       time.Duration
		login, serve, maintenance error
	}{{9 * time.Minute, nil, nil, nil}, {10 * time.Minute, expired, nil, nil}, {20 * time.Minute, expired, expired, nil}, {-1, apierror.NotReady, apierror.NotReady, apierror.NotReady}} {
		if f.setLease(row.age, 0); row.age < 0 {
			f.status.Store(&lease.Status{ClusterTime: testTime})
		}
		for name, testCase := range map[string]struct {
			router   *testRouter
			request  *wirev1.RouterMessage
			expected error
		}{
			"login":      {ingress, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Login{Login: ingress.newLoginRequest(deviceID)}}, row.login},
			"renew":      {ingress, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Renew{Renew: &wirev1.RenewRequest{}}}, row.login},
			"lookup":     {ingress, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Lookup{Lookup: &wirev1.LookupRequest{Device: dial.Device, Token: dial.Token}}}, row.serve},
			"dial":       {ingress, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Dial{Dial: dial}}, row.serve},
			"bind":       {egress, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Bind{Bind: egress.newBindRequest()}}, row.maintenance},
			"tickets":    {ingress, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Tickets{Tickets: &wirev1.TicketRequest{ServiceIds: []uint32{serviceID}}}}, row.serve},
			"confirm":    {ingress, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Confirm{Confirm: &wirev1.ConfirmRequest{}}}, row.serve},
			"keys":       {ingress, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Keys{Keys: &wirev1.KeysRequest{}}}, row.maintenance},
			"routes":     {ingress, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Routes{Routes: &wirev1.RouteRequest{}}}, row.maintenance},
			"path":       {egress, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Path{Path: &wirev1.PathRequest{IngressId: ingressID}}}, row.maintenance},
			"revalidate": {egress, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Revalidate{Revalidate: &wirev1.RevalidateRequest{}}}, row.maintenance},
			"report":     {ingress, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Circuits{Circuits: &wirev1.CircuitReport{Circuits: []*wirev1.CircuitRecord{circuit}}}}, row.maintenance},
		} {
			_, err := testCase.router.call(testCase.request)
			f.expectError(name+" at age "+row.age.String(), err, testCase.expected)
		}
	}
}

func TestLookupIsMonotonic(t *testing.T) {
	f := newFixture(t)
	ingress, _ := f.connectNetwork()
	dial := ingress.newDialRequest(deviceID, "wms")
	sendLookup := func(minIndex uint64, digest []byte) (*wirev1.LookupReply, error) {
		reply, err := ingress.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Lookup{
			Lookup: &wirev1.LookupRequest{Device: dial.Device, Token: dial.Token, MinIndex: minIndex, Digest: digest},
		}})
		return reply.GetLookup(), err
	}
	first, view := must(sendLookup(1, nil)), &wirev1.ServiceView{}
	if err := view.UnmarshalVT(first.View); err != nil || len(view.Services) != 2 || first.Index != 1 {
		t.Fatalf("view = %v, index = %d, error = %v", view, first.Index, err)
	}
	if unchanged := must(sendLookup(0, first.Digest)); len(unchanged.View) != 0 {
		t.Error("an unchanged view was sent again")
	}
	_, err := sendLookup(2, nil)
	f.expectError("min_index ahead", err, apierror.StaleReplica)
	f.apply(newDeletion(apiv1.Kind_KIND_SERVICE, "legacy"))
	if changed := must(sendLookup(2, first.Digest)); changed.Index != 2 || len(changed.View) == 0 {
		t.Errorf("reply = %v, expected a new view at index 2", changed)
	}
	dial.Token = ""
	_, err = sendLookup(0, nil)
	f.expectError("no token", err, apierror.Unauthenticated)
}

func TestSigningKeyRotation(t *testing.T) {
	f := newFixture(t)
	ingress, _ := f.connectNetwork()
	setKeys := func(keyIDs ...uint32) {
		f.apply(&apiv1.Transaction{Updates: []*apiv1.Update{{Body: &apiv1.Update_SetSigningKeys{
			SetSigningKeys: &apiv1.SetSigningKeys{Controller: "c1", Keys: f.listSigningKeys(keyIDs...)},
		}}}})
	}
	old := ingress.newDialRequest(deviceID, "wms")
	setKeys(1, 2)
	rotated := ingress.newDialRequest(deviceID, "wms")
	if key := must(token.ParseSession(rotated.Token)).KeyID.Key; key != 2 {
		t.Errorf("key = %d, expected 2", key)
	}
	must(ingress.sendDial(old))
	setKeys(2)
	must(ingress.sendDial(rotated))
	_, err := ingress.sendDial(old)
	f.expectError("cached token of a retired key", err, apierror.UnknownKey)
}

func TestHTTPSEntryPoints(t *testing.T) {
	f := newFixture(t)
	peer := pki.Peer{Role: pki.RoleIdentity, ID: deviceID, PublicKey: getPublicKey(f.keys[deviceID]), NotAfter: testTime.Add(time.Hour)}
	reply := must(f.gateway.Login(t.Context(), peer, ""))
	session := must(token.ParseSession(reply.Token))
	if session.IdentityName != "device" || session.ExpiresAt.After(testTime.Add(token.MaxSessionLifetime)) || !reply.RenewCertificate {
		t.Errorf("session = %+v, reply = %v", session, reply)
	}
	if len(must(f.gateway.Lookup(t.Context(), peer, 1)).View) == 0 {
		t.Error("the view is empty")
	}
	leaf := must(x509.ParseCertificate(must(f.gateway.Renew(t.Context(), peer, "")).Chain[0]))
	if !bytes.Contains(leaf.RawSubjectPublicKeyInfo, peer.PublicKey) || !leaf.NotAfter.After(peer.NotAfter) {
		t.Errorf("the renewed certificate has another key or expires at %s", leaf.NotAfter)
	}

	router := peer
	router.Role = pki.RoleRouter
	_, err := f.gateway.Login(t.Context(), router, "")
	f.expectError("login with a router certificate", err, apierror.Unauthenticated)
	_, err = f.gateway.Renew(t.Context(), router, "")
	f.expectError("renewal as a router with a device's key", err, apierror.Unauthenticated)
	f.gateway.SetBlocks([]ids.Identity{deviceID})
	_, err = f.gateway.Renew(t.Context(), peer, "")
	f.expectError("renewal while blocked", err, apierror.PermissionDenied)
	f.gateway.SetBlocks(nil)
	f.apply(store.Put(&apiv1.Identity{Name: "device", PublicKey: getPublicKey(pki.GenerateKey())}))
	_, err = f.gateway.Login(t.Context(), peer, "")
	f.expectError("login with a replaced key", err, apierror.Unauthenticated)
}

func TestStaffHaveNothingWithoutAnIDTokenOrASession(t *testing.T) {
	f := newFixture(t)
	const issuer, audience = "https://provider.example", "holdfast"
	providerKey := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	keySet := must(json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: providerKey.Public(), KeyID: "1", Algorithm: "ES256", Use: "sig"}}}))
	f.apply(store.Put(
		&apiv1.OidcProvider{Name: "staff", Issuer: issuer, Audience: audience, Jwks: string(keySet)},
		&apiv1.Identity{Name: "host", Staff: &apiv1.Staff{Provider: "staff", Subject: "alice"}},
	))
	ingress := f.connectRouter(ingressID)
	issueIDToken := func(subject string, lifetime time.Duration) string {
		unsigned := jwt.NewWithClaims(jwt.SigningMethodES256, jwt.MapClaims{
			"iss": issuer, "aud": audience, "sub": subject, "email": subject + "@example.com", "email_verified": true,
			"iat": testTime.Add(-time.Hour).Unix(), "exp": testTime.Add(lifetime).Unix(),
		})
		unsigned.Header["kid"] = "1"
		return must(unsigned.SignedString(providerKey))
	}
	for name, testCase := range map[string]struct {
		idToken  string
		expected error
	}{
		"valid":           {issueIDToken("alice", time.Hour), nil},
		"missing":         {"", apierror.Unauthenticated},
		"expired":         {issueIDToken("alice", -30*time.Minute), apierror.Unauthenticated},
		"another subject": {issueIDToken("bob", time.Hour), apierror.Unauthenticated},
	} {
		request := ingress.newLoginRequest(hostID)
		request.IdToken = testCase.idToken
		login, err := ingress.sendLogin(request)
		f.expectError(name+": login", err, testCase.expected)
		_, err = f.gateway.Renew(t.Context(), pki.Peer{Role: pki.RoleIdentity, ID: hostID, PublicKey: request.Device.PublicKey, NotAfter: testTime.Add(time.Hour)}, testCase.idToken)
		f.expectError(name+": direct renewal", err, testCase.expected)
		_, err = ingress.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Renew{Renew: &wirev1.RenewRequest{Device: request.Device, Token: login.GetToken()}}})
		f.expectError(name+": relayed renewal", err, testCase.expected)
		bind := ingress.newBindRequest()
		bind.Token = login.GetToken()
		bound, err := ingress.sendBind(bind)
		f.expectError(name+": bind", err, testCase.expected)
		if err == nil && (!login.Confirmation.RequiresSession || !bound.RequiresSession || bound.SessionExpiryMs != login.Confirmation.SessionExpiryMs) {
			t.Errorf("login = %v, bind = %v, expected both to end with the session", login.Confirmation, bound)
		}
	}
	f.setLease(10*time.Minute, 0)
	_, err := ingress.sendBind(ingress.newBindRequest())
	f.expectError("bind while an outage prevents every login", err, nil)
}

func TestLoginAndKeysRequestAnswerANonce(t *testing.T) {
	f := newFixture(t)
	ingress := f.connectRouter(ingressID)
	request := ingress.newLoginRequest(deviceID)
	request.Nonce = []byte("nonce")
	login := must(ingress.sendLogin(request))
	keySet := must(token.VerifyKeySet(f.routerKeys[ingressID], login.KeySet))
	session := must(token.VerifySession(login.Token, f.controller.ClusterID, token.NewKeyResolver(keySet)))
	if string(session.Nonce) != "nonce" || !bytes.Equal(session.KeySetHash, token.HashKeySet(keySet)) || len(session.ServiceIDs) != 2 || len(login.Confirmation.ServiceIds) != 2 {
		t.Errorf("session = %+v, confirmation = %v", session, login.Confirmation)
	}
	keys := must(ingress.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Keys{Keys: &wirev1.KeysRequest{Nonce: []byte("next"), KeySetHash: session.KeySetHash}}})).GetKeys()
	if statement := must(token.VerifyTimeStatement(keys.Time, f.controller.ClusterID, f.resolveKey)); string(statement.Nonce) != "next" || statement.TimeMs != testTime.UnixMilli() || keys.KeySet != nil {
		t.Errorf("statement = %v, key set = %v", statement, keys.KeySet)
	}
	request.Nonce = make([]byte, token.MaxNonceSize+1)
	_, err := ingress.sendLogin(request)
	f.expectError("oversized nonce", err, apierror.InvalidArgument)
}
