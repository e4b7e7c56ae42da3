package e2e

import (
	"net"
	"os"
	"strings"
	"testing"

	"github.com/miekg/dns"
)

// startLocalForwarder makes the laptop's only name server one on loopback, which asks upstream as dnsmasq would.
func (s *site) startLocalForwarder(upstream route) {
	requireNoError(s.t, os.WriteFile(s.laptop.resolvConfPath, []byte("nameserver 127.0.0.2\n"), 0))
	socket := s.laptop.listenPacket("127.0.0.2:53")
	go func() {
		_ = dns.ActivateAndServe(nil, socket, dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
			conn, err := upstream.dial("udp", "53")
			if err != nil {
				return
			}
			defer conn.Close()
			if reply, _, err := (&dns.Client{Timeout: exchangeTimeout}).ExchangeWithConn(query, &dns.Conn{Conn: conn}); err == nil {
				_ = writer.WriteMsg(reply)
			}
		}))
	}()
}

func TestRouterWithCoveredNameBehindLocalForwarder(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	runShell(t, "ip address add 192.0.2.80/32 dev lo")
	s.startAnnouncedRouter("other", "wms.corp.example:7500", "192.0.2.80:7500")
	unlisted := route{s.laptop, "", "10.99.1.1"}
	s.startLocalForwarder(unlisted)
	s.startTunnel("first", "--router", "other").Stop()
	// This start finds the router's name covered, and must still reach it.
	s.startTunnel("tunnel", "--router", "other")
	s.waitForLog("tunnel", `--exempt" address=wms.corp.example:7500`)
	for _, server := range []route{unlisted, {s.laptop, "", "127.0.0.2"}} {
		conn, err := server.dial("udp", "53")
		requireNoError(t, err)
		ip, err := exchangeQuery(conn, "wms.corp.example.")
		requireNoError(t, checkCondition(net.ParseIP(ip) != nil && ip != "192.0.2.80", "server=%s: address=%q error=%v", server.destination, ip, err))
	}
}

func TestDeclaredUpstreamOfLocalForwarderIsExempt(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	socket, err := net.ListenPacket("udp", clusterIP+":53")
	requireNoError(t, err)
	serveDNS(t, socket, "192.0.2.84")
	s.startLocalForwarder(route{s.laptop, "", clusterIP})
	s.startTunnel("tunnel", "--exempt", "udp://"+clusterIP+":53")
	waitForAnswer(t, route{s.laptop, "", "127.0.0.2"}, "www.example.", "192.0.2.84")
	for _, server := range []string{clusterIP, "127.0.0.2"} {
		if ip, err := queryAddress(route{s.laptop, "", server}, "wms.corp.example."); !strings.HasPrefix(ip, "198.1") {
			t.Errorf("server=%s gives a covered name address=%q error=%v, expected one of the tunnel", server, ip, err)
		}
	}
}
