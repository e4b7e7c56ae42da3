package endpoint

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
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

func TestResetClaimsDeliveryOnlyOfDataThatWasRead(t *testing.T) {
	for _, readSize := range []int{1, len("request")} {
		n := newNetwork(t, 1, Config{})
		client, host := n.connect(DialOptions{})
		must(client.Write(n.now, []byte("request")))
		n.runUntil(time.Second, host.IsReadable)
		must(host.Read(n.now, make([]byte, readSize)))
		host.AbortAfterDelivery(n.now)
		n.runUntil(time.Second, client.HasEnded)
		isClaimed := apierror.HasReason(client.Err(), apiv1.ErrorReason_ERROR_REASON_STOPPED_AFTER_DELIVERY)
		if !client.IsDelivered() || isClaimed != (readSize == len("request")) {
			t.Errorf("read_size=%d: is_delivered=%t is_claimed=%t error=%v", readSize, client.IsDelivered(), isClaimed, client.Err())
		}
	}
}
