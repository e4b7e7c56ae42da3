package controller_test

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/router"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// recordingNetwork keeps the sockets that it has dialed.
type recordingNetwork struct {
	transport.TCP
	mutex   sync.Mutex
	sockets []net.Conn
}

func (n *recordingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := n.TCP.Dial(ctx, address)
	if err == nil {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.sockets = append(n.sockets, socket)
	}
	return socket, err
}

func isSocketOpen(socket net.Conn) bool {
	return must(socket.(*net.TCPConn).SyscallConn()).Control(func(uintptr) {}) == nil
}

func (n *recordingNetwork) listOpenSockets() []net.Conn {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(n.sockets), func(socket net.Conn) bool { return !isSocketOpen(socket) })
}

func TestRetirementReplacesConnectionsOfRoutersAndKeepsStreams(t *testing.T) {
	// A device renews at a login.
	c, network := newCluster(t, 1, bootstrap.Plan{SessionTTL: 5 * time.Second}), new(recordingNetwork)
	c.StartControllers()
	c.ApplyTransaction(testcluster.BuildOpenNetwork())
	startRouter := func(name string) *router.Router {
		credentials := c.enroll(&apiv1.Router{Name: name, Region: "east", Transit: name == "transit"})
		started := must(router.Start(router.Options{
			Credentials: credentials, CredentialsFile: c.saveIdentity(credentials), ListenAddress: c.ResolveAddress(name), Network: network, Logger: c.Logger,
		}))
		t.Cleanup(func() { _ = started.Close() })
		return started
	}
	startRouter("edge")
	c.WaitUntil("the router is connected", func() bool { return c.Controllers[0].Stats().ConnectedRouters == 1 })
	c.startEchoHost(c.enroll(&apiv1.Identity{Name: "host"}))
	transit := startRouter("transit")
	startRouter("other")
	c.WaitUntil("both links are up", func() bool { return transit.Stats().LinksUp == 2 })
	device := testcluster.NewClient(c, c.enroll(&apiv1.Identity{Name: "scanner"}), sdk.WithNetwork(network), sdk.WithRouters("other"))
	defer device.Close()
	stream := testcluster.RetryTransient(t, func(ctx context.Context) (*sdk.Conn, error) { return device.DialEarly(ctx, "echo", nil) })
	earlier := network.listOpenSockets()

	rootKeyFile := filepath.Join(t.TempDir(), "root-key.pem")
	c.rotateRoot(c.Files.RootKeyFile, rootKeyFile)
	// The devices have no file, so their renewals do not count as saved.
	c.WaitUntil("every router has renewed", func() bool { return len(must(c.Admin.ListUnrenewed(t.Context())).Routers) == 0 })
	testcluster.RetryTransient(c, func(ctx context.Context) (*pki.Credentials, error) {
		return bootstrap.RetireRoots(ctx, c.Admin, rootKeyFile)
	})
	c.WaitUntil("every connection from before the rotation is closed", func() bool {
		isClosed := !slices.ContainsFunc(earlier, isSocketOpen)
		_ = stream.SetDeadline(time.Now().Add(testcluster.WaitTimeout))
		must(stream.Write([]byte{1}))
		must(io.ReadFull(stream, make([]byte, 1)))
		return isClosed
	})
}

func TestControllerClosesRouterConnectionUnderRetiredRoot(t *testing.T) {
	c := startCluster(t, 1)
	config := c.enroll(&apiv1.Router{Name: "edge", Region: "east"}).ClientTLS(protocol.Control, pki.RoleController)
	secured := must(transport.DialTLS(t.Context(), transport.TCP{}, c.DescribeMember(0).Address, config))
	conn := transport.NewConn(secured, transport.Limits{MaxFrameSize: 1 << 20, MaxQueueSize: 1 << 20})
	defer conn.Close()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		message := &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Hello{Hello: &wirev1.Hello{Incarnation: 1}}}
		for conn.SendMessage(nil, protocol.Flow{}, 0, message) == nil {
			if _, err := conn.ReadFrame(); err != nil {
				return
			}
			message = &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Heartbeat{Heartbeat: &wirev1.Heartbeat{}}}
		}
	}()
	c.WaitUntil("the router is connected", func() bool { return c.Controllers[0].Stats().ConnectedRouters == 1 })
	c.replaceRoot()
	select {
	case <-ended:
	case <-time.After(testcluster.WaitTimeout):
		t.Fatal("the connection has outlasted its root")
	}
}
