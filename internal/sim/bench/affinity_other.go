//go:build !linux

package bench

import (
	"errors"
	"os/exec"
)

var errUnsupported = errors.New("benchmarks pin processes to processors, which needs Linux")

func partitionCPUs(int) (serverCPUs []int, generatorCount int, err error) {
	return nil, 0, errUnsupported
}

func startPinned(*exec.Cmd, []int) error { return errUnsupported }
