package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	clientKeySeed = iota
	serverKeySeed
	foreignKeySeed

	largeFrameSize = 16 << 10
)

// silenceableConn discards what is written once isSilent is set. Virtual time needs no deadline.
type silenceableConn struct {
	*lineConn
	isSilent *atomic.Bool
}

func (c silenceableConn) Write(data []byte) (int, error) {
	if c.isSilent.Load() {
		return len(data), nil
	}
	return c.lineConn.Write(data)
}

func (silenceableConn) SetDeadline(time.Time) error { return nil }

// splitEnd is one end of a hop. Each frame starts with its flow's circuit and its sequence number in that flow.
type splitEnd struct {
	*Conn
	t *testing.T
	// sentCounts belongs to the test's goroutine.
	sentCounts       map[uint64]uint64
	sentMessageCount int
	isHandling       atomic.Bool

	mutex                             sync.Mutex
	lastSequences                     map[uint64]uint64
	gapCount, messageCount, bulkCount int
	readError                         error
}

func (e *splitEnd) sendNext(circuit uint64, size int, isMessage bool) {
	e.sentCounts[circuit]++
	payload := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, size), circuit), e.sentCounts[circuit])
	payload = append(payload, bytes.Repeat(payload[15:], size-len(payload))...)
	if flow := (protocol.Flow{Circuit: circuit}); isMessage {
		e.sentMessageCount++
		mustSucceed(e.t, e.SendMessage(nil, flow, 0, rawMessage(payload)))
	} else if err := e.Send(nil, flow, protocol.FrameChannel, 0, payload); !errors.Is(err, ErrQueueFull) {
		mustSucceed(e.t, err)
	}
}

func (e *splitEnd) handleFrame(frame Frame) error {
	if e.isHandling.Swap(true) {
		e.t.Error("two frames are handled at once")
	}
	defer e.isHandling.Store(false)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	circuit, sequence := binary.BigEndian.Uint64(frame.Payload), binary.BigEndian.Uint64(frame.Payload[8:])
	if sequence <= e.lastSequences[circuit] || bytes.Count(frame.Payload[16:], frame.Payload[15:16]) != len(frame.Payload)-16 {
		e.t.Errorf("circuit=%d: sequence=%d is corrupt, or follows sequence=%d", circuit, sequence, e.lastSequences[circuit])
	}
	if sequence != e.lastSequences[circuit]+1 {
		e.gapCount++
	}
	if frame.Type == protocol.FrameMessage {
		e.messageCount++
	}
	if e.ReaderBatch() != &e.reader.batch {
		e.bulkCount++
	}
	e.lastSequences[circuit] = sequence
	return nil
}

// requestSplit acts as the trigger does. A virtual line has no kernel that counts losses.
func (e *splitEnd) requestSplit() {
	e.Conn.mutex.Lock()
	defer e.Conn.mutex.Unlock()
	e.split.requestBulk(nil)
}

// expectAll checks that e has got every message and the last frame of each flow of sender.
func (e *splitEnd) expectAll(sender *splitEnd, allowsGaps bool) {
	e.t.Helper()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.messageCount != sender.sentMessageCount || e.gapCount > 0 && !allowsGaps {
		e.t.Errorf("message_count=%d gap_count=%d, expected %d messages", e.messageCount, e.gapCount, sender.sentMessageCount)
	}
	for circuit, expected := range sender.sentCounts {
		if e.lastSequences[circuit] != expected {
			e.t.Errorf("circuit=%d: last sequence=%d, expected %d", circuit, e.lastSequences[circuit], expected)
		}
	}
}

// splitHop is a hop whose two connections have lines of their own, so that either can overtake the other.
type splitHop struct {
	t                          *testing.T
	client, server             *splitEnd
	acceptor                   BulkAcceptor
	bulkLine                   *line
	isMainSilent, isBulkSilent atomic.Bool
	dialCount                  atomic.Int32
	// dialBulk is the client's BulkDialFunc.
	dialBulk func() (*tls.Conn, error)
}

