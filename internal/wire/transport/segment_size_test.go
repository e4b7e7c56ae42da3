package transport

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

type refusingDialer struct{}

func (refusingDialer) Dial(context.Context, string) (net.Conn, error) {
	return nil, errors.New("refused")
}

func TestStallLastsUnlessOutageExplainsIt(t *testing.T) {
	const address = "192.0.2.1:443"
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	for name, testCase := range map[string]struct {
		delay    time.Duration
		ctx      context.Context
		expected bool
	}{
		"connect fails at once":      {time.Second, t.Context(), false},
		"caller cancels the connect": {time.Second, canceled, true},
		"connect fails later":        {outageWindow, t.Context(), true},
		"stall expires":              {stallLifetime, canceled, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			sizer := NewSegmentSizer()
			sizer.recordStall(address)
			time.Sleep(testCase.delay)
			_, _ = sizer.WrapDialer(refusingDialer{}).Dial(testCase.ctx, address)
			if actual := sizer.hasStalled(address); actual != testCase.expected {
				t.Errorf("%s: hasStalled = %t, expected %t", name, actual, testCase.expected)
			}
		})
	}
}
