package stream

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
)

// connect returns both ends of an established stream.
func connect(t *testing.T, n *network, sequence uint64, earlyData []byte) (dialer *simulatedDialer, host *Conn) {
	t.Helper()
	n.onAccept = func(conn *Conn) {
		host = conn
		conn.Accept()
	}
	dialer = n.dial(sequence, earlyData)
	n.run(time.Second)
	if host == nil || !dialer.conn.State().Established {
		t.Fatalf("stream=%d was not established", sequence)
	}
	return dialer, host
}

func buildOpen(sequence uint64, generation uint32, extraFlags flags) []byte {
	open := segment{flags: flagOpen | extraFlags, id: ID{Session: 1, Sequence: sequence}, generation: generation, window: windowSize}
	return open.appendHeader(nil)
}

func newUnconnectedEnd(n *network) *circuitEnd {
	return &circuitEnd{network: n, peer: &circuitEnd{network: n}}
}

func TestRequestAndReplyTakeThreeSegments(t *testing.T) {
	n := newNetwork(0)
	n.onAccept = func(host *Conn) {
		host.Accept()
		_, _ = host.Read(make([]byte, 256))
		_, _ = host.Write(content[:1024])
	}
	client := n.dial(1, content[:256]).conn
	n.run(2 * n.delay)
	reply := make([]byte, 2048)
	if count, _ := client.TryRead(reply); !bytes.Equal(reply[:count], content[:1024]) {
		t.Fatalf("read %d bytes after one round trip, expected the 1024 of the reply", count)
	}
	_ = client.Close()
	n.run(time.Minute)
	if n.segmentCount != 3 || client.IsLingering() || len(n.acceptor.Streams()) != 0 {
		t.Errorf("segment_count=%d lingering=%t host_streams=%d, expected 3, false and 0", n.segmentCount, client.IsLingering(), len(n.acceptor.Streams()))
	}
}

func TestIdleStreamHoldsNoTimerAndNoBuffer(t *testing.T) {
	n := newNetwork(0)
	dialer, host := connect(t, n, 1, content[:256])
	_, _ = io.ReadFull(host, make([]byte, 256))
	_, _ = host.Write(content[:100_000])
	n.run(time.Second)
	_, _ = io.ReadFull(dialer.conn, make([]byte, 100_000))
	if !n.run(5 * time.Second) {
		t.Errorf("%d events are pending", len(n.events))
	}
	for _, conn := range []*Conn{dialer.conn, host} {
		if conn.timer != nil || conn.machine.sender.buffer.buffer != nil || conn.machine.receiver.buffer.buffer != nil {
			t.Errorf("%s holds a timer or a buffer: %+v", conn.local, conn.machine)
		}
	}
}

func TestPathChangeOfIdleStreamSendsNothing(t *testing.T) {
	n := newNetwork(0)
	dialer, _ := connect(t, n, 1, content[:256])
	countBefore := n.segmentCount
	dialer.circuits[0].attachment.HandlePathChange()
	dialer.circuits[0].peer.attachment.HandlePathChange()
	if n.run(time.Minute); n.segmentCount != countBefore {
		t.Errorf("sent %d segments, expected none", n.segmentCount-countBefore)
	}
}

func TestIdleStreamsResumeGradually(t *testing.T) {
	const streamCount = 200
	n := newNetwork(0)
	var dialers []*simulatedDialer
	for index := range streamCount {
		dialer, _ := connect(t, n, uint64(index+1), nil)
		dialers = append(dialers, dialer)
	}
	n.run(time.Minute)
	_, _ = dialers[0].conn.Write([]byte("recently active"))
	n.run(time.Second)
	for _, dialer := range dialers {
		dialer.circuits[0].notifyClose(apierror.CircuitLost)
	}
	_, _ = dialers[1].conn.Write([]byte("written after the loss"))
	_ = dialers[2].conn.CloseWrite()
	n.run(2 * n.delay)
	for index, dialer := range dialers[:3] {
		if !dialer.conn.State().Attached {
			t.Errorf("stream=%d did not resume in one round trip", index+1)
		}
	}
	for _, expected := range []struct{ least, most int }{{80, 120}, {streamCount, streamCount}} {
		n.run(maxResumeDelay / 2)
		if count := n.circuitCount - streamCount; count < expected.least || count > expected.most {
			t.Errorf("%d streams have resumed, expected %+v", count, expected)
		}
	}
}