func (h *splitHop) connectTLS(path *line, isSilent *atomic.Bool, clientSeed, serverSeed byte) (client, server *tls.Conn, err error) {
	newConfig := func(seed byte) *tls.Config {
		key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
		certificate, err := x509.CreateCertificate(rand.NewChaCha8([32]byte{}), &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
		mustSucceed(h.t, err)
		config := newClientConfig(protocol.Bulk)
		config.Certificates = []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}
		config.ClientAuth, config.SessionTicketsDisabled = tls.RequireAnyClientCert, true
		return config
	}
	near, far := path.connect()
	defer time.AfterFunc(HandshakeTimeout, func() { near.Close() }).Stop()
	var serverError error
	var group sync.WaitGroup
	group.Go(func() {
		server, serverError = runHandshake(context.Background(), &socket{Conn: silenceableConn{far, isSilent}}, newConfig(serverSeed), tls.Server)
	})
	client, err = runHandshake(context.Background(), &socket{Conn: silenceableConn{near, isSilent}}, newConfig(clientSeed), tls.Client)
	group.Wait()
	return client, server, errors.Join(err, serverError)
}

func newSplitHop(t *testing.T, mainRoundTrip, bulkRoundTrip time.Duration, enableSplit func(*splitHop)) *splitHop {
	hop := &splitHop{t: t, bulkLine: newLine(20e6, bulkRoundTrip)}
	client, server, err := hop.connectTLS(newLine(20e6, mainRoundTrip), &hop.isMainSilent, clientKeySeed, serverKeySeed)
	mustSucceed(t, err)
	newEnd := func(secured *tls.Conn) *splitEnd {
		conn := NewConn(secured, Limits{MaxFrameSize: protocol.MaxDataFrameSize, MaxQueueSize: 16 << 20})
		return &splitEnd{Conn: conn, t: t, sentCounts: map[uint64]uint64{}, lastSequences: map[uint64]uint64{}}
	}
	hop.client, hop.server = newEnd(client), newEnd(server)
	hop.dialBulk = func() (*tls.Conn, error) {
		client, server, err := hop.connectTLS(hop.bulkLine, &hop.isBulkSilent, clientKeySeed, serverKeySeed)
		if err == nil {
			go func() { _ = hop.acceptor.Accept(server) }()
		}
		return client, err
	}
	enableSplit(hop)
	for _, end := range []*splitEnd{hop.client, hop.server} {
		go func() {
			err := end.ReadFrames(end.handleFrame)
			end.mutex.Lock()
			defer end.mutex.Unlock()
			end.readError = err
		}()
	}
	t.Cleanup(func() {
		hop.client.Close()
		time.Sleep(time.Minute)
	})
	return hop
}

func (h *splitHop) enableClient() {
	h.client.EnableBulkDial(func(context.Context) (*tls.Conn, error) {
		h.dialCount.Add(1)
		return h.dialBulk()
	})
}

func (h *splitHop) enableServer() { h.server.EnableBulkAccept(&h.acceptor) }

func (h *splitHop) enableBoth() {
	h.enableClient()
	h.enableServer()
}

func (h *splitHop) expectSplit(expected bool) {
	h.t.Helper()
	synctest.Wait()
	if client, server := h.client.split.getBulk() != nil, h.server.split.getBulk() != nil; client != expected || server != expected {
		h.t.Fatalf("is_split: client=%t server=%t, expected %t", client, server, expected)
	}
}

func (h *splitHop) startSplit() {
	h.t.Helper()
	h.server.requestSplit()
	time.Sleep(time.Second)
	h.expectSplit(true)
}

// sendMixedFrames sends frames of all sizes and messages in both directions. The flows pause in turns, so that they move back and forth.
func (h *splitHop) sendMixedFrames(random *rand.Rand, duration time.Duration) {
	for endsAt := time.Now().Add(duration); time.Now().Before(endsAt); time.Sleep(time.Duration(random.IntN(8000)) * time.Microsecond) {
		circuit, size := 1+random.Uint64N(8), 16+random.IntN(200)
		if isBulkPhase := (uint64(time.Now().Unix())/3+circuit)%2 == 0; isBulkPhase && random.IntN(2) == 0 {
			size += random.IntN(4 * largeFrameSize)
		}
		[]*splitEnd{h.client, h.server}[random.IntN(2)].sendNext(circuit, size, random.IntN(100) == 0)
	}
}

