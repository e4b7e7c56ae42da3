package router_test

import (
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestOversizedRequestIsRefused(t *testing.T) {
	f := startFixture(t, 0)
	request := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Lookup{Lookup: &wirev1.LookupRequest{Token: strings.Repeat("x", 60<<10)}}}
	f.connectDevice(f.IssueCredentials(pki.RoleIdentity, "device")).expectRefusal("lookup", request, apierror.InvalidArgument)
}

func TestLargeRequestsDoNotCloseControlConnection(t *testing.T) {
	// 70 MiB exceed a full send queue and one write in progress, which hold 32 MiB each.
	const connectionCount, requestCount = 18, 250
	f := startFixture(t, 0)
	unenrolled, dialCount := f.replaceKey(f.IssueCredentials(pki.RoleIdentity, "other")), f.control.dialCount.Load()
	login := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Login{Login: &wirev1.LoginRequest{IdToken: strings.Repeat("x", 16<<10)}}}
	f.control.throttled.Store(true)
	for range connectionCount {
		noisy := f.connectDevice(unenrolled)
		for range requestCount {
			noisy.sendMessage(login)
		}
		// The router reads in order, so the Welcome follows its handling of every login.
		noisy.sendMessage(&wirev1.DeviceMessage{RequestId: 1, Body: &wirev1.DeviceMessage_Ping{Ping: &wirev1.Ping{}}})
		for noisy.receiveMessage().RequestId != 1 {
		}
	}
	f.control.throttled.Store(false)
	quiet := f.connectDevice(f.IssueCredentials(pki.RoleIdentity, "device"))
	f.WaitUntil("another device logs in", func() bool {
		_, err := quiet.sendRequest(quiet.buildLogin())
		return err == nil
	})
	if count := f.control.dialCount.Load() - dialCount; count != 0 {
		t.Errorf("reconnect_count=%d, expected 0", count)
	}
}

func TestInstanceMustBeUTF8(t *testing.T) {
	f := startFixture(t, 0)
	host := f.connectDevice(f.IssueCredentials(pki.RoleIdentity, "device"))
	host.expectRefusal("bind", host.buildBind("\xff"), apierror.InvalidArgument)
}

func TestHostCannotTakeAnotherBinding(t *testing.T) {
	f := startFixture(t, 0)
	host, other := f.connectDevice(f.IssueCredentials(pki.RoleIdentity, "device")), f.connectDevice(f.IssueCredentials(pki.RoleIdentity, "other"))
	other.expectRefusal("bind", host.buildBind(""), apierror.InvalidArgument)
	must(host.sendRequest(host.buildBind("")))
}

func TestReplacedKeyDoesNotExhaustConnectionLimit(t *testing.T) {
	f := startFixture(t, 0)
	credentials := f.IssueCredentials(pki.RoleIdentity, "other")
	replaced := f.replaceKey(credentials)
	for range 256 {
		f.connectDevice(replaced)
	}
	f.connectDevice(credentials).fetchToken()
}
