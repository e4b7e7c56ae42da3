package linkbench

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"time"
	"unsafe"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/sim/bench"
)

// throttleSlice is how long a throttled node runs at a time: far above the cost of a context switch, and far below the
// stalls of several ticks of the kernel that busy loops of equal priority, or a cgroup's quota, would cause.
const throttleSlice = 400 * time.Microsecond

// startThrottles leaves share of each pinned processor to the node under test.
func (n *roleNetwork) startThrottles(share float64) error {
	simulator, err := os.Executable()
	for index := 0; index < len(n.pinnedCPUs) && err == nil && share < 1; index++ {
		err = bench.StartPinned(n.pinnedCPUs[index:index+1], func() error {
			_, err := n.namespace.Start(fmt.Sprint("throttle-", index), "chrt", "--fifo", "1", simulator, "bench", "throttle", fmt.Sprint(share))
			return err
		})
	}
	return err
}

func newThrottleCommand() *cobra.Command {
	return &cobra.Command{
		Use: "throttle SHARE", Short: "Spin for all but SHARE of the time", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			share, err := strconv.ParseFloat(arguments[0], 64)
			runtime.LockOSThread()
			pause := unix.NsecToTimespec(throttleSlice.Nanoseconds())
			for err == nil && command.Context().Err() == nil {
				for startedAt := time.Now(); time.Since(startedAt) < time.Duration(float64(throttleSlice)*(1/share-1)); {
				}
				// A raw call wakes no other thread of the runtime. An interrupted one only shortens one pause.
				_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&pause)), 0, 0)
			}
			return err
		},
	}
}
