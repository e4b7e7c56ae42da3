package traffic

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

func TestReplyVerifiesOnlyForTheRightExchange(t *testing.T) {
	pool := newExchangePool(&scenario.Traffic{RequestBytes: 33, ReplyBytes: 35})
	for _, testCase := range []struct {
		name            string
		service, client string
		corrupt         func(*exchange)
		expected        bool
	}{
		{"intact", "app-1", "device-1", func(*exchange) {}, true},
		{"another service answered", "app-2", "device-1", func(*exchange) {}, false},
		{"the host saw another client", "app-1", "device-2", func(*exchange) {}, false},
		{"the request changed", "app-1", "device-1", func(e *exchange) { e.request[32]++ }, false},
		{"the reply's last byte changed", "app-1", "device-1", func(e *exchange) { e.reply[34]++ }, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			buffers := pool.get()
			fillPattern(buffers.request, 1, 2)
			buffers.computeReply(testCase.service, testCase.client)
			copy(buffers.reply, buffers.expected)
			testCase.corrupt(buffers)
			if verified := buffers.verifyReply("app-1", "device-1"); verified != testCase.expected {
				t.Errorf("verified = %t, expected %t", verified, testCase.expected)
			}
		})
	}
}
