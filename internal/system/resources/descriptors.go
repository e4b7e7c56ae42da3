package resources

import (
	"fmt"
	"math"
	"syscall"
)

// The highest descriptors stay free for a process's files, its local socket and its own connections to other nodes.
const (
	headroomDivisor = 16
	maxHeadroom     = 512
)

// ComputeDescriptorShare returns how many descriptors one use may hold: a divisor-th of the process's limit, from 1 to limit.
func ComputeDescriptorShare(limit, divisor int) int {
	return max(1, GetDescriptorLimit(limit*divisor)/divisor)
}

// CheckHeadroom returns an error that matches EMFILE if a socket that serves a peer has taken one of the descriptors
// that must stay free. The caller then closes it. A new descriptor is the lowest free one, so all below it are in use.
func CheckHeadroom(socket syscall.RawConn) (err error) {
	limit := GetDescriptorLimit(math.MaxInt32)
	_ = socket.Control(func(descriptor uintptr) {
		if int(descriptor) >= limit-min(limit/headroomDivisor, maxHeadroom) {
			err = fmt.Errorf("%w: descriptor_count=%d is near the process's limit=%d; raise it with LimitNOFILE or ulimit -n", syscall.EMFILE, descriptor, limit)
		}
	})
	return err
}