func TestSplitHopKeepsEachFlowWholeAndInOrder(t *testing.T) {
	for _, roundTrips := range [][2]time.Duration{{200 * time.Millisecond, 10 * time.Millisecond}, {10 * time.Millisecond, 200 * time.Millisecond}} {
		t.Run(fmt.Sprint(roundTrips), func(t *testing.T) {
			runVirtual(t, func(t *testing.T) {
				hop, random := newSplitHop(t, roundTrips[0], roundTrips[1], (*splitHop).enableBoth), rand.New(rand.NewPCG(1, 1))
				// This backlog is in the main connection's queue, and partly sent, when its flow moves.
				for range 200 {
					hop.server.sendNext(100, largeFrameSize, false)
				}
				hop.client.requestSplit()
				time.Sleep(1200 * time.Millisecond)
				hop.server.sendNext(100, largeFrameSize, false)
				hop.sendMixedFrames(random, 12*time.Second)
				time.Sleep(5 * time.Second)
				hop.expectSplit(true)
				hop.client.expectAll(hop.server, false)
				hop.server.expectAll(hop.client, false)
				time.Sleep(bulkIdleTimeout)
				hop.expectSplit(false)
				if hop.client.bulkCount < 100 || hop.server.bulkCount < 100 || hop.dialCount.Load() != 1 {
					t.Errorf("frames on the bulk connection: client=%d server=%d dial_count=%d, expected 100 each and one dial", hop.client.bulkCount, hop.server.bulkCount, hop.dialCount.Load())
				}
			})
		})
	}
}

func TestFailedBulkConnectionLosesNoMessageAndReordersNothing(t *testing.T) {
	for name, injectFault := range map[string]func(*splitHop){
		"closed":    func(hop *splitHop) { hop.server.split.getBulk().Close() },
		"silent":    func(hop *splitHop) { hop.isBulkSilent.Store(true) },
		"very late": func(hop *splitHop) { hop.bulkLine.forward.set(20e6, 5*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			runVirtual(t, func(t *testing.T) {
				hop, random := newSplitHop(t, 20*time.Millisecond, 20*time.Millisecond, (*splitHop).enableBoth), rand.New(rand.NewPCG(2, 2))
				hop.startSplit()
				hop.sendMixedFrames(random, 2*time.Second)
				injectFault(hop)
				hop.sendMixedFrames(random, 8*time.Second)
				time.Sleep(5 * time.Second)
				hop.expectSplit(false)
				hop.client.expectAll(hop.server, true)
				hop.server.expectAll(hop.client, true)
				hop.isBulkSilent.Store(false)
				hop.bulkLine.forward.set(20e6, 0)
				hop.startSplit()
			})
		})
	}
}

func TestSmallFramesPassAStalledBulkConnection(t *testing.T) {
	runVirtual(t, func(t *testing.T) {
		const roundTrip = 70 * time.Millisecond
		hop := newSplitHop(t, roundTrip, roundTrip, (*splitHop).enableBoth)
		hop.startSplit()
		// Circuit 2 returns to the main connection, although it never pauses for a round trip.
		hop.server.sendNext(2, largeFrameSize, false)
		for range 300 {
			hop.server.sendNext(2, 100, false)
			time.Sleep(10 * time.Millisecond)
		}
		hop.bulkLine.reverse.set(20e6, time.Second)
		hop.server.sendNext(1, largeFrameSize, false)
		hop.server.sendNext(2, 100, false)
		time.Sleep(roundTrip)
		synctest.Wait()
		if sequences := hop.client.lastSequences; sequences[1] != 0 || sequences[2] != hop.server.sentCounts[2] {
			t.Errorf("last_sequences=%v, expected all %d frames of circuit 2 and none of circuit 1", sequences, hop.server.sentCounts[2])
		}
	})
}

func TestBulkConnectionDoesNotHideASilentMainConnection(t *testing.T) {
	runVirtual(t, func(t *testing.T) {
		hop := newSplitHop(t, 20*time.Millisecond, 20*time.Millisecond, (*splitHop).enableBoth)
		hop.startSplit()
		hop.server.sendNext(1, largeFrameSize, false)
		time.Sleep(100 * time.Millisecond)
		hop.isMainSilent.Store(true)
		for range 100 {
			hop.server.sendNext(1, largeFrameSize, false)
			time.Sleep(100 * time.Millisecond)
		}
		hop.expectSplit(false)
		if silence := clock.ReadProcessClock().Sub(hop.client.LastReceived()); silence < 5*time.Second || silence > 8*time.Second {
			t.Errorf("silence=%s after 10 s, expected 5 to 8 s", silence)
		}
	})
}

