package intercept

import (
	"net"
	"net/netip"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"github.com/wirrin-logistics/holdfast/internal/tunnel"
)

// dnsSocket is a UDP socket that reports each datagram's destination, and replies from there.
type dnsSocket struct {
	conn *net.UDPConn
	// control is the buffer for the control messages of ReadDatagram.
	control []byte
}

func newDNSSocket(conn *net.UDPConn) *dnsSocket {
	// The call for the other IP version fails.
	_ = ipv4.NewPacketConn(conn).SetControlMessage(ipv4.FlagDst, true)
	_ = ipv6.NewPacketConn(conn).SetControlMessage(ipv6.FlagDst, true)
	allowFragmentation(conn)
	return &dnsSocket{conn, append(ipv4.NewControlMessage(ipv4.FlagDst), ipv6.NewControlMessage(ipv6.FlagDst)...)}
}

// ReadDatagram must not be called concurrently.
func (s *dnsSocket) ReadDatagram(buffer []byte) (payload []byte, key tunnel.FlowKey, err error) {
	size, controlSize, _, client, err := s.conn.ReadMsgUDP(buffer, s.control)
	if err != nil {
		return nil, tunnel.FlowKey{}, err
	}
	var version4 ipv4.ControlMessage
	var version6 ipv6.ControlMessage
	_, _ = version4.Parse(s.control[:controlSize]), version6.Parse(s.control[:controlSize])
	key = tunnel.FlowKey{Source: toClientAddress(client), Destination: toClientAddress(s.conn.LocalAddr())}
	for _, destination := range []net.IP{version4.Dst, version6.Dst} {
		if ip, isValid := netip.AddrFromSlice(destination); isValid {
			key.Destination = netip.AddrPortFrom(ip.Unmap(), key.Destination.Port())
		}
	}
	return buffer[:size], key, nil
}

// WriteReply takes the key of ReadDatagram. A reply that cannot be sent is lost, as on any link.
func (s *dnsSocket) WriteReply(key tunnel.FlowKey, reply []byte) {
	source := key.Destination.Addr()
	control := (&ipv6.ControlMessage{Src: source.AsSlice()}).Marshal()
	if source.Is4() {
		control = (&ipv4.ControlMessage{Src: source.AsSlice()}).Marshal()
	}
	_, _, _ = s.conn.WriteMsgUDP(reply, control, net.UDPAddrFromAddrPort(key.Source))
}
