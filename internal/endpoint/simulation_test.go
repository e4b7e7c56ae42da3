package endpoint

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// testContent is what every transfer sends, from an offset of its own.
var testContent = func() []byte {
	content := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return append(content, content...)
}()

func getContent(offset, size int) []byte {
	offset %= len(testContent) / 2
	return testContent[offset : offset+min(size, len(testContent)/2)]
}

// application writes and checks one end's data whenever its stream changes.
type application struct {
	network *network
	stream  *Stream
	// The offsets are into testContent. Each direction ends at its limit.
	writeOffset, writeLimit int
	readOffset, readLimit   int
	// pause is the time between a change and the reaction.
	pause     time.Duration
	isReading bool
	// keepsOpen leaves the output open after writeLimit.
	keepsOpen   bool
	isScheduled bool
	isEOF       bool
	// lastReadAt and longestGap describe the arrival of data.
	lastReadAt clock.Instant
	longestGap time.Duration
}

func (a *application) start(n *network, source *Stream) *application {
	a.network = n
	a.stream = source
	source.Observer = a
	a.HandleChange()
	return a
}

func (a *application) HandleChange() {
	if !a.isScheduled {
		a.isScheduled = true
		a.network.schedule(a.pause, a.transfer)
	}
}

func (a *application) transfer() {
	a.isScheduled = false
	now := a.network.now
	if !a.stream.IsAccepted() {
		return
	}
	for a.writeOffset < a.writeLimit {
		count, _ := a.stream.Write(now, getContent(a.writeOffset, a.writeLimit-a.writeOffset))
		if a.writeOffset += count; count == 0 {
			break
		}
	}
	if a.writeOffset == a.writeLimit && !a.keepsOpen {
		a.stream.CloseWrite(now)
	}
	workspace := acquireWorkspace()
	defer workspacePool.Put(workspace)
	buffer := append(workspace.Buffer[:0], make([]byte, 32<<10)...)
	workspace.Buffer = buffer
	for a.isReading && !a.isEOF && a.stream.IsReadable() {
		count, err := a.stream.Read(now, buffer)
		if a.readOffset+count > a.readLimit || !bytes.Equal(buffer[:count], getContent(a.readOffset, count)) {
			a.network.Fatalf("wrong data at offset=%d size=%d", a.readOffset, count)
		}
		a.readOffset += count
		if a.isEOF = errors.Is(err, io.EOF); a.isEOF && a.readOffset != a.readLimit {
			a.network.Fatalf("EOF at offset=%d, expected %d", a.readOffset, a.readLimit)
		}
		if err != nil {
			return
		}
		if a.lastReadAt != 0 {
			a.longestGap = max(a.longestGap, now.Sub(a.lastReadAt))
		}
		a.lastReadAt = now
	}
}

// transfer is one stream of the simulation.
type transfer struct {
	dial         *dial
	client, host application
	isRejected   bool
	offerCount   int
}

// simulation runs transfers while routes fail and a router replays, alters and misdirects frames.
type simulation struct {
	*network
	transfers []*transfer
	recorded  []testFrame
	// isHostile is true while faults are injected.
	isHostile bool
	isForging bool
	// trace summarizes every frame, to compare two runs.
	trace uint64
}

func (s *simulation) drawSize() int { return s.random.IntN(1 << s.random.IntN(20)) }

func (s *simulation) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *simulation) addTransfer() {
	upload, download := s.random.IntN(1<<20), s.random.IntN(1<<20)
	uploadSize, downloadSize := s.drawSize(), s.drawSize()
	earlySize := min(s.drawSize(), uploadSize, MaxEarlyDataSize)
	added := &transfer{isRejected: s.random.IntN(8) == 0}
	added.client = application{writeOffset: upload + earlySize, writeLimit: upload + uploadSize, readOffset: download, readLimit: download + downloadSize}
	added.host = application{writeOffset: download, writeLimit: download + downloadSize, readOffset: upload, readLimit: upload + uploadSize}
	for _, end := range []*application{&added.client, &added.host} {
		end.isReading = true
		end.pause = s.drawDelay(time.Millisecond << s.random.IntN(6))
	}
	options := DialOptions{Destination: strconv.Itoa(len(s.transfers)), EarlyData: getContent(upload, earlySize)}
	s.transfers = append(s.transfers, added)
	added.dial = s.dialFrom(s.clients[s.random.IntN(len(s.clients))], options)
	added.client.start(s.network, added.dial.Stream)
}

