package e2e

import (
	"os"
	"os/exec"
	"testing"
)

func TestHostAndProxyOutlastReaderOfTheirLog(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer writer.Close()
	reader.Close()
	address := c.ports.NextAddress()
	for identity, arguments := range map[string][]string{
		"server":  {"host", "--target", startEchoServer(t, "127.0.0.1:0").Addr().String()},
		"scanner": {"proxy", "--listen", address},
	} {
		command := exec.Command(binaryPath, append(arguments, "--service", "wms", "--identity", c.resolveIdentity(identity))...)
		command.Stderr = writer
		requireNoError(t, command.Start())
		t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	}
	waitForEcho(t, address)
}
