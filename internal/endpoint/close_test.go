package endpoint

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// blockedSize exceeds the initial window.
const blockedSize = 70_000

func (n *network) writeBlockedData(source *Stream) {
	for size := blockedSize; size > 0; n.run(time.Second) {
		size -= must(source.Write(n.now, make([]byte, size)))
	}
}

func TestCheckShutdownReportsEachUnreportedLoss(t *testing.T) {
	closeStream := func(n *network, target *Stream) { target.Close(n.now) }
	abortStream := func(n *network, target *Stream) { target.Abort(n.now) }
	writeByte := func(n *network, target *Stream) { _, _ = target.Write(n.now, []byte{0}) }
	dropFrames := func(n *network, _ *Stream) { n.intercept = func(*testFrame) bool { return false } }
	awaitEnd := func(n *network, target *Stream) { n.runUntil(time.Hour, target.HasEnded) }
	type step struct {
		isAtHost bool
		run      func(*network, *Stream)
	}
	fill := (*network).writeBlockedData
	for name, test := range map[string]struct {
		steps        []step
		expectsError bool
	}{
		"peer closes first":      {[]step{{false, fill}, {true, closeStream}, {false, closeStream}}, true},
		"peer closes last":       {[]step{{false, fill}, {false, closeStream}, {true, closeStream}}, true},
		"peer aborts first":      {[]step{{false, fill}, {true, abortStream}, {false, closeStream}}, true},
		"peer aborts last":       {[]step{{false, fill}, {false, closeStream}, {true, abortStream}}, true},
		"peer discards":          {[]step{{true, fill}, {true, closeStream}, {false, writeByte}, {false, closeStream}}, true},
		"Write has failed":       {[]step{{false, fill}, {true, abortStream}, {false, writeByte}, {false, closeStream}}, false},
		"aborted after Close":    {[]step{{false, fill}, {false, closeStream}, {false, abortStream}}, false},
		"reset before the end":   {[]step{{false, writeByte}, {true, abortStream}, {false, closeStream}}, true},
		"end is never answered":  {[]step{{false, writeByte}, {false, dropFrames}, {false, closeStream}, {false, awaitEnd}}, true},
		"reset with no data":     {[]step{{true, abortStream}, {false, closeStream}}, false},
		"reset and never closed": {[]step{{false, writeByte}, {true, abortStream}}, true},
		"aborted after a reset":  {[]step{{false, writeByte}, {true, abortStream}, {false, abortStream}}, false},
		"closed after delivery":  {[]step{{false, writeByte}, {true, closeStream}, {false, closeStream}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, Config{})
			client, host := n.connect(DialOptions{})
			for _, each := range test.steps {
				target := client.Stream
				if each.isAtHost {
					target = host
				}
				each.run(n, target)
				n.run(2 * time.Second)
			}
			if count, err := n.clients[0].CheckShutdown(); count != 0 || errors.Is(err, stream.ErrReset) != test.expectsError {
				t.Errorf("lingering_count=%d error = %v, expects_error=%t", count, err, test.expectsError)
			}
		})
	}
}

func TestCloseFailsWritesOfPeerThatDoesNotRead(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	n.writeBlockedData(client.Stream)
	client.Close(n.now)
	_, _ = host.Write(n.now, []byte("event"))
	n.run(time.Second)
	if _, err := host.Write(n.now, []byte("event")); !errors.Is(err, stream.ErrReset) {
		t.Errorf("Write: error = %v, expected ErrReset", err)
	}
	size := len(n.readAll(host))
	n.run(time.Second)
	if size += len(n.readAll(host)); size != blockedSize {
		t.Errorf("received %d bytes, expected %d", size, blockedSize)
	}
}

