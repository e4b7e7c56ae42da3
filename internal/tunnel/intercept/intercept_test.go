package intercept

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"
	"golang.zx2c4.com/wireguard/tun/netstack"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/relay"
	"github.com/wirrin-logistics/holdfast/internal/tunnel"
)

const testTimeout = 20 * time.Second

var discardLogger = slog.New(slog.DiscardHandler)

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type fakeSystem struct {
	nameServers []netip.AddrPort
	routes      []netip.Prefix
	exempt      []exemption
}

func (s *fakeSystem) SetRoutes(prefixes []netip.Prefix, exempt []exemption) error {
	s.routes, s.exempt = prefixes, exempt
	return nil
}

func (s *fakeSystem) ListExemptions() []exemption { return s.exempt }
func (*fakeSystem) HasOtherListeners() bool       { return false }

func (*fakeSystem) ReleaseResolver() error                       { return nil }
func (*fakeSystem) FindClient(key tunnel.FlowKey) netip.AddrPort { return key.Source }
func (*fakeSystem) ExemptConnection(exemption)                   {}
func (*fakeSystem) TakeAdvertisedNAT64Prefixes() nat64Prefixes   { return nil }

func (*fakeSystem) ListLocalSubnets() ([]netip.Prefix, error) { return nil, nil }
func (s *fakeSystem) ListRoutes() ([]netip.Prefix, error)     { return s.routes, nil }
func (*fakeSystem) ListAllRoutes() []netip.Prefix             { return nil }
func (*fakeSystem) GetResolverState() *resolverState          { return nil }
func (*fakeSystem) SetResolver(resolverSettings) error        { return nil }
func (*fakeSystem) WatchChanges() <-chan struct{}             { return nil }
func (s *fakeSystem) ListNameServers() nameServers {
	var servers scope
	for _, server := range s.nameServers {
		servers = append(servers, nameServer{AddrPort: server})
	}
	return nameServers{forwarders: []scope{servers}}
}
func (*fakeSystem) ListConnections() []tunnel.FlowKey { return nil }
func (*fakeSystem) ReadSearchList() searchList        { return searchList{domains: []string{"site.example"}} }
func (*fakeSystem) GuardLANs([]netip.Prefix) error    { return nil }
func (*fakeSystem) Close() error                      { return nil }

// fixture runs a Tunnel whose device leads to a second userspace stack instead of the kernel.
type fixture struct {
	*Tunnel
	t      *testing.T
	client *netstack.Net
	// dialed receives the server's end of each overlay connection.
	dialed chan dialedConn
}

type dialedConn struct {
	net.Conn
	description string
}

func startFixture(t *testing.T, nameServers ...netip.AddrPort) *fixture {
	options := Options{Range: DefaultRange, ServicesFile: filepath.Join(t.TempDir(), "services"), Logger: discardLogger}
	device, client, err := netstack.CreateNetTUN([]netip.Addr{options.getDeviceAddress(), netip.MustParseAddr("fd00::1")}, []netip.Addr{options.getDNSAddress()}, 1500)
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{t: t, client: client, dialed: make(chan dialedConn, 16)}
	f.Tunnel = newTunnel(options, newQueuedDevice(device), &fakeSystem{nameServers: nameServers})
	f.setServices("printers", "offline")
	var server sync.WaitGroup
	server.Go(func() {
		if err := f.Serve(t.Context(), f.dial, func() {}); err != nil {
			t.Errorf("Serve = %v", err)
		}
	})
	t.Cleanup(server.Wait)
	return f
}

func (f *fixture) setServices(names ...string) {
	f.SetView(View{IsSigned: true, Services: slices.DeleteFunc([]Service{
		{Name: "printers", Addresses: []string{"*.site.example", "10.20.0.0/24", "fd20::/64"}, Ports: []string{"tcp/9100", "udp/161"}},
		{Name: "offline", Addresses: []string{"10.30.0.1"}},
	}, func(service Service) bool { return !slices.Contains(names, service.Name) })})
}

