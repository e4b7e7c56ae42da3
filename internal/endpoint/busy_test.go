//go:build unix

package endpoint

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

var (
	busyStreamCount  = flag.Int("busy.streams", 320_000, "idle streams of BenchmarkBusyHost, each from another identity")
	busyProfile      = flag.String("busy.profile", "", "file for a CPU profile of BenchmarkBusyHost, without its set-up")
	busyRates        = flag.String("busy.rates", "2400 6000 10000 20000", "connects a second in each phase of BenchmarkBusyHost, each RATE or RATE/PROCESSORS")
	busyIngressCount = flag.Int("busy.ingresses", 3700, "ingresses of BenchmarkBusyHost")
	busyPhaseLength  = flag.Duration("busy.length", 4*time.Second, "whole seconds of each phase of BenchmarkBusyHost")
)

const (
	// busyEchoCount of the idle streams echo one message a second.
	busyEchoCount   = 3200
	busyRequestSize = 256
	busyReplySize   = 1024
	busyMessageSize = 64
	// busyOpenSize bounds an open with its hello.
	busyOpenSize = 1280
	// busyReadLength is the most frames of one read from a socket.
	busyReadLength = 200
)

// busyCaller is the client's end of one stream. It has no pointers, so that the collector works for the host alone.
type busyCaller struct {
	key secure.StreamKey
	// sentAt is the intended time of the open or of the last message, and is 0 once that is answered.
	sentAt      atomic.Int64
	counter     atomic.Uint64
	echoCount   uint64
	openSize    int
	open        [busyOpenSize]byte
	hasAnswered bool
}

// busyFrame is a frame for the host, or what the callers need of one from it.
type busyFrame struct {
	index     int
	ingress   ids.Router
	kind      protocol.Kind
	segment   stream.Segment
	requestID uint64
}

// busyHost is a host on a Driver, with two readers, and with one goroutine for each request.
type busyHost struct {
	testCluster
	driver   *driver.Driver
	listener *Listener
	queue    *AcceptQueue
	callers  []busyCaller
	readers  [2]chan busyFrame
	answers  chan busyFrame
	// answeredCount counts the connects that have their reply.
	answeredCount atomic.Int64

	// mutex guards connectTimes and echoTimes. The driver guards the holds.
	mutex                   sync.Mutex
	connectTimes, echoTimes []time.Duration
	maxHold, totalHold      time.Duration
	longHoldCount           int
}

// BenchmarkBusyHost fills one host with idle streams, and then offers it connects that each need a handshake, in an
// open loop. Run it with -benchtime 1x -v. The callers' public-key work is done beforehand, and there are no sockets.
func BenchmarkBusyHost(b *testing.B) {
	var rates, processorCounts []int
	for phase := range strings.FieldsSeq(*busyRates) {
		rate, processors, _ := strings.Cut(phase, "/")
		rates = append(rates, must(strconv.Atoi(rate)))
		processorCounts = append(processorCounts, must(strconv.Atoi(cmp.Or(processors, strconv.Itoa(runtime.GOMAXPROCS(0))))))
	}
	callerCount := *busyStreamCount
	for _, rate := range rates {
		callerCount += rate * int(*busyPhaseLength/time.Second)
	}
	h := newBusyHost(b, callerCount)
	emptySize := measureLiveHeap()
	for index := range *busyStreamCount {
		for index-int(h.answeredCount.Load()) > 256 {
			time.Sleep(200 * time.Microsecond)
		}
		h.sendOpen(index, clock.ReadProcessClock())
	}
	time.Sleep(time.Second)
	size := measureLiveHeap() - emptySize
	fmt.Printf("idle: live_heap=%dMB per_stream=%dB %s\n", size/1e6, size/uint64(*busyStreamCount), measureCollection())
	if *busyProfile != "" {
		_ = pprof.StartCPUProfile(must(os.Create(*busyProfile)))
		defer pprof.StopCPUProfile()
	}
	next := *busyStreamCount
	for index, rate := range rates {
		previous := runtime.GOMAXPROCS(processorCounts[index])
		next = h.runPhase(next, rate, runtime.GC)
		runtime.GOMAXPROCS(previous)
	}
	fmt.Println("after the load:", measureCollection())
	h.runPhase(next, 0, func() {
		h.runLocked(func(now clock.Instant) { h.listener.SetRouters(now, []ids.Router{20}) })
		h.runLocked(func(now clock.Instant) {
			h.now = h.now.Add(token.MaxSessionLifetime + 2*sessionRetention)
			h.driver.Timers().Schedule(&h.listener.sweepTimer, now)
		})
	})
}