func TestCloseAfterFlushDeliversTheBulkConnectionsFrames(t *testing.T) {
	runVirtual(t, func(t *testing.T) {
		hop := newSplitHop(t, 10*time.Millisecond, 100*time.Millisecond, (*splitHop).enableBoth)
		hop.startSplit()
		hop.client.sendNext(1, largeFrameSize, false)
		hop.client.sendNext(2, largeFrameSize, false)
		hop.client.sendNext(2, 100, true)
		hop.client.CloseAfterFlush(time.Minute)
		time.Sleep(time.Second)
		hop.expectSplit(false)
		hop.server.expectAll(hop.client, false)
		if hop.server.readError == nil {
			t.Error("the hop is still open")
		}
	})
}

func TestClosingEndAnswersAReleaseAndKeepsItsFrames(t *testing.T) {
	runVirtual(t, func(t *testing.T) {
		hop := newSplitHop(t, 20*time.Millisecond, 20*time.Millisecond, (*splitHop).enableBoth)
		hop.startSplit()
		for range 50 {
			hop.client.sendNext(1, largeFrameSize, false)
		}
		hop.client.CloseAfterFlush(time.Minute)
		hop.server.sendNext(2, largeFrameSize, false)
		hop.server.sendNext(2, 100, true)
		time.Sleep(5 * time.Second)
		hop.expectSplit(false)
		hop.server.expectAll(hop.client, false)
	})
}

// sendBulkClosed sends the notice alone, as it arrives when a stall of the main connection has delayed that of an earlier bulk connection.
func (e *splitEnd) sendBulkClosed() {
	e.Conn.mutex.Lock()
	defer e.Conn.mutex.Unlock()
	e.sendOwnFrame(nil, frameBulkClosed, nil)
}

func TestLateNoticeOfAnEarlierBulkConnectionReordersNothing(t *testing.T) {
	runVirtual(t, func(t *testing.T) {
		hop := newSplitHop(t, 20*time.Millisecond, 20*time.Millisecond, (*splitHop).enableBoth)
		hop.startSplit()
		hop.server.sendNext(1, largeFrameSize, false)
		time.Sleep(200 * time.Millisecond)
		hop.bulkLine.reverse.set(20e6, time.Second)
		hop.server.sendNext(1, 100, false)
		hop.client.sendBulkClosed()
		time.Sleep(100 * time.Millisecond)
		hop.server.sendNext(1, 100, false)
		time.Sleep(2 * time.Second)
		hop.expectSplit(false)
		hop.client.expectAll(hop.server, true)
	})
}

func TestOffersToAPeerThatDoesNotReadAreBounded(t *testing.T) {
	runVirtual(t, func(t *testing.T) {
		hop := newSplitHop(t, 20*time.Millisecond, 20*time.Millisecond, (*splitHop).enableBoth)
		// This is the state while a write blocks.
		hop.server.isWriting = true
		for range 2 * maxBlockedOutputSize / headerSize {
			hop.client.requestSplit()
			hop.client.sendBulkClosed()
		}
		time.Sleep(time.Minute)
		if size := hop.server.QueueSize(); size < maxBlockedOutputSize || size > maxBlockedOutputSize+headerSize {
			t.Errorf("queue_size=%d, expected limit=%d", size, maxBlockedOutputSize)
		}
	})
}

func TestRefusedBulkConnectionLeavesTheHopWorking(t *testing.T) {
	withKeys := func(clientSeed, serverSeed byte, prefix []byte) func(*splitHop) {
		return func(hop *splitHop) {
			hop.enableBoth()
			hop.dialBulk = func() (*tls.Conn, error) {
				client, server, err := hop.connectTLS(hop.bulkLine, &hop.isBulkSilent, clientSeed, serverSeed)
				go func() { _ = hop.acceptor.Accept(server) }()
				if len(prefix) > 0 {
					_, err = client.Write(prefix)
				}
				return client, err
			}
		}
	}
	for name, enableSplit := range map[string]func(*splitHop){
		"client cannot split": (*splitHop).enableServer,
		"server cannot split": (*splitHop).enableClient,
		"other client key":    withKeys(foreignKeySeed, serverKeySeed, nil),
		"other server key":    withKeys(clientKeySeed, foreignKeySeed, nil),
		"other token":         withKeys(clientKeySeed, serverKeySeed, make([]byte, bulkTokenSize)),
		"dial fails": func(hop *splitHop) {
			hop.enableBoth()
			hop.dialBulk = func() (*tls.Conn, error) { return nil, net.ErrClosed }
		},
	} {
		t.Run(name, func(t *testing.T) {
			runVirtual(t, func(t *testing.T) {
				hop := newSplitHop(t, 20*time.Millisecond, 20*time.Millisecond, enableSplit)
				for _, end := range []*splitEnd{hop.client, hop.server} {
					if end.split != nil {
						end.requestSplit()
					}
				}
				// A frame of the split that reached a peer without one would fail handleFrame.
				hop.sendMixedFrames(rand.New(rand.NewPCG(3, 3)), time.Second)
				time.Sleep(2 * time.Second)
				hop.expectSplit(false)
				hop.client.expectAll(hop.server, false)
				hop.server.expectAll(hop.client, false)
				time.Sleep(maxStepDuration)
				if synctest.Wait(); len(hop.acceptor.offers) != 0 {
					t.Errorf("offer_count=%d, expected 0", len(hop.acceptor.offers))
				}
			})
		})
	}
}

