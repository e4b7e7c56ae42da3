package netdial

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

func TestCloseTimedMeasuresOnlyAnAnsweredClose(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for isAnswered, timeout := range map[bool]time.Duration{true: time.Minute, false: 10 * time.Millisecond} {
		socket, dialError := net.Dial("tcp", listener.Addr().String())
		accepted, acceptError := listener.Accept()
		if err := errors.Join(dialError, acceptError); err != nil {
			t.Fatal(err)
		}
		if isAnswered {
			go func() {
				_, _ = io.Copy(io.Discard, accepted)
				time.Sleep(time.Millisecond)
				_ = accepted.Close()
			}()
		}
		if roundTrip := CloseTimed(t.Context(), socket, timeout); (roundTrip > 0) != isAnswered {
			t.Errorf("is_answered=%t: round_trip=%s", isAnswered, roundTrip)
		}
		_ = accepted.Close()
	}
}
