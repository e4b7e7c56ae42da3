package router_test

import (
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// readUntilClosed returns the number of bytes that the router sent before it closed conn.
func readUntilClosed(t *testing.T, description string, conn net.Conn, timeout time.Duration) int64 {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(timeout))
	size, err := io.Copy(io.Discard, conn)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("%s: the connection is open after %s", description, timeout)
	}
	return size
}

// replaceKey returns a certificate of this cluster for the subject of credentials and a key that is not enrolled.
func (f *fixture) replaceKey(credentials *pki.Credentials) *pki.Credentials {
	return must(f.Plan.Controllers[0].IssueCredentials(credentials.Role, credentials.ID, credentials.Name, pki.GenerateKey(), time.Now()))
}

// connectLink returns a link from the router "edge" on which a heartbeat has arrived.
func (f *fixture) connectLink() (conn net.Conn) {
	f.WaitUntil("the router accepts its neighbor", func() bool {
		conn = f.dialRouter(f.IssueCredentials(pki.RoleRouter, "edge"), protocol.Link)
		_, err := conn.Read(make([]byte, 1))
		return err == nil
	})
	return conn
}

// expectAuthorizedDial requires that a dial fails only in routing, because no host is bound.
// A controller that has just started wraps that error in NOT_READY.
func (d *device) expectAuthorizedDial(sessionToken string) {
	d.fixture.Helper()
	if _, err := d.sendRequest(d.buildDial(sessionToken)); err == nil || !strings.Contains(err.Error(), apierror.NoTerminator.Error()) {
		d.fixture.Errorf("authorized dial: error=%v, expected NO_TERMINATOR", err)
	}
}

func TestHandshakeRefusesWrongCertificate(t *testing.T) {
	f := startFixture(t, 0)
	f.connectLink()
	now := time.Now()
	foreignIssuer := must(must(pki.NewRoot(now)).IssueController(1, "c1", nil, now))
	identity, neighbor := f.IssueCredentials(pki.RoleIdentity, "device"), f.IssueCredentials(pki.RoleRouter, "edge")
	stolenChain, anonymous := *identity, *identity
	stolenChain.Key, anonymous.Chain = pki.GenerateKey(), nil
	for _, testCase := range []struct {
		name         string
		credentials  *pki.Credentials
		protocolName string
	}{
		{"no certificate", &anonymous, protocol.Edge},
		{"certificate without its key", &stolenChain, protocol.Edge},
		{"identity of another cluster", must(foreignIssuer.IssueCredentials(pki.RoleIdentity, identity.ID, "device", identity.Key, now)), protocol.Edge},
		{"router of another cluster", must(foreignIssuer.IssueCredentials(pki.RoleRouter, neighbor.ID, "edge", neighbor.Key, now)), protocol.Link},
		{"router as a device", neighbor, protocol.Edge},
		{"device as a router", must(f.Plan.Controllers[0].IssueCredentials(pki.RoleIdentity, neighbor.ID, "edge", neighbor.Key, now)), protocol.Link},
		{"router with an unenrolled key", f.replaceKey(neighbor), protocol.Link},
	} {
		if size := readUntilClosed(t, testCase.name, f.dialRouter(testCase.credentials, testCase.protocolName), refusalTimeout); size != 0 {
			t.Errorf("%s: received size=%d, expected 0", testCase.name, size)
		}
	}
}

func TestDeletedRouterLosesItsLink(t *testing.T) {
	f := startFixture(t, 0)
	credentials := f.IssueCredentials(pki.RoleRouter, "edge")
	f.connectLink()
	f.DeleteObject(apiv1.Kind_KIND_ROUTER, "edge")
	f.WaitUntil("a new link is refused", func() bool {
		_, err := f.dialRouter(credentials, protocol.Link).Read(make([]byte, 1))
		return err != nil
	})
}

func TestUnenrolledAndRevokedDevicesAreRefused(t *testing.T) {
	f := startFixture(t, 0)
	credentials := f.IssueCredentials(pki.RoleIdentity, "device")
	enrolled := f.connectDevice(credentials)
	sessionToken := enrolled.fetchToken()
	enrolled.expectAuthorizedDial(sessionToken)
	unenrolled := f.connectDevice(f.replaceKey(credentials))
	expectNoAccess := func(name string, refused *device) {
		refused.expectRefusal(name+" login", refused.buildLogin(), apierror.Unauthenticated)
		refused.expectRefusal(name+" dial", refused.buildDial(sessionToken), apierror.Unauthenticated)
		refused.expectRefusal(name+" bind", refused.buildBind(""), apierror.Unauthenticated)
	}
	expectNoAccess("unenrolled", unenrolled)
	f.DeleteObject(apiv1.Kind_KIND_IDENTITY, "device")
	expectNoAccess("revoked", enrolled)
}

