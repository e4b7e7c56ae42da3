package endpoint

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// sendRanges passes a statement that expires in 20 minutes to the listener, as an ingress does.
func (n *network) sendRanges(key token.SigningKey, serviceID uint32, index uint64, port string) {
	statement := &wirev1.ServiceStatement{ServiceId: serviceID, Index: index, ExpiryMs: n.getTime().Add(20 * time.Minute).UnixMilli(), Ports: []string{port}}
	signed := token.SignServiceStatement(key, n.host.config.Credentials().ClusterID, statement)
	n.sendMessage(protocol.RouteFirst, &wirev1.CircuitMessage{ServiceStatement: token.Encode(signed)})
	n.run(time.Second)
}

func TestOnlyANewerAuthenticStatementChangesTheRanges(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	n.sendRanges(n.key.SigningKey, testServiceID, 10, "tcp/80")
	n.sendRanges(n.key.SigningKey, testServiceID, 9, "tcp/1")
	n.sendRanges(n.key.SigningKey, testServiceID+1, 11, "tcp/2")
	n.sendRanges(token.SigningKey{ID: n.key.ID, Private: newTestKey(99).Private}, testServiceID, 12, "tcp/3")
	if _, ports := n.listener.Ranges(); !slices.Equal(ports, []string{"tcp/80"}) {
		t.Errorf("ports = %q after an older, another service's and a forged statement, expected tcp/80", ports)
	}
}

func TestExpiredRangesOpenNoStreamAndCloseNone(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	n.sendRanges(n.key.SigningKey, testServiceID, 10, "tcp/80")
	_, established := n.connect(DialOptions{})
	n.run(20 * time.Minute)
	n.logIn(n.host)
	n.logIn(n.clients[0], testServiceID)
	refused := n.dial(DialOptions{})
	n.run(time.Second)
	if !errors.Is(refused.endError, apierror.Rejected) || established.HasEnded() {
		t.Errorf("dial = %v and the open stream has ended=%t, expected REJECTED and false", refused.endError, established.HasEnded())
	}
	n.sendRanges(n.key.SigningKey, testServiceID, 10, "tcp/80")
	n.connect(DialOptions{})
}
