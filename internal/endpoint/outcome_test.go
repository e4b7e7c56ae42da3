package endpoint

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// A cut just before the last segment and one just after it look the same to its sender.
func TestLostLastAcknowledgmentGivesUnknownOutcome(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	n.intercept = func(frame *testFrame) bool {
		return frame.direction != toHost || frame.header.Kind != protocol.KindSegment
	}
	must(host.Write(n.now, []byte("reply")))
	host.Close(n.now)
	n.runUntil(time.Hour, host.HasEnded)
	_, shutdownError := n.host.CheckShutdown()
	if reply := n.readAll(client.Stream); reply != "reply" {
		t.Errorf("reply=%q, expected all of it", reply)
	}
	for _, err := range []error{host.Err(), shutdownError} {
		if !errors.Is(err, stream.ErrReset) || !errors.Is(err, apierror.OutcomeUnknown) {
			t.Errorf("error = %v, expected a reset with OUTCOME_UNKNOWN", err)
		}
	}
}

func TestShutdownAfterOutageBeyondResumptionGivesUnknownOutcome(t *testing.T) {
	if err := shutDownAfterOutage(t, 10*time.Minute); !errors.Is(err, apierror.OutcomeUnknown) {
		t.Errorf("error = %v, expected OUTCOME_UNKNOWN", err)
	}
}

func TestFailureIsDefiniteOnlyWithProof(t *testing.T) {
	dropFrames := func(n *network, _ *Stream) { n.intercept = func(*testFrame) bool { return false } }
	abort := func(n *network, host *Stream) { host.Abort(n.now) }
	closeUnread := func(n *network, host *Stream) { host.Close(n.now) }
	readAndClose := func(n *network, host *Stream) { n.readAll(host); host.Close(n.now) }
	for name, test := range map[string]struct {
		size                   int
		finish                 func(n *network, host *Stream)
		isClosedLate, isProven bool
	}{
		"relay closes after reading all data":   {size: 10, finish: readAndClose},
		"relay closes with unread data":         {size: 10, finish: closeUnread, isProven: true},
		"relay closes before all data was sent": {size: blockedSize, finish: readAndClose, isProven: true},
		"reset after all data":                  {size: 10, finish: abort},
		"reset after all data, before the end":  {size: 10, finish: abort, isClosedLate: true},
		"reset before all data was sent":        {size: blockedSize, finish: abort, isProven: true},
		"silence after all data":                {size: 10, finish: dropFrames},
		"silence before all data was sent":      {size: blockedSize, finish: dropFrames, isProven: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, Config{IsAckManual: true})
			client, host := n.connect(DialOptions{})
			for size := test.size; size > 0; n.run(time.Second) {
				size -= must(client.Write(n.now, make([]byte, size)))
			}
			if !test.isClosedLate {
				client.Close(n.now)
			}
			n.run(time.Second)
			test.finish(n, host)
			n.runUntil(time.Hour, client.HasEnded)
			if test.isClosedLate {
				client.Close(n.now)
			}
			_, shutdownError := n.clients[0].CheckShutdown()
			for call, err := range map[string]error{"CheckShutdown": shutdownError, "Err": client.Err()} {
				if !errors.Is(err, stream.ErrReset) || errors.Is(err, apierror.OutcomeUnknown) == test.isProven {
					t.Errorf("%s = %v, expected a reset with is_proven=%t", call, err, test.isProven)
				}
			}
		})
	}
}

func TestOnlyErrReportsTheOutcomeOfSentData(t *testing.T) {
	n := newNetwork(t, 1, Config{IsAckManual: true})
	client, host := n.connect(DialOptions{})
	must(client.Write(n.now, []byte("upload")))
	client.CloseWrite(n.now)
	n.run(time.Second)
	host.Abort(n.now)
	n.runUntil(time.Minute, client.HasEnded)
	_, readError := client.Read(n.now, make([]byte, 1))
	_, writeError := client.Write(n.now, []byte("more"))
	for call, err := range map[string]error{"Read": readError, "Write": writeError, "Err": client.Err()} {
		if isUnknown := call == "Err"; !errors.Is(err, stream.ErrReset) || errors.Is(err, apierror.OutcomeUnknown) != isUnknown {
			t.Errorf("%s = %v, expected a reset with is_outcome_unknown=%t", call, err, isUnknown)
		}
	}
}

func TestLaterProvenLossDoesNotHideUnknownOutcome(t *testing.T) {
	n := newNetwork(t, 1, Config{IsAckManual: true})
	for _, shouldRead := range []bool{true, false} {
		client, host := n.connect(DialOptions{})
		must(client.Write(n.now, []byte("upload")))
		client.Close(n.now)
		if n.run(time.Second); shouldRead {
			n.readAll(host)
		}
		host.Close(n.now)
		n.runUntil(time.Minute, client.HasEnded)
	}
	if _, err := n.clients[0].CheckShutdown(); !errors.Is(err, apierror.OutcomeUnknown) {
		t.Errorf("error = %v, expected OUTCOME_UNKNOWN", err)
	}
}

func TestTombstoneRepeatsLostReset(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	n.run(time.Second)
	n.intercept = func(*testFrame) bool { return false }
	host.Abort(n.now)
	n.run(40 * time.Second)
	n.intercept = nil
	must(client.Write(n.now, []byte("request")))
	client.Close(n.now)
	n.runUntil(time.Minute, client.HasEnded)
	if err := client.Err(); !errors.Is(err, stream.ErrReset) || errors.Is(err, apierror.OutcomeUnknown) {
		t.Errorf("error = %v, expected the host's reset, which proves the loss", err)
	}
}

func TestTombstonesAreBoundedAndExpire(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	client.Close(n.now)
	n.run(endedRetention + endedSweepInterval + time.Second)
	table := &n.listener.tombstones
	segment := table.findSegment(host.id, host.Caller().Identity)
	if n.listener.streams.Len() > 0 || host.key != (secure.StreamKey{}) || len(segment) == 0 || len(segment) > 48 {
		t.Fatalf("stream_count=%d segment_size=%d, expected only a segment of at most 48 bytes", n.listener.streams.Len(), len(segment))
	}
	if table.findSegment(host.id, host.Caller().Identity+1) != nil {
		t.Error("another identity got the segment")
	}
	for number := range uint32(maxTombstoneCount) {
		table.add(secure.StreamID{Number: number}, tombstone{createdAt: n.now})
	}
	if len(table.byStream) != maxTombstoneCount {
		t.Errorf("tombstone_count=%d, expected %d", len(table.byStream), maxTombstoneCount)
	}
	if n.run(tombstoneRetention + sessionRetention); !table.isEmpty() {
		t.Errorf("tombstone_count=%d after the retention, expected 0", len(table.byStream))
	}
}
