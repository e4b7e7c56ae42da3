package audit

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func subscribeToNewLog(t *testing.T) (*Log, *Subscription) {
	log := New("c1", func() lease.Status { return lease.Status{} })
	subscription, err := log.Subscribe()
	if err != nil {
		t.Fatal(err)
	}
	return log, subscription
}

func newEndedContext() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

func TestStalledSubscriberIsToldItsDropCount(t *testing.T) {
	log, subscription := subscribeToNewLog(t)
	for range queueCapacity + 7 {
		log.Record(&apiv1.AuditEvent{Type: TypeWrite}, nil)
	}
	counts, ctx := map[string]uint64{}, newEndedContext()
	for event := subscription.Receive(ctx); event != nil; event = subscription.Receive(ctx) {
		counts[event.Type] += max(event.Count, 1)
	}
	if counts[TypeWrite] != queueCapacity || counts[TypeDropped] != 7 || log.DropCount() != 7 {
		t.Errorf("counts = %v, DropCount = %d, expected %d writes and 7 drops", counts, log.DropCount(), queueCapacity)
	}
	if subscription.Close(); log.HasSubscribers() {
		t.Error("the log has a subscriber after Close")
	}
}

type failingWriter struct{}

func (failingWriter) Write([]byte) (int, error) { return 0, errors.New("disk is full") }

func TestFailedWriteCountsAsDropped(t *testing.T) {
	log, subscription := subscribeToNewLog(t)
	for range 3 {
		log.Record(&apiv1.AuditEvent{Type: TypeDenial}, apierror.PermissionDenied)
	}
	subscription.WriteLines(newEndedContext(), failingWriter{}, slog.New(slog.DiscardHandler))
	if count := log.DropCount(); count != 3 {
		t.Errorf("DropCount = %d, expected 3", count)
	}
}
