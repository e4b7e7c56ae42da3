package sdk_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	"github.com/wirrin-logistics/holdfast/sdk"
)

const (
	transferSize = 1 << 29
	chunkSize    = 256 << 10
)

// transferCost accumulates wall time and the CPU time of the whole process.
type transferCost struct{ wallTime, cpuTime time.Duration }

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureTransfer sends transferSize bytes, and verifies their checksum.
func (c *transferCost) measureTransfer(b *testing.B, source io.Writer, destination io.Reader) {
	chunk := make([]byte, chunkSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(chunk)
	table := crc32.MakeTable(crc32.Castagnoli)
	expected, received := crc32.New(table), crc32.New(table)
	for range transferSize / chunkSize {
		_, _ = expected.Write(chunk)
	}
	start, cpuStart := time.Now(), readCPUTime(b)
	go func() {
		for range transferSize / chunkSize {
			if _, err := source.Write(chunk); err != nil {
				return
			}
		}
	}()
	size, err := io.CopyBuffer(received, io.LimitReader(destination, transferSize), make([]byte, chunkSize))
	if err != nil || size != transferSize || received.Sum32() != expected.Sum32() {
		b.Fatalf("size=%d checksum=%x error=%v, expected %d and %x", size, received.Sum32(), err, transferSize, expected.Sum32())
	}
	c.wallTime += time.Since(start)
	c.cpuTime += readCPUTime(b) - cpuStart
}

// connectRelayChain returns the ends of four TLS connections that three io.Copy relays join.
func (c *cluster) connectRelayChain() (source, destination net.Conn) {
	credentials, err := c.Plan.IssueCredentials(pki.RoleRouter, "edge-1", c.Keys["edge-1"])
	requireNoError(c, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(c, err)
	defer listener.Close()
	accepted := make(chan *tls.Conn)
	go transport.ServeTLS(listener, credentials.ServerTLS(protocol.Link), func(conn *tls.Conn) { accepted <- conn })
	for range 4 {
		dialed, err := transport.DialTLS(c.newContext(), transport.TCP{}, listener.Addr().String(), credentials.ClientTLS(protocol.Link, pki.RoleRouter))
		requireNoError(c, err)
		if source == nil {
			source = dialed
		} else {
			go func(upstream net.Conn) { _, _ = io.Copy(dialed, upstream) }(destination)
		}
		next := <-accepted
		destination = next
		c.Cleanup(func() { _, _ = dialed.NetConn().Close(), next.NetConn().Close() })
	}
	return source, destination
}

// BenchmarkThroughput alternates one stream through ingress, transit and egress
// with a chain of three plain TLS relays, both on loopback.
func BenchmarkThroughput(b *testing.B) {
	c := startCluster(b, clusterOptions{plainTCP: true})
	dialed, accepted := c.connectPair(c.newClient("device", sdk.WithRouters("edge-1")), c.listen("host", "edge-3"))
	if path := dialed.Route().Path; len(path) != 3 {
		b.Fatalf("path=%v, expected three routers", path)
	}
	source, destination := c.connectRelayChain()
	var overlay, relay transferCost
	for b.Loop() {
		overlay.measureTransfer(b, dialed, accepted)
		relay.measureTransfer(b, source, destination)
	}
	megabytes := float64(b.N) * transferSize / 1e6
	b.ReportMetric(megabytes/overlay.wallTime.Seconds(), "overlay-MB/s")
	b.ReportMetric(megabytes/relay.wallTime.Seconds(), "relay-MB/s")
	b.ReportMetric(overlay.cpuTime.Seconds()/megabytes*1e3, "overlay-cpu-s/GB")
	b.ReportMetric(relay.cpuTime.Seconds()/megabytes*1e3, "relay-cpu-s/GB")
	b.ReportMetric(relay.wallTime.Seconds()/overlay.wallTime.Seconds(), "ratio")
}

// BenchmarkConnect sends 256 bytes, reads a 1 KiB reply and closes. It counts the
// allocations of both SDKs, three routers and the controller.
func BenchmarkConnect(b *testing.B) {
	c := startCluster(b, clusterOptions{plainTCP: true})
	listener, device := c.listen("host", "edge-3"), c.newClient("device", sdk.WithRouters("edge-1"))
	go func() {
		request, reply := make([]byte, 256), make([]byte, 1024)
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = io.ReadFull(conn, request)
			_, _ = conn.Write(reply)
			_ = conn.Close()
		}
	}()
	request, reply := make([]byte, 256), make([]byte, 1024)
	b.ReportAllocs()
	for b.Loop() {
		conn, err := device.DialEarly(b.Context(), "echo", request)
		requireNoError(b, err)
		_, err = io.ReadFull(conn, reply)
		requireNoError(b, errors.Join(err, conn.Close()))
	}
}

// BenchmarkIdle reports the memory and goroutines of the whole process for each
// idle stream and each idle client, the routers' and the controller's share included.
// Routers limit one identity to about 900 clients here, so pass -benchtime 800x.
func BenchmarkIdle(b *testing.B) {
	readUsage := func() (size, goroutineCount float64) {
		time.Sleep(time.Second)
		runtime.GC()
		runtime.GC()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse), float64(runtime.NumGoroutine())
	}
	for _, kind := range []string{"stream", "client"} {
		b.Run(kind, func(b *testing.B) {
			c := startCluster(b, clusterOptions{plainTCP: true})
			listener, device := c.listen("host", "edge-3"), c.newClient("device", sdk.WithRouters("edge-1"))
			c.connectPair(device, listener)
			credentials := c.issueDeviceCredentials("device")
			sizeBefore, goroutinesBefore := readUsage()
			for b.Loop() {
				if kind == "stream" {
					dialed, err := device.Dial(b.Context(), "echo")
					requireNoError(b, err)
					_, err = listener.Accept()
					requireNoError(b, errors.Join(err, dialed.Err()))
					continue
				}
				idle := testcluster.NewClient(b, credentials, sdk.WithRouters(edgeNames[rand.IntN(len(edgeNames))]))
				defer idle.Close()
				requireNoError(b, idle.Connect(b.Context()))
			}
			size, goroutineCount := readUsage()
			b.ReportMetric((size-sizeBefore)/float64(b.N), fmt.Sprintf("bytes/%s", kind))
			b.ReportMetric((goroutineCount-goroutinesBefore)/float64(b.N), fmt.Sprintf("goroutines/%s", kind))
		})
	}
}
