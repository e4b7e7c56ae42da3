package ingress

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// reportSink is a controller whose replies to circuit reports a test orders.
type reportSink struct {
	*fixture
	t       *testing.T
	session *controllers.Session
	reports []*wirev1.RouterMessage
}

func newReportSink(t *testing.T, f *fixture, id ids.Controller) *reportSink {
	s := &reportSink{fixture: f, t: t}
	var err error
	if s.session, err = f.ingress.pool.Add(f.now, id, nil, s); err != nil {
		t.Fatal(err)
	}
	status := &wirev1.Status{Ready: true, Index: 1, Beacon: &wirev1.Beacon{TimeMs: 1_800_000_000_000}}
	s.deliver(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Status{Status: status}})
	f.ingress.HandleAvailability(f.now)
	return s
}

func (*reportSink) Close() {}

func (s *reportSink) SendMessage(_ protocol.Flow, _ protocol.Flags, message protocol.Message) {
	if request := message.(*wirev1.RouterMessage); request.GetCircuits() != nil {
		s.reports = append(s.reports, request.CloneVT())
	}
}

func (s *reportSink) deliver(message *wirev1.ControllerMessage) {
	if err := s.ingress.pool.Receive(s.now, s.session, message); err != nil {
		s.t.Fatal(err)
	}
}

func (s *reportSink) acknowledgeReport(index int) {
	s.deliver(&wirev1.ControllerMessage{RequestId: s.reports[index].RequestId, Body: &wirev1.ControllerMessage_Circuits{Circuits: &wirev1.CircuitReply{}}})
}

// endCircuit opens and closes a circuit, and sends what the window allows.
func (f *fixture) endCircuit() {
	f.openFlaggedCircuit()
	f.client.CloseChannel(f.now, &wirev1.CloseChannel{Channel: 1})
	f.ingress.HandleAvailability(f.now)
}

func (s *reportSink) expectEnds(expectedSequences []uint64, expectedDroppedCount uint64) {
	s.t.Helper()
	var sequences []uint64
	var droppedCount uint64
	for _, report := range s.reports {
		droppedCount += report.GetCircuits().DroppedCount
		for _, ended := range report.GetCircuits().Ended {
			sequences = append(sequences, ended.Circuit.Sequence+ended.EarlierSequence)
		}
	}
	if !slices.Equal(sequences, expectedSequences) || droppedCount != expectedDroppedCount {
		s.t.Errorf("sequences=%v dropped_count=%d, expected %v and %d", sequences, droppedCount, expectedSequences, expectedDroppedCount)
	}
}

func TestSuccessorGetsEveryEndThatMayNotBeStored(t *testing.T) {
	f := newFixture(t)
	owner := newReportSink(t, f, 1)
	f.endCircuit()
	owner.acknowledgeReport(0)
	f.now = f.now.Add(protocol.LogReplayWindow + time.Millisecond)
	f.endCircuit()
	owner.acknowledgeReport(1)
	f.ingress.Circuits.ends.droppedCount = 7
	for range maxPendingReports + 1 {
		f.endCircuit()
	}
	owner.expectEnds([]uint64{1, 2, 3, 4, 5, 6}, 7)
	f.ingress.pool.Remove(f.now, owner.session)

	successor := newReportSink(t, f, 2)
	successor.acknowledgeReport(0)
	f.ingress.HandleAvailability(f.now)
	successor.expectEnds([]uint64{2, 3, 4, 5, 6, 7}, 7)
	if ended := successor.reports[0].GetCircuits().Ended; ended[0].IsOpenUnreported || !ended[1].IsOpenUnreported {
		t.Errorf("ended=%v, expected is_open_unreported only for those that no owner acknowledged", ended)
	}
}

func TestSavedEndsStayUntilAcknowledged(t *testing.T) {
	f := newFixture(t)
	f.ingress.Incarnation = 9
	f.endCircuit()
	f.openFlaggedCircuit()
	f.ingress.Circuits.SaveBacklog()

	next := newFixture(t)
	next.ingress.pool.SetBacklog(f.ingress.pool.Backlog())
	next.ingress.Circuits = newCircuitTable(next.ingress.environment, nil)
	owner := newReportSink(t, next, 1)
	owner.expectEnds([]uint64{1}, 1)
	if saved := next.ingress.pool.Backlog(); len(saved.Ended) != 1 || saved.DroppedCount != 1 || !saved.HasCrashed || owner.reports[0].GetCircuits().HasCrashed {
		t.Errorf("backlog=%v report=%v, expected one end, one dropped circuit, and has_crashed only in the backlog", saved, owner.reports[0])
	}
	owner.acknowledgeReport(0)
	if saved := next.ingress.pool.Backlog(); len(saved.Ended) != 0 || saved.DroppedCount != 0 || !saved.HasCrashed {
		t.Errorf("backlog=%v after the acknowledgment, expected only has_crashed", saved)
	}
}

func TestSuccessorGetsEveryOpenThatMayNotBeStored(t *testing.T) {
	f := newFixture(t)
	owner := newReportSink(t, f, 1)
	for _, isAcknowledged := range []bool{true, false} {
		f.openFlaggedCircuit()
		f.ingress.HandleAvailability(f.now)
		if isAcknowledged {
			owner.acknowledgeReport(0)
		}
		f.client.CloseChannel(f.now, &wirev1.CloseChannel{Channel: 1})
	}
	f.ingress.pool.Remove(f.now, owner.session)
	ended := newReportSink(t, f, 2).reports[0].GetCircuits().Ended
	if len(ended) != 2 || !ended[0].Circuit.IsOpenRepeated || ended[0].IsOpenUnreported || !ended[1].IsOpenUnreported {
		t.Errorf("ended=%v, expected is_open_repeated for the acknowledged open, and is_open_unreported for the unanswered one", ended)
	}
}
