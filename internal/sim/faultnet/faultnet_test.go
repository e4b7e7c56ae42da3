package faultnet

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/nettest"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

const (
	clientID NodeID = 1
	serverID NodeID = 2
	// quietTime is how long a test waits to conclude that nothing arrives.
	quietTime = 150 * time.Millisecond
)

// pair has a client and a server in separate Fabrics, as in two processes.
type pair struct {
	testing.TB
	clientFabric, serverFabric   *Fabric
	clientNetwork, serverNetwork *Network
	listener                     net.Listener
	client, server               net.Conn
}

func newPair(t testing.TB, roundTrip, skew time.Duration) *pair {
	options := Options{
		Start: time.Now().Add(-time.Minute), Skew: skew, Jitter: 0.1,
		RoundTrip: func(_, _ NodeID) time.Duration { return roundTrip },
		Resolve:   func(string) (NodeID, bool) { return serverID, true },
	}
	p := &pair{TB: t, clientFabric: New(options)}
	options.Start = options.Start.Add(-skew)
	p.serverFabric = New(options)
	p.clientNetwork, p.serverNetwork = p.clientFabric.NewNetwork(clientID), p.serverFabric.NewNetwork(serverID)
	t.Cleanup(p.close)
	var err error
	p.listener, err = p.serverNetwork.Listen("127.0.0.1:0")
	p.require(err)
	p.connect()
	return p
}

func (p *pair) close() {
	p.clientNetwork.Kill()
	p.serverNetwork.Kill()
	p.clientFabric.Close()
	p.serverFabric.Close()
}

func (p *pair) require(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p *pair) connect() {
	var err error
	p.client, err = p.clientNetwork.Dial(p.Context(), p.listener.Addr().String())
	p.require(err)
	p.server, err = p.listener.Accept()
	p.require(err)
}

func (p *pair) addFault(fault Fault) {
	p.clientFabric.Add(fault)
	p.serverFabric.Add(fault)
}

func (p *pair) send(conn net.Conn) {
	p.Helper()
	_, err := conn.Write([]byte{1})
	p.require(err)
}

func (p *pair) expectRead(conn net.Conn, expected error) {
	p.Helper()
	timeout := 20 * time.Second
	if errors.Is(expected, os.ErrDeadlineExceeded) {
		timeout = quietTime
	}
	p.require(conn.SetReadDeadline(time.Now().Add(timeout)))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, expected) {
		p.Fatalf("Read error = %v, expected %v", err, expected)
	}
}

func (p *pair) expectDialTimeout() {
	p.Helper()
	ctx, cancel := context.WithTimeout(p.Context(), quietTime)
	defer cancel()
	if _, err := p.clientNetwork.Dial(ctx, p.listener.Addr().String()); !errors.Is(err, context.DeadlineExceeded) {
		p.Fatalf("Dial error = %v, expected a timeout", err)
	}
}

func TestConnContract(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		p := newPair(t, 200*time.Microsecond, 0)
		return p.client, p.server, p.close, nil
	})
}

func TestDelayDoesNotDependOnClockSkew(t *testing.T) {
	const roundTrip = 60 * time.Millisecond
	p := newPair(t, roundTrip, 30*time.Second)
	start := time.Now()
	p.send(p.client)
	p.expectRead(p.server, nil)
	oneWay := time.Since(start)
	p.send(p.server)
	p.expectRead(p.client, nil)
	if total := time.Since(start); oneWay < roundTrip/2 || total < roundTrip {
		t.Errorf("one way took %s and the round trip %s, expected at least %s and %s", oneWay, total, roundTrip/2, roundTrip)
	}
}

func TestReadReturnsAllWritesThatHaveArrived(t *testing.T) {
	const writeCount = 10
	p := newPair(t, 0, 0)
	for range writeCount {
		p.send(p.client)
	}
	time.Sleep(quietTime)
	if count, err := p.server.Read(make([]byte, 2*writeCount)); count != writeCount {
		t.Errorf("Read returned count=%d and error %v, expected %d", count, err, writeCount)
	}
}

func TestOneWayCutHoldsDataUntilItEnds(t *testing.T) {
	p := newPair(t, 0, 0)
	end := p.clientFabric.now() + 2*time.Second
	p.addFault(Fault{Kind: Cut, End: end, Nodes: NewNodeSet(clientID), OneWay: true})
	p.send(p.client)
	p.send(p.server)
	p.expectRead(p.client, nil)
	p.expectDialTimeout()
	p.expectRead(p.server, nil)
	if now := p.serverFabric.now(); now < end {
		t.Errorf("data crossed the cut at %s, before its end at %s", now, end)
	}
}

