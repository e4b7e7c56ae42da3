package endpoint

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const lossIndex, restorationIndex = 7, 8

// signAttributes returns a statement for the first client from the state at stateIndex, which is current now.
func (n *network) signAttributes(stateIndex uint64, attributes ...string) *wirev1.CircuitMessage {
	credentials := clientCredentials[0]
	return &wirev1.CircuitMessage{AttributeStatement: token.Encode(token.SignAttributeStatement(n.key.SigningKey, credentials.ClusterID, &wirev1.AttributeStatement{
		IdentityId: credentials.ID, Index: lossIndex, StateIndex: stateIndex, CurrentAtMs: n.getTime().UnixMilli(), Attributes: attributes,
	}))}
}

// connectPresenting returns a stream whose host has presented the attribute of its client's token.
func (n *network) connectPresenting() (*dial, *Stream, *Conn) {
	n.run(time.Second)
	client, host := n.connect(DialOptions{})
	conn := NewConn(new(driver.Driver), host)
	conn.presentAttributes(host.Side.(*hostEnd))
	n.run(time.Second)
	return client, host, conn
}

func TestLateStatementKeepsStreamWithRestoredAttribute(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	late := n.signAttributes(lossIndex)
	client, host, conn := n.connectPresenting()
	n.intercept = func(frame *testFrame) bool {
		message := new(wirev1.CircuitMessage)
		if frame.header.Kind == protocol.KindMessage && message.UnmarshalVT(frame.body) == nil && message.GetAttributeRequest() != nil {
			n.schedule(time.Second, func() { n.sendMessage(protocol.RouteFirst, n.signAttributes(restorationIndex, "dock")) })
		}
		return true
	}
	n.sendMessage(protocol.RouteFirst, late)
	n.runUntil(time.Second, conn.isSuspended)
	must(client.Write(n.now, []byte("upload")))
	client.Close(n.now)
	if n.run(time.Second / 2); conn.isReadable() || client.HasEnded() {
		t.Errorf("is_readable=%t is_confirmed=%t during the suspension, expected neither", conn.isReadable(), client.HasEnded())
	}
	n.run(2 * time.Second)
	if !conn.isReadable() || n.readAll(host) != "upload" || !client.HasEnded() || errors.Join(client.Err(), host.Err()) != nil {
		t.Errorf("is_readable=%t client error=%v host error=%v, expected a complete upload", conn.isReadable(), client.Err(), host.Err())
	}
}

func TestLostAttributeResetsStream(t *testing.T) {
	for name, test := range map[string]struct {
		isSignedEarlier bool
		expectedWithin  time.Duration
	}{
		"statement from after the presentation":  {false, attributeSweepDelay + testRoundTrip},
		"statement from before the presentation": {true, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, Config{})
			statement := n.signAttributes(lossIndex)
			client, host, conn := n.connectPresenting()
			if !test.isSignedEarlier {
				statement = n.signAttributes(lossIndex)
			}
			n.sendMessage(protocol.RouteFirst, statement)
			n.schedule(time.Second/2, func() {
				_, _ = client.Write(n.now, []byte("after the loss"))
				client.Close(n.now)
			})
			n.runUntil(test.expectedWithin, host.HasEnded)
			n.run(time.Second)
			size, err := host.Read(n.now, make([]byte, 100))
			if size > 0 || !errors.Is(err, apierror.PermissionDenied) || !conn.isReadable() || client.Err() == nil {
				t.Errorf("Read = %d, %v, client error=%v; expected no data, and a reset at both ends", size, err, client.Err())
			}
		})
	}
}

func TestNewestStateDecidesAttributesOfLaterStreams(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	_, host := n.connect(DialOptions{})
	conn := NewConn(new(driver.Driver), host)
	for index, step := range []struct {
		stateIndex           uint64
		attributes, expected []string
	}{
		{lossIndex, nil, nil},
		{restorationIndex, []string{"dock"}, []string{"dock"}},
		// A controller that is behind signs later.
		{lossIndex, nil, []string{"dock"}},
	} {
		n.sendMessage(protocol.RouteFirst, n.signAttributes(step.stateIndex, step.attributes...))
		n.run(time.Second)
		if kept := conn.presentAttributes(host.Side.(*hostEnd)); !slices.Equal(kept, step.expected) {
			t.Errorf("step=%d: attributes=%q, expected %q", index, kept, step.expected)
		}
	}
}
