package relay

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// congestedStream is an overlay connection whose peer acknowledges at the requiredCount-th RequestFlush.
type congestedStream struct {
	net.Conn
	requiredCount int32
	requestCount  atomic.Int32
	// aborted gets whether the data was still pending at Abort.
	aborted chan bool
}

func (s *congestedStream) RequestFlush() bool { return s.requestCount.Add(1) < s.requiredCount }

func (s *congestedStream) Abort() error {
	s.aborted <- s.requestCount.Load() < s.requiredCount
	return s.Close()
}

func TestResetFollowsQueuedDataWithinDrainTimeout(t *testing.T) {
	for requiredCount, expectsPendingData := range map[int32]bool{3: false, 1 << 30: true} {
		listener := listenLoopback(t)
		server := dialListener(t, listener)
		inner, client := net.Pipe()
		congested := &congestedStream{Conn: inner, requiredCount: requiredCount, aborted: make(chan bool, 4)}
		socket := mustSucceed(listener.Accept())
		go func() { _ = runPipe(congested, socket) }()
		mustSucceed(io.WriteString(server, "413"))
		mustSucceed(io.ReadFull(client, make([]byte, len("413"))))
		Abort(server)
		select {
		case isPending := <-congested.aborted:
			if isPending != expectsPendingData {
				t.Errorf("required_count=%d: is_pending=%t at the reset, expected %t", requiredCount, isPending, expectsPendingData)
			}
		case <-time.After(10 * drainTimeout):
			t.Errorf("required_count=%d: the stream was not reset", requiredCount)
		}
	}
}