func measureLiveHeap() uint64 {
	runtime.GC()
	runtime.GC()
	return readMetric("/gc/heap/live:bytes")
}

// measureCollection returns the median time and CPU of five collections.
func measureCollection() string {
	var times, cpuTimes [5]time.Duration
	for index := range times {
		startedAt, startedCPU := time.Now(), measureCPU()
		runtime.GC()
		times[index] = time.Since(startedAt)
		cpuTimes[index] = measureCPU() - startedCPU
	}
	slices.Sort(times[:])
	slices.Sort(cpuTimes[:])
	return fmt.Sprintf("gc=%s gc_cpu=%s", times[2].Round(time.Millisecond), cpuTimes[2].Round(time.Millisecond))
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func measureCPU() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func newBusyHost(b *testing.B, callerCount int) *busyHost {
	h := &busyHost{testCluster: testCluster{now: clock.Instant(time.Hour), key: testKeys[0]}, answers: make(chan busyFrame, 1<<15)}
	h.driver = driver.New(driver.Config{IsEndpoint: true, BeforeUnlock: func(lockedAt clock.Instant) {
		hold := clock.ReadProcessClock().Sub(lockedAt)
		h.maxHold = max(h.maxHold, hold)
		h.totalHold += hold
		if hold > 2*time.Millisecond {
			h.longHoldCount++
		}
	}})
	// The callers are outside the heap, where they would make collections rarer.
	memory := must(unix.Mmap(-1, 0, callerCount*int(unsafe.Sizeof(busyCaller{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	h.callers = unsafe.Slice((*busyCaller)(unsafe.Pointer(&memory[0])), callerCount)
	host := h.newEndpoint(hostCredentials, Config{Timers: h.driver.Timers(), Offload: h.driver.Offload, AfterInput: h.driver.AfterInput})
	h.logIn(host)
	h.queue = NewAcceptQueue(h.driver, false)
	h.listener = host.Listen(ListenerConfig{Service: testService, Output: h, Accept: h.queue.Offer})
	h.listener.SetServiceID(testServiceID)
	h.listener.SetRouters(0, []ids.Router{20, 21})
	var group sync.WaitGroup
	var next atomic.Int64
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for index := int(next.Add(1) - 1); index < callerCount; index = int(next.Add(1) - 1) {
				h.prepareOpen(index)
			}
		})
	}
	group.Wait()
	for route := range h.readers {
		h.readers[route] = make(chan busyFrame, 1<<15)
		go h.readFrames(route)
	}
	go h.handleAnswers()
	go func() {
		for {
			go h.serveConn(must(h.queue.Accept()))
		}
	}()
	b.Cleanup(h.driver.Close)
	return h
}

func (h *busyHost) runLocked(function func(now clock.Instant)) {
	h.driver.Lock()
	defer h.driver.Unlock()
	function(h.driver.Now())
}

func (h *busyHost) prepareOpen(index int) {
	device := clientCredentials[0]
	encoded := must(token.IssueSession(h.key.SigningKey, token.Session{
		ClusterID: device.ClusterID, IdentityID: ids.Identity(index + 2), IdentityName: fmt.Sprintf("station-%06d", index), PublicKey: device.PublicKey(),
		IssuedAt: h.getTime(), ExpiresAt: h.getTime().Add(token.MaxSessionLifetime), Nonce: make([]byte, 16), KeySetHash: h.key.hash,
		ServiceIDs: []ids.Service{1, 2, 3, 4, testServiceID, 700, 900}, Attributes: []string{"stations", fmt.Sprint("team-", index%1000)},
	}))
	session := must(secure.NewClientSession(device, encoded, nil, h.listener.HandshakeKey()))
	key := session.DeriveEarlyKey(1)
	request := binary.BigEndian.AppendUint64(make([]byte, 0, busyRequestSize), uint64(index))[:busyRequestSize]
	open := stream.Segment{Counter: 1, Flags: stream.FlagOpen | stream.FlagCreate, Generation: 1, Window: 64 << 10, RoundTrip: testRoundTrip, Payload: request}
	workspace := seal(&key, secure.FromClient, secure.Envelope{Form: secure.FormHello, Stream: secure.StreamID{Session: session.ID, Number: 1}, Handshake: session.Hello()}, &open)
	caller := &h.callers[index]
	caller.openSize = copy(caller.open[:len(workspace.Buffer)], workspace.Buffer)
	caller.counter.Store(1)
	workspacePool.Put(workspace)
}

func (h *busyHost) sendOpen(index int, intendedAt clock.Instant) {
	h.callers[index].sentAt.Store(int64(intendedAt))
	for _, reader := range h.readers {
		reader <- busyFrame{index: index, kind: protocol.KindOpen}
	}
}

// readFrames is the reader of one router's connection.
func (h *busyHost) readFrames(route int) {
	keyPrefix := token.KeyPrefix(clientCredentials[0].PublicKey())
	var encoded []byte
	var receivedAt clock.Instant
	unhandledCount := 0
	for frame := range h.readers[route] {
		if unhandledCount--; unhandledCount < 0 {
			receivedAt, unhandledCount = clock.ReadProcessClock(), min(len(h.readers[route]), busyReadLength)
		}
		caller := &h.callers[frame.index]
		ingress := cmp.Or(uint32(frame.ingress), uint32(100+frame.index%*busyIngressCount))
		header := protocol.Header{
			Path: must(protocol.NewPath(ingress, uint32(10+route), uint32(20+route))), Alternate: must(protocol.NewPath(ingress, uint32(11-route), uint32(21-route))),
			Kind: frame.kind, Binding: h.listener.Binding(), Identity: ids.Identity(frame.index + 2), Sequence: uint64(frame.index + 1), KeyPrefix: keyPrefix, Index: 7,
		}
		encoded = header.Append(encoded[:0])
		switch frame.kind {
		case protocol.KindOpen:
			encoded = append(encoded, caller.open[:caller.openSize]...)
		case protocol.KindMessage:
			reply := &wirev1.CircuitMessage_AuditReply{AuditReply: &wirev1.AuditReply{}}
			encoded = append(encoded, encodeMessage(&wirev1.CircuitMessage{RequestId: frame.requestID, Body: reply})...)
		default:
			segment := frame.segment
			segment.Counter = caller.counter.Add(1)
			segment.Generation = 1
			segment.Window = 64 << 10
			workspace := seal(new(caller.key), secure.FromClient, secure.Envelope{Form: secure.FormData}, &segment)
			encoded = append(encoded, workspace.Buffer...)
			workspacePool.Put(workspace)
		}
		h.driver.Lock()
		h.driver.RecordInput(receivedAt)
		_ = h.listener.endpoint.HandleRouted(h.driver.Now(), 0, encoded)
		h.driver.Unlock()
	}
}

var busyRequestPool = sync.Pool{New: func() any { return new([busyRequestSize]byte) }}

func (h *busyHost) serveConn(conn *Conn) {
	request := busyRequestPool.Get().(*[busyRequestSize]byte)
	must(io.ReadFull(conn, request[:]))
	index := int(binary.BigEndian.Uint64(request[:]))
	busyRequestPool.Put(request)
	// The caller borrows the key, and so skips its half of the handshake.
	conn.driver.Lock()
	key := conn.stream.key
	conn.driver.Unlock()
	// The callers are outside the heap, so they hold no expanded key.
	key.Evict()
	h.callers[index].key = key
	_ = conn.PeerName()
	must(conn.Write(getContent(0, busyReplySize)))
	if index < busyEchoCount {
		_, _ = io.CopyBuffer(conn, conn, make([]byte, busyMessageSize))
	}
}

func (h *busyHost) SendRouted(_ ids.Router, _ protocol.Flow, _ protocol.Flags, encoded, body []byte) {
	var header protocol.Header
	must(header.Parse(encoded))
	answer := busyFrame{kind: header.Kind, ingress: header.Ingress()}
	switch {
	case header.Kind == protocol.KindMessage:
		answer.requestID, _ = protowire.ConsumeVarint(body[1:])
	case len(body) > busyReplySize || (len(body) > busyMessageSize && secure.Form(body[0]) == secure.FormData):
		answer.index = int(header.Sequence - 1)
	default:
		return
	}
	// Like a full send queue, it drops. It holds the lock, for which the receiver may wait.
	select {
	case h.answers <- answer:
	default:
	}
}

func (h *busyHost) RequestPath(ids.Router, *wirev1.PathRequest) {}
func (h *busyHost) LacksLeasedController() bool                 { return false }
func (h *busyHost) HandleDrained(clock.Instant)                 {}

// handleAnswers acknowledges replies, closes the streams beyond the idle ones, and answers audits.
func (h *busyHost) handleAnswers() {
	for answer := range h.answers {
		caller := &h.callers[answer.index]
		if answer.kind == protocol.KindMessage {
			h.readers[0] <- answer
			continue
		}
		sentAt := clock.Instant(caller.sentAt.Load())
		if sentAt == 0 {
			continue
		}
		times := &h.echoTimes
		if caller.hasAnswered {
			caller.echoCount++
		} else {
			caller.hasAnswered = true
			times = &h.connectTimes
			h.answeredCount.Add(1)
		}
		h.mutex.Lock()
		*times = append(*times, clock.ReadProcessClock().Sub(sentAt))
		h.mutex.Unlock()
		answer.segment = caller.newSegment()
		if answer.index >= *busyStreamCount {
			answer.segment.Flags = stream.FlagFin | stream.FlagStop | stream.FlagAckLater
		}
		h.readers[answer.index%2] <- answer
		caller.sentAt.Store(0)
	}
}

func (c *busyCaller) newSegment() stream.Segment {
	return stream.Segment{Offset: busyRequestSize + c.echoCount*busyMessageSize, Ack: busyReplySize + c.echoCount*busyMessageSize, Echo: 1}
}

// runPhase offers rate connects a second from the caller at index first, calls disturb after 1 s, and returns the next caller.
func (h *busyHost) runPhase(first, rate int, disturb func()) int {
	h.mutex.Lock()
	h.connectTimes, h.echoTimes = nil, nil
	h.mutex.Unlock()
	h.runLocked(func(clock.Instant) { h.maxHold, h.totalHold, h.longHoldCount = 0, 0, 0 })
	disturbance := make(chan time.Duration, 1)
	time.AfterFunc(time.Second, func() {
		startedAt := time.Now()
		disturb()
		disturbance <- time.Since(startedAt)
	})
	answeredBefore, startedCPU := h.answeredCount.Load(), measureCPU()
	allocatedSize, allocationCount := readMetric("/gc/heap/allocs:bytes"), readMetric("/gc/heap/allocs:objects")
	random := rand.New(rand.NewPCG(uint64(rate), 1))
	startedAt := clock.ReadProcessClock()
	next, end := first, first+rate*int(*busyPhaseLength/time.Second)
	connectAt, echoAt := startedAt, startedAt
	for echoIndex := 0; next < end || echoAt.Sub(startedAt) < *busyPhaseLength; time.Sleep(100 * time.Microsecond) {
		now := clock.ReadProcessClock()
		for ; next < end && connectAt <= now; next++ {
			h.sendOpen(next, connectAt)
			connectAt = connectAt.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(rate)))
		}
		for ; echoAt <= now; echoIndex = (echoIndex + 1) % busyEchoCount {
			if caller := &h.callers[echoIndex]; caller.sentAt.CompareAndSwap(0, int64(echoAt)) {
				segment := caller.newSegment()
				segment.Payload = getContent(0, busyMessageSize)
				h.readers[echoIndex%2] <- busyFrame{index: echoIndex, kind: protocol.KindSegment, segment: segment}
			}
			echoAt = echoAt.Add(time.Second / busyEchoCount)
		}
	}
	elapsed := clock.ReadProcessClock().Sub(startedAt)
	count := h.answeredCount.Load() - answeredBefore
	divisor := max(count, 1)
	fmt.Printf("rate=%d goodput=%.0f cpu=%s alloc=%dB/%d", rate, float64(count)/elapsed.Seconds(), (measureCPU()-startedCPU)/time.Duration(divisor),
		int64(readMetric("/gc/heap/allocs:bytes")-allocatedSize)/divisor, int64(readMetric("/gc/heap/allocs:objects")-allocationCount)/divisor)
	h.runLocked(func(clock.Instant) {
		fmt.Printf(" held=%.0f%% max_hold=%s holds_over_2ms=%d", 100*h.totalHold.Seconds()/elapsed.Seconds(), h.maxHold.Round(10*time.Microsecond), h.longHoldCount)
	})
	for previous := int64(-1); previous != h.answeredCount.Load(); time.Sleep(300 * time.Millisecond) {
		previous = h.answeredCount.Load()
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	fmt.Printf(" disturbance=%s connect=%s echo=%s\n", (<-disturbance).Round(time.Millisecond), formatPercentiles(h.connectTimes), formatPercentiles(h.echoTimes))
	return end
}

// formatPercentiles returns the median, p99 and maximum of times, in ms.
func formatPercentiles(times []time.Duration) string {
	if len(times) == 0 {
		return "none"
	}
	slices.Sort(times)
	getMs := func(fraction float64) float64 { return times[int(fraction*float64(len(times)-1))].Seconds() * 1000 }
	return fmt.Sprintf("%.1f/%.1f/%.1f", getMs(0.5), getMs(0.99), getMs(1))
}
