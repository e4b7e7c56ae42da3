package intercept

import (
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
)

var zoneText = []string{
	"_ldap._tcp.site.example. SRV 0 0 389 db.site.example.", "db.site.example. A 192.0.2.1", "db.site.example. AAAA 2001:db8::1",
	`db.site.example. TXT "hello"`, "db.site.example. MX 1 mail.example.", `db.site.example. HTTPS 1 . ipv4hint="192.0.2.1"`,
	"alias.example. CNAME db.site.example.", "hosted.site.example. CNAME www.example.", "dangling.example. CNAME absent.site.example.",
	"www.example. A 192.0.2.2", "www.example. AAAA 2001:db8::2", `www.example. TXT "public"`, "www.example. MX 1 mail.example.",
	`www.example. HTTPS 1 . alpn="h2"`, `www.example. TYPE65280 \# 3 010203`, "public.example. CNAME www.example.",
	"large.example. TXT " + strings.Repeat(`"`+strings.Repeat("x", 250)+`" `, 12),
}

// serveZone answers as a recursive server would, and never for silent.example.
func serveZone(writer dns.ResponseWriter, query *dns.Msg) {
	question, reply := query.Question[0], new(dns.Msg).SetRcode(query, dns.RcodeNameError)
	if question.Name == "silent.example." {
		return
	}
	for _, text := range slices.Concat(slices.DeleteFunc(slices.Clone(zoneText), func(text string) bool { return !strings.Contains(text, "CNAME") }), zoneText) {
		record := mustSucceed(dns.NewRR(text))
		if record.Header().Name != question.Name {
			continue
		}
		if alias, isAlias := record.(*dns.CNAME); isAlias {
			reply.Answer, question.Name = append(reply.Answer, record), alias.Target
			continue
		}
		if reply.Rcode = dns.RcodeSuccess; record.Header().Rrtype == question.Qtype {
			reply.Answer = append(reply.Answer, record)
		}
	}
	if question.Qtype == dns.TypeSRV && len(reply.Answer) > 0 {
		reply.Extra = []dns.RR{mustSucceed(dns.NewRR(zoneText[1])), mustSucceed(dns.NewRR(zoneText[2]))}
	}
	reply.Truncate(getUDPSize(query))
	_ = writer.WriteMsg(reply)
}

func (f *fixture) exchange(query *dns.Msg) *dns.Msg {
	f.t.Helper()
	conn := &dns.Conn{Conn: f.connect("udp", "198.18.0.2:53")}
	defer conn.Close()
	reply, _, err := (&dns.Client{Timeout: testTimeout}).ExchangeWithConn(query, conn)
	if err != nil {
		f.t.Fatalf("%v: %v", query.Question, err)
	}
	return reply
}

func TestUncoveredNamesResolveAsWithoutTunnel(t *testing.T) {
	server := startNameServer(t, serveZone)
	f := startFixture(t, server)
	for _, name := range []string{"www.example.", "public.example.", "large.example.", "absent.example.", "site.example.", "1.2.0.192.in-addr.arpa."} {
		for _, queryType := range []uint16{dns.TypeA, dns.TypeAAAA, dns.TypeTXT, dns.TypeMX, dns.TypeHTTPS, dns.TypePTR, dns.TypeANY, 65280} {
			for _, size := range []uint16{0, 1232, 4096} {
				query := new(dns.Msg).SetQuestion(name, queryType)
				if size > 0 {
					query.SetEdns0(size, true)
				}
				expected, _, err := (&dns.Client{Timeout: testTimeout}).Exchange(query, server.String())
				if actual := f.exchange(query); err != nil || actual.String() != expected.String() {
					t.Fatalf("size=%d error=%v, reply:\n%s\nexpected:\n%s", size, err, actual, expected)
				}
			}
		}
	}
}

func TestCoveredNamesKeepRecordsButNoOtherAddress(t *testing.T) {
	f := startFixture(t, startNameServer(t, serveZone))
	assign := func(name string) string {
		return name + ". " + mustSucceed(f.names.AssignAddress(netip.Addr{}, name)).String()
	}
	for question, expected := range map[string]string{
		"_ldap._tcp.site.example. SRV": "_ldap._tcp.site.example. 0, " + assign("db.site.example"),
		"db.site.example. TXT":         "db.site.example. hello",
		"db.site.example. MX":          "db.site.example. 1",
		"db.site.example. HTTPS":       "",
		"db.site.example. ANY":         assign("db.site.example"),
		"absent.site.example. TXT":     "",
		"hosted.site.example. CNAME":   "",
		"hosted.site.example. TXT":     "hosted.site.example. public",
		"alias.example. A":             "alias.example. db.site.example., " + assign("db.site.example"),
		"alias.example. AAAA":          "alias.example. db.site.example.",
		"dangling.example. A":          "dangling.example. absent.site.example., " + assign("absent.site.example"),
	} {
		name, queryType, _ := strings.Cut(question, " ")
		reply := f.exchange(new(dns.Msg).SetQuestion(name, dns.StringToType[queryType]))
		var records []string
		for _, record := range slices.Concat(reply.Answer, reply.Extra) {
			records = append(records, record.Header().Name+" "+dns.Field(record, 1))
		}
		if actual := strings.Join(records, ", "); actual != expected || reply.Rcode != dns.RcodeSuccess {
			t.Errorf("%s: rcode=%d records=%q, expected %q", question, reply.Rcode, actual, expected)
		}
	}
}