func TestSlowReaderBoundsMemory(t *testing.T) {
	n := newNetwork(0)
	dialer, host := connect(t, n, 1, nil)
	writtenSize := 0
	for range 1000 {
		count, _ := dialer.conn.TryWrite(content[writtenSize:])
		writtenSize += count
		n.run(100 * time.Millisecond)
	}
	if buffered := host.machine.receiver.buffer.size(); buffered != windowSize || writtenSize > 2*windowSize {
		t.Errorf("host buffered=%d written=%d, expected %d and at most twice that", buffered, writtenSize, windowSize)
	}
	if n.circuitCount != 1 {
		t.Errorf("circuit_count=%d: a closed window was taken for a stall", n.circuitCount)
	}
}

func TestTruncationIsNeverEOF(t *testing.T) {
	for name, truncate := range map[string]func(*simulatedDialer){
		"abort":               func(d *simulatedDialer) { _ = d.conn.Abort() },
		"close without error": func(d *simulatedDialer) { d.circuits[0].peer.notifyClose(nil) },
		"revocation":          func(d *simulatedDialer) { d.circuits[0].peer.notifyClose(apierror.PermissionDenied) },
		"no resumption":       func(d *simulatedDialer) { d.circuits[0].peer.notifyClose(apierror.CircuitLost) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(0)
			dialer, host := connect(t, n, 1, []byte("prefix"))
			truncate(dialer)
			n.run(hostResumeTimeout + time.Second)
			if host.Err() == nil {
				t.Fatal("the host's end is still open")
			}
			if data, err := io.ReadAll(host); string(data) != "prefix" || !errors.Is(err, ErrReset) {
				t.Errorf("data=%q error=%v, expected the prefix and ErrReset", data, err)
			}
		})
	}
}

func TestAcceptorAcceptsOnce(t *testing.T) {
	n := newNetwork(0)
	peer := Peer{Identity: 7}
	open := func(peer Peer, encoded []byte) (*Conn, error) {
		_, conn, err := n.acceptor.HandleOpen(newUnconnectedEnd(n), peer, encoded)
		return conn, err
	}
	expectRefusal := func(what string, encoded []byte, expected error) {
		t.Helper()
		if conn, err := open(peer, encoded); conn != nil || !errors.Is(err, expected) {
			t.Errorf("%s: new=%t error=%v, expected %v", what, conn != nil, err, expected)
		}
	}
	first, _ := open(peer, buildOpen(5, 2, 0))
	first.Accept()
	expectRefusal("overtaken open", buildOpen(5, 1, 0), apierror.CircuitLost)
	expectRefusal("unknown established stream", buildOpen(6, 2, flagEstablished), apierror.NotFound)
	expectRefusal("later version", append([]byte{version + 1}, buildOpen(6, 1, 0)[1:]...), apierror.Rejected)
	if other, _ := open(Peer{Identity: 8}, buildOpen(5, 3, 0)); other == nil {
		t.Error("another identity joined the stream")
	}
	rejected, _ := open(peer, buildOpen(4, 1, 0))
	rejected.Reject("full")
	expectRefusal("rejected stream", buildOpen(4, 2, 0), apierror.Rejected)
	_ = first.Abort()
	expectRefusal("tombstone", buildOpen(5, 3, 0), apierror.NotFound)
	for sequence := range uint64(3) {
		n.run(2 * tombstoneRetention)
		conn, err := open(peer, buildOpen(10+sequence, 1, 0))
		if err != nil {
			t.Fatal(err)
		}
		_ = conn.Abort()
	}
	expectRefusal("watermark", buildOpen(5, 3, 0), apierror.NotFound)
}

