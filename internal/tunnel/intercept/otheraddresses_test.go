package intercept

import (
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
)

// The fixture covers 10.20.0.0/24, fd20::/64 and *.site.example.
var dualStackZone = []string{
	"both.example. A 10.20.0.5", "both.example. AAAA fd20::5", "both.example. AAAA 2001:db8::5",
	"mapped.example. A 10.20.0.5", "mapped.example. AAAA ::ffff:10.20.0.5",
	"dns64.example. A 10.20.0.5", "dns64.example. AAAA 2001:db8:64::a14:5", `dns64.example. HTTPS 1 . mandatory="ipv6hint" alpn="h2" ipv6hint="2001:db8:64::a14:5"`,
	"www.example. A 192.0.2.2", "www.example. AAAA 2001:db8:64::a14:5", `www.example. HTTPS 1 . ipv4hint="192.0.2.2"`,
	`target.example. SVCB 1 db.site.example. ipv4hint="192.0.2.1"`, `hinted.example. HTTPS 1 . ipv4hint="10.20.0.5" ipv6hint="2001:db8::5"`,
	"_sip._tcp.example. SRV 0 0 5060 dns64.example.", "fails-a.example. AAAA 2001:db8::5", "fails-aaaa.example. A 192.0.2.2",
}

func serveDualStackZone(writer dns.ResponseWriter, query *dns.Msg) {
	question, reply := query.Question[0], new(dns.Msg).SetReply(query)
	if question.Name == "fails-"+strings.ToLower(dns.TypeToString[question.Qtype])+".example." {
		reply.Rcode = dns.RcodeServerFailure
	}
	for _, text := range dualStackZone {
		record := mustSucceed(dns.NewRR(text))
		if header := record.Header(); header.Name == question.Name && header.Rrtype == question.Qtype {
			reply.Answer = append(reply.Answer, record)
		} else if question.Qtype == dns.TypeSRV && header.Name == "dns64.example." && header.Rrtype != dns.TypeHTTPS {
			reply.Extra = append(reply.Extra, record)
		}
	}
	_ = writer.WriteMsg(reply)
}

func TestCoveredServerKeepsOnlyAddressesInsideTunnel(t *testing.T) {
	f := startFixture(t, startNameServer(t, serveDualStackZone))
	for question, expected := range map[string]string{
		"both.example. AAAA":     "NOERROR, fd20::5",
		"mapped.example. AAAA":   "NOERROR, ::ffff:10.20.0.5",
		"dns64.example. A":       "NOERROR, 10.20.0.5",
		"dns64.example. AAAA":    "NOERROR",
		"dns64.example. HTTPS":   `NOERROR, 1 . alpn="h2"`,
		"www.example. AAAA":      "NOERROR, 2001:db8:64::a14:5",
		"www.example. HTTPS":     `NOERROR, 1 . ipv4hint="192.0.2.2"`,
		"target.example. SVCB":   "NOERROR, 1 db.site.example.",
		"hinted.example. HTTPS":  "NOERROR, 1 .",
		"_sip._tcp.example. SRV": "NOERROR, 0 0 5060 dns64.example., 10.20.0.5",
		"fails-a.example. AAAA":  "SERVFAIL",
		"fails-aaaa.example. A":  "NOERROR, 192.0.2.2",
	} {
		name, queryType, _ := strings.Cut(question, " ")
		reply := f.exchange(new(dns.Msg).SetQuestion(name, dns.StringToType[queryType]))
		actual := dns.RcodeToString[reply.Rcode]
		for _, record := range slices.Concat(reply.Answer, reply.Extra) {
			actual += ", " + strings.TrimPrefix(record.String(), record.Header().String())
		}
		if actual != expected {
			t.Errorf("%s: reply = %q, expected %q", question, actual, expected)
		}
	}
}
