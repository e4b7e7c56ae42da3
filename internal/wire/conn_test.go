package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func newPipe(t *testing.T, limits Limits) (sender, receiver *Conn) {
	left, right := net.Pipe()
	sender, receiver = NewConn(left, limits), NewConn(right, limits)
	t.Cleanup(sender.Close)
	t.Cleanup(receiver.Close)
	return sender, receiver
}

func TestConcurrentSendersKeepTheirOrder(t *testing.T) {
	const senderCount, frameCount = 4, 500
	sender, receiver := newPipe(t, Limits{MaxFrameSize: 16, MaxQueueSize: 1 << 20})
	var senders sync.WaitGroup
	defer senders.Wait()
	for id := range byte(senderCount) {
		senders.Go(func() {
			for index := range uint32(frameCount) {
				if err := sender.Send(FrameSegment, []byte{id}, binary.BigEndian.AppendUint32(nil, index)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	var expected [senderCount]uint32
	for range senderCount * frameCount {
		_, payload, err := receiver.ReadFrame()
		if err != nil {
			t.Fatal(err)
		}
		id := payload[0]
		if index := binary.BigEndian.Uint32(payload[1:]); index != expected[id] {
			t.Fatalf("sender %d: index = %d, expected %d", id, index, expected[id])
		}
		expected[id]++
	}
}

func TestFrameSizeLimit(t *testing.T) {
	sender, receiver := newPipe(t, Limits{MaxFrameSize: 8, MaxQueueSize: 1 << 10})
	for _, testCase := range []struct {
		size          int
		expectedError error
	}{{0, nil}, {8, nil}, {9, ErrFrameTooLarge}} {
		if err := sender.Send(FrameSegment, make([]byte, testCase.size)); err != nil {
			t.Fatal(err)
		}
		if _, _, err := receiver.ReadFrame(); !errors.Is(err, testCase.expectedError) {
			t.Errorf("size %d: error = %v, expected %v", testCase.size, err, testCase.expectedError)
		}
	}
}

func TestFullQueueDropsFramesAndKeepsTheConnection(t *testing.T) {
	sender, receiver := newPipe(t, Limits{MaxFrameSize: 100, MaxQueueSize: 1000})
	acceptedCount := 0
	for ; sender.Send(FrameSegment, make([]byte, 100)) == nil; acceptedCount++ {
		if acceptedCount > 25 {
			t.Fatal("the queue is unbounded")
		}
	}
	sender.CloseAfterFlush(time.Minute)
	for index := range acceptedCount {
		if _, _, err := receiver.ReadFrame(); err != nil {
			t.Fatalf("frame %d of %d: %v", index, acceptedCount, err)
		}
	}
	if _, _, err := receiver.ReadFrame(); err == nil {
		t.Error("received a frame that Send refused")
	}
}

type readerConn struct {
	net.Conn
	reader *bytes.Reader
}

func (c readerConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 2, 7, 0, 0, 0, 0, 1})
	f.Add([]byte{255, 255, 255, 255, 1})
	f.Fuzz(func(t *testing.T, input []byte) {
		conn := NewConn(readerConn{reader: bytes.NewReader(input)}, Limits{MaxFrameSize: 64})
		var encoded []byte
		for {
			frameType, payload, err := conn.ReadFrame()
			if err != nil {
				break
			}
			encoded = append(append(binary.BigEndian.AppendUint32(encoded, uint32(len(payload))), byte(frameType)), payload...)
		}
		if !bytes.HasPrefix(input, encoded) {
			t.Errorf("frames encode to %x, which is not a prefix of %x", encoded, input)
		}
	})
}

func TestDelayedFrame(t *testing.T) {
	const maxDelay = time.Second
	for _, testCase := range []struct {
		name          string
		trigger       func(sender *Conn) error
		expectedDelay time.Duration
	}{
		{"leaves alone at its deadline", func(*Conn) error { return nil }, maxDelay},
		{"leaves ahead of an immediate frame", func(sender *Conn) error { return sender.Send(FrameSegment) }, 0},
		{"leaves at an earlier deadline", func(sender *Conn) error { return sender.SendWithin(maxDelay/2, FrameSegment) }, maxDelay / 2},
		{"ignores a later deadline", func(sender *Conn) error { return sender.SendWithin(2*maxDelay, FrameSegment) }, maxDelay},
		{"leaves with a full record", func(sender *Conn) error {
			return sender.SendWithin(maxDelay, FrameSegment, make([]byte, maxDelayedSize))
		}, 0},
		{"leaves before a close", func(sender *Conn) error { sender.CloseAfterFlush(2 * maxDelay); return nil }, 0},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				sender, receiver := newPipe(t, Limits{MaxFrameSize: 1 << 20, MaxQueueSize: 1 << 20})
				start := time.Now()
				if err := errors.Join(sender.SendWithin(maxDelay, FrameSegment, []byte("first")), testCase.trigger(sender)); err != nil {
					t.Fatal(err)
				}
				_, payload, err := receiver.ReadFrame()
				if delay := time.Since(start); err != nil || string(payload) != "first" || delay != testCase.expectedDelay {
					t.Errorf("payload=%q delay=%s error=%v, expected the first frame after %s", payload, delay, err, testCase.expectedDelay)
				}
			})
		})
	}
}
