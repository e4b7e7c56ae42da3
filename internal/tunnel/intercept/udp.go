package intercept

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/stack"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/tunnel"
)

const (
	hopLimit = 64
	// maxQuotedPayload keeps an ICMP error within the 576 bytes of RFC 1812.
	maxQuotedPayload = 512
)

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
	payload = payload[:udpHeader.Length()-header.UDPMinimumSize]
	if s.takeDatagram(key, payload) || s.flows.Send(s.ctx, key, payload) {
		return true
	}
	if _, err := s.findRoute(address.UDP, key.Destination); errors.Is(err, address.ErrNotCovered) {
		s.datagramWarning.Do(func() {
			s.logger.Warn("refusing a datagram to a port that no service covers: if it is a server's reply, declare that with --udp-server",
				"source_port", key.Source.Port(), "destination", key.Destination)
		})
	} else if err != nil {
		s.tieWarning.Do(func() { s.logger.Warn("refusing a datagram", "client", key.Source, "error", err) })
	}
	return false
}

// writeDatagram sends a flow's reply to the device.
func (s *packetStack) writeDatagram(key tunnel.FlowKey, payload []byte) {
	s.writeIPPacket(key.Destination.Addr(), key.Source.Addr(), header.UDPProtocolNumber, encodeUDPHeader(key.Destination, key.Source, payload), payload)
}

// refuseDatagram answers "port unreachable" to a datagram that a flow had accepted.
func (s *packetStack) refuseDatagram(key tunnel.FlowKey, payload []byte) {
	client, server := key.Source.Addr(), key.Destination.Addr()
	payload = payload[:min(len(payload), maxQuotedPayload)]
	quoted := slices.Concat(encodeIPHeader(client, server, header.UDPProtocolNumber, header.UDPMinimumSize+len(payload), 0),
		encodeUDPHeader(key.Source, key.Destination, payload), payload)
	if client.Is4() {
		message := header.ICMPv4(make([]byte, header.ICMPv4MinimumSize))
		message.SetType(header.ICMPv4DstUnreachable)
		message.SetCode(header.ICMPv4PortUnreachable)
		message.SetChecksum(header.ICMPv4Checksum(message, checksum.Checksum(quoted, 0)))
		s.writeIPPacket(server, client, header.ICMPv4ProtocolNumber, message, quoted)
		return
	}
	message := header.ICMPv6(make([]byte, header.ICMPv6DstUnreachableMinimumSize))
	message.SetType(header.ICMPv6DstUnreachable)
	message.SetCode(header.ICMPv6PortUnreachable)
	message.SetChecksum(header.ICMPv6Checksum(header.ICMPv6ChecksumParams{
		Header: message, Src: toStackAddress(server), Dst: toStackAddress(client), PayloadCsum: checksum.Checksum(quoted, 0), PayloadLen: len(quoted),
	}))
	s.writeIPPacket(server, client, header.ICMPv6ProtocolNumber, message, quoted)
}

// writeIPPacket drops a packet that IP cannot carry. A gateway's kernel fragments IPv4 for the next link, but only the sender may fragment IPv6.
func (s *packetStack) writeIPPacket(source, destination netip.Addr, protocol tcpip.TransportProtocolNumber, transportHeader, payload []byte) {
	const fragmentSize = header.IPv6MinimumMTU - header.IPv6MinimumSize - header.IPv6FragmentHeaderSize
	id, size := s.datagramCount.Add(1), len(transportHeader)+len(payload)
	if size > maxPacketSize || source.Is4() && size > maxPacketSize-header.IPv4MinimumSize {
		return
	}
	if source.Is4() || size <= header.IPv6MinimumMTU-header.IPv6MinimumSize {
		headers := append(encodeIPHeader(source, destination, protocol, size, uint16(id)), transportHeader...)
		s.link.device.WritePacket(stack.GSO{}, len(headers), [][]byte{headers, payload})
		return
	}
	offset := 0
	for fragment := range slices.Chunk(slices.Concat(transportHeader, payload), fragmentSize) {
		// The offset is a multiple of 8, and its lowest bit means that more fragments follow.
		offsetField := uint16(offset)
		if offset += len(fragment); offset < size {
			offsetField |= 1
		}
		headers := encodeIPHeader(source, destination, header.IPv6FragmentHeader, header.IPv6FragmentHeaderSize+len(fragment), 0)
		headers = binary.BigEndian.AppendUint16(append(headers, uint8(protocol), 0), offsetField)
		headers = binary.BigEndian.AppendUint32(headers, id)
		s.link.device.WritePacket(stack.GSO{}, len(headers), [][]byte{headers, fragment})
	}
}

// encodeIPHeader ignores id for IPv6.
func encodeIPHeader(source, destination netip.Addr, protocol tcpip.TransportProtocolNumber, payloadSize int, id uint16) []byte {
	if source.Is6() {
		encoded := header.IPv6(make([]byte, header.IPv6MinimumSize))
		encoded.Encode(&header.IPv6Fields{
			PayloadLength: uint16(payloadSize), HopLimit: hopLimit, TransportProtocol: protocol, SrcAddr: toStackAddress(source), DstAddr: toStackAddress(destination),
		})
		return encoded
	}
	encoded := header.IPv4(make([]byte, header.IPv4MinimumSize, header.IPv4MinimumSize+header.UDPMinimumSize))
	encoded.Encode(&header.IPv4Fields{
		TotalLength: uint16(len(encoded) + payloadSize), ID: id, TTL: hopLimit, Protocol: uint8(protocol), SrcAddr: toStackAddress(source), DstAddr: toStackAddress(destination),
	})
	encoded.SetChecksum(^encoded.CalculateChecksum())
	return encoded
}

func encodeUDPHeader(source, destination netip.AddrPort, payload []byte) []byte {
	encoded, length := header.UDP(make([]byte, header.UDPMinimumSize)), uint16(header.UDPMinimumSize+len(payload))
	encoded.Encode(&header.UDPFields{SrcPort: source.Port(), DstPort: destination.Port(), Length: length})
	pseudoHeaderSum := header.PseudoHeaderChecksum(header.UDPProtocolNumber, toStackAddress(source.Addr()), toStackAddress(destination.Addr()), length)
	// 0 means "no checksum". RFC 768 sends its equivalent.
	encoded.SetChecksum(cmp.Or(^encoded.CalculateChecksum(checksum.Checksum(payload, pseudoHeaderSum)), 0xffff))
	return encoded
}
