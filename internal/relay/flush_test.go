package relay

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	overlay "github.com/wirrin-logistics/holdfast/internal/endpoint"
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

// delayedStream is a congestedStream whose peer acknowledges after drainTimeout.
type delayedStream struct {
	congestedStream
	status overlay.Status
}

func (s *delayedStream) GetStatus() overlay.Status { return s.status }

func TestResetAwaitsRefusalThatOnlyTheNetworkDelays(t *testing.T) {
	for status, isAwaited := range map[overlay.Status]bool{
		{WrittenSize: 100, IsWithinPeerWindow: true}:              true,
		{WrittenSize: 100}:                                        false,
		{WrittenSize: maxFlushSize + 1, IsWithinPeerWindow: true}: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			delayed := &delayedStream{congestedStream{requiredCount: int32(10 * drainTimeout / watchDelay)}, status}
			flushBeforeReset(delayed)
			if isDelivered := !delayed.RequestFlush(); isDelivered != isAwaited {
				t.Errorf("status=%+v: is_delivered=%t at the reset, expected %t", status, isDelivered, isAwaited)
			}
		})
	}
}

func TestBurstOfFlowsToUnreachableTargetIsHandedOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := newServerHistory()
		for index := range 2 * maxHandoffCount {
			if !history.shouldHandOff("laptop", "dns:53") {
				t.Fatalf("flow index=%d was admitted before any could have come back", index)
			}
		}
		time.Sleep(handoffDelay)
		for index := range 2 * maxHandoffCount {
			if history.shouldHandOff("laptop", "dns:53") {
				t.Fatalf("the repetition of flow index=%d was rejected", index)
			}
		}
	})
}
