package client

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestCloseFollowsUnansweredOpenInItsClass(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		n := newTestNetwork(t, lan)
		n.startHost()
		device := n.newDevice(nil)
		var channel *Channel
		_, err := device.await(30*time.Second, func(done func(error)) Cancel {
			return device.Dial(n.now, DialRequest{Service: testService, Network: "tcp"}, func(dialed *Channel, err error) {
				channel = dialed
				done(err)
			})
		})
		n.requireNoError(err)
		ingress := channel.attachment
		device.Dial(n.now, DialRequest{Service: testService, Network: "tcp"}, func(*Channel, error) {})
		if opening := ingress.channels.Get(channel.number + 1); isLost {
			opening.handleClose(n.now, &wirev1.CloseChannel{Error: apierror.ToProto(apierror.CircuitLost)})
		} else {
			opening.attach(n.now, ingress)
		}
		n.runFor(time.Second)
		if !slices.Equal(n.closeFlags, []protocol.Flags{0}) {
			t.Errorf("is_lost=%t: close flags = %v, expected one close in the data class", isLost, n.closeFlags)
		}
	}
}