func (s *simulation) acceptStream(_ clock.Instant, incoming *Stream) {
	offered := s.transfers[must(strconv.Atoi(incoming.Destination()))]
	if offered.offerCount++; offered.offerCount > 1 {
		s.Fatalf("stream %s was offered twice", incoming.Destination())
	}
	s.schedule(s.drawDelay(time.Millisecond<<s.random.IntN(10)), func() {
		if offered.isRejected {
			_ = incoming.Reject(s.now, apierror.New(apierror.Rejected, "busy"))
		} else if incoming.Confirm(s.now) == nil {
			offered.host.start(s.network, incoming)
		}
	})
}

func (s *simulation) interceptFrame(frame *testFrame) bool {
	s.trace = s.trace*31 + uint64(s.now) + uint64(len(frame.body)) + uint64(frame.route)
	if s.isHostile && frame.header.Kind != protocol.KindMessage {
		s.recorded = append(s.recorded, *frame)
	}
	// A router can always close a circuit, so the run does not count a close that a forgery draws.
	return !s.isForging || frame.header.Kind != protocol.KindMessage
}

func (s *simulation) injectFault() {
	route := &s.routes[s.random.IntN(len(s.routes))]
	switch s.random.IntN(8) {
	case 0:
		route.isDown = [2]bool{s.random.IntN(3) > 0, s.random.IntN(3) > 0}
		s.schedule(s.drawDelay(2*time.Second), func() { route.isDown = [2]bool{} })
	case 1:
		route.lossRatio = s.random.Float64() / 4
	case 2:
		route.oneWay = s.drawDelay(200 * time.Millisecond)
		route.bytesPerSecond = 250_000 << s.random.IntN(8)
	case 3:
		s.transfers[s.random.IntN(len(s.transfers))].dial.openCircuit()
	case 4:
		s.listener.SetRouters(s.now, [][]ids.Router{{20}, {21}, {20, 21}, nil}[s.random.IntN(4)])
	default:
		for range 8 {
			s.forgeFrame()
		}
	}
}

// forgeFrame delivers a recorded frame again, perhaps altered, reflected, or on another circuit.
func (s *simulation) forgeFrame() {
	frame := s.recorded[s.random.IntN(len(s.recorded))]
	other := s.recorded[s.random.IntN(len(s.recorded))]
	frame.route = protocol.Route(s.random.IntN(len(s.routes)))
	switch s.random.IntN(5) {
	case 0:
		frame.body = bytes.Clone(frame.body)
		// The first byte is left alone: a notice is a way to drop a dial, which a router may do.
		frame.body[1+s.random.IntN(len(frame.body)-1)] ^= 1 << s.random.IntN(8)
	case 1:
		frame.body = frame.body[:s.random.IntN(len(frame.body))]
	case 2:
		if other.header.Kind != protocol.KindOpen {
			frame.header = other.header
			frame.direction = other.direction
		}
	}
	s.isForging = true
	s.deliver(frame)
	s.isForging = false
}