func (f *fixture) dial(_ context.Context, network string, route address.Route) (net.Conn, error) {
	if route.Service == "offline" {
		return nil, apierror.NoTerminator
	}
	near, far := net.Pipe()
	if network == address.TCP {
		listener := mustSucceed(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		near = mustSucceed(net.Dial("tcp", listener.Addr().String()))
		far = mustSucceed(listener.Accept())
	}
	_ = far.SetDeadline(time.Now().Add(testTimeout))
	f.dialed <- dialedConn{far, route.Service + " " + route.Destination.String()}
	return near, nil
}

func (f *fixture) connect(network, destination string) net.Conn {
	f.t.Helper()
	conn, err := f.client.DialContext(f.t.Context(), network, destination)
	if err != nil {
		f.t.Fatalf("dial %s = %v", destination, err)
	}
	_ = conn.SetDeadline(time.Now().Add(testTimeout))
	return conn
}

func (f *fixture) accept(expected string) net.Conn {
	f.t.Helper()
	server := <-f.dialed
	f.t.Cleanup(func() { server.Close() })
	if server.description != expected {
		f.t.Errorf("dialed %q, expected %q", server.description, expected)
	}
	return server.Conn
}

func TestStreamArrivesWholeByNameAndAddress(t *testing.T) {
	f := startFixture(t)
	job := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(job)
	for destination, expected := range map[string]string{
		"Label.site.example:9100": "printers label.site.example:9100", "printers.holdfast.internal:9100": "printers :9100",
		"10-20-0-7.printers.holdfast.internal:9100": "printers 10.20.0.7:9100", "10.20.0.7:9100": "printers 10.20.0.7:9100",
		"[fd20::7]:9100": "printers [fd20::7]:9100",
	} {
		client := f.connect("tcp", destination)
		go func() {
			_, _ = client.Write(job)
			client.Close()
		}()
		if received, err := io.ReadAll(f.accept(expected)); err != nil || !bytes.Equal(received, job) {
			t.Errorf("%s: received %d bytes, %v; expected the job and EOF", destination, len(received), err)
		}
	}
}

func TestFailedDialRefusesConnection(t *testing.T) {
	f := startFixture(t)
	requireRefusal := func(destination string) {
		t.Helper()
		if _, err := f.client.DialContext(t.Context(), "tcp", destination); err == nil || !strings.Contains(err.Error(), "refused") {
			t.Errorf("dial %s = %v, expected a refusal", destination, err)
		}
	}
	requireRefusal("10.30.0.1:9100")
	requireRefusal("10.20.0.7:22")
	requireRefusal("198.18.7.7:9100")
	cachedAddress := f.connect("tcp", "a.site.example:9100").RemoteAddr().String()
	f.setServices()
	requireRefusal(cachedAddress)
	requireRefusal("10.20.0.7:9100")
}

func TestResetsPassInBothDirections(t *testing.T) {
	f := startFixture(t)
	client := f.connect("tcp", "10.20.0.7:9100")
	relay.Abort(f.accept("printers 10.20.0.7:9100"))
	if _, err := io.ReadAll(client); err == nil || !strings.Contains(err.Error(), "reset") {
		t.Errorf("client's ReadAll error = %v, expected a reset", err)
	}

	// Closing with unread data sends RST.
	client = f.connect("tcp", "10.20.0.7:9100")
	server := f.accept("printers 10.20.0.7:9100")
	_, _ = server.Write([]byte("unread"))
	_, _ = client.Read(make([]byte, 1))
	client.Close()
	if _, err := io.ReadAll(server); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("server's ReadAll error = %v, expected ECONNRESET", err)
	}
}

func TestDatagramsKeepBoundaries(t *testing.T) {
	f := startFixture(t)
	for _, destination := range []string{"10.20.0.7:161", "[fd20::7]:161"} {
		client := f.connect("udp", destination)
		var server net.Conn
		buffer := make([]byte, maxPacketSize)
		// The last size arrives in fragments.
		for _, size := range []int{1, 0, 1001, 9000} {
			payload := bytes.Repeat([]byte{0xa5}, size)
			_, _ = client.Write(payload)
			if server == nil {
				server = f.accept("printers " + destination)
			}
			_, _ = server.Write(buffer[:mustSucceed(server.Read(buffer))])
			if byteCount, err := client.Read(buffer); err != nil || !bytes.Equal(buffer[:byteCount], payload) {
				t.Errorf("%s: Read = %d, %v; expected %d bytes", destination, byteCount, err, size)
			}
		}
	}
}

