//go:build !linux

package bench

import "errors"

var errUnsupported = errors.New("benchmarks pin processes to processors, which needs Linux")

// PartitionCPUs fails outside Linux.
func PartitionCPUs(int) (serverCPUs []int, generatorCount int, err error) {
	return nil, 0, errUnsupported
}

// StartPinned fails outside Linux.
func StartPinned([]int, func() error) error { return errUnsupported }
