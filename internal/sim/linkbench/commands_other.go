//go:build !linux

package linkbench

import "github.com/spf13/cobra"

// NewCommands returns nothing, because the benchmarks need network namespaces.
func NewCommands() []*cobra.Command { return nil }
