package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

type rawMessage []byte

func (m rawMessage) SizeVT() int { return len(m) }

func (m rawMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, m), nil }

func mustSucceed(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func newServerConfig(t testing.TB, protocols ...string) *tls.Config {
	t.Helper()
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	certificate, err := x509.CreateCertificate(rand.NewChaCha8([32]byte{}), &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
	mustSucceed(t, err)
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		NextProtos:             protocols,
		SessionTicketsDisabled: true,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
	}
}

func newClientConfig(protocol string) *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, NextProtos: []string{protocol}, InsecureSkipVerify: true}
}

// startServer returns the address of a loopback server, and the connections that it accepts.
func startServer(t testing.TB, config *tls.Config) (string, <-chan *tls.Conn) {
	t.Helper()
	listener, err := TCP{}.Listen("127.0.0.1:0")
	mustSucceed(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	accepted := make(chan *tls.Conn, 1)
	go ServeTLS(listener, config, func(conn *tls.Conn) { accepted <- conn })
	return listener.Addr().String(), accepted
}

// connectPair returns the ends of a TLS connection on loopback.
func connectPair(t testing.TB, limits Limits) (client, server *Conn) {
	t.Helper()
	address, accepted := startServer(t, newServerConfig(t, protocol.Link))
	secured, err := DialTLS(t.Context(), TCP{}, address, newClientConfig(protocol.Link))
	mustSucceed(t, err)
	client = NewConn(secured, limits)
	server = NewConn(<-accepted, limits)
	t.Cleanup(client.Close)
	t.Cleanup(server.Close)
	return client, server
}

func discardInput(conn *Conn) {
	for {
		if _, err := conn.ReadFrame(); err != nil {
			return
		}
	}
}

// generateFrame returns the next frame of the sequence that random's seed selects.
func generateFrame(random *rand.ChaCha8, index int) []byte {
	size := random.Uint64() % 3000
	switch index % 50 {
	case 1, 2, 3:
		size = random.Uint64() % protocol.MaxDataFrameSize
	case 49:
		size = random.Uint64() % (400 << 10)
	}
	payload := make([]byte, size)
	_, _ = random.Read(payload)
	return payload
}

func TestEachFlowArrivesWholeAndInOrder(t *testing.T) {
	const flowCount, frameCount = 24, 100
	client, server := connectPair(t, Limits{MaxFrameSize: 1 << 20, MaxQueueSize: 256 << 20})
	go discardInput(client)
	classes := []protocol.Flags{0, protocol.FlagUrgent, protocol.FlagBackground}
	var senders sync.WaitGroup
	expected := make([]*rand.ChaCha8, flowCount)
	for flowIndex := range flowCount {
		expected[flowIndex] = rand.NewChaCha8([32]byte{byte(flowIndex)})
		senders.Go(func() {
			random := rand.NewChaCha8([32]byte{byte(flowIndex)})
			flow := protocol.Flow{Ingress: 1, Circuit: uint64(flowIndex)}
			var batch *Batch
			if flowIndex%2 == 0 {
				flow.Identity = 7
				batch = new(Batch)
			}
			for index := range frameCount {
				if err := client.Send(batch, flow, protocol.FrameRouted, classes[flowIndex%3], []byte{byte(flowIndex)}, generateFrame(random, index)); err != nil {
					t.Error(err)
				}
				batch.Flush()
			}
		})
	}
	go func() {
		senders.Wait()
		client.CloseAfterFlush(time.Minute)
	}()
	counts := make([]int, flowCount)
	for range flowCount * frameCount {
		frame, err := server.ReadFrame()
		mustSucceed(t, err)
		flowIndex := frame.Payload[0]
		isExpected := frame.Type == protocol.FrameRouted &&
			frame.Flags&^protocol.FlagMarked == classes[flowIndex%3] &&
			bytes.Equal(frame.Payload[1:], generateFrame(expected[flowIndex], counts[flowIndex]))
		if !isExpected {
			t.Fatalf("frame %d of flow %d differs: type=%d flags=%#x size=%d", counts[flowIndex], flowIndex, frame.Type, frame.Flags, len(frame.Payload))
		}
		counts[flowIndex]++
	}
	if frame, err := server.ReadFrame(); err == nil {
		t.Errorf("read %d bytes after the last frame, expected the end of the connection", len(frame.Payload))
	}
}

func TestFlushDoesNotBlockOnAPeerThatNeverReads(t *testing.T) {
	client, _ := connectPair(t, Limits{MaxFrameSize: 1 << 20, MaxQueueSize: 1 << 20})
	// Only the socket stops this sender.
	client.window.limit.size = 1 << 30
	client.window.limit.provenSize = 1 << 28
	var batch Batch
	payload := make([]byte, 32<<10)
	var err error
	for err == nil {
		err = client.Send(&batch, protocol.Flow{Identity: 1}, protocol.FrameRouted, 0, payload)
		batch.Flush()
	}
	if !errors.Is(err, ErrQueueFull) {
		t.Fatalf("Send returned %v, expected %v", err, ErrQueueFull)
	}
	mustSucceed(t, client.Send(&batch, protocol.Flow{Identity: 2}, protocol.FrameRouted, 0, payload))

	for err = nil; err == nil; {
		err = client.SendMessage(&batch, protocol.Flow{}, protocol.FlagUrgent, rawMessage(payload))
	}
	if _, readError := client.ReadFrame(); !errors.Is(err, ErrQueueFull) || !errors.Is(readError, net.ErrClosed) {
		t.Errorf("SendMessage returned %v and ReadFrame %v, expected an overflow that closes the connection", err, readError)
	}
}

func TestFrameAboveTheLimitIsRefused(t *testing.T) {
	for _, size := range []int{1001, 1 << 20} {
		client, server := connectPair(t, Limits{MaxFrameSize: 1000, MaxQueueSize: 1 << 20})
		mustSucceed(t, client.SendMessage(nil, protocol.Flow{}, 0, make(rawMessage, 1000)))
		mustSucceed(t, client.SendMessage(nil, protocol.Flow{}, 0, make(rawMessage, size)))
		_, err := server.ReadFrame()
		mustSucceed(t, err)
		if _, err := server.ReadFrame(); !errors.Is(err, ErrFrameTooLarge) {
			t.Errorf("size=%d: ReadFrame returned %v, expected %v", size, err, ErrFrameTooLarge)
		}
	}
}

// countingConn counts the writes of a connection.
type countingConn struct {
	net.Conn
	writeCount atomic.Int64
}

func (c *countingConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func echoFrames(conn *Conn) {
	for frame, err := conn.ReadFrame(); err == nil; frame, err = conn.ReadFrame() {
		_ = conn.Send(conn.ReaderBatch(), protocol.Flow{}, frame.Type, frame.Flags, frame.Payload)
	}
}

func exchangeFrame(t testing.TB, conn *Conn, payload []byte) {
	mustSucceed(t, conn.Send(conn.ReaderBatch(), protocol.Flow{}, protocol.FrameRouted, 0, payload))
	_, err := conn.ReadFrame()
	mustSucceed(t, err)
}

func TestQuietConnectionWritesOncePerFrame(t *testing.T) {
	runVirtual(t, func(t *testing.T) {
		const exchangeCount = 1000
		nearEnd, farEnd := newLine(1e9, time.Millisecond).connect()
		nearCounter := &countingConn{Conn: nearEnd}
		farCounter := &countingConn{Conn: farEnd}
		near := NewConn(nearCounter, testLimits)
		defer near.Close()
		go echoFrames(NewConn(farCounter, testLimits))
		for range exchangeCount {
			exchangeFrame(t, near, make([]byte, 1000))
		}
		time.Sleep(time.Minute)
		if nearCounter.writeCount.Load() != exchangeCount || farCounter.writeCount.Load() != exchangeCount {
			t.Errorf("the ends wrote %d and %d times, expected %d each", nearCounter.writeCount.Load(), farCounter.writeCount.Load(), exchangeCount)
		}
		near.mutex.Lock()
		defer near.mutex.Unlock()
		if near.output.storage != nil || near.queue != nil || near.isWriting || near.window.probes != nil || near.socket.unflushed.storage != nil {
			t.Error("an idle connection holds a buffer, a queue, a writer or a probe")
		}
	})
}

func TestBackgroundFrameWaitsToShareAWriteOnlyOnABusyHop(t *testing.T) {
	runVirtual(t, func(t *testing.T) {
		nearEnd, farEnd := newLine(1e9, 0).connect()
		counter := &countingConn{Conn: nearEnd}
		near := NewConn(counter, testLimits)
		defer near.Close()
		far := NewConn(farEnd, testLimits)
		checkArrival := func(frameCount int, expectedDelay time.Duration, expectedWriteCount int64) {
			t.Helper()
			start := time.Now()
			for range frameCount {
				_, err := far.ReadFrame()
				mustSucceed(t, err)
			}
			if delay := time.Since(start).Truncate(time.Millisecond); delay != expectedDelay || counter.writeCount.Load() != expectedWriteCount {
				t.Errorf("delay=%s write_count=%d, expected %s and %d", delay, counter.writeCount.Load(), expectedDelay, expectedWriteCount)
			}
		}
		const busyFrameCount = 8
		for index := range int64(busyFrameCount) {
			mustSucceed(t, near.SendMessage(nil, protocol.Flow{Circuit: uint64(index + 1)}, protocol.FlagUrgent, rawMessage("urgent")))
			checkArrival(1, 0, index+1)
		}
		counter.writeCount.Store(0)
		mustSucceed(t, near.SendMessage(nil, protocol.Flow{}, protocol.FlagBackground, rawMessage("alone")))
		checkArrival(1, protocol.MaxBackgroundDelay, 1)
		mustSucceed(t, near.SendMessage(nil, protocol.Flow{}, protocol.FlagBackground, rawMessage("first")))
		time.Sleep(protocol.MaxBackgroundDelay / 2)
		mustSucceed(t, near.SendMessage(nil, protocol.Flow{}, protocol.FlagUrgent, rawMessage("second")))
		checkArrival(2, 0, 2)
		time.Sleep(4 * protocol.MaxBackgroundDelay)
		mustSucceed(t, near.SendMessage(nil, protocol.Flow{}, protocol.FlagBackground, rawMessage("idle")))
		checkArrival(1, 0, 3)
	})
}

// replayConn returns fixed input, and discards its output.
type replayConn struct {
	net.Conn
	input io.Reader
}

func (c replayConn) Read(output []byte) (int, error) { return c.input.Read(output) }
func (replayConn) TryWrite(data []byte) (int, error) { return len(data), nil }
func (replayConn) Write(data []byte) (int, error)    { return len(data), nil }
func (replayConn) Close() error                      { return nil }

func encodeChunks(headers ...chunkHeader) []byte {
	var output buffer
	for _, header := range headers {
		clear(appendChunk(&output, header))
	}
	return output.bytes
}

func TestInvalidChunksAreRefused(t *testing.T) {
	const maxFrameSize = 4 * protocol.MaxDataFrameSize
	fillLane := func(lane int) chunkHeader { return chunkHeader{frameType: 1, lane: lane, size: maxFrameSize} }
	for name, input := range map[string][]byte{
		"lane out of range":              encodeChunks(chunkHeader{frameType: 1, lane: laneCount + 1}),
		"unknown hop chunk":              encodeChunks(chunkHeader{size: 3}),
		"too many incomplete bytes":      encodeChunks(fillLane(1), fillLane(2), fillLane(3)),
		"acknowledgment of unsent bytes": append(encodeChunks(chunkHeader{size: acknowledgmentSize})[:headerSize], 0, 0, 0, 1),
	} {
		conn := NewConn(replayConn{input: bytes.NewReader(input)}, Limits{MaxFrameSize: maxFrameSize})
		if _, err := conn.ReadFrame(); !errors.Is(err, ErrInvalidChunk) {
			t.Errorf("%s: ReadFrame returned %v, expected %v", name, err, ErrInvalidChunk)
		}
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(encodeChunks(chunkHeader{frameType: 1, size: 3}, chunkHeader{}, chunkHeader{size: acknowledgmentSize}, chunkHeader{size: timedAcknowledgmentSize}))
	f.Add(encodeChunks(chunkHeader{frameType: 2, lane: 1, size: 2}, chunkHeader{frameType: 3, lane: 8, size: 1}, chunkHeader{frameType: 2, lane: 1, isLast: true}))
	// This answers the first probe.
	f.Add(append(encodeChunks(chunkHeader{size: timedAcknowledgmentSize})[:headerSize], 0, 0, 0x10, 0x68, 1, 2, 3, 4))
	f.Fuzz(func(t *testing.T, input []byte) {
		limits := Limits{MaxFrameSize: 100, MaxQueueSize: 1 << 20}
		conn := NewConn(replayConn{input: bytes.NewReader(input)}, limits)
		defer conn.Close()
		mustSucceed(t, conn.Send(conn.ReaderBatch(), protocol.Flow{}, protocol.FrameRouted, 0, make([]byte, 2*initialLimit)))
		totalSize := 0
		for frame, err := conn.ReadFrame(); err == nil; frame, err = conn.ReadFrame() {
			totalSize += headerSize + len(frame.Payload)
			if frame.Type == frameHop || len(frame.Payload) > limits.MaxFrameSize || totalSize > len(input) {
				t.Fatalf("type=%d size=%d total_size=%d from input_size=%d", frame.Type, len(frame.Payload), totalSize, len(input))
			}
		}
		conn.mutex.Lock()
		defer conn.mutex.Unlock()
		if size := conn.window.limit.size; size < minLimit || size > maxLimit {
			t.Fatalf("limit=%d, expected %d to %d", size, minLimit, maxLimit)
		}
	})
}

func BenchmarkRoundTrip(b *testing.B) {
	client, server := connectPair(b, testLimits)
	go echoFrames(server)
	payload := make([]byte, 256)
	b.ReportAllocs()
	for b.Loop() {
		exchangeFrame(b, client, payload)
	}
}

func BenchmarkBulk(b *testing.B) {
	client, server := connectPair(b, testLimits)
	go discardInput(client)
	// credits stands in for a stream's window.
	credits := make(chan struct{}, 64)
	go func() {
		for _, err := server.ReadFrame(); err == nil; _, err = server.ReadFrame() {
			<-credits
		}
	}()
	payload := make([]byte, 64<<10)
	b.SetBytes(int64(len(payload)))
	b.ReportAllocs()
	var batch Batch
	for b.Loop() {
		credits <- struct{}{}
		mustSucceed(b, client.Send(&batch, protocol.Flow{}, protocol.FrameRouted, 0, payload))
		batch.Flush()
	}
}
