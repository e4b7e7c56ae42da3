package routerapi

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func newReadRequest(requestID uint64) *wirev1.RouterMessage {
	return &wirev1.RouterMessage{RequestId: requestID, Body: &wirev1.RouterMessage_ReadIndex{ReadIndex: &wirev1.ReadIndexRequest{}}}
}

func (f *fixture) setQuorum(age time.Duration) {
	f.status.Store(&lease.Status{Ready: true, Quorum: true, AgeKnown: true, Age: age, ClusterTime: testTime})
}

// Requests that arrive during a round may follow a write that it lacks, so they share the next.
func TestReadRequestsShareTheNextRound(t *testing.T) {
	const firstID, requestCount = 1 << 20, 1000
	f := newFixture(t)
	f.setQuorum(0)
	var roundCount atomic.Int32
	release := make(chan struct{})
	f.readIndex.Store(new(func() error {
		roundCount.Add(1)
		<-release
		return nil
	}))
	router := f.connectRouter(ingressID)
	router.send(newReadRequest(firstID))
	f.waitUntil("the first round has started", func() bool { return roundCount.Load() == 1 })
	for offset := range uint64(requestCount) {
		router.send(newReadRequest(firstID + 1 + offset))
	}
	router.synchronize()
	close(release)
	for range 1 + requestCount {
		reply := router.receive(func(message *wirev1.ControllerMessage) bool { return message.RequestId >= firstID }).GetReadIndex()
		if !reply.GetIsConfirmed() || reply.Index != f.store.Current().Index() {
			t.Fatalf("reply=%v, expected the confirmed index %d", reply, f.store.Current().Index())
		}
	}
	if count := roundCount.Load(); count != 2 {
		t.Errorf("round_count=%d, expected 2", count)
	}
}

func TestOnlyOneRoundOfAnOutageFails(t *testing.T) {
	f := newFixture(t)
	var roundCount atomic.Int32
	f.readIndex.Store(new(func() error {
		roundCount.Add(1)
		return apierror.NoQuorum
	}))
	router := f.connectRouter(ingressID)
	expectRounds := func(description string, expected int32) {
		t.Helper()
		for range 3 {
			if reply := must(router.call(newReadRequest(0))).GetReadIndex(); reply.GetIsConfirmed() || reply.GetIndex() == 0 {
				t.Errorf("%s: reply=%v, expected an unconfirmed index", description, reply)
			}
		}
		if count := roundCount.Swap(0); count != expected {
			t.Errorf("%s: round_count=%d, expected %d", description, count, expected)
		}
	}
	expectRounds("no quorum", 0)
	// The fixture's age is constant, and must exceed the duration of the test.
	f.setQuorum(time.Hour)
	expectRounds("quorum lost since the last renewal", 1)
	f.setQuorum(0)
	expectRounds("a renewal after each failure", 3)
}
