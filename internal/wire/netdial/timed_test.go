package netdial

import (
	"context"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"
)

// newStaticResolver returns a resolver that answers every name with addresses.
func newStaticResolver(t *testing.T, addresses ...string) *net.Resolver {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	go func() {
		_ = dns.ActivateAndServe(nil, socket, dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
			reply := new(dns.Msg).SetReply(query)
			reply.RecursionAvailable = true
			for _, ip := range addresses {
				if record, _ := dns.NewRR(query.Question[0].Name + " A " + ip); query.Question[0].Qtype == dns.TypeA {
					reply.Answer = append(reply.Answer, record)
				}
			}
			_ = writer.WriteMsg(reply)
		}))
	}()
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", socket.LocalAddr().String())
	}}
}

func TestSilentFirstAddressDoesNotHideSecond(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialer := &net.Dialer{
		Resolver: newStaticResolver(t, "127.0.0.60", "127.0.0.1"),
		ControlContext: func(ctx context.Context, _, address string, _ syscall.RawConn) error {
			if strings.HasPrefix(address, "127.0.0.60:") {
				<-ctx.Done()
			}
			return ctx.Err()
		},
	}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		return DialStaggered(ctx, dialer, "tcp", address, nextAddressDelay)
	}
	conn, _, err := DialTimed(t.Context(), dial, strings.Replace(listener.Addr().String(), "127.0.0.1", "edge.example.", 1), 10*time.Second)
	if err != nil {
		t.Fatalf("DialTimed = %v, expected a connection to the second address", err)
	}
	conn.Close()
}
