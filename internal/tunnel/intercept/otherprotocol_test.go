package intercept

import (
	"encoding/binary"
	"testing"

	"github.com/miekg/dns"
)

func TestOnlyImpossibleHeaderIsOtherProtocol(t *testing.T) {
	update := new(dns.Msg).SetUpdate(".")
	update.RemoveName([]dns.RR{&dns.ANY{Hdr: dns.RR_Header{Name: "."}}})
	for _, message := range []*dns.Msg{
		new(dns.Msg), new(dns.Msg).SetQuestion(".", dns.TypeA), new(dns.Msg).SetQuestion(".", dns.TypeA).SetEdns0(512, false), update,
	} {
		encoded, err := message.Pack()
		if err != nil {
			t.Fatal(err)
		}
		if isOtherProtocol(append(binary.BigEndian.AppendUint16(nil, uint16(len(encoded))), encoded...)) {
			t.Errorf("message=%x is taken for another protocol", encoded)
		}
	}
	const tlsHello = "\x16\x03\x01\x02\x00\x01\x00\x01\xfc\x03\x03\x00\x00\x00"
	for _, prefix := range []string{"SSH-2.0-OpenSSH", "GET / HTTP/1.1", tlsHello} {
		if !isOtherProtocol([]byte(prefix)) {
			t.Errorf("prefix=%q is taken for DNS", prefix)
		}
	}
}
