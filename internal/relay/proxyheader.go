package relay

import (
	"crypto/sha256"
	"net"
	"net/netip"
	"strconv"
	"strings"

	proxyproto "github.com/pires/go-proxyproto"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

// The types of Holdfast's TLVs, in the range that the PROXY protocol leaves to applications.
const (
	// TLVIdentity holds the caller's name.
	TLVIdentity proxyproto.PP2Type = 0xe0
	// TLVAttributes holds the caller's attributes, separated by commas. It is absent if there are none.
	TLVAttributes proxyproto.PP2Type = 0xe1
	// TLVService holds the service's name.
	TLVService proxyproto.PP2Type = 0xe2
	// TLVOmittedCount holds, in decimal, how many attributes TLVAttributes leaves out. It is absent if that is complete.
	TLVOmittedCount proxyproto.PP2Type = 0xe3
)

// callerPrefix is the unique local prefix fd68:6f6c:6466::/48.
var callerPrefix = [6]byte{0xfd, 'h', 'o', 'l', 'd', 'f'}

// DeriveCallerAddress returns the address that stands for an identity in a PROXY header:
// callerPrefix and the first 80 bits of the SHA-256 of its name. A server that ignores
// TLVs can still log, limit and allow callers by it.
func DeriveCallerAddress(name string) netip.Addr {
	digest := sha256.Sum256([]byte(name))
	var ip [16]byte
	copy(ip[copy(ip[:], callerPrefix[:]):], digest[:])
	return netip.AddrFrom16(ip)
}

// formatProxyHeader returns the PROXY protocol v2 header for a client that is connected to server.
// It leaves out the last omittedCount of attributes.
func formatProxyHeader(service string, client Conn, server net.Conn, attributes []string, omittedCount int) ([]byte, error) {
	// A test network's addresses may not parse. They then become [::]:0.
	local, _ := netip.ParseAddrPort(server.LocalAddr().String())
	remote, _ := netip.ParseAddrPort(server.RemoteAddr().String())
	source := netip.AddrPortFrom(DeriveCallerAddress(client.PeerName()), local.Port())
	destination := netip.AddrPortFrom(netip.AddrFrom16(remote.Addr().As16()), remote.Port())

	header := &proxyproto.Header{
		Version: 2, Command: proxyproto.PROXY, TransportProtocol: proxyproto.TCPv6,
		SourceAddr: net.TCPAddrFromAddrPort(source), DestinationAddr: net.TCPAddrFromAddrPort(destination),
	}
	if client.Network() == address.UDP {
		header.TransportProtocol = proxyproto.UDPv6
		header.SourceAddr = net.UDPAddrFromAddrPort(source)
		header.DestinationAddr = net.UDPAddrFromAddrPort(destination)
	}
	fields := []proxyproto.TLV{{Type: TLVIdentity, Value: []byte(client.PeerName())}}
	if attributes = attributes[:len(attributes)-omittedCount]; len(attributes) > 0 {
		fields = append(fields, proxyproto.TLV{Type: TLVAttributes, Value: []byte(strings.Join(attributes, ","))})
	}
	fields = append(fields, proxyproto.TLV{Type: TLVService, Value: []byte(service)})
	if omittedCount > 0 {
		fields = append(fields, proxyproto.TLV{Type: TLVOmittedCount, Value: []byte(strconv.Itoa(omittedCount))})
	}
	if err := header.SetTLVs(fields); err != nil {
		return nil, err
	}
	return header.Format()
}
