package endpoint

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// exchangeDatagram returns the reply that client has after a second. beforeReply runs once host has the request.
func (n *network) exchangeDatagram(client *dial, host *Stream, beforeReply func()) string {
	must(client.Write(n.now, []byte("request")))
	n.runUntil(time.Second, host.IsReadable)
	beforeReply()
	must(host.Write(n.now, []byte(n.readAll(host))))
	n.run(time.Second)
	return n.readAll(client.Stream)
}

func TestDatagramAndPromptReplyTakeTwoFrames(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{Network: NetworkUDP})
	frames := n.capture()
	if reply := n.exchangeDatagram(client, host, func() {}); reply != "request" || len(*frames) != 2 {
		t.Errorf("reply=%q frame_count=%d, expected the request and 2", reply, len(*frames))
	}
}

func TestLostReplyMovesFlow(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{Network: NetworkUDP})
	if reply := n.exchangeDatagram(client, host, func() { n.setRouteDown(protocol.RouteFirst, true) }); reply != "" {
		t.Fatalf("reply=%q on a failed route", reply)
	}
	must(host.Write(n.now, []byte("push")))
	if n.run(time.Second); n.readAll(client.Stream) != "push" {
		t.Error("the host's next datagram was lost too")
	}
}
