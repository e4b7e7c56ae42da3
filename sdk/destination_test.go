package sdk_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

func TestAddressesReachWatchersAndListeners(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	listener, device := c.listen("host"), c.newClient("device")
	views := device.WatchServices(c.newContext())
	if view := <-views; len(view.Services) != 1 || view.Services[0].Addresses != nil {
		t.Fatalf("view=%+v, expected one service with no address", view)
	}
	expected := sdk.Service{Name: "echo", Addresses: []string{"10.20.0.0/24"}, Ports: []string{"udp/161"}}
	index := c.ApplyTransaction(store.Put(&apiv1.Service{Name: expected.Name, Addresses: expected.Addresses, Ports: expected.Ports})).Index
	if view := <-views; view.Index < index || !reflect.DeepEqual(view.Services, []sdk.Service{expected}) {
		t.Errorf("view=%+v, expected %+v at index %d or later", view, expected, index)
	}
	c.WaitUntil("the listener has the addresses", func() bool { return reflect.DeepEqual(listener.Service(), expected) })
	if addresses := device.RouterAddresses(); !slices.Contains(addresses, c.ResolveAddress("c1")) || !slices.Contains(addresses, c.ResolveAddress("edge-4")) {
		t.Errorf("addresses=%v, expected those of controllers and routers", addresses)
	}
	requireNoError(t, device.Close())
	if view, isOpen := <-views; isOpen {
		t.Errorf("view=%+v after Close, expected a closed channel", view)
	}
}

func TestUnreadViewIsNotOlderThanReturnedOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	device := c.newClient("device")
	views := device.WatchServices(c.newContext())
	c.WaitUntil("the watcher has a view", func() bool { return len(views) > 0 })
	index := c.ApplyTransaction(store.Put(&apiv1.Identity{Name: "unrelated"})).Index
	c.WaitUntil("Services has the write", func() bool {
		view, _ := device.Services(c.newContext())
		return view.Index >= index
	})
	if view := <-views; view.Index < index {
		t.Errorf("the watcher got index=%d after Services returned at least %d", view.Index, index)
	}
}

func TestAddedPortIsNotDeniedByOutdatedHost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	service := &apiv1.Service{Name: "echo", Addresses: []string{"10.0.0.5"}}
	listener, err := c.newClient("host", sdk.WithRouters("edge-3")).Listen(c.newContext(), "echo", sdk.WithManualAccept())
	requireNoError(t, err)
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			conn := accepted.(*sdk.Conn)
			if _, port, _ := net.SplitHostPort(conn.Destination()); slices.Contains(listener.Service().Ports, "tcp/"+port) {
				_ = conn.Confirm()
			} else {
				_ = conn.Reject(sdk.ErrPermissionDenied)
			}
		}
	}()
	device := c.newClient("device", sdk.WithRouters("edge-1"))
	for port := 10; port < 30; port += 2 {
		service.Ports = append(service.Ports, fmt.Sprint("tcp/", port))
		c.PutObjects(service.CloneVT())
		_, err := device.DialDestination(c.newContext(), "echo", "tcp", fmt.Sprint("10.0.0.5:", port))
		requireNoError(t, err)
	}
}

func TestManualAccept(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	identity := &apiv1.Identity{Name: "device", Attributes: []string{"dock"}}
	c.ApplyTransaction(store.Put(identity))
	listener, err := c.newClient("host").Listen(c.newContext(), "echo", sdk.WithManualAccept(), sdk.WithDatagrams())
	requireNoError(t, err)
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			switch conn := accepted.(*sdk.Conn); conn.Destination() {
			case "closed:1":
				_ = conn.Reject(errors.New("connection refused"))
			case "outside:1":
				_ = conn.Reject(fmt.Errorf("not covered: %w", sdk.ErrPermissionDenied))
			default:
				_ = conn.Confirm()
				_, _ = fmt.Fprint(conn, conn.Network(), " ", conn.Destination(), " ", conn.PeerName(), conn.PeerAttributes())
			}
		}
	}()
	device := c.newClient("device")
	for _, network := range []string{"tcp", "udp"} {
		conn, err := device.DialDestination(c.newContext(), "echo", network, "printer:9100")
		requireNoError(t, err)
		c.expectData(conn, network+" printer:9100 device[dock]")
	}
	for destination, expected := range map[string]error{"closed:1": sdk.ErrRejected, "outside:1": sdk.ErrPermissionDenied} {
		if _, err := device.DialDestination(c.newContext(), "echo", "tcp", destination); !errors.Is(err, expected) || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("destination=%s: error=%v, expected %v before the deadline", destination, err, expected)
		}
	}
	if _, err := device.DialDestination(c.newContext(), "echo", "sctp", ""); !errors.Is(err, sdk.ErrInvalidArgument) {
		t.Errorf("network=sctp: error=%v, expected ErrInvalidArgument", err)
	}
}

func TestPackets(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	server, err := c.newClient("host").ListenPacket(c.newContext(), "echo")
	requireNoError(t, err)
	device := c.newClient("device")
	if _, err := device.DialDestination(c.newContext(), "echo", "tcp", ""); !errors.Is(err, sdk.ErrRejected) {
		t.Errorf("a byte stream to a packet listener: error=%v, expected ErrRejected", err)
	}
	buffer := make([]byte, 100)
	var sources []string
	for _, datagram := range []string{"first", "second"} {
		var flow net.PacketConn
		flow, err = device.DialPacket(c.newContext(), "echo")
		requireNoError(t, errors.Join(err, server.SetDeadline(time.Now().Add(testTimeout))))
		_, err = flow.WriteTo([]byte(datagram), nil)
		size, source, readErr := server.ReadFrom(buffer)
		requireNoError(t, errors.Join(err, readErr))
		_, err = server.WriteTo(buffer[:size], source)
		requireNoError(t, err)
		c.expectData(flow.(net.Conn), datagram)
		requireNoError(t, flow.Close())
		sources = append(sources, source.String())
	}
	if !strings.HasPrefix(sources[0], "device:") || sources[0] == sources[1] {
		t.Errorf("sources=%q, expected two flows of device", sources)
	}
	requireNoError(t, server.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	if _, _, err := server.ReadFrom(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("error=%v, expected the deadline", err)
	}
	requireNoError(t, server.Close())
	if _, _, err := server.ReadFrom(buffer); !errors.Is(err, net.ErrClosed) {
		t.Errorf("error=%v, expected net.ErrClosed", err)
	}
}
