package endpoint

import (
	"testing"
	"time"
)

func TestRequestFlushEndsDeferralOfAcknowledgment(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	must(client.Write(n.now, []byte("request")))
	n.runUntil(time.Second, host.IsReadable)
	must(host.Read(n.now, make([]byte, len("request"))))
	must(host.Write(n.now, []byte("refusal")))
	n.run(time.Second)
	if !host.RequestFlush(n.now) {
		t.Fatal("is_pending=false, expected a deferred acknowledgment")
	}
	if n.run(time.Second); host.RequestFlush(n.now) {
		t.Error("is_pending=true 1 s after RequestFlush, expected false")
	}
}
