package stream

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
)

// content is what every simulated stream sends, from a different start for each direction.
var content = func() []byte {
	data := make([]byte, 3*windowSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}()

// application drives one end of a stream without blocking, and checks what it reads.
type application struct {
	conn *Conn
	peer *application
	// output is everything that this end sends, followed by CloseWrite.
	output                 []byte
	writtenSize, readSize  int
	chunkSize              int
	outputEnded, inputDone bool
	sawEOF                 bool
}

// step returns an error for a violation of safety.
func (a *application) step(random *rand.Rand, buffer []byte) error {
	if !a.outputEnded {
		end := min(len(a.output), a.writtenSize+1+random.IntN(a.chunkSize))
		count, err := a.conn.TryWrite(a.output[a.writtenSize:end])
		a.writtenSize += count
		if a.outputEnded = err != nil || a.writtenSize == len(a.output); a.outputEnded && err == nil {
			_ = a.conn.CloseWrite()
		}
	}
	if a.inputDone {
		return nil
	}
	count, err := a.conn.TryRead(buffer[:1+random.IntN(a.chunkSize)])
	if a.readSize+count > a.peer.writtenSize || !bytes.Equal(buffer[:count], a.peer.output[a.readSize:a.readSize+count]) {
		return fmt.Errorf("wrong data at offset=%d count=%d", a.readSize, count)
	}
	a.readSize += count
	a.inputDone, a.sawEOF = err != nil, errors.Is(err, io.EOF)
	if a.sawEOF && (a.readSize != len(a.peer.output) || !a.peer.outputEnded) {
		return fmt.Errorf("EOF after %d of %d bytes", a.readSize, len(a.peer.output))
	}
	if err != nil && !a.sawEOF && !errors.Is(err, ErrReset) {
		return fmt.Errorf("read error is not ErrReset: %w", err)
	}
	return nil
}

type simulatedStream struct {
	client, host application
	dialer       *simulatedDialer
	acceptCount  int
	aborted      bool
}

type simulation struct {
	*network
	streams []*simulatedStream
	buffer  []byte
	failure error
}

type simulationResult struct{ segmentCount, circuitCount, abortCount int }

func runSimulation(seed uint64, buffer []byte) (simulationResult, error) {
	s := &simulation{network: newNetwork(seed), buffer: buffer}
	drawRate := func() float64 { return []float64{0, 0.01, 0.1, 0.4}[s.random.IntN(4)] }
	s.lossRate, s.duplicateRate, s.reorderRate = drawRate(), drawRate(), drawRate()
	s.delay = 100*time.Microsecond + s.drawDelay(50*time.Millisecond)
	s.faultEnd = s.current.Add(90 * time.Second)
	s.onAccept = func(conn *Conn) {
		stream := s.streams[conn.id.Sequence-1]
		if stream.acceptCount++; stream.acceptCount > 1 {
			s.failure = fmt.Errorf("stream=%d was accepted twice", conn.id.Sequence)
			return
		}
		stream.host.conn = conn
		s.schedule(s.drawDelay(10*time.Millisecond), func() {
			conn.Accept()
			s.driveApplication(&stream.host)
		})
	}
	for range 1 + s.random.IntN(5) {
		s.schedule(s.drawDelay(80*time.Second), s.startStream)
	}
	isQuiet := s.run(time.Hour)
	result := simulationResult{segmentCount: s.segmentCount, circuitCount: s.circuitCount}
	for index, stream := range s.streams {
		if stream.aborted {
			result.abortCount++
		} else if s.failure == nil && (!stream.client.sawEOF || !stream.host.sawEOF) {
			s.failure = fmt.Errorf("stream=%d is incomplete: client read %d of %d, error %q; host read %d of %d", index+1,
				stream.client.readSize, len(stream.host.output), fmt.Sprint(stream.client.conn.Err()), stream.host.readSize, len(stream.client.output))
		}
	}
	if s.failure == nil && (!isQuiet || len(s.acceptor.streams) != 0) {
		s.failure = fmt.Errorf("%d events and %d host streams remain", len(s.events), len(s.acceptor.streams))
	}
	return result, s.failure
}

func (s *simulation) drawApplication() application {
	size := s.random.IntN([]int{1, 300, 300, 40_000, 40_000, 600_000}[s.random.IntN(6)])
	if s.random.IntN(100) == 0 {
		size = windowSize + s.random.IntN(windowSize)
	}
	start := s.random.IntN(windowSize)
	return application{output: content[start : start+size], chunkSize: min(1+size/(1+s.random.IntN(30)), len(s.buffer))}
}

func (s *simulation) startStream() {
	stream := &simulatedStream{client: s.drawApplication(), host: s.drawApplication()}
	stream.client.peer, stream.host.peer = &stream.host, &stream.client
	// Each end reads at a rate that suits what it receives.
	stream.client.chunkSize = max(stream.client.chunkSize, stream.host.chunkSize)
	stream.host.chunkSize = stream.client.chunkSize
	s.streams = append(s.streams, stream)
	stream.client.writtenSize = s.random.IntN(1 + min(len(stream.client.output), MaxEarlyDataSize))
	stream.dialer = s.dial(uint64(len(s.streams)), stream.client.output[:stream.client.writtenSize])
	stream.client.conn = stream.dialer.conn
	s.driveApplication(&stream.client)
	for range s.random.IntN(6) {
		s.schedule(s.drawDelay(time.Duration(1+s.random.IntN(60))*s.delay), func() { s.injectFault(stream) })
	}
	// This fault tends to meet a stream whose applications are paused.
	s.schedule(s.drawDelay(10*time.Second), func() { s.injectFault(stream) })
}

func (s *simulation) driveApplication(a *application) {
	before := a.readSize + a.writtenSize
	if err := a.step(s.random, s.buffer); err != nil {
		s.failure = err
	}
	if a.inputDone && a.outputEnded {
		_ = a.conn.Close()
		return
	}
	delay := s.drawDelay(s.delay)
	if before == a.readSize+a.writtenSize {
		delay += 50 * time.Millisecond
	} else if s.drawFault(0.01) {
		// A long pause closes the window.
		delay = s.drawDelay(10 * time.Second)
	}
	if s.failure == nil {
		s.schedule(delay, func() { s.driveApplication(a) })
	}
}

func (s *simulation) injectFault(stream *simulatedStream) {
	circuits := stream.dialer.circuits
	if len(circuits) == 0 || s.current >= s.faultEnd {
		return
	}
	ends := [2]*circuitEnd{circuits[len(circuits)-1], circuits[len(circuits)-1].peer}
	s.random.Shuffle(2, func(i, j int) { ends[i], ends[j] = ends[j], ends[i] })
	switch kind := s.random.IntN(20); {
	case kind < 8: // A router dies, and each end learns of it at another time.
		for _, end := range ends {
			end.broken = true
			s.schedule(s.drawDelay([]time.Duration{s.delay, 30 * time.Second}[s.random.IntN(2)]), func() { end.notifyClose(apierror.CircuitLost) })
		}
	case kind < 14: // The path fails in one direction or both, and is repaired.
		if ends[0].broken || ends[1].broken {
			return
		}
		ends[0].broken, ends[1].broken = true, s.random.IntN(2) == 0
		s.schedule(s.drawDelay(3*time.Second), func() {
			for _, end := range ends {
				end.broken = false
				if end.attachment != nil && s.random.IntN(4) != 0 {
					end.attachment.HandlePathChange()
				}
			}
		})
	case kind < 19: // The device roams while its circuit works.
		if end := s.openCircuit(stream.client.conn); end != nil {
			stream.dialer.circuits = append(circuits, end)
		}
	default:
		if target := []*Conn{stream.client.conn, stream.host.conn}[s.random.IntN(2)]; target != nil {
			stream.aborted = true
			_ = target.Abort()
		}
	}
}

// TestSimulation runs seeds 0 to HOLDFAST_SEEDS-1. A seed reproduces its run.
func TestSimulation(t *testing.T) {
	seedCount := 300
	if text := os.Getenv("HOLDFAST_SEEDS"); text != "" {
		var err error
		if seedCount, err = strconv.Atoi(text); err != nil {
			t.Fatalf("HOLDFAST_SEEDS=%q: %v", text, err)
		}
	}
	shardCount := min(runtime.GOMAXPROCS(0), 8)
	for shard := range shardCount {
		t.Run(fmt.Sprint("shard", shard), func(t *testing.T) {
			t.Parallel()
			var total simulationResult
			buffer := make([]byte, 1<<20)
			for seed := shard; seed < seedCount; seed += shardCount {
				result, err := runSimulation(uint64(seed), buffer)
				if err != nil {
					t.Fatalf("seed=%d: %v", seed, err)
				}
				total.segmentCount += result.segmentCount
				total.circuitCount += result.circuitCount
				total.abortCount += result.abortCount
			}
			t.Logf("%+v", total)
		})
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	buffer := make([]byte, 1<<20)
	for seed := range uint64(10) {
		first, _ := runSimulation(seed, buffer)
		if second, _ := runSimulation(seed, buffer); first != second {
			t.Errorf("seed=%d: first run %+v, second run %+v", seed, first, second)
		}
	}
}
