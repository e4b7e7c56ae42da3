package ingress

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestNewSignatureAloneIsNotSentToListeners(t *testing.T) {
	f := newFixture(t)
	cached := f.ingress.tickets.getOrCreate(f.now, ticketKey{id: 1})
	for index, testCase := range []struct {
		name           string
		ports          []string
		isSentExpected bool
	}{
		{"the first statement", nil, true},
		{"no ranges again", nil, false},
		{"a port", []string{"80"}, true},
		{"a later expiry of that port", []string{"80"}, true},
		{"its removal", nil, true},
	} {
		previous := cached.statement.requestID
		content := token.Encode(&wirev1.ServiceStatement{Index: uint64(index), Ports: testCase.ports})
		cached.storeStatement(f.now, uint64(index), token.Encode(&wirev1.Signed{Content: content, Signature: make([]byte, 64)}))
		if isSent := cached.statement.requestID != previous; isSent != testCase.isSentExpected {
			t.Errorf("%s: is_sent=%t, expected %t", testCase.name, isSent, testCase.isSentExpected)
		}
	}
}
