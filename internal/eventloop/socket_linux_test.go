package eventloop

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// connectSocket returns the two ends of a connection on loopback.
func connectSocket(t *testing.T) (*Socket, *net.TCPConn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	mustSucceed(t, err)
	defer listener.Close()
	peer, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	mustSucceed(t, err)
	accepted, err := listener.AcceptTCP()
	mustSucceed(t, err)
	socket, err := NewSocket(accepted)
	mustSucceed(t, err)
	t.Cleanup(func() {
		_ = socket.Close()
		_ = peer.Close()
	})
	return socket, peer
}

type readResult struct {
	content []byte
	err     error
}

// readUntilError reads once in each call, as the transport does.
func readUntilError(socket *Socket) <-chan readResult {
	results := make(chan readResult, 1)
	var result readResult
	socket.Start(Normal, func() {
		if result.err != nil {
			return
		}
		buffer := make([]byte, 1000)
		size, err := socket.TryRead(buffer)
		if result = (readResult{append(result.content, buffer[:size]...), err}); err != nil {
			results <- result
		}
	})
	return results
}

func generateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func TestInputAndEndThatPrecedeStartArrive(t *testing.T) {
	for _, size := range []int{0, 1, 1000, 2500} {
		socket, peer := connectSocket(t)
		expected := generateContent(size)
		_, err := peer.Write(expected)
		mustSucceed(t, errors.Join(err, peer.Close()))
		time.Sleep(5 * tickInterval)
		if result := receiveValue(t, readUntilError(socket)); !bytes.Equal(result.content, expected) || !errors.Is(result.err, io.EOF) {
			t.Errorf("read size=%d and %v, expected size=%d and EOF", len(result.content), result.err, size)
		}
	}
}

func TestResetIsAnError(t *testing.T) {
	socket, peer := connectSocket(t)
	results := readUntilError(socket)
	mustSucceed(t, errors.Join(peer.SetLinger(0), peer.Close()))
	if err := receiveValue(t, results).err; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("TryRead returned %v, expected %v", err, syscall.ECONNRESET)
	}
}

func TestWriteWaitsForTheReaderAndEndsWithClose(t *testing.T) {
	socket, peer := connectSocket(t)
	results := readUntilError(socket)
	expected := generateContent(32 << 20)
	writeErrors := make(chan error)
	go func() {
		for range 2 {
			_, err := socket.Write(expected)
			writeErrors <- err
		}
	}()
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(peer, actual)
	mustSucceed(t, errors.Join(err, receiveValue(t, writeErrors)))
	if !bytes.Equal(actual, expected) {
		t.Error("the peer read other bytes than were written")
	}
	mustSucceed(t, socket.Close())
	for _, err := range []error{receiveValue(t, writeErrors), receiveValue(t, results).err} {
		if !errors.Is(err, net.ErrClosed) {
			t.Errorf("a call after Close returned %v, expected %v", err, net.ErrClosed)
		}
	}
}

func isLoopBusy() bool {
	processLoop.mutex.Lock()
	defer processLoop.mutex.Unlock()
	return processLoop.isBusy
}

func TestManySocketsMakeTheLoopBusyUntilTheyAreQuiet(t *testing.T) {
	var peers []*net.TCPConn
	for range 8 * busySocketCount {
		socket, peer := connectSocket(t)
		socket.Start(Normal, func() {
			var buffer [16]byte
			size, _ := socket.TryRead(buffer[:])
			_, _ = socket.TryWrite(buffer[:size])
		})
		mustSucceed(t, peer.SetDeadline(time.Now().Add(testTimeout)))
		peers = append(peers, peer)
	}
	exchangeBytes := func(peers []*net.TCPConn) {
		for _, peer := range peers {
			_, err := peer.Write([]byte{1})
			mustSucceed(t, err)
		}
		for _, peer := range peers {
			_, err := peer.Read(make([]byte, 1))
			mustSucceed(t, err)
		}
	}
	for !isLoopBusy() {
		exchangeBytes(peers)
	}
	exchangeBytes(peers)
	// One socket keeps no loop busy, and is served in both modes.
	for isLoopBusy() {
		exchangeBytes(peers[:1])
	}
	time.Sleep(5 * tickInterval)
	exchangeBytes(peers[:1])
}

func TestTimerFollowsEarlierInput(t *testing.T) {
	socket, peer := connectSocket(t)
	socket.Start(Normal, func() {})
	_, err := peer.Write([]byte{1})
	mustSucceed(t, err)
	// The loop is held, as a shortage of processors holds it, until both the input and the timer are due.
	l := &processLoop
	for !socket.hasInput.Swap(false) {
		time.Sleep(tickInterval)
	}
	timer := NewTask(Normal, func() {})
	l.mutex.Lock()
	for socket.task.isReady || socket.task.isRunning {
		l.mutex.Unlock()
		time.Sleep(tickInterval)
		l.mutex.Lock()
	}
	defer l.mutex.Unlock()
	l.timers.Schedule(&timer.timer, 1)
	_, err = peer.Write([]byte{2})
	mustSucceed(t, err)
	time.Sleep(50 * time.Millisecond)
	l.collectReadyTasks(clock.ReadProcessClock())
	defer l.wakeBy(0)
	for task := l.ready[Normal].head; task != &socket.task; task = task.next {
		if task == nil || task == timer {
			t.Fatal("the socket's task does not precede the timer's")
		}
	}
}
