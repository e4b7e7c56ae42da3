package intercept

import (
	"context"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.zx2c4.com/wireguard/tun/netstack"
)

const systemPanicMessage = "WatchChanges has failed"

type panickingSystem struct{ fakeSystem }

func (*panickingSystem) WatchChanges() <-chan struct{} { panic(systemPanicMessage) }

func TestPanicInMaintenanceEndsProcess(t *testing.T) {
	const childVariable = "HOLDFAST_TEST_PANIC"
	if os.Getenv(childVariable) != "" {
		options := Options{Range: DefaultRange, Logger: discardLogger}
		device, _, err := netstack.CreateNetTUN([]netip.Addr{options.getDeviceAddress()}, nil, 1500)
		t.Fatalf("Serve = %v", newTunnel(options, newQueuedDevice(mustSucceed(device, err)), &panickingSystem{}).Serve(t.Context(), nil, func() {}))
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	child := exec.CommandContext(ctx, mustSucceed(os.Executable()), "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	if output, err := child.CombinedOutput(); ctx.Err() != nil || !strings.Contains(string(output), "panic: "+systemPanicMessage) {
		t.Errorf("error=%v output=%q, expected an exit with the panic", err, output)
	}
}
