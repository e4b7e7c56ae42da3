package intercept

import (
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/stack"

	"github.com/wirrin-logistics/holdfast/internal/tunnel"
)

const hopLimit = 64

// handleDatagram takes a reassembled datagram that no socket of the stack is bound to, so a
// flow needs no socket or queue. When it returns false, the stack answers "port unreachable".
func (s *packetStack) handleDatagram(id stack.TransportEndpointID, packet *stack.PacketBuffer) bool {
	udpHeader := header.UDP(packet.TransportHeader().Slice())
	var payload []byte
	if view := packet.Data().AsRange().ToView(); view != nil {
		defer view.Release()
		payload = view.AsSlice()
	}
	isLengthValid, isChecksumValid := header.UDPValid(udpHeader, func() uint16 { return checksum.Checksum(payload, 0) },
		uint16(len(payload)), packet.NetworkProtocolNumber, id.RemoteAddress, id.LocalAddress, false)
	if !isLengthValid || !isChecksumValid {
		return true
	}
	key := tunnel.FlowKey{Source: toAddrPort(id.RemoteAddress, id.RemotePort), Destination: toAddrPort(id.LocalAddress, id.LocalPort)}
	return s.flows.Send(s.ctx, key, payload[:udpHeader.Length()-header.UDPMinimumSize])
}

// writeDatagram sends a flow's reply to the device.
func (s *packetStack) writeDatagram(key tunnel.FlowKey, payload []byte) {
	source := tcpip.AddrFromSlice(key.Destination.Addr().AsSlice())
	destination := tcpip.AddrFromSlice(key.Source.Addr().AsSlice())
	ipHeaderSize := header.IPv6MinimumSize
	if key.Source.Addr().Is4() {
		ipHeaderSize = header.IPv4MinimumSize
	}
	udpLength := header.UDPMinimumSize + len(payload)
	if ipHeaderSize+udpLength > maxPacketSize {
		return
	}
	packet := make([]byte, ipHeaderSize+header.UDPMinimumSize)

	if key.Source.Addr().Is4() {
		// The ID lets a device behind a gateway reassemble the fragments that the kernel makes.
		header.IPv4(packet).Encode(&header.IPv4Fields{
			TotalLength: uint16(ipHeaderSize + udpLength), ID: uint16(s.datagramCount.Add(1)), TTL: hopLimit,
			Protocol: uint8(header.UDPProtocolNumber), SrcAddr: source, DstAddr: destination,
		})
		header.IPv4(packet).SetChecksum(^header.IPv4(packet).CalculateChecksum())
	} else {
		header.IPv6(packet).Encode(&header.IPv6Fields{
			PayloadLength: uint16(udpLength), HopLimit: hopLimit, TransportProtocol: header.UDPProtocolNumber, SrcAddr: source, DstAddr: destination,
		})
	}
	datagram := header.UDP(packet[ipHeaderSize:])
	datagram.Encode(&header.UDPFields{SrcPort: key.Destination.Port(), DstPort: key.Source.Port(), Length: uint16(udpLength)})
	sum := ^datagram.CalculateChecksum(checksum.Checksum(payload, header.PseudoHeaderChecksum(header.UDPProtocolNumber, source, destination, uint16(udpLength))))
	if sum == 0 {
		// 0 means "no checksum". RFC 768 sends its equivalent.
		sum = 0xffff
	}
	datagram.SetChecksum(sum)
	s.link.device.WritePacket(stack.GSO{}, len(packet), [][]byte{packet, payload})
}