func runSimulation(t *testing.T, seed uint64) (trace uint64) {
	const faultPeriod = 5 * time.Second
	s := &simulation{network: newNetwork(t, seed, Config{MemoryLimit: 64 << 10 << (seed % 8)}), isHostile: true}
	earliestRenewalExpiry := s.now.Add(secure.RenewalLifetime)
	s.accept = s.acceptStream
	s.intercept = s.interceptFrame
	s.addTransfer()
	for range s.random.IntN(8) {
		s.schedule(s.drawDelay(faultPeriod>>s.random.IntN(8)), s.addTransfer)
	}
	for range s.random.IntN(60) {
		s.schedule(s.drawDelay(faultPeriod>>s.random.IntN(3)), s.injectFault)
	}
	s.run(faultPeriod)
	s.isHostile = false
	s.listener.SetRouters(s.now, []ids.Router{20, 21})
	for index := range s.routes {
		s.routes[index].lossRatio = 0
	}
	s.runUntil(9*time.Minute, s.isFinished)
	s.run(time.Minute)
	for index, each := range s.transfers {
		if err := each.check(); err != nil {
			t.Errorf("stream %d: %v", index, err)
		}
	}
	s.checkReleased()
	for _, frame := range s.recorded {
		s.deliver(frame)
	}
	s.run(20 * time.Minute)
	s.checkOnlyRenewalsRemain(earliestRenewalExpiry)
	s.run(secure.RenewalLifetime)
	if s.timers.Deadline() != clock.Never || len(s.listener.renewals.byHandshake) > 0 || s.host.accounts.Len() > 0 {
		t.Errorf("a timer, %d renewal secrets or %d accounts remain", len(s.listener.renewals.byHandshake), s.host.accounts.Len())
	}
	return s.trace
}

// checkOnlyRenewalsRemain requires that each remaining timer and account belongs to a renewal secret.
func (s *simulation) checkOnlyRenewalsRemain(earliestExpiry clock.Instant) {
	renewals, holders := s.listener.renewals.byHandshake, map[ids.Identity]bool{}
	for _, renewal := range renewals {
		holders[renewal.identity] = true
	}
	if deadline := s.timers.Deadline(); deadline < earliestExpiry {
		s.Errorf("a timer remains: deadline=%d, expected at least %d", deadline, earliestExpiry)
	}
	if s.listener.sessions.Len() > 0 || s.host.usage != (usage{renewalCount: int32(len(renewals))}) || s.host.accounts.Len() != len(holders) {
		s.Errorf("session_count=%d usage=%+v account_count=%d, expected only renewal_count=%d of identity_count=%d",
			s.listener.sessions.Len(), s.host.usage, s.host.accounts.Len(), len(renewals), len(holders))
	}
}

func (s *simulation) isFinished() bool {
	for _, each := range s.transfers {
		if !each.dial.HasEnded() {
			return false
		}
	}
	return true
}

func (x *transfer) check() error {
	switch {
	case x.dial.endCount != 1:
		return fmt.Errorf("ended %d times, at offsets %d of %d and %d of %d", x.dial.endCount, x.host.readOffset, x.host.readLimit, x.client.readOffset, x.client.readLimit)
	case x.isRejected != x.dial.IsRefused():
		return fmt.Errorf("is_rejected=%t is_refused=%t: %w", x.isRejected, x.dial.IsRefused(), x.dial.endError)
	case !x.isRejected && (x.dial.endError != nil || !x.client.isEOF || !x.host.isEOF):
		return fmt.Errorf("client_eof=%t host_eof=%t: %w", x.client.isEOF, x.host.isEOF, x.dial.endError)
	}
	return nil
}

func (n *network) checkReleased() {
	if n.listener.streams.Len() > 0 || n.host.usage.streamCount != 0 || n.listener.pendingOpens.Len() != 0 {
		n.Errorf("the listener still has %d streams, usage = %+v", n.listener.streams.Len(), n.host.usage)
	}
	for _, each := range append(n.clients, n.host) {
		if size := each.budget.Used(); size != 0 {
			n.Errorf("%s still buffers %d bytes", each.config.Credentials().Name, size)
		}
	}
}

// TestSimulation runs HOLDFAST_SEEDS seeds.
func TestSimulation(t *testing.T) {
	seedCount, err := strconv.ParseUint(os.Getenv("HOLDFAST_SEEDS"), 10, 64)
	if err != nil {
		seedCount = 200
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runSimulation(t, seed)
		})
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	for seed := range uint64(10) {
		if first, second := runSimulation(t, seed), runSimulation(t, seed); first != second {
			t.Errorf("seed=%d: traces %x and %x differ", seed, first, second)
		}
	}
}
