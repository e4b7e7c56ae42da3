package e2e

import (
	"cmp"
	"crypto"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
)

// resolvedRootVariable names a directory into which the package systemd-resolved is unpacked, because installing it replaces resolv.conf.
const resolvedRootVariable = "HOLDFAST_TEST_RESOLVED_ROOT"

func findResolvedProgram(path string) string {
	return filepath.Join(cmp.Or(os.Getenv(resolvedRootVariable), "/"), path)
}

// signedZone is the zone "example.", in which every name has an address. A name that starts with "forged." has one that its signature does not match.
type signedZone struct {
	key    *dns.DNSKEY
	signer crypto.Signer
}

func newSignedZone(t *testing.T) signedZone {
	key := &dns.DNSKEY{
		Hdr: dns.RR_Header{Name: "example.", Rrtype: dns.TypeDNSKEY, Class: dns.ClassINET, Ttl: 1}, Flags: dns.ZONE | dns.SEP, Protocol: 3, Algorithm: dns.ECDSAP256SHA256,
	}
	privateKey, err := key.Generate(256)
	requireNoError(t, err)
	return signedZone{key, privateKey.(crypto.Signer)}
}

func (z signedZone) sign(record dns.RR) []dns.RR {
	now := uint32(time.Now().Unix())
	signature := &dns.RRSIG{
		Hdr: dns.RR_Header{Ttl: 1}, Algorithm: z.key.Algorithm, Inception: now - 3600, Expiration: now + 3600, KeyTag: z.key.KeyTag(), SignerName: "example.",
	}
	_ = signature.Sign(z.signer, []dns.RR{record})
	return []dns.RR{record, signature}
}

func (z signedZone) ServeDNS(writer dns.ResponseWriter, query *dns.Msg) {
	reply, question := new(dns.Msg).SetReply(query), query.Question[0]
	reply.RecursionAvailable = true
	reply.SetEdns0(dns.DefaultMsgSize, true)
	parse := func(format string) dns.RR {
		record, _ := dns.NewRR(fmt.Sprintf(format, question.Name))
		return record
	}
	switch {
	case question.Qtype == dns.TypeDNSKEY && question.Name == "example.":
		reply.Answer = z.sign(dns.Copy(z.key))
	case question.Qtype == dns.TypeA:
		if reply.Answer = z.sign(parse("%s 1 A 192.0.2.80")); strings.HasPrefix(question.Name, "forged.") {
			reply.Answer[0] = parse("%s 1 A 192.0.2.66")
		}
	default:
		start, _ := dns.NewRR("example. 1 SOA example. example. 1 1 1 1 1")
		reply.Ns = append(z.sign(start), z.sign(parse(`%s 1 NSEC \000.%[1]s A RRSIG NSEC`))...)
	}
	_ = writer.WriteMsg(reply)
}

// startValidatingSite runs systemd-resolved on the laptop with DNSSEC=yes and settings, and serves a signedZone at 10.99.9.9.
// It returns nil in the process that has started the test in namespaces.
func startValidatingSite(t *testing.T, settings string) *site {
	resolved := findResolvedProgram("lib/systemd/systemd-resolved")
	for _, program := range []string{resolved, "dbus-daemon"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is missing: see %s", program, resolvedRootVariable)
		}
	}
	if !enterNamespaces(t) {
		return nil
	}
	s, zone := startSite(t), newSignedZone(t)
	runShell(t, "ip address add 10.99.9.9/32 dev lo")
	socket, err := net.ListenPacket("udp", "10.99.9.9:53")
	requireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	go func() { _ = dns.ActivateAndServe(nil, socket, zone) }()

	t.Setenv("SETTINGS", "[Resolve]\nDNSSEC=yes\nLLMNR=no\nMulticastDNS=no\nFallbackDNS=\n"+settings+"\n")
	t.Setenv("TRUST_ANCHOR", strings.Replace(zone.key.ToDS(dns.SHA256).String(), "\t1\t", " ", 1)+"\n")
	// These mounts are private to the laptop.
	s.laptop.require(`cp /etc/nsswitch.conf /etc/passwd .; mount -t tmpfs -o mode=755 tmpfs /etc; mkdir -p /etc/systemd /etc/dnssec-trust-anchors.d /run/systemd
		grep -q ^systemd-resolve: passwd || echo systemd-resolve:x:991:991::/:/bin/false >> passwd
		install -m 644 nsswitch.conf passwd /etc; echo "$SETTINGS" > /etc/systemd/resolved.conf; echo "$TRUST_ANCHOR" > /etc/dnssec-trust-anchors.d/example.positive
		ln -s /run/systemd/resolve/stub-resolv.conf /etc/resolv.conf`)
	t.Setenv("DBUS_SYSTEM_BUS_ADDRESS", "unix:path=/run/bus")
	config := s.writeFile("bus.conf", strings.Replace(busConfig, "<allow own", `<allow user="*"/><allow own`, 1))
	s.laptop.start("bus", "dbus-daemon", "--nofork", "--config-file="+config)
	waitUntil(t, convergenceTimeout, "the bus listens", func() error { return s.laptop.checkOutput("test -e /run/bus", "") })
	s.laptop.start("resolved", resolved)
	waitUntil(t, convergenceTimeout, "systemd-resolved answers", func() error { return s.laptop.checkOutput(findResolvedProgram("usr/bin/resolvectl")+" dns", "") })
	return s
}

// requireLookups takes the start of each name's address, or "" for a name that must not resolve.
func (s *site) requireLookups(stage string, expected map[string]string) {
	s.t.Helper()
	for name, prefix := range expected {
		if prefix != "" {
			waitUntil(s.t, convergenceTimeout, stage+": "+name+" resolves", func() error { return s.laptop.checkOutput("getent ahostsv4 "+name, prefix) })
		} else if output, err := s.laptop.run("getent ahostsv4 " + name); err == nil {
			s.t.Errorf("%s: %s resolves to %q, expected a failure", stage, name, output)
		}
	}
}

func TestNameBelowRoutingDomainKeepsDNSSEC(t *testing.T) {
	s := startValidatingSite(t, "")
	if s == nil {
		return
	}
	s.laptop.require(findResolvedProgram("usr/bin/resolvectl") + " dns eth0 10.99.9.9")
	expected := map[string]string{"db.wms.corp.example": "192.0.2.80", "forged.wms.corp.example": "", "www.example": "192.0.2.80", "forged.example": ""}
	s.requireLookups("without the tunnel", expected)
	tunnel := s.startTunnel("tunnel")
	expected["wms.corp.example"] = "198.1"
	s.requireLookups("running", expected)
	tunnel.Kill()
	expected["wms.corp.example"] = ""
	s.requireLookups("crashed", expected)
}

func TestFallbackServersKeepDNSSECAndOutlastPause(t *testing.T) {
	s := startValidatingSite(t, "FallbackDNS=10.99.9.9")
	if s == nil {
		return
	}
	expected := map[string]string{"forged.wms.corp.example": "", "www.example": "192.0.2.80", "forged.example": ""}
	s.requireLookups("without the tunnel", expected)
	tunnel := s.startTunnel("tunnel")
	s.requireLookups("running", map[string]string{"wms.corp.example": "198.1"})
	s.requireLookups("running", expected)
	tunnel.Pause()
	defer tunnel.Resume()
	s.requireLookups("paused", map[string]string{"new.example": "192.0.2.80"})
	s.requireLookups("paused", expected)
}
