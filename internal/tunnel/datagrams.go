package tunnel

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

const (
	// socketBufferSize is requested for a UDP socket that many flows share.
	socketBufferSize = 4 << 20
	// These bound a datagram and its control messages.
	maxPayloadSize, maxControlSize = 64 << 10, 256
)

// ForwardDatagrams gives each sender to socket its own flow to route, until ctx ends or the socket is closed.
// A reply comes from the local address that its flow was sent to, which a connected client requires.
func ForwardDatagrams(ctx context.Context, socket *net.UDPConn, route address.Route, dial DialFunc, logger *slog.Logger) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { socket.Close() })
	_ = socket.SetReadBuffer(socketBufferSize)
	if local, _ := socket.LocalAddr().(*net.UDPAddr); local.IP.IsUnspecified() {
		// The call for the other address family fails, and Windows has neither. The system then selects the source.
		_ = ipv4.NewPacketConn(socket).SetControlMessage(ipv4.FlagDst, true)
		_ = ipv6.NewPacketConn(socket).SetControlMessage(ipv6.FlagDst, true)
	}
	flows := &Flows{
		Dial:      dial,
		FindRoute: func(FlowKey) (address.Route, bool) { return route, true },
		Reply: func(key FlowKey, payload []byte) {
			// A broadcast or multicast address is no valid source.
			if _, _, err := socket.WriteMsgUDPAddrPort(payload, encodeSource(key.Destination.Addr()), key.Source); err != nil {
				_, _ = socket.WriteToUDPAddrPort(payload, key.Source)
			}
		},
		TryReply: func(key FlowKey, payload []byte) bool {
			return trySendDatagram(socket, payload, encodeSource(key.Destination.Addr()), key.Source)
		},
		Logger: logger,
	}
	limiter := rate.Sometimes{Interval: 10 * time.Second}
	receiver, batch := newDatagramReceiver(socket), new(transport.Batch)
	send := func(source netip.AddrPort, control, payload []byte) {
		flows.sendBatched(ctx, batch, FlowKey{Source: source, Destination: netip.AddrPortFrom(parseDestination(control), 0)}, payload)
	}
	for {
		err := receiver.receiveBatch(send)
		batch.Flush()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			limiter.Do(func() { logger.Error("cannot receive datagrams", "error", err) })
			time.Sleep(socketRetryDelay)
		}
	}
}

// parseDestination returns the local address in a datagram's control messages, or the zero value.
func parseDestination(control []byte) netip.Addr {
	var (
		version4 ipv4.ControlMessage
		version6 ipv6.ControlMessage
	)
	_, _ = version4.Parse(control), version6.Parse(control)
	if version4.Dst != nil {
		version6.Dst = version4.Dst
	}
	ip, _ := netip.AddrFromSlice(version6.Dst)
	return ip.Unmap()
}

// encodeSource returns the control message that sends a datagram from ip, or nil for the zero value.
func encodeSource(ip netip.Addr) []byte {
	if ip.Is4() {
		return (&ipv4.ControlMessage{Src: ip.AsSlice()}).Marshal()
	}
	return (&ipv6.ControlMessage{Src: ip.AsSlice()}).Marshal()
}