func TestAcceptorAdmitsOneConnectionForEachOffer(t *testing.T) {
	runVirtual(t, func(t *testing.T) {
		hop := newSplitHop(t, 20*time.Millisecond, 20*time.Millisecond, (*splitHop).enableBoth)
		hop.startSplit()
		hop.client.requestSplit()
		_, server, err := hop.connectTLS(hop.bulkLine, &hop.isBulkSilent, clientKeySeed, serverKeySeed)
		mustSucceed(t, err)
		if err := hop.acceptor.Accept(server); !errors.Is(err, errNoBulkOffer) {
			t.Errorf("error=%v, expected %v", err, errNoBulkOffer)
		}
		hop.expectSplit(true)
	})
}

func TestOnlyBulkOnALossyLineTriggersASplit(t *testing.T) {
	for _, testCase := range []struct {
		name          string
		roundTrip     time.Duration
		frameInterval time.Duration
		framesPerLoss int
		expectedCount int
	}{
		{"1% loss retries with backoff", 70 * time.Millisecond, 6 * time.Millisecond, 8, 5},
		{"rare loss", 70 * time.Millisecond, 6 * time.Millisecond, 200, 0},
		{"short line", time.Millisecond, 6 * time.Millisecond, 8, 0},
		{"128 kbit/s", 70 * time.Millisecond, time.Second, 1, 0},
		{"512 kbit/s", 70 * time.Millisecond, 250 * time.Millisecond, 1, 5},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var trigger splitTrigger
			hop, attemptCount := window{limit: newInFlightLimit(testCase.roundTrip)}, 0
			for index := range int(time.Minute / testCase.frameInterval) {
				hop.acknowledged += largeFrameSize
				hop.limit.kernel.retransmissionCount = uint32(1000 + index/testCase.framesPerLoss)
				if trigger.recordFrame(clock.Instant(1).Add(time.Duration(index)*testCase.frameInterval), largeFrameSize, &hop) {
					attemptCount++
				}
			}
			if attemptCount != testCase.expectedCount {
				t.Errorf("attempt_count=%d, expected %d", attemptCount, testCase.expectedCount)
			}
		})
	}
}

func TestSplitHopSurvivesRandomFaults(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runVirtual(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 4))
				drawDelay := func(limitMs int) time.Duration { return time.Duration(1+random.IntN(limitMs)) * time.Millisecond }
				hop := newSplitHop(t, drawDelay(600), drawDelay(100), (*splitHop).enableBoth)
				for range 40 {
					end := []*splitEnd{hop.client, hop.server}[random.IntN(2)]
					switch bulk := end.split.getBulk(); random.IntN(8) {
					case 0:
						if bulk != nil {
							bulk.Close()
						}
					case 1:
						hop.isBulkSilent.Store(random.IntN(3) == 0)
					case 2:
						hop.bulkLine.reverse.set(20e6, drawDelay(1000))
					default:
						end.requestSplit()
					}
					hop.sendMixedFrames(random, drawDelay(600))
				}
				time.Sleep(time.Minute)
				hop.expectSplit(false)
				for _, ends := range [][2]*splitEnd{{hop.client, hop.server}, {hop.server, hop.client}} {
					for circuit := range ends[0].sentCounts {
						ends[0].sendNext(circuit, 100, false)
					}
					time.Sleep(time.Second)
					ends[1].expectAll(ends[0], true)
				}
			})
		})
	}
}
