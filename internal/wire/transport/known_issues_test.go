package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// Each test here asserts a known issue, and fails once that is fixed.

// See journal/bug-many-sources-fill-handshakes.md.
func TestKnownIssueManySourcesExcludeOthers(t *testing.T) {
	limiter := handshakeLimiter{sourceCounts: map[netip.Prefix]int{}}
	for index := range 1 + reservedHandshakes/sourceHandshakeShare {
		fillLimiter(&limiter, func(int) string { return fmt.Sprintf("198.18.%d.%d", index/256, index%256) })
	}
	if limiter.tryAcquire(netip.MustParsePrefix("192.0.2.1/32")) {
		t.Fatal("the known issue no longer shows: a source with no pending handshake was admitted")
	}
}

// readSendingSecret uses reflection, because crypto/tls reports no key update.
func readSendingSecret(conn *tls.Conn) []byte {
	return bytes.Clone(reflect.ValueOf(conn).Elem().FieldByName("out").FieldByName("trafficSecret").Bytes())
}

// See journal/bug-connections-keep-tls-keys.md.
func TestKnownIssueConnectionKeepsKeyBeyondUsageLimit(t *testing.T) {
	// RFC 8446, section 5.5, allows 2^24.5 full records for one key, which is 362 GiB.
	const transferredSize = 1 << 40
	limits := Limits{MaxFrameSize: 100, MaxQueueSize: 1 << 20}
	address, accepted := startServer(t, newServerConfig(t, protocol.Edge))
	secured, err := DialTLS(t.Context(), TCP{}, address, newClientConfig(protocol.Edge))
	mustSucceed(t, err)
	initialSecret := readSendingSecret(secured)
	client, server := NewConn(secured, limits), NewConn(<-accepted, limits)
	for _, conn := range []*Conn{client, server} {
		t.Cleanup(conn.Close)
		conn.socket.transferredSize.Store(transferredSize)
	}
	mustSucceed(t, client.Send(nil, protocol.Flow{}, 1, 0, []byte("frame")))
	errReceived := errors.New("the frame has arrived")
	err = server.ReadFrames(func(Frame) error { return errReceived })
	if hasSameKey := bytes.Equal(readSendingSecret(secured), initialSecret); !errors.Is(err, errReceived) || len(initialSecret) == 0 || !hasSameKey {
		t.Fatalf("the known issue no longer shows: has_same_key=%t error=%v", hasSameKey, err)
	}
}
