package sdk_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// cutFromController leaves a router its links.
func (c *cluster) cutFromController(router string) { c.cutNodes(router, "c1") }

// acceptFrom returns the host's end of a new connection.
func (c *cluster) acceptFrom(device *sdk.Client, listener *sdk.Listener) *sdk.Conn {
	c.Helper()
	_, err := device.Dial(c.newContext(), "echo")
	requireNoError(c, err)
	accepted, err := listener.Accept()
	requireNoError(c, err)
	requireNoError(c, accepted.SetDeadline(time.Now().Add(testTimeout)))
	return accepted.(*sdk.Conn)
}

func TestDeletedIngressResetsOnlyStreamsWithNoOtherRouter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	c.startEchoServer("host", "edge-3")
	stranded := c.dialEcho(c.newClient("device", sdk.WithRouters("edge-1")))
	moved := c.dialEcho(c.newClient("other-host", sdk.WithRouters("edge-1", "edge-2")))
	c.DeleteObject(apiv1.Kind_KIND_ROUTER, "edge-1")
	if _, err := stranded.Read(make([]byte, 1)); !errors.Is(err, sdk.ErrPermissionDenied) {
		t.Errorf("error=%v, expected ErrPermissionDenied", err)
	}
	_, err := moved.Write([]byte("again"))
	requireNoError(t, err)
	c.expectData(moved, "again")
}

func TestRemovedPortReachesHostWhoseRouterHasNoController(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	c.PutObjects(&apiv1.Service{Name: "echo", Addresses: []string{"10.0.0.5"}, Ports: []string{"tcp/22", "tcp/80"}})
	listener, device := c.listen("host", "edge-3"), c.newClient("device", sdk.WithRouters("edge-1"))
	c.acceptFrom(device, listener)
	c.cutFromController("edge-3")
	c.PutObjects(&apiv1.Service{Name: "echo", Addresses: []string{"10.0.0.5"}, Ports: []string{"tcp/80"}})
	c.WaitUntil("the host has only the remaining port", func() bool { return slices.Equal(listener.Service().Ports, []string{"tcp/80"}) })
}

func TestRemovedAttributeIsWithdrawnIfEitherRouterKnows(t *testing.T) {
	for _, uninformedRouter := range []string{"edge-1", "edge-3"} {
		t.Run(uninformedRouter, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{})
			c.PutObjects(&apiv1.Identity{Name: "device", Attributes: []string{"payroll", "staff"}})
			listener, device := c.listen("host", "edge-3"), c.newClient("device", sdk.WithRouters("edge-1"))
			presenting, unread := c.acceptFrom(device, listener), c.acceptFrom(device, listener)
			if attributes := presenting.PeerAttributes(); len(attributes) != 2 {
				t.Fatalf("attributes = %q, expected payroll and staff", attributes)
			}
			c.cutFromController(uninformedRouter)
			c.PutObjects(&apiv1.Identity{Name: "device", Attributes: []string{"staff"}})
			if _, err := io.ReadAll(presenting); !errors.Is(err, sdk.ErrPermissionDenied) {
				t.Errorf("read = %v on the connection that presented the attribute, expected ErrPermissionDenied", err)
			}
			for _, conn := range []*sdk.Conn{unread, c.acceptFrom(device, listener)} {
				if attributes := conn.PeerAttributes(); !slices.Equal(attributes, []string{"staff"}) || conn.Err() != nil {
					t.Errorf("attributes = %q and error = %v, expected only staff on an open connection", attributes, conn.Err())
				}
			}
		})
	}
}

func TestOldTargetIsRevokedAtRouterThatHasNoController(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	server, err := c.newNetwork("host").Listen(c.ResolveAddress("host"))
	requireNoError(t, err)
	defer server.Close()
	go func() {
		for conn, err := server.Accept(); err == nil; conn, err = server.Accept() {
			go func() { _, _ = io.Copy(conn, conn) }()
		}
	}()
	c.PutObjects(&apiv1.Terminator{Name: "hosted", Service: "echo", Router: "edge-3", Target: c.ResolveAddress("host")})
	c.WaitForOnlineTerminator()
	conn := c.dialEcho(c.newClient("device", sdk.WithRouters("edge-1")))
	c.cutFromController("edge-3")
	c.PutObjects(&apiv1.Terminator{Name: "hosted", Service: "echo", Router: "edge-3", Target: c.ResolveAddress("other-host")})
	if _, err := io.ReadAll(conn); !errors.Is(err, sdk.ErrPermissionDenied) {
		t.Errorf("read = %v on a connection to the old target, expected ErrPermissionDenied", err)
	}
}

func TestStatementThatFitsNoFrameReachesHost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	var addresses, ports []string
	for index := range 256 {
		addresses = append(addresses, fmt.Sprintf("%sn%060d", strings.Repeat(strings.Repeat("a", 63)+".", 3), index))
		ports = append(ports, fmt.Sprintf("tcp/%d", 10_000+2*index))
	}
	c.PutObjects(&apiv1.Service{Name: "echo", Addresses: addresses, Ports: ports})
	listener, device := c.listen("host", "edge-3"), c.newClient("device", sdk.WithRouters("edge-1"))
	c.acceptFrom(device, listener)
	c.cutFromController("edge-3")
	c.PutObjects(&apiv1.Service{Name: "echo", Addresses: addresses, Ports: ports[1:]})
	c.WaitUntil("the host has lost the port", func() bool { return len(listener.Service().Ports) == len(ports)-1 })
}