func TestPauseNeedsOnlyLocalKnowledge(t *testing.T) {
	p := newPair(t, 0, 0)
	end := p.serverFabric.now() + quietTime
	p.serverFabric.Add(Fault{Kind: Pause, End: end, Nodes: NewNodeSet(serverID)})
	p.send(p.server)
	if now := p.serverFabric.now(); now < end {
		t.Errorf("a paused node wrote at %s, before %s", now, end)
	}
	p.expectRead(p.client, nil)
}

func TestKillResetsPeers(t *testing.T) {
	p := newPair(t, 0, 0)
	p.serverNetwork.Kill()
	p.expectRead(p.client, syscall.ECONNRESET)
	if _, err := p.clientNetwork.Dial(t.Context(), p.listener.Addr().String()); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("Dial error = %v, expected ECONNREFUSED", err)
	}
}

func TestSilenceHidesTheDeathOfAProcess(t *testing.T) {
	// The server's clock is ahead, so its sockets close before the client's clock reaches the fault.
	const skew = 5 * time.Second
	p := newPair(t, 0, skew)
	p.clientFabric.Add(Fault{Kind: Silence, Start: p.clientFabric.now() + skew, End: history.Forever, Nodes: NewNodeSet(serverID)})
	p.serverNetwork.Kill()
	p.send(p.client)
	p.send(p.client)
	p.expectRead(p.client, os.ErrDeadlineExceeded)
	p.expectDialTimeout()
}

func TestSilenceInASurvivingProcessNeedsOnlyLocalKnowledge(t *testing.T) {
	p := newPair(t, 0, 0)
	p.serverFabric.Add(Fault{Kind: Silence, Start: p.serverFabric.now(), End: history.Forever, Nodes: NewNodeSet(serverID)})
	p.send(p.server)
	p.serverNetwork.Kill()
	p.send(p.client)
	p.expectRead(p.client, os.ErrDeadlineExceeded)
}

func TestRestartResetsOldConnectionsAndAcceptsNewOnes(t *testing.T) {
	p := newPair(t, 0, 0)
	now := p.clientFabric.now()
	p.addFault(Fault{Kind: Silence, Start: now, End: now + quietTime, Nodes: NewNodeSet(serverID)})
	p.serverNetwork.Kill()
	p.send(p.client)
	p.expectRead(p.client, syscall.ECONNRESET)
	if elapsed := p.clientFabric.now() - now; elapsed < quietTime {
		t.Errorf("reset arrived after %s, before the restart at %s", elapsed, quietTime)
	}
	p.serverNetwork = p.serverFabric.NewNetwork(serverID)
	var err error
	p.listener, err = p.serverNetwork.Listen(p.listener.Addr().String())
	p.require(err)
	p.connect()
	p.send(p.client)
	p.expectRead(p.server, nil)
}

func TestLossCostsRetransmissionTimeouts(t *testing.T) {
	lossy, random, delayedCount := path{delay: 10 * time.Millisecond, loss: 0.1}, rand.NewPCG(1, 1), 0
	for range 10_000 {
		if delay := lossy.drawDelay(100, minRetransmitTimeout, random); delay >= minRetransmitTimeout {
			delayedCount++
		} else if delay != lossy.delay {
			t.Fatalf("delay = %s, expected %s or a retransmission", delay, lossy.delay)
		}
	}
	if delayedCount < 900 || delayedCount > 1100 {
		t.Errorf("%d of 10,000 writes were retransmitted, expected about 1,000", delayedCount)
	}
}

func TestFlapAlternates(t *testing.T) {
	fault := Fault{Start: 10, End: 45, FlapPeriod: 20}
	for _, expected := range []struct {
		now, until time.Duration
		active     bool
	}{{9, 10, false}, {10, 20, true}, {20, 30, false}, {39, 40, true}, {40, 45, false}, {45, history.Forever, false}} {
		if active, until := fault.evaluate(expected.now); active != expected.active || until != expected.until {
			t.Errorf("evaluate(%d) = %t, %d, expected %+v", expected.now, active, until, expected)
		}
	}
}

