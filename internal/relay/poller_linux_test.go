package relay

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"
)

// measureUsage returns the process's goroutines, large buffers and watched sockets.
func measureUsage() [3]int {
	processPoller.mutex.Lock()
	defer processPoller.mutex.Unlock()
	return [3]int{runtime.NumGoroutine(), int(largeBufferCount.Load()), len(processPoller.watches)}
}

// waitForUsage fails unless measureUsage falls to limits.
func waitForUsage(t *testing.T, limits [3]int) {
	t.Helper()
	deadline := time.Now().Add(20 * time.Second)
	for index, limit := range limits {
		for ; measureUsage()[index] > limit; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("goroutines, buffers and watches = %v, expected at most %v", measureUsage(), limits)
			}
		}
	}
}

func TestIdlePipesHoldNoGoroutineOrBuffer(t *testing.T) {
	const pipeCount = 20
	before := measureUsage()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var (
		pipes sync.WaitGroup
		ends  [][2]net.Conn
	)
	for range pipeCount {
		incoming, client := connectServer(t)
		outgoing, server := connectServer(t)
		ends = append(ends, [2]net.Conn{client, server})
		pipes.Add(1)
		StartPipe(ctx, incoming, outgoing, nil, func(err error) {
			defer pipes.Done()
			if !errors.Is(err, net.ErrClosed) {
				t.Errorf("error=%v, expected net.ErrClosed", err)
			}
		})
	}
	for round := range 4 {
		for _, pair := range ends {
			mustSucceed(pair[round%2].Write([]byte("ping")))
			mustSucceed(io.ReadFull(pair[1-round%2], make([]byte, 4)))
		}
		// The poller has one goroutine.
		waitForUsage(t, [3]int{before[0] + 1, before[1], before[2] + 2*pipeCount})
	}
	// The kernel reports no event for a socket that its own process closes.
	cancel()
	pipes.Wait()
	waitForUsage(t, [3]int{before[0] + 1, before[1], before[2]})
}

func TestReaderOfClosedSocketEndsWhenItsDescriptorIsReused(t *testing.T) {
	var ended sync.WaitGroup
	for range 200 {
		socket := mustSucceed(net.Dial("udp", "127.0.0.1:9"))
		ended.Add(1)
		WatchDatagrams(socket, DatagramHandler{HandleError: func(error) bool {
			ended.Done()
			return true
		}})
		go closeConn(socket)
	}
	ended.Wait()
}

// Small messages are written by the poller itself, which must hand each blocked one to a goroutine.
func TestBlockedPipeDelaysNoOtherAndKeepsItsOrder(t *testing.T) {
	startRelay := func() (client, server *net.TCPConn) {
		incoming, client := connectServer(t)
		outgoing, server := connectServer(t)
		_, _ = outgoing.(*net.TCPConn).SetWriteBuffer(16<<10), server.SetReadBuffer(16<<10)
		StartPipe(t.Context(), incoming, outgoing, nil, func(error) {})
		return client, server
	}
	blockedClient, blockedServer := startRelay()
	client, server := startRelay()
	var sent []byte
	for index := range 200 {
		message := bytes.Repeat([]byte{byte(index)}, 1001)
		sent = append(sent, message...)
		mustSucceed(blockedClient.Write(message))
		mustSucceed(client.Write([]byte("ping")))
		mustSucceed(io.ReadFull(server, make([]byte, 4)))
	}
	mustSucceed(0, blockedClient.CloseWrite())
	if received := mustSucceed(io.ReadAll(blockedServer)); !bytes.Equal(received, sent) {
		t.Errorf("received_size=%d, expected the %d bytes that were sent", len(received), len(sent))
	}
}
