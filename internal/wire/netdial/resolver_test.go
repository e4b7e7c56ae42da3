package netdial

import (
	"bufio"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/miekg/dns"
)

// answerAndroidCommand answers router.example, and refuses every other name.
func answerAndroidCommand(conn net.Conn) {
	defer conn.Close()
	command, _ := bufio.NewReader(conn).ReadString(0)
	encoded, isKnown := strings.CutPrefix(strings.TrimSuffix(command, "\x00"), "resnsend 0 0 ")
	packed, _ := base64.StdEncoding.DecodeString(encoded)
	var query dns.Msg
	if !isKnown || query.Unpack(packed) != nil || query.Question[0].Name != "router.example." {
		_ = binary.Write(conn, binary.BigEndian, -int32(syscall.EPERM))
		return
	}
	reply := new(dns.Msg).SetReply(&query)
	record, _ := dns.NewRR("router.example. A 192.0.2.7")
	reply.Answer = []dns.RR{record}
	packed, _ = reply.Pack()
	_ = binary.Write(conn, binary.BigEndian, []int32{dns.RcodeSuccess, int32(len(packed))})
	_, _ = conn.Write(packed)
}

func TestAndroidResolverAsksSystemService(t *testing.T) {
	path := filepath.Join(t.TempDir(), "socket")
	listener, err := net.Listen("unix", path)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go answerAndroidCommand(conn)
		}
	}()
	resolver := selectResolver("android", path)
	// This is what a build without cgo does.
	resolver.PreferGo = true
	if addresses, err := resolver.LookupIP(t.Context(), "ip4", "router.example."); fmt.Sprint(addresses) != "[192.0.2.7]" {
		t.Errorf("addresses=%v error=%v, expected 192.0.2.7", addresses, err)
	}
	if _, err := resolver.LookupIP(t.Context(), "ip4", "other.example."); err == nil || !strings.Contains(err.Error(), syscall.EPERM.Error()) {
		t.Errorf("error=%v, expected the service's error", err)
	}
}