func TestForgedReplayedAndExpiredTokensAreRefused(t *testing.T) {
	const sessionTTL = 5 * time.Second
	f := startFixture(t, sessionTTL)
	holder, other := f.connectDevice(f.IssueCredentials(pki.RoleIdentity, "device")), f.connectDevice(f.IssueCredentials(pki.RoleIdentity, "other"))
	sessionToken, otherToken := holder.fetchToken(), other.fetchToken()
	holder.expectAuthorizedDial(sessionToken)
	forged := sessionToken[:strings.LastIndexByte(sessionToken, '.')] + otherToken[strings.LastIndexByte(otherToken, '.'):]
	holder.expectRefusal("forged token", holder.buildDial(forged), apierror.Unauthenticated)
	other.expectRefusal("replayed token", other.buildDial(sessionToken), apierror.Unauthenticated)
	other.expectRefusal("replayed login", holder.buildLogin(), apierror.Unauthenticated)
	time.Sleep(sessionTTL)
	holder.expectRefusal("expired token", holder.buildDial(sessionToken), apierror.Unauthenticated)
	if stats := f.router.Stats(); stats.CircuitCount != 0 {
		t.Errorf("ingress_circuits=%d, expected 0", stats.CircuitCount)
	}
}

func TestInvalidFrameClosesConnection(t *testing.T) {
	f := startFixture(t, 0)
	for name, frame := range map[string][]byte{
		// Only the header is sent, so the refusal cannot depend on the payload.
		"oversized frame": {byte(protocol.FrameChannel) << 1, 0x0f, 0xff, 0xff, 0},
		"unknown type":    {0xfe, 0, 0, 0, 0},
		"truncated route": {byte(protocol.FrameRouted) << 1, 0, 0, 2, 0, 0, 3},
		"invalid message": {byte(protocol.FrameMessage) << 1, 0, 0, 1, 0, 0xff},
	} {
		for protocolName, conn := range map[string]net.Conn{
			protocol.Edge: f.dialRouter(f.IssueCredentials(pki.RoleIdentity, "device"), protocol.Edge),
			protocol.Link: f.connectLink(),
		} {
			must(conn.Write(frame))
			readUntilClosed(t, name+" on "+protocolName, conn, refusalTimeout)
		}
	}
}

func TestUnfinishedHandshakesTimeOutAndDelayNoDevice(t *testing.T) {
	f := startFixture(t, 0)
	stalled := make([]net.Conn, 200)
	for index := range stalled {
		stalled[index] = must(net.Dial("tcp", f.router.Address()))
		defer stalled[index].Close()
		// Every other connection sends the header of a TLS record.
		must(stalled[index].Write([]byte{22, 3, 1, 2, 0}[:5*(index%2)]))
	}
	f.connectDevice(f.IssueCredentials(pki.RoleIdentity, "device")).fetchToken()
	for _, conn := range stalled {
		if readUntilClosed(t, "unfinished handshake", conn, transport.HandshakeTimeout+refusalTimeout); t.Failed() {
			return
		}
	}
}

func TestConnectionsOfOneIdentityAreLimited(t *testing.T) {
	const connectionLimit = 256
	f := startFixture(t, 0)
	credentials := f.IssueCredentials(pki.RoleIdentity, "other")
	var devices []*device
	for range connectionLimit {
		devices = append(devices, f.connectDevice(credentials))
		// The router disconnects a silent device, which would free its entry on a slow machine.
		if len(devices)%64 == 0 {
			for _, connected := range devices {
				connected.sendMessage(&wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Ping{Ping: &wirev1.Ping{}}})
			}
		}
	}
	readUntilClosed(t, "connection above the limit", f.dialRouter(credentials, protocol.Edge), refusalTimeout)
	f.connectDevice(f.IssueCredentials(pki.RoleIdentity, "device")).fetchToken()
}
