package endpoint

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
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

// startWithheldUpload returns the ends of a stream whose host has read all data, and has not acknowledged it.
func (n *network) startWithheldUpload() (client *dial, host *Stream) {
	client, host = n.connect(DialOptions{})
	must(client.Write(n.now, []byte("upload")))
	client.CloseWrite(n.now)
	n.run(testRoundTrip)
	n.readAll(host)
	return client, host
}

func TestWithheldAcksLeaveProbesForFailover(t *testing.T) {
	n := newNetwork(t, 1, Config{IsAckManual: true})
	for range 300 {
		n.startWithheldUpload()
	}
	client, host := n.connect(DialOptions{})
	n.run(time.Minute)
	frames := n.capture()
	n.run(time.Minute)
	if index := slices.IndexFunc(*frames, func(frame testFrame) bool { return frame.flags&protocol.FlagPing != 0 }); index >= 0 {
		t.Errorf("frame %d of %d is a ping, expected none while the routes work", index, len(*frames))
	}
	n.setRouteDown(protocol.Route(client.Route()), true)
	must(client.Write(n.now, []byte("request")))
	if elapsed := n.runUntil(time.Minute, host.IsReadable); elapsed > 3*testRoundTrip {
		t.Errorf("the request took %s, expected at most %s", elapsed, 3*testRoundTrip)
	}
}

func TestWithheldAckOutlastsLoss(t *testing.T) {
	for name, loseSegment := range map[string]func(n *network, client *dial, host *Stream){
		"acknowledgment": func(n *network, _ *dial, host *Stream) { host.Acknowledge(n.now) },
		"close":          func(n *network, client *dial, _ *Stream) { client.Close(n.now) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, Config{IsAckManual: true})
			client, host := n.startWithheldUpload()
			n.run(time.Minute)
			n.setRouteDown(protocol.Route(client.Route()), true)
			loseSegment(n, client, host)
			n.run(5 * time.Second)
			host.Acknowledge(n.now)
			client.Close(n.now)
			if n.run(5 * time.Second); !client.HasEnded() || !host.HasEnded() || errors.Join(client.Err(), host.Err()) != nil {
				t.Errorf("client: has_ended=%t error=%v; host: has_ended=%t error=%v", client.HasEnded(), client.Err(), host.HasEnded(), host.Err())
			}
		})
	}
}
