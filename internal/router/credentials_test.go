package router_test

import (
	"context"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/router"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func (f *fixture) issueEdgeCredentials(remaining time.Duration) *pki.Credentials {
	edge := f.IssueCredentials(pki.RoleRouter, "edge")
	return must(f.Plan.Controllers[0].IssueCredentials(edge.Role, edge.ID, edge.Name, edge.Key, time.Now().Add(remaining-pki.LeafLifetime)))
}

func TestRefusalOfExpiredCertificateIsNoRemoval(t *testing.T) {
	f := startFixture(t, 0)
	config := f.issueEdgeCredentials(-time.Hour).ClientTLS(protocol.Control, pki.RoleController)
	secured := must(transport.DialTLS(t.Context(), transport.TCP{}, f.ResolveAddress("c1"), config))
	conn := transport.NewConn(secured, transport.Limits{MaxFrameSize: 1 << 20, MaxQueueSize: 1 << 20})
	defer conn.Close()
	if err := conn.SendMessage(nil, protocol.Flow{}, 0, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Hello{Hello: &wirev1.Hello{}}}); err != nil {
		t.Fatal(err)
	}
	var reply wirev1.ControllerMessage
	if err := must(conn.ReadFrame()).DecodeMessage(&reply); err != nil {
		t.Fatal(err)
	}
	if refusal := reply.GetError(); refusal == nil || refusal.Index != 0 {
		t.Errorf("refusal=%v, expected one without the index that announces a removal", refusal)
	}
}

func TestRenewalReplacesControlConnections(t *testing.T) {
	f, network := startFixture(t, 0), new(countingNetwork)
	path := filepath.Join(t.TempDir(), "credentials.pem")
	edge := must(router.Start(router.Options{
		Credentials: f.issueEdgeCredentials(time.Hour), CredentialsFile: path, ListenAddress: f.ResolveAddress("edge"),
		Network: controlNetwork{network, f.ResolveAddress("c1")}, Logger: f.Logger,
	}))
	defer edge.Close()
	f.WaitUntil("the router has renewed", func() bool {
		saved, err := pki.LoadCredentials(path)
		if err != nil {
			return false
		}
		_, notAfter, _ := saved.ReadValidity()
		return time.Until(notAfter) > pki.RenewalWindow
	})
	f.WaitUntil("the router has connected again", func() bool { return network.dialCount.Load() > 1 && edge.Stats().ControllersReady == 1 })
}

func TestDeletedRouterKeepsDialingItsControllers(t *testing.T) {
	f, network := startFixture(t, 0), new(countingNetwork)
	edge := must(router.Start(router.Options{
		Credentials: f.IssueCredentials(pki.RoleRouter, "edge"), ListenAddress: f.ResolveAddress("edge"),
		Network: controlNetwork{network, f.ResolveAddress("c1")}, Logger: f.Logger,
	}))
	defer edge.Close()
	f.WaitUntil("the router has a link", func() bool { return edge.Stats().LinksUp == 1 })
	f.DeleteObject(apiv1.Kind_KIND_ROUTER, "edge")
	f.WaitUntil("the router has lost its controller", func() bool { return edge.Stats().ControllersReady == 0 })
	dialCount := network.dialCount.Load()
	f.WaitUntil("the router has dialed three more times", func() bool { return network.dialCount.Load() >= dialCount+3 })
}

// controlNetwork counts only the dials of address.
type controlNetwork struct {
	*countingNetwork
	address string
}

func (n controlNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address == n.address {
		return n.countingNetwork.Dial(ctx, address)
	}
	return n.TCP.Dial(ctx, address)
}