func TestIdleConnectionsHaveNoGoroutine(t *testing.T) {
	p, before := newPair(t, time.Millisecond, 0), runtime.NumGoroutine()
	for range 100 {
		p.connect()
		p.send(p.client)
	}
	if added := runtime.NumGoroutine() - before; added > 10 {
		t.Errorf("100 connections added %d goroutines", added)
	}
}

func TestClockStepsOnlyTheWallClock(t *testing.T) {
	steady := Clock{Start: time.Now()}
	stepped := Clock{Start: steady.Start, Steps: []ClockStep{{0, -time.Hour}, {time.Hour, 5 * time.Hour}}}
	if offset := stepped.Wall().Sub(steady.Wall()).Round(time.Minute); offset != -time.Hour {
		t.Errorf("wall offset = %s, expected -1h", offset)
	}
	if offset := stepped.Now().Sub(steady.Now()).Round(time.Minute); offset != 0 {
		t.Errorf("monotonic offset = %s, expected 0", offset)
	}
	if rebooted := (Clock{BootCount: 1}); rebooted.BootID() == steady.BootID() || rebooted.Now() >= steady.Now() {
		t.Error("a reboot must change the boot ID and restart the monotonic clock")
	}
}

func BenchmarkWriteAndRead(b *testing.B) {
	p, message := newPair(b, 0, 0), make([]byte, 300)
	run := func(client, server net.Conn) func(*testing.B) {
		return func(b *testing.B) {
			b.ReportAllocs()
			buffer := make([]byte, 1024)
			for b.Loop() {
				_, writeError := client.Write(message)
				if _, err := io.ReadAtLeast(server, buffer, len(message)); err != nil || writeError != nil {
					b.Fatal(err, writeError)
				}
			}
		}
	}
	b.Run("faultnet", run(p.client, p.server))
	b.Run("tcp", run(p.client.(*conn).socket, p.server.(*conn).socket))
}

func TestLineLimitsBothDirections(t *testing.T) {
	const byteCount, bitsPerSecond = 100_000, 4e6
	p := newPair(t, 0, 0)
	line := NewLine(bitsPerSecond)
	p.clientFabric.options.FindLine = func(local, _ NodeID) *Line {
		if local == clientID {
			return line
		}
		return nil
	}
	p.connect()
	for _, ends := range [][2]net.Conn{{p.client, p.server}, {p.server, p.client}} {
		start := time.Now()
		go func() { _, _ = ends[0].Write(make([]byte, byteCount)) }()
		_, err := io.ReadFull(ends[1], make([]byte, byteCount))
		p.require(err)
		if elapsed, expected := time.Since(start), 190*time.Millisecond; elapsed < expected {
			t.Errorf("%d bytes took %s, expected at least %s", byteCount, elapsed, expected)
		}
	}
}

func TestPowerOffIsSilentUntilItEnds(t *testing.T) {
	p := newPair(t, 0, 0)
	p.send(p.client)
	p.expectRead(p.server, nil)
	start := time.Now()
	p.clientNetwork.PowerOff(300 * time.Millisecond)
	p.expectRead(p.server, syscall.ECONNRESET)
	if elapsed := time.Since(start); elapsed < 300*time.Millisecond {
		t.Errorf("the peer saw a reset after %s, expected 300ms of silence", elapsed)
	}
}

func TestTryWriteDeliversWhatItTakes(t *testing.T) {
	p := newPair(t, 0, 0)
	chunk, takenBytes := make([]byte, 1<<20), 0
	for count := len(chunk); count > 0; takenBytes += count {
		var err error
		count, err = p.client.(*conn).TryWrite(chunk)
		p.require(err)
	}
	if takenBytes == 0 {
		t.Fatal("TryWrite took nothing from an idle connection")
	}
	p.require(p.server.SetReadDeadline(time.Now().Add(20 * time.Second)))
	_, err := io.ReadFull(p.server, make([]byte, takenBytes))
	p.require(err)
	p.expectRead(p.server, os.ErrDeadlineExceeded)
}

// A run's Start is the latest possible one, so the offsets of a real run are negative.
func TestResetBeforeTheFirstByteArrivesAtNegativeOffsets(t *testing.T) {
	p := newPair(t, 0, 0)
	options := p.clientFabric.options
	options.Start = time.Now().Add(time.Hour)
	fabric := New(options)
	defer fabric.Close()
	p.clientNetwork.Kill()
	p.clientNetwork = fabric.NewNetwork(clientID)
	p.connect()
	p.serverNetwork.Kill()
	p.expectRead(p.client, syscall.ECONNRESET)
}