func startNameServer(t *testing.T, handler dns.HandlerFunc) netip.AddrPort {
	socket := mustSucceed(net.ListenPacket("udp", "127.0.0.1:0"))
	t.Cleanup(func() { socket.Close() })
	go func() { _ = (&dns.Server{PacketConn: socket, Handler: handler}).ActivateAndServe() }()
	return socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

func TestDNSAnswersServicesAndForwardsOtherNames(t *testing.T) {
	silent := startNameServer(t, func(dns.ResponseWriter, *dns.Msg) {})
	working := startNameServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		reply := new(dns.Msg).SetReply(query)
		reply.Answer = []dns.RR{mustSucceed(dns.NewRR(query.Question[0].Name + " A 192.0.2.1"))}
		_ = writer.WriteMsg(reply)
	})
	f := startFixture(t, silent, working)
	f.exclusions.SetOwnHosts([]string{"Router.site.example"})
	assigned := mustSucceed(f.names.AssignAddress(netip.Addr{}, "a.site.example")).String()
	for _, testCase := range []struct {
		network, name string
		queryType     uint16
		expected      string
	}{
		{"udp", "A.Site.example.", dns.TypeA, "NOERROR " + assigned},
		{"tcp", "a.site.example.", dns.TypeA, "NOERROR " + assigned},
		{"udp", "a.site.example.", dns.TypeAAAA, "NOERROR"},
		{"udp", mustSucceed(dns.ReverseAddr(assigned)), dns.TypePTR, "NOERROR a.site.example."},
		{"udp", "absent.holdfast.internal.", dns.TypeA, "NXDOMAIN"},
		{"udp", "www.example.", dns.TypeA, "NOERROR 192.0.2.1"},
		{"udp", "router.site.example.", dns.TypeA, "NOERROR 192.0.2.1"},
	} {
		conn := &dns.Conn{Conn: f.connect(testCase.network, "198.18.0.2:53")}
		reply, _, err := (&dns.Client{Timeout: testTimeout}).ExchangeWithConn(new(dns.Msg).SetQuestion(testCase.name, testCase.queryType), conn)
		if err != nil {
			t.Fatalf("%+v: %v", testCase, err)
		}
		actual := dns.RcodeToString[reply.Rcode]
		for _, record := range reply.Answer {
			actual += " " + dns.Field(record, 1)
		}
		if actual != testCase.expected {
			t.Errorf("%+v: reply = %q", testCase, actual)
		}
	}
}

func TestRemovedAddressOrPortResetsConnection(t *testing.T) {
	for name, remaining := range map[string]Service{
		"address": {Name: "printers", Addresses: []string{"10.20.0.8"}, Ports: []string{"tcp/9100"}},
		"port":    {Name: "printers", Addresses: []string{"10.20.0.7"}, Ports: []string{"tcp/80"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			stream := f.connect("tcp", "10.20.0.7:9100")
			f.accept("printers 10.20.0.7:9100")
			f.SetView(View{IsSigned: true, Services: []Service{remaining}})
			if _, err := io.ReadAll(stream); err == nil || !strings.Contains(err.Error(), "reset") {
				t.Errorf("ReadAll = %v, expected a reset", err)
			}
		})
	}
}

func TestMovedAddressLeavesItsFormerService(t *testing.T) {
	f := startFixture(t)
	stream := f.connect("tcp", "10.20.0.7:9100")
	f.accept("printers 10.20.0.7:9100")
	flow := f.connect("udp", "10.20.0.7:161")
	_, _ = flow.Write([]byte("before"))
	former := f.accept("printers 10.20.0.7:161")
	mustSucceed(former.Read(make([]byte, 16)))
	f.SetView(View{IsSigned: true, Services: []Service{{Name: "new", Addresses: []string{"10.20.0.7"}, Ports: []string{"tcp/9100", "udp/161"}}}})
	_, _ = flow.Write([]byte("after"))
	if received, err := io.ReadAll(former); len(received) > 0 || err != nil {
		t.Fatalf("the former server got %q, %v; expected the flow's end", received, err)
	}
	f.accept("new 10.20.0.7:161")
	if _, err := io.ReadAll(stream); err == nil || !strings.Contains(err.Error(), "reset") {
		t.Errorf("ReadAll = %v, expected a reset", err)
	}
}
