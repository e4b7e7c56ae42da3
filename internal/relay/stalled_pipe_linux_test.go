package relay

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

func TestBlockedPipeIsAbortedOnlyIfResetPrecedesFin(t *testing.T) {
	t.Parallel()
	type testCase struct {
		unreadData string
		// isHalfClosed makes the socket send its own FIN before the reset.
		hasFin, isHalfClosed bool
	}
	type blockedPipe struct {
		stream   *stalledStream
		receiver net.Conn
		result   chan error
	}
	pipes := map[testCase]blockedPipe{}
	for _, unreadData := range []string{"", " and last"} {
		for _, test := range []testCase{{unreadData, false, false}, {unreadData, false, true}, {unreadData, true, false}, {unreadData, true, true}} {
			socket, sender := connectServer(t)
			near, receiver := net.Pipe()
			defer receiver.Close()
			pipe := blockedPipe{&stalledStream{Conn: near}, receiver, make(chan error, 1)}
			pipes[test] = pipe
			go func() { pipe.result <- runPipe(socket, pipe.stream) }()
			// The relay blocks on the first part, and unreadData stays in its socket.
			mustSucceed(sender.Write([]byte("first")))
			mustSucceed(receiver.Read(make([]byte, 1)))
			mustSucceed(sender.Write([]byte(unreadData)))
			if test.hasFin {
				_ = sender.CloseWrite()
				waitForSocketState(socket, unix.BPF_TCP_CLOSE_WAIT)
			}
			if test.isHalfClosed {
				dropIncomingPackets(t, sender)
				_ = socket.(*net.TCPConn).CloseWrite()
			}
			Abort(sender)
		}
	}
	time.Sleep(checkInterval + 5*watchDelay)
	for test, pipe := range pipes {
		if !test.hasFin {
			select {
			case err := <-pipe.result:
				t.Logf("%+v: Pipe = %v", test, err)
			case <-time.After(10 * time.Second):
				t.Fatalf("%+v: Pipe has not returned", test)
			}
		}
		data := string(mustSucceed(io.ReadAll(pipe.receiver)))
		if pipe.stream.isComplete.Load() != test.hasFin || test.hasFin && data != "irst"+test.unreadData {
			t.Errorf("%+v: data=%q is_complete=%t", test, data, pipe.stream.isComplete.Load())
		}
	}
}

func TestStalledDownloadDoesNotSkipHealthCheck(t *testing.T) {
	for _, isStalled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			socket, server := net.Pipe()
			backend := mustSucceed(NewBackend(Options{Target: "127.0.0.1:9100", Dial: func(context.Context, string, string) (net.Conn, error) { return socket, nil }}))
			client := mustSucceed(dialBackend(t, backend, &fakeConn{network: "tcp"}))
			go func() { _, _ = server.Write(make([]byte, 1<<20)) }()
			for range 10 {
				if time.Sleep(checkInterval / 2); !isStalled {
					mustSucceed(client.Read(make([]byte, bufferSize)))
				}
			}
			if backend.hasEstablished() == isStalled {
				t.Errorf("is_stalled=%t: hasEstablished = %t", isStalled, isStalled)
			}
		})
	}
}
