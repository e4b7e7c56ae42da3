//go:build !linux

package resources

import "runtime"

func readSystemCPULimit() float64 { return float64(runtime.NumCPU()) }
