package traffic

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// timestampBytes of a pushed message hold the offset at which it was sent.
const timestampBytes = 8

func fillPushedMessage(message []byte, seed, sequence uint64, sentAt time.Duration) {
	binary.LittleEndian.PutUint64(message, uint64(sentAt))
	fillPattern(message[timestampBytes:], seed+uint64(sentAt), sequence)
}

// wakePushers makes every pushing stream of this process send a message just after a fault.
func (h *Hosts) wakePushers(ctx context.Context, faultAt time.Duration) {
	if h.child.SleepUntil(ctx, faultAt+wakeDelay) {
		close(*h.nextFault.Swap(new(make(chan struct{}))))
	}
}

// sendPushes sends until the end of the run, and a last message at that time.
func (h *Hosts) sendPushes(ctx context.Context, conn *sdk.Conn, settings *scenario.Probes, seed uint64) error {
	duration, message := h.child.Plan.Scenario.Duration, make([]byte, settings.PayloadBytes)
	due := duration
	if !h.child.SleepUntil(ctx, 0) {
		return ctx.Err()
	}
	if settings.Period > 0 {
		due = h.child.Now() + rand.N(settings.Period)
	}
	for sequence, sentAt := uint64(0), time.Duration(0); sentAt < duration; sequence++ {
		select {
		case <-time.After(min(due, duration) - h.child.Now()):
			due = max(due+settings.Period, h.child.Now())
		case <-*h.nextFault.Load():
		case <-ctx.Done():
			return ctx.Err()
		}
		sentAt = h.child.Now()
		fillPushedMessage(message, seed, sequence, sentAt)
		if _, err := conn.Write(message); err != nil {
			return err
		}
	}
	return nil
}

// receivePushes returns nil if the stream ends after the host's last message.
func (p *probe) receivePushes(record *history.Stream) error {
	child := p.device.owner.child
	record.Kind = history.StreamPush
	if p.settings.Period == 0 {
		record.Kind = history.StreamIdlePush
	}
	received, expected := make([]byte, p.settings.PayloadBytes), make([]byte, p.settings.PayloadBytes)
	var sentAt time.Duration
	for lastArrival := p.start; ; record.MessageCount++ {
		_, err := io.ReadFull(p.conn, received)
		now := child.Now()
		switch {
		case errors.Is(err, io.EOF) && sentAt >= child.Plan.Scenario.Duration:
			return nil
		case isEndOfStream(err):
			return errWrongReply
		case err != nil:
			record.Uncertainty = now - lastArrival
			return err
		}
		sentAt = time.Duration(binary.LittleEndian.Uint64(received))
		if fillPushedMessage(expected, p.seed, record.MessageCount, sentAt); !bytes.Equal(received, expected) {
			return errWrongReply
		}
		p.recordWait(record, max(sentAt, lastArrival), now)
		p.tracker.addMessage(sentAt, lastArrival, now)
		lastArrival = now
	}
}
