package linkbench

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/sim/testbed"
	"github.com/wirrin-logistics/holdfast/internal/sim/workload"
	"github.com/wirrin-logistics/holdfast/test/launcher"
)

// countBusyConnections returns the established connections of site, across its line, that have sent or received 64 KiB.
func countBusyConnections(site *testbed.Namespace) (count int, err error) {
	err = site.Enter(func() error {
		for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
			sockets, err := netlink.SocketDiagTCPInfo(family)
			if err != nil {
				return err
			}
			for _, socket := range sockets {
				peer, _ := netip.AddrFromSlice(socket.InetDiagMsg.ID.Destination)
				isAcross := peer.Unmap().String() == coreIP && socket.InetDiagMsg.State == netlink.TCP_ESTABLISHED
				if isAcross && max(socket.TCPInfo.Bytes_acked, socket.TCPInfo.Bytes_received) >= 64<<10 {
					count++
				}
			}
		}
		return nil
	})
	return count, err
}

// The kernel's own count of retransmissions must make the real programs split, in each role.
func TestTransferOnALossyLineMovesToASecondConnection(t *testing.T) {
	executable, cleanup := launcher.PrepareBinary()
	t.Cleanup(cleanup)
	for layout, direction := range map[string]string{layoutDevice: directionUp, layoutSite: directionDown} {
		t.Run(layout, func(t *testing.T) {
			requireNoError := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			bed, err := testbed.New()
			requireNoError(err)
			defer bed.Close()
			options := linkOptions{commonOptions: commonOptions{executable: executable}, queue: defaultQueue, seed: 1}
			measured := linkCase{Direction: direction, RateMbit: 10, RoundTripMs: 20, LossPercent: 2, StreamCount: 1}
			core, site, err := options.addNamespaces(bed, measured)
			if err != nil {
				t.Skip(err)
			}
			listener, err := core.Listen(targetAddress)
			requireNoError(err)
			server := new(workload.Server)
			go server.Serve(t.Context(), listener)
			dial, _, err := options.startDevices(t.Context(), bed, core, site, layout)
			requireNoError(err)
			bulk := server.StartBulk(t.Context(), dial, measured.listModes())
			requireNoError(bed.WaitUntilReady(t.Context(), func() error {
				count, err := countBusyConnections(site)
				if err == nil && count < 2 {
					err = fmt.Errorf("busy_connection_count=%d, expected 2", count)
				}
				return err
			}))
			if result, err := bulk.Measure(t.Context(), time.Second); err != nil || result.FailedCount > 0 {
				t.Errorf("result=%+v error=%v, expected an intact transfer", result, err)
			}
		})
	}
}
