package promises

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"strings"
	"testing"
	"time"
)

// countInMemory returns how often marker occurs in the writable memory of a process.
func countInMemory(pid int, marker []byte) (count int, err error) {
	regions, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	if err != nil {
		return 0, err
	}
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if err != nil {
		return 0, err
	}
	defer memory.Close()
	const chunkSize = 1 << 20
	chunk := make([]byte, chunkSize+len(marker)-1)
	for line := range strings.Lines(string(regions)) {
		var start, end int64
		var permissions string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions); err != nil || !strings.HasPrefix(permissions, "rw") {
			continue
		}
		for offset := start; offset < end; offset += chunkSize {
			// A region may have been unmapped since it was listed.
			size, _ := memory.ReadAt(chunk[:min(int64(len(chunk)), end-offset)], offset)
			count += bytes.Count(chunk[:size], marker)
		}
	}
	return count, nil
}

// The control is a second marker, sent to the service that hostingRouter decrypts because it is that service's endpoint.
func TestRoutersHoldNoPayload(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), 10*time.Minute)
	// With different routers at its ends, the path also crosses a transit router.
	for name, router := range map[string]string{"proxy": ingressRouter, "udp-proxy": ingressRouter, "host-3": egressRouter} {
		process := c.hosts[findNodeIndex(c.hosts, name)]
		process.Kill()
		process.Command = append(process.Command, "--router", router)
		c.requireNoError(process.start(c.resolvePath("logs")))
	}
	c.requireNoError(waitUntil(convergenceTimeout, c.checkHealth))
	marker, control := []byte(rand.Text()), []byte(rand.Text())
	sendEchoed := func(connection net.Conn, header, content []byte) {
		t.Cleanup(func() { connection.Close() })
		c.requireNoError(connection.SetDeadline(time.Now().Add(convergenceTimeout)))
		message, echo := bytes.Repeat(content, 100), make([]byte, 100*len(content))
		for range 100 {
			_, err := connection.Write(append(header, message...))
			header = nil
			c.requireNoError(err)
			if _, err := io.ReadFull(connection, echo); err != nil || !bytes.Equal(echo, message) {
				t.Fatalf("the echo over %s differs from the message: error=%v", connection.LocalAddr().Network(), err)
			}
		}
	}
	for network, address := range map[string]string{"tcp": c.proxyAddress, "udp": c.proxyDatagramAddress} {
		connection, err := net.Dial(network, address)
		c.requireNoError(err)
		sendEchoed(connection, map[string][]byte{"tcp": encodeHeader(0, endingUnverified)}[network], marker)
	}
	countInRouters := func(content []byte) map[string]int {
		counts := map[string]int{}
		for _, router := range c.Routers {
			count, err := countInMemory(router.PID(), content)
			if errors.Is(err, fs.ErrPermission) {
				t.Skipf("this system does not let a process read the memory of its descendants: %v", err)
			}
			c.requireNoError(err)
			if count > 0 {
				counts[router.Name] = count
			}
		}
		return counts
	}
	if counts := countInRouters(marker); len(counts) > 0 {
		t.Errorf("routers hold the payload: counts=%v", counts)
	}

	connection, err := c.devices[0].Dial(t.Context(), routerService)
	c.requireNoError(err)
	sendEchoed(connection, encodeHeader(0, endingUnverified), control)
	if counts := countInRouters(control); len(counts) != 1 || counts[hostingRouter] == 0 {
		t.Errorf("the control marker has counts=%v, expected it at %s only", counts, hostingRouter)
	}
}
