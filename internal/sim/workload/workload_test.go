package workload

import (
	"context"
	"errors"
	"math"
	"net"
	"testing"
	"time"
)

func startServer(t *testing.T) (*Server, DialFunc) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := new(Server)
	go server.Serve(t.Context(), listener)
	return server, func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	}
}

// corruptingConn changes the first byte of each read.
type corruptingConn struct{ net.Conn }

func (c corruptingConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	buffer[0]++
	return byteCount, err
}

func TestBulkCountsBothDirections(t *testing.T) {
	server, dial := startServer(t)
	bulk := server.StartBulk(t.Context(), dial, []Mode{ModeDownload, ModeUpload})
	for {
		result, err := bulk.Measure(t.Context(), 20*time.Millisecond)
		if err != nil || result.FailedCount > 0 {
			t.Fatalf("result=%+v error=%v", result, err)
		}
		if result.StarvedCount == 0 {
			return
		}
	}
}

func TestWrongBytesInvalidateAMeasurement(t *testing.T) {
	server, dial := startServer(t)
	dialCorrupting := DialFunc(func(ctx context.Context) (net.Conn, error) {
		conn, err := dial(ctx)
		return corruptingConn{conn}, err
	})
	_, err := MeasureRequests(t.Context(), Schedule{Period: time.Millisecond, Duration: time.Millisecond}, dialCorrupting.Connect)
	if !errors.Is(err, ErrCorrupt) {
		t.Errorf("connect error=%v, expected %v", err, ErrCorrupt)
	}
	bulk := server.StartBulk(t.Context(), dialCorrupting, []Mode{ModeDownload})
	var result BulkResult
	for result.FailedCount == 0 {
		result, err = bulk.Measure(t.Context(), 10*time.Millisecond)
	}
	if !errors.Is(err, ErrCorrupt) {
		t.Errorf("download error=%v, expected %v", err, ErrCorrupt)
	}
}

func TestUnansweredEchoesAreInfinite(t *testing.T) {
	_, dial := startServer(t)
	conn, err := dial(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := conn.Write([]byte{byte(ModeDiscard)}); err != nil {
		t.Fatal(err)
	}
	result, err := Echo{conn}.Measure(t.Context(), Schedule{Period: time.Millisecond, Duration: 5 * time.Millisecond}, time.Millisecond)
	if err != nil || result.FailedCount != 5 || !math.IsInf(float64(result.P50), 1) {
		t.Errorf("result=%+v error=%v, expected 5 failures and an infinite median", result, err)
	}
}
