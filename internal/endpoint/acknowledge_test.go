package endpoint

import (
	"errors"
	"syscall"
	"testing"
	"time"
)

func TestManualAckWithholdsConfirmation(t *testing.T) {
	for name, test := range map[string]struct {
		finish       func(n *network, host *Stream)
		expectsError bool
	}{
		"Acknowledge":           {func(n *network, host *Stream) { n.readAll(host); host.Acknowledge(n.now) }, false},
		"Acknowledge and Close": {func(n *network, host *Stream) { n.readAll(host); host.Acknowledge(n.now); host.Close(n.now) }, false},
		"data is unread":        {func(n *network, host *Stream) { host.Acknowledge(n.now); host.Close(n.now) }, true},
		"Close":                 {func(n *network, host *Stream) { n.readAll(host); host.Close(n.now) }, true},
		"Abort":                 {func(n *network, host *Stream) { n.readAll(host); host.Abort(n.now) }, true},
	} {
		for suffix, isHalfClosed := range map[string]bool{"": false, " after CloseWrite": true} {
			t.Run(name+suffix, func(t *testing.T) {
				n := newNetwork(t, 1, Config{IsAckManual: true})
				client, host := n.connect(DialOptions{})
				if isHalfClosed {
					host.CloseWrite(n.now)
				}
				must(client.Write(n.now, []byte("upload")))
				client.Close(n.now)
				if n.run(time.Hour); client.HasEnded() || host.HasEnded() {
					t.Fatalf("the stream has ended before Acknowledge: client error=%v, host error=%v", client.Err(), host.Err())
				}
				if _, err := host.Write(n.now, []byte("status")); !isHalfClosed && !errors.Is(err, syscall.EPIPE) {
					t.Errorf("Write to a closed peer: error=%v, expected EPIPE", err)
				}
				test.finish(n, host)
				n.run(testRoundTrip)
				if count, err := n.clients[0].CheckShutdown(); count != 0 || (err != nil) != test.expectsError {
					t.Errorf("CheckShutdown = %d, %v; expected 0 and has_error=%t", count, err, test.expectsError)
				}
			})
		}
	}
}

func TestAcknowledgeCoversOnlyEarlierData(t *testing.T) {
	for name, writesAgain := range map[string]bool{"no later data": false, "later data": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, Config{IsAckManual: true})
			client, host := n.connect(DialOptions{})
			must(client.Write(n.now, []byte("first")))
			n.run(time.Minute)
			n.readAll(host)
			host.Acknowledge(n.now)
			if writesAgain {
				must(client.Write(n.now, []byte("second")))
			}
			n.run(time.Minute)
			host.Close(n.now)
			if n.run(time.Minute); !client.HasEnded() || (client.Err() != nil) != writesAgain {
				t.Errorf("has_ended=%t error=%v, expected the end and has_error=%t", client.HasEnded(), client.Err(), writesAgain)
			}
		})
	}
}
