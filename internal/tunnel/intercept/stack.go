package intercept

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv6"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/relay"
	"github.com/wirrin-logistics/holdfast/internal/tunnel"
)

const (
	nicID         = 1
	maxPacketSize = 65535
	// firstPartSize holds the IP and TCP headers of any packet.
	firstPartSize = 128
)

// device is a TUN device.
type device interface {
	// ReadPacket returns a packet that is valid until the next call. A TCP packet may exceed the segment size.
	ReadPacket() ([]byte, error)
	Close() error
	// HasOffload reports whether the kernel segments and checksums the TCP packets that it is given.
	HasOffload() bool
	// WritePacket writes the concatenation of parts, of which headerSize bytes are headers. It is safe for
	// concurrent use and does not wait for other writers. A packet that is refused is lost, as on any link.
	WritePacket(offload stack.GSO, headerSize int, parts [][]byte)
}

// routeFunc has the errors of address.Table.Lookup.
type routeFunc func(network string, destination netip.AddrPort) (address.Route, error)

// packetStack ends the TCP connections and UDP flows that arrive on a TUN device, whatever their destination.
type packetStack struct {
	// ctx ends every connection and flow.
	ctx       context.Context
	stack     *stack.Stack
	link      *deviceLink
	findRoute routeFunc
	dial      tunnel.DialFunc
	flows     *tunnel.Flows
	logger    *slog.Logger
	// takeDatagram returns true for a datagram that belongs to no flow. It may be replaced before ReadPackets, and must not keep payload.
	takeDatagram func(key tunnel.FlowKey, payload []byte) bool
	// findClient is system.FindClient. It may be replaced before ReadPackets.
	findClient func(connection tunnel.FlowKey) netip.AddrPort
	// connections holds each TCP connection that is being dialed or relayed, and handshakes those that await an ACK.
	connections, handshakes *tunnel.TaskTable
	windows                 windowBudget
	// datagramCount supplies the IP fragment IDs of UDP replies.
	datagramCount atomic.Uint32
	// streams is the set of the *routedStream of each entry of connections.
	streams sync.Map

	// datagramWarning and tieWarning limit the warnings about refused datagrams.
	datagramWarning, tieWarning rate.Sometimes
	// deliveryMutex guards isClosed, and is held during a delivery. A closed stack deadlocks at its second IP fragment.
	deliveryMutex sync.Mutex
	isClosed      bool
}

func newPacketStack(ctx context.Context, device device, findRoute routeFunc, dial tunnel.DialFunc, logger *slog.Logger) (*packetStack, error) {
	s := &packetStack{
		ctx: ctx, findRoute: findRoute, dial: dial, logger: logger, takeDatagram: func(tunnel.FlowKey, []byte) bool { return false },
		findClient:  func(connection tunnel.FlowKey) netip.AddrPort { return connection.Source },
		connections: tunnel.NewTaskTable(tunnel.MaxConnections), handshakes: tunnel.NewTaskTable(maxHandshakes),
		datagramWarning: rate.Sometimes{Interval: time.Minute}, tieWarning: rate.Sometimes{Interval: time.Second},
		link: &deviceLink{Endpoint: channel.New(0, deviceMTU, ""), device: device},
		stack: stack.New(stack.Options{
			NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol, ipv6.NewProtocol},
			TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol, udp.NewProtocol},
		}),
	}
	s.flows = &tunnel.Flows{
		Dial: dial, Reply: s.writeDatagram, Refuse: s.refuseDatagram, Logger: logger,
		FindRoute: func(key tunnel.FlowKey) (address.Route, bool) {
			route, err := findRoute(address.UDP, key.Destination)
			return route, err == nil
		},
	}
	for _, err := range []tcpip.Error{
		s.stack.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPSACKEnabled(true))),
		// Window probes take the place of keepalives while a program does not read.
		s.stack.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPMaxRTOOption(relay.KeepAlive.Interval))),
		// RACK takes a delayed goroutine for a lost segment on a path whose round trip is microseconds.
		s.stack.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPRecovery(0))),
		s.stack.SetTransportProtocolOption(tcp.ProtocolNumber, &tcpip.TCPSendBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: maxWindow, Max: maxWindow}),
		s.stack.SetTransportProtocolOption(tcp.ProtocolNumber, &tcpip.TCPReceiveBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: 2 * maxWindow, Max: 2 * maxWindow}),
		// An endpoint in TIME_WAIT passes a new SYN to a listener and never to a forwarder, so it would block the client's port.
		s.stack.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPTimeWaitTimeoutOption(0))),
		s.stack.CreateNIC(nicID, s.link),
		s.stack.SetPromiscuousMode(nicID, true),
		s.stack.SetSpoofing(nicID, true),
	} {
		if err != nil {
			s.Close()
			return nil, fmt.Errorf("configure the TCP/IP stack: %s", err)
		}
	}
	s.stack.SetRouteTable([]tcpip.Route{{Destination: header.IPv4EmptySubnet, NIC: nicID}, {Destination: header.IPv6EmptySubnet, NIC: nicID}})
	// The forwarder's own limit drops the newest SYN, so it is above that of s.connections.
	forwarder := tcp.NewForwarder(s.stack, 2*minWindow, 2*tunnel.MaxConnections, s.handleConnect)
	s.stack.SetTransportProtocolHandler(tcp.ProtocolNumber, forwarder.HandlePacket)
	s.stack.SetTransportProtocolHandler(udp.ProtocolNumber, s.handleDatagram)
	return s, nil
}