func TestAddressOfExcludedNameIsExemptBeforeReply(t *testing.T) {
	f := startFixture(t, startNameServer(t, serveZone))
	f.SetView(View{IsSigned: true, Services: []Service{{Name: "all", Addresses: []string{"*.example", "192.0.2.2"}}}})
	f.exclusions.SetOwnHosts([]string{"public.example"})
	if reply := f.exchange(new(dns.Msg).SetQuestion("public.example.", dns.TypeA)); fmt.Sprint(listAddresses(reply.Answer)) != "[192.0.2.2]" {
		t.Errorf("reply = %s, expected the name server's", reply)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	requireExempt(t, f.system.(*fakeSystem), "192.0.2.2")
}

func TestQueriesForSilentServerDisplaceOnlyOlderQueries(t *testing.T) {
	received := make(chan struct{}, 2*maxForwardedQueries)
	f := startFixture(t, startNameServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		received <- struct{}{}
		serveZone(writer, query)
	}))
	flood := &dns.Conn{Conn: f.connect("udp", "198.18.0.2:53")}
	for range maxForwardedQueries + 10 {
		_ = flood.WriteMsg(new(dns.Msg).SetQuestion("silent.example.", dns.TypeA))
		select {
		case <-received:
		case <-time.After(testTimeout):
			t.Fatal("a query was not forwarded")
		}
	}
	if reply := f.exchange(new(dns.Msg).SetQuestion("www.example.", dns.TypeA)); len(reply.Answer) != 1 {
		t.Errorf("reply = %s, expected an address", reply)
	}
}

func TestSecondServerDoesNotHidePrivateName(t *testing.T) {
	t.Parallel()
	secondReplied := make(chan struct{})
	first := startNameServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		<-secondReplied
		time.Sleep(50 * time.Millisecond)
		serveZone(writer, query)
	})
	signal := sync.OnceFunc(func() { close(secondReplied) })
	second := startNameServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		_ = writer.WriteMsg(new(dns.Msg).SetRcode(query, dns.RcodeNameError))
		signal()
	})
	if reply := startFixture(t, first, second).exchange(new(dns.Msg).SetQuestion("www.example.", dns.TypeA)); len(reply.Answer) != 1 {
		t.Errorf("reply = %s, expected the first server's", reply)
	}
}

func TestUpdateIsForwardedByteForByte(t *testing.T) {
	server := mustSucceed(net.ListenPacket("udp", "127.0.0.1:0"))
	defer server.Close()
	update := new(dns.Msg).SetUpdate("office.example.")
	update.Insert([]dns.RR{mustSucceed(dns.NewRR("laptop.office.example. A 192.0.2.1"))})
	update.Compress = true
	sent, received := mustSucceed(update.Pack()), make([]byte, dns.MinMsgSize)
	_, _ = startFixture(t, toClientAddress(server.LocalAddr())).connect("udp", "198.18.0.2:53").Write(sent)
	_ = server.SetDeadline(time.Now().Add(testTimeout))
	if size, _, err := server.ReadFrom(received); !bytes.Equal(received[:size], sent) {
		t.Errorf("the server got %q, %v; expected %q", received[:size], err, sent)
	}
}

func TestZoneTransferArrivesWhole(t *testing.T) {
	const messageCount = 3
	listener := mustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	go func() {
		_ = dns.ActivateAndServe(listener, nil, dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
			for range messageCount {
				_ = writer.WriteMsg(new(dns.Msg).SetReply(query))
			}
		}))
	}()
	conn := &dns.Conn{Conn: startFixture(t, toClientAddress(listener.Addr())).connect("tcp", "198.18.0.2:53")}
	_ = conn.WriteMsg(new(dns.Msg).SetAxfr("office.example."))
	for index := range messageCount {
		if _, err := conn.ReadMsg(); err != nil {
			t.Fatalf("message %d: %v", index, err)
		}
	}
}

func TestAliasOfExcludedNameRevealsNoCoveredAddress(t *testing.T) {
	f := startFixture(t, startNameServer(t, serveZone))
	f.exclusions.SetOwnHosts([]string{"alias.example"})
	for queryType, expected := range map[uint16]string{dns.TypeA: "192.0.2.1", dns.TypeAAAA: "2001:db8::1"} {
		reply := f.exchange(new(dns.Msg).SetQuestion("alias.example.", queryType))
		if len(reply.Answer) != 1 || reply.Answer[0].Header().Name != "alias.example." || dns.Field(reply.Answer[0], 1) != expected {
			t.Errorf("answer = %v, expected only address=%s of alias.example", reply.Answer, expected)
		}
	}
}

func TestAliasOfOwnHostResolvesPastLocalForwarder(t *testing.T) {
	upstream := startNameServer(t, serveZone)
	var f atomic.Pointer[fixture]
	// Like unbound, this forwarder asks for the target by itself, and its query is redirected to the tunnel.
	f.Store(startFixture(t, startNameServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		redirected := dnsQuery{network: "tcp", server: nameServer{AddrPort: upstream}}.deriveQuery("db.site.example.", dns.TypeA)
		encoded, _ := f.Load().parseQuery(&redirected)
		target, reply := new(dns.Msg), new(dns.Msg).SetReply(query)
		_ = target.Unpack(encoded)
		reply.Answer = append([]dns.RR{mustSucceed(dns.NewRR("alias.example. CNAME db.site.example."))}, target.Answer...)
		_ = writer.WriteMsg(reply)
	})))
	f.Load().exclusions.SetOwnHosts([]string{"alias.example"})
	if reply := f.Load().exchange(new(dns.Msg).SetQuestion("alias.example.", dns.TypeA)); fmt.Sprint(listAddresses(reply.Answer)) != "[192.0.2.1]" {
		t.Errorf("reply = %s, expected the target's real address", reply)
	}
}