func TestEachCopyOfRejectedOpenGetsItsCause(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	n.accept = func(now clock.Instant, incoming *Stream) {
		_ = incoming.Reject(now, errors.New(incoming.Destination()))
	}
	// The first refusals are lost, so the clients hear only the answers to repeated opens.
	n.intercept = func(frame *testFrame) bool { return !frame.header.IsReturn }
	dials := []*dial{n.dial(DialOptions{Destination: "first"}), n.dial(DialOptions{Destination: "second"})}
	n.run(time.Second)
	n.intercept = nil
	n.run(5 * time.Second)
	for _, each := range dials {
		if err := each.Err(); err == nil || !strings.HasSuffix(err.Error(), each.Destination()) {
			t.Errorf("error = %v, expected the cause %q", err, each.Destination())
		}
	}
}

func TestLateReportOfLostIngressDoesNotRestartTimeout(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	n.run(time.Second)
	n.intercept = func(*testFrame) bool { return false }
	client.vanish()
	n.runUntil(time.Minute, func() bool { return host.Side.(*hostEnd).association.audit.retryCount > 0 })
	n.scheduleLossReport(25 * time.Second)
	if elapsed := n.runUntil(time.Hour, host.HasEnded); elapsed != protocol.AuditTimeout {
		t.Errorf("the stream ended %s after the first unanswered audit, expected %s", elapsed, protocol.AuditTimeout)
	}
}

func TestStreamEndsAuditTimeoutAfterFailureOfIngress(t *testing.T) {
	const reportDelay = 5 * time.Second
	for name, test := range map[string]struct{ silence, expected time.Duration }{
		"the controller dates the failure":     {reportDelay, protocol.AuditTimeout},
		"the controller gives no date":         {0, protocol.AuditTimeout + reportDelay},
		"the host has heard the ingress later": {time.Minute, protocol.AuditTimeout - time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, Config{})
			client, host := n.connect(DialOptions{})
			n.run(host.Side.(*hostEnd).association.expiresAt.Sub(n.now) - protocol.AuditTimeout + time.Second)
			n.intercept = func(*testFrame) bool { return false }
			client.vanish()
			n.schedule(reportDelay, func() {
				lost := &wirev1.RouterIncarnation{RouterId: testIngress, SilenceMs: uint32(test.silence.Milliseconds())}
				n.host.HandleLostRouters(n.now, &wirev1.LostRouters{Routers: []*wirev1.RouterIncarnation{lost}})
			})
			if elapsed := n.runUntil(time.Hour, host.HasEnded); elapsed != test.expected {
				t.Errorf("the stream ended %s after the failure, expected %s", elapsed, test.expected)
			}
		})
	}
}

// scheduleLossReport gives the host a controller's report of the ingress's failure after delay.
func (n *network) scheduleLossReport(delay time.Duration) {
	n.schedule(delay, func() {
		n.host.HandleLostRouters(n.now, &wirev1.LostRouters{Routers: []*wirev1.RouterIncarnation{{RouterId: testIngress}}})
	})
}

// shutDownAfterOutage completes an upload while no frame reaches the client for outage, and returns the error of its shutdown.
func shutDownAfterOutage(t *testing.T, outage time.Duration) error {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	endsAt := n.now.Add(outage)
	n.intercept = func(frame *testFrame) bool { return frame.direction == toHost || n.now >= endsAt }
	must(client.Write(n.now, []byte("upload")))
	client.Close(n.now)
	n.runUntil(time.Hour, client.HasEnded)
	if upload := n.readAll(host); upload != "upload" || host.Err() != nil {
		t.Fatalf("upload=%q error = %v, expected the whole upload and a clean end", upload, host.Err())
	}
	_, err := n.clients[0].CheckShutdown()
	return err
}

func TestShutdownSucceedsAfterOutageThatFollowsDelivery(t *testing.T) {
	for _, outage := range []time.Duration{2 * time.Second, 8 * time.Second, 14 * time.Second, 20 * time.Second, 40 * time.Second, 55 * time.Second} {
		if err := shutDownAfterOutage(t, outage); err != nil {
			t.Errorf("error = %v after outage=%s, expected nil", err, outage)
		}
	}
}