// Close aborts what is still open.
func (s *packetStack) Close() {
	s.deliveryMutex.Lock()
	s.isClosed = true
	s.deliveryMutex.Unlock()
	s.stack.Close()
}

// DropOutdatedRoutes follows a change of the services to table. A UDP flow continues at the service that now wins.
// A stream cannot move, so it is reset only if its own service no longer covers it.
func (s *packetStack) DropOutdatedRoutes(table *address.Table) {
	s.flows.DropOutdatedRoutes()
	for key := range s.streams.Range {
		if stream := key.(*routedStream); !table.Covers(address.TCP, stream.route) {
			stream.cancel()
		}
	}
}

// AddAddress lets servers inside the stack listen at ip.
func (s *packetStack) AddAddress(ip netip.Addr) error {
	added := tcpip.ProtocolAddress{Protocol: getNetworkProtocol(ip), AddressWithPrefix: toStackAddress(ip).WithPrefix()}
	if err := s.stack.AddProtocolAddress(nicID, added, stack.AddressProperties{}); err != nil {
		return fmt.Errorf("add address=%s: %s", ip, err)
	}
	return nil
}

func getNetworkProtocol(ip netip.Addr) tcpip.NetworkProtocolNumber {
	if ip.Is4() {
		return ipv4.ProtocolNumber
	}
	return ipv6.ProtocolNumber
}

// ReadPackets delivers the device's packets until it is closed.
func (s *packetStack) ReadPackets() error {
	for {
		packet, err := s.link.device.ReadPacket()
		switch {
		case err == nil:
			s.deliverPacket(packet)
		case s.ctx.Err() != nil:
			return nil //nolint:nilerr // The device is closed after ctx ends.
		default:
			return fmt.Errorf("read the TUN device: %w", err)
		}
	}
}

func (s *packetStack) deliverPacket(data []byte) {
	s.deliveryMutex.Lock()
	defer s.deliveryMutex.Unlock()
	if s.isClosed {
		return
	}
	protocol := ipv4.ProtocolNumber
	if header.IPVersion(data) == header.IPv6Version {
		protocol = ipv6.ProtocolNumber
	}
	// The stack rounds each part up to a power of two, which a window's worth of data and its headers would just exceed.
	payload := buffer.MakeWithData(data[:min(len(data), firstPartSize)])
	if len(data) > firstPartSize {
		_ = payload.Append(buffer.NewViewWithData(data[firstPartSize:]))
	}
	packet := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: payload})
	s.link.InjectInbound(protocol, packet)
	packet.DecRef()
}

// deviceLink is a channel.Endpoint that writes to the device instead of queueing.
type deviceLink struct {
	*channel.Endpoint
	device device
}

// GSOMaxSize implements stack.GSOEndpoint.
func (*deviceLink) GSOMaxSize() uint32 { return deviceMTU }

// SupportedGSO implements stack.GSOEndpoint.
func (l *deviceLink) SupportedGSO() stack.SupportedGSO {
	if l.device.HasOffload() {
		return stack.HostGSOSupported
	}
	return stack.GSONotSupported
}

// WritePackets implements stack.LinkEndpoint.
func (l *deviceLink) WritePackets(packets stack.PacketBufferList) (int, tcpip.Error) {
	for _, packet := range packets.AsSlice() {
		offload := packet.GSOOptions
		if packet.Data().Size() <= int(offload.MSS) {
			offload.Type = stack.GSONone
		}
		l.device.WritePacket(offload, packet.HeaderSize(), packet.AsSlices())
	}
	return packets.Len(), nil
}

func toStackAddress(ip netip.Addr) tcpip.Address { return tcpip.AddrFromSlice(ip.AsSlice()) }

func toAddrPort(ip tcpip.Address, port uint16) netip.AddrPort {
	converted, _ := netip.AddrFromSlice(ip.AsSlice())
	return netip.AddrPortFrom(converted, port)
}