// TestCongestionResponse sends through a tail-drop queue, in simulated time.
func TestCongestionResponse(t *testing.T) {
	for _, link := range []struct {
		streamCount, bytesPerSecond, queueSize int
		delay                                  time.Duration
	}{
		{1, 12_500_000, 1 << 20, 15 * time.Millisecond},
		{8, 12_500_000, 1 << 20, 15 * time.Millisecond},
		{1, 1_250_000, 16 << 20, 15 * time.Millisecond},
		{1, 125_000, 256 << 10, 50 * time.Millisecond},
	} {
		t.Run(fmt.Sprintf("%+v", link), func(t *testing.T) {
			const duration = 20 * time.Second
			n := newNetwork(0)
			n.delay, n.bytesPerSecond, n.queueSize = link.delay, link.bytesPerSecond, link.queueSize
			var clients, hosts []*Conn
			for index := range link.streamCount {
				dialer, host := connect(t, n, uint64(index+1), nil)
				clients, hosts = append(clients, dialer.conn), append(hosts, host)
			}
			buffer, deliveredSize := make([]byte, 1<<20), 0
			var totalBacklog time.Duration
			const stepCount = duration / (5 * time.Millisecond)
			for range stepCount {
				totalBacklog += max(n.queueEmptyAt.Sub(n.current), 0)
				for index := range clients {
					_, _ = clients[index].TryWrite(content)
					count, _ := hosts[index].TryRead(buffer)
					deliveredSize += count
				}
				n.run(5 * time.Millisecond)
			}
			utilization := float64(deliveredSize) / duration.Seconds() / float64(link.bytesPerSecond)
			t.Logf("utilization=%.2f sent/delivered=%.2f circuits=%d queue_delay=%s", utilization, float64(n.payloadBytes)/float64(deliveredSize), n.circuitCount, totalBacklog/stepCount)
			if totalBacklog/stepCount > time.Second {
				t.Errorf("mean queue delay=%s, expected at most 1s", totalBacklog/stepCount)
			}
			if utilization < 0.7 {
				t.Errorf("utilization=%.2f, expected at least 0.7", utilization)
			}
		})
	}
}

// FuzzSegments feeds a host an opening segment and two further ones.
func FuzzSegments(f *testing.F) {
	data := segment{window: windowSize}
	end := segment{flags: flagFin | flagStop, offset: 4, ack: 3}
	gap := segment{flags: flagGap | flagReply | flagAckNow, ack: 1, offset: 1 << 63}
	f.Add(buildOpen(1, 1, 0), append(data.appendHeader(nil), "data"...), end.appendHeader(nil))
	f.Add(append(buildOpen(1, 1, flagFin), "early"...), gap.appendHeader(nil), buildOpen(1, 2, flagEstablished))
	f.Fuzz(func(t *testing.T, open, second, third []byte) {
		n := newNetwork(0)
		attachment, conn, err := n.acceptor.HandleOpen(newUnconnectedEnd(n), Peer{}, open)
		if err != nil {
			if len(n.acceptor.Streams()) != 0 {
				t.Fatalf("error %v left a stream behind", err)
			}
			return
		}
		conn.Accept()
		_, _ = conn.TryWrite(content[:10])
		for _, encoded := range [][]byte{second, third} {
			attachment.HandleSegment(encoded)
			_, _, _ = n.acceptor.HandleOpen(newUnconnectedEnd(n), Peer{}, encoded)
			n.run(time.Second)
			_ = conn.CloseWrite()
		}
		sender, receiver := &conn.machine.sender, &conn.machine.receiver
		if sender.acked > sender.next || sender.next > sender.highest || sender.highest > sender.endOffset() {
			t.Errorf("sender invariant is broken: %+v", sender)
		}
		if receiver.buffer.size() > len(open)+len(second)+len(third) || receiver.received > receiver.limit {
			t.Errorf("receiver invariant is broken: %+v", receiver)
		}
	})
}
