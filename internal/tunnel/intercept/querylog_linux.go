package intercept

import (
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"net/netip"
	"slices"

	"github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/wirrin-logistics/holdfast/internal/tunnel"
)

// These are from linux/netfilter/nfnetlink_log.h.
const (
	logConfigMessage                                         = unix.NFNL_SUBSYS_ULOG<<8 | 1
	logCommandAttribute, logModeAttribute, logQueueAttribute = 1, 2, 5
	logBindCommand, logCopyPacketMode                        = 1, 2
	logInputLinkAttribute, logOutputLinkAttribute            = 4, 5
	logPayloadAttribute                                      = 9
)

const logBufferSize = 4 << 20

// serveQueryLog answers the UDP probes of forwardedQueryPaths, which the kernel copies to the NFLOG group with the number
// of socket's port. Each is answered as if it had been redirected to socket. It returns nil if the kernel refuses the group.
func (s *dnsService) serveQueryLog(socket *dnsSocket, port uint16) io.Closer {
	conn, err := netlink.Dial(unix.NETLINK_NETFILTER, nil)
	if err != nil {
		return nil
	}
	attributes := netlink.NewAttributeEncoder()
	attributes.ByteOrder = binary.BigEndian
	attributes.Uint8(logCommandAttribute, logBindCommand)
	attributes.Bytes(logModeAttribute, append(binary.BigEndian.AppendUint32(nil, maxPacketSize), logCopyPacketMode, 0))
	attributes.Uint32(logQueueAttribute, 1)
	encoded, _ := attributes.Encode()
	request := append(binary.BigEndian.AppendUint16([]byte{unix.AF_UNSPEC, unix.NFNETLINK_V0}, port), encoded...)
	if _, err := conn.Execute(netlink.Message{Header: netlink.Header{Type: logConfigMessage, Flags: netlink.Request | netlink.Acknowledge}, Data: request}); err != nil {
		conn.Close()
		return nil
	}
	_ = conn.SetReadBuffer(logBufferSize)
	go func() {
		for {
			messages, err := conn.Receive()
			if err != nil && !errors.Is(err, unix.ENOBUFS) {
				return
			}
			for _, message := range messages {
				go s.answerLoggedQuery(message.Data[min(nl.SizeofNfgenmsg, len(message.Data)):], socket, port)
			}
		}
	}()
	return conn
}

func (s *dnsService) answerLoggedQuery(attributes []byte, socket *dnsSocket, port uint16) {
	query, payload := parseDatagram(findAttribute(attributes, logPayloadAttribute))
	inputLink, outputLink := findAttribute(attributes, logInputLinkAttribute), findAttribute(attributes, logOutputLinkAttribute)
	if payload == nil || len(inputLink) != 4 || len(outputLink) != 4 {
		return
	}
	local := selectLocalAddress(s.nameServers.Load().linkIndexes, int(binary.BigEndian.Uint32(inputLink)), query.Source.Addr())
	if key, isRedirected := redirectUDPFlow(query, netip.AddrPortFrom(local, port)); isRedirected {
		findServer := func(string, netip.AddrPort, netip.AddrPort) (nameServer, bool) {
			return s.selectServer(query.Destination, key.Source.Addr(), int(binary.BigEndian.Uint32(outputLink))), true
		}
		s.answerDatagram(key, payload, findServer, func(reply []byte) { socket.WriteReply(key, reply) })
	}
}

// parseDatagram returns a nil payload unless packet is a whole UDP datagram.
func parseDatagram(packet []byte) (key tunnel.FlowKey, payload []byte) {
	var network header.Network
	if version4 := header.IPv4(packet); version4.IsValid(len(packet)) {
		network = version4
	} else if version6 := header.IPv6(packet); version6.IsValid(len(packet)) {
		network = version6
	}
	if network == nil || network.TransportProtocol() != header.UDPProtocolNumber || len(network.Payload()) < header.UDPMinimumSize {
		return key, nil
	}
	datagram := header.UDP(network.Payload())
	key.Source, key.Destination = toAddrPort(network.SourceAddress(), datagram.SourcePort()), toAddrPort(network.DestinationAddress(), datagram.DestinationPort())
	return key, datagram.Payload()
}

// selectLocalAddress returns the lowest routable address of this machine in the IP version of client, if possible of the link with linkIndex.
func selectLocalAddress(linkIndexes map[netip.Addr]int, linkIndex int, client netip.Addr) (selected netip.Addr) {
	for _, ip := range slices.SortedFunc(maps.Keys(linkIndexes), netip.Addr.Compare) {
		switch {
		case ip.Is4() != client.Is4() || !ip.IsGlobalUnicast():
		case linkIndexes[ip] == linkIndex:
			return ip
		case !selected.IsValid():
			selected = ip
		}
	}
	return selected
}
