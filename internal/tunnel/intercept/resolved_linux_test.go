package intercept

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/godbus/dbus/v5"
	"golang.org/x/sys/unix"
)

// serveFakeBus stores the value of each SetLink call in settings, and answers every call with an empty reply.
func serveFakeBus(conn net.Conn, settings map[string]any) {
	defer conn.Close()
	reader := bufio.NewReader(conn)
	for _, reply := range []string{"REJECTED ANONYMOUS\r\n", "OK 0\r\n"} {
		_, _ = reader.ReadString('\n')
		_, _ = io.WriteString(conn, reply)
	}
	_, _ = reader.ReadString('\n')
	for call, err := dbus.DecodeMessage(reader); err == nil; call, err = dbus.DecodeMessage(reader) {
		if setting, found := strings.CutPrefix(call.Headers[dbus.FieldMember].Value().(string), "SetLink"); found {
			settings[setting] = call.Body[1]
		}
		reply := dbus.Message{Type: dbus.TypeMethodReply, Headers: map[dbus.HeaderField]dbus.Variant{dbus.FieldReplySerial: dbus.MakeVariant(call.Serial())}}
		_ = reply.EncodeTo(conn, binary.LittleEndian)
	}
}

// recordLinkSettings returns what a tunnel sets for its link, if the manager of systemd-resolved has one server in serversProperty, and DNSSEC on.
func recordLinkSettings(t *testing.T, serversProperty string, tunnelServer netip.Addr) map[string]any {
	settings := map[string]any{}
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go serveFakeBus(far, settings)
		conn := mustSucceed(dbus.NewConn(near))
		defer conn.Close()
		if err := conn.Auth([]dbus.Auth{dbus.AuthAnonymous()}); err != nil {
			t.Fatal(err)
		}
		found := resolvedSettings{manager: busProperties{
			serversProperty: dbus.MakeVariant([]managerServer{{Family: unix.AF_INET, Address: []byte{192, 0, 2, 53}}}), "DNSSEC": dbus.MakeVariant("yes"),
		}}.buildUpstreams(func(nameServer) bool { return false })
		if len(found.defaults) != 1 {
			t.Fatalf("defaults = %v, expected the server of %s", found.defaults, serversProperty)
		}
		link := &resolvedLink{linkIndex: 7, server: tunnelServer}
		link.conn.Store(conn)
		link.PlanDomains(dnsCoverage{Names: []string{"wms.corp.example"}}, searchList{})
		if err := link.Reconcile(found); err != nil {
			t.Fatal(err)
		}
	})
	return settings
}

func TestLinkThatReplacesFallbackServersKeepsDNSSEC(t *testing.T) {
	tunnelServer := netip.MustParseAddr("198.18.0.2")
	if settings := recordLinkSettings(t, "DNSEx", tunnelServer); settings["DefaultRoute"] != false {
		t.Fatalf("settings = %v beside a global server, expected DefaultRoute=false", settings)
	}
	settings := recordLinkSettings(t, "FallbackDNSEx", tunnelServer)
	for name, expected := range map[string]any{"DefaultRoute": true, "DNSSEC": "yes", "DNSSECNegativeTrustAnchors": []string{"holdfast.internal", "wms.corp.example"}} {
		if !reflect.DeepEqual(settings[name], expected) {
			t.Errorf("%s = %v, expected %v", name, settings[name], expected)
		}
	}
}
