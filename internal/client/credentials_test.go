package client

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// answerRenewals makes issuer renew the certificate of device.
func (n *testNetwork) answerRenewals(device *testDevice, issuer *pki.Credentials) {
	n.intercept = func(message *wirev1.DeviceMessage) *wirev1.EdgeMessage {
		if message.GetRenew() == nil {
			return nil
		}
		held := device.Credentials()
		renewed := must(issuer.IssueCredentials(held.Role, held.ID, held.Name, held.Key, n.getTime()))
		return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Renew{Renew: &wirev1.RenewReply{Chain: renewed.Chain, Roots: renewed.Roots}}}
	}
}

func (n *testNetwork) issueExpiringCredentials(remaining time.Duration) *pki.Credentials {
	credentials := n.issueCredentials()
	issuedAt := n.getTime().Add(remaining - pki.LeafLifetime)
	credentials.Chain = must(testIssuer.IssueCredentials(credentials.Role, credentials.ID, credentials.Name, credentials.Key, issuedAt)).Chain
	return credentials
}

func TestIdleDeviceWithoutSessionRenews(t *testing.T) {
	n := newTestNetwork(t, time.Millisecond)
	device := n.startDevice(n.issueExpiringCredentials(pki.RenewalWindow+time.Hour), func(config *Config) { config.NeedsIDToken = true })
	n.answerRenewals(device, testIssuer)
	device.logIn()
	n.isDown = true
	n.runFor(2 * testTokenLifetime)
	n.isDown = false
	n.expectWithin(time.Hour, "the device renews", func() bool { return device.saved != nil })
}

func TestConnectionThatOverlapsRenewalIsReplaced(t *testing.T) {
	n := newTestNetwork(t, time.Millisecond, 60*time.Millisecond)
	host := n.startDevice(n.issueExpiringCredentials(time.Hour), nil, "edge-1", "edge-2")
	n.answerRenewals(host, testIssuer)
	host.listen()
	n.runFor(time.Minute)
	for _, r := range n.routers {
		if !r.conns[0].isClosed {
			t.Errorf("the connection to %s still presents the replaced certificate", r.Name)
		}
	}
}

func TestIdleDeviceFollowsRotationAndAnnouncesOnlySavedRoot(t *testing.T) {
	n := newTestNetwork(t, time.Millisecond)
	successor, issuer := must(testRoot.NewSuccessor(testEpoch)), *testIssuer
	issuer.Roots = [][]byte{successor.Certificate, testRoot.Certificate}
	rotated := must(issuer.WithIssuerChain(must(successor.CertifyIssuer(issuer.Name, issuer.Issuer.PublicKey(), testEpoch)), testEpoch))
	savedRootID := testIssuer.ReadRootID()
	device := n.newDevice(func(config *Config) { config.ReadSavedRootID = func() pki.RootID { return savedRootID } })
	n.answerRenewals(device, rotated)
	device.logIn()
	n.requiredRootID = uint64(rotated.ReadRootID())
	n.expectWithin(5*time.Minute, "the device renews", func() bool { return device.saved != nil })
	isAnnounced := func() bool {
		return n.countReceived(func(message *wirev1.DeviceMessage) bool {
			return message.GetPing().GetSavedRootId() == n.requiredRootID
		}) > 0
	}
	if n.runFor(time.Minute); isAnnounced() {
		t.Fatal("the device announced a certificate that it has not saved")
	}
	savedRootID = rotated.ReadRootID()
	n.expectWithin(time.Minute, "the device announces the new root", isAnnounced)
}
